//! Injecting faults into the world, and ending them.

use std::time::Duration;

use reshuffle_node::Time;
use reshuffle_store::{File, Snapshot};
use reshuffle_wire::{
    control::{FromMaster, Order, ToMaster},
    message,
};

use crate::{
    faults::{Fault, Repair},
    judge::Verdict,
    network::{End, Host, Packet},
    world::{Event, World},
};

/// Time enough for workers to find another master, and for that to evict one of them and release an epoch.
const UNHEARD_FOR: Duration = Duration::from_secs(20);
const STALL: Duration = Duration::from_secs(2);

impl World {
    pub fn plan_fault(&mut self) -> Verdict {
        if self.injection.is_over || self.scenario.faults.is_empty() {
            return Ok(());
        }
        let gap = self.scenario.fault_gap * self.random.within(1..200) as u32 / 100;
        self.after(gap, Event::Fault);
        if self.random.one_in(2) {
            self.injection.messages_until_fault.get_or_insert(self.random.scale(1..256));
            return Ok(());
        }
        self.inject()
    }

    pub fn inject_if_due(&mut self) -> Verdict {
        let is_due = self.injection.messages_until_fault.take_if(|messages| *messages == 0).is_some();
        if is_due && !self.injection.is_over { self.inject() } else { Ok(()) }
    }

    pub fn repair_after(&mut self, delay: Duration, repair: Repair) {
        self.injection.repaired_at = self.injection.repaired_at.max(self.now + delay);
        self.after(delay, Event::Repair(repair));
    }

    fn inject(&mut self) -> Verdict {
        if self.scenario.has_one_loss && (self.releases() < 2 || self.injection.loss.is_some()) {
            return Ok(());
        }
        let (fault, lasts) = (self.random.pick(&self.scenario.faults), self.random.millis(20..10_000));
        let (node, worker) =
            (self.random.pick(&self.scenario.nodes()), self.random.below(self.folders.len()));
        let (until, disk) = (self.now + lasts, self.folders[worker].disk.clone());
        let master = self.leader.unwrap_or(Host::Master(0));
        let any_master = Host::Master(self.random.below(self.scenario.masters));
        let ledger =
            if !self.scenario.shares_a_ledger && self.random.one_in(4) { any_master } else { master };
        self.note(format_args!("FAULT {fault:?} for {lasts:?}, at {node} or else w{worker}"));
        *self.injection.counts.entry(fault).or_default() += 1;
        self.injection.loss = self.launcher.borrow().release.as_ref().map(|release| (worker, release.epoch));
        self.injection.repaired_at = self.injection.repaired_at.max(until);
        self.judge.waits.calm_at = self.injection.repaired_at;
        reshuffle_marks::mark!("a relay is killed", fault == Fault::Kill && matches!(node, Host::Relay(_)));
        match fault {
            Fault::Kill => self.stop(node, lasts, true),
            Fault::KillMaster => {
                if let Some(leader) = self.leader {
                    self.stop(leader, lasts, true);
                }
            }
            Fault::KillTrainer => {
                let trainer = self.random.pick(&self.scenario.trainers(worker).collect::<Vec<_>>());
                self.stop(trainer, lasts, true);
            }
            Fault::PowerCut => self.cut_power(node, lasts)?,
            Fault::Blackout => self.black_out(lasts)?,
            Fault::Upgrade => self.upgrade(lasts)?,
            Fault::Pause => self.pause(node, until),
            Fault::Stall => {
                if let Some(end) = self.any_end(node) {
                    self.network.stall(end, until);
                }
            }
            Fault::Reset => self.reset(node),
            Fault::Partition | Fault::OneWayPartition => {
                self.partition(node, until, fault == Fault::Partition)
            }
            Fault::Split => self.split(lasts),
            Fault::Wipe => self.swap_disk(worker, &Snapshot::default(), lasts)?,
            Fault::OlderDisk => {
                if let Some(old) = self.injection.old_disks.insert(worker, disk.snapshot()) {
                    self.swap_disk(worker, &old, lasts)?;
                }
            }
            Fault::OtherWorkersDisk => {
                let other = self.random.pick(&self.folders).disk.snapshot();
                self.swap_disk(worker, &other, lasts)?;
            }
            Fault::ChangeCorpus => self.change_corpus(master),
            Fault::TakeDown => self.take_down(),
            Fault::ManifestOutage => self.cut_off_the_manifest(lasts),
            Fault::WrongXors => self.make_xors_wrong(worker, lasts)?,
            Fault::FlipBytes => {
                for _ in 0..self.random.scale(1..8) {
                    let file = self.random.pick(&[File::Data, File::Data, File::Index]);
                    // The index is mostly empty at its end.
                    let at =
                        if file == File::Data { self.random.any() } else { self.random.scale(1..16_384) };
                    // One at a time, since a failed sync may keep the first of two flips that cancel out.
                    self.judge.damage(worker, || disk.flip_byte(file, at));
                }
            }
            Fault::FailWrites | Fault::FailSyncs | Fault::FullDisk | Fault::DyingDisk => {
                self.break_disk(worker, fault, lasts)
            }
            Fault::LoseLease => self.expire_lease(),
            Fault::PauseMaster => {
                if let Some(leader) = self.leader {
                    self.pause(leader, until);
                }
                self.expire_lease();
            }
            Fault::StaleOrder => self.replay_old_order(node),
            Fault::FailSaves => self.ledger_store(ledger).fails_until = until,
            Fault::HangSaves => self.ledger_store(ledger).hangs_until = until,
            Fault::LoseRecord | Fault::OlderRecord => {
                self.lose_record(ledger, fault == Fault::OlderRecord, lasts)
            }
            Fault::LoseEverything => self.lose_everything(lasts / 4)?,
            Fault::Force => self.force(any_master),
            Fault::ForcedSplit => self.split_by_force(lasts),
            Fault::Amnesia => self.make_many_forget()?,
            Fault::Breakdown => self.break_down(lasts),
            Fault::Regroup | Fault::RegroupAndRestart => self.regroup(lasts)?,
            Fault::CorpusOutage => {
                self.scenario.corpus.fail_every(self.random.scale(1..64));
                self.repair_after(lasts, Repair::Corpus);
            }
            Fault::UnheardRelease => self.injection.awaits_release = true,
            Fault::Replace => self.replace_most_workers(lasts)?,
            Fault::WakeReplaced => self.wake_replaced_workers(until),
            Fault::Forgery => self.forge_record(until),
            Fault::Launch => self.launch(lasts)?,
            Fault::Join | Fault::Leave => {
                let names = vec![Host::Worker(worker).to_string()];
                let (add, remove) = if fault == Fault::Join { (names, vec![]) } else { (vec![], names) };
                // An operator may well turn to a master that no longer leads.
                let master = if self.random.one_in(4) { any_master } else { master };
                self.request(master, ToMaster::ChangeMembers { add, remove, force: false });
                self.request(master, ToMaster::AskStatus);
            }
        }
        Ok(())
    }

