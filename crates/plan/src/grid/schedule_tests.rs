//! Drawn lives of jobs with mixes: launch, train, then drop, add or change later mixes, and go on from any earlier step.

use std::collections::{BTreeMap, BTreeSet};

use super::*;
use crate::Itinerary;

const EPOCHS: u64 = 8;
const SHARES: [&str; 8] = ["0", "0", "0.3", "1", "2.5", "0.07", "7", "20"];

struct Draws(RandomKey, u64);

impl Draws {
    fn below(&mut self, end: u64) -> u64 {
        self.1 += 1;
        self.0.draw_below(self.1, end as u32).into()
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u64) as usize]
    }
}

fn schedule(steps: u64, mixes: &[&str]) -> Result<Schedule, MixError> {
    Schedule::new(steps, mixes.iter().map(|mix| mix.parse()).collect::<Result<_, _>>()?)
}

fn job(readers: u32, rounds: u32, samples: &[u64], schedule: Option<Schedule>) -> JobSpec {
    let source = |(name, &samples): (char, _)| Source {
        name: name.into(),
        samples,
        weight: Weight::ONE,
        added_at: None,
    };
    let sources = ('a'..).zip(samples).map(source).collect();
    let sizes = SizeProfile::of_rising(samples.iter().sum(), |id| 1000 + id.min(500));
    let grid = GridSpec { rounds, sources, schedule, ..GridSpec::new(readers, 0) };
    JobSpec { grid: Some(grid), ..JobSpec::of_sizes(SchemeKind::Uncoded, 0.1, sizes) }
}

/// With a drawn mix from this epoch on, in place of all that begin then or later.
fn with_a_mix(spec: &JobSpec, steps: u64, epoch: Epoch, draws: &mut Draws) -> JobSpec {
    loop {
        let (mut next, earlier) = (spec.clone(), spec.schedule().into_iter().flat_map(Schedule::mixes));
        let mut mixes = Vec::from_iter(earlier.map(|it| it.0.clone()).filter(|it| it.first_epoch() < epoch));
        let grid = next.grid.as_mut().unwrap();
        let shares =
            Vec::from_iter(grid.sources.iter().map(|it| format!("{}={}", it.name, draws.pick(&SHARES))));
        let Ok(mix) = format!("{}@{epoch}ep", shares.join(",")).parse() else { continue };
        mixes.push(mix);
        grid.schedule = Schedule::new(steps, mixes).ok();
        if grid.schedule.is_some() && next.is_valid() {
            return next;
        }
    }
}

/// Each step's samples with their readers and rounds, from the job's start. Two groups of readers are asked apart.
fn batches(spec: &JobSpec, lot_samples: u64, draws: &mut Draws) -> Vec<BTreeSet<(Reader, SampleId, u32)>> {
    let (grid, steps) = (Grid::with_lots_of(spec, lot_samples), spec.schedule().unwrap().steps());
    let (readers, mut all) = (Vec::from_iter(0..grid.readers()), Vec::new());
    for epoch in 0..EPOCHS {
        let (order, mut of_epoch) = (grid.order(epoch), vec![BTreeSet::new(); steps as usize]);
        assert_eq!(order.steps(), steps, "an epoch has another length");
        let (some, others) = readers.split_at(draws.below(readers.len() as u64) as usize);
        for drawn in order.slice(some, 0).chain(order.slice(others, 0)) {
            of_epoch[drawn.step as usize].insert((drawn.reader, drawn.sample, drawn.round));
        }
        all.extend(of_epoch);
        let mut rows = BTreeMap::new();
        for stretch in grid.stretches(epoch) {
            let source = &spec.grid.as_ref().unwrap().sources[grid.band(stretch.band).lot().content().source];
            *rows.entry(source.name.clone()).or_default() += stretch.rows.len() as u32;
        }
        assert_eq!(
            rows,
            spec.schedule().unwrap().mixes_up_to(epoch).last().unwrap().1,
            "an epoch is off its shares"
        );
    }
    all
}

