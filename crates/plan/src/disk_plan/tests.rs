use smallvec::smallvec;

use super::{entry::Entry, victim::Claim, *};
use crate::{Arrival, Holding, Needs, Pace, SEGMENTS, SampleId, SizeProfile, Wanted};

const SIZE: u64 = 100;

/// Trainers read 0 and 1. Sample 1 decodes 10 and 11, and sample 2 decodes 12 and 13.
fn plan(budget_samples: u64, held: &[u64]) -> DiskPlan {
    let holdings =
        [(10, 0), (11, 1), (12, 0), (13, 2)].map(|(sample, due)| Holding::of(SampleId(sample), Some(due)));
    let arrivals = vec![
        Arrival { segment: 700, wants: smallvec![12.into(), 13.into()], uses: smallvec![2.into()] },
        Arrival { segment: 300, wants: smallvec![10.into(), 11.into()], uses: smallvec![1.into()] },
    ];
    let share = Share { holdings: holdings.into(), arrivals, ..Share::NONE };
    let (sizes, budget) = (SizeProfile::of(20, |_| SIZE), Budget::Fixed(budget_samples * SIZE));
    DiskPlan::new(
        share,
        &sizes,
        budget,
        held.iter().map(|&sample| (sample.into(), SIZE)),
        [0, 1].map(SampleId),
        2 * SIZE,
    )
}

fn receive(plan: &mut DiskPlan, sample: u64) -> Option<Vec<u64>> {
    plan.stop_awaiting(sample);
    let evicted = plan.make_room(sample, SIZE)?;
    plan.stored(sample, SIZE);
    assert!(plan.used_bytes() <= plan.limit());
    evicted.into_iter().map(|record| Some(record.sample()?.0)).collect()
}

#[test]
fn a_worker_on_the_layout_has_no_exceptions_and_a_wiped_one_lacks_its_side_information() {
    assert_eq!(plan(4, &[0, 1, 2]).needs(), Needs::NO_EXCEPTIONS);
    assert_eq!(plan(4, &[]).needs(), Needs { lacks: vec![1.into(), 2.into()], ..Needs::NO_EXCEPTIONS });
}

#[test]
fn a_search_for_room_ends_at_the_first_sample_that_trainers_may_read() {
    let (mut plan, looked_at) = (plan(2, &[0, 1]), std::cell::Cell::new(0));
    let refuse = |_: &Entry, _| {
        looked_at.set(looked_at.get() + 1);
        false
    };
    assert_eq!((plan.accounts.evict(SIZE, Claim::Layout, refuse), looked_at.get()), (None, 1));
}

#[test]
fn a_small_disk_asks_only_for_what_fits() {
    assert_eq!(plan(3, &[]).needs().wanted, Wanted::AllBut(vec![13.into()]));
    assert_eq!(plan(1, &[]).oversized_slice(), Some(2 * SIZE));
}

#[test]
fn the_segment_limit_grows_with_the_disk_and_as_trainers_let_go() {
    assert_eq!(
        [4, 5, 6].map(|budget| plan(budget, &[0, 1, 2]).segment_limit(Pace::default())),
        [300, 700, SEGMENTS]
    );
    let mut plan = plan(4, &[0, 1, 2]);
    plan.unpin(0);
    assert_eq!(plan.segment_limit(Pace::default()), 700);
    plan.unpin(1);
    assert_eq!(plan.segment_limit(Pace::default()), SEGMENTS);
}

#[test]
fn side_information_is_freed_after_its_last_use_and_never_under_a_trainer() {
    let mut plan = plan(9, &[0, 1, 2, 5]);
    assert_eq!(plan.take_spent(), [5]);
    receive(&mut plan, 12);
    assert!(plan.take_spent().is_empty());
    for sample in [13, 10, 11] {
        receive(&mut plan, sample);
    }
    assert_eq!(plan.take_spent(), [2]);
    assert!(plan.is_complete());
}

