//! A master's work grows in proportion to its workers. It is counted in bytes sent and in allocations, and not timed.

mod common;

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    time::Duration,
};

use bytes::Bytes;
use common::{TestLedger, body_of, config, start_master, status_of};
use reshuffle_master::{Master, MasterConfig};
use reshuffle_node::{Action, LinkId, Machine, Outbox, Time};
use reshuffle_wire::{
    ballot::{FromHolder, ToHolder},
    control::{
        BallotNumber, FromMaster, GoalProgress, LaunchId, MasterId, Order, RoleInfo, ToMaster, WorkerInfo,
        WorkerReport,
    },
    frame::Incarnation,
    message::{self, LENGTH_BYTES},
    record::HolderSummary,
};

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

thread_local!(static ALLOCATIONS: Cell<u64> = const { Cell::new(0) });
thread_local!(static ALLOCATED_BYTES: Cell<u64> = const { Cell::new(0) });

// SAFETY: it only counts, and leaves the work to the system's allocator.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATIONS.set(ALLOCATIONS.get() + 1);
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() + layout.size() as u64);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Cost {
    bytes: u64,
    allocations: u64,
    allocated_bytes: u64,
}

/// The workers agree to everything, and keep only the numbers of their records. Whole copies would take gigabytes.
struct Crowd {
    workers: u64,
    ledger: TestLedger,
    master: Master,
    out: Outbox,
    now: Time,
    /// By link.
    held: Vec<Option<BallotNumber>>,
    /// By worker.
    links: Vec<LinkId>,
    report: WorkerReport,
    /// All are sent the same first record, which takes long to decode.
    last_read: Option<(Bytes, Order)>,
    cost: Cost,
}

impl Crowd {
    fn new(workers: u64) -> Self {
        let (ledger, out, now, held, report, last_read, cost) = Default::default();
        let master = start_master(config(workers as usize), common::spec(), &ledger, now);
        Self {
            workers,
            ledger,
            master,
            out,
            now,
            held,
            links: vec![LinkId(0); workers as usize],
            report,
            last_read,
            cost,
        }
    }

    fn call(&mut self, call: impl FnOnce(&mut Master, Time, &mut Outbox)) {
        let (before, bytes_before) = (ALLOCATIONS.get(), ALLOCATED_BYTES.get());
        call(&mut self.master, self.now, &mut self.out);
        self.cost.allocations += ALLOCATIONS.get() - before;
        self.cost.allocated_bytes += ALLOCATED_BYTES.get() - bytes_before;
    }

    fn say(&mut self, link: LinkId, message: &ToMaster) {
        let body = body_of(message);
        self.call(|master, now, out| {
            master.receive(now, link, body, out);
            master.poll(now, out);
        });
    }

    fn greet(&mut self, worker: u64, incarnation: Incarnation, holder: &HolderSummary) {
        let link = LinkId(self.held.len() as u64);
        self.held.push(holder.record.as_ref().map(|label| label.number));
        self.links[worker as usize] = link;
        let info = WorkerInfo { folder_secret: worker, holder: holder.clone(), ..Default::default() };
        let (term_seen, name, role) =
            (holder.promised.term, format!("w{worker}"), RoleInfo::Worker(info).into());
        self.say(link, &ToMaster::Hello { job: None, term_seen, name, incarnation, role });
    }

    fn saved(&self) -> HolderSummary {
        self.ledger.0.borrow().saved.as_ref().map(|it| HolderSummary::of(&it.holder)).unwrap_or_default()
    }

    /// The greetings come over 250 µs each, as real ones do.
    fn greet_new_master(&mut self, incarnation: Incarnation) {
        let config = MasterConfig { id: MasterId(self.held.len() as u32), ..config(self.workers as usize) };
        let holder = self.saved();
        self.master = start_master(config, common::spec(), &self.ledger, self.now);
        for worker in 0..self.workers {
            self.now += Duration::from_micros(250);
            self.greet(worker, incarnation, &holder);
        }
    }

