//! Keeping to the budget. When room is short, what is due latest goes first: each lost copy costs one
//! plain send whenever it is due, so the one that would take up room the longest is the worst bargain.

use super::{
    accounts::DiskPlan,
    entry::{Entry, Place},
    victim::{Claim, Class, Victims},
};
use crate::RecordId;

impl DiskPlan {
    /// The budget in bytes, as far as the sizes of the slices are known.
    pub fn budget_bytes(&self) -> u64 {
        self.budget_with(self.budgeted_outgoing_bytes().max(self.totals.incoming_bytes()))
    }

    /// With rounds, what trainers pin must keep to the budget, and so cannot set it.
    fn budgeted_outgoing_bytes(&self) -> u64 {
        if self.has_rounds { 0 } else { self.outgoing_bytes }
    }

    /// The least room with which the job can go on: for what trainers still read, and then the coming slice.
    /// The validation part comes on top.
    pub fn slice_bytes(&self) -> u64 {
        self.totals
            .pinned_bytes()
            .max(self.totals.incoming_bytes())
            .saturating_add(self.totals.validation_bytes())
    }

    /// The room for what trainers still read.
    pub fn pinned_bytes(&self) -> u64 {
        self.totals.pinned_bytes()
    }

    /// The file system has granted only so much. Even slices keep to it, so each sample takes a lesser one's place.
    pub fn set_capacity(&mut self, bytes: u64) {
        self.capacity_bytes = bytes;
    }

    /// The most that may be held now.
    pub fn limit(&self) -> u64 {
        self.budget_bytes().min(self.capacity_bytes)
    }

    pub fn used_bytes(&self) -> u64 {
        self.totals.used_bytes()
    }

    /// The least that the coming slice and the validation part can weigh, if that is more than the budget.
    pub fn oversized_slice(&self) -> Option<u64> {
        let bytes = self.totals.incoming_bytes().saturating_add(self.totals.validation_bytes());
        (bytes > self.budget.bytes(bytes)).then_some(bytes)
    }

    pub fn has_room(&self, bytes: u64) -> bool {
        self.totals.used_bytes().saturating_add(bytes) <= self.limit()
    }

    /// As [`Self::has_room`], counting the room of samples that have been handed over, but not what is kept for trainers.
    pub fn has_room_to_spare(&self, bytes: u64) -> bool {
        let kept_bytes = self.kept_room_bytes.saturating_add(self.totals.validation_missing_bytes());
        (self.totals.used_bytes() - self.totals.idle_bytes()).saturating_add(kept_bytes).saturating_add(bytes)
            <= self.limit()
            && self.spares_what_is_kept(bytes)
    }

    /// Whether to fetch `sample` now, with `in_flight` bytes already asked for. While trainers still
    /// read the old slice, or peers have yet to take it, nothing is given up for the sake of the next.
    pub fn may_fetch(&self, record: impl Into<RecordId>, in_flight: u64) -> bool {
        let record = record.into();
        let fits = || self.has_room_to_spare(in_flight + self.sizes.bounds(record).1);
        self.entries.get(record).is_some() && (self.is_urgent(record) || fits())
    }

    /// Whether trainers wait for it, so that no room will come from them.
    fn is_urgent(&self, record: RecordId) -> bool {
        let is_urgent = |entry: &Entry| {
            entry.pinned
                || (entry.place == Place::Validation && self.validation_fits())
                || (self.totals.outgoing_samples() == 0
                    && self.kept_room_bytes == 0
                    && entry.place == Place::Slice)
        };
        self.entries.get(record).is_some_and(is_urgent)
    }

    /// The samples to remove so that the wanted `sample` fits, or `None` if it is not worth them.
    pub fn make_room(&mut self, record: impl Into<RecordId>, size: u64) -> Option<Vec<RecordId>> {
        let record = record.into();
        self.learn_size(record, size);
        let entry = self.entries[record];
        let short = self.totals.used_bytes().saturating_add(size).saturating_sub(self.limit());
        // A trainer's repair may push out the coming slice, which can be fetched once it has moved on.
        let may_take = |victim: &Entry, taken: u64| match victim.worth().cmp(&entry.worth()) {
            std::cmp::Ordering::Greater => true,
            _ if entry.worth() == Place::Slice => entry.rank() < victim.rank(),
            order => order.is_eq() && taken + victim.size < size,
        };
        if !entry.pinned {
            let victims = self.evict(short, Claim::Layout, may_take);
            let lost = victims.as_deref().unwrap_or(std::slice::from_ref(&record));
            self.given_up_bytes += lost.iter().map(|&lost| self.entries[lost].size).sum::<u64>();
            return victims;
        }
        let victims = self.evict(short, Claim::Trainer, may_take)?;
        self.pushed_out += victims.iter().filter(|&&victim| self.entries[victim].offered).count() as u32;
        Some(victims)
    }

