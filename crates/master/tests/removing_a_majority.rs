//! An operator may go on with a few of the workers. What the rest remember must then undo nothing.

mod common;

use common::{Job, change};

/// All but `w0` were removed while they ran, and while the standby was down.
fn left_with_one() -> Job {
    let mut job = Job::running(3, 2);
    job.stop_master(1);
    assert!(job.confirms(0, change(&[], &["w1", "w2"], false)));
    job.run_for(1);
    job.are_masters_cut_off = true;
    job.restart_master(1);
    job
}

#[test]
fn a_majority_that_is_not_heard_is_removed_only_by_force() {
    for (rest_follow, is_cut_off) in [(None, false), (None, true), (Some(1), false)] {
        let mut job = Job::running(3, 2);
        job.route(&[1, 2], rest_follow);
        job.are_masters_cut_off = is_cut_off;
        job.run_for(5);
        assert!(!job.confirms(0, change(&[], &["w1", "w2"], false)));
        assert!(job.needs_force() && !job.leads(0));
        job.stop_master(1);
        assert!(job.confirms(0, change(&[], &["w1", "w2"], true)) && job.releases(1));
    }
}

#[test]
fn a_minority_that_an_operator_has_left_is_not_overruled_by_the_releases_of_the_rest() {
    for master in [0, 1] {
        let mut job = Job::running(3, 2);
        job.are_masters_cut_off = true;
        job.route(&[1, 2], Some(1));
        assert!(job.confirms(1, change(&[], &["w0"], false)) && job.releases(1) && job.releases(2));
        job.stop_master(1);
        job.ask_for(0);
        assert!(job.confirms(0, change(&[], &["w1", "w2"], true)));
        job.are_masters_cut_off = false;
        job.restart_master(1);
        job.restart(&[1, 2]);
        job.route(&[0, 1, 2], Some(master));
        assert_eq!((job.leads(master), job.members(master)), (true, vec!["w0".into()]));
    }
}

#[test]
fn a_master_whose_forced_proposal_is_open_directs_nobody_by_a_record_that_the_rest_have_left_behind() {
    for rest_hold_a_proposal in [false, true] {
        let mut job = Job::running(3, 2);
        job.are_masters_cut_off = true;
        job.route(&[1, 2], Some(1));
        assert!(job.confirms(1, change(&[], &["w0"], false)) && job.releases(1));
        job.workers.iter_mut().for_each(|worker| worker.has_hung_disk = true);
        job.ask_for(if rest_hold_a_proposal { 2 } else { 1 });
        assert!(!job.confirms(0, change(&[], &["w1", "w2"], true)));
        job.are_masters_cut_off = false;
        job.route(&[1, 2], Some(0));
        assert!(!job.run_until(10, |job| job.workers[1].epoch() != Some(1)));

        job.workers.iter_mut().for_each(|worker| worker.has_hung_disk = false);
        job.route(&[0, 1, 2], Some(0));
        assert!(job.leads(0) && job.releases(3));
    }
}

#[test]
fn workers_that_an_operator_has_removed_elect_no_second_master_even_if_they_are_added_back_there() {
    let mut job = left_with_one();
    job.route(&[1, 2], Some(1));
    assert!(!job.leads(1));
    assert!(!job.confirms(1, change(&["w1", "w2"], &[], false)) && !job.leads(1));
}

/// The master's record may be an old one, and `w0` have released more since.
#[test]
fn not_even_the_only_master_adds_workers_back_while_it_lacks_the_kept_one() {
    let mut job = Job::running(3, 1);
    assert!(job.confirms(0, change(&[], &["w1", "w2"], false)));
    job.route(&[0], None);
    assert!(!job.confirms(0, change(&["w1", "w2"], &[], false)));
}

#[test]
fn workers_that_are_added_back_by_force_in_place_of_a_lost_one_are_not_overruled_when_it_returns() {
    let mut job = left_with_one();
    job.route(&[1, 2], Some(1));
    assert!(job.releases(1));
    job.stop_master(0);
    job.wipe_master(1);
    for force in [false, true] {
        assert_eq!(job.confirms(1, change(&["w1", "w2"], &["w0"], force)), force);
    }
    job.route(&[0], Some(1));
    assert!(job.leads(1));
    assert_eq!(job.members(1), ["w1", "w2"]);
}

/// `w0` is put back on a disk from just before.
#[test]
fn the_few_elect_no_former_leader_behind_a_cut_once_the_rest_were_added_back() {
    let mut job = left_with_one();
    let before = job.workers[0].holder.clone();
    job.route(&[0, 1, 2], Some(1));
    assert!(job.confirms(1, change(&["w1", "w2"], &[], false)));
    job.route(&[0], Some(0));
    job.restart(&[0]);
    job.workers[0].holder = before;
    assert!(!job.leads(0));
    job.are_masters_cut_off = false;
    assert_eq!((job.leads(0), job.members(0).len()), (false, 3));
}