    pub fn repair(&mut self, repair: Repair) -> Verdict {
        self.note(format_args!("REPAIR {repair:?}"));
        match repair {
            Repair::Disk(worker) => {
                let disk = &self.folders[worker].disk;
                disk.fail_reads(false);
                disk.fail_writes(false);
                disk.fail_syncs(false);
                disk.set_capacity(None);
                self.judge.disk_repaired(worker);
            }
            Repair::DeadDisk(worker) => {
                self.cut_power(Host::Worker(worker), Duration::from_millis(100))?;
                self.judge.disk_repaired(worker);
            }
            Repair::Impostor(host) => self.stop(host, Duration::ZERO, true),
            Repair::ChangeSides(worker) => self.change_sides(worker)?,
            Repair::StaleLaunches => self.end_stale_launches(),
            Repair::Force(master) => self.force(master),
            Repair::Regrouping => self.end_regrouping()?,
            Repair::RestartAll => self.restart_masters_and_survivors(),
            Repair::Corpus => self.scenario.corpus.fail_every(0),
            Repair::StepDown(master) if self.leader != Some(master) => {
                self.stop(master, Duration::ZERO, true)
            }
            Repair::StepDown(_) => {}
        }
        Ok(())
    }

    /// A worker is paused too, so that the next master has reason to release something else.
    pub fn cut_off_if_releasing(&mut self, from: End, body: &[u8]) {
        let (Host::Master(_), Host::Worker(_)) = (from.host, from.peer) else { return };
        let Ok(FromMaster { order: Order::Direct(_), .. }) = message::decode(body) else { return };
        let serial = self.judge.last_directed(from.host).map_or(0, |(_, state)| state.serial());
        if serial <= self.injection.last_release {
            return;
        }
        self.injection.last_release = serial;
        if !std::mem::take(&mut self.injection.awaits_release) || self.injection.is_over {
            return;
        }
        let until = self.now + UNHEARD_FOR;
        self.note(format_args!("{} is cut off as it makes release {serial}", from.host));
        self.injection.repaired_at = self.injection.repaired_at.max(until);
        for node in self.scenario.nodes() {
            self.network.cut(from.host, node, until);
            self.network.cut(node, from.host, until);
        }
        self.pause(from.peer, until);
    }