    /// The samples to remove to come as near to a limit that has fallen as can be done without touching what
    /// trainers may read.
    pub fn shed_excess(&mut self) -> Vec<RecordId> {
        let unpinned = self.entries.values().filter(|entry| entry.held && !entry.pinned);
        let excess =
            self.totals.used_bytes().saturating_sub(self.limit()).min(unpinned.map(|entry| entry.size).sum());
        self.evict(excess, Claim::Layout, |victim, _| !victim.pinned).unwrap_or_default()
    }

    /// The samples to remove to come as near to the limit as can be done without touching a slice.
    pub fn shed_side_information(&mut self) -> Vec<RecordId> {
        let side = self.entries.values().filter(|entry| entry.held && entry.worth() > Place::Slice);
        let excess =
            self.totals.used_bytes().saturating_sub(self.limit()).min(side.map(|entry| entry.size).sum());
        self.evict(excess, Claim::Layout, |victim, _| victim.worth() > Place::Slice).unwrap_or_default()
    }

    pub(super) fn evict(
        &mut self,
        bytes: u64,
        claim: Claim,
        may_take: impl Fn(&Entry, u64) -> bool,
    ) -> Option<Vec<RecordId>> {
        if bytes == 0 {
            return Some(Vec::new());
        }
        let mut victims = self.victims[claim as usize].take().unwrap_or_else(|| {
            let mut victims = Victims::default();
            for (record, entry) in self.entries.iter().filter(|(_, entry)| entry.held) {
                victims.push(Class::of(entry, claim), record);
            }
            victims
        });
        let (mut chosen, mut taken) = (Vec::new(), 0);
        while taken < bytes {
            let Some(victim @ (class, record)) = victims.pop() else { break };
            let entry = &self.entries[record];
            if !entry.held || Class::of(entry, claim) != class || chosen.last() == Some(&victim) {
                continue;
            }
            if !may_take(entry, taken) {
                victims.push(class, record);
                break;
            }
            taken += entry.size;
            chosen.push(victim);
        }
        if taken < bytes {
            chosen.drain(..).for_each(|(class, record)| victims.push(class, record));
        }
        self.victims[claim as usize] = Some(victims);
        let chosen: Vec<_> = chosen.into_iter().map(|(_, record)| record).collect();
        for &record in &chosen {
            self.removed(record);
        }
        (taken >= bytes).then_some(chosen)
    }

    fn expected_size(&self, record: RecordId, entry: &Entry) -> u64 {
        if entry.held { entry.size } else { self.sizes.estimate(record) }
    }

    /// What the budget is expected to be once the coming slice has come.
    pub(super) fn expected_limit(&self) -> u64 {
        let bytes_in = |place| -> u64 {
            let placed = self.entries.iter().filter(|(_, entry)| entry.place == place);
            placed.map(|(record, entry)| self.expected_size(record, entry)).sum()
        };
        let slice_bytes = self.budgeted_outgoing_bytes().max(bytes_in(Place::Slice));
        self.budget.bytes(slice_bytes + bytes_in(Place::Validation))
    }

    /// Divides the coming layout at the `limit`. Returns the missing samples within it, and the held ones beyond.
    pub(super) fn divide_layout(&self, limit: u64) -> (Vec<RecordId>, Vec<RecordId>) {
        let placed = || {
            let placed = self.entries.iter().filter(|(_, entry)| entry.place < Place::Kept);
            placed
                .map(|(record, entry)| (entry.place, !entry.held, record, self.expected_size(record, entry)))
        };
        if placed().map(|(.., size)| size).sum::<u64>() <= limit {
            return (self.sorted(|entry| entry.place != Place::None && !entry.held), Vec::new());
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
