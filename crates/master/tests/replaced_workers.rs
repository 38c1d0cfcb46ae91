//! A process whose name another has taken may still run, behind a cut. It must elect nobody.

mod common;

use common::{EVICT_AFTER_S, Job, change};

/// The old processes are cut off, and new ones take their names on empty folders.
fn replace(job: &mut Job, old: &[usize]) -> Vec<usize> {
    job.route(old, None);
    let new = old.iter().map(|number| job.start_worker(&format!("w{number}"))).collect();
    job.run_for(5);
    new
}

fn elect_the_standby(job: &mut Job, workers: &[usize]) -> bool {
    job.are_masters_cut_off = true;
    job.route(workers, Some(1));
    job.leads(1)
}

#[test]
fn a_process_whose_name_another_has_taken_since_has_no_vote() {
    for (w1, leads) in [(1, false), (3, true)] {
        let mut job = Job::running(3, 2);
        job.stop_master(1);
        replace(&mut job, &[1]);
        job.restart_master(1);
        assert_eq!(elect_the_standby(&mut job, &[w1, 2]), leads);
    }
}

/// Nobody but the standby can tell the old processes of the new.
#[test]
fn a_majority_of_replaced_processes_does_not_split_the_job() {
    let mut job = Job::running(3, 2);
    job.stop_master(1);
    let new = replace(&mut job, &[1, 2]);
    assert!(!job.leads(0), "the standby has yet to save it");
    job.restart_master(1);
    assert!(job.leads(0));
    assert!(!elect_the_standby(&mut job, &[1, 2]));
    job.route(&[1, 2], None);
    assert!(elect_the_standby(&mut job, &new));
}

/// The second to be replaced has voted in the ballot that replaced the first.
#[test]
fn a_majority_that_was_replaced_one_by_one_does_not_elect_even_a_blank_standby() {
    let mut job = Job::running(3, 2);
    replace(&mut job, &[1]);
    replace(&mut job, &[2]);
    job.wipe_master(1);
    assert!(!elect_the_standby(&mut job, &[1, 2]));
}

#[test]
fn a_process_that_was_evicted_has_no_vote_once_another_has_joined_under_its_name() {
    let mut job = Job::running(3, 2);
    job.stop_master(1);
    job.route(&[2], None);
    job.run_for(EVICT_AFTER_S + 1);
    replace(&mut job, &[2]);
    assert!(job.members(0).len() == 2 && job.confirms(0, change(&["w2"], &[], false)));
    job.restart_master(1);
    assert!(!elect_the_standby(&mut job, &[1, 2]));
}

/// If all four were replaced one by one, each side of a cut could have two new machines and two old ones.
#[test]
fn half_of_the_voters_are_not_made_up_to_a_quorum_by_folders_that_were_replaced() {
    for (w3, leads) in [(3, false), (4, true)] {
        let mut job = Job::running(4, 2);
        replace(&mut job, &[3]);
        job.restart(&[w3]);
        assert_eq!(elect_the_standby(&mut job, &[0, 1, w3]), leads);
    }
}

/// The operator is right that the third master is gone for good, and has said nothing of the old processes.
#[test]
fn a_majority_that_was_replaced_at_an_operators_word_does_not_split_the_job() {
    let mut job = Job::running(3, 3);
    job.stop_master(2);
    replace(&mut job, &[1, 2]);
    assert!(!job.leads(0) && job.confirms(0, change(&[], &[], true)));
    assert!(!elect_the_standby(&mut job, &[1, 2]));
}

#[test]
fn replaced_processes_take_no_job_from_a_leader_that_their_master_can_reach() {
    let mut job = Job::running(3, 2);
    replace(&mut job, &[0, 1, 2]);
    job.route(&[0, 1, 2], Some(1));
    assert_eq!((job.leads(1), job.leads(0)), (false, true));
}
