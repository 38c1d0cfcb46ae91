//! How far the broadcast may run ahead of trainers that still read the old slice.

use super::{Intake, Place};
use crate::{SEGMENTS, Stream};

impl Intake {
    /// Trainers are in nobody's way, so waiting for them would gain nothing.
    pub fn is_unhindered(&self) -> bool {
        self.lingering == 0 || self.awaited == 0
    }

    /// Trainers have let go of some of their slice, as those do that discard samples as they read.
    pub(super) fn trainers_discard(&self) -> bool {
        self.pinned_bytes < self.outgoing_bytes
    }

    /// The stream's segments before this one fit on the disk, beside copies that have come and are yet to
    /// be written.
    pub fn horizon(&self, postponed_bytes: u64) -> u32 {
        if self.is_unhindered() {
            return SEGMENTS;
        }
        let most = |sample| self.sizes.bounds(sample).1 as i128;
        let mut room = i128::from(self.limit()) - i128::from(self.used_bytes + postponed_bytes);
        for (sample, entry) in self.entries.iter() {
            if entry.held && entry.worth() == Place::None {
                room += i128::from(entry.size);
            } else if entry.is_fetched() || (entry.awaited && self.stream != Stream::Step) {
                room -= most(sample);
            }
        }
        if self.stream != Stream::Step {
            return if room < 0 { 0 } else { SEGMENTS };
        }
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
