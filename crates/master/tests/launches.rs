//! A launch makes its workers the members, once, on top of the latest record that any of them has.

mod common;

use common::{Job, change, named};
use reshuffle_master::MasterConfig;
use reshuffle_plan::Membership;
use reshuffle_wire::{ballot::Standing, control::LaunchId};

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
    job.stop_master(1);
    assert!(job.leads(0) && job.confirms(0, change(&[], &["w1"], false)));
    job.stop_master(0);
    job.restart_master(1);
    job.wipe(&[0, 1]);
    job.workers.iter_mut().for_each(|worker| worker.info.rejoins = true);
    job.route(&[0, 1], Some(1));
    assert!(!job.leads(1));
    job.restart_master(0);
    job.run_for(5);
    assert_eq!(job.members(1), ["w0"]);
}
