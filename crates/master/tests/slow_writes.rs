//! What waits for a write beside the manifest, and for how long.

mod common;

use std::time::Duration;

use common::{Job, StoreState, with_a_manifest};
use reshuffle_plan::{
    SampleId,
    grid::{CorpusChange, SampleSet},
};
use reshuffle_wire::{control::ToMaster, record::MeantJob};

fn releases_within(job: &mut Job, epoch: u64, seconds: u64) -> bool {
    job.ask_for(epoch);
    job.run_until(seconds, |job| job.workers.iter().any(|it| it.epoch() == Some(epoch)))
}

#[test]
fn an_epoch_is_noted_before_it_is_released_and_status_names_a_slow_note() {
    let mut job = with_a_manifest(2);
    job.store.writes_take = Duration::from_secs(20);
    assert!(!releases_within(&mut job, 5, 10));
    assert!(job.advice(0).contains("the note of its next epoch beside /manifest"), "{}", job.advice(0));
    assert!(releases_within(&mut job, 5, 11));
    assert_eq!(job.store.noted, Some(5));
    job.run_for(1);
    assert_eq!((job.advice(0).as_str(), job.members(0).len()), ("", 2));
}

#[test]
fn a_store_that_takes_no_note_holds_up_one_release_and_no_more_until_it_takes_one() {
    for (writes, first_wait) in [(StoreState::Fails, 4), (StoreState::Hangs, 31)] {
        let mut job = with_a_manifest(2);
        (job.store.writes, job.store.writes_take) = (writes, Duration::from_secs(3));
        assert!(releases_within(&mut job, 1, first_wait));
        assert!(releases_within(&mut job, 2, 1));
        job.store.writes = StoreState::Answers;
        assert!(releases_within(&mut job, 3, 1));
        job.run_for(4);
        assert!(releases_within(&mut job, 4, 4));
        assert_eq!(job.store.noted, Some(4));
    }
}

#[test]
fn no_release_waits_for_its_note_in_an_outage() {
    let mut job = with_a_manifest(2);
    (job.store.state, job.store.writes) = (StoreState::Fails, StoreState::Hangs);
    assert!(releases_within(&mut job, 1, 1));
}

#[test]
fn a_repeated_change_is_not_judged_by_a_write_that_failed_before_it() {
    let mut job = with_a_manifest(2);
    let meant = MeantJob::new(job.config.job.clone(), &job.spec);
    let change = CorpusChange::Drop(SampleSet::from_iter([SampleId(1)]));
    let drop = || ToMaster::ChangeCorpus((meant.clone(), change.clone()).into());
    job.store.writes = StoreState::Fails;
    assert!(!job.confirms(0, drop()));
    (job.store.writes, job.store.writes_take) = (StoreState::Answers, Duration::from_secs(4));
    assert!(job.confirms(0, drop()), "{:?}", job.answer);
}
