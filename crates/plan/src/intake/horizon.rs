//! How far the broadcast may run ahead of trainers that still read the old slice.

use super::{Intake, Place};
use crate::{Holding, Pace, SEGMENTS, Stream};

/// With fewer workers than this, the unluckiest is not far behind the rest, and its losses weigh more.
const LEAST_WORKERS_FOR_LEEWAY: u32 = 16;
/// Workers differ by chance with the square root of the slice's length. The leeway is so many spares divided
/// by that root, and never more than a fifth of the spare.
const LEEWAY_SPARES: u64 = 3;

impl Intake {
    /// Trainers are in nobody's way, so waiting for them would gain nothing.
    pub fn is_unhindered(&self) -> bool {
        self.lingering == 0 || self.awaited == 0
    }

    /// Trainers are taking their time. If they free nothing as they read, the link is idle, and what is
    /// fetched now shortens their wait by more than the dispensable copies in its way would.
    pub fn hurry(&mut self) {
        self.is_hurried = !self.trainers_discard();
    }

    /// They have let go of some of their slice, as those do that discard samples as they read.
    pub(super) fn trainers_discard(&self) -> bool {
        self.pinned_bytes < self.outgoing_bytes
    }

    /// The stream's segments before this one fit on the disk, beside copies that have come and are yet to
    /// be written.
    pub fn horizon(&self, postponed_bytes: u64) -> u32 {
        self.horizon_towards(0, postponed_bytes)
    }

    /// When trainers discard samples as they read, the unluckiest of many workers would hold the stream
    /// back until it could no longer end with them. So a worker offers to give up copies, which come plain
    /// when they are due, but only to let the stream get as far as it must be by now.
    pub fn horizon_at(&self, pace: Pace, workers: u32, postponed_bytes: u64) -> u32 {
        let offers = self.trainers_discard() && workers >= LEAST_WORKERS_FOR_LEEWAY;
        let due = if offers { pace.segments_due(self.pinned_samples, self.slice_samples) } else { 0 };
        self.horizon_towards(due, postponed_bytes)
    }

    /// Enough to make up for bad luck. A shortage that all workers share would cost more link time than it won.
    fn leeway_bytes(&self) -> u64 {
        let spare_bytes = self.limit().saturating_sub(self.incoming_bytes);
        let root = u64::from(self.slice_samples.isqrt()).max(5 * LEEWAY_SPARES);
        (spare_bytes / root * LEEWAY_SPARES).saturating_sub(self.given_up_bytes)
    }

    /// The segments before `due` may take the leeway too.
    fn horizon_towards(&self, due: u32, postponed_bytes: u64) -> u32 {
        if self.is_unhindered() {
            return SEGMENTS;
        }
        let most = |sample| self.sizes.bounds(sample).1 as i128;
        let mut room = i128::from(self.limit()) - i128::from(self.used_bytes + postponed_bytes);
        let makes_way =
            |worth| worth == Place::None || (self.is_hurried && worth == Place::DueIn(Holding::DISPENSABLE));
        for (sample, entry) in self.entries.iter() {
            if entry.held && makes_way(entry.worth()) {
                room += i128::from(entry.size);
            } else if entry.is_fetched() || (entry.awaited && self.stream != Stream::Step) {
                room -= most(sample);
            }
        }
        if self.stream != Stream::Step {
            return if room < 0 { 0 } else { SEGMENTS };
        }
        let (leeway, mut horizon) = (i128::from(self.leeway_bytes()), SEGMENTS);
        for (arrival, _) in self.arrivals.iter().filter(|(_, to_come)| *to_come > 0) {
            let coming = arrival.wants.iter().filter(|&&sample| self.entries[sample].awaited);
            room -= coming.map(|&sample| most(sample)).sum::<i128>();
            let used = arrival.uses.iter().map(|&sample| &self.entries[sample]);
            let freed = used.filter(|e| e.held && !e.pinned && e.uses == 1 && e.place == Place::None);
            room += freed.map(|entry| i128::from(entry.size)).sum::<i128>();
            if room < 0 {
                horizon = horizon.min(arrival.segment.max(if room + leeway < 0 { 0 } else { due }));
            }
            if arrival.segment >= horizon {
                break;
            }
        }
        horizon
    }
}
