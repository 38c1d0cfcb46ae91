//! Who begins a job, and how a new job is told from one that has lost its master.

mod common;

use common::{Job, change, config, named};
use reshuffle_wire::{
    ballot::ToHolder,
    control::{BallotNumber, RunId, ToMaster},
    patch::Patch,
    record::{Decisions, JobHolder, JobRecord},
};

#[test]
fn a_named_job_is_founded_only_by_init_and_only_once_all_its_workers_have_come() {
    let mut job = Job::new(named(3), 1);
    assert!(!job.leads(0) && job.advice(0).contains("reshuffle init"));
    job.route(&[2], None);
    assert!(job.confirms(0, ToMaster::Init) && !job.leads(0));
    job.restart_master(0);
    job.route(&[2], Some(0));
    assert!(job.leads(0));
}

#[test]
fn init_changes_nothing_in_a_job_that_any_holder_has() {
    for wiped in [&[][..], &[0, 1], &[0, 1, 2]] {
        let mut job = Job::running(3, 2);
        let run = job.status(0).run;
        job.wipe(wiped);
        job.wipe_master(0);
        assert!(job.confirms(0, ToMaster::Init));
        job.run_for(5);
        assert_eq!((job.status(0).run, job.status(0).epoch), (run, Some(0)));
    }
}

#[test]
fn a_new_job_begins_while_its_standby_is_not_running() {
    for config in [config(1), named(1)] {
        let mut job = Job::new(config, 3);
        job.stop_master(2);
        job.restart_master(1);
        assert!(job.begun().status(0).leads);
    }
}

#[test]
fn an_old_init_founds_no_job_while_a_listed_master_is_silent() {
    for restarts in [true, false] {
        let mut job = Job::new(named(1), 2);
        job.route(&[0], None);
        job.stop_master(0);
        assert!(job.confirms(1, ToMaster::Init));
        if restarts {
            job.restart_master(1)
        } else {
            job.run_for(1)
        }
        job.route(&[0], Some(1));
        job.run_for(10);
        assert!(job.status(1).run.is_none() && job.advice(1).contains("reshuffle init"));
        assert!(job.confirms(1, ToMaster::Init) && job.leads(1));
    }
}

#[test]
fn a_blank_master_takes_the_run_with_its_name_before_an_unnamed_one_that_more_workers_bring() {
    let (mut job, unnamed) = (Job::running(1, 1), Job::new(config(2), 1).begun());
    let run = job.status(0).run;
    let mut record = unnamed.workers[0].holder.record().unwrap().clone();
    record.run.0 = !run.unwrap().0;
    job.route(&[0], None);
    job.wipe_master(0);
    for name in ["w0", "w1"] {
        let stranger = job.start_worker(name);
        job.workers[stranger].job = None;
        job.workers[stranger].holder = JobHolder::new(record.number, record.clone());
    }
    job.run_for(2);
    assert_eq!(job.status(0).run, Some(record.run));
    job.route(&[0], Some(0));
    assert_eq!((job.leads(0), job.status(0).run), (true, run));
}

#[test]
fn an_unnamed_job_is_founded_only_by_the_master_that_is_listed_first() {
    let mut job = Job::new(config(1), 2);
    job.route(&[0], Some(1));
    assert!(!job.leads(1));
    job.route(&[0], Some(0));
    assert!(job.leads(0));
}

#[test]
fn no_master_begins_an_unnamed_job_that_another_master_has() {
    let mut job = Job::new(config(1), 2).begun();
    let run = job.status(0).run;
    job.wipe(&[0]);
    job.wipe_master(0);
    assert_eq!((job.leads(0), job.status(0).run), (false, run));
    assert!(job.advice(0).contains("keep --force"));
}

#[test]
fn a_master_that_has_heard_of_another_ones_job_does_not_begin_it_again_when_that_falls_silent() {
    for config in [named(1), config(1)] {
        let mut job = Job::new(config, 2).begun();
        job.wipe(&[0]);
        job.wipe_master(0);
        job.run_for(1);
        job.stop_master(1);
        assert!(!job.leads(0) && job.advice(0).contains("keep --force"), "{:?}", job.config.job);
    }
}

#[test]
fn a_wiped_first_master_and_first_members_do_not_begin_the_job_again() {
    let mut job = Job::running(1, 2);
    job.are_masters_cut_off = true;
    job.wipe(&[0]);
    job.wipe_master(0);
    job.run_for(60);
    assert_eq!((job.status(0).run, &job.workers[0].told), (None, &None));
}

