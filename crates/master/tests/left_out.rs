//! When the trainers' word shortens the wait for a silent member.

mod common;

use common::{EVICT_AFTER_S, Job, change, named};
use reshuffle_master::MasterConfig;
use reshuffle_plan::Membership;
use reshuffle_wire::control::ToMaster;

/// The waiting trainers of these workers name the members with these numbers.
fn name(job: &mut Job, workers: &[usize], members: &[usize]) {
    let digest = Membership::new(members.iter().map(|it| format!("w{it}"))).unwrap().digest();
    workers.iter().for_each(|&worker| job.workers[worker].disk.named_members = Some(digest));
}

fn stays_whole(job: &mut Job, seconds: u64) -> bool {
    let before = job.members(0);
    !job.run_until(seconds, |job| job.members(0) != before)
}

#[test]
fn a_silent_member_that_all_others_leave_out_goes_after_three_seconds_and_may_return() {
    for is_paused in [false, true] {
        let mut job = Job::running(3, 1);
        if is_paused {
            job.workers[2].is_paused = true
        } else {
            job.route(&[2], None)
        }
        name(&mut job, &[0, 1], &[0, 1]);
        assert!(stays_whole(&mut job, 2) && !stays_whole(&mut job, 2));
        assert_eq!(job.status(0).evicted, ["w2"]);
        assert!(job.releases(1));
        job.workers[2].is_paused = false;
        job.route(&[2], Some(0));
        assert!(job.confirms(0, change(&["w2"], &[], false)) && stays_whole(&mut job, 10));
    }
}

#[test]
fn a_member_that_was_silent_before_the_word_goes_at_once() {
    let mut job = Job::running(3, 1);
    job.route(&[2], None);
    assert!(stays_whole(&mut job, EVICT_AFTER_S - 5));
    name(&mut job, &[0, 1], &[0, 1]);
    assert!(!stays_whole(&mut job, 1));
}

#[test]
fn the_word_takes_every_other_member_and_exactly_their_names() {
    for (workers, members) in [(&[0, 1][..], &[0, 1, 2][..]), (&[0, 1], &[0, 1]), (&[0, 1, 2], &[0, 1, 2, 7])]
    {
        let mut job = Job::running(4, 1);
        job.route(&[3], None);
        name(&mut job, workers, members);
        assert!(stays_whole(&mut job, EVICT_AFTER_S - 2), "{workers:?} name {members:?}");
    }
}

#[test]
fn a_member_that_is_heard_stays_and_is_named() {
    let mut job = Job::running(3, 1);
    name(&mut job, &[0, 1], &[0, 1]);
    assert!(stays_whole(&mut job, 2 * EVICT_AFTER_S));
    assert!(job.status(0).next.unwrap().waiting_for.contains("w2 to join the others' process group"));
}

#[test]
fn two_halves_that_leave_each_other_out_both_stay() {
    for is_cut in [false, true] {
        let mut job = Job::running(4, 1);
        name(&mut job, &[0, 1], &[0, 1]);
        name(&mut job, &[2, 3], &[2, 3]);
        job.route(&[2, 3], (!is_cut).then_some(0));
        assert!(stays_whole(&mut job, 2 * EVICT_AFTER_S));
    }
}

#[test]
fn the_last_word_of_a_member_that_is_lost_next_does_not_stand_in_the_way() {
    let mut job = Job::running(5, 1);
    name(&mut job, &[0, 1, 2, 3], &[0, 1, 2, 3]);
    job.run_for(1);
    (job.workers[3].is_paused, job.workers[4].is_paused) = (true, true);
    name(&mut job, &[0, 1, 2], &[0, 1, 2]);
    job.run_for(4);
    assert_eq!(job.members(0), ["w0", "w1", "w2"]);
}

#[test]
fn a_name_that_was_added_has_time_to_start() {
    let mut job = Job::running(3, 1);
    assert!(job.confirms(0, change(&["w3"], &[], false)));
    name(&mut job, &[0, 1, 2], &[0, 1, 2]);
    assert!(stays_whole(&mut job, 10));
    let newcomer = job.start_worker("w3");
    job.run_for(1);
    job.route(&[newcomer], None);
    assert!(!stays_whole(&mut job, 4));
}

#[test]
fn one_of_two_machines_cannot_go_on() {
    let mut job = Job::running(2, 1);
    job.route(&[1], None);
    name(&mut job, &[0], &[0]);
    assert!(stays_whole(&mut job, 2 * EVICT_AFTER_S));
}

#[test]
fn a_new_master_evicts_the_member_that_was_lost_with_the_last() {
    let mut job = Job::running(3, 2);
    job.stop_master(0);
    job.route(&[0], None);
    job.route(&[1, 2], Some(1));
    name(&mut job, &[1, 2], &[1, 2]);
    assert!(job.run_until(5, |job| job.members(1) == ["w1", "w2"]));
}

#[test]
fn a_new_master_evicts_a_lost_member_before_the_first_release() {
    let mut job = Job::new(named(3), 2);
    assert!(job.confirms(0, ToMaster::Init));
    job.run_for(10);
    assert_eq!(job.status(0).epoch, None);
    job.stop_master(0);
    job.route(&[0], None);
    job.route(&[1, 2], Some(1));
    name(&mut job, &[1, 2], &[1, 2]);
    assert!(job.run_until(5, |job| job.members(1) == ["w1", "w2"]));
}

#[test]
fn the_word_does_not_bring_a_late_quorum_forward() {
    for does_the_master_restart in [false, true] {
        let mut job = Job::running(4, 1);
        if does_the_master_restart {
            job.restart_master(0);
        }
        job.restart(&[0, 1, 2, 3]);
        job.route(&[3], None);
        name(&mut job, &[0, 1, 2], &[0, 1, 2]);
        assert!(stays_whole(&mut job, EVICT_AFTER_S - 2) && !stays_whole(&mut job, 4));
    }
}

#[test]
fn never_turns_off_both_kinds_of_eviction() {
    let mut job = Job::new(MasterConfig { evict_after: None, ..named(3) }, 1).begun();
    job.route(&[2], None);
    name(&mut job, &[0, 1], &[0, 1]);
    assert!(stays_whole(&mut job, 1000));
}

/// The next master's members lack the evicted one, though it is still a voter.
#[test]
fn an_open_eviction_that_the_next_master_finds_does_not_bring_a_late_quorum_forward() {
    for is_removed_by_an_operator in [false, true] {
        let mut job = Job::running(4, 1);
        job.route(&[3], None);
        job.workers.iter_mut().for_each(|worker| worker.pauses_at_a_proposal = true);
        name(&mut job, &[0, 1, 2], &[0, 1, 2]);
        assert!(job.run_until(5, |job| job.workers[0].is_paused));
        job.run_for(1);
        job.stop_master(0);
        job.workers.iter_mut().for_each(|it| (it.pauses_at_a_proposal, it.is_paused) = (false, false));
        job.restart(&[0, 1, 2]);
        job.restart_master(0);
        assert!(!job.run_until(EVICT_AFTER_S - 2, |job| job.status(0).leads));
        assert_eq!(job.status(0).evicted, ["w3"], "the master has found the open eviction");
        assert!(!is_removed_by_an_operator || job.confirms(0, change(&[], &["w3"], false)));
        assert!(job.run_until(if is_removed_by_an_operator { 1 } else { 4 }, |job| job.status(0).leads));
    }
}
