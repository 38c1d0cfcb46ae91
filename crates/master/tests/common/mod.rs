//! Two rigs. A [`Stage`] has one master, and the test says every node's lines. A [`Job`] has several masters, and
//! workers that call, report and vote by themselves.

#![allow(dead_code, unused_imports, reason = "each test file uses a part")]

mod job;
mod stage;
mod store;
mod worker;

use std::{cell::RefCell, rc::Rc, sync::Arc, time::Duration};

use bytes::Bytes;
use reshuffle_master::{Expected, Ledger, Master, MasterConfig, Saved};
use reshuffle_node::{Machine, Time, Vitals};
use reshuffle_plan::{JobSpec, Membership, SchemeKind, SizeProfile, grid::GridSpec};
use reshuffle_wire::{
    control::{MasterId, RunId, ToMaster},
    frame::Incarnation,
    message::{self, LENGTH_BYTES, Message},
    status::Status,
};

pub use self::{
    job::Job,
    stage::Stage,
    store::{Store, StoreState},
    worker::Worker,
};

pub const EVICT_AFTER_S: u64 = 30;

pub fn spec() -> JobSpec {
    JobSpec::of_sizes(SchemeKind::Ring, 0.5, SizeProfile::of(4, |_| 1))
}

/// A running job with readers and a `--manifest`.
pub fn with_a_manifest(workers: usize) -> Job {
    let mut config = named(workers);
    config.corpus.pinned = "/manifest".into();
    let mut job = Job::new(config, 1);
    job.spec = JobSpec::of_sizes(SchemeKind::Grid, 0.5, SizeProfile::of(40, |_| 1));
    job.spec.grid = Some(GridSpec::new(4, 0));
    job.restart_master(0);
    job.begun()
}

pub fn config(workers: usize) -> MasterConfig {
    MasterConfig {
        incarnation: Incarnation(1),
        id: MasterId(1),
        fresh_run: RunId(1),
        job: None,
        expected: Expected::default(),
        members: Membership::numbered(workers).unwrap(),
        launch: None,
        link: Arc::new(|_| Default::default()),
        corpus: Default::default(),
        evict_after: Some(Duration::from_secs(EVICT_AFTER_S)),
        sealer: Default::default(),
    }
}

pub fn named(workers: usize) -> MasterConfig {
    MasterConfig { job: "ours".parse().ok(), ..config(workers) }
}

pub fn change(add: &[&str], remove: &[&str], force: bool) -> ToMaster {
    let [add, remove] = [add, remove].map(|names| names.iter().map(|&name| name.into()).collect());
    ToMaster::ChangeMembers { add, remove, force }
}

/// A master's folder, or etcd.
#[derive(Clone, Default)]
pub struct TestLedger(pub Rc<RefCell<Contents>>);

#[derive(Default)]
pub struct Contents {
    pub saved: Option<Saved>,
    pub is_etcd: bool,
    pub hangs: bool,
    under_way: Option<Saved>,
}

impl Ledger for TestLedger {
    fn begin_save(&mut self, saved: Saved) {
        self.0.borrow_mut().under_way = Some(saved);
    }

    fn finished(&mut self) -> Option<Result<(), String>> {
        let contents = &mut *self.0.borrow_mut();
        contents.saved = Some(contents.under_way.take_if(|_| !contents.hangs)?);
        Some(Ok(()))
    }

    fn is_etcd(&self) -> bool {
        self.0.borrow().is_etcd
    }
}

pub fn start_master(config: MasterConfig, spec: JobSpec, ledger: &TestLedger, now: Time) -> Master {
    let found = ledger.0.borrow().saved.clone();
    let mut master = Master::new(config, found, Box::new(ledger.clone()), now).unwrap();
    master.offer_settings(spec);
    master
}

pub fn status_of(master: &Master, now: Time) -> Status {
    let Some(Vitals::Leader(status)) = master.vitals(now) else { unreachable!() };
    *status
}

pub fn body_of(message: &impl Message) -> Bytes {
    message::encode(message).slice(LENGTH_BYTES..)
}
