//! What the ring and lookahead schemes save, what disk they need, and how stable their seats are.

use reshuffle_plan::{
    Epoch, JobSpec, Membership, SEGMENTS, Scheme, SchemeKind, SizeProfile, Stream, first_restarts, scheme,
};

const WORKERS: u32 = 240;
const SAMPLES: u32 = 240 * WORKERS;

fn spec(scheme: SchemeKind, spare: f64, sizes: SizeProfile) -> JobSpec {
    JobSpec { seed: 3, ..JobSpec::of_sizes(scheme, spare, sizes) }
}

fn equal() -> SizeProfile {
    SizeProfile::of(SAMPLES.into(), |_| 125_000)
}

/// Spread evenly over a factor of a thousand, on a logarithmic scale.
fn uneven() -> SizeProfile {
    SizeProfile::of(SAMPLES.into(), |sample| (1e3 * 1e3f64.powf(sample as f64 / f64::from(SAMPLES))) as u64)
}

fn planner(spec: &JobSpec) -> Box<dyn Scheme> {
    scheme(spec, &Membership::numbered(WORKERS as usize).unwrap())
}

fn segment_bytes(planner: &mut dyn Scheme, sizes: &SizeProfile, epoch: Epoch, segment: u32) -> u64 {
    let mut bytes = 0;
    planner.groups(epoch, segment, &mut |group| {
        let size =
            |packet: &u32, bit: usize| u64::from(packet >> bit & 1) * sizes.estimate(group.samples[bit]);
        let longest = |packet| (0..group.samples.len()).map(|bit| size(packet, bit)).max().unwrap();
        bytes += group.packets.iter().map(longest).sum::<u64>();
    });
    bytes
}

/// The corpus's bytes over the step's payload, and the mean and the fullest disk in slices, over 12 epochs.
fn measure(spec: &JobSpec) -> impl Iterator<Item = (f64, f64, f64)> {
    let (mut planner, corpus) = (planner(spec), spec.sizes.bytes() as f64);
    (1..=12).map(move |epoch| {
        let sent: u64 =
            (0..SEGMENTS).map(|segment| segment_bytes(&mut *planner, &spec.sizes, epoch, segment)).sum();
        let held = |worker| {
            planner.holdings(epoch, worker).iter().map(|held| spec.sizes.estimate(held.record)).sum::<u64>()
                as f64
        };
        let disks: Vec<f64> = (0..WORKERS).map(held).collect();
        let fullest = disks.iter().copied().fold(0.0, f64::max);
        (corpus / sent as f64, disks.iter().sum::<f64>() / corpus, fullest * f64::from(WORKERS) / corpus)
    })
}

#[test]
fn every_epoch_costs_under_a_sixth_of_the_corpus_and_fits_every_disk() {
    for (gain, _, fullest) in measure(&spec(SchemeKind::Ring, 2.0, equal())) {
        assert!((6.3..6.4).contains(&gain) && fullest <= 3.0, "gain {gain}, {fullest} slices");
    }
}

#[test]
fn the_fewer_the_samples_the_later_the_first_restart() {
    let first = |samples| {
        let spec = spec(SchemeKind::Ring, 2.0, SizeProfile::of(samples, |_| 125_000));
        first_restarts(&spec).into_iter().min().unwrap()
    };
    for (samples, earliest) in [(100, 16_384), (SAMPLES, 9_320), (1 << 18, 2_048), (18_000_000, 1_024)] {
        assert!(
            (earliest..earliest + 1_024).contains(&first(samples.into())),
            "{samples}: {}",
            first(samples.into())
        );
    }
}

#[test]
fn bands_keep_padding_small() {
    for (gain, mean, _) in measure(&spec(SchemeKind::Ring, 2.0, uneven())) {
        assert!(gain > 6.0 && mean < 3.0, "gain {gain}, {mean} slices");
    }
}

#[test]
fn every_fraction_of_spare_is_put_to_use() {
    for kind in [SchemeKind::Ring, SchemeKind::Lookahead] {
        let mut last_gain = 0.0;
        for spare in [0.0, 0.2, 0.5, 0.8, 1.0, 1.3, 2.0, 2.5, 4.0, 10.0] {
            let (gain, mean, _) = measure(&spec(kind, spare, equal())).next().unwrap();
            assert!(gain > last_gain && (1.0 + 0.7 * spare..=1.0 + spare).contains(&mean), "{kind}, {spare}");
            last_gain = gain;
        }
    }
}

