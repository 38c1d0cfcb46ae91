//! A record that only a worker outside the quorum has is kept, once that worker has shown it to any master.

mod common;

use common::{EVICT_AFTER_S, Job, change};
use reshuffle_wire::control::{Order, ToMaster};

const MEMBERS: [usize; 4] = [0, 1, 2, 3];

/// The ledgers and the four members are back at epoch 0, and no worker reaches a master. The workers that are returned
/// were removed, and have the record of epoch 1.
fn put_back_but_for_guests<const GUESTS: usize>(masters: usize) -> (Job, [usize; GUESTS]) {
    let mut job = Job::running(4, masters);
    let ledgers = Vec::from_iter(job.ledgers.iter().map(|it| it.0.borrow().saved.clone()));
    let holders = MEMBERS.map(|worker| job.workers[worker].holder.clone());
    assert!(job.releases(1));
    let guests = std::array::from_fn(|number| job.start_worker(&format!("guest{number}")));
    for guest in guests {
        job.workers[guest].holder = job.workers[0].holder.clone();
    }
    job.route(&[&MEMBERS[..], &guests].concat(), None);
    job.restart(&MEMBERS);
    for (worker, holder) in job.workers.iter_mut().zip(holders) {
        (worker.holder, worker.asking) = (holder, None);
    }
    for (master, saved) in ledgers.into_iter().enumerate() {
        job.ledgers[master].0.borrow_mut().saved = saved;
        job.restart_master(master);
    }
    (job, guests)
}

/// Only the worker that is returned, which was added later, has the record. No worker reaches a master.
fn wiped_but_for_an_added_worker(masters: usize) -> (Job, usize) {
    let mut job = Job::running(4, masters);
    let added = job.start_worker("w4");
    assert!(job.confirms(0, change(&["w4"], &[], false)) && job.releases(1));
    job.route(&[0, 1, 2, 3, added], None);
    job.wipe(&MEMBERS);
    (0..masters).for_each(|master| job.wipe_master(master));
    (job, added)
}

#[test]
fn a_master_does_not_lead_from_an_earlier_record_than_another_has_been_shown() {
    for (is_wiped, guest_stays) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut job, [guest]) = put_back_but_for_guests(2);
        if is_wiped {
            job.wipe_master(1);
        }
        job.route(&[guest], Some(1));
        job.run_for(1);
        if !guest_stays {
            job.route(&[guest], None);
        }
        job.route(&MEMBERS, Some(0));
        assert_eq!((job.leads(0), job.status(0).epoch), (true, Some(1)));
    }
}

#[test]
fn init_founds_nothing_while_a_worker_at_another_master_has_the_record() {
    let (mut job, added) = wiped_but_for_an_added_worker(2);
    let run = job.workers[added].holder.record().map(|record| record.run);
    job.route(&[added], Some(1));
    assert!(job.confirms(0, ToMaster::Init));
    job.route(&MEMBERS, Some(0));
    for _ in 0..2 {
        assert_eq!((job.leads(0), job.status(0).run, job.status(0).epoch), (false, run, Some(1)));
        assert!(job.confirms(0, ToMaster::Init));
    }
    assert!(job.run_until(2 * EVICT_AFTER_S, |job| job.advice(0).contains("bring back w4")));

    job.wipe(&[added]);
    job.route(&[added], Some(0));
    job.run_for(1);
    assert!(job.confirms(0, ToMaster::Init) && job.leads(0));
    assert_ne!(job.status(0).run, run);
}

/// With both ledgers, wiped workers would be a cold quorum.
#[test]
fn a_wiped_ledger_does_not_pass_for_an_intact_one_by_a_record_that_its_master_was_shown() {
    let (mut job, [guest]) = put_back_but_for_guests(2);
    job.wipe_master(1);
    job.wipe(&MEMBERS);
    job.route(&[guest], Some(1));
    job.run_for(1);
    job.route(&MEMBERS, Some(0));
    assert_eq!((job.leads(0), job.status(0).epoch), (false, Some(1)));
}

#[test]
fn init_is_answered_with_the_epoch_of_a_record_that_came_while_it_waited() {
    let (mut job, added) = wiped_but_for_an_added_worker(1);
    job.route(&[added], Some(0));
    assert!(job.confirms(0, ToMaster::Init));
    let Some(Order::Status(status)) = &job.answer else { unreachable!("it was confirmed") };
    assert_eq!((status.is_just_founded, status.epoch), (false, Some(1)));
}

/// Three of four members would be a quorum once the fourth is overdue, and are none until then.
#[test]
fn a_guest_that_stalls_while_no_ballot_could_pass_leaves_the_next_its_time() {
    for members_there in [2, 3] {
        let (mut job, guests) = put_back_but_for_guests::<2>(1);
        let greet_and_stall = |job: &mut Job, guest: usize| {
            job.route(&[guest], Some(0));
            assert!(job.run_until(2, |job| !job.workers[guest].inbox.is_empty()));
            job.workers[guest].is_paused = true;
        };
        job.route(&MEMBERS[..members_there], Some(0));
        greet_and_stall(&mut job, guests[0]);
        job.run_for(3);
        job.route(&[guests[0]], None);
        greet_and_stall(&mut job, guests[1]);
        job.route(&MEMBERS[members_there..], Some(0));
        job.run_for(1);
        job.workers[guests[1]].is_paused = false;
        assert_eq!((job.leads(0), job.status(0).epoch), (true, Some(1)));
    }
}
