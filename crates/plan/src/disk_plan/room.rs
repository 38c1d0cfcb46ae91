//! Keeping to the budget. When room is short, what is due latest goes first: each lost copy costs one
//! plain send whenever it is due, so the one that would take up room the longest is the worst bargain.

use super::{
    entry::{Entry, Place},
    plan::DiskPlan,
    victim::Claim,
};
use crate::RecordId;

/// What has made way under this plan.
#[derive(Default)]
pub(super) struct Losses {
    /// How many samples that this stream had brought have made way for trainers.
    pushed_out: u32,
    given_up_bytes: u64,
}

impl Losses {
    /// The bytes of copies that were dropped or turned away for want of room.
    pub fn given_up_bytes(&self) -> u64 {
        self.given_up_bytes
    }
}

impl DiskPlan {
    /// The budget in bytes, as far as the sizes of the slices are known.
    pub fn budget_bytes(&self) -> u64 {
        let bytes =
            self.limits.budget_bytes_with(self.totals().incoming_bytes, self.totals().validation_bytes);
        bytes.min(self.limits.most_budget_bytes)
    }

    /// For a plan that begins before its release: until then the last plan's budget holds too. `None` lifts that.
    pub fn cap_the_budget(&mut self, bytes: Option<u64>) {
        self.limits.most_budget_bytes = bytes.unwrap_or(u64::MAX);
    }

    /// What the disk will keep once all that is awaited has come, with about its sizes, in ascending order.
    pub fn held_once_complete(&self) -> Vec<(RecordId, u64)> {
        let records =
            self.accounts.sorted(|entry| (entry.held || entry.awaited) && entry.place != Place::None);
        records.into_iter().map(|record| (record, self.expected_size(record, self.entry(record)))).collect()
    }

    /// Trainers went back to a slice that they had let go, at the expense of much that the stream had brought.
    pub fn was_set_back(&self) -> bool {
        self.losses.pushed_out > self.totals().slice_samples / 20
    }

    /// The least room with which the job can go on: for what trainers still read, and then the coming slice.
    /// The validation part comes on top.
    pub fn slice_bytes(&self) -> u64 {
        self.totals()
            .pinned_bytes
            .max(self.totals().incoming_bytes)
            .saturating_add(self.totals().validation_bytes)
    }

    /// What the budget has beyond the larger of the two slices, and the validation part.
    pub fn spare_bytes(&self) -> u64 {
        let slice_bytes = self.limits.outgoing_bytes.max(self.totals().incoming_bytes);
        let validation_bytes = self.totals().validation_bytes;
        let budget_bytes = self.limits.budget_bytes_with(self.totals().incoming_bytes, validation_bytes);
        budget_bytes.saturating_sub(slice_bytes.saturating_add(validation_bytes))
    }

    /// The room for what trainers still read.
    pub fn pinned_bytes(&self) -> u64 {
        self.totals().pinned_bytes
    }

    /// The file system has granted only so much. Even slices keep to it, so each sample takes a lesser one's place.
    pub fn set_capacity(&mut self, bytes: u64) {
        self.limits.capacity_bytes = bytes;
    }

    /// The most that may be held now.
    pub fn limit(&self) -> u64 {
        self.budget_bytes().min(self.limits.capacity_bytes)
    }

    pub fn used_bytes(&self) -> u64 {
        self.totals().used_bytes
    }

    /// The least that the coming slice and the validation part can weigh, if that is more than the budget.
    pub fn oversized_slice(&self) -> Option<u64> {
        let bytes = self.totals().incoming_bytes.saturating_add(self.totals().validation_bytes);
        (bytes > self.limits.budget.bytes(bytes)).then_some(bytes)
    }

    pub fn has_room(&self, bytes: u64) -> bool {
        self.totals().used_bytes.saturating_add(bytes) <= self.limit()
    }

    /// As [`Self::has_room`], counting the room of samples that have been handed over, but not what is kept for trainers.
    pub fn has_room_to_spare(&self, bytes: u64) -> bool {
        let kept_bytes = self.kept_room_bytes().saturating_add(self.totals().validation_missing_bytes);
        (self.totals().used_bytes - self.totals().idle_bytes)
            .saturating_add(kept_bytes)
            .saturating_add(self.pins.filler_bytes)
            .saturating_add(bytes)
            <= self.limit()
            && self.spares_what_is_kept(bytes)
    }

    /// Whether to fetch `sample` now, with `in_flight` bytes already asked for. While trainers still
    /// read the old slice, or peers have yet to take it, nothing is given up for the sake of the next.
    pub fn may_fetch(&self, record: impl Into<RecordId>, in_flight: u64) -> bool {
        let record = record.into();
        let fits = || self.has_room_to_spare(in_flight + self.sizes.bounds(record).1);
        self.accounts.get(record).is_some() && (self.is_urgent(record) || fits())
    }