#[test]
fn segments_carry_about_equal_bytes() {
    for kind in [SchemeKind::Ring, SchemeKind::Lookahead] {
        let spec = spec(kind, 2.0, uneven());
        let mut planner = planner(&spec);
        let bytes: Vec<u64> =
            (0..SEGMENTS).map(|segment| segment_bytes(&mut *planner, &spec.sizes, 1, segment)).collect();
        let eighths: Vec<u64> = bytes.chunks(bytes.len() / 8).map(|chunk| chunk.iter().sum()).collect();
        assert!(eighths.iter().max().unwrap() * 3 < eighths.iter().min().unwrap() * 4, "{kind}: {eighths:?}");
    }
}

#[test]
fn samples_arrive_all_along_the_stream_and_do_not_crowd_its_end() {
    for kind in [SchemeKind::Ring, SchemeKind::Lookahead, SchemeKind::Uncoded] {
        for sizes in [equal(), uneven()] {
            let (mut planner, mut eighths) = (planner(&spec(kind, 2.0, sizes)), [0; 8]);
            for arrival in (0..WORKERS).flat_map(|worker| planner.arrivals(1, worker)) {
                eighths[(arrival.segment * 8 / SEGMENTS) as usize] += arrival.wants.len();
            }
            let mean = eighths.iter().sum::<usize>() / 8;
            assert!(eighths.iter().all(|&samples| samples < 2 * mean), "{kind}: {eighths:?}");
            assert!(eighths[7] * 10 < mean * 11, "{kind}: {eighths:?}");
        }
    }
}

#[test]
fn one_worker_leaving_moves_under_two_percent() {
    let owners = |spec: &JobSpec, gone: Option<u32>| {
        let names = (0..WORKERS).filter(|&number| Some(number) != gone).map(|number| format!("w{number}"));
        let members = Membership::new(names).unwrap();
        let (mut planner, mut owners) = (scheme(spec, &members), vec![String::new(); SAMPLES as usize]);
        for segment in 0..SEGMENTS {
            planner.holders(9, segment, &mut |sample, holders| {
                owners[sample.0 as usize].clone_from(&members.names()[holders[0] as usize]);
            });
        }
        owners
    };
    for spec in [
        spec(SchemeKind::Ring, 2.0, equal()),
        spec(SchemeKind::Ring, 2.0, uneven()),
        spec(SchemeKind::Uncoded, 2.0, equal()),
    ] {
        let before = owners(&spec, None);
        for gone in (0..WORKERS).step_by(40) {
            let moved = before.iter().zip(owners(&spec, Some(gone))).filter(|(old, new)| *old != new).count();
            assert!(moved * 50 <= before.len(), "{}: {moved} samples moved", spec.scheme);
        }
    }
}

#[test]
fn a_copy_is_due_when_it_is_next_trained_on_or_decoded_with() {
    for kind in [SchemeKind::Ring, SchemeKind::Lookahead] {
        let mut planner = planner(&spec(kind, 2.0, equal()));
        let mut needed = |epoch| -> Vec<_> {
            let owned = planner.holdings(epoch, 0).into_iter().filter(|held| held.due == Some(0));
            let used = planner.arrivals(epoch, 0).into_iter().flat_map(|arrival| arrival.uses);
            owned.map(|held| held.record).chain(used).collect()
        };
        let later: Vec<_> = (6..14).map(&mut needed).collect();
        for held in planner.holdings(5, 0).into_iter().filter(|held| held.due != Some(0)) {
            let next = (1..).zip(&later).find(|(_, needed)| needed.contains(&held.record));
            assert_eq!(held.due, next.map(|(due, _)| due), "{kind}");
        }
    }
}

#[test]
fn samples_leave_the_disk_when_they_were_said_to() {
    for kind in [SchemeKind::Ring, SchemeKind::Lookahead] {
        let mut planner = planner(&spec(kind, 2.0, uneven()));
        let (holdings, last_uses) = (planner.holdings(5, 0), planner.last_uses(Stream::Fill, 5, 0));
        let arriving: Vec<_> = planner.arrivals(5, 0).into_iter().flat_map(|it| it.wants).collect();
        let of_step = planner.last_uses(Stream::Step, 5, 0);
        assert!(last_uses.iter().all(|it| !arriving.contains(&it.record) || of_step.contains(it)));
        let mut as_said = 0;
        for &holding in &holdings {
            let last_use = last_uses.iter().find(|it| it.record == holding.record);
            let gone = 5 + u64::from(last_use.map_or(holding.due.unwrap() + 1, |it| it.epochs));
            let mut holds = |epoch| planner.holdings(epoch, 0).iter().any(|it| it.record == holding.record);
            let leaves = holds(gone - 1) && !holds(gone);
            let arrival = planner.arrivals(gone, 0).into_iter().find(|it| it.uses.contains(&holding.record));
            as_said += usize::from(leaves && arrival.map(|it| it.segment) == last_use.map(|it| it.segment));
        }
        // The rest are those that pass between two seats of this one worker.
        assert!(as_said * 100 >= holdings.len() * 95, "{kind}: {as_said} of {}", holdings.len());
    }
}
