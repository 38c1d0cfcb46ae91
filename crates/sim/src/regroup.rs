//! Trainers that make a new process group without some machines, and name its members in their requests.

use std::{collections::BTreeSet, time::Duration};

use reshuffle_marks::mark;
use reshuffle_plan::{Membership, SchemeKind};
use reshuffle_wire::control::ToMaster;

use crate::{
    corpus::MemoryCorpus,
    faults::{Fault, Repair},
    judge::{Verdict, ensure},
    network::Host,
    processes::RESTART_AFTER,
    random::Random,
    scenario::{FaultMix, Scenario},
    world::World,
};

/// An outage of this length leaves time to find a new master, and for that to evict a member.
const LONG_OUTAGE: Duration = Duration::from_secs(25);

/// By then a ballot has taken in the workers that have restarted.
const SETTLES_WITHIN: Duration = Duration::from_secs(3);

const NEWCOMER_STARTS_AFTER: Duration = Duration::from_secs(30);

/// The machines that were last left out.
#[derive(Default)]
pub struct Regrouping {
    left_out: Vec<String>,
    /// Nothing stands in the way of their eviction.
    must_be_evicted: bool,
    has_restarted_all: bool,
}

impl Scenario {
    /// Only the trainers' word can evict a member of these jobs in time. A third have no other fault.
    pub fn regroupings(random: &mut Random) -> Self {
        use Fault::*;
        let hosts = random.pick(&[2, 3, 3, 4, 4, 5, 5, 7]);
        let mut scenario = Self::plain(MemoryCorpus::new(vec![100; hosts * 4], u32::MAX), hosts, random);
        let of_workers = [Kill, KillTrainer, Pause, PowerCut, Blackout, Blackout, Wipe, OlderDisk, Reset];
        let others =
            [KillMaster, PauseMaster, Partition, OneWayPartition, Split, Join, Join, Leave, CorpusOutage];
        scenario.faults = vec![Regroup; 2];
        if !random.one_in(3) {
            scenario.faults.extend([&of_workers, &others].map(|kinds| random.pick(kinds)));
            scenario.members -= usize::from(hosts > 3 && random.one_in(2));
        }
        scenario.fault_mix = FaultMix::Random;
        scenario.spec.scheme = random.pick(&SchemeKind::ALL);
        (scenario.masters, scenario.shares_a_ledger) = (random.pick(&[1, 2, 3]), random.one_in(3));
        (scenario.senders, scenario.relays) = (2, 2);
        scenario.fault_gap = random.millis(1000..5000);
        scenario.faults_last = (random.millis(10_000..50_000), 24);
        let mut scenario = match random.below(3) {
            0 => scenario,
            1 => scenario.over_multicast(random),
            _ => scenario.between_peers(random),
        };
        scenario.maybe_start_early(random);
        if random.one_in(3) {
            scenario.add_validation(random);
        }
        scenario
    }

    pub fn late_newcomer(random: &mut Random) -> Self {
        let mut scenario = Self::regroupings(random);
        let last = scenario.workers.len() - 1;
        (scenario.members, scenario.newcomer) = (last, Some(last));
        scenario
    }

    pub fn lateness_of(&self, host: Host) -> Duration {
        if self.newcomer.map(Host::Worker) == Some(host) { NEWCOMER_STARTS_AFTER } else { Duration::ZERO }
    }

    pub fn open_evictions(random: &mut Random) -> Self {
        let mut scenario = Self::regroupings(random);
        for fault in scenario.faults.iter_mut().filter(|fault| **fault == Fault::Regroup) {
            *fault = Fault::RegroupAndRestart;
        }
        scenario
    }
}