fn live(seed: u64) {
    let draws = &mut Draws(RandomKey::new(seed, "a life"), 0);
    let (readers, steps, lot_samples) =
        (draws.pick(&[1, 2, 3, 4, 6]), 4 + draws.below(13), draws.pick(&[37, 1 << 26]));
    let samples = Vec::from_iter((0..=draws.below(3)).map(|_| {
        let most = draws.pick(&[20, 200]);
        1 + draws.below(most)
    }));
    let first = with_a_mix(&job(readers, draws.pick(&[1, 1, 2, 3]), &samples, None), steps, 0, draws);
    let (mut spec, mut before) = (first.clone(), batches(&first, lot_samples, draws));
    for launch in 0..5 {
        let all = spec.sizes.samples();
        let dropped = CorpusChange::Drop((0..all / 10).map(|_| SampleId(draws.below(all))).collect());
        let (samples, sources_before) = (1 + draws.below(60), spec.grid.as_ref().unwrap().sources.len());
        let added = CorpusChange::Add {
            name: format!("new{launch}"),
            weight: Weight::ONE,
            sizes: SizeProfile::of_rising(samples, |_| 9000),
            addition: Addition {
                digest: [launch; 32],
                samples,
                flags: Vec::new(),
                extends: Vec::new(),
                read_as: None,
            },
            sources_before,
            not_before: 0,
        };
        for change in [dropped, added] {
            if draws.below(3) == 0 {
                spec = spec.changed(&change, Some((1, draws.below(EPOCHS)))).unwrap();
            }
        }
        let free_epoch = 1 + draws.below(EPOCHS);
        spec = with_a_mix(&spec, steps, free_epoch, draws);
        assert_eq!((spec.id(), spec.order_id(), spec.check_mixes()), (first.id(), first.id(), Ok(())));

        let (grid, after) = (Grid::with_lots_of(&spec, lot_samples), batches(&spec, lot_samples, draws));
        before.iter_mut().for_each(|batch| batch.retain(|it| !grid.is_dropped(it.1)));
        let begun = (free_epoch * steps) as usize;
        assert_eq!(after[..begun], before[..begun], "seed {seed}: an earlier batch has changed");
        for (_, ids) in spec.grid.as_ref().unwrap().sources_of(&spec.sizes) {
            let mut uses =
                BTreeMap::from_iter(ids.map(SampleId).filter(|&it| !grid.is_dropped(it)).map(|it| (it, 0)));
            for batch in &after {
                batch.iter().for_each(|it| _ = uses.entry(it.1).and_modify(|count| *count += 1));
                let spread = uses.values().max().unwrap_or(&0) - uses.values().min().unwrap_or(&0);
                assert!(spread <= 1, "seed {seed}: a repeat came before the pass had ended");
            }
        }
        before = after;
    }
}

#[test]
fn no_earlier_batch_changes_and_no_repeat_comes_early() {
    (0..400).for_each(live);
}

#[test]
fn the_largest_remainders_get_the_last_rows_and_names_break_ties() {
    let rows = |steps, mix| Vec::from_iter(schedule(steps, &[mix]).unwrap().mixes()[0].1.values().copied());
    assert_eq!(rows(1000, "a=86,b=14,c=0"), [860, 140]);
    assert_eq!(rows(10, "c=1,b=1,a=1"), [4, 3, 3]);
    assert_eq!(rows(10, "a=0.14,b=.17,c=0.69"), [1, 2, 7]);
    assert_eq!(rows(GridSpec::MAX_STEPS, "a=999999999999999.999999,b=999999999999999"), [1 << 26; 2]);
}

#[test]
fn mixes_are_compared_by_their_rows_and_printed_as_typed() {
    let typed = schedule(100, &["b=0.50, a=1.5,c=0@9ep", "a=86,b=14,c=0@0ep"]).unwrap();
    assert_eq!(typed.to_flags(), "--mix a=86,b=14,c=0 --mix b=0.5,a=1.5,c=0@9ep");
    let [same, later, more] = [&["a=75,b=25@9ep"][..], &["a=3,b=1@10ep"], &["a=3,b=1@9ep", "a=3,b=1@11ep"]]
        .map(|rest| schedule(100, &[&["b=7,c=0,a=43"], rest].concat()).unwrap());
    assert!(typed.means_the_same_as(&same) && typed.canonical() == same.canonical());
    assert!(!typed.means_the_same_as(&later) && !typed.means_the_same_as(&more));
    assert!(typed.digest_up_to(8) == later.digest_up_to(8) && typed.digest_up_to(9) != later.digest_up_to(9));
}