    pub fn black_out(&mut self, lasts: Duration) -> Verdict {
        self.scenario.nodes().into_iter().try_for_each(|node| {
            let down_for = lasts / self.random.within(1..5) as u32;
            self.cut_power(node, down_for)
        })
    }

    fn lose_everything(&mut self, lasts: Duration) -> Verdict {
        for master in (0..self.scenario.masters).map(Host::Master) {
            if !self.random.one_in(8) {
                self.lose_record(master, false, lasts);
            }
        }
        self.has_given_init = false;
        (0..self.folders.len()).try_for_each(|worker| {
            self.injection.old_disks.insert(worker, self.folders[worker].disk.snapshot());
            self.swap_disk(worker, &Snapshot::default(), lasts)
        })
    }

    /// Unlike a fault, this goes on to the end of the run.
    pub fn stall(&mut self, worker: Host) {
        let until = self.now + STALL;
        self.processes.entry(worker).and_modify(|it| it.paused_until = it.paused_until.max(until));
        let runs_for = Duration::from_millis(self.random.within(7000..13_000));
        self.after(STALL + runs_for, Event::Stall(worker));
    }

    pub fn cut_power(&mut self, node: Host, lasts: Duration) -> Verdict {
        let mut verdict = Ok(());
        if let Host::Worker(worker) = node {
            self.folders[worker].disk.crash(self.random.any());
            verdict = self.judge.lost_power(worker);
            for trainer in self.scenario.trainers(worker) {
                self.stop(trainer, lasts, false);
            }
        }
        self.stop(node, lasts, false);
        verdict
    }

    pub fn pause(&mut self, node: Host, until: Time) {
        self.processes.entry(node).and_modify(|process| process.paused_until = until);
    }

    pub fn resume(&mut self, host: Host) {
        self.pause(host, self.now);
        self.wake(host, self.now);
    }

    fn any_end(&mut self, node: Host) -> Option<End> {
        let ends: Vec<_> = self.processes.get(&node)?.ends.values().copied().collect();
        (!ends.is_empty()).then(|| self.random.pick(&ends))
    }

    /// Between machines, sometimes only one side is told, and the other finds out when it next sends.
    fn reset(&mut self, node: Host) {
        let Some(end) = self.any_end(node) else { return };
        self.network.lose_in_flight(end);
        self.transmit(end, Packet::Close);
        if matches!(end.peer, Host::Trainer(..)) || self.random.one_in(2) {
            self.network.lose_in_flight(end.other());
            self.transmit(end.other(), Packet::Close);
        }
    }

    fn partition(&mut self, node: Host, until: Time, both_ways: bool) {
        let (company, outwards) = (self.random.pick(&[2, 1000]), self.random.one_in(2));
        let (inside, outside): (Vec<_>, Vec<_>) = self
            .scenario
            .nodes()
            .into_iter()
            .partition(|&other| other == node || self.random.one_in(company));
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
        if self.random.one_in(2) {
            self.cut_power(Host::Worker(worker), lasts)?;
        }
        self.swap_disk_under_trainers(worker, contents, lasts);
        Ok(())
    }

    /// The machine keeps its power, so its trainers live on.
    pub fn swap_disk_under_trainers(&mut self, worker: usize, contents: &Snapshot, lasts: Duration) {
        self.stop(Host::Worker(worker), lasts, true);
        self.folders[worker].disk.restore(contents);
        self.judge.disk_swapped(worker);
    }

    pub fn break_disk(&mut self, worker: usize, fault: Fault, lasts: Duration) {
        let disk = &self.folders[worker].disk;
        let taken = disk.file_len(File::Data) + disk.bookkeeping_bytes();
        match fault {
            Fault::FailWrites => {
                disk.fail_writes(true);
                disk.fail_reads(lasts.subsec_micros().is_multiple_of(2));
            }
            Fault::FailSyncs => disk.fail_syncs(true),
            Fault::FullDisk => disk.set_capacity(Some(taken + self.random.scale(1..10_000))),
            _ => disk.die_after(self.random.scale(1..64)),
        }
        self.judge.disk_broke(worker);
        let repair = if fault == Fault::DyingDisk { Repair::DeadDisk(worker) } else { Repair::Disk(worker) };
        self.repair_after(lasts, repair);
    }

    fn replay_old_order(&mut self, node: Host) {
        let (Some((term, welcome)), Some(process)) =
            (&self.injection.first_welcome, self.processes.get_mut(&node))
        else {
            return;
        };
        let end = process
            .ends
            .values()
            .find(|end| matches!(end.peer, Host::Master(_)) && !matches!(node, Host::Master(_)));
        if let Some(&end) = end.filter(|_| *term < self.judge.term_seen_by(node)) {
            process.inbox.push_back((end, Packet::Message(welcome.clone())));
            self.wake(node, self.now);
        }
    }
}
