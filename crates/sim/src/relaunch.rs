//! Launches, as by `reshuffle run`: some of the machines start anew, and the others run on for a while.
//!
//! Every node dials every master, so only the launches' ids keep the old and the new apart.

use std::time::Duration;

use reshuffle_plan::Membership;
use reshuffle_store::Snapshot;

use crate::{faults::Repair, judge::Verdict, network::Host, world::World};

const RESTART_AFTER: Duration = Duration::from_millis(100);

impl World {
    /// Launches on any of the workers' machines and any of the masters'. Some of them are new, or all.
    pub fn launch(&mut self, others_run_for: Duration) -> Verdict {
        let (workers, masters) = (self.some_of(self.folders.len()), self.some_of(self.scenario.masters));
        let names = workers.iter().map(|&worker| Host::Worker(worker).to_string());
        let members = Membership::new(names).expect("there is at least one");
        self.note(format_args!("LAUNCH on {:?} with masters {masters:?}", members.names()));
        self.scenario.launches.members.push(members);
        self.scenario.draw_mixes_of_the_launch(&mut self.random);

        let odds_of_new = self.random.pick(&[1, 3, 1000, 1000]);
        for worker in workers {
            let down_for = self.random.millis(20..5000);
            if self.random.one_in(odds_of_new) {
                self.swap_disk(worker, &Snapshot::default(), down_for)?;
            }
            self.join_latest_launch(Host::Worker(worker), down_for);
        }
        for master in masters.into_iter().map(Host::Master) {
            let down_for = self.random.millis(20..2000);
            if !self.scenario.shares_a_ledger && self.random.one_in(odds_of_new.min(2)) {
                self.lose_record(master, false, down_for);
            }
            self.join_latest_launch(master, down_for);
        }
        let launches = &self.scenario.launches;
        self.judge.launched(launches.latest(), launches.schedules.get(&launches.latest()));
        // Time enough for the old side to evict the new, and go on to later releases.
        let others_run_for = 2 * others_run_for;
        self.scenario.launches.stale_until = self.now + others_run_for;
        self.repair_after(others_run_for, Repair::StaleLaunches);
        Ok(())
    }

    /// The machines that were left out come back, with what their disks hold, as standbys and as non-members.
    pub fn end_stale_launches(&mut self) {
        if self.now < self.scenario.launches.stale_until {
            return;
        }
        for node in self.scenario.nodes() {
            if self.scenario.launches.is_stale(node) {
                self.join_latest_launch(node, RESTART_AFTER);
            }
        }
    }

    fn join_latest_launch(&mut self, node: Host, down_for: Duration) {
        let launches = &mut self.scenario.launches;
        launches.of.insert(node, launches.latest());
        self.stop(node, down_for, true);
        if let Host::Worker(worker) = node {
            for trainer in self.scenario.trainers(worker) {
                self.stop(trainer, down_for, true);
            }
        }
    }

    /// At least one of the numbers below `count`.
    fn some_of(&mut self, count: usize) -> Vec<usize> {
        let (certain, odds) = (self.random.below(count), self.random.pick(&[1, 2, 2, 3]));
        (0..count).filter(|&number| number == certain || self.random.one_in(odds)).collect()
    }
}
