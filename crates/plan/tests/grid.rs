//! The grid's planner, from outside: what it promises of every job, and the vectors that pin its slices.

use std::collections::{BTreeMap, BTreeSet};

use reshuffle_plan::{
    JobSpec, Membership, RandomKey, SEGMENTS, SampleId, SchemeKind, SizeProfile,
    grid::{CorpusChange, Dealing, Drawn, Grid, GridError, GridSpec, Shape, Source, Weight},
};

/// Sources of so many samples and such a weight, whose sizes spread over a factor of about four.
fn job(readers: u32, rounds: u32, spare: f64, sources: &[(u64, &str)]) -> JobSpec {
    let source = |&(samples, weight): &(u64, &str)| Source {
        name: weight.into(),
        samples,
        weight: weight.parse().unwrap(),
        added_at: None,
    };
    let samples = sources.iter().map(|&(samples, _)| samples).sum();
    let sizes = SizeProfile::of(samples, |id| 1000 + 3000 * id / samples);
    let grid =
        GridSpec { rounds, sources: sources.iter().map(source).collect(), ..GridSpec::new(readers, 0) };
    JobSpec { grid: Some(grid), ..JobSpec::of_sizes(SchemeKind::Grid, spare, sizes) }
}

fn even_job(readers: u32, rows: u64, spare: f64) -> JobSpec {
    let sizes = SizeProfile::of_rising(rows * u64::from(readers), |_| 1000);
    JobSpec::of_sizes(SchemeKind::Grid, spare, sizes).with_readers(readers)
}

fn changed(spec: &JobSpec, change: impl FnOnce(&mut GridSpec)) -> JobSpec {
    let mut spec = spec.clone();
    change(spec.grid.as_mut().unwrap());
    spec
}

fn epoch(grid: &Grid, epoch: u64) -> Vec<Drawn> {
    grid.order(epoch).slice(&Vec::from_iter(0..grid.readers()), 0).collect()
}

const MIXTURE: [(u64, &str); 3] = [(6000, "0.3"), (3000, "1"), (1000, "2.5")];

#[test]
fn every_epoch_has_each_sample_once_and_knows_its_reader() {
    for (readers, samples) in [(1, 1), (7, 3), (1, 200), (16, 1600), (24, 3001)] {
        for (rounds, spare) in [(1, 0.0), (1, 2.0), (1, 5.0), (8, 0.25), (3, 2.0), (1, JobSpec::MAX_SPARE)] {
            for scheme in SchemeKind::WITH_READERS {
                let spec = JobSpec { scheme, ..job(readers, rounds, spare, &[(samples, "1")]) };
                assert!(spec.is_valid());
                let grid = Grid::new(&spec);
                for number in [0, 1, 1_000_000_000_000, 1 << 63, u64::MAX] {
                    let mut read = epoch(&grid, number);
                    assert!(read.iter().all(|it| grid.reader_of(it.sample, it.tick) == Some(it.reader)));
                    read.sort_by_key(|it| it.sample);
                    assert!(read.iter().map(|it| it.sample.0).eq(0..samples), "{spec:?}");
                    assert_eq!(u64::from(grid.order(number).steps()), samples.div_ceil(readers.into()));
                }
            }
        }
    }
}

#[test]
fn a_step_table_lists_every_hole_and_the_most_of_any_reader() {
    for (scheme, rounds) in [(SchemeKind::Grid, 1), (SchemeKind::Grid, 3), (SchemeKind::Uncoded, 2)] {
        let sources = [(601, "0.3"), (5, "1"), (97, "2.5")];
        let (grid, all) =
            (Grid::new(&JobSpec { scheme, ..job(24, rounds, 2.0, &sources) }), Vec::from_iter(0..24));
        for epoch in 0..12 {
            let (order, (samples, table)) = (grid.order(epoch), grid.slice(epoch, &all, 4));
            assert!(order.slice(&all, 4).map(|it| it.sample).eq(samples));
            let columns = order.of(&all);
            let holes =
                (0..order.steps() * 24).filter(|cell| columns.draw(*cell as usize % 24, cell / 24).is_none());
            assert!(holes.map(u64::from).eq(table.holes.iter().copied()));
            let of_reader = |reader| table.holes.iter().filter(|&cell| cell % 24 == reader).count() as u32;
            assert_eq!((0..24).map(of_reader).max(), Some(grid.slice(epoch, &[7], 0).1.most_holes));
        }
    }
}

