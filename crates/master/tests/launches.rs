//! A launch makes its workers the members, once, on top of the latest record that any of them has.

mod common;

use common::{Job, change, named};
use reshuffle_master::MasterConfig;
use reshuffle_plan::Membership;
use reshuffle_wire::{
    ballot::Standing,
    control::{BallotNumber, LaunchId, Order, RunId, Term, ToMaster},
};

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

#[test]
fn a_launch_never_goes_back_from_a_record_that_its_master_has_been_shown() {
    let mut job = Job::running(2, 2);
    job.stop_master(1);
    assert!(job.releases(1));
    job.config.launch = Some(LaunchId(7));
    job.workers.iter_mut().for_each(|it| (it.info.launch, it.asking) = (Some(LaunchId(7)), None));
    job.wipe_master(0);
    job.route(&[1], None);
    job.run_for(1);
    // The last disks that had epoch 1 go. The master is too busy to found a job, so the standby's old record comes first.
    job.wipe(&[0, 1]);
    job.ledgers[0].0.borrow_mut().hangs = true;
    job.route(&[1], Some(0));
    job.run_for(3);
    job.restart_master(1);
    job.run_for(1);
    job.ledgers[0].0.borrow_mut().hangs = false;
    assert_eq!((job.leads(0), job.status(0).epoch), (true, Some(1)));
}

/// Otherwise the launch's workers could stay divided between two masters for good.
#[test]
fn a_master_whose_launch_was_cut_short_shows_that_launch_and_the_new_workers_that_stay() {
    let mut job = Job::running(1, 1);
    (job.config.launch, job.config.members) = (Some(LaunchId(7)), Membership::numbered(2).unwrap());
    job.workers[0].info.launch = job.config.launch;
    job.start_worker("w1");
    job.restart_master(0);
    job.workers[0].pauses_at_a_proposal = true;
    assert!(job.run_until(5, |job| job.workers[0].is_paused));
    job.route(&[0], None);
    job.run_for(10);
    let Standing { has_quorum, has_settled_workers, record, .. } = job.standing(0);
    assert_eq!((has_quorum, has_settled_workers, record.launch), (false, true, LaunchId(7)));
}

#[test]
fn a_launch_whose_workers_were_all_wiped_does_not_take_effect_again_while_a_master_is_silent() {
    let mut job = Job::new(MasterConfig { launch: Some(LaunchId(7)), ..named(2) }, 2);
    assert!(job.leads(0));
    job.stop_master(1);
    assert!(job.confirms(0, change(&[], &["w1"], false)));
    job.stop_master(0);
    job.wipe_master(1);
    job.wipe(&[0, 1]);
    job.route(&[0, 1], Some(1));
    assert!(!job.leads(1));
    job.restart_master(0);
    job.run_for(5);
    assert_eq!(job.members(1), ["w0"]);
}

/// The second master of a launch on three workers, of which only the first has run throughout.
fn standby_after_two_wipes(job: &mut Job) {
    job.wipe(&[1, 2]);
    job.route(&[0, 1, 2], Some(1));
    assert!(!job.leads(1), "the standby has begun the launch again");
    (job.paused_master, job.are_masters_cut_off) = (None, false);
    job.run_for(10);
    assert_eq!(job.members(1), ["w1", "w2"]);
}

/// The first master has made the launch and removed w0, which has only promised. The standby has saved nothing.
fn launched_without_a_save_of_w0_or_the_standby() -> Job {
    let mut job = Job::new(MasterConfig { launch: Some(LaunchId(7)), ..named(3) }, 2);
    job.workers[0].pauses_at_a_proposal = true;
    assert!(job.run_until(5, |job| job.workers[0].is_paused));
    job.route(&[0], None);
    job.workers[0].is_paused = false;
    job.stop_master(1);
    job.ledgers[1].0.borrow_mut().saved = None;
    assert!(job.leads(0) && job.confirms(0, change(&[], &["w0"], false)));
    job
}

#[test]
fn a_standby_does_not_repeat_a_launch_whose_ballot_a_later_promise_hides() {
    let mut job = launched_without_a_save_of_w0_or_the_standby();
    job.are_masters_cut_off = true;
    job.restart_master(1);
    // A ballot of the standby's, before it restarted, has replaced the promise that told of the first master's.
    let promised = job.workers[0].holder.promised();
    let later = BallotNumber { term: Term(promised.term.0 + 1), master: job.id_of(1), ..promised };
    job.workers[0].holder.promise(RunId(0), later).unwrap();
    standby_after_two_wipes(&mut job);
}

#[test]
fn a_launch_waits_for_a_silent_standby_and_names_it() {
    for is_etcd in [false, true] {
        let mut job = Job::new(MasterConfig { launch: Some(LaunchId(7)), ..named(2) }, 2);
        job.ledgers.iter().for_each(|ledger| ledger.0.borrow_mut().is_etcd = is_etcd);
        job.restart_master(0);
        job.stop_master(1);
        assert!(!job.leads(0) && job.awaited(0) == "the master at 1 to answer", "{}", job.awaited(0));
        job.restart_master(1);
        assert!(job.leads(0));
    }
}

#[test]
#[ignore = "a known issue"]
fn a_launch_begins_though_one_of_its_masters_stays_silent() {
    let mut job = Job::new(MasterConfig { launch: Some(LaunchId(7)), ..named(2) }, 2);
    job.stop_master(0);
    job.route(&[0, 1], Some(1));
    assert!(job.leads(1), "it waits for {}", job.awaited(1));
}

#[test]
fn a_launch_waits_for_a_standby_that_answers_and_saves_no_promise() {
    let mut job = Job::new(MasterConfig { launch: Some(LaunchId(7)), ..named(2) }, 2);
    job.ledgers[1].0.borrow_mut().hangs = true;
    assert!(!job.leads(0) && job.awaited(0).contains("the master at 1"), "{}", job.awaited(0));
    job.ledgers[1].0.borrow_mut().hangs = false;
    assert!(job.leads(0));
}

#[test]
fn a_worker_that_an_earlier_launch_left_out_is_not_called_removed_while_its_own_is_held_up() {
    let mut job = Job::running(3, 2);
    assert!(job.confirms(0, change(&[], &["w2"], false)));
    job.config.launch = Some(LaunchId(7));
    job.restart(&[0, 1, 2]);
    job.workers.iter_mut().for_each(|it| it.info.launch = Some(LaunchId(7)));
    job.stop_master(1);
    job.restart_master(0);
    job.run_for(5);
    let (launch, worker) = (LaunchId(7), "w2".into());
    job.request(0, ToMaster::AskLaunch { launch, worker, joining: None, has_ended: false, is_head: false });
    job.tick();
    let Some(Order::Launch(report)) = job.answer else { panic!("no report") };
    assert_eq!((report.was_removed, report.awaited), (false, Some("the master at 1 to answer".into())));
}