    /// Runs for two seconds. Returns the cost since the last time, for each worker.
    fn settle(&mut self) -> Cost {
        for tick in 0..40 {
            self.now += Duration::from_millis(50);
            self.call(|master, now, out| _ = master.poll(now, out));
            std::mem::take(&mut self.out.actions).into_iter().for_each(|action| self.answer(action));
            let report = ToMaster::Worker(self.report.clone());
            self.links.clone().into_iter().filter(|_| tick % 4 == 0).for_each(|link| self.say(link, &report));
        }
        let (Cost { bytes, allocations, allocated_bytes }, saved) =
            (std::mem::take(&mut self.cost), self.saved().record.unwrap());
        assert!(status_of(&self.master, self.now).leads && saved.is_committed);
        assert!(self.links.iter().all(|link| self.held[link.0 as usize] == Some(saved.number)));
        Cost {
            bytes: bytes / self.workers,
            allocations: allocations / self.workers,
            allocated_bytes: allocated_bytes / self.workers,
        }
    }

    fn answer(&mut self, action: Action) {
        let Action::Send { link, head, .. } = action else { panic!("{action:?}") };
        self.cost.bytes += head.len() as u64;
        self.last_read.take_if(|(bytes, _)| *bytes != head);
        let read = || (head.clone(), message::decode::<FromMaster>(&head[LENGTH_BYTES..]).unwrap().order);
        let held = &mut self.held[link.0 as usize];
        let vote = match self.last_read.get_or_insert_with(read).1.clone() {
            Order::Ballot(ToHolder::Ask(_, ballot)) => FromHolder::Promised { ballot, record: *held },
            Order::Ballot(ToHolder::Propose(patch)) => FromHolder::Saved(*held.insert(patch.number())),
            Order::Direct(directive) => {
                let progress = |goal| GoalProgress { goal, ready: Some(0), ..Default::default() };
                return self.report.progress = directive.goal.map(|goal| progress(goal.id));
            }
            _ => return,
        };
        self.say(link, &ToMaster::Vote(vote));
    }
}

/// The costs of rest, a release, one worker's restart, and a takeover.
fn costs(workers: u64) -> [Cost; 4] {
    let mut crowd = Crowd::new(workers);
    crowd.greet_new_master(Incarnation(1));
    crowd.report.roster_version = 1;
    crowd.settle();
    let of_rest = crowd.settle();

    crowd.report.asking = Some(0);
    let of_release = crowd.settle();
    assert_eq!(status_of(&crowd.master, crowd.now).epoch, Some(0));
    (crowd.report.asking, crowd.report.release_serial) = (None, 1);

    let link = crowd.links[7];
    crowd.call(|master, now, out| master.closed(now, link, out));
    crowd.greet(7, Incarnation(2), &crowd.saved());
    let of_restart = crowd.settle();

    let holder = crowd.saved();
    crowd.out.actions.clear();
    crowd.greet_new_master(Incarnation(1));
    let of_takeover = crowd.settle();
    assert!(crowd.saved().promised.term > holder.promised.term);
    [of_rest, of_release, of_restart, of_takeover]
}

#[test]
fn each_of_4000_workers_costs_a_master_about_as_much_as_each_of_100() {
    for (few, many) in costs(100).into_iter().zip(costs(4000)) {
        println!("{few:?} {many:?}");
        assert!(many.bytes <= few.bytes * 3 / 2 && many.bytes < 2000, "{few:?} against {many:?}");
        assert!(many.allocations <= few.allocations * 2, "{few:?} against {many:?}");
    }
}

/// To encode it for each took so long that they all gave the master up.
#[test]
fn the_first_record_is_encoded_once_for_all_workers() {
    let mut crowd = Crowd::new(4000);
    crowd.greet_new_master(Incarnation(1));
    let cost = crowd.settle();
    assert!(cost.allocated_bytes < cost.bytes / 2, "{cost:?}");
}

#[test]
fn a_question_of_run_costs_the_master_of_4000_machines_about_as_much_as_that_of_100() {
    let [few, many] = [100, 4000].map(|workers| {
        let (mut crowd, launch) = (Crowd::new(workers), LaunchId(1));
        let config = MasterConfig { launch: Some(launch), ..config(workers as usize) };
        crowd.master = start_master(config, common::spec(), &crowd.ledger, crowd.now);
        (0..workers).for_each(|worker| crowd.greet(worker, Incarnation(1), &HolderSummary::default()));
        crowd.settle();
        for number in 0..workers {
            crowd.now += Duration::from_millis(4);
            let worker = format!("w{number}");
            crowd.say(
                LinkId(workers),
                &ToMaster::AskLaunch { launch, worker, joining: None, has_ended: false, is_head: false },
            );
            crowd.say(LinkId(number), &ToMaster::Worker(crowd.report.clone()));
        }
        crowd.cost.allocations / workers
    });
    assert!(many <= 2 * few, "{few} against {many}");
}
