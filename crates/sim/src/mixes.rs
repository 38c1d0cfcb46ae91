//! Jobs with `--mix`. Each launch of one may bring other later mixes, also for epochs that have been released.

use std::sync::Arc;

use reshuffle_marks::mark;
use reshuffle_plan::{
    JobSpec, SchemeKind,
    grid::{Mix, Schedule, Source, Weight},
};

use crate::{
    faults::Fault,
    network::Host,
    random::Random,
    readers::FIRST_READERS_SEED,
    scenario::{FaultMix, Scenario},
};

/// This seed plus one without readers is that job with mixes. A third have rounds, and a third drop samples.
pub const FIRST_MIXES_SEED: u64 = 6 * FIRST_READERS_SEED;

const SHARES: [&str; 6] = ["0", "0", "0.3", "1", "2.5", "7"];

impl Scenario {
    pub(crate) fn add_mixes(&mut self, random: &mut Random) {
        self.corpus = Arc::new(self.corpus.in_sources(random.within(1..4).min(self.spec.sizes.samples())));
        (self.spec.sizes, self.spec.scheme) = (self.corpus.sizes(), SchemeKind::Uncoded);
        let source = |(number, &samples): (usize, &u64)| Source {
            name: format!("source{number}"),
            samples,
            weight: Weight::ONE,
            added_at: None,
        };
        self.grid().sources = self.corpus.sources().iter().enumerate().map(source).collect();
        let pass_rows = self.spec.sizes.samples().div_ceil(self.grid().readers.into());
        // From a short epoch to two passes, with a row for each source.
        let steps = (pass_rows * random.pick(&[1, 2, 3, 8, 16]) / 8).max(self.corpus.sources().len() as u64);
        let mut mixes = vec![self.draw_mix(steps, 0, random)];
        for _ in 0..random.below(4) {
            self.plan_a_mix(steps, &mut mixes, random);
        }
        self.grid().schedule = Some(Schedule::new(steps, mixes).expect("each mix has been tried"));
        self.scale_disks_and_links(
            self.most_epoch_bytes(steps).div_ceil(self.spec.sizes.bytes().max(1)).max(1),
        );
        if random.one_in(3) {
            self.add_rounds(random);
        }
        if self.fault_mix == FaultMix::Random && self.long_pass.is_none() && random.one_in(3) {
            self.faults.push(Fault::ChangeCorpus);
        }
    }

    /// Under any mix that a launch may bring.
    fn most_epoch_bytes(&self, steps: u64) -> u64 {
        let grid = self.spec.grid.as_ref().expect("the job has readers");
        let sources = grid.sources_of(&self.spec.sizes).into_iter();
        sources
            .map(|(it, ids)| self.spec.sizes.estimate_range(ids) * steps / grid.rows_of(&it))
            .max()
            .unwrap_or(0)
    }

    fn draw_mix(&self, steps: u64, epoch: u64, random: &mut Random) -> Mix {
        let mut alone = self.spec.clone();
        loop {
            let share = |number| format!("source{number}={}", random.pick(&SHARES));
            let shares = Vec::from_iter((0..self.corpus.sources().len()).map(share)).join(",");
            let schedule = shares.parse().and_then(|mix| Schedule::new(steps, vec![mix])).ok();
            alone.grid.as_mut().expect("the job has readers").schedule = schedule;
            if alone.schedule().is_some() && alone.is_valid() {
                return format!("{shares}@{epoch}ep").parse().expect("that is a mix");
            }
        }
    }

    /// Adds one, or replaces the one at its epoch.
    fn plan_a_mix(&self, steps: u64, mixes: &mut Vec<Mix>, random: &mut Random) {
        let epoch = self.first_epoch + random.within(1..8);
        mixes.retain(|mix| mix.first_epoch() != epoch);
        mixes.push(self.draw_mix(steps, epoch, random));
    }

    /// Draws the mixes of the latest launch, from those of the one before.
    pub(crate) fn draw_mixes_of_the_launch(&mut self, random: &mut Random) {
        let Some(last) = self.launches.schedules.values().next_back().or(self.spec.schedule()) else {
            return;
        };
        let (steps, mut mixes) =
            (last.steps().into(), Vec::from_iter(last.mixes().iter().map(|it| it.0.clone())));
        match random.below(4) {
            0 => {}
            1 => mixes.truncate(1 + random.below(mixes.len())),
            _ => self.plan_a_mix(steps, &mut mixes, random),
        }
        let schedule = Schedule::new(steps, mixes).expect("each mix has been tried");
        mark!("a launch brings other mixes", !schedule.means_the_same_as(last));
        self.launches.schedules.insert(self.launches.latest(), schedule);
    }

    /// The settings on this master's line.
    pub(crate) fn spec_for(&self, master: Host) -> JobSpec {
        let mut spec = self.spec.clone();
        let own = self.launches.id_of(master).and_then(|launch| self.launches.schedules.get(&launch));
        if let Some((grid, schedule)) = spec.grid.as_mut().zip(own) {
            grid.schedule = Some(schedule.clone());
        }
        spec
    }
}
