//! Jobs with a `--manifest`. Samples are taken down beside it with no master, and its store fails or hangs.
//! The store keeps no change files.

use std::{cell::RefCell, rc::Rc, time::Duration};

use reshuffle_master::{Look, LookFailure, Master};
use reshuffle_node::{Outbox, Time};
use reshuffle_plan::{
    SampleId,
    grid::{SampleSet, TakenDrops},
};

use crate::{
    faults::Fault,
    random::Random,
    readers::{FIRST_CHANGES_SEED, FIRST_READERS_SEED},
    scenario::{FaultMix, Scenario},
    world::World,
};

/// This seed plus one below [`FIRST_READERS_SEED`] is that job with readers, changes and takedowns.
pub const FIRST_TAKEDOWNS_SEED: u64 = 7 * FIRST_READERS_SEED;

/// How long a store's client waits for an answer that does not come.
const GIVES_UP_AFTER: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct ManifestStore {
    takedowns: Vec<SampleSet>,
    fails_until: Time,
    hangs_until: Time,
}

/// One master's looks, each with the time at which it ends.
pub struct Looks {
    store: Rc<RefCell<ManifestStore>>,
    random: Random,
    under_way: Vec<(Time, Look, Result<TakenDrops, LookFailure>)>,
}

impl Looks {
    pub fn new(store: Rc<RefCell<ManifestStore>>, random: Random) -> Self {
        Self { store, random, under_way: Vec::new() }
    }

    pub fn deliver(&mut self, now: Time, master: &mut Master) {
        for (_, look, outcome) in self.under_way.extract_if(.., |it| it.0 <= now) {
            master.finish_look(now, look, outcome);
        }
    }

    /// A look reads the store as it begins, and so misses the most. Returns when the next one ends.
    pub fn begin_if_due(&mut self, now: Time, master: &mut Master, out: &mut Outbox) -> Time {
        if let Some(errand) = master.next_errand(now) {
            master.finish_errand(now, errand, Ok(None), out);
        }
        if let Some(look) = master.next_look(now) {
            let store = self.store.borrow();
            let takes = if now < store.hangs_until { GIVES_UP_AFTER } else { self.random.millis(1..300) };
            let outcome = match now < store.fails_until.max(store.hangs_until) {
                true => Err(LookFailure::Unreachable("the store is down".into())),
                false => Ok(TakenDrops { first: store.takedowns.clone(), added: Vec::new() }),
            };
            self.under_way.push((now + takes, look, outcome));
        }
        self.under_way.iter().map(|it| it.0).min().unwrap_or(Time::MAX)
    }
}

impl Scenario {
    pub fn add_takedowns(&mut self, seed: u64) {
        self.add_readers(FIRST_CHANGES_SEED + seed % FIRST_READERS_SEED);
        if self.faults.contains(&Fault::ChangeCorpus) && self.fault_mix == FaultMix::Random {
            self.faults.extend(vec![Fault::TakeDown; 1 + self.faults.len() / 4]);
            self.faults.push(Fault::ManifestOutage);
        }
    }

    pub fn has_a_manifest(&self) -> bool {
        self.faults.contains(&Fault::TakeDown)
    }
}

impl World {
    /// Its writer reaches the store even while the masters do not. At least half of the samples stay.
    pub fn take_down(&mut self) {
        let (samples, store) = (self.scenario.spec.sizes.samples(), &mut *self.manifest_store.borrow_mut());
        if 2 * (store.takedowns.len() as u64 + 1) <= samples {
            let sample = SampleId(self.random.within(0..samples));
            store.takedowns.push(SampleSet::from_iter([sample]));
            self.judge.takedowns.written(self.now, sample);
        }
    }

    /// One outage in three outlasts the lease. A takedown is written as each begins.
    pub fn cut_off_the_manifest(&mut self, lasts: Duration) {
        let until = self.now + lasts + Duration::from_secs(self.random.pick(&[0, 0, 35]));
        {
            let store = &mut *self.manifest_store.borrow_mut();
            let end = if self.random.one_in(2) { &mut store.fails_until } else { &mut store.hangs_until };
            *end = until.max(*end);
        }
        self.judge.takedowns.store_fails_until(until);
        self.injection.repaired_at = self.injection.repaired_at.max(until);
        self.judge.waits.calm_at = self.injection.repaired_at;
        self.take_down();
    }
}
