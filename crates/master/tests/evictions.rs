//! When a master removes a member of its own accord.

mod common;

use std::time::Duration;

use common::{EVICT_AFTER_S, Job, change, named};
use reshuffle_master::{MasterConfig, Sealer};
use reshuffle_plan::{DiskLimit, JobSpec, SchemeKind, SizeProfile, grid::GridSpec};
use reshuffle_wire::control::DataFile;

#[test]
fn an_eviction_waits_for_votes_since_heartbeats_may_be_old() {
    for (votes, members) in [(false, 3), (true, 2)] {
        let mut job = Job::running(3, 1);
        job.route(&[2], None);
        job.workers[1].has_hung_disk = !votes;
        job.run_for(EVICT_AFTER_S - 1);
        assert_eq!(job.members(0).len(), 3);
        job.run_for(2);
        assert_eq!(job.workers[0].told.as_ref().unwrap().roster.members.count(), members);
    }
}

#[test]
fn an_eviction_waits_for_a_new_member_whose_disk_may_be_too_small() {
    let mut job = Job::running(3, 1);
    job.route(&[2], None);
    job.run_for(EVICT_AFTER_S - 5);
    assert!(job.confirms(0, change(&["w3"], &[], false)));
    job.run_for(10);
    assert_eq!(job.members(0), ["w0", "w1", "w2", "w3"]);
    job.start_worker("w3");
    job.run_for(1);
    assert_eq!(job.members(0), ["w0", "w1", "w3"]);
}

#[test]
fn silence_counts_only_while_there_is_a_quorum() {
    let mut job = Job::running(3, 1);
    job.route(&[1, 2], None);
    job.run_for(2 * EVICT_AFTER_S);
    job.route(&[1], Some(0));
    job.run_for(EVICT_AFTER_S - 2);
    assert_eq!(job.members(0).len(), 3);
}

#[test]
fn members_that_have_never_come_are_no_part_of_a_majority() {
    let mut job = Job::running(1, 1);
    assert!(job.confirms(0, change(&["w1", "w2"], &[], false)));
    job.route(&[0], None);
    job.start_worker("w1");
    job.start_worker("w2");
    job.run_for(2 * EVICT_AFTER_S);
    assert_eq!(job.members(0), ["w0", "w1", "w2"]);
}

#[test]
fn an_operator_need_not_name_a_worker_that_was_evicted() {
    let mut job = Job::running(3, 2);
    job.route(&[2], None);
    job.run_for(EVICT_AFTER_S + 1);
    job.route(&[1], None);
    job.restart(&[0]);
    assert!(job.confirms(0, change(&[], &["w1"], true)) && job.releases(1));
}

#[test]
fn a_restarted_worker_is_not_charged_for_a_stall_at_whose_end_it_was_heard() {
    let mut job =
        Job::new(MasterConfig { evict_after: Some(Duration::from_millis(1500)), ..named(3) }, 1).begun();
    let wakes_at = job.now + Duration::from_millis(800);
    job.paused_master = Some(0);
    job.restart(&[1]);
    job.run_until(1, |job| job.now == wakes_at);
    (job.paused_master, job.workers[1].is_paused) = (None, true);
    assert!(job.run_until(2, |job| job.members(0).len() == 2));
    assert!(job.now >= wakes_at + Duration::from_millis(1500));
}

#[test]
fn after_a_power_cut_a_dead_worker_is_evicted_or_removed_only_where_that_outlasts_the_loss_of_a_machine() {
    for (workers, dead, goes_on) in [(2, 1, false), (3, 1, false), (4, 1, true), (5, 2, false), (6, 2, true)]
    {
        for is_by_an_operator in [false, true] {
            let (mut job, all) = (Job::running(workers, 1), Vec::from_iter(0..workers));
            job.restart_master(0);
            job.restart(&all);
            job.route(&all[..dead], None);
            if is_by_an_operator {
                assert_eq!(job.confirms(0, change(&[], &["w0", "w1"][..dead], false)), goes_on);
                assert_eq!(job.needs_force(), !goes_on);
            } else {
                job.run_for(EVICT_AFTER_S + 1);
            }
            assert_eq!(job.releases(1), goes_on, "{dead} of {workers}");
            assert!(goes_on || job.follows_the_advice(0) && job.releases(1));
        }
    }
}

#[test]
fn a_master_with_a_new_version_or_new_credentials_evicts_nobody_until_all_have_come() {
    for (has_etcd, is_new_version) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut job = if has_etcd { Job::under_etcd(5) } else { Job::running(5, 1) };
        job.stop_master(0);
        if is_new_version {
            job.ledgers[0].0.borrow_mut().saved.as_mut().unwrap().logbook.protocol = None;
        } else {
            job.config.sealer = Sealer::new(b"new");
        }
        let cut_power = |job: &mut Job| {
            job.restart_master(0);
            job.restart(&[0, 1, 2, 3, 4]);
            job.route(&[4], None);
            job.run_for(2 * EVICT_AFTER_S);
            job.members(0).len()
        };
        assert_eq!([cut_power(&mut job), cut_power(&mut job)], [5, 5]);
        assert!(job.advice(0).contains("with its version and credentials"));
        job.route(&[4], Some(0));
        assert!(job.releases(1));
        assert_eq!(cut_power(&mut job), 4);
    }
}

