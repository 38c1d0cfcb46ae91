//! An operator's change is confirmed only once it is committed, and then it lasts.

mod common;

use common::{Job, change};
use reshuffle_wire::control::Order;

#[test]
fn a_change_is_confirmed_only_once_a_quorum_has_saved_it() {
    for saves in [false, true] {
        let mut job = Job::running(3, 1);
        job.route(&[2], None);
        job.workers[1].has_hung_disk = !saves;
        assert_eq!(job.confirms(0, change(&["w3"], &[], false)), saves);
        assert_eq!(matches!(job.answer, Some(Order::Unconfirmed(_))), !saves);
    }
}

#[test]
fn a_change_does_not_wait_out_a_worker_that_has_just_been_paused() {
    for removed in ["w4", "w3"] {
        let mut job = Job::running(5, 1);
        job.run_for(1);
        job.workers[4].is_paused = true;
        job.request(0, change(&[], &[removed], false));
        assert!(job.run_until(6, |job| matches!(job.answer, Some(Order::Status(_)))));
        assert!(!job.members(0).contains(&removed.into()));
    }
}

#[test]
fn a_confirmed_change_outlasts_the_leader_and_the_disk_of_one_that_had_saved_it() {
    let mut job = Job::running(3, 2);
    job.stop_master(1);
    job.route(&[2], None);
    job.workers[0].pauses_at_a_proposal = true;
    job.request(0, change(&[], &["w2"], false));
    job.run_for(1);
    job.wipe(&[1]);
    job.workers[0].is_paused = false;
    assert!(job.run_until(5, |job| matches!(job.answer, Some(Order::Status(_)))));
    job.wipe_master(0);
    job.restart_master(1);
    job.route(&[0], None);
    job.route(&[1, 2], Some(1));
    assert!(!job.leads(1));
    job.route(&[0], Some(1));
    assert_eq!((job.leads(1), job.members(1).len()), (true, 2));
}

#[test]
fn no_changes_at_a_master_that_does_not_lead_outbid_a_confirmed_one() {
    let mut job = Job::running(3, 2);
    job.stop_master(1);
    assert!(job.confirms(0, change(&["w3"], &[], false)));
    job.stop_master(0);
    job.restart_master(1);
    for name in ["w4", "w5", "w6"] {
        assert!(!job.confirms(1, change(&[name], &[], false)));
    }
    job.route(&[0, 1, 2], Some(1));
    assert!(job.leads(1));
    assert_eq!(job.members(1), ["w0", "w1", "w2", "w3"]);
}

#[test]
fn old_heartbeats_let_no_removal_overrule_the_releases_of_a_later_master() {
    let mut job = Job::running(3, 2);
    (job.paused_master, job.are_masters_cut_off) = (Some(0), true);
    job.request(0, change(&[], &["w1", "w2"], false));
    job.run_for(1);
    job.route(&[0, 1, 2], Some(1));
    assert!(job.releases(1));
    job.paused_master = None;
    job.route(&[0], Some(0));
    job.run_for(11);
    assert_eq!((job.needs_force(), job.status(0).epoch, job.members(0).len()), (true, Some(1), 3));
}

#[test]
fn all_members_can_be_replaced_within_an_epoch_one_by_one_or_at_once() {
    for at_a_time in [1, 3] {
        let mut job = Job::running(3, 2);
        job.stop_master(1);
        for (new, old) in ["n0", "n1", "n2"].chunks(at_a_time).zip(["w0", "w1", "w2"].chunks(at_a_time)) {
            new.iter().for_each(|name| _ = job.start_worker(name));
            job.run_for(1);
            assert!(job.confirms(0, change(new, old, false)));
        }
        job.route(&[0, 1, 2], None);
        assert!(job.confirms(0, change(&[], &["n0"], false)) && job.releases(1));
        assert_eq!(job.workers[4].release().unwrap().members.names(), ["n1", "n2"]);
    }
}

#[test]
fn a_change_that_would_leave_no_voter_is_not_made() {
    let mut job = Job::running(1, 1);
    assert!(!job.confirms(0, change(&["n0"], &["w0"], false)));
    assert!(job.members(0) == ["w0"] && job.releases(1));
}

/// `n0` may have gone on alone, and have lost its disk since.
#[test]
fn workers_that_have_all_been_removed_elect_no_master_with_a_new_member_that_has_no_vote() {
    for is_wiped in [true, false] {
        let mut job = Job::running(3, 2);
        job.stop_master(1);
        let new = job.start_worker("n0");
        assert!(job.confirms(0, change(&["n0"], &["w0", "w1", "w2"], false)));
        job.stop_master(0);
        job.restart_master(1);
        if is_wiped {
            job.wipe(&[new]);
        }
        job.route(&[0, 1, 2, new], Some(1));
        assert_eq!(job.leads(1), !is_wiped);
    }
}

#[test]
fn a_delayed_change_does_not_undo_a_later_one_even_if_that_changed_nothing() {
    for force in [false, true] {
        let mut job = Job::running(3, 1);
        let delayed = job.call(0);
        assert!(job.confirms(0, change(&["w2"], &[], false)));
        job.request_on(delayed, change(&[], &["w2"], force));
        job.run_for(5);
        assert_eq!((job.members(0).len(), job.answer), (3, Some(Order::Overtaken)));
    }
}

#[test]
fn a_delayed_change_does_not_undo_one_that_another_master_has_confirmed() {
    let mut job = Job::running(3, 2);
    let delayed = job.call(0);
    job.paused_master = Some(0);
    job.route(&[0, 1, 2], Some(1));
    assert!(job.leads(1) && job.confirms(1, change(&["w2"], &[], false)));
    job.stop_master(1);
    job.paused_master = None;
    job.route(&[0, 1, 2], Some(0));
    job.request_on(delayed, change(&[], &["w2"], false));
    assert!(job.leads(0));
    assert_eq!(job.members(0).len(), 3);
}

#[test]
fn releases_and_evictions_overtake_no_change() {
    let mut job = Job::running(4, 1);
    let slow = job.call(0);
    assert!(job.releases(1));
    job.route(&[3], None);
    job.ask_for(2);
    assert!(job.run_until(2 * common::EVICT_AFTER_S, |job| job.members(0).len() == 3));
    job.request_on(slow, change(&["w4"], &[], false));
    assert!(job.run_until(5, |job| matches!(job.answer, Some(Order::Status(_)))));
}