/// A job of four has left its folders. The first master and these workers start on empty ones, under another name.
fn beside_leftovers(new: &[usize]) -> Job {
    let mut job = Job::running(4, 2);
    job.config.job = "new".parse().ok();
    job.wipe_master(0);
    job.wipe(new);
    new.iter().for_each(|&worker| job.workers[worker].job = job.config.job.clone());
    job
}

#[test]
fn a_new_job_does_not_resume_one_whose_worker_was_left_running() {
    let mut job = beside_leftovers(&[1, 2, 3]);
    assert!(job.confirms(0, ToMaster::Init) && job.workers[0].was_told("another job"));
    assert_eq!((job.leads(0), job.status(0).epoch), (false, None));
}

#[test]
fn a_new_job_does_not_resume_one_that_has_left_half_of_its_folders() {
    let mut job = beside_leftovers(&[2, 3]);
    job.restart(&[0, 1]);
    job.workers.iter_mut().for_each(|worker| worker.job = "new".parse().ok());
    assert!(job.confirms(0, ToMaster::Init) && job.workers[0].was_told("an empty --dir"));
    assert_eq!((job.leads(0), job.status(0).epoch), (false, None));
}

#[test]
fn a_new_job_begins_whether_an_earlier_job_at_its_standbys_address_runs_or_is_stopped() {
    for is_stopped in [false, true] {
        let mut job = beside_leftovers(&[0, 1, 2, 3]);
        let earlier = job.ledgers[1].0.borrow().saved.clone().unwrap().holder;
        job.route(&[0], Some(1));
        job.run_for(1);
        assert!(job.workers[0].was_told("another job") && job.workers[0].told.is_none());
        job.route(&[0], Some(0));
        if is_stopped {
            job.stop_master(1);
        }
        let job = job.begun();
        assert_ne!(job.status(0).run, earlier.record().map(|record| record.run));
        assert_eq!(job.ledgers[1].0.borrow().saved.as_ref().unwrap().holder, earlier);
    }
}

/// An unnamed job after a power cut that has left only so many folders, and not the master's.
fn with_folders(folders: usize, workers: usize) -> Job {
    let mut job = Job::new(config(workers), 1).begun();
    job.wipe_master(0);
    job.restart(&Vec::from_iter(0..folders));
    job.wipe(&Vec::from_iter(folders..workers));
    job.workers.iter_mut().for_each(|worker| worker.asking = None);
    job
}

#[test]
fn a_master_with_no_record_resumes_from_half_of_the_folders_with_no_operator() {
    for (folders, workers) in [(1, 1), (1, 2), (2, 3), (2, 4)] {
        let mut job = with_folders(folders, workers);
        assert_eq!((job.leads(0), job.workers[0].epoch()), (true, Some(0)));
    }
}

/// A job that has lost its record and its other disks looks the same, so an operator must say which it is.
#[test]
fn a_new_unnamed_job_does_not_resume_a_leftover_that_has_the_same_workers() {
    for (workers, is_new) in [(3, true), (3, false), (4, true), (4, false)] {
        let mut job = with_folders(1, workers);
        assert!(!job.leads(0) && job.workers.iter().all(|worker| worker.told.is_none()));
        assert!(["keep --force", "empty those folders"].iter().all(|it| job.advice(0).contains(it)));
        if is_new {
            job.wipe(&[0])
        } else {
            assert!(job.confirms(0, change(&[], &[], true)))
        }
        assert_eq!((job.leads(0), job.workers[1].epoch()), (true, Some(0).filter(|_| !is_new)));
    }
}

#[test]
fn an_unnamed_job_that_has_shrunk_to_one_worker_is_resumed_only_if_that_has_run_throughout() {
    for has_run in [true, false] {
        let mut job = Job::new(config(3), 1).begun();
        assert!(job.confirms(0, change(&[], &["w1", "w2"], false)));
        job.run_for(1);
        job.wipe_master(0);
        job.wipe(&[1, 2]);
        if !has_run {
            job.restart(&[0]);
        }
        assert_eq!((job.leads(0), job.advice(0).contains("keep --force")), (has_run, !has_run));
    }
}

#[test]
fn blank_first_members_begin_no_job_while_another_worker_offers_one_that_began_with_them() {
    let mut job = Job::new(config(3), 1).begun();
    job.start_worker("w3");
    assert!(job.confirms(0, change(&["w3"], &[], false)));
    job.run_for(1);
    job.wipe_master(0);
    job.wipe(&[0, 1, 2]);
    assert!(!job.leads(0));
}

