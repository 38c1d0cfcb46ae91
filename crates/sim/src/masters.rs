//! Which master runs. With a shared ledger one is elected, as by etcd. Without, all run side by side, each
//! with a record of its own, and only the workers keep them apart.

use std::time::Duration;

use reshuffle_master::Master;
use reshuffle_node::Vitals;
use reshuffle_wire::{
    control::{FromMaster, Order, ToMaster},
    message::{self, LENGTH_BYTES},
};

use crate::{
    faults::Repair,
    judge::Verdict,
    ledger::LedgerStore,
    network::{End, Host, Packet},
    world::{Event, Process, World},
};

const ELECTION_EVERY: Duration = Duration::from_millis(250);

impl World {
    pub fn hold_election(&mut self) -> Verdict {
        self.after(ELECTION_EVERY, Event::Election);
        let is_awake = |process: &Process| self.now >= process.paused_until;
        let standbys =
            self.processes.iter().filter(|(_, process)| process.machine.is_none() && is_awake(process));
        let standbys: Vec<_> = standbys.map(|(&host, _)| host).collect();
        if !self.scenario.shares_a_ledger {
            self.find_the_leader();
            return standbys.into_iter().try_for_each(|host| self.take_over(host));
        }
        // As with etcd, a master of a later launch takes the lead from one of an earlier.
        let launch_of = |host: Host| self.scenario.launches.id_of(host);
        if self.leader.is_some_and(|leader| standbys.iter().any(|&it| launch_of(it) > launch_of(leader))) {
            self.expire_lease();
        }
        if self.leader.is_some() || standbys.is_empty() {
            return Ok(());
        }
        let host = self.random.pick(&standbys);
        self.leader = Some(host);
        self.take_over(host)
    }

    pub fn stands_by(&self, host: Host) -> bool {
        self.scenario.shares_a_ledger
            && self.processes.get(&host).is_some_and(|it| self.now >= it.paused_until)
    }

    /// As a [`Standby`](reshuffle_master::Standby) does, that has no copy of the record.
    pub fn answer_as_standby(&mut self, end: End, packet: Packet) {
        let Packet::Message(body) = packet else { return };
        if let Ok(ToMaster::AskStanding { .. }) = message::decode(&body) {
            let order = Order::Standing(self.scenario.master_config(end.host, 0).standing_by(None));
            let answer = message::encode(&FromMaster { term: 0, order }).slice(LENGTH_BYTES..);
            self.transmit(end.other(), Packet::Message(answer));
        }
        self.transmit(end.other(), Packet::Close);
    }

    fn take_over(&mut self, host: Host) -> Verdict {
        self.note(format_args!("{host} takes over its ledger"));
        let ledger_store = self.ledger_store(host);
        let (ledger, found) = (LedgerStore::elect(&ledger_store), ledger_store.borrow().record.clone());
        let config = self.scenario.master_config(host, self.random.any() as u32);
        let outcome = Master::take_over(config, found, ledger, self.now);
        self.judge_saves(host)?;
        match outcome {
            Ok(master) => self.processes.insert(host, Process::new(Some(Box::new(master)))),
            Err(why) => return self.exit(host, why),
        };
        self.wake(host, self.now);
        Ok(())
    }

    /// As `reshuffle status` would. Where the workers can no longer keep two leaders apart, an operator
    /// who sees both ends the older.
    fn find_the_leader(&mut self) {
        let term_led = |host| {
            if self.scenario.launches.is_stale(host) {
                return None;
            }
            let process = self.processes.get(&host).filter(|process| self.now >= process.paused_until)?;
            match process.machine.as_ref()?.vitals(self.now)? {
                Vitals::Leader(status) if status.leads => Some((status.term, host)),
                _ => None,
            }
        };
        let mut leaders: Vec<_> = (0..self.scenario.masters).map(Host::Master).filter_map(term_led).collect();
        leaders.sort();
        let Some((_, leader)) = leaders.pop() else { return };
        self.leader = Some(leader);
        if let Some(record) = &self.ledger_store(leader).borrow().record {
            self.tell_launcher(leader, &record.state);
        }
        if self.injection.is_over && self.judge.history.is_lost() {
            for (_, rival) in leaders {
                self.lose_record(rival, false, Duration::from_secs(10));
            }
        }
    }

    /// The leader loses its lease. It goes on as if it led, until it saves or at last hears of it.
    pub fn expire_lease(&mut self) {
        let Some(leader) = self.leader.take_if(|_| self.scenario.shares_a_ledger) else { return };
        let asleep_for = self.processes[&leader].paused_until.saturating_sub(self.now);
        let unaware_for = asleep_for + self.random.millis(100..8000);
        self.repair_after(unaware_for, Repair::StepDown(leader));
    }

    /// Loses the master's record, or puts an older one back.
    pub fn lose_record(&mut self, master: Host, put_back: bool, down_for: Duration) {
        self.stop(master, down_for, true);
        self.judge.history.record_was_lost();
        let ledger_store = self.ledger_store(master);
        // The lease is kept with the record, so no master has it now.
        drop(LedgerStore::elect(&ledger_store));
        let ledger_store = &mut *ledger_store.borrow_mut();
        ledger_store.record =
            (put_back && !ledger_store.backups.is_empty()).then(|| self.random.pick(&ledger_store.backups));
    }
}