#[test]
fn any_spare_buys_its_gain_within_its_disk() {
    let jobs = [(0.0, 1.0), (0.25, 2.53), (0.5, 2.98), (1.0, 4.24), (2.0, 6.92), (3.0, 9.29), (5.0, 13.1)];
    let short = [(240, 2.0, 6.8), (120, 2.0, 6.6), (30, 2.0, 5.3), (3, 2.0, 2.3), (250_000, 2.0, 6.96)];
    for (rows, spare, least_gain) in jobs.map(|(spare, gain)| (1172, spare, gain)).into_iter().chain(short) {
        let grid = Grid::new(&even_job(4, rows, spare));
        let total =
            |count: fn(&Shape) -> u32| grid.bands().map(|it| f64::from(count(it.shape()))).sum::<f64>();
        let gain = rows as f64 / total(|shape| shape.packets().len() as u32);
        assert!(gain >= least_gain, "{rows} rows, spare {spare}: {gain}");
        assert!(total(|shape| shape.disk().full) <= (1.0 + spare) * rows as f64);
    }
}

#[test]
fn a_mixture_draws_without_replacement_and_in_proportion_in_every_stretch() {
    for rounds in [1, 4] {
        let (grid, mut uses) = (Grid::new(&job(10, rounds, 2.0, &MIXTURE)), vec![0.0; 10_000]);
        let source = |sample| usize::from(sample >= 6000) + usize::from(sample >= 9000);
        for number in 0..12 {
            let read = epoch(&grid, number);
            assert_eq!(BTreeSet::from_iter(read.iter().map(|it| (it.sample, it.tick))).len(), read.len());
            read.iter().for_each(|it| uses[it.sample.0 as usize] += 1.0);
            let due = |sample| [0.3, 1.0, 2.5][source(sample)] * (number + 1) as f64;
            assert!((0..).zip(&uses).all(|(sample, uses)| f64::abs(uses - due(sample)) < 1.0));
            for (wanted, share) in [18.0 / 73.0, 30.0 / 73.0, 25.0 / 73.0].into_iter().enumerate() {
                let excess = |it: &Drawn| f64::from(u8::from(source(it.sample.0) == wanted)) - share;
                assert!(read.chunks(10).all(|step| step.iter().map(excess).sum::<f64>().abs() < 1.5));
                let of_one_reader = Vec::from_iter(read.iter().filter(|it| it.reader == 3).map(excess));
                assert!(of_one_reader.windows(50).all(|stretch| stretch.iter().sum::<f64>().abs() < 2.5));
            }
        }
    }
}

/// The most by which any stretch of a list of counts is off their mean.
fn worst_stretch(counts: &[u32]) -> f64 {
    let (mean, mut lead) = (f64::from(counts.iter().sum::<u32>()) / counts.len() as f64, 0.0);
    let (mut least, mut most) = (0.0, 0.0);
    for &count in counts {
        lead += f64::from(count) - mean;
        (least, most) = (f64::min(least, lead), f64::max(most, lead));
    }
    most - least
}

/// Up to 12 sources, from rare to dominant, in whole rows or not.
fn random_mixture(seed: u64, has_holes: bool) -> JobSpec {
    let draw = |number, bound| RandomKey::new(seed, "mixture").draw_below(number, bound);
    let (readers, rounds) = (1 + draw(0, 70), [1, 2, 4, 7, 32][draw(1, 5) as usize]);
    let source = |number: u64| {
        let rows = 4 + draw(10 + number, 1 << draw(30 + number, 7));
        let samples = rows * readers + u32::from(has_holes) * draw(50 + number, readers);
        (u64::from(samples), ["0.3", "0.51", "1", "2.5"][draw(70 + number, 4) as usize])
    };
    job(readers, rounds, 2.0, &Vec::from_iter((0..2 + u64::from(draw(2, 11))).map(source)))
}

#[test]
fn any_stretch_of_any_mixture_is_within_two_samples_for_all_readers_and_for_each() {
    for seed in 0..60 {
        let grid = Grid::new(&random_mixture(seed, false));
        let (order, read) = (grid.order(seed), epoch(&grid, seed));
        for lot in 0..grid.lots().len() {
            let counts = |of: &dyn Fn(&Drawn) -> bool| {
                let mut counts = vec![0; order.steps() as usize];
                let drawn = read.iter().filter(|it| grid.lot_of(it.sample) == lot && of(it));
                drawn.for_each(|it| counts[it.step as usize] += 1);
                counts
            };
            assert!(worst_stretch(&counts(&|_| true)) < 2.0, "seed {seed}");
            assert!(worst_stretch(&counts(&|it| it.reader == 0)) < 2.0, "seed {seed}");
        }
        let some = Vec::from_iter((0..grid.readers()).step_by(5));
        assert!(order.slice(&some, 0).eq(read.iter().copied().filter(|it| it.reader % 5 == 0)));
    }
}