#[test]
fn a_job_that_has_begun_takes_nothing_from_a_worker_of_another_run() {
    let mut job = with_folders(1, 3);
    let leftover = job.workers[0].holder.clone();
    job.wipe(&[0]);
    assert!(job.leads(0));
    job.route(&[1, 2], None);
    for name in ["w1", "w3"] {
        let worker = job.start_worker(name);
        job.workers[worker].holder = leftover.clone();
        assert_eq!((job.leads(0), job.status(0).epoch), (false, None));
        assert!(job.workers[worker].was_told("another run"));
    }
}

/// New workers would stay with it, and away from the master of the run that they belong to.
#[test]
fn a_blank_master_claims_no_run_once_the_folder_that_had_it_is_gone() {
    let mut job = with_folders(1, 3);
    job.route(&[2], None);
    job.run_for(1);
    assert!(job.standing(0).run.is_some());
    job.wipe(&[0]);
    assert_eq!(job.standing(0).run, None);
}

#[test]
fn a_master_whose_founding_was_cut_short_can_take_over_the_job_that_another_has_founded() {
    let mut job = Job::new(named(3), 2);
    job.request(0, ToMaster::Init);
    let has_proposed = |job: &mut Job| {
        job.ledgers[0].0.borrow().saved.as_ref().is_some_and(|it| it.holder.record().is_some())
    };
    job.are_masters_cut_off = true;
    assert!(job.run_until(5, has_proposed));
    job.stop_master(0);
    job.workers.iter_mut().for_each(|worker| worker.drop_unread());
    job.route(&[0, 1, 2], Some(1));
    assert!(job.confirms(1, ToMaster::Init) && job.releases(0));
    job.stop_master(1);
    job.restart_master(0);
    job.route(&[0, 1, 2], Some(0));
    assert!(job.releases(1));
}

#[test]
fn a_founding_that_was_cut_short_gives_way_to_a_run_whose_workers_hold_only_a_proposal() {
    let mut job = Job::running(3, 1);
    job.stop_master(0);
    let unconfirmed =
        |record: JobRecord| JobHolder::new(record.number, JobRecord { is_committed: false, ..record });
    let record = job.workers[0].holder.record().cloned().unwrap();
    job.workers.iter_mut().for_each(|worker| worker.holder = unconfirmed(record.clone()));
    let founding =
        JobRecord { run: RunId(99), payload: Decisions { release: None, ..record.payload }, ..record };
    job.ledgers[0].0.borrow_mut().saved.as_mut().unwrap().holder = unconfirmed(founding);
    job.config.sealer = Default::default();
    job.restart_master(0);
    assert!(job.releases(1));
}

#[test]
fn status_names_a_member_whose_folder_is_of_another_run_until_that_is_emptied() {
    for workers in [2, 3] {
        let mut job = Job::running(workers, 1);
        let record = JobRecord { run: RunId(99), ..job.workers[1].holder.record().cloned().unwrap() };
        job.wipe(&[1]);
        job.workers[1].holder = JobHolder::new(record.number, record);
        assert!(!job.releases(1));
        assert!(
            job.advice(0).contains("the folder of worker w1 belongs to another run"),
            "{}",
            job.advice(0)
        );
        job.wipe(&[1]);
        assert!(job.releases(1) && job.advice(0).is_empty());
    }
}

#[test]
fn status_names_a_master_of_another_run_that_may_have_the_missing_workers() {
    let mut job = Job::running(2, 2);
    job.stop_master(1);
    let record = JobRecord { run: RunId(99), ..job.workers[1].holder.record().cloned().unwrap() };
    job.ledgers[1].0.borrow_mut().saved.as_mut().unwrap().holder = JobHolder::new(record.number, record);
    job.restart_master(1);
    job.route(&[1], None);
    assert!(job.run_until(10, |job| !job.advice(0).is_empty()));
    assert!(job.advice(0).starts_with("1 is the master of another job, or of another run"));
}

/// The other master's ledger counts as blank only while the first follows the leftover.
#[test]
fn a_master_that_turns_from_a_leftover_founds_nothing_beside_the_master_that_has_the_job() {
    let mut job = Job::new(config(2), 2).begun();
    let run = job.status(0).run;
    let leftover = JobRecord { run: RunId(99), ..job.workers[0].holder.record().cloned().unwrap() };
    job.wipe(&[0, 1]);
    job.route(&[1], None);
    job.workers[0].holder = JobHolder::new(leftover.number, leftover);
    job.wipe_master(0);
    job.are_masters_cut_off = true;
    job.run_for(1);
    job.are_masters_cut_off = false;
    job.route(&[1], Some(0));
    job.run_for(6);
    assert_eq!(job.status(0).run, Some(RunId(99)));
    job.paused_master = Some(1);
    job.wipe(&[0]);
    job.run_for(1);
    job.paused_master = None;
    job.run_for(5);
    assert_eq!(job.status(0).run, run);
}

