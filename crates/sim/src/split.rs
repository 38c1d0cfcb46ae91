//! A partition that outlasts `--evict-after`, with masters on both sides and workers that change sides.

use std::time::Duration;

use reshuffle_store::Snapshot;

use crate::{
    faults::{Repair, Split},
    judge::Verdict,
    network::Host,
    world::World,
};

/// Jobs that evict at all do so sooner than this.
const LONGEST_EVICTION: Duration = Duration::from_secs(6);
const FINDING_A_MASTER: Duration = Duration::from_secs(5);

impl World {
    pub fn split(&mut self, extra: Duration) {
        if self.now < self.injection.split.until {
            return;
        }
        // Time enough for each side in turn to find its master, evict the other, and release.
        let lasts = 2 * (FINDING_A_MASTER + self.scenario.evict_after.min(LONGEST_EVICTION)) + extra;
        // Nodes of one role take turns, so that each side is likely to have all that a job needs.
        let first_side = self.random.one_in(2);
        let side = |node| match node {
            Host::Master(number) | Host::Sender(number) | Host::Relay(number) => number % 2 == 0,
            Host::Worker(number) => (number % 2 == 0) == first_side,
            Host::Trainer(..) | Host::Operator | Host::Impostor(_) => unreachable!("{node} is no node"),
        };
        self.injection.split = Split {
            until: self.now + lasts,
            sides: self.scenario.nodes().into_iter().map(|node| (node, side(node))).collect(),
            old_disks: self.folders.iter().map(|folder| folder.disk.snapshot()).collect(),
        };
        self.injection.repaired_at = self.injection.repaired_at.max(self.now + lasts);
        for node in self.scenario.nodes() {
            self.cut_off_from_other_side(node);
        }
        for _ in 0..self.random.below(4) {
            let (worker, percent) = (self.random.below(self.folders.len()), self.random.within(1..70));
            self.repair_after(lasts * percent as u32 / 100, Repair::ChangeSides(worker));
        }
    }

    /// The worker turns up on the other side: as it is, wiped, or with the disk that it had before the split.
    pub fn change_sides(&mut self, worker: usize) -> Verdict {
        let node = Host::Worker(worker);
        self.injection.split.sides.entry(node).and_modify(|side| *side = !*side);
        self.cut_off_from_other_side(node);
        let disk = match self.random.below(3) {
            0 => return Ok(()),
            1 => Snapshot::default(),
            _ => self.injection.split.old_disks[worker].clone(),
        };
        self.swap_disk(worker, &disk, Duration::from_millis(100))
    }

    fn cut_off_from_other_side(&mut self, node: Host) {
        let Split { until, sides, .. } = &self.injection.split;
        for (&other, side) in sides {
            let until = if *side == sides[&node] { self.now } else { *until };
            self.network.cut(node, other, until);
            self.network.cut(other, node, until);
        }
    }
}