#[test]
fn no_sample_of_a_mixture_is_read_before_its_round_or_its_place_in_an_early_start() {
    for seed in 0..30 {
        let grid = Grid::new(&random_mixture(seed, true));
        let (order, reader) = (grid.order(seed), grid.readers() - 1);
        let sent = (0..SEGMENTS).flat_map(|segment| order.in_segment(segment).map(move |it| (it, segment)));
        let sent = Vec::from_iter(sent);
        let segment_of = BTreeMap::from_iter(sent.iter().copied());
        assert_eq!([sent.len(), segment_of.len()], [epoch(&grid, seed).len(); 2]);
        let (read, table) = (Vec::from_iter(order.slice(&[reader], 0)), grid.slice(seed, &[reader], 0).1);
        for (position, it) in read.iter().enumerate() {
            let segment = segment_of[&(it.sample, it.tick)];
            assert_eq!(table.segment(position), Some(segment));
            // Up to one turn of each source has fallen due, and is yet to be taken.
            assert!(segment * order.steps() < (it.step + grid.lots().len() as u32) * SEGMENTS);
        }
        let within = (0..read.len()).filter(|&it| (300..500).contains(&table.segment(it).unwrap()));
        assert!(table.positions(300..500).eq(within));
        assert!(read.iter().all(|it| it.round <= order.round_of(it.step)));
        let early = read.iter().enumerate().filter(|(_, it)| it.round < order.round_of(it.step));
        assert!(early.map(|(position, it)| (position, it.round)).eq(grid.slice(seed, &[reader], 0).1.early));
    }
}

#[test]
fn no_source_is_ever_more_than_a_step_off_its_weight() {
    for (readers, samples, weight) in [(4, 13, "0.37"), (6, 25, "0.51"), (10, 71, "2.3"), (3, 100, "0.07")] {
        let spec = job(readers, 1, 2.0, &[(samples, weight)]);
        let (grid, most_steps) = (Grid::new(&spec), spec.grid.unwrap().most_steps(&spec.sizes));
        let (mut read, each_epoch) = (0.0, samples as f64 * weight.parse::<f64>().unwrap());
        for number in 0..300 {
            read += epoch(&grid, number).len() as f64;
            assert!(f64::abs(read - each_epoch * (number + 1) as f64) <= f64::from(readers) + 1e-9);
            assert!((1..=most_steps).contains(&grid.order(number).steps().into()));
        }
    }
}

/// Ids go by size, which may tell a sample's class. A round or a thinned epoch reads only a few bands.
#[test]
fn the_steps_of_rounds_and_of_thinned_sources_have_all_sizes_as_by_chance() {
    for (rounds, weight) in [(8, "1"), (1, "0.3")] {
        let (grid, mut steps) = (Grid::new(&job(240, rounds, 2.0, &[(57_600, weight)])), BTreeMap::new());
        for drawn in epoch(&grid, 3) {
            steps.entry(drawn.step).or_insert([0.0; 10])[drawn.sample.0 as usize / 5760] += 1.0;
        }
        let squares: f64 = steps.values().flatten().map(|count| f64::powi(count - 24.0, 2) / 24.0).sum();
        assert!(squares / (9.0 * steps.len() as f64) < 1.2, "{rounds} rounds, weight {weight}");
    }
}

