//! Workers that answer their master but can do no work, for long enough that their machines may be told to leave.

use std::{collections::BTreeSet, time::Duration};

use reshuffle_marks::mark;
use reshuffle_node::Time;

use crate::{
    faults::{Fault, Repair},
    judge::{Verdict, ensure},
    network::Host,
    random::Random,
    scenario::Scenario,
    world::World,
};

const OUTAGE: Duration = Duration::from_secs(90);
/// No machine is told to leave sooner.
const LEAVE_AFTER: Duration = Duration::from_secs(50);
/// A worker takes some seconds to find that it is well again, and the master to hear of that.
const NOTICES_A_REPAIR_WITHIN: Duration = Duration::from_secs(15);

/// The present or last breakdown.
#[derive(Default)]
pub struct Breakdown {
    began: Time,
    ends: Time,
    /// The broken workers, if the job could do without them.
    dispensable: BTreeSet<String>,
    /// The subset of them that must yet be told to leave.
    untold: BTreeSet<String>,
}

impl Scenario {
    /// As [`Self::regroupings`], with breakdowns in place of new process groups.
    pub fn breakdowns(random: &mut Random) -> Self {
        let mut scenario = Self::regroupings(random);
        for fault in scenario.faults.iter_mut().filter(|fault| **fault == Fault::Regroup) {
            *fault = Fault::Breakdown;
        }
        // With other members, other workers would be dispensable.
        scenario.faults.retain(|fault| !matches!(fault, Fault::Join | Fault::Leave));
        (scenario.members, scenario.bad_peer) = (scenario.workers.len(), None);
        scenario
    }
}

impl World {
    /// Some workers cannot write, or reach only the masters. Or else the corpus cannot be read.
    pub fn break_down(&mut self, short_outage: Duration) {
        if self.now < self.injection.breakdown.ends + NOTICES_A_REPAIR_WITHIN {
            return;
        }
        let workers = self.folders.len();
        let count = self.random.pick(&[0, 1, 1, 1, 1, 2, workers.div_ceil(2)]);
        let victims = BTreeSet::from_iter((0..workers).cycle().skip(self.random.below(workers)).take(count));
        let lasts = if self.random.one_in(4) { 4 * short_outage } else { OUTAGE };
        let (ends, is_blind) = (self.now + lasts, self.random.one_in(2));
        self.note(format_args!("workers {victims:?} break down for {lasts:?}; blind: {is_blind}"));
        self.injection.repaired_at = self.injection.repaired_at.max(ends);
        self.judge.waits.calm_at = self.injection.repaired_at;
        if victims.is_empty() {
            self.scenario.corpus.fail_every(1);
            self.repair_after(lasts, Repair::Corpus);
        }
        for &victim in &victims {
            if !is_blind {
                self.break_disk(victim, Fault::FailWrites, lasts);
                continue;
            }
            for other in self.scenario.nodes().into_iter().filter(|it| !matches!(it, Host::Master(_))) {
                self.network.wall_off(Host::Worker(victim), other, ends);
            }
        }
        let is_minority = 2 * victims.len() < workers;
        mark!("half of the workers or more break down", !is_minority && lasts == OUTAGE);
        let names = victims.iter().filter(|_| is_minority).map(|&it| Host::Worker(it).to_string());
        let dispensable = BTreeSet::from_iter(names);
        // A blind worker may go on for as long as its disk happens to hold what it needs.
        let is_certain = self.scenario.faults.iter().all(|fault| *fault == Fault::Breakdown)
            && self.launcher.borrow().release.is_some()
            && lasts == OUTAGE
            && !is_blind;
        let untold = if is_certain { dispensable.clone() } else { BTreeSet::new() };
        self.injection.breakdown = Breakdown { began: self.now, ends, dispensable, untold };
    }

    /// Trainers that rest hold nobody up, so they go on until the breakdown is over.
    pub fn outlast_the_breakdown(&mut self) -> Verdict {
        self.run_until(self.injection.breakdown.ends, |_| false).map(drop)
    }

    pub fn check_who_should_leave(&mut self) -> Verdict {
        if !self.scenario.faults.contains(&Fault::Breakdown) {
            return Ok(());
        }
        let workers = self.statuses().flat_map(|(_, status)| status.workers);
        let told = Vec::from_iter(workers.filter(|it| it.should_leave.is_some()).map(|it| it.name));
        ensure!(
            2 * BTreeSet::from_iter(&told).len() < self.folders.len(),
            "breakdown: {told:?} are told to leave, and the rest are no majority"
        );
        let Breakdown { began, ends, dispensable, untold } = &mut self.injection.breakdown;
        for name in told {
            let has_lasted = self.now.min(*ends + NOTICES_A_REPAIR_WITHIN) >= *began + LEAVE_AFTER;
            ensure!(
                dispensable.contains(&name) && has_lasted,
                "breakdown: {name} is told to leave, {:?} after {dispensable:?} broke down and could be spared",
                self.now - *began
            );
            mark!("a broken machine is told to leave");
            untold.remove(&name);
        }
        ensure!(untold.is_empty() || self.now < *ends, "breakdown: {untold:?} were never told to leave");
        Ok(())
    }
}
