//! With rounds, the coming slice is one round of what trainers read, and they pin what is unread of the earlier ones.

use super::plan::DiskPlan;
use crate::SampleId;

impl DiskPlan {
    pub fn has_rounds(&self) -> bool {
        self.has_rounds
    }

    /// The count falls as the stream, or the exchange, goes on.
    pub fn awaited_records(&self) -> u32 {
        self.totals().awaited
    }

    /// The coming round leaves so much free, for samples that trainers read out of turn. Those would otherwise push out
    /// what it has brought. Returns whether that is a change.
    pub fn leave_room_for_fillers(&mut self, bytes: u64) -> bool {
        let round_bytes = self.totals().incoming_bytes;
        let bytes = bytes.min(round_bytes.min(self.limit().saturating_sub(round_bytes)) / 2);
        std::mem::replace(&mut self.pins.filler_bytes, bytes) != bytes
    }

    /// Whether all that is pinned would fit, with so many bytes more.
    pub fn has_room_to_pin(&self, bytes: u64) -> bool {
        self.totals().pinned_bytes.saturating_add(self.totals().validation_bytes).saturating_add(bytes)
            <= self.limit()
    }

    /// Lets go of discards, and then of the held samples that come `last_first`, until all that is pinned fits. They
    /// are fetched again in their turn.
    pub fn unpin_until_all_fits(&mut self, last_first: impl IntoIterator<Item = SampleId>) {
        if !self.has_room_to_pin(0) {
            self.unpin_discards();
        }
        for sample in last_first {
            if self.has_room_to_pin(0) {
                break;
            }
            if self.holds(sample) {
                self.unpin(sample);
            }
        }
    }

    /// Of all that is held, pins the `unread` samples and no others but the latest discards.
    pub fn pin_only(&mut self, mut unread: Vec<SampleId>) {
        unread.retain(|&sample| self.holds(sample));
        for record in self.accounts.sorted(|entry| entry.held && entry.pinned && !entry.is_kept_discard) {
            self.unpin(record);
        }
        for sample in unread {
            // One that is read twice may count as discarded.
            self.unpin(sample);
            self.pin(sample);
        }
    }
}
