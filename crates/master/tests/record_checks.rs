//! When a master tells a worker that its record is the latest, so that it may hand over a slice.

mod common;

use common::Job;
use reshuffle_wire::control::ToMaster;

fn is_confirmed(job: &mut Job, number: u64) -> bool {
    job.say(0, &ToMaster::CheckRecord { number });
    job.run_until(5, |job| job.workers[0].confirmed_check == number)
}

/// The others may have gone on with a replacement at the same address.
#[test]
fn the_only_master_confirms_no_record_until_most_workers_have_answered_since_the_question() {
    let mut job = Job::running(3, 1);
    assert!(is_confirmed(&mut job, 1));
    (job.workers[1].is_paused, job.workers[2].is_paused) = (true, true);
    assert!(!is_confirmed(&mut job, 2));
    job.workers[2].is_paused = false;
    assert!(job.run_until(1, |job| job.workers[0].confirmed_check == 2));
}

/// The head may be back from a backup, and only `w2` have the latest record.
#[test]
fn restarted_workers_confirm_no_record_until_they_are_a_quorum() {
    let mut job = Job::running(3, 1);
    job.restart_master(0);
    job.restart(&[0, 1, 2]);
    job.route(&[2], None);
    job.run_for(5);
    assert!(!is_confirmed(&mut job, 1));
    job.route(&[2], Some(0));
    assert!(is_confirmed(&mut job, 2));
}

#[test]
fn a_record_is_confirmed_though_no_disk_takes_a_write() {
    let mut job = Job::running(2, 1);
    job.workers.iter_mut().for_each(|worker| worker.has_failing_disk = true);
    assert!(is_confirmed(&mut job, 1));
}

#[test]
fn a_record_is_confirmed_without_a_stopped_master_though_the_question_is_renewed_again_and_again() {
    let mut job = Job::running(2, 2);
    job.stop_master(1);
    job.run_for(1);
    let mut number = 0;
    assert!(job.run_until(2, |job| {
        number += 1;
        job.say(0, &ToMaster::CheckRecord { number });
        job.workers[0].confirmed_check > 50
    }));
}