    /// Whether trainers wait for it, so that no room will come from them.
    fn is_urgent(&self, record: RecordId) -> bool {
        let is_urgent = |entry: &Entry| {
            entry.pinned
                || (entry.place == Place::Validation && self.validation_fits())
                || (self.totals().outgoing_samples == 0
                    && self.kept_room_bytes() == 0
                    && entry.place == Place::Slice)
        };
        self.accounts.is(record, is_urgent)
    }

    /// The samples to remove so that there is room for so many `bytes`, if those that cost nothing are enough.
    pub fn make_free_room(&mut self, bytes: u64) -> Option<Vec<RecordId>> {
        let short = self.totals().used_bytes.saturating_add(bytes).saturating_sub(self.limit());
        self.accounts.evict(short, Claim::Layout, |victim, _| victim.is_dispensable())
    }

    /// The samples to remove so that the wanted `sample` fits, or `None` if it is not worth them.
    pub fn make_room(&mut self, record: impl Into<RecordId>, size: u64) -> Option<Vec<RecordId>> {
        let record = record.into();
        self.learn_size(record, size);
        let entry = self.entry(record);
        let short = self.totals().used_bytes.saturating_add(size).saturating_sub(self.limit());
        // A trainer's repair may push out the coming slice, which can be fetched once it has moved on.
        let may_take = |victim: &Entry, taken: u64| match victim.worth().cmp(&entry.worth()) {
            std::cmp::Ordering::Greater => true,
            _ if entry.worth() == Place::Slice => entry.rank() < victim.rank(),
            order => order.is_eq() && taken + victim.size < size,
        };
        if !entry.pinned {
            let victims = self.accounts.evict(short, Claim::Layout, may_take);
            let lost = victims.as_deref().unwrap_or(std::slice::from_ref(&record));
            self.losses.given_up_bytes += lost.iter().map(|&lost| self.entry(lost).size).sum::<u64>();
            return victims;
        }
        let victims = self.accounts.evict(short, Claim::Trainer, may_take)?;
        self.losses.pushed_out += victims.iter().filter(|&&victim| self.entry(victim).offered).count() as u32;
        Some(victims)
    }

    /// The samples to remove to come as near to a limit that has fallen as can be done without touching what
    /// trainers may read.
    pub fn shed_excess(&mut self) -> Vec<RecordId> {
        if self.has_room(0) {
            return Vec::new();
        }
        let unpinned = self.accounts.values().filter(|entry| entry.held && !entry.pinned);
        let excess =
            self.totals().used_bytes.saturating_sub(self.limit()).min(unpinned.map(|entry| entry.size).sum());
        self.accounts.evict(excess, Claim::Layout, |victim, _| !victim.pinned).unwrap_or_default()
    }

    /// The samples to remove to come as near to the limit as can be done without touching a slice.
    pub fn shed_side_information(&mut self) -> Vec<RecordId> {
        let side = self.accounts.values().filter(|entry| entry.held && entry.worth() > Place::Slice);
        let excess =
            self.totals().used_bytes.saturating_sub(self.limit()).min(side.map(|entry| entry.size).sum());
        self.accounts
            .evict(excess, Claim::Layout, |victim, _| victim.worth() > Place::Slice)
            .unwrap_or_default()
    }

    pub(super) fn expected_size(&self, record: RecordId, entry: Entry) -> u64 {
        if entry.held { entry.size } else { self.sizes.estimate(record) }
    }

    /// What the budget is expected to be once the coming slice has come.
    pub(super) fn expected_limit(&self) -> u64 {
        let bytes_in = |place| -> u64 {
            let placed = self.accounts.iter().filter(|(_, entry)| entry.place == place);
            placed.map(|(record, entry)| self.expected_size(record, entry)).sum()
        };
        self.limits.budget_bytes_with(bytes_in(Place::Slice), bytes_in(Place::Validation))
    }

    /// Divides the coming layout at the `limit`. Returns the missing samples within it, and the held ones beyond.
    pub(super) fn divide_layout(&self, limit: u64) -> (Vec<RecordId>, Vec<RecordId>) {
        let placed = || {
            let placed = self.accounts.iter().filter(|(_, entry)| entry.place < Place::Kept);
            placed
                .map(|(record, entry)| (entry.place, !entry.held, record, self.expected_size(record, entry)))
        };
        if placed().map(|(.., size)| size).sum::<u64>() <= limit {
            return (self.accounts.sorted(|entry| entry.place != Place::None && !entry.held), Vec::new());
        }

        let mut layout: Vec<_> = placed().collect();
        layout.sort_unstable();
        let (mut within, mut beyond, mut bytes) = (Vec::new(), Vec::new(), 0);
        for (place, is_missing, record, size) in layout {
            if place <= Place::Slice || bytes + size <= limit {
                bytes += size;
                within.extend(is_missing.then_some(record));
            } else {
                beyond.extend((!is_missing).then_some(record));
            }
        }
        (within, beyond)
    }
}
