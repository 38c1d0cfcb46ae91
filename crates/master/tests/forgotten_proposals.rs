//! Disks that are put back forget a proposal, and a ballot with a lower number passes. If the proposal turns up again, it
//! gives way.

mod common;

use common::{Job, named};
use reshuffle_master::{MasterConfig, Saved, Sealer};
use reshuffle_wire::{
    control::{BallotNumber, Term},
    record::JobHolder,
};

const MEMBERS: [usize; 3] = [0, 1, 2];

#[derive(Clone)]
struct Disks {
    ledgers: Vec<Option<Saved>>,
    workers: [JobHolder; 3],
}

impl Disks {
    fn of(job: &Job) -> Self {
        let ledgers = job.ledgers.iter().map(|it| it.0.borrow().saved.clone()).collect();
        Self { ledgers, workers: MEMBERS.map(|worker| job.workers[worker].holder.clone()) }
    }

    /// No member reaches a master afterwards.
    fn put_back(&self, job: &mut Job) {
        job.route(&MEMBERS, None);
        job.restart(&MEMBERS);
        for (worker, holder) in job.workers.iter_mut().zip(&self.workers) {
            (worker.holder, worker.asking) = (holder.clone(), None);
        }
        for (master, saved) in self.ledgers.iter().enumerate() {
            job.ledgers[master].0.borrow_mut().saved.clone_from(saved);
            job.restart_master(master);
        }
    }
}

/// Returns the disks at epoch 0, a ledger with a proposal on that, and the disks at epoch 1. That was released without the proposal, and
/// under a lower number.
fn history(masters: usize) -> (Job, Disks, Saved, Disks) {
    let mut job = Job::new(MasterConfig { sealer: Sealer::new(b"key"), ..named(3) }, masters).begun();
    let first = Disks::of(&job);
    let record = first.workers[0].record().unwrap();
    first.put_back(&mut job);
    // As after some ballots that came to nothing.
    let promised = BallotNumber { term: Term(record.number.term.0 + 5), ..record.number };
    job.workers[0].holder.promise(record.run, promised).unwrap();
    job.route(&MEMBERS, Some(0));
    let saved = |job: &Job| job.ledgers[0].0.borrow().saved.clone().unwrap();
    assert!(job.run_until(5, |job| saved(job).holder.record().unwrap().number > promised));
    let proposed = saved(&job);
    first.put_back(&mut job);
    job.route(&MEMBERS, Some(0));
    assert!(job.releases(1));
    job.run_for(1);
    let released = Disks::of(&job);
    let [proposal, release] = [&proposed.holder, &released.workers[0]].map(|it| it.record().unwrap());
    assert!(!proposal.is_committed && release.is_committed && proposal.number > release.number);
    (job, first, proposed, released)
}

fn assert_goes_on_from_epoch_1(job: &mut Job, master: usize) {
    assert_eq!((job.leads(master), job.status(master).epoch), (true, Some(1)), "{}", job.advice(master));
    job.run_for(1);
    assert_eq!(MEMBERS.map(|it| job.workers[it].epoch()), [Some(1); 3]);
}

#[test]
fn a_member_that_is_back_with_a_forgotten_proposal_undoes_no_release() {
    for masters in [1, 2] {
        let (mut job, _, proposed, _) = history(masters);
        job.restart(&[0]);
        // Otherwise epoch 1 would simply be released again.
        job.workers.iter_mut().for_each(|it| it.asking = None);
        job.workers[0].holder = proposed.holder.clone();
        job.run_for(2);
        assert_goes_on_from_epoch_1(&mut job, 0);
        assert!(job.releases(2));
    }
}

#[test]
fn ledgers_with_a_forgotten_proposal_give_way_to_the_members_record() {
    for (masters, forgetful) in [(1, 0), (2, 0), (2, 1)] {
        let (mut job, _, proposed, mut disks) = history(masters);
        disks.ledgers[forgetful] = Some(proposed.clone());
        disks.put_back(&mut job);
        job.route(&MEMBERS, Some(0));
        assert_goes_on_from_epoch_1(&mut job, 0);
    }
}

#[test]
fn a_guests_record_outlasts_a_forgotten_proposal_wherever_that_lies() {
    for (masters, guests_master) in [(1, 0), (2, 0), (2, 1)] {
        // By bits: a worker, and each ledger.
        for holders in 1..2 << masters {
            let (mut job, mut disks, proposed, released) = history(masters);
            let guest = job.start_worker("guest");
            job.workers[guest].holder = released.workers[0].clone();
            job.route(&[guest], None);
            if holders & 1 == 1 {
                disks.workers[1] = proposed.holder.clone();
            }
            for master in (0..masters).filter(|it| holders >> (it + 1) & 1 == 1) {
                disks.ledgers[master] = Some(proposed.clone());
            }
            disks.put_back(&mut job);
            println!("{masters} masters, the guest at {guests_master}, holders {holders:03b}");
            job.route(&[guest], Some(guests_master));
            job.run_for(1);
            job.route(&MEMBERS, Some(0));
            assert_goes_on_from_epoch_1(&mut job, 0);
        }
    }
}

#[test]
fn a_standbys_copy_of_a_forgotten_proposal_holds_no_ballot_up() {
    let (mut job, _, proposed, mut disks) = history(2);
    job.ledgers.iter().for_each(|it| it.0.borrow_mut().is_etcd = true);
    disks.ledgers[1] = Some(proposed.clone());
    disks.put_back(&mut job);
    job.route(&MEMBERS, Some(0));
    assert_goes_on_from_epoch_1(&mut job, 0);
}
