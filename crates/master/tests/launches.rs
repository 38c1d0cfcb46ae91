//! A launch makes its workers the members, once, on top of the latest record that any of them has.

mod common;

use common::{Job, change};
use reshuffle_plan::Membership;
use reshuffle_wire::control::LaunchId;

/// A job of five is launched on a new master and two of its workers, one of them new.
fn launched() -> Job {
    let mut job = Job::running(5, 1);
    (job.config.launch, job.config.members) = (Some(LaunchId(7)), Membership::numbered(2).unwrap());
    job.wipe_master(0);
    job.wipe(&[0]);
    job.restart(&[1]);
    job.route(&[2, 3, 4], None);
    job.workers[..2]
        .iter_mut()
        .for_each(|worker| (worker.info.launch, worker.asking) = (Some(LaunchId(7)), None));
    job
}

#[test]
fn a_launch_waits_for_all_its_workers_and_for_no_other() {
    let mut job = launched();
    job.route(&[1], None);
    assert!(!job.leads(0) && !job.confirms(0, change(&[], &["w1"], true)));
    job.route(&[1], Some(0));
    assert_eq!((job.leads(0), job.members(0).len(), job.status(0).epoch), (true, 2, Some(0)));
}

#[test]
fn a_launch_undoes_no_later_change_when_its_master_starts_again() {
    let mut job = launched();
    assert!(job.leads(0) && job.confirms(0, change(&[], &["w1"], false)));
    job.wipe_master(0);
    assert_eq!((job.leads(0), job.members(0).len()), (true, 1));
}

#[test]
fn the_majority_that_a_launch_has_left_out_changes_nothing_when_it_returns() {
    let mut job = launched();
    assert!(job.leads(0));
    job.route(&[0, 1], None);
    job.route(&[2, 3, 4], Some(0));
    assert_eq!((job.leads(0), job.members(0).len()), (false, 2));
}
