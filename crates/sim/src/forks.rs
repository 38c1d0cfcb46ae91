//! Faults that go past the fault model's limits in one step, so that the history forks. Single faults seldom add up to that.

use std::time::Duration;

use crate::{faults::Repair, judge::Verdict, network::Host, world::World};

impl World {
    pub fn split_by_force(&mut self, extra: Duration) {
        if self.now < self.injection.forced_split_until {
            return;
        }
        let (lasts, nodes) = (self.random.millis(2000..9000) + extra, self.scenario.nodes());
        // The sides are given time to meet again before the next.
        self.injection.forced_split_until = self.now + lasts + self.random.millis(20..4000);
        self.injection.repaired_at = self.injection.repaired_at.max(self.now + lasts);
        let (one, other): (Vec<_>, Vec<_>) = nodes.into_iter().partition(|node| match node {
            Host::Master(number) | Host::Sender(number) | Host::Relay(number) => number % 2 == 0,
            _ => self.random.one_in(2),
        });
        for (&a, &b) in one.iter().flat_map(|a| other.iter().map(move |b| (a, b))) {
            self.network.cut(a, b, self.now + lasts);
            self.network.cut(b, a, self.now + lasts);
        }
        for _ in 0..self.random.within(1..6) {
            let (master, percent) = (self.random.below(self.scenario.masters), self.random.within(20..100));
            self.repair_after(lasts * percent as u32 / 100, Repair::Force(Host::Master(master)));
        }
    }

    /// Each holder is wiped, put back, stopped for longer than those, or left alone.
    pub fn make_many_forget(&mut self) -> Verdict {
        for node in self.scenario.nodes() {
            let (fate, down_for) = (self.random.below(7), self.random.millis(20..1000));
            let old_disk = match node {
                Host::Worker(worker) => {
                    self.injection.old_disks.insert(worker, self.folders[worker].disk.snapshot())
                }
                _ => None,
            };
            match (node, fate) {
                (Host::Master(_), 0..5) => {
                    // etcd loses its leader's lease with the record.
                    let leader = self.leader.filter(|_| self.scenario.shares_a_ledger);
                    self.lose_record(leader.unwrap_or(node), fate > 1, down_for)
                }
                (Host::Worker(worker), 0..5) => {
                    self.swap_disk(worker, &old_disk.filter(|_| fate > 1).unwrap_or_default(), down_for)?
                }
                (Host::Master(_) | Host::Worker(_), 5) => self.stop(node, 10 * down_for, true),
                _ => {}
            }
        }
        Ok(())
    }
}