#[test]
fn the_few_go_on_after_a_restart_or_a_wipe_once_the_other_masters_have_answered() {
    for fault in [Job::restart, Job::wipe] {
        let mut job = left_with_one();
        fault(&mut job, &[0]);
        assert!(!job.leads(0), "those that were removed run on, and vouch for nothing");
        job.route(&[1, 2], None);
        job.are_masters_cut_off = false;
        assert!(job.leads(0));
    }
}

#[test]
fn the_few_go_on_only_by_force_if_all_of_them_and_a_master_have_lost_their_folders() {
    let mut job = left_with_one();
    job.wipe(&[0]);
    job.wipe_master(1);
    job.are_masters_cut_off = false;
    assert!(!job.leads(0) && job.advice(0).contains("keep --force"));
    assert!(job.confirms(0, change(&[], &[], true)) && job.leads(0));
}

#[test]
fn the_few_that_a_confirmed_removal_has_left_go_on_under_a_master_that_has_lost_its_record() {
    let mut job = left_with_one();
    job.route(&[1, 2], None);
    job.wipe_master(0);
    assert!(job.leads(0) && job.releases(1));
}

/// The standby has not seen the removal, and `w1` was replaced along with the leader.
#[test]
fn an_empty_disk_counts_beside_one_of_the_few_that_has_the_removal() {
    let mut job = Job::running(5, 2);
    job.stop_master(1);
    assert!(job.confirms(0, change(&[], &["w2", "w3", "w4"], false)));
    job.run_for(1);
    job.route(&[2, 3, 4], None);
    job.restart(&[0]);
    job.wipe(&[1]);
    job.wipe_master(0);
    job.restart_master(1);
    job.route(&[0, 1], Some(1));
    assert_eq!((job.leads(1), job.members(1).len()), (true, 2));
}

#[test]
fn a_power_cut_before_any_worker_has_saved_a_removal_takes_no_force() {
    let mut job = Job::running(3, 2);
    job.workers.iter_mut().for_each(|worker| worker.pauses_at_a_proposal = true);
    job.request(0, change(&[], &["w1", "w2"], false));
    job.run_for(1);
    (0..2).for_each(|master| job.restart_master(master));
    job.restart(&[1]);
    job.wipe(&[0, 2]);
    job.workers.iter_mut().for_each(|worker| worker.is_paused = false);
    assert!(job.leads(0));
}

/// The record still needs a quorum of those that it removes.
#[test]
fn a_removal_that_was_cut_short_is_named_and_can_be_repeated() {
    let mut job = Job::running(3, 1);
    job.workers[0].has_hung_disk = true;
    assert!(!job.confirms(0, change(&[], &["w1", "w2"], false)));
    job.workers[0].has_hung_disk = false;
    job.restart_master(0);
    job.route(&[1, 2], None);
    assert!(!job.leads(0) && job.advice(0).contains("`reshuffle members RUN --force remove w1 w2`"));
    assert!(job.follows_the_advice(0) && job.releases(1));
}

/// Only `w1` still has the confirmed change, and it is down.
#[test]
fn removing_a_minority_takes_force_if_most_folders_and_the_ledger_are_missing() {
    let mut job = Job::running(3, 1);
    job.route(&[2], None);
    assert!(job.confirms(0, change(&["w3"], &[], false)));
    job.route(&[1], None);
    job.wipe(&[0]);
    job.wipe_master(0);
    job.route(&[2], Some(0));
    assert!(!job.confirms(0, change(&[], &["w1"], false)) && job.needs_force());
    job.route(&[1], Some(0));
    assert_eq!((job.leads(0), job.members(0).len()), (true, 4));
}

/// Only `w1` still has the confirmed change, and nothing shows that the head is an old one.
#[test]
fn removing_one_of_three_takes_force_since_the_head_may_be_back_from_a_backup() {
    let mut job = Job::running(3, 1);
    let (ledger, holder) = (job.ledgers[0].0.borrow().saved.clone(), job.workers[0].holder.clone());
    job.route(&[2], None);
    assert!(job.confirms(0, change(&["w3"], &[], false)));
    job.route(&[1], None);
    job.restart(&[0, 2]);
    (job.ledgers[0].0.borrow_mut().saved, job.workers[0].holder) = (ledger, holder);
    job.restart_master(0);
    job.route(&[2], Some(0));
    assert!(!job.confirms(0, change(&[], &["w1"], false)) && job.needs_force());
    job.route(&[1], Some(0));
    assert_eq!((job.leads(0), job.members(0).len()), (true, 4));
}

#[test]
fn newcomers_that_are_lost_during_their_ballot_are_named_and_can_be_removed() {
    let mut job = Job::running(2, 1);
    let newcomers = ["w2", "w3"].map(|name| job.start_worker(name));
    job.run_for(1);
    newcomers.iter().for_each(|&worker| job.workers[worker].pauses_at_a_proposal = true);
    assert!(!job.confirms(0, change(&["w2", "w3"], &[], false)));
    job.route(&newcomers, None);
    assert!(job.follows_the_advice(0) && job.releases(1));
    assert_eq!(job.members(0), ["w0", "w1"]);
}
