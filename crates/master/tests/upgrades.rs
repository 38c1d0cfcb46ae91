//! Going on from records that another version made, or a master with other credentials.

mod common;

use std::sync::Arc;

use common::{EVICT_AFTER_S, Job, named};
use reshuffle_master::{MasterConfig, Sealer};
use reshuffle_node::HEARTBEAT;
use reshuffle_plan::Membership;
use reshuffle_wire::{
    control::Term,
    record::{JobHolder, JobRecord, Seat},
};

fn with_credentials(masters: usize) -> Job {
    Job::new(MasterConfig { sealer: Sealer::new(b"old"), ..named(3) }, masters).begun()
}

fn restart_all(job: &mut Job) {
    (0..job.ledgers.len()).for_each(|master| job.restart_master(master));
    job.restart(&[0, 1, 2]);
    job.route(&[0, 1, 2], Some(0));
}

fn edit(holder: &mut JobHolder, change: impl Fn(&mut JobRecord)) {
    let mut record = holder.record().unwrap().clone();
    change(&mut record);
    *holder = JobHolder::new(holder.promised(), record);
}

fn edit_ledger(job: &Job, change: impl Fn(&mut JobRecord)) {
    edit(&mut job.ledgers[0].0.borrow_mut().saved.as_mut().unwrap().holder, change);
}

#[test]
fn new_credentials_resume_a_job_whose_ledger_had_yet_to_note_its_last_commit() {
    let mut job = with_credentials(1);
    edit_ledger(&job, |record| record.is_committed = false);
    job.config.sealer = Sealer::new(b"new");
    restart_all(&mut job);
    assert!(job.releases(1));
}

#[test]
fn a_master_that_is_behind_takes_an_unsealed_record_from_another_master() {
    let mut job = with_credentials(2);
    job.stop_master(0);
    job.route(&[0, 1, 2], Some(1));
    assert!(job.releases(1));
    job.config.sealer = Sealer::new(b"new");
    restart_all(&mut job);
    // The other master answers only after each call of the workers has been turned away.
    assert!(job.run_until(10, |job| {
        job.paused_master = Some(1).filter(|_| job.now.as_millis() % HEARTBEAT.as_millis() < 140);
        job.status(0).leads
    }));
    assert_eq!(job.status(0).epoch, Some(1));
}

/// A converted record has term 0.
#[test]
fn damage_in_a_ledger_of_0_1_0_gives_way_to_a_workers_copy() {
    let mut job = Job::running(3, 1);
    job.workers.iter_mut().for_each(|worker| edit(&mut worker.holder, |it| it.number.term = Term(0)));
    edit_ledger(&job, |record| {
        record.number.term = Term(0);
        record.payload.release.as_mut().unwrap().members = Membership::new(["w0", "w1", "w3"]).unwrap();
    });
    restart_all(&mut job);
    assert!(job.leads(0));
    assert_eq!(job.workers[0].release().unwrap().members.names(), ["w0", "w1", "w2"]);
}

/// A converted record has the evicted among its voters, as 0.2.0 had until the next release.
fn upgraded_after_an_eviction(workers: usize) -> Job {
    let mut job = Job::running(workers, 1);
    job.route(&[workers - 1], None);
    job.run_for(EVICT_AFTER_S + 1);
    let convert = |record: &mut JobRecord| {
        record.number.term = Term(0);
        record.voters = Arc::new((0..workers).map(|it| (format!("w{it}"), Seat::UNRECORDED)).collect());
    };
    job.workers.iter_mut().for_each(|worker| edit(&mut worker.holder, convert));
    edit_ledger(&job, convert);
    job.ledgers[0].0.borrow_mut().saved.as_mut().unwrap().logbook.protocol = None;
    job.restart_master(0);
    job.restart(&Vec::from_iter(0..workers - 1));
    job
}

#[test]
fn an_upgrade_goes_on_without_an_evicted_worker_wherever_a_restart_could_evict_it() {
    for workers in [4, 3] {
        let mut job = upgraded_after_an_eviction(workers);
        if workers == 3 {
            job.run_for(10);
            assert!(job.advice(0).contains("--force remove w2"), "{}", job.advice(0));
            assert!(job.follows_the_advice(0));
        }
        assert!(job.leads(0) && job.releases(1));
    }
}

#[test]
#[ignore = "a known issue"]
fn a_job_of_three_is_upgraded_after_an_eviction_with_no_operator() {
    assert!(upgraded_after_an_eviction(3).leads(0));
}