#[test]
fn stretches_list_what_is_read_and_each_band_ticks_once_a_pass() {
    let grid = Grid::new(&job(10, 3, 2.0, &MIXTURE));
    let mut clocks = vec![None; grid.band_count() as usize];
    for number in 0..9 {
        assert_eq!(grid.ticks_before(number), clocks);
        let (rounds, mut rows) = (Vec::from_iter(grid.order(number).rounds()), BTreeMap::new());
        for it in grid.stretches(number) {
            let before = clocks[it.band as usize].replace(it.tick);
            assert_eq!(before, it.tick.checked_sub((it.rows.start == 0).into()));
            rows.extend(it.rows.map(|row| ((it.band, it.tick, row), it.round)));
        }
        let read = epoch(&grid, number);
        assert_eq!(rows.len() * 10, read.len());
        assert!(read.iter().all(|it| rows[&(it.band, it.tick, it.row)] == it.round));
        assert!(read.iter().all(|it| it.step >= rounds[it.round as usize].start));
        for (round, steps) in (0..).zip(&rounds) {
            let early = Vec::from_iter(read.iter().filter(|it| it.round <= round && it.step >= steps.end));
            assert!((0..10).all(|reader| early.iter().filter(|it| it.reader == reader).count() <= 6));
        }
    }
}

#[test]
fn a_second_job_has_the_first_ones_slices_and_other_batches() {
    let first = job(40, 1, 2.0, &[(4000, "1")]);
    let second = changed(&first, |grid| (grid.order_seed, grid.epoch_offset) = (1, 5));
    assert!(first.id() == second.id() && first.id() == first.order_id() && first.id() != second.order_id());
    let [mut one, mut other] = [epoch(&Grid::new(&first), 7), epoch(&Grid::new(&second), 7)];
    for read in [&mut one, &mut other] {
        read.sort_by_key(|it| it.sample);
    }
    assert!(one.iter().zip(&other).all(|(one, other)| one.reader == other.reader));
    assert!(one.iter().zip(&other).filter(|(one, other)| one.step == other.step).count() < 80);
}

#[test]
fn an_added_source_changes_no_earlier_epoch_and_no_other_samples_reader() {
    let with_sizes = |spec: JobSpec| JobSpec { sizes: SizeProfile::of(spec.sizes.samples(), |_| 9), ..spec };
    let before = with_sizes(job(10, 1, 2.0, &MIXTURE[..2]));
    let after = with_sizes(changed(&job(10, 1, 2.0, &MIXTURE), |grid| grid.sources[2].added_at = Some(3)));
    assert_eq!(before.id(), after.id());
    let [before, after] = [before, after].map(|spec| Grid::new(&spec));
    assert_eq!(epoch(&before, 2), epoch(&after, 2));
    let readers =
        |grid| BTreeSet::from_iter(epoch(grid, 3).into_iter().map(|it| (it.sample, it.tick, it.reader)));
    assert!(readers(&before).is_subset(&readers(&after)));
    assert_eq!(readers(&after).len(), readers(&before).len() + 2500);
}

#[test]
fn sixteen_billion_samples_are_cut_into_lots_and_more_are_refused() {
    let spec = changed(&even_job(8000, 2_000_000, 2.0), |grid| grid.rounds = 2);
    let grid = Grid::new(&spec);
    assert!(spec.is_valid() && grid.lots().len() == 239);
    let some = Vec::from_iter(grid.order(100).slice(&[7999], 1_999_000));
    assert!(some.iter().all(|it| grid.reader_of(it.sample, it.tick) == Some(7999)));
    assert!(some.iter().any(|it| it.sample > SampleId(15_900_000_000)));
    let check = |spec: JobSpec| spec.grid.unwrap().check(&spec.sizes);
    assert_eq!(check(even_job(8000, 2_000_001, 2.0)), Err(GridError::TooManySamples(16_000_008_000)));
    assert_eq!(check(even_job(1, 1 << 30, 2.0)), Err(GridError::TooFewReaders { least: 8 }));
    assert_eq!(check(job(10, 1, 2.0, &[(30, "0.3")])), Err(GridError::EmptyEpochs));
}

#[test]
fn weights_are_exact_decimals() {
    for text in ["0.3", "1", "2.5", "0.000001", "100"] {
        assert_eq!(text.parse::<Weight>().unwrap().to_string(), text);
    }
    for text in ["", "0", "-1", "nan", "inf", "101", "0.3333333", "1/3"] {
        assert!(text.parse::<Weight>().is_err(), "{text}");
    }
}