#[test]
fn a_named_record_that_never_arrived_turns_no_unnamed_job_away_for_good() {
    let named_elsewhere = Job::running(1, 1).workers[0].holder.record().cloned().unwrap();
    let mut job = Job::new(config(2), 1).begun();
    job.route(&[0, 1], None);
    job.config.job = "ours".parse().ok();
    job.wipe_master(0);
    let visitor = job.start_worker("w9");
    let record = JobRecord { run: RunId(99), ..named_elsewhere };
    job.workers[visitor].holder = JobHolder::new(record.number, record);
    assert!(job.run_until(1, |job| job.status(0).workers.len() == 3));
    job.route(&[visitor], None);
    job.route(&[0, 1], Some(0));
    job.run_for(12);
    assert!(job.confirms(0, ToMaster::Init) && job.releases(1));
}

#[test]
fn init_founds_the_job_once_the_only_folder_with_an_earlier_run_is_emptied() {
    let mut job = Job::running(3, 1);
    assert!(job.releases(1));
    job.wipe(&[0, 1]);
    job.wipe_master(0);
    job.run_for(2);
    job.wipe(&[2]);
    job.run_for(2);
    assert!(job.confirms(0, ToMaster::Init));
    assert_eq!((job.status(0).epoch, job.releases(0)), (None, true));
}

/// The first master has only the proposal of the second's founding, and so follows the run that w0's disk brings back.
#[test]
fn masters_whose_workers_have_two_runs_name_each_other() {
    let mut job = Job::running(2, 2);
    assert!(job.confirms(0, change(&[], &["w0"], false)));
    job.run_for(1);
    let old_disk = job.workers[1].holder.clone();
    job.wipe(&[0, 1]);
    (0..2).for_each(|master| job.wipe_master(master));
    job.route(&[0, 1], Some(1));
    job.request(1, ToMaster::Init);
    let has_proposal = |job: &mut Job| {
        job.ledgers[0].0.borrow().saved.as_ref().is_some_and(|it| it.holder.record().is_some())
    };
    assert!(job.run_until(10, has_proposal));
    job.wipe(&[0]);
    job.workers[0].holder = old_disk;
    job.route(&[0], Some(0));
    job.restart_master(0);
    job.run_for(12);
    for (master, other) in [(1, 0), (0, 1)] {
        let advice = job.advice(master);
        assert!(
            advice.starts_with(&format!("{other} is the master of another job, or of another run")),
            "{advice}"
        );
    }
    job.wipe_master(0);
    job.wipe(&[0]);
    job.route(&[0], Some(1));
    assert!(job.releases(0));
}

#[test]
fn one_init_is_enough_though_a_forced_record_with_no_name_comes_back() {
    let mut job = Job::running(1, 2);
    let mut record = job.workers[0].holder.record().unwrap().clone();
    (record.payload.name, record.number.generation.0) = (None, 1);
    job.workers[0].holder = JobHolder::new(record.number, record);
    job.wipe_master(0);
    job.restart(&[0]);
    assert!(job.leads(0) && job.releases(1), "{}", job.advice(0));
    assert_eq!(job.status(0).job, job.config.job);
}

#[test]
fn the_epoch_that_a_blank_master_has_shown_outlasts_its_restart() {
    let mut job = Job::running(3, 1);
    assert!(job.releases(1));
    job.route(&[1, 2], None);
    job.wipe_master(0);
    assert!(job.run_until(5, |job| job.status(0).epoch == Some(1)));
    job.route(&[0], None);
    job.restart_master(0);
    assert_eq!((job.status(0).run, job.status(0).epoch), (None, Some(1)));

    job.wipe(&[0, 1, 2]);
    job.route(&[0, 1, 2], Some(0));
    assert!(job.run_until(5, |job| job.status(0).epoch.is_none()));
}

