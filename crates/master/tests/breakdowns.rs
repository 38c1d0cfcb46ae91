//! When a master says that a broken worker's machine should leave.

mod common;

use common::{Job, named};
use reshuffle_master::MasterConfig;
use reshuffle_plan::DiskLimit;
use reshuffle_wire::control::{Breakdown, BreakdownCause, SenderReport};

const DEAD_DISK: Breakdown = Breakdown { cause: BreakdownCause::Disk, stalls_reads: false };

/// All the other workers ask for the next epoch, and a sender is well.
fn break_down(mut job: Job, workers: &[usize], breakdown: Breakdown) -> Job {
    job.sender = Some(SenderReport::default());
    job.ask_for(1);
    for &worker in workers {
        let worker = &mut job.workers[worker];
        (worker.disk.breakdown, worker.disk.problem, worker.asking) =
            (Some(breakdown), Some("is ill".into()), None);
    }
    job
}

fn leavers_after(job: &mut Job, seconds: u64) -> Vec<String> {
    job.run_for(seconds);
    job.status(0).workers.into_iter().filter(|it| it.should_leave.is_some()).map(|it| it.name).collect()
}

#[test]
fn broken_machines_should_leave_after_fifty_seconds_and_not_once_they_are_mended() {
    let mut job = break_down(Job::running(5, 1), &[1, 3], DEAD_DISK);
    assert!(leavers_after(&mut job, 49).is_empty());
    assert_eq!(leavers_after(&mut job, 2), ["w1", "w3"]);
    job.workers[1].disk.breakdown = None;
    assert!(leavers_after(&mut job, 1).is_empty());
    assert_eq!(job.members(0).len(), 5);
}

#[test]
fn a_machine_stays_while_it_holds_nobody_up() {
    for stalls_reads in [false, true] {
        let mut job = break_down(Job::running(3, 1), &[2], Breakdown { stalls_reads, ..DEAD_DISK });
        job.workers[0].asking = None;
        assert_eq!(leavers_after(&mut job, 60).len(), usize::from(stalls_reads));
    }
    let unreachable = Breakdown { cause: BreakdownCause::Unreachable, ..DEAD_DISK };
    assert!(
        leavers_after(&mut break_down(Job::running(3, 1), &[2], unreachable), 60).is_empty(),
        "it is ready"
    );
}

#[test]
fn a_machine_stays_if_the_others_could_not_go_on_without_it() {
    let mut of_three = break_down(Job::running(3, 1), &[2], DEAD_DISK);
    of_three.workers[0].info.disk = DiskLimit::Bytes(1);
    of_three.restart(&[0]);
    let never = Job::new(MasterConfig { evict_after: None, ..named(3) }, 1).begun();
    let mut in_an_outage = break_down(Job::running(3, 1), &[2], DEAD_DISK);
    in_an_outage.sender =
        Some(SenderReport { problem: Some("the store is down".into()), ..Default::default() });
    let jobs = [
        of_three,
        break_down(never, &[2], DEAD_DISK),
        in_an_outage,
        break_down(Job::running(2, 1), &[1], DEAD_DISK),
        break_down(Job::running(4, 1), &[0, 1], DEAD_DISK),
    ];
    for (number, mut job) in jobs.into_iter().enumerate() {
        assert!(leavers_after(&mut job, 60).is_empty(), "job {number}");
    }
}

#[test]
fn a_machine_stays_if_the_rest_would_need_workers_that_reach_no_sender() {
    for (blind, told) in [(1, 1), (2, 0)] {
        let mut job = break_down(Job::running(5, 1), &[4], DEAD_DISK);
        for worker in &mut job.workers[..blind] {
            worker.disk.breakdown = Some(Breakdown { cause: BreakdownCause::Unreachable, ..DEAD_DISK });
        }
        assert_eq!(leavers_after(&mut job, 60).len(), told);
    }
}

#[test]
fn a_masters_own_pause_does_not_count() {
    let mut job = break_down(Job::running(3, 1), &[2], DEAD_DISK);
    job.run_for(5);
    job.paused_master = Some(0);
    job.run_for(60);
    job.paused_master = None;
    assert!(leavers_after(&mut job, 5).is_empty());
}

#[test]
fn trainers_that_ask_again_and_again_do_not_put_it_off() {
    let mut job = break_down(Job::running(3, 1), &[2], DEAD_DISK);
    for _ in 0..6 {
        job.workers[0].asking = None;
        assert!(leavers_after(&mut job, 1).is_empty());
        job.workers[0].asking = Some(1);
        job.run_for(9);
    }
    assert_eq!(leavers_after(&mut job, 0), ["w2"]);
}
