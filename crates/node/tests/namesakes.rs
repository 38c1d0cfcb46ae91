//! Two processes that claim one worker's name.

use std::time::Duration;

use reshuffle_node::{
    Action, LinkId, Machine, Outbox, Time,
    master::{Ledger, Master, MasterConfig, Record},
};
use reshuffle_plan::{JobSpec, Membership, SchemeKind, SizeProfile};
use reshuffle_wire::{
    control::{FromMaster, Order, PROTOCOL_VERSION, Role, ToMaster},
    message::{self, LENGTH_BYTES},
};

const FIRST: LinkId = LinkId(1);
const SECOND: LinkId = LinkId(2);

struct AnyLedger;

impl Ledger for AnyLedger {
    fn save(&mut self, _: &Record) -> Result<(), String> {
        Ok(())
    }
}

struct Clash {
    master: Master,
    out: Outbox,
    now: Time,
}

impl Clash {
    fn new() -> Self {
        let sizes = SizeProfile::of(4, |_| 1);
        let config = MasterConfig {
            spec: JobSpec { seed: 0, scheme: SchemeKind::Ring, spare: 2.0, sizes, corpus: [0; 32] },
            members: Membership::numbered(1).unwrap(),
            link: Default::default(),
            corpus: Default::default(),
            evict_after: Duration::from_secs(600),
        };
        let master = Master::take_over(config, None, Box::new(AnyLedger), Time::ZERO).unwrap();
        let mut clash = Self { master, out: Outbox::default(), now: Time::ZERO };
        for link in [FIRST, SECOND] {
            let role = Box::new(Role::Worker { disk_bytes: None, remembered: None });
            let (version, name, incarnation) = (PROTOCOL_VERSION, "w0".into(), link.0 as u32);
            clash.say(link, &ToMaster::Hello { version, term_seen: 0, name, incarnation, role });
        }
        clash
    }

    fn say(&mut self, link: LinkId, message: &ToMaster) {
        self.master.receive(self.now, link, message::encode(message).slice(LENGTH_BYTES..), &mut self.out);
        self.wait();
    }

    fn wait(&mut self) {
        self.now += Duration::from_millis(200);
        self.master.poll(self.now, &mut self.out);
    }

    fn orders_to(&self, to: LinkId) -> impl Iterator<Item = Order> {
        self.out.actions.iter().filter_map(move |action| match action {
            Action::Send { link, head, .. } if *link == to => {
                Some(message::decode::<FromMaster>(&head[LENGTH_BYTES..]).unwrap().order)
            }
            _ => None,
        })
    }
}

#[test]
fn the_second_is_refused_if_the_first_answers() {
    let mut clash = Clash::new();
    let answer = clash.orders_to(FIRST).find_map(|order| match order {
        Order::RollCall { number } => Some(ToMaster::Present { number }),
        _ => None,
    });
    clash.say(FIRST, &answer.unwrap());
    assert!(
        clash.orders_to(SECOND).any(|order| matches!(order, Order::Refused(line) if line.contains("--name")))
    );
}

#[test]
fn the_second_takes_over_however_late_the_dead_firsts_heartbeats_come() {
    let mut clash = Clash::new();
    (0..20).for_each(|_| clash.say(FIRST, &ToMaster::Worker(Default::default())));
    (0..20).for_each(|_| clash.wait());
    assert!(clash.orders_to(SECOND).any(|order| matches!(order, Order::Welcome { .. })));
}
