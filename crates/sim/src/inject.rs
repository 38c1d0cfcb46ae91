//! Everything that goes wrong on purpose. Each fault ends by itself.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use reshuffle_node::Time;
use reshuffle_store::{File, Snapshot};
use reshuffle_wire::{
    control::{FromMaster, Order, Term, ToMaster},
    message,
};

use crate::{
    judge::Verdict,
    network::{End, Host, Packet},
    split::Split,
    world::{Event, World},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    Kill,
    KillMaster,
    KillTrainer,
    PowerCut,
    /// Every machine at once.
    Blackout,
    Pause,
    Stall,
    Reset,
    Partition,
    OneWayPartition,
    /// See [`Split`].
    Split,
    Wipe,
    OlderDisk,
    OtherWorkersDisk,
    FlipBytes,
    FailWrites,
    FailSyncs,
    FullDisk,
    /// A power cut in the middle of one of the store's calls.
    DyingDisk,
    LoseLease,
    PauseMaster,
    /// An order of an earlier term turns up on a node's link.
    StaleOrder,
    FailSaves,
    LoseRecord,
    OlderRecord,
    CorpusOutage,
    Join,
    Leave,
}

impl Fault {
    #[rustfmt::skip]
    pub const ALL: [Self; 28] = [
        Self::Kill, Self::KillMaster, Self::KillTrainer, Self::PowerCut, Self::Blackout, Self::Pause,
        Self::Stall, Self::Reset, Self::Partition, Self::OneWayPartition, Self::Split, Self::Wipe,
        Self::OlderDisk, Self::OtherWorkersDisk, Self::FlipBytes, Self::FailWrites, Self::FailSyncs, Self::FullDisk,
        Self::DyingDisk, Self::LoseLease, Self::PauseMaster, Self::StaleOrder, Self::FailSaves,
        Self::LoseRecord, Self::OlderRecord, Self::CorpusOutage, Self::Join, Self::Leave,
    ];
}

#[derive(Clone, Copy, Debug)]
pub enum Repair {
    Disk(usize),
    DeadDisk(usize),
    Ledger,
    Corpus,
    StepDown(Host),
    ChangeSides(usize),
}

#[derive(Default)]
pub struct Storm {
    pub is_over: bool,
    /// When the last fault so far will have ended.
    pub mended_at: Time,
    pub struck: BTreeMap<Fault, u64>,
    pub split: Split,
    /// How many more messages until a fault. Timing by messages finds the short, busy moments.
    ambush: Option<u64>,
    old_disks: BTreeMap<usize, Snapshot>,
    first_welcome: Option<(Term, Bytes)>,
}

impl Storm {
    pub fn overhear(&mut self, from: End, body: &Bytes) {
        self.ambush = self.ambush.map(|messages| messages.saturating_sub(1));
        if let (Host::Master(_), None) = (from.host, &self.first_welcome)
            && let Ok(FromMaster { term, order: Order::Welcome { .. } }) = message::decode(body)
        {
            self.first_welcome = Some((term, body.clone()));
        }
    }
}

impl World {
    pub fn plan_fault(&mut self) -> Verdict {
        if self.storm.is_over || self.scenario.faults.is_empty() {
            return Ok(());
        }
        let gap = self.scenario.fault_gap * self.dice.within(1..200) as u32 / 100;
        self.after(gap, Event::Fault);
        if self.dice.one_in(2) {
            self.storm.ambush.get_or_insert(self.dice.scale(1..256));
            return Ok(());
        }
        self.strike()
    }

    pub fn spring_ambush(&mut self) -> Verdict {
        let is_due = self.storm.ambush.take_if(|messages| *messages == 0).is_some();
        if is_due && !self.storm.is_over { self.strike() } else { Ok(()) }
    }

    pub fn mend_after(&mut self, delay: Duration, repair: Repair) {
        self.storm.mended_at = self.storm.mended_at.max(self.now + delay);
        self.after(delay, Event::Repair(repair));
    }