/// The corpus has 1,200 bytes, and three of four workers are left.
#[test]
fn an_eviction_is_made_if_and_only_if_the_rest_have_the_disk_for_their_readers_and_rounds() {
    for (readers, rounds, needed_bytes) in [(4, 1, 600), (12, 1, 400), (12, 5, 80)] {
        for (disk_bytes, members) in [(needed_bytes - 1, 4), (needed_bytes, 3)] {
            let mut job = Job::new(named(4), 1);
            job.spec = JobSpec::of_sizes(SchemeKind::Grid, 0.5, SizeProfile::of(120, |_| 10));
            job.spec.grid = Some(GridSpec { rounds, ..GridSpec::new(readers, 0) });
            job.restart_master(0);
            job.workers.iter_mut().for_each(|worker| worker.info.disk = DiskLimit::Bytes(disk_bytes));
            let mut job = job.begun();
            job.route(&[3], None);
            job.run_for(EVICT_AFTER_S + 1);
            assert_eq!(
                job.members(0).len(),
                members,
                "{readers} readers, {rounds} rounds, {disk_bytes} bytes"
            );
        }
    }
}

#[test]
fn workers_that_die_one_by_one_leave_no_minority_of_an_epochs_members() {
    for (is_within_one_epoch, members) in [(true, 3), (false, 2)] {
        let mut job = Job::running(5, 1);
        for worker in 2..5 {
            job.route(&[worker], None);
            job.run_for(EVICT_AFTER_S + 1);
            assert!(is_within_one_epoch || job.releases(worker as u64));
        }
        assert_eq!(job.members(0).len(), members);
        assert!(!is_within_one_epoch || job.follows_the_advice(0) && job.releases(1));
    }
}

#[test]
fn a_master_whose_workers_are_all_overdue_waits_for_them() {
    let mut job =
        Job::new(MasterConfig { evict_after: Some(Duration::from_millis(500)), ..named(3) }, 1).begun();
    for is_paused in [true, false] {
        job.workers.iter_mut().for_each(|worker| worker.is_paused = is_paused);
        job.run_for(3);
    }
    assert_eq!((job.releases(1), job.members(0).len()), (true, 3));
}

#[test]
fn a_master_that_leads_again_forgets_the_silence_of_its_first_time() {
    let mut job = Job::running(3, 2);
    job.route(&[2], None);
    job.run_for(EVICT_AFTER_S - 5);
    job.route(&[0, 1, 2], Some(1));
    assert!(job.releases(1));
    job.route(&[0, 1], Some(0));
    job.route(&[2], None);
    job.run_for(EVICT_AFTER_S - 5);
    assert_eq!((job.status(0).leads, job.members(0).len()), (true, 3));
}

#[test]
fn under_etcd_the_next_master_gives_the_last_ones_advice_until_a_missing_worker_is_back() {
    let mut job = Job::under_etcd(5);
    job.route(&[1, 2, 3, 4], None);
    job.run_for(10);
    job.restart_master(0);
    job.run_for(1);
    assert!(job.advice(0).contains("remove w1 w2 w3 w4"));
    job.route(&[1], Some(0));
    job.run_for(1);
    assert_eq!(job.advice(0), "");
}

#[test]
fn under_etcd_a_dead_worker_is_evicted_though_half_of_the_rest_were_wiped() {
    let mut job = Job::under_etcd(5);
    job.route(&[4], None);
    job.wipe(&[2, 3]);
    job.run_for(2 * EVICT_AFTER_S);
    assert_eq!(job.members(0).len(), 4);
}

#[test]
#[ignore = "a known issue"]
fn under_etcd_one_of_three_is_evicted_though_another_was_wiped() {
    let mut job = Job::under_etcd(3);
    job.route(&[2], None);
    job.wipe(&[1]);
    job.run_for(2 * EVICT_AFTER_S);
    assert_eq!(job.members(0).len(), 2);
}

#[test]
fn workers_on_one_file_system_count_its_free_room_once() {
    const OVERLAY: u64 = 9;
    for (file_systems, free_bytes, members) in [
        ([0, 0, 0], 299, 4),
        ([0, 0, 0], 300, 3),
        ([0, 1, 2], 100, 3),
        ([0, 1, OVERLAY], 199, 4),
        ([0, 1, OVERLAY], 200, 3),
    ] {
        let mut job = Job::new(named(4), 1);
        job.spec = JobSpec::of_sizes(SchemeKind::Ring, 0.0, SizeProfile::of(120, |_| 10));
        job.restart_master(0);
        for (file_system, worker) in file_systems.into_iter().zip(&mut job.workers) {
            worker.disk.data_file =
                Some(DataFile { file_system, file_system_of_overlays: OVERLAY, bytes: 300 });
            worker.disk.disk_capacity_bytes = Some(300 + free_bytes);
        }
        let mut job = job.begun();
        job.route(&[3], None);
        job.run_for(EVICT_AFTER_S + 1);
        assert_eq!(job.members(0).len(), members, "{free_bytes} bytes are free");
    }
}

#[test]
fn an_eviction_waits_until_every_worker_has_looked_at_its_disk() {
    for (capacity, members) in [(0, 4), (1000, 3)] {
        let mut job = Job::running(4, 1);
        job.workers[0].disk.is_capacity_to_come = true;
        job.route(&[3], None);
        job.run_for(EVICT_AFTER_S + 1);
        let disk = &mut job.workers[0].disk;
        (disk.is_capacity_to_come, disk.disk_capacity_bytes) = (false, Some(capacity));
        job.run_for(1);
        assert_eq!(job.members(0).len(), members);
    }
}
