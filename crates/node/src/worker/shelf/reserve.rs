//! Keeping side information out of the last room on the file system. Another worker may need that for its
//! slice, or the master for its record, and this worker's own writes would never tell it so.
//!
//! Slices may take the reserve, and then whoever has side information gives some back. It grows again only
//! from the next leg on, and stops well short of the reserve, so that nothing is given back twice.

use std::time::Duration;

use super::Shelf;
use crate::{Time, machine::ms};

const LOOK_EVERY: Duration = ms(250);
/// Holds a master's longest record. The largest sample is added, so that no write fails unnoticed.
const RESERVE_BYTES: u64 = 1 << 20;
/// What is given back at one look, as a share of the data file.
const STEP_DIVISOR: u64 = 16;
/// How much the indexes of all members together may swell with no more samples in them.
const DRIFT_BYTES_A_WORKER: u64 = 128 << 10;
const DRIFT_BYTES_A_SAMPLE: u64 = 32;
const RECORD_BYTES: u64 = 128;

#[derive(Default)]
pub struct Reserve {
    /// How long side information may make the data file. Absent until room is first found short.
    pub voluntary_limit: Option<u64>,
    /// Until the next leg, what was given back is for whoever lacks it.
    has_given_back: bool,
    /// The room that it might have taken at the last look.
    surplus_bytes: u64,
    look_at: Time,
}

impl Reserve {
    pub fn begin_leg(&mut self) {
        self.has_given_back = false;
    }
}

impl Shelf {
    pub(super) fn watch_reserve(&mut self, now: Time) {
        if now < self.reserve.look_at {
            return;
        }
        self.reserve.look_at = now + LOOK_EVERY;
        if self.store.free_bytes().is_some_and(|free| free < self.reserve_bytes()) {
            self.give_back(now);
        } else {
            self.regrow(0);
        }
    }

    /// For a sample that is in hand. The room is taken at once, so other workers see that it is gone.
    pub(super) fn regrow_for(&mut self, size: u64) {
        if self.reserve.surplus_bytes >= size && !self.intake.has_room(size) {
            self.regrow(size);
        }
    }

    fn regrow(&mut self, size: u64) {
        let Some(old) = self.reserve.voluntary_limit.filter(|_| !self.reserve.has_given_back) else { return };
        let members = u64::from(self.members);
        let drift = DRIFT_BYTES_A_WORKER * members + DRIFT_BYTES_A_SAMPLE * u64::from(self.sizes.samples());
        let surplus =
            self.store.free_bytes().unwrap_or(u64::MAX).saturating_sub(2 * self.reserve_bytes() + drift);
        // Every member may be looking at the same room, and records need some of it.
        let share = surplus / members / (1 + RECORD_BYTES / self.sizes.estimate(0).max(1));
        let growth = if size <= surplus { share.max(size) } else { share };
        let limit = self.store.data_file_bytes().saturating_add(growth);
        self.reserve.surplus_bytes = surplus;
        if limit != old {
            self.set_voluntary_limit(limit);
            self.store.allow_growth_to(self.intake.limit());
        }
    }

    fn give_back(&mut self, now: Time) {
        let before = self.store.data_file_bytes();
        let step = self.reserve_bytes().max(before / STEP_DIVISOR);
        // If the last cut fell short, more must go: samples that move into small holes need long records.
        let last_aim = self.reserve.voluntary_limit.filter(|_| self.shrink_again_at.is_some());
        self.set_voluntary_limit(before.min(last_aim.unwrap_or(u64::MAX)).saturating_sub(step));
        self.reserve.has_given_back = true;
        if before <= self.intake.limit() {
            self.store.allow_growth_to(0);
            return;
        }
        if self.intake.has_spent() {
            self.sync(now);
        }
        let shed = self.intake.shed_side_information();
        if !shed.is_empty() {
            tracing::warn!(
                samples = shed.len(),
                "the file system is nearly full; giving back side information"
            );
        }
        shed.into_iter().for_each(|sample| self.delete(sample));
        self.fit_to_budget(now);
    }

    pub(super) fn set_voluntary_limit(&mut self, bytes: u64) {
        let was = self.intake.limit();
        self.reserve.voluntary_limit = Some(bytes);
        self.intake.set_voluntary_limit(self.reserve.voluntary_limit);
        self.has_changed |= self.intake.limit() != was;
    }

    fn reserve_bytes(&self) -> u64 {
        RESERVE_BYTES + self.sizes.largest()
    }
}
