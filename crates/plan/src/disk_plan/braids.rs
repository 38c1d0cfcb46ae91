//! A stream whose packets are the same whatever workers hold, as the grid's are.
//!
//! Senders make up for nothing. The worker has planned its arrivals from the records on its disk, and fetches the rest.
//! So all that it reports is the segments that it has no use for, which is little however long its slice is.

use super::{entry::Place, plan::DiskPlan};
use crate::{Needs, RecordId};

impl DiskPlan {
    pub fn has_fixed_packets(&self) -> bool {
        self.has_fixed_packets
    }

    /// The most that the disk could ever hold. With XORs that is more than the corpus.
    pub fn most_useful_bytes(&self) -> u64 {
        self.sizes.all_bytes() << u32::from(self.has_xors)
    }

    /// The held records that the next plan may count on. The others could be gone by the time that it is made.
    pub fn held_for_the_layout(&self) -> Vec<RecordId> {
        self.accounts.sorted(|entry| entry.held && (entry.place != Place::None || entry.uses > 0))
    }

    pub fn has_xors(&self) -> bool {
        self.has_xors
    }

    /// The records that are awaited from a step and have this greatest sample, each with what it is made from.
    pub fn awaited_with(
        &self,
        sample: impl Into<RecordId>,
    ) -> impl Iterator<Item = (RecordId, impl Iterator<Item = RecordId>)> {
        let awaited = self.accounts.kin_of(sample.into()).filter(|(_, entry)| entry.awaited);
        awaited.filter_map(|(record, entry)| {
            Some((
                record,
                self.arrivals.get(entry.arrival?).uses.iter().map(|&used| self.accounts.record_in(used)),
            ))
        })
    }

    /// A segment is wanted only if something in it will be made from records that pass the test.
    pub(super) fn needs_by_segment(&self, is_usable: impl Fn(RecordId) -> bool) -> Needs {
        let (mut skipped_segments, mut last_wanted) = (Vec::new(), None);
        let is_usable = |&used| is_usable(self.accounts.record_in(used));
        for arrival in self.arrivals.iter() {
            let segment = arrival.segment as u16;
            if last_wanted == Some(segment) {
                continue;
            }
            skipped_segments.pop_if(|last| *last == segment);
            if arrival.is_awaited && arrival.uses.iter().all(is_usable) {
                last_wanted = Some(segment);
            } else {
                skipped_segments.push(segment);
            }
        }
        if last_wanted.is_some() {
            Needs { skipped_segments, ..Needs::NO_EXCEPTIONS }
        } else {
            Needs::NOTHING
        }
    }
}
