//! Of 60 workers, 50 stand still for 2 s in every 12, each at its own time. So there is no moment at which all are heard.

mod common;

use common::{Job, change, named};
use reshuffle_wire::control::{Order, ToMaster};

const WORKERS: usize = 60;
const STALL_S: u64 = 2;

/// Whether it comes about within the time of so many stalls.
fn within(stalls: u64, job: &mut Job, is_done: impl Fn(&Job) -> bool) -> bool {
    job.run_until(stalls * STALL_S, |job| {
        for (number, worker) in (0..50).zip(&mut job.workers) {
            worker.is_paused = (job.now.as_millis() as u64 + 240 * number) % 12_000 < 1000 * STALL_S;
        }
        is_done(job)
    })
}

fn releases_within(stalls: u64, job: &mut Job, epoch: u64) -> bool {
    job.ask_for(epoch);
    within(stalls, job, |job| job.workers[WORKERS - 1].epoch() == Some(epoch))
}

fn stalling(masters: usize) -> Job {
    let mut job = Job::running(WORKERS, masters);
    within(1, &mut job, |_| false);
    job
}

/// That counts from when the trainers ask, which a worker that stands still does not yet know.
#[test]
fn every_release_comes_within_four_stalls() {
    let mut job = stalling(2);
    assert!((1..=10).all(|epoch| releases_within(4, &mut job, epoch)));
}

#[test]
fn a_confirmation_is_not_kept_for_a_worker_that_takes_its_request_back() {
    for stalls in 1..=2 {
        let mut job = stalling(1);
        assert!(!releases_within(stalls, &mut job, 1));
        job.workers[WORKERS - 1].asking = None;
        assert!(!within(12, &mut job, |job| job.status(0).epoch == Some(1)));
        assert!(releases_within(4, &mut job, 1));
    }
}

#[test]
fn a_change_of_members_is_confirmed_within_four_stalls() {
    let mut job = stalling(1);
    job.request(0, change(&[], &["w7"], false));
    assert!(within(4, &mut job, |job| matches!(job.answer, Some(Order::Status(_)))));
}

#[test]
fn a_standby_takes_over_within_four_stalls() {
    let mut job = stalling(2);
    job.stop_master(0);
    job.route(&Vec::from_iter(0..WORKERS), Some(1));
    assert!(within(4, &mut job, |job| job.status(1).leads) && releases_within(5, &mut job, 1));
}

#[test]
fn the_job_goes_on_after_a_power_cut_though_that_takes_every_worker() {
    let mut job = stalling(2);
    job.restart_master(0);
    job.restart(&Vec::from_iter(0..WORKERS));
    assert!(within(4, &mut job, |job| job.status(0).leads) && releases_within(5, &mut job, 1));
}

#[test]
fn a_job_is_founded_though_that_takes_every_worker() {
    let mut job = Job::new(named(WORKERS), 1);
    within(2, &mut job, |_| false);
    job.request(0, ToMaster::Init);
    assert!(within(4, &mut job, |job| job.status(0).leads));
}
