//! Whose answers let a master lead, with no word from an operator.

mod common;

use common::{EVICT_AFTER_S, Job, change};

#[test]
fn a_standby_takes_over_with_a_majority_that_has_run_throughout() {
    for (followers, leads) in [(&[0][..], false), (&[0, 1], true)] {
        let mut job = Job::running(3, 2);
        job.stop_master(0);
        job.route(followers, Some(1));
        assert_eq!(job.leads(1), leads);
    }
}

#[test]
fn a_restarted_worker_has_a_vote_only_once_a_majority_has_saved_that() {
    let mut job = Job::running(3, 1);
    job.route(&[2], None);
    job.restart(&[1]);
    job.run_for(5);
    assert!(!job.workers[1].has_vote());
    job.route(&[2], Some(0));
    job.run_for(1);
    assert!(job.workers[1].has_vote());
}

#[test]
fn restarted_workers_are_a_quorum_only_with_all_of_them_and_every_master() {
    for (are_all_back, answers) in [(true, true), (true, false), (false, true)] {
        let mut job = Job::running(3, 2);
        job.restart_master(0);
        job.restart(&[0, 1, 2]);
        job.route(&[2], are_all_back.then_some(0));
        job.are_masters_cut_off = !answers;
        assert_eq!(job.leads(0), are_all_back && answers);
        assert_eq!(job.workers[0].epoch(), answers.then_some(0), "the last release is served with no quorum");
    }
}

#[test]
fn etcd_vouches_for_most_folders_once_the_rest_are_overdue_unless_it_is_blank() {
    for is_blank in [false, true] {
        let mut job = Job::under_etcd(3);
        if is_blank {
            job.wipe_master(0)
        } else {
            job.restart_master(0)
        }
        job.restart(&[0, 1, 2]);
        job.route(&[2], None);
        assert!(!job.leads(0));
        job.run_for(EVICT_AFTER_S);
        assert_eq!(job.leads(0), !is_blank);
        job.route(&[2], Some(0));
        assert!(job.leads(0));
    }
}

/// If each side of a cut could make up its other half, both would lead.
#[test]
fn half_of_the_voters_need_no_other_masters_answer_only_if_the_rest_have_their_own_folders() {
    for (workers, rest) in [(2, &[1][..]), (4, &[2, 3])] {
        for keep_their_folders in [true, false] {
            let mut job = Job::running(workers, 2);
            job.stop_master(1);
            if keep_their_folders {
                job.restart(rest)
            } else {
                job.wipe(rest)
            }
            assert_eq!(job.releases(1), keep_their_folders);
        }
    }
}

#[test]
fn wiped_workers_go_on_unless_most_are_wiped_while_a_ledger_is_blank() {
    for (wiped, is_blank, goes_on) in
        [(&[0, 1, 2, 3][..], false, true), (&[0, 1], true, true), (&[0, 1, 2], true, false)]
    {
        let mut job = Job::running(4, 2);
        job.wipe(wiped);
        if is_blank {
            job.wipe_master(1);
        }
        assert_eq!(job.releases(1), goes_on);
        assert_eq!(job.advice(0).contains("keep --force"), !goes_on);
        assert!(job.confirms(0, change(&[], &[], true)) && job.releases(1));
    }
}

#[test]
fn workers_on_old_disks_take_a_master_with_an_old_record_no_further_back_than_another_masters() {
    let mut job = Job::running(3, 2);
    let (workers, ledger) = (job.workers.clone(), job.ledgers[0].0.borrow().saved.clone());
    assert!(job.releases(1));
    job.restart(&[0, 1, 2]);
    for (worker, old) in job.workers.iter_mut().zip(workers) {
        (worker.holder, worker.asking) = (old.holder, None);
    }
    job.ledgers[0].0.borrow_mut().saved = ledger;
    job.restart_master(0);
    assert!(!job.run_until(5, |job| job.workers.iter().any(|worker| worker.epoch() == Some(0))));
    assert_eq!((job.status(0).leads, job.workers[0].epoch()), (true, Some(1)));
}

#[test]
fn a_master_takes_a_term_above_those_that_the_others_have_answered_with() {
    let mut job = Job::running(3, 2);
    job.stop_master(0);
    job.route(&[0, 1, 2], Some(1));
    for _ in 0..7 {
        job.restart_master(1);
        assert!(job.leads(1));
    }
    job.wipe(&[0, 1, 2]);
    job.route(&[0, 1, 2], Some(0));
    job.restart_master(0);
    assert_eq!((job.leads(0), job.status(0).term.0), (true, 9));
}

#[test]
fn a_minority_at_a_standby_does_not_unseat_the_leader() {
    let mut job = Job::running(3, 2);
    job.route(&[2], Some(1));
    assert_eq!((job.leads(1), job.leads(0)), (false, true));
    job.route(&[2], Some(0));
    assert_eq!((job.releases(1), job.status(0).term.0), (true, 1));
}