    fn strike(&mut self) -> Verdict {
        let (fault, lasts) = (self.dice.pick(&self.scenario.faults), self.dice.millis(20..10_000));
        let (node, worker) = (self.dice.pick(&self.scenario.nodes()), self.dice.below(self.folders.len()));
        let (until, disk) = (self.now + lasts, self.folders[worker].disk.clone());
        let master = self.leader.unwrap_or(Host::Master(0));
        self.note(format_args!("FAULT {fault:?} for {lasts:?}, at {node} or else w{worker}"));
        *self.storm.struck.entry(fault).or_default() += 1;
        self.storm.mended_at = self.storm.mended_at.max(until);
        match fault {
            Fault::Kill => self.stop(node, lasts, true),
            Fault::KillMaster => self.leader.into_iter().for_each(|leader| self.stop(leader, lasts, true)),
            Fault::KillTrainer => {
                let trainer = self.dice.pick(&self.scenario.trainers(worker).collect::<Vec<_>>());
                self.stop(trainer, lasts, true);
            }
            Fault::PowerCut => self.cut_power(node, lasts)?,
            Fault::Blackout => {
                for node in self.scenario.nodes() {
                    let down_for = lasts / self.dice.within(1..5) as u32;
                    self.cut_power(node, down_for)?;
                }
            }
            Fault::Pause => self.pause(node, until),
            Fault::Stall => self.any_end(node).into_iter().for_each(|end| self.network.stall(end, until)),
            Fault::Reset => self.reset(node),
            Fault::Partition | Fault::OneWayPartition => {
                self.partition(node, until, fault == Fault::Partition)
            }
            Fault::Split => self.split(lasts),
            Fault::Wipe => self.swap_disk(worker, &Snapshot::default(), lasts)?,
            Fault::OlderDisk => {
                if let Some(old) = self.storm.old_disks.insert(worker, disk.snapshot()) {
                    self.swap_disk(worker, &old, lasts)?;
                }
            }
            Fault::OtherWorkersDisk => {
                let other = self.dice.pick(&self.folders).disk.snapshot();
                self.swap_disk(worker, &other, lasts)?;
            }
            Fault::FlipBytes => self.judge.damage(worker, || {
                for _ in 0..self.dice.scale(1..8) {
                    let file = self.dice.pick(&[File::Data, File::Data, File::Index]);
                    // The index is mostly empty at its end.
                    disk.flip_byte(
                        file,
                        if file == File::Data { self.dice.any() } else { self.dice.scale(1..16_384) },
                    );
                }
            }),
            Fault::FailWrites | Fault::FailSyncs | Fault::FullDisk | Fault::DyingDisk => {
                self.break_disk(worker, fault, lasts)
            }
            Fault::LoseLease => self.expire_lease(),
            Fault::PauseMaster => {
                self.leader.into_iter().for_each(|leader| self.pause(leader, until));
                self.expire_lease();
            }
            Fault::StaleOrder => self.replay_old_order(node),
            Fault::FailSaves => {
                self.registry(master).borrow_mut().saves_fail = true;
                self.mend_after(lasts, Repair::Ledger);
            }
            Fault::LoseRecord | Fault::OlderRecord => {
                self.spoil_record(master, fault == Fault::OlderRecord, lasts)
            }
            Fault::CorpusOutage => {
                self.scenario.corpus.fail_every(self.dice.scale(1..64));
                self.mend_after(lasts, Repair::Corpus);
            }
            Fault::Join | Fault::Leave => {
                let names = vec![Host::Worker(worker).to_string()];
                let (add, remove) = if fault == Fault::Join { (names, vec![]) } else { (vec![], names) };
                // An operator may well turn to a master that no longer leads.
                let any_master = Host::Master(self.dice.below(self.scenario.masters));
                let master = if self.dice.one_in(4) { any_master } else { master };
                let requests = [ToMaster::ChangeMembers { add, remove }, ToMaster::AskStatus];
                self.requests.borrow_mut().extend(requests.map(|request| (master, request)));
                self.wake(Host::Operator, self.now);
            }
        }
        Ok(())
    }