#[test]
fn the_slice_pushes_out_what_is_due_latest() {
    let mut plan = plan(3, &[1, 2]);
    plan.unpin(1);
    assert_eq!(receive(&mut plan, 13), Some(vec![]));
    assert_eq!(receive(&mut plan, 10), Some(vec![13]));
    assert_eq!(receive(&mut plan, 11), Some(vec![1]));
    assert_eq!(receive(&mut plan, 12), Some(vec![2]));
    assert!(plan.is_complete());
}

#[test]
fn what_the_stream_missed_is_fetched_only_if_it_is_in_the_slice() {
    let mut plan = plan(9, &[0, 1, 2]);
    assert_eq!(plan.to_fetch(), []);
    plan.end_stream();
    plan.removed(1);
    assert_eq!(plan.to_fetch(), [1, 10, 12].map(SampleId));
}

#[test]
fn side_information_that_cannot_be_used_yet_counts_as_lacking() {
    let plan = plan(4, &[0, 1, 2]);
    assert_eq!(Vec::from_iter(plan.side_information()), [(300, 1.into()), (700, 2.into())]);
    assert_eq!(
        plan.needs_given(|sample| sample != 2),
        Needs { lacks: vec![2.into()], ..Needs::NO_EXCEPTIONS }
    );
}

#[test]
fn a_budget_below_what_trainers_read_still_sheds_all_else() {
    assert_eq!(plan(1, &[0, 1, 2]).shed_excess(), [2]);
}

#[test]
fn only_what_a_plan_would_free_is_taken_for_useless() {
    let sizes = SizeProfile::of(8, |_| 100);
    let (holdings, owed, kept) =
        (vec![Holding::of(SampleId(0), Some(0))], vec![SampleId(1)], vec![SampleId(2)]);
    let share = Share {
        stream: crate::Stream::Exchange,
        holdings,
        owed,
        kept,
        validation: vec![SampleId(3)],
        ..Share::NONE
    };
    let mut held = Vec::from_iter((0..8).map(|sample| (sample.into(), 100)));
    let mut plan = DiskPlan::new(share.clone(), &sizes, Budget::Fixed(800), held.clone(), [SampleId(4)], 100);
    assert_eq!(share.take_useless(&mut held, [SampleId(4)].into_iter(), &sizes), plan.take_spent());
    assert!(plan.has_room_to_spare(300) && !plan.has_room_to_spare(400), "prefetch waits for the trainers");
    plan.stop_owing();
    assert!(plan.has_room_to_spare(500), "what is kept for later makes way");
}

#[test]
fn with_rounds_the_budget_does_not_grow_with_what_trainers_ask_for() {
    let (share, sizes) = (Share { has_rounds: true, ..Share::NONE }, SizeProfile::of(8, |_| 100));
    let mut plan = DiskPlan::new(share, &sizes, Budget::SlicePlus(200), [], [], 0);
    plan.pin(0);
    plan.learn_size(0, 100);
    assert_eq!(plan.budget_bytes(), 200);
}

#[test]
fn of_what_is_kept_for_peers_the_source_that_is_read_least_makes_way_first() {
    let weights = [(1, "2.5"), (2, "0.3"), (3, "1")].map(|(end, it)| (end, it.parse().unwrap())).into();
    let (kept, holdings) = ([0, 1, 2].map(SampleId), [3, 4].map(|it| Holding::of(SampleId(it), Some(0))));
    let (stream, sizes) = (crate::Stream::Exchange, SizeProfile::of(5, |_| SIZE));
    let share = Share { stream, kept: kept.into(), holdings: holdings.into(), weights, ..Share::NONE };
    let mut plan =
        DiskPlan::new(share, &sizes, Budget::Fixed(3 * SIZE), kept.map(|it| (it.into(), SIZE)), [], 0);
    assert_eq!([3, 4].map(|sample| receive(&mut plan, sample)), [Some(vec![1]), Some(vec![2])]);
}