#[test]
fn what_is_ambiguous_or_impossible_is_refused() {
    let refusal = |mixes: &[&str]| {
        let checked = schedule(300, mixes).and_then(|it| job(2, 1, &[1000, 4], Some(it)).check_mixes());
        checked.unwrap_err().to_string()
    };
    for (mixes, words) in [
        (&["a=1,b=1", "a=1,b=0@90"][..], "write @90ep"),
        (&["a=1,b=1@-1ep"], "such as web=50"),
        (&["a=1,,b=1"], "such as web=50"),
        (&["a=-1,b=1"], "no share"),
        (&["a=50%,b=50%"], "no share"),
        (&["a=0.0000001,b=1"], "no share"),
        (&["a=,b=1"], "no share"),
        (&["a=1,a=2"], "a twice"),
        (&["a=0,b=0"], "are 0"),
        (&["a=1,b=1@1ep"], "from epoch 0"),
        (&["a=1,b=1", "a=1,b=1@0ep"], "two mixes"),
        (&["a=1,b=1", "a=1@4ep"], "leaves out b"),
        (&["a=1"], "leaves out the source b"),
        (&["a=1,b=1,c=1"], "reads c"),
        (&["a=1,b=1", "a=1,b=1,c=0@4ep"], "names c, which is no source"),
        (&["a=1000,b=1"], "gives b under one sample"),
        (&["a=1,b=0", "a=1,b=3@2ep"], "read b over 100 times"),
    ] {
        assert!(refusal(mixes).contains(words), "{mixes:?}: {}", refusal(mixes));
    }
    let spec = job(2, 1, &[1000, 4], schedule(30, &["a=1,b=1"]).ok());
    assert!(spec.is_valid() && !JobSpec { scheme: SchemeKind::Grid, ..spec }.is_valid());
}

#[test]
fn the_id_has_the_epochs_length_and_the_first_mix_and_disks_go_by_the_heaviest() {
    let with = |steps, mixes: &[&str]| job(2, 1, &[400, 400], schedule(steps, mixes).ok());
    let (light, heavy) = (with(10, &["a=1,b=0"]), with(10, &["a=1,b=0", "a=0,b=1@5ep", "a=1,b=0@6ep"]));
    let others = [with(11, &["a=1,b=0"]), with(10, &["a=9,b=1"]), job(2, 1, &[400, 400], None)];
    let identity = |spec: &JobSpec| (spec.id(), spec.grid.as_ref().unwrap().key());
    assert_eq!(identity(&light), identity(&heavy));
    assert!(others.iter().map(identity).all(|(id, key)| id != light.id() && !key.admits(identity(&light).1)));
    assert_eq!(heavy.epoch_bytes(), with(10, &["a=0,b=1"]).epoch_bytes());
    assert!(heavy.epoch_bytes() > light.epoch_bytes() && heavy.ample_disk(2) > light.ample_disk(2));
}

/// Checkpoints and disks depend on these, so they may never change.
#[test]
fn slices_keep_their_vectors() {
    let mixes = ["a=86,b=13,c=1", "a=50,b=0,c=50@3ep"];
    let (spec, mut hasher) =
        (job(6, 2, &[200_000_000, 999, 77], schedule(101, &mixes).ok()), blake3::Hasher::new());
    let grid = Grid::new(&spec);
    for epoch in [0, 2, 3, 1 << 40] {
        for drawn in grid.order(epoch).slice(&[1, 4], 0) {
            hasher.update(&drawn.sample.0.to_le_bytes());
        }
        assert_eq!(Itinerary::new(&spec, epoch).last().round, 1);
    }
    assert_eq!(
        (&*spec.id().to_string(), &hasher.finalize().to_hex()[..16]),
        ("1eb61ebce5c520d880b137039d0aa41c", "e391c3aa7e2894ec")
    );
}