/// If this fails, jobs that have begun would get other slices. Such a change needs a new `GridSpec::VERSION`.
#[test]
fn slices_never_change() {
    let digest = |spec: JobSpec| {
        let (grid, mut hasher) = (Grid::new(&spec), blake3::Hasher::new());
        let dealing = Dealing::new(&spec, &Membership::numbered(5).unwrap());
        hasher.update(&spec.order_id().0);
        for number in [0, 1, 1_000_000_000_000] {
            for drawn in grid.order(number).slice(dealing.readers(2), 0).take(5000) {
                hasher.update(&drawn.sample.0.to_le_bytes()).update(&drawn.step.to_le_bytes());
            }
        }
        hasher.finalize().to_hex()[..8].to_owned()
    };
    let whole =
        [0.0, 0.25, 0.6, 1.0, 1.5, 2.0, 2.5, 3.0, 5.0, 9.0].map(|spare| job(24, 1, spare, &[(20_011, "1")]));
    let others = [
        job(300, 8, 2.0, &[(90_001, "1")]),
        job(10, 1, 2.0, &MIXTURE),
        JobSpec { seed: 9, scheme: SchemeKind::Uncoded, ..job(10, 2, 2.0, &MIXTURE) },
        changed(&job(10, 1, 2.0, &MIXTURE), |grid| (grid.order_seed, grid.epoch_offset) = (1, 5)),
        changed(&job(10, 1, 2.0, &MIXTURE), |grid| grid.sources[2].added_at = Some(1)),
        even_job(240, 1_000_000, 2.0),
    ];
    let digests = Vec::from_iter(whole.into_iter().chain(others).map(digest)).join(" ");
    assert_eq!(
        digests,
        "9e7c3658 e59c8040 ac304e28 c6102411 43b3fcea 097c8882 8358d616 b3b2e58d d86050d4 102ac385 \
         f0a234dd 50b0bc30 f6a5ec43 e8bdd83e 74f2f65a e7781e9e"
    );
}

/// With `the_shapes_store_what_they_always_have`, this is all that the choice of shapes goes by.
#[test]
fn the_shapes_send_and_pad_what_they_always_have() {
    let counts = Shape::all()[24..].iter().map(|shape| (shape.packets().len(), shape.disk().xors));
    assert_eq!(
        Vec::from_iter(counts),
        [
            (2, 0),
            (2, 0),
            (3, 0),
            (2, 1),
            (3, 4),
            (2, 2),
            (4, 12),
            (5, 32),
            (4, 28),
            (3, 22),
            (2, 15),
            (2, 24)
        ]
    );
}

#[test]
fn the_shapes_store_what_they_always_have() {
    let disk = |shape: &Shape| format!("{} {} {}", shape.name(), shape.disk().full, shape.disk().idle);
    assert_eq!(
        Vec::from_iter(Shape::all()[23..].iter().map(disk)).join(", "),
        "plain24 300 276, ring3 9 6, ring6 33 27, ring8 88 72, braid2.5 6 5, braid4 22 17, braid5 23 19, \
         braid6.5 73 61, braid7.2 110 96, braid8 108 94, braid10 126 110, braid12 125 115, braid19 309 293"
    );
}

/// Each source's share of a round is rounded up by itself.
#[test]
fn an_ample_disk_holds_the_heaviest_round_of_several_sources() {
    for (rounds, sources) in
        [(2, &[(81, "1"), (81, "1.0")][..]), (8, &[(5, "1"), (5, "2"), (5, "3"), (45, "1.0")])]
    {
        let mut spec = job(5, rounds, 0.5, sources);
        spec.sizes = SizeProfile::of(spec.sizes.samples(), |_| 10);
        let drawn = epoch(&Grid::new(&spec), 0);
        let in_round = |round| drawn.iter().filter(|it| (it.reader, it.round) == (0, round)).count() as u64;
        assert_eq!(Some(spec.ample_disk(5)), (0..rounds).map(|round| 10 * in_round(round)).max());
    }
}

/// A worker stores a sample once, however often its slice has it.
#[test]
fn an_ample_disk_holds_the_distinct_samples_of_a_repeated_source_and_little_more() {
    for repeat in ["1.5", "2", "3", "4.7", "10"] {
        for (workers, rounds, spare) in
            [(1, 1, 0.5), (2, 1, 5.0), (3, 1, 0.0), (3, 1, 2.0), (12, 1, 2.0), (3, 3, 0.5)]
        {
            let mut spec = job(12, rounds, spare, &[(96, "1"), (300, repeat)]);
            spec.sizes = SizeProfile::of(396, |_| 10);
            let grid = Grid::new(&spec);
            let fullest = (0..20).flat_map(|number| {
                let mut held = BTreeMap::<_, BTreeSet<_>>::new();
                for it in epoch(&grid, number) {
                    held.entry((it.reader % workers, it.round)).or_default().insert(it.sample);
                }
                held.into_values().map(|samples| 10 * samples.len() as u64)
            });
            let (fullest, ample) = (fullest.max().unwrap(), spec.ample_disk(workers));
            assert!(
                (fullest..fullest * 5 / 4).contains(&ample),
                "{ample} for {fullest} bytes, with {repeat} repeats, {workers} workers and {rounds} rounds"
            );
            let least = spec.least_disk(workers);
            assert!(
                (fullest * 4 / 5..=fullest).contains(&least),
                "{least} for {fullest} bytes, with {repeat} repeats"
            );
        }
    }
}

