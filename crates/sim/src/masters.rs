//! Which master runs. With a shared ledger one is elected, as by etcd. Without, all run side by side, each
//! with a record of its own, and only the workers keep them apart.

use std::{cell::Cell, rc::Rc, time::Duration};

use bytes::Bytes;
use reshuffle_master::{Master, Standby};
use reshuffle_node::{LinkId, Machine, Outbox, Time, Vitals};
use reshuffle_plan::JobSpec;
use reshuffle_wire::{
    control::MasterId,
    message::{self, LENGTH_BYTES},
    record::{HolderSummary, JobHolder},
};

use crate::{
    faults::Repair,
    judge::Verdict,
    ledger::LedgerStore,
    network::{End, Host, Packet},
    processes::RESTART_AFTER,
    takedowns::Looks,
    world::{Event, Process, World},
};

const ELECTION_EVERY: Duration = Duration::from_millis(250);

/// A master, with what the shell does for it.
struct HostedMaster {
    master: Master,
    /// The job's settings, and when the corpus will have been indexed.
    indexing: Option<(JobSpec, Time)>,
    yields: Rc<Cell<bool>>,
    looks: Option<Looks>,
}

impl Machine for HostedMaster {
    fn receive(&mut self, now: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        self.master.receive(now, link, body, out);
    }

    fn closed(&mut self, now: Time, link: LinkId, out: &mut Outbox) {
        self.master.closed(now, link, out);
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        if let Some((spec, _)) = self.indexing.take_if(|(_, ends_at)| now >= *ends_at) {
            self.master.offer_settings(spec);
        }
        self.looks.iter_mut().for_each(|looks| looks.deliver(now, &mut self.master));
        let mut wake = self.master.poll(now, out);
        if let Some(looks) = &mut self.looks {
            wake = wake.min(looks.begin_if_due(now, &mut self.master, out));
        }
        self.yields.set(self.master.should_yield(now));
        wake
    }

    fn vitals(&self, now: Time) -> Option<Vitals> {
        self.master.vitals(now)
    }
}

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
        if let Some(leader) = self.leader.filter(|_| self.leader_yields.get() && !standbys.is_empty()) {
            self.note(format_args!("{leader} gives the lease up"));
            self.stop(leader, RESTART_AFTER, true);
        }
        if self.leader.is_some() || standbys.is_empty() {
            return Ok(());
        }
        let host = self.random.pick(&standbys);
        self.leader = Some(host);
        self.take_over(host)
    }

    /// Hands a packet to a master that is awake and waits for the lease. Returns whether that keeps the link open.
    pub fn offer_to_a_standby(&mut self, end: End, packet: &Packet) -> bool {
        let waits = |process: &Process| process.machine.is_none() && self.now >= process.paused_until;
        let stands_by = self.scenario.shares_a_ledger && self.processes.get(&end.host).is_some_and(waits);
        let (Host::Master(number), true) = (end.host, stands_by) else { return false };
        let Packet::Message(body) = packet else { return matches!(packet, Packet::Open) };
        let standby = Standby { id: MasterId(u32::MAX - number as u32), copy: JobHolder::default };
        let Some(answer) = standby.answer(body) else { return false };
        self.transmit(end.other(), Packet::Message(message::encode(&answer).slice(LENGTH_BYTES..)));
        true
    }

    fn take_over(&mut self, host: Host) -> Verdict {
        self.note(format_args!("{host} takes over its ledger"));
        let is_etcd = self.scenario.shares_a_ledger;
        let (ledger, found) = (self.ledger_store(host).elect(is_etcd), self.ledger_store(host).saved.clone());
        let config = self.scenario.master_config(host, &mut self.random);
        self.judge.took_over(host, config.id, &found.clone().unwrap_or_default(), &self.scenario);
        let master = match Master::new(config, found, Box::new(ledger.clone()), self.now) {
            Ok(master) => master,
            Err(why) => return self.exit(host, why),
        };
        let indexing = Some((self.scenario.spec_for(host), self.now + self.random.millis(1..2000)));
        self.leader_yields = Rc::default();
        let looks = self
            .scenario
            .has_a_manifest()
            .then(|| Looks::new(self.manifest_store.clone(), self.random.fork()));
        let hosted = HostedMaster { master, indexing, looks, yields: self.leader_yields.clone() };
        self.processes.insert(host, Process::new(Some(Box::new(hosted))));
        self.ledger_handles.insert(host, ledger);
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
        self.tell_launcher(leader);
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
        let (roll, store) = (self.random.any() as usize, self.ledger_store(master));
        // The lease is kept with the record, so no master has it now.
        store.elect(false);
        let held = |store: &LedgerStore| store.saved.as_ref().map(|it| HolderSummary::of(&it.holder));
        let before = held(store).unwrap_or_default();
        store.saved =
            roll.checked_rem(store.backups.len()).filter(|_| put_back).map(|at| store.backups[at].clone());
        let after = held(store);
        let ledger = if self.scenario.shares_a_ledger { Host::Master(0) } else { master };
        self.judge.forgetting.ledger_went_back(ledger, before, after);
    }
}
