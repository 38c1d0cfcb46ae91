//! Room for groups that come stripe by stripe.
//!
//! Such a group takes the room of what it brings with its first stripe, and needs its side information until its last.
//! Senders encode many at once, so a disk that had room for them only in turn would lose samples by chance. A worker
//! therefore does without some side information from the start. That costs its group one more packet, which all who
//! lack share, so all begin with the stream's last groups. See journal/bug-a-forecast-for-large-samples.md.

use std::collections::VecDeque;

use super::{accounts::DiskPlan, entry::Place};
use crate::{Arrival, MAX_PAYLOAD_BYTES, SampleId};

/// About the most receivers that the groups in flight have together.
const RECEIVERS_IN_FLIGHT: u64 = 384;
/// The last ring of a lane has up to five samples.
const MOST_PACKETS: u64 = 4;

impl DiskPlan {
    /// Forgoes side information until the stream fits, however its stripes interleave.
    pub(super) fn leave_room_for_stripes(&mut self, limit: u64) {
        if !self.may_have_stripes() {
            return;
        }
        let size = |sample| self.most_bytes(sample);
        let awaited = self.arrivals.iter().filter(|(_, to_come)| *to_come > 0);
        let arrivals = Vec::from_iter(awaited.map(|(arrival, _)| (arrival, self.is_striped(arrival))));
        if !arrivals.iter().any(|&(_, is_striped)| is_striped) {
            return;
        }
        let is_only_side = |it| self.is(it, |entry| entry.held && entry.place >= Place::Keepsake);
        let share = u64::from(self.slice_samples) * RECEIVERS_IN_FLIGHT / u64::from(self.sizes.samples());
        let at_once = 2 + share as usize;

        // Side information, each with the number of the arrival that finds it gone.
        let mut side = VecDeque::new();
        for (number, &(arrival, is_striped)) in arrivals.iter().enumerate() {
            let gone_by = if is_striped { number + at_once } else { number };
            side.extend(arrival.uses.iter().filter(|&&it| is_only_side(it)).map(|&it| (gone_by, it)));
        }
        side.make_contiguous().sort_by_key(|&(gone_by, _)| gone_by);
        let kept = self.sorted(|entry| entry.place < Place::Keepsake && (entry.held || entry.is_fetched()));
        let mut bytes: u64 = kept.into_iter().chain(side.iter().map(|it| it.1)).map(size).sum();
        let mut forgone = Vec::new();
        for (number, (arrival, _)) in arrivals.into_iter().enumerate() {
            while let Some((_, sample)) = side.pop_front_if(|it| it.0 <= number) {
                bytes -= size(sample);
            }
            bytes += arrival.wants.iter().filter(|&&it| self.awaits(it)).map(|&it| size(it)).sum::<u64>();
            while bytes > limit
                && let Some((_, sample)) = side.pop_back()
            {
                bytes -= size(sample);
                forgone.push(sample);
            }
        }
        for sample in forgone {
            self.entries[sample].is_forgone = true;
        }
    }

    /// Saves most jobs a look at every group.
    pub(super) fn may_have_stripes(&self) -> bool {
        self.sizes.largest() > MAX_PAYLOAD_BYTES / MOST_PACKETS
    }

    pub(super) fn is_striped(&self, Arrival { wants, uses, .. }: &Arrival) -> bool {
        let packets = wants.len() as u64;
        wants.iter().chain(uses).any(|&it| self.most_bytes(it).saturating_mul(packets) > MAX_PAYLOAD_BYTES)
    }

    fn most_bytes(&self, sample: SampleId) -> u64 {
        let held = self.entries.get(sample).filter(|entry| entry.held);
        held.map_or(self.sizes.bounds(sample).1, |entry| entry.size)
    }
}
