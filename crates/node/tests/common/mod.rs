//! A master, with the test playing every other node.

use std::time::Duration;

use reshuffle_node::{
    Action, LinkId, Machine, Outbox, Time,
    master::{Ledger, Master, MasterConfig, Record},
};
use reshuffle_plan::{JobSpec, Membership, SchemeKind, SizeProfile};
use reshuffle_wire::{
    control::{FromMaster, LinkSettings, Order, RoleInfo, ToMaster},
    message::{self, LENGTH_BYTES},
};

pub const WORKER: RoleInfo =
    RoleInfo::Worker { disk: reshuffle_plan::DiskLimit::JobSpare, remembered: None, launch: None };

pub struct AnyLedger {
    pub is_shared: bool,
}

impl Ledger for AnyLedger {
    fn save(&mut self, _: &Record) -> Result<(), String> {
        Ok(())
    }

    fn is_shared(&self) -> bool {
        self.is_shared
    }
}

pub struct Stage {
    master: Master,
    pub out: Outbox,
    now: Time,
}

impl Stage {
    pub fn new(workers: usize, link: LinkSettings) -> Self {
        Self::with_ledger(workers, link, AnyLedger { is_shared: false })
    }

    pub fn with_ledger(workers: usize, link: LinkSettings, ledger: AnyLedger) -> Self {
        let sizes = SizeProfile::of(4, |_| 1);
        let config = MasterConfig {
            incarnation: 1,
            spec: JobSpec::of_sizes(SchemeKind::Ring, 0.5, sizes),
            members: Membership::numbered(workers).unwrap(),
            launch: None,
            link,
            corpus: Default::default(),
            evict_after: Duration::from_secs(600),
        };
        let master = Master::take_over(config, None, Box::new(ledger), Time::ZERO).unwrap();
        Self { master, out: Outbox::default(), now: Time::ZERO }
    }

    pub fn greet(&mut self, link: LinkId, name: &str, role: RoleInfo) {
        let (name, incarnation, role) = (name.into(), link.0 as u32, role.into());
        self.say(link, &ToMaster::Hello { term_seen: 0, name, incarnation, role, voter: Box::default() });
    }

    pub fn say(&mut self, link: LinkId, message: &ToMaster) {
        self.master.receive(self.now, link, message::encode(message).slice(LENGTH_BYTES..), &mut self.out);
        self.wait();
    }

    pub fn wait(&mut self) {
        self.now += Duration::from_millis(200);
        self.master.poll(self.now, &mut self.out);
    }

    pub fn orders_to(&self, to: LinkId) -> impl Iterator<Item = Order> {
        self.out.actions.iter().filter_map(move |action| match action {
            Action::Send { link, head, .. } if *link == to => {
                Some(message::decode::<FromMaster>(&head[LENGTH_BYTES..]).unwrap().order)
            }
            _ => None,
        })
    }
}
