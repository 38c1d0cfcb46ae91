//! No slice is handed out but on a record that has what a recent look for takedowns has found.

mod common;

use std::time::Duration;

use common::{Job, StoreState, change, with_a_manifest};
use reshuffle_plan::{SampleId, grid::SampleSet};
use reshuffle_wire::control::ToMaster;

fn take_down(job: &mut Job, sample: u64) {
    job.store.takedowns.push(SampleSet::from_iter([SampleId(sample)]));
}

/// How many samples the first worker's record has dropped at the moment when `holds` comes true, if it does.
fn dropped_once(job: &mut Job, seconds: u64, holds: impl Fn(&common::Worker) -> bool) -> Option<u64> {
    let has_come = job.run_until(seconds, |job| holds(&job.workers[0]));
    has_come.then(|| job.workers[0].told.as_ref().unwrap().spec.changed_samples())
}

fn dropped_for_a_new_trainer(job: &mut Job, seconds: u64) -> Option<u64> {
    let number = job.workers[0].confirmed_check + 1;
    job.say(0, &ToMaster::CheckRecord { number });
    dropped_once(job, seconds, |it| it.confirmed_check == number)
}

fn dropped_in(job: &mut Job, epoch: u64, seconds: u64) -> Option<u64> {
    job.ask_for(epoch);
    dropped_once(job, seconds, |it| it.epoch() == Some(epoch))
}

#[test]
fn a_release_and_a_new_trainer_have_a_takedown_that_was_written_just_before() {
    let mut job = with_a_manifest(2);
    take_down(&mut job, 1);
    assert_eq!(dropped_for_a_new_trainer(&mut job, 1), Some(1));
    take_down(&mut job, 2);
    assert_eq!(dropped_in(&mut job, 1, 1), Some(2));
}

#[test]
fn a_master_that_takes_over_running_workers_vouches_for_nothing_until_it_has_looked() {
    let mut job = with_a_manifest(2);
    job.stop_master(0);
    take_down(&mut job, 1);
    job.store.state = StoreState::Fails;
    job.restart_master(0);
    assert!(job.leads(0));
    assert_eq!(dropped_for_a_new_trainer(&mut job, 60), None);
    assert!(job.advice(0).contains("the takedowns beside /manifest: 503"), "{}", job.advice(0));
    job.store.state = StoreState::Answers;
    assert_eq!(dropped_once(&mut job, 2, |it| it.confirmed_check == 1), Some(1));
}

#[test]
fn a_takedown_that_no_quorum_could_commit_comes_before_any_answer() {
    let mut job = with_a_manifest(2);
    job.route(&[1], None);
    take_down(&mut job, 1);
    job.run_for(15);
    assert_eq!(dropped_for_a_new_trainer(&mut job, 2), None);
    job.route(&[1], Some(0));
    assert_eq!(dropped_once(&mut job, 5, |it| it.confirmed_check == 1), Some(1));
}

#[test]
fn a_job_rides_out_an_outage_for_the_lease_and_then_waits_and_evicts_nobody() {
    for state in [StoreState::Fails, StoreState::Hangs] {
        let mut job = with_a_manifest(3);
        assert_eq!(dropped_in(&mut job, 1, 1), Some(0));
        job.store.state = state;
        take_down(&mut job, 1);
        job.run_for(22);
        assert!(job.status(0).unread_takedowns.unwrap().contains("goes on"));
        assert_eq!((dropped_in(&mut job, 2, 1), dropped_for_a_new_trainer(&mut job, 1)), (Some(0), Some(0)));
        assert_eq!(job.advice(0), "");
        job.run_for(8);
        assert_eq!((dropped_in(&mut job, 3, 35), dropped_for_a_new_trainer(&mut job, 1)), (None, None));
        assert!(job.advice(0).contains("waits for the takedowns"), "{}", job.advice(0));
        job.store.state = StoreState::Answers;
        assert_eq!(dropped_in(&mut job, 3, 6), Some(1));
        let status = job.status(0);
        assert_eq!((status.unread_takedowns, status.members.count()), (None, 3));
        assert_eq!((job.advice(0).as_str(), &status.epochs.last().unwrap().held_up_by), ("", &None));
    }
}

#[test]
fn members_change_while_the_job_waits_for_its_store() {
    let mut job = with_a_manifest(3);
    job.store.state = StoreState::Fails;
    job.run_for(40);
    assert!(job.confirms(0, change(&[], &["w2"], false)));
}

#[test]
fn a_lease_runs_out_while_the_master_is_paused_or_its_machine_is_suspended() {
    for is_suspended in [false, true] {
        let mut job = with_a_manifest(2);
        job.store.state = StoreState::Fails;
        take_down(&mut job, 1);
        if is_suspended {
            job.store.suspended_for = Duration::from_secs(31);
        } else {
            job.paused_master = Some(0);
            job.run_for(31);
            job.paused_master = None;
        }
        assert_eq!((dropped_in(&mut job, 1, 10), dropped_for_a_new_trainer(&mut job, 1)), (None, None));
    }
}

#[test]
fn a_job_that_is_asked_nothing_looks_every_ten_seconds() {
    let mut job = with_a_manifest(2);
    let before = job.store.looks;
    job.run_for(100);
    assert_eq!(job.store.looks - before, 10);
}
