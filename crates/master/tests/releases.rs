//! When a release is committed, and what becomes of one that is only proposed.

mod common;

use common::{Job, change, named};
use reshuffle_plan::{JobSpec, SchemeKind, SizeProfile, grid::GridSpec};
use reshuffle_wire::control::Course;

/// Epoch 1 is proposed. `w0` has saved it, and the others stand still.
fn proposing() -> Job {
    let mut job = Job::running(3, 2);
    job.stop_master(1);
    job.workers[1..].iter_mut().for_each(|worker| worker.pauses_at_a_proposal = true);
    assert!(!job.releases(1));
    assert_eq!((job.workers[0].holder.record().unwrap().payload.serial(), job.status(0).epoch), (2, Some(0)));
    job
}

fn wake(job: &mut Job) {
    job.workers.iter_mut().for_each(|worker| worker.is_paused = false);
}

fn is_released(job: &mut Job) -> bool {
    job.run_until(5, |job| job.workers.iter().any(|worker| worker.epoch() == Some(1)))
}

#[test]
fn a_release_waits_for_every_members_save() {
    let mut job = proposing();
    job.workers[1].is_paused = false;
    assert!(!is_released(&mut job));
    wake(&mut job);
    assert!(is_released(&mut job));
}

#[test]
fn nobody_hears_of_a_release_before_the_ledger_has_it_and_the_master_answers_meanwhile() {
    let mut job = Job::running(3, 1);
    job.ledgers[0].0.borrow_mut().hangs = true;
    assert!(!job.releases(1));
    assert!(job.workers.iter().all(|worker| worker.holder.record().unwrap().payload.serial() == 1));
    assert!(job.confirms(0, reshuffle_wire::control::ToMaster::AskStatus));
    assert!(job.status(0).next.unwrap().waiting_for.contains("save the job record"));
    job.ledgers[0].0.borrow_mut().hangs = false;
    assert!(is_released(&mut job));
}

#[test]
fn a_standby_whose_ledger_hangs_holds_up_one_release_for_a_minute_and_no_other() {
    let mut job = Job::running(3, 2);
    job.ledgers[1].0.borrow_mut().hangs = true;
    job.ask_for(1);
    job.run_for(60);
    assert!(job.releases(1) && job.releases(2));
}

#[test]
fn a_request_that_was_taken_back_during_a_silence_releases_nothing() {
    let mut job = Job::running(3, 1);
    job.workers[2].asking = Some(1);
    job.run_for(1);
    job.workers[2].is_paused = true;
    job.run_for(2);
    assert!(!job.releases(1));
    job.workers[2].asking = None;
    wake(&mut job);
    assert!(!is_released(&mut job));
    assert_eq!(job.workers[0].holder.record().unwrap().payload.serial(), 1, "it is not even proposed");
    assert!(job.releases(1));
}

#[test]
fn a_request_that_was_taken_back_before_the_vote_releases_nothing() {
    for hangs_up in [false, true] {
        let mut job = proposing();
        (job.workers[1].asking, job.workers[1].is_paused) = (None, false);
        job.run_for(1);
        if hangs_up {
            job.route(&[1], None);
        }
        wake(&mut job);
        assert!(!is_released(&mut job), "hangs up: {hangs_up}");
        job.route(&[1], Some(0));
        assert!(job.releases(1));
    }
}

/// For all that it knows, the first master has committed it.
#[test]
fn a_new_master_completes_a_release_that_a_single_worker_had_accepted() {
    let mut job = proposing();
    job.stop_master(0);
    job.restart_master(1);
    job.route(&[0, 1], Some(1));
    job.workers[1].drop_unread();
    job.workers[1].is_paused = false;
    assert!(is_released(&mut job));
}

#[test]
fn a_proposal_is_withdrawn_if_one_of_its_members_is_removed() {
    let mut job = proposing();
    job.route(&[0], None);
    wake(&mut job);
    job.ask_for(0);
    assert!(job.confirms(0, change(&[], &["w0"], false)));
    // The power is cut, for all but the worker that has the proposal.
    (0..2).for_each(|master| job.restart_master(master));
    job.restart(&[1, 2]);
    job.route(&[0], Some(0));
    assert_eq!((job.leads(0), job.status(0).epoch), (true, Some(0)));
}

/// The master had saved its own, and told nobody before the power was cut.
#[test]
fn a_proposal_gives_way_to_a_release_that_a_later_master_has_made_in_its_place() {
    let mut job = proposing();
    job.stop_master(0);
    job.restart_master(1);
    job.route(&[1, 2], Some(1));
    job.workers.iter_mut().for_each(|worker| worker.drop_unread());
    wake(&mut job);
    job.ask_for(8);
    assert!(job.confirms(1, change(&[], &["w0"], false)) && job.releases(8));
    job.stop_master(1);
    job.restart_master(0);
    job.route(&[1, 2], Some(0));
    assert!(!is_released(&mut job));
    assert_eq!((job.status(0).leads, job.status(0).epoch), (true, Some(8)));
}

/// One that has not been told could make up a majority with an earlier process of that name.
#[test]
fn a_release_with_a_new_member_waits_until_every_member_has_been_told_of_it() {
    let mut job = Job::running(3, 1);
    job.start_worker("w3");
    job.route(&[2], None);
    assert!(job.confirms(0, change(&["w3"], &[], false)));
    job.workers[2].has_hung_disk = true;
    job.route(&[2], Some(0));
    assert!(!job.releases(1));
    job.workers[2].has_hung_disk = false;
    job.route(&[2], Some(0));
    assert!(job.releases(1));
    assert_eq!(job.workers[2].release().unwrap().members.count(), 4);
}

/// The workers' disks are from before the jump, so the new master takes it that steps have led to the release.
#[test]
fn a_new_master_that_has_missed_a_jump_to_epoch_0_names_no_step_that_leads_there() {
    let mut job = Job::new(named(3), 1);
    job.spec = JobSpec::of_sizes(SchemeKind::Grid, 0.5, SizeProfile::of(120, |_| 10));
    job.spec.grid = Some(GridSpec { rounds: 4, ..GridSpec::new(3, 0) });
    job.restart_master(0);
    let mut job = job.begun();
    assert!(job.releases(1));
    let serial = job.workers[0].release().unwrap().serial;
    assert!(job.releases(0));

    job.workers.iter_mut().for_each(|worker| worker.info.course = Course { serial, ..Course::default() });
    job.wipe_master(0);
    assert!(job.releases(1));
}

#[test]
fn a_restarted_master_counts_a_release_that_it_had_proposed_only_if_that_passes() {
    for is_overruled in [false, true] {
        let mut job = Job::running(3, 2);
        job.are_masters_cut_off = true;
        job.workers.iter_mut().for_each(|worker| worker.pauses_at_a_proposal = true);
        job.ask_for(1);
        assert!(job.run_until(5, |job| job.workers.iter().all(|worker| worker.is_paused)));
        job.stop_master(0);
        for worker in &mut job.workers {
            worker.drop_unread();
            worker.is_paused = false;
        }
        if is_overruled {
            job.route(&[0, 1, 2], Some(1));
            assert!(job.releases(7) && job.releases(8));
        }
        job.are_masters_cut_off = false;
        job.restart_master(0);
        job.run_for(5);
        let epochs = Vec::from_iter(job.status(0).epochs.iter().map(|figures| figures.epoch));
        assert_eq!(epochs, if is_overruled { vec![0] } else { vec![0, 1] });
    }
}
