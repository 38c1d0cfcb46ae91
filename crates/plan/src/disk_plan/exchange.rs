//! Keeping the last slice for its next owners, where workers pass samples on.
//!
//! That cannot deadlock while the spare holds a sample. All that is owed is owed to workers that lack something.
//! So together those hold no more than their coming slices, and one of them has its whole spare free.

use rustc_hash::FxHashMap;

use super::{
    entry::{Entry, Place},
    plan::DiskPlan,
};
use crate::{RecordId, SampleId, Stream};

/// What is kept for later exchanges leaves this part of the coming slice free, so that samples can move.
pub const SLACK_DIVISOR: u64 = 10;

#[derive(Default)]
pub(super) struct Exchange {
    /// The most that the coming slice and all that is owed can weigh together.
    most_bytes: u64,
    /// For samples that are owed to several workers: how many receipts are to come before the last.
    earlier_receipts: FxHashMap<RecordId, usize>,
    /// Of what is kept for later exchanges, as much as will fit beside the coming slice.
    lasting_kept_bytes: u64,
    /// The rest of that.
    surplus_kept_bytes: u64,
    /// See [`DiskPlan::keep_room_for_trainers`].
    kept_room_bytes: u64,
}

impl Exchange {
    /// So much of what trainers lacked has come.
    pub fn give_kept_room(&mut self, bytes: u64) {
        self.kept_room_bytes = self.kept_room_bytes.saturating_sub(bytes);
    }
}

impl DiskPlan {
    pub(super) fn begin_exchange(&mut self, owed: &[SampleId], kept: &[SampleId], gives_up_kept: bool) {
        if owed.is_empty() && kept.is_empty() && self.stream != Stream::Exchange {
            return;
        }
        let shared = owed.chunk_by(PartialEq::eq).filter(|owners| owners.len() > 1);
        self.exchange.earlier_receipts = shared.map(|owners| (owners[0].into(), owners.len() - 1)).collect();
        let placed = owed.iter().map(|&it| (it, Place::Owed)).chain(kept.iter().map(|&it| (it, Place::Kept)));
        for (record, place) in placed.map(|(sample, place)| (RecordId::from(sample), place)) {
            self.accounts.update(record, |entry| {
                if entry.held && entry.place == Place::None {
                    entry.place = place;
                }
            });
        }
        let kept = self.accounts.iter().filter(|(_, entry)| entry.place <= Place::Owed);
        self.exchange.most_bytes = kept
            .map(|(record, entry)| if entry.held { entry.size } else { self.sizes.bounds(record).1 })
            .fold(0, u64::saturating_add);
        let kept = self.accounts.values().filter(|entry| entry.place == Place::Kept);
        let needed_bytes = self.totals().incoming_bytes
            + self.totals().incoming_bytes / SLACK_DIVISOR
            + self.totals().validation_bytes;
        let kept_bytes = kept.map(|entry| entry.size).sum();
        let room_bytes = if gives_up_kept { 0 } else { self.budget_bytes().saturating_sub(needed_bytes) };
        self.exchange.lasting_kept_bytes = room_bytes.min(kept_bytes);
        self.exchange.surplus_kept_bytes = kept_bytes - self.exchange.lasting_kept_bytes;
    }

    /// See [`Share::copies`](super::Share::copies). If many of the older ones had to make way one by one, the coming
    /// slice would be written into scattered holes. So those are freed at once unless nearly all fit.
    pub(super) fn keep_copies(&mut self, copies: &[SampleId], older_copies: &[SampleId]) {
        let is_unplaced = |entry: &Entry| entry.held && entry.place == Place::None;
        for &sample in copies {
            if self.accounts.is(sample.into(), is_unplaced) {
                self.accounts.update(sample.into(), |entry| entry.place = Place::HandedOver);
            }
        }
        let unplaced = |&sample: &SampleId| {
            Some((sample.into(), self.accounts.get(sample.into()).filter(is_unplaced)?.size))
        };
        let older: Vec<(RecordId, u64)> = older_copies.iter().filter_map(unplaced).collect();
        if older.is_empty() {
            return;
        }
        let older_bytes: u64 = older.iter().map(|&(_, size)| size).sum();
        let placed = self.accounts.iter().filter(|(_, entry)| entry.place <= Place::Owed);
        let needed_bytes: u64 = placed.map(|(record, entry)| self.expected_size(record, entry)).sum();
        if needed_bytes.saturating_add(older_bytes - older_bytes / SLACK_DIVISOR) <= self.expected_limit() {
            for (record, _) in older {
                self.accounts.update(record, |entry| entry.place = Place::Keepsake);
            }
        }
    }

    /// Whether so many bytes more would leave all that can be kept beside the coming slice. If not, it pays to wait
    /// for receipts, and for trainers. Not for those of a job with rounds, who need the next before they end the last.
    pub(super) fn spares_what_is_kept(&self, bytes: u64) -> bool {
        // These will make way, but not while trainers read them.
        let lingering_bytes = self.totals().pinned_handed_over_bytes
            + self.totals().pinned_kept_bytes.min(self.exchange.surplus_kept_bytes);
        let bytes = bytes.saturating_add(if self.has_rounds() { 0 } else { lingering_bytes });
        self.exchange.lasting_kept_bytes == 0
            || (self.totals().exchanging_bytes + self.exchange.lasting_kept_bytes).saturating_add(bytes)
                <= self.budget_bytes()
    }

    /// A peer will be asked for this sample of the coming slice, so it is not to be fetched until
    /// [`Self::stop_awaiting`]. Returns false, and does nothing, if it is held.
    pub fn await_from_peer(&mut self, record: impl Into<RecordId>) -> bool {
        let await_if_missing = |entry: &mut Entry| {
            entry.awaited |= !entry.held;
            !entry.held
        };
        self.accounts.update(record.into(), await_if_missing).unwrap_or(true)
    }

    /// So much of the readable slice is missing, as after a wipe. If trainers came back for it and pushed out what
    /// peers have handed over, senders would have to supply that too.
    pub fn keep_room_for_trainers(&mut self, bytes: u64) {
        self.exchange.kept_room_bytes = if self.stream == Stream::Exchange { bytes } else { 0 };
    }

    pub fn kept_room_bytes(&self) -> u64 {
        self.exchange.kept_room_bytes
    }

    /// Whether the coming slice may need the room of what is owed.
    pub fn needs_receipts(&self) -> bool {
        self.exchange.most_bytes.saturating_add(self.exchange.lasting_kept_bytes) > self.limit()
    }

    /// The sample's next owner will not ask for it again, or another worker keeps it.
    pub fn hand_over(&mut self, record: impl Into<RecordId>) {
        let record = record.into();
        if let Some(to_come @ 1..) = self.exchange.earlier_receipts.get_mut(&record) {
            *to_come -= 1;
        } else {
            self.accounts.update(record, |entry| {
                if matches!(entry.place, Place::Owed | Place::Kept) {
                    entry.place = Place::HandedOver;
                }
            });
        }
    }

    pub fn handed_over(&self) -> Vec<RecordId> {
        self.accounts.sorted(|entry| entry.place == Place::HandedOver)
    }

    /// Lets all that is owed make way as room is wanted. Its next owners may still come for what is left.
    pub fn stop_owing(&mut self) {
        self.exchange.lasting_kept_bytes = 0;
        self.exchange.earlier_receipts.clear();
        for record in self.accounts.sorted(|entry| entry.place == Place::Owed) {
            self.hand_over(record);
        }
    }
}
