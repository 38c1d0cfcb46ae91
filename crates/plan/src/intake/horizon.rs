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
        self.is_hurried = !self.trainers_release();
    }

    /// Keeps the stream out of the room of copies that have come, and are yet to be written.
    pub fn keep_room_for(&mut self, postponed_bytes: u64) {
        self.postponed_bytes = postponed_bytes;
    }

    /// They have let go of some of their slice, as those do that release samples as they read.
    pub(super) fn trainers_release(&self) -> bool {
        self.pinned_bytes < self.outgoing_bytes
    }

    /// The stream's segments before this one fit on the disk.
    pub fn horizon(&self) -> u32 {
        self.horizon_giving_up(0)
    }

    /// When trainers release samples as they read, the unluckiest of many workers would hold the stream
    /// back until it could no longer end with them. So a worker offers to give up copies, which come plain
    /// when they are due, but only to let the stream get as far as it must be by now.
    pub fn horizon_at(&self, pace: Pace) -> u32 {
        let horizon = self.horizon();
        let is_one_of_many = self.sizes.samples() / LEAST_WORKERS_FOR_LEEWAY >= self.slice_samples;
        if horizon == SEGMENTS || !(self.trainers_release() && is_one_of_many) {
            return horizon;
        }
        let unread = self.entries.values().filter(|entry| entry.pinned).count() as u32;
        let due = pace.segments_due(unread, self.slice_samples);
        if due <= horizon { horizon } else { due.min(self.horizon_giving_up(self.leeway_bytes())) }
    }

    /// Enough to make up for bad luck. A shortage that all workers share would cost more link time than it won.
    fn leeway_bytes(&self) -> u64 {
        let spare_bytes = self.limit().saturating_sub(self.incoming_bytes);
        let root = u64::from(self.slice_samples.isqrt()).max(5 * LEEWAY_SPARES);
        (spare_bytes / root * LEEWAY_SPARES).saturating_sub(self.given_up_bytes)
    }

    fn horizon_giving_up(&self, leeway_bytes: u64) -> u32 {
        if self.is_unhindered() {
            return SEGMENTS;
        }
        let most = |sample| self.sizes.bounds(sample).1 as i128;
        let mut room = i128::from(self.limit()) - i128::from(self.used_bytes + self.postponed_bytes);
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
        room += i128::from(leeway_bytes);
        for (arrival, _) in self.arrivals.iter().filter(|(_, to_come)| *to_come > 0) {
            let coming = arrival.wants.iter().filter(|&&sample| self.entries[sample].awaited);
            room -= coming.map(|&sample| most(sample)).sum::<i128>();
            let used = arrival.uses.iter().map(|&sample| &self.entries[sample]);
            let freed = used.filter(|e| e.held && !e.pinned && e.uses == 1 && e.place == Place::None);
            room += freed.map(|entry| i128::from(entry.size)).sum::<i128>();
            if room < 0 {
                return arrival.segment;
            }
        }
        SEGMENTS
    }
}