/// The leader holds promises that are older than the process. It may have forgotten a ballot that came in between.
#[test]
fn a_process_that_started_after_a_ballot_began_is_asked_in_another() {
    let mut job = Job::running(3, 1);
    let under_way = job.workers[0].holder.promised();
    job.restart(&[1]);
    assert!(job.run_until(1, |job| job.workers[1].has_vote()));
    assert!(job.workers[1].holder.record().unwrap().number > under_way);
}

#[test]
fn a_leader_that_wakes_does_not_say_that_it_leads_on_old_heartbeats() {
    let mut job = Job::running(3, 2);
    (job.paused_master, job.are_masters_cut_off) = (Some(0), true);
    job.run_for(10);
    assert!(!job.status(0).leads);
    job.paused_master = None;
    job.workers.iter_mut().for_each(|worker| worker.pauses_at_a_proposal = true);
    assert!(!job.run_until(2, |job| job.status(0).leads));
    job.workers.iter_mut().for_each(|worker| worker.is_paused = false);
    assert!(job.leads(0));
}

/// No pause counts against the workers' heartbeats, so a series of short ones keeps those fresh for good.
#[test]
fn a_leader_that_stalls_again_and_again_says_that_it_leads_only_once_the_workers_have_voted_again() {
    let mut job = Job::running(3, 2);
    job.are_masters_cut_off = true;
    job.workers.iter_mut().for_each(|worker| worker.is_paused = true);
    job.paused_master = Some(0);
    job.run_for(2);
    let leads = |job: &mut Job| {
        job.paused_master = Some(0).filter(|_| !job.now.as_millis().is_multiple_of(1600));
        job.status(0).leads
    };
    assert!(!job.run_until(16, leads));
    job.workers.iter_mut().for_each(|worker| worker.is_paused = false);
    job.paused_master = None;
    assert!(job.leads(0));
}

#[test]
fn a_master_that_stalls_in_every_round_still_counts_the_votes() {
    for (masters, stall_ms) in [(1, 300), (1, 1300), (2, 300), (2, 1300)] {
        let mut job = Job::running(1, masters);
        job.restart_master(0);
        job.ask_for(1);
        let takes_over = job.run_until(60, |job| {
            job.paused_master = Some(0).filter(|_| !job.now.as_millis().is_multiple_of(stall_ms));
            job.workers[0].holder.record().is_some_and(|it| it.is_committed && it.number.term.0 == 2)
        });
        assert!(takes_over, "{masters} masters, {stall_ms} ms");
    }
}

#[test]
fn a_change_is_confirmed_only_once_a_quorum_has_saved_it_and_waits_for_no_other_disk() {
    for (workers, is_confirmed) in [(2, false), (3, true)] {
        let mut job = Job::running(workers, 1);
        job.workers[1].has_failing_disk = true;
        assert!(!job.releases(1));
        assert_eq!(job.confirms(0, change(&["new"], &[], false)), is_confirmed);
        assert!(is_confirmed || format!("{:?}", job.answer).contains("the disks of w1 fail"));
    }
}

#[test]
fn a_release_waits_only_seconds_for_a_standby_whose_disk_hangs() {
    let mut job = Job::running(3, 2);
    job.ledgers[1].0.borrow_mut().hangs = true;
    job.ask_for(1);
    job.run_for(3);
    assert!(job.status(0).next.unwrap().waiting_for.contains("the master at 1 to save the job record"));
    assert!(job.releases(1) && job.releases(2));
}

#[test]
fn a_pause_of_the_master_lets_no_late_quorum_pass_without_a_worker_that_is_not_overdue() {
    let mut job = Job::under_etcd(4);
    job.route(&[0], None);
    job.wipe(&[0, 1, 2, 3]);
    job.run_for(1);
    (job.paused_master, job.workers[3].is_paused) = (Some(0), true);
    job.route(&[0], Some(0));
    job.run_for(2);
    job.paused_master = None;
    job.run_for(2);
    assert!(!job.workers[0].has_vote());
    job.workers[3].is_paused = false;
    assert!(job.leads(0));
}

#[test]
fn the_ledger_of_the_last_of_many_masters_counts_too() {
    let mut job = Job::running(3, 18);
    let workers = job.workers.clone();
    let ledgers = Vec::from_iter(job.ledgers[..17].iter().map(|it| it.0.borrow().saved.clone()));
    (0..17).for_each(|master| job.stop_master(master));
    job.route(&[0, 1, 2], Some(17));
    assert!(job.leads(17) && job.releases(1));
    job.restart(&[0, 1, 2]);
    for (worker, old) in job.workers.iter_mut().zip(workers) {
        (worker.holder, worker.asking) = (old.holder, None);
    }
    job.route(&[0, 1, 2], Some(0));
    for (master, ledger) in ledgers.into_iter().enumerate() {
        job.ledgers[master].0.borrow_mut().saved = ledger;
        job.restart_master(master);
    }
    assert!(!job.run_until(5, |job| job.workers.iter().any(|worker| worker.epoch() == Some(0))));
    assert_eq!((job.status(0).leads, job.workers[0].epoch()), (true, Some(1)));
}