    pub fn repair(&mut self, repair: Repair) -> Verdict {
        self.note(format_args!("REPAIR {repair:?}"));
        match repair {
            Repair::Disk(worker) => {
                let disk = &self.folders[worker].disk;
                disk.fail_writes(false);
                disk.fail_syncs(false);
                disk.set_capacity(None);
                self.judge.disk_mended(worker);
            }
            Repair::DeadDisk(worker) => {
                self.cut_power(Host::Worker(worker), Duration::from_millis(100))?;
                self.judge.disk_mended(worker);
            }
            Repair::Ledger => {
                for registry in &self.registries {
                    registry.borrow_mut().saves_fail = false;
                }
            }
            Repair::ChangeSides(worker) => self.change_sides(worker)?,
            Repair::Corpus => self.scenario.corpus.fail_every(0),
            Repair::StepDown(master) if self.leader != Some(master) => {
                self.stop(master, Duration::ZERO, true)
            }
            Repair::StepDown(_) => {}
        }
        Ok(())
    }

    fn cut_power(&mut self, node: Host, lasts: Duration) -> Verdict {
        let mut verdict = Ok(());
        if let Host::Worker(worker) = node {
            self.folders[worker].disk.crash(self.dice.any());
            verdict = self.judge.lost_power(worker);
            self.scenario.trainers(worker).for_each(|trainer| self.stop(trainer, lasts, false));
        }
        self.stop(node, lasts, false);
        verdict
    }

    pub fn pause(&mut self, node: Host, until: Time) {
        self.processes.entry(node).and_modify(|process| process.paused_until = until);
    }

    fn any_end(&mut self, node: Host) -> Option<End> {
        let ends: Vec<_> = self.processes.get(&node)?.ends.values().copied().collect();
        (!ends.is_empty()).then(|| self.dice.pick(&ends))
    }

    /// Between machines, sometimes only one side is told, and the other finds out when it next sends.
    fn reset(&mut self, node: Host) {
        let Some(end) = self.any_end(node) else { return };
        self.network.lose_in_flight(end);
        self.transmit(end, Packet::Close);
        if matches!(end.peer, Host::Trainer(..)) || self.dice.one_in(2) {
            self.network.lose_in_flight(end.other());
            self.transmit(end.other(), Packet::Close);
        }
    }

    fn partition(&mut self, node: Host, until: Time, both_ways: bool) {
        let (company, outwards) = (self.dice.pick(&[2, 1000]), self.dice.one_in(2));
        let (inside, outside): (Vec<_>, Vec<_>) =
            self.scenario.nodes().into_iter().partition(|&other| other == node || self.dice.one_in(company));
        for (&inner, &outer) in
            inside.iter().flat_map(|inner| outside.iter().map(move |outer| (inner, outer)))
        {
            if both_ways || outwards {
                self.network.cut(inner, outer, until);
            }
            if both_ways || !outwards {
                self.network.cut(outer, inner, until);
            }
        }
    }

    pub fn swap_disk(&mut self, worker: usize, contents: &Snapshot, lasts: Duration) -> Verdict {
        if self.dice.one_in(2) {
            self.cut_power(Host::Worker(worker), lasts)?;
        }
        self.stop(Host::Worker(worker), lasts, true);
        self.folders[worker].disk.restore(contents);
        self.judge.disk_swapped(worker);
        Ok(())
    }

    fn break_disk(&mut self, worker: usize, fault: Fault, lasts: Duration) {
        let disk = &self.folders[worker].disk;
        let taken = disk.file_len(File::Data) + disk.bookkeeping_bytes();
        match fault {
            Fault::FailWrites => disk.fail_writes(true),
            Fault::FailSyncs => disk.fail_syncs(true),
            Fault::FullDisk => disk.set_capacity(Some(taken + self.dice.scale(1..10_000))),
            _ => disk.die_after(self.dice.scale(1..64)),
        }
        self.judge.disk_broke(worker);
        let repair = if fault == Fault::DyingDisk { Repair::DeadDisk(worker) } else { Repair::Disk(worker) };
        self.mend_after(lasts, repair);
    }

    fn replay_old_order(&mut self, node: Host) {
        let (Some((term, welcome)), Some(process)) =
            (&self.storm.first_welcome, self.processes.get_mut(&node))
        else {
            return;
        };
        let end = process.ends.values().find(|end| matches!(end.peer, Host::Master(_)));
        if let Some(&end) = end.filter(|_| *term < self.judge.term_seen_by(node)) {
            process.inbox.push_back((end, Packet::Message(welcome.clone())));
            self.wake(node, self.now);
        }
    }
}