#[test]
fn status_says_why_it_turns_away_a_worker_whose_removal_was_cut_short() {
    let mut job = Job::running(3, 1);
    let before = job.workers[2].holder.record().unwrap().clone();
    assert!(job.confirms(0, change(&[], &["w2"], false)));
    let removal = job.workers[0].holder.record().unwrap().clone();
    let removal = JobRecord { is_committed: false, earlier_voters: vec![before.voters.clone()], ..removal };
    let of_another_run = JobRecord { run: RunId(!before.run.0), ..before };
    job.route(&[0, 1, 2], None);
    job.wipe_master(0);
    for (worker, record) in job.workers.iter_mut().zip([removal.clone(), removal, of_another_run]) {
        worker.holder = JobHolder::new(record.number, record);
    }
    job.restart(&[0, 1, 2]);
    job.route(&[0, 1, 2], Some(0));
    job.run_for(5);
    assert!(job.advice(0).contains("the folder of worker w2 belongs to another run"), "{}", job.advice(0));
}

/// Each is also what a new job with no name looks like. See `journal/a-new-job-with-no-name.md`.
#[test]
fn an_unnamed_job_outlives_its_head_or_its_master_or_all_its_workers_disks_with_no_operator() {
    let goes_on = [(true, &[0][..]), (true, &[]), (false, &[0, 1])].map(|(loses_its_master, wiped)| {
        let mut job = Job::new(config(2), 1).begun();
        assert!(job.releases(1));
        let run = job.status(0).run;
        if loses_its_master {
            job.wipe_master(0);
        }
        job.restart(&[0, 1]);
        job.wipe(wiped);
        job.leads(0) && job.releases(2) && job.status(0).run == run
    });
    assert_eq!(goes_on, [true; 3]);
}

#[test]
fn a_worker_gives_up_a_founding_that_was_cut_short_for_a_run_that_has_got_further() {
    for is_master_blank in [false, true] {
        let mut job = Job::running(2, 1);
        let (run, record) = (job.status(0).run, job.workers[1].holder.record().cloned().unwrap());
        let payload = Decisions { release: None, ..record.payload };
        let mut founding = JobRecord { run: RunId(99), is_committed: false, payload, ..record };
        founding.number.term.0 += 5;
        job.route(&[0], None);
        job.wipe(&[1]);
        job.workers[1].holder = JobHolder::new(founding.number, founding);
        if is_master_blank {
            job.wipe_master(0);
        }
        job.run_for(2);
        job.route(&[0], Some(0));
        assert!(job.releases(1), "{}", job.advice(0));
        assert_eq!((job.status(0).run, job.workers[1].holder.record().map(|it| it.run)), (run, run));
    }
}

#[test]
fn a_founding_that_comes_late_does_not_hide_a_forced_record_that_is_being_fetched() {
    let (mut job, cut_off) = (Job::running(4, 2), [0, 1, 3]);
    let record = job.workers[0].holder.record().cloned().unwrap();
    let payload = Decisions { release: None, ..record.payload };
    let founding = JobRecord { is_committed: false, payload, ..record };
    job.stop_master(1);
    job.route(&cut_off, None);
    job.run_for(11);
    assert!(job.confirms(0, change(&[], &["w0", "w1", "w3"], true)));

    job.route(&[2], None);
    job.wipe_master(1);
    cut_off.iter().for_each(|&worker| job.workers[worker].holder = JobHolder::default());
    job.route(&cut_off, Some(1));
    job.paused_master = Some(0);
    job.run_for(1);
    job.paused_master = None;
    // The first master reports its ledger, and the second asks for that record.
    (0..2).for_each(|_| job.tick());
    job.request(1, ToMaster::Ballot(ToHolder::Ask(founding.run, founding.number)));
    job.request(1, ToMaster::Ballot(ToHolder::Propose(Patch::between(None, &founding).into())));
    job.run_for(2);
    let promises = cut_off.map(|worker| job.workers[worker].holder.promised());
    assert_eq!(promises, [BallotNumber::default(); 3]);
    assert_eq!(job.members(1), ["w2"]);
}

#[test]
fn a_master_whose_founding_lost_a_race_advises_emptying_its_folder_and_never_force() {
    let mut job = Job::running(1, 2);
    let (run, record) = (job.status(0).run, job.workers[0].holder.record().cloned().unwrap());
    let payload = Decisions { release: None, ..record.payload };
    let founding = JobRecord { run: RunId(99), is_committed: false, payload, ..record };
    job.ledgers[1].0.borrow_mut().saved.as_mut().unwrap().holder = JobHolder::new(founding.number, founding);
    job.restart_master(1);
    job.wipe(&[0]);
    job.route(&[0], Some(1));
    job.run_for(10);
    let advice = job.advice(1);
    assert!(advice.contains("give this master an empty --dir") && !advice.contains("--force"), "{advice}");

    job.wipe_master(1);
    assert!(job.follows_the_advice(1) && job.releases(1));
    assert_eq!(job.status(1).run, run);
}