impl World {
    /// One or two machines are lost, paused or cut off, or stay well. The others' trainers go on without them: all of
    /// those, or all but one machine's.
    pub fn regroup(&mut self, short_outage: Duration) -> Verdict {
        let roster = self.launcher.borrow().roster.clone();
        let mut victims = BTreeSet::from([self.random.below(self.folders.len())]);
        victims.extend(self.random.one_in(4).then(|| self.random.below(self.folders.len())));
        let newcomer = self.scenario.newcomer.filter(|_| self.now < Self::BEGINS_AT + NEWCOMER_STARTS_AFTER);
        let victims = newcomer.map_or(victims, |it| BTreeSet::from([it]));
        let left_out = Vec::from_iter(victims.iter().map(|&it| Host::Worker(it).to_string()));
        if newcomer.is_some() && !roster.contains(&left_out[0]) {
            self.add_members(left_out);
            return Ok(());
        }
        let group = Membership::new(roster.names().iter().filter(|name| !left_out.contains(name)));
        let Some(group) = group.ok().filter(|it| *it != roster && self.injection.regrouping.is_none()) else {
            return Ok(());
        };
        let (is_long, stays_well) = (!self.random.one_in(3), self.random.one_in(6));
        let lasts = if is_long { LONG_OUTAGE } else { short_outage };
        for &victim in victims.iter().filter(|_| !stays_well) {
            self.lose(Host::Worker(victim), lasts)?;
        }
        if let Some(leader) = self.leader.filter(|_| self.scenario.masters > 1 && self.random.one_in(3)) {
            self.lose(leader, lasts)?;
        }
        // Workers that have all restarted are no warm quorum.
        let survivors_restart = self.random.one_in(5);
        for survivor in (0..self.folders.len()).filter(|it| survivors_restart && !victims.contains(it)) {
            self.stop(Host::Worker(survivor), RESTART_AFTER, true);
        }
        let mut named_by = BTreeSet::from_iter(group.names().iter().cloned());
        let is_unanimous = !self.random.one_in(5);
        if !is_unanimous {
            named_by.remove(&self.random.pick(group.names()));
        }
        mark!("trainers leave out a machine that is well", stays_well && is_unanimous);
        mark!("one machine's trainers still count on a lost one", !stays_well && !is_unanimous && is_long);
        mark!(
            "trainers leave out a member that has yet to start",
            newcomer.is_some() && is_unanimous && is_long
        );
        self.note(format_args!("the trainers of {named_by:?} go on without {left_out:?} for {lasts:?}"));

        let mut launcher = self.launcher.borrow_mut();
        let is_calm = self.scenario.faults.iter().all(|fault| *fault == Fault::Regroup)
            && self.scenario.bad_peer.is_none()
            && newcomer.is_none()
            && self.now >= self.injection.regrouped_at + SETTLES_WITHIN
            && launcher.release.as_ref().is_some_and(|release| release.members == roster)
            && roster.count() as usize == self.folders.len();
        let has_majority = 2 * group.count() > roster.count();
        let must_be_evicted =
            is_calm && has_majority && is_long && is_unanimous && !stays_well && !survivors_restart;
        launcher.regroup(group, named_by, self.random.one_in(2));
        drop(launcher);
        self.injection.regrouping = Some(Regrouping { left_out, must_be_evicted, has_restarted_all: false });
        self.repair_after(lasts, Repair::Regrouping);
        Ok(())
    }

    /// Once in a regrouping, as soon as a ledger has saved the proposal to evict.
    pub fn restart_all_if_evicting(&mut self) {
        let is_aimed_at_it =
            self.scenario.faults.contains(&Fault::RegroupAndRestart) && !self.injection.is_over;
        let regrouping = self.injection.regrouping.as_mut();
        let Some(regrouping) = regrouping.filter(|it| is_aimed_at_it && !it.has_restarted_all) else {
            return;
        };
        let mut records = self.ledger_stores.iter().filter_map(|store| store.saved.as_ref()?.holder.record());
        if records.any(|it| !it.is_committed && it.payload.roster.is_evicted(&regrouping.left_out[0])) {
            mark!("masters and workers restart during an early eviction");
            regrouping.has_restarted_all = true;
            self.repair_after(Duration::ZERO, Repair::RestartAll);
        }
    }

    pub fn restart_masters_and_survivors(&mut self) {
        let left_out = self.injection.regrouping.as_ref().map_or(Vec::new(), |it| it.left_out.clone());
        let survivors =
            (0..self.folders.len()).map(Host::Worker).filter(|it| !left_out.contains(&it.to_string()));
        for host in (0..self.scenario.masters).map(Host::Master).chain(survivors) {
            self.stop(host, RESTART_AFTER, true);
        }
    }

    fn lose(&mut self, host: Host, lasts: Duration) -> Verdict {
        let until = self.now + lasts;
        match self.random.below(4) {
            0 => return self.cut_power(host, lasts),
            1 => self.stop(host, lasts, true),
            2 if matches!(host, Host::Worker(_)) => self.pause(host, until),
            _ => self.scenario.nodes().into_iter().for_each(|other| {
                self.network.cut(host, other, until);
                self.network.cut(other, host, until);
            }),
        }
        Ok(())
    }

    /// The machines are back, and are added again, as a launch would do.
    pub fn end_regrouping(&mut self) -> Verdict {
        let Regrouping { left_out, must_be_evicted, .. } =
            self.injection.regrouping.take().unwrap_or_default();
        self.injection.regrouped_at = self.now;
        let still_waits = self.launcher.borrow_mut().group.take().is_some();
        ensure!(
            !(must_be_evicted && still_waits),
            "eviction: all trainers have gone on without {left_out:?}, and the job has not"
        );
        self.add_members(left_out);
        Ok(())
    }

    fn add_members(&mut self, names: Vec<String>) {
        for master in (0..self.scenario.masters).map(Host::Master) {
            self.request(
                master,
                ToMaster::ChangeMembers { add: names.clone(), remove: Vec::new(), force: false },
            );
        }
    }
}