#[test]
fn the_least_disk_counts_a_repeated_sample_once() {
    let spec = job(12, 1, 0.5, &[(100, "1"), (300, "10")]);
    assert!(spec.least_disk(4) <= spec.sizes.bytes());
}

/// The samples of a braid move together, so a worker's count varies more than that of independent ones.
#[test]
fn an_ample_disk_holds_a_repeated_source_whose_samples_move_together() {
    for (readers, workers, repeat) in [(6, 3, "3"), (12, 3, "1.5"), (4, 2, "3")] {
        let mut spec = job(readers, 1, 0.25, &[(6000, repeat)]);
        spec.sizes = SizeProfile::of(6000, |_| 1000);
        let (grid, ample) = (Grid::new(&spec), spec.ample_disk(workers));
        assert!(ample < spec.sizes.bytes());
        for number in 0..200 {
            let mut held = vec![[false; 6000]; workers as usize];
            for it in epoch(&grid, number) {
                held[(it.reader / (readers / workers)) as usize][it.sample.0 as usize] = true;
            }
            for samples in held {
                let bytes = 1000 * samples.iter().filter(|&&has| has).count() as u64;
                assert!(bytes <= ample, "{ample} for {bytes} bytes in epoch {number} of {readers} readers");
            }
        }
    }
}

#[test]
fn an_ample_disk_needs_no_room_for_dropped_samples() {
    let mut spec = job(4, 1, 0.5, &[(40, "1"), (40, "1.0")]);
    spec.sizes = SizeProfile::of(80, |_| 10);
    let after = spec.changed(&CorpusChange::Drop((40..80).map(SampleId).collect()), None).unwrap();
    assert_eq!([spec, after].map(|it| it.ample_disk(4)), [200, 105]);
}

/// Whole rows of so many sources would outweigh most of these disks, and come close to the others.
#[test]
fn the_flags_that_are_advised_for_a_disk_fit_it_though_sources_are_many() {
    let sources = Vec::from_iter((0..32).map(|it| (192, ["1", "1.5", "0.7"][it % 3])));
    let sizes = SizeProfile::of(32 * 192, |sample| 1000 + sample / 8);
    for disk in (6..40).map(|it| it * 25_000) {
        let advice = JobSpec { sizes: sizes.clone(), ..job(16, 1, 2.0, &sources) }.flags_that_fit(disk, 2);
        let [.., rounds, _, spare] = Vec::from_iter(advice.split(' '))[..] else {
            panic!("no advice for {disk}")
        };
        let spec = JobSpec {
            sizes: sizes.clone(),
            ..job(16, rounds.parse().unwrap(), spare.parse().unwrap(), &sources)
        };
        for number in 0..6 {
            let mut bytes = BTreeMap::new();
            for it in epoch(&Grid::new(&spec), number) {
                *bytes.entry((it.reader / 8, it.round)).or_insert(0) += 1000 + it.sample.0 / 8;
            }
            assert!(bytes.values().all(|&it| it <= disk), "{disk}{advice}");
        }
    }
}

#[test]
fn a_stream_from_a_step_leaves_out_all_earlier_draws_but_a_row_of_each_source() {
    let grid = Grid::new(&job(10, 1, 2.0, &MIXTURE));
    for number in 0..4 {
        let (order, drawn) = (grid.order(number), epoch(&grid, number));
        for step in (1..order.steps()).step_by(13) {
            let mut needless = 0;
            for it in &drawn {
                let whereabouts = grid.lots()[grid.lot_of(it.sample)].locate(it.tick, it.sample);
                let is_left_out = order.is_read_before(step, it.tick, &whereabouts);
                assert!(it.step < step || !is_left_out);
                needless += usize::from(it.step < step && !is_left_out);
            }
            assert!(needless <= 10 * MIXTURE.len());
        }
    }
}
