//! Two processes that claim one worker's name.

mod common;

use common::{Job, named};
use reshuffle_master::{MasterConfig, Sealer};
use reshuffle_wire::control::{Order, ToMaster};

const FIRST: usize = 0;
const SECOND: usize = 1;

fn clash(has_served: bool) -> Job {
    let mut job = Job::running(1, 1);
    job.start_worker("w0");
    if has_served {
        job.workers[SECOND].holder = job.workers[FIRST].holder.clone();
    }
    job
}

#[test]
fn the_second_is_refused_if_the_first_answers() {
    let mut job = clash(false);
    job.run_for(1);
    assert!(
        matches!(&job.workers[SECOND].turned_away, Some(Order::Refused(line)) if line.contains("--name"))
    );
}

#[test]
fn a_second_that_has_served_the_job_keeps_trying_and_the_status_shows_the_clash() {
    let mut job = clash(true);
    job.run_for(1);
    assert!(job.workers[SECOND].was_told("another process has the name"));
    assert!(job.status(0).workers[0].problem.as_ref().unwrap().contains("claims this name"));
    job.route(&[SECOND], None);
    job.run_for(4);
    assert_eq!(job.status(0).workers[0].problem, None);
}

#[test]
fn the_second_takes_over_however_late_the_dead_firsts_heartbeats_come() {
    let mut job = clash(false);
    job.workers[FIRST].is_paused = true;
    for _ in 0..4 {
        job.say(FIRST, &ToMaster::Worker(Default::default()));
        job.run_for(1);
    }
    job.run_for(4);
    assert_eq!((job.workers[SECOND].epoch(), &job.workers[SECOND].turned_away), (Some(0), &None));
}

#[test]
fn one_that_was_turned_away_only_stands_in_until_one_comes_that_has_served_the_job() {
    for (has_served, was_turned_away, takes_over) in
        [(true, false, true), (true, true, false), (false, false, false)]
    {
        let mut job = clash(has_served);
        job.route(&[FIRST], Some(0));
        job.workers[FIRST].info.was_turned_away = true;
        job.workers[SECOND].info.was_turned_away = was_turned_away;
        job.run_for(2);
        assert_eq!(job.workers[SECOND].told.is_some(), takes_over);
    }
}

fn with_credentials() -> Job {
    let mut job = Job::new(MasterConfig { sealer: Sealer::new(b"the masters' key"), ..named(1) }, 1).begun();
    job.start_worker("w0");
    job
}

/// The worker dies, and another folder takes its name and claims to be ready.
fn claimed_for(seconds: u64) -> Job {
    let mut job = with_credentials();
    job.route(&[FIRST], None);
    job.workers[SECOND].asking = Some(1);
    job.run_for(seconds);
    job
}

#[test]
fn with_credentials_a_name_is_kept_for_its_folder_while_the_worker_restarts() {
    let mut job = claimed_for(8);
    job.restart(&[FIRST]);
    job.route(&[FIRST], Some(0));
    job.run_for(5);
    assert_eq!((job.workers[FIRST].has_vote(), job.status(0).epoch), (true, Some(0)));
}

#[test]
fn with_credentials_a_wiped_worker_gets_its_name_in_the_end() {
    assert_eq!(claimed_for(12).status(0).epoch, Some(1));
}

#[test]
fn an_incarnation_that_was_overheard_takes_no_name() {
    let mut job = with_credentials();
    job.workers[SECOND].incarnation = job.workers[FIRST].incarnation;
    job.run_for(5);
    assert_eq!(job.workers[SECOND].told, None);
}
