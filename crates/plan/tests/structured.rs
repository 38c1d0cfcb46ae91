//! What the `structured` scheme saves, and what it asks of the disks.

use std::collections::BTreeSet;

use reshuffle_plan::{Epoch, JobSpec, Membership, SEGMENTS, Scheme, SchemeKind, SizeProfile, scheme};

fn structured(workers: usize, samples: u32, spare: f64) -> Box<dyn Scheme> {
    let sizes = SizeProfile::of(samples.into(), |_| 16_000);
    let spec = JobSpec::of_sizes(SchemeKind::Structured, spare, sizes);
    scheme(&spec, &Membership::numbered(workers).unwrap())
}

fn packets(scheme: &mut dyn Scheme, epoch: Epoch) -> usize {
    let mut packets = 0;
    for segment in 0..SEGMENTS {
        scheme.groups(epoch, segment, &mut |group| packets += group.packets.len());
    }
    packets
}

fn disk(scheme: &mut dyn Scheme, epoch: Epoch, worker: u32) -> BTreeSet<u64> {
    scheme.holdings(epoch, worker).iter().map(|holding| holding.record.sample().unwrap().0).collect()
}

#[test]
fn few_workers_stay_under_the_published_worst_case_optimum() {
    for (workers, spare) in [(4, 0.0), (4, 1.0), (4, 2.0), (8, 2.0), (16, 2.0)] {
        let mut scheme = structured(workers, workers as u32 * 4_000, spare);
        let optimum = (workers as f64 - (1.0 + spare)) / (1.0 + spare);
        for epoch in (1..=3).chain([40]) {
            let slices = packets(&mut *scheme, epoch) as f64 / 4_000.0;
            assert!(slices <= optimum, "{workers} workers, spare {spare}, epoch {epoch}: {slices} slices");
        }
    }
}

#[test]
fn many_workers_keep_their_gain() {
    let mut scheme = structured(240, 57_600, 2.0);
    let gains: Vec<f64> = [1, 12, 200].map(|epoch| 57_360.0 / packets(&mut *scheme, epoch) as f64).into();
    assert!(gains.iter().all(|&gain| gain > 1.85 && gain > 0.99 * gains[0]), "{gains:?}");
}

#[test]
fn every_fraction_of_spare_helps() {
    let costs =
        [0.0, 0.5, 1.0, 1.5, 2.0, 4.0, 7.0].map(|spare| packets(&mut *structured(12, 6_000, spare), 3));
    assert!(costs.is_sorted_by(|more, less| more > less), "{costs:?}");
    assert_eq!(packets(&mut *structured(12, 6_000, 11.0), 3), 0);
}

#[test]
fn helper_copies_fill_the_spare_and_never_exceed_it() {
    for (workers, spare) in [(4, 1.0), (4, 2.0), (8, 0.5), (30, 2.0)] {
        let mut scheme = structured(workers as usize, workers * 1_000, spare);
        for epoch in (0..12).chain([1_023, 1_024]) {
            let shares = (0..workers)
                .map(|worker| (disk(&mut *scheme, epoch, worker).len() - 1_000) as f64 / (1_000.0 * spare));
            let shares: Vec<f64> = shares.collect();
            assert!(shares.iter().all(|&share| share <= 1.0), "epoch {epoch}: {shares:?}");
            assert!(shares.iter().sum::<f64>() > 0.97 * f64::from(workers), "epoch {epoch}: {shares:?}");
        }
    }
}

#[test]
fn helper_copies_move_little_when_a_worker_joins() {
    // The newcomer, w100, sorts fourth, so the workers after it move up by one.
    let (mut old, mut new) = (structured(100, 30_000, 2.0), structured(101, 30_000, 2.0));
    let moved = |worker| disk(&mut *new, 20, worker + 1).difference(&disk(&mut *old, 20, worker)).count();
    let share = (3..100).map(moved).sum::<usize>() as f64 / 90_000.0;
    assert!(share < 0.04, "{share}");
}
