//! When a master removes a member of its own accord.

mod common;

use std::time::Duration;

use common::{EVICT_AFTER_S, Job, change, named};
use reshuffle_master::MasterConfig;

#[test]
fn an_eviction_waits_for_votes_since_heartbeats_may_be_old() {
    for (votes, members) in [(false, 3), (true, 2)] {
        let mut job = Job::running(3, 1);
        job.route(&[2], None);
        job.workers[1].has_hung_disk = !votes;
        job.run_for(EVICT_AFTER_S - 1);
        assert_eq!(job.members(0).len(), 3);
        job.run_for(2);
        assert_eq!(job.workers[0].told.as_ref().unwrap().roster.members.count(), members);
    }
}

#[test]
fn an_eviction_waits_for_a_new_member_whose_disk_may_be_too_small() {
    let mut job = Job::running(3, 1);
    job.route(&[2], None);
    job.run_for(EVICT_AFTER_S - 5);
    assert!(job.confirms(0, change(&["w3"], &[], false)));
    job.run_for(10);
    assert_eq!(job.members(0), ["w0", "w1", "w2", "w3"]);
    job.start_worker("w3");
    job.run_for(1);
    assert_eq!(job.members(0), ["w0", "w1", "w3"]);
}

#[test]
fn silence_counts_only_while_there_is_a_quorum() {
    let mut job = Job::running(3, 1);
    job.route(&[1, 2], None);
    job.run_for(2 * EVICT_AFTER_S);
    job.route(&[1], Some(0));
    job.run_for(EVICT_AFTER_S - 2);
    assert_eq!(job.members(0).len(), 3);
}

#[test]
fn members_that_have_never_come_are_no_part_of_a_majority() {
    let mut job = Job::running(1, 1);
    assert!(job.confirms(0, change(&["w1", "w2"], &[], false)));
    job.route(&[0], None);
    job.start_worker("w1");
    job.start_worker("w2");
    job.run_for(2 * EVICT_AFTER_S);
    assert_eq!(job.members(0), ["w0", "w1", "w2"]);
}

#[test]
fn an_operator_need_not_name_a_worker_that_was_evicted() {
    let mut job = Job::running(3, 2);
    job.route(&[2], None);
    job.run_for(EVICT_AFTER_S + 1);
    job.route(&[1], None);
    job.restart(&[0]);
    assert!(job.confirms(0, change(&[], &["w1"], false)) && job.releases(1));
}

#[test]
fn a_restarted_worker_is_not_charged_for_a_stall_at_whose_end_it_was_heard() {
    let mut job = Job::new(MasterConfig { evict_after: Duration::from_millis(1500), ..named(3) }, 1).begun();
    let wakes_at = job.now + Duration::from_millis(800);
    job.paused_master = Some(0);
    job.restart(&[1]);
    job.run_until(1, |job| job.now == wakes_at);
    (job.paused_master, job.workers[1].is_paused) = (None, true);
    assert!(job.run_until(2, |job| job.members(0).len() == 2));
    assert!(job.now >= wakes_at + Duration::from_millis(1500));
}
