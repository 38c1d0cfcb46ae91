//! When `status` names a member as a persistent straggler.

mod common;

use common::Job;

/// The next epoch is released two seconds late, since these workers stand still when all have asked.
fn stall(job: &mut Job, workers: &[usize]) {
    let epoch = job.workers[0].epoch().unwrap() + 1;
    workers.iter().for_each(|&worker| job.workers[worker].is_paused = true);
    job.run_for(2);
    job.ask_for(epoch);
    job.run_for(2);
    workers.iter().for_each(|&worker| job.workers[worker].is_paused = false);
    assert!(job.releases(epoch));
}

#[test]
fn a_member_that_alone_holds_up_most_epochs_is_named_with_its_cost_until_it_recovers() {
    let mut job = Job::running(5, 1);
    for _ in 0..3 {
        assert_eq!(job.status(0).persistent_straggler, None);
        stall(&mut job, &[3]);
    }
    let straggler = job.status(0).persistent_straggler.unwrap();
    assert_eq!((&*straggler.worker, straggler.epochs, straggler.of_epochs), ("w3", 3, 4));
    assert!((5.5..6.5).contains(&straggler.lost_s) && (0.2..0.3).contains(&straggler.share), "{straggler:?}");
    (0..3).for_each(|_| stall(&mut job, &[]));
    assert_eq!(job.status(0).persistent_straggler, None);
}

#[test]
fn nobody_is_named_for_a_wait_that_is_shared_or_that_moves_about() {
    for turns in [[&[1, 2][..]; 5], [&[1], &[2], &[3], &[1], &[2]]] {
        let mut job = Job::running(5, 1);
        turns.iter().for_each(|workers| stall(&mut job, workers));
        assert_eq!(job.status(0).persistent_straggler, None);
    }
}

#[test]
fn an_owner_whose_samples_are_all_that_the_others_lack_is_named() {
    let mut job = Job::running(5, 1);
    for late in [1, 2, 4] {
        job.workers[late].progress.as_mut().unwrap().ready = None;
        job.workers[late].disk.awaited_owner = Some("w3".into());
    }
    assert!(!job.releases(1));
    job.workers.iter_mut().for_each(|worker| worker.progress.as_mut().unwrap().ready = Some(0));
    assert!(job.releases(1));
    assert_eq!(job.status(0).epochs[1].held_up_by.as_ref().unwrap().worker, "w3");
}
