//! The tasks that go over all that the cache holds, and so have it to themselves.

use std::time::Duration;

use reshuffle_node::{Memory, Time};
use reshuffle_plan::JobSpec;
use reshuffle_store::{Disk, OpenError, ReadErrors, Store};

use crate::{cache::SampleCache, epoch::EpochState, receive::Vouchers};

pub struct OpenTask {
    pub(crate) spec: JobSpec,
    /// The settings are those that were saved with the store, and no master's.
    pub(crate) is_spec_saved: bool,
    pub(crate) worker: String,
    pub(crate) fresh_identity: u64,
    pub(crate) read_errors: ReadErrors,
    pub(crate) memory: Memory,
    pub(crate) trust_hashes_for: Duration,
}

impl OpenTask {
    pub(crate) fn run(self, disk: &dyn Disk) -> Result<SampleCache, OpenError> {
        let store =
            Store::open_with(self.read_errors, disk, self.spec.id(), &self.worker, self.fresh_identity)?;
        let mut cache = SampleCache::new(store, self.spec.sizes.clone(), self.memory, self.trust_hashes_for);
        cache.policy.look_for_unknown_additions(&self.spec, self.is_spec_saved);
        // Room checks begin only with a plan, and an eviction may need the figure before that.
        cache.reservation.note_room(cache.store().capacity_bytes(), disk.free_bytes(), disk.file_system());
        Ok(cache)
    }
}

/// Turns a cache that has drained to the plan that waits in `state`.
pub struct TurnTask {
    pub(crate) now: Time,
    pub(crate) state: EpochState,
    pub(crate) cache: Box<SampleCache>,
    pub(crate) vouchers: Vouchers,
}

impl TurnTask {
    pub(crate) fn run(mut self: Box<Self>) -> Box<Self> {
        self.state.apply_plan(self.now, &mut self.cache);
        self.vouchers.file(self.cache.plan());
        self
    }
}
