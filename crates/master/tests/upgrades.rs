//! Going on from records that another version made, or a master with other credentials.

mod common;

use common::{Job, named};
use reshuffle_master::{MasterConfig, Sealer};
use reshuffle_plan::Membership;
use reshuffle_wire::{
    control::Term,
    record::{JobHolder, JobRecord},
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
    assert_eq!((job.leads(0), job.status(0).epoch), (true, Some(1)));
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
