use smallvec::smallvec;

use super::*;
use crate::{Holding, Needs, SEGMENTS, Wanted};

const SIZE: u64 = 100;

/// Trainers read 0 and 1. Sample 1 decodes 10 and 11, and sample 2 decodes 12 and 13.
fn intake(budget_samples: u64, held: &[SampleId]) -> Intake {
    let holdings =
        [(10, 0), (11, 1), (12, 0), (13, 2)].map(|(sample, due)| Holding { sample, due: Some(due) });
    let arrivals = vec![
        Arrival { segment: 700, wants: smallvec![12, 13], uses: smallvec![2] },
        Arrival { segment: 300, wants: smallvec![10, 11], uses: smallvec![1] },
    ];
    let share = Share { holdings: holdings.into(), arrivals, ..Share::NONE };
    let (sizes, budget) = (SizeProfile::of(20, |_| SIZE), Budget::Fixed(budget_samples * SIZE));
    Intake::new(share, &sizes, budget, held.iter().map(|&sample| (sample, SIZE)), [0, 1], 2 * SIZE)
}

fn receive(intake: &mut Intake, sample: SampleId) -> Option<Vec<SampleId>> {
    intake.stop_awaiting(sample);
    let evicted = intake.make_room(sample, SIZE)?;
    intake.stored(sample, SIZE);
    assert!(intake.used_bytes() <= intake.limit());
    Some(evicted)
}

#[test]
fn a_worker_on_the_layout_has_no_exceptions_and_a_wiped_one_lacks_its_side_information() {
    assert_eq!(intake(4, &[0, 1, 2]).needs(), Needs::NO_EXCEPTIONS);
    assert_eq!(intake(4, &[]).needs(), Needs { lacks: vec![1, 2], ..Needs::NO_EXCEPTIONS });
}

#[test]
fn a_search_for_room_ends_at_the_first_sample_that_trainers_may_read() {
    let (mut intake, looked_at) = (intake(2, &[0, 1]), std::cell::Cell::new(0));
    let refuse = |_: &Entry, _| {
        looked_at.set(looked_at.get() + 1);
        false
    };
    assert_eq!((intake.evict(SIZE, room::Claim::Layout, refuse), looked_at.get()), (None, 1));
}

#[test]
fn a_small_disk_asks_only_for_what_fits() {
    assert_eq!(intake(3, &[]).needs().wanted, Wanted::AllBut(vec![13]));
    assert_eq!(intake(1, &[]).oversized_slice(), Some(2 * SIZE));
}

#[test]
fn the_horizon_grows_with_the_disk_and_as_trainers_let_go() {
    assert_eq!([4, 5, 6].map(|budget| intake(budget, &[0, 1, 2]).horizon(0)), [300, 700, SEGMENTS]);
    let mut intake = intake(4, &[0, 1, 2]);
    intake.unpin(0);
    assert_eq!(intake.horizon(0), 700);
    intake.unpin(1);
    assert_eq!(intake.horizon(0), SEGMENTS);
}

#[test]
fn side_information_is_freed_after_its_last_use_and_never_under_a_trainer() {
    let mut intake = intake(9, &[0, 1, 2, 5]);
    assert_eq!(intake.take_spent(), [5]);
    receive(&mut intake, 12);
    assert_eq!(intake.take_spent(), []);
    for sample in [13, 10, 11] {
        receive(&mut intake, sample);
    }
    assert_eq!(intake.take_spent(), [2]);
    assert!(intake.is_settled());
}

#[test]
fn the_slice_pushes_out_what_is_due_latest() {
    let mut intake = intake(3, &[1, 2]);
    intake.unpin(1);
    assert_eq!(receive(&mut intake, 13), Some(vec![]));
    assert_eq!(receive(&mut intake, 10), Some(vec![13]));
    assert_eq!(receive(&mut intake, 11), Some(vec![1]));
    assert_eq!(receive(&mut intake, 12), Some(vec![2]));
    assert!(intake.is_settled());
}

#[test]
fn what_the_stream_missed_is_fetched_only_if_it_is_in_the_slice() {
    let mut intake = intake(9, &[0, 1, 2]);
    assert_eq!(intake.to_fetch(), []);
    intake.end_stream();
    intake.removed(1);
    assert_eq!(intake.to_fetch(), [1, 10, 12]);
}

#[test]
fn a_disk_that_is_too_small_for_the_layout_does_not_sync_for_every_sample() {
    // Each of the first samples decodes two of the slice, and the last make way for those.
    const RINGS: u32 = 5000;
    let holding = |sample| Holding { sample, due: Some(u32::from(sample >= 3 * RINGS)) };
    let wants = |ring| smallvec![RINGS + 2 * ring, RINGS + 2 * ring + 1];
    let arrival = |ring| Arrival { segment: 0, wants: wants(ring), uses: smallvec![ring] };
    let (holdings, arrivals) = ((RINGS..5 * RINGS).map(holding).collect(), (0..RINGS).map(arrival).collect());
    let held = (0..RINGS).chain(3 * RINGS..5 * RINGS).map(|sample| (sample, SIZE));
    let (sizes, budget) = (SizeProfile::of(5 * RINGS, |_| SIZE), Budget::Fixed(u64::from(3 * RINGS) * SIZE));
    let mut intake = Intake::new(Share { holdings, arrivals, ..Share::NONE }, &sizes, budget, held, [], 0);
    let mut syncs = 0;
    for sample in RINGS..3 * RINGS {
        intake.stop_awaiting(sample);
        if !intake.has_room(SIZE) && intake.has_spent() {
            syncs += 1;
            intake.take_spent();
            intake.make_headroom(SIZE);
        }
        receive(&mut intake, sample).unwrap();
    }
    assert!(intake.is_settled() && syncs < RINGS / 40, "{syncs} syncs");
    intake.take_spent();
    assert!(intake.used_bytes() >= intake.limit() / 100 * 98);
}
