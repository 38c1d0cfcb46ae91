//! Keeping to the budget. When room is short, what is due latest goes first: each lost copy costs one
//! plain send whenever it is due, so the one that would take up room the longest is the worst bargain.

use std::{cmp::Reverse, collections::BinaryHeap};

use super::{Entry, Intake, Place};
use crate::{JobSpec, SampleId};

/// A layout that fits needs a few syncs for room, each winning about half as much as the last.
const CRAMPED_AFTER_SYNCS: u32 = 16;
/// What a cramped disk keeps free after a sync: a share of it, up to this much.
const HEADROOM_DIVISOR: u64 = 128;
const MAX_HEADROOM_BYTES: u64 = 256 << 10;
/// Samples so large that fewer fit in the headroom are worth a sync each.
const LEAST_SAMPLES_IN_HEADROOM: u64 = 16;

/// The most sample bytes that a worker may hold at any instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Budget {
    Fixed(u64),
    /// The larger of the outgoing and the incoming slice, plus this much.
    SlicePlus(u64),
}

impl Budget {
    /// `disk` is the worker's `--disk`, if it was given one.
    pub fn new(disk: Option<u64>, spec: &JobSpec, workers: u32) -> Self {
        disk.map_or(Self::SlicePlus(spec.spare_bytes(workers)), Self::Fixed)
    }

    pub fn holds_whole_corpus(disk: Option<u64>, spec: &JobSpec, workers: u32) -> bool {
        disk.map_or(1.0 + spec.spare >= f64::from(workers), |disk| disk >= spec.sizes.bytes())
    }

    fn bytes(self, slice_bytes: u64) -> u64 {
        match self {
            Self::Fixed(bytes) => bytes,
            Self::SlicePlus(spare_bytes) => slice_bytes.saturating_add(spare_bytes),
        }
    }
}

/// What room is wanted for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Claim {
    Layout,
    /// Trainers may all go back at once. Then what this stream brought goes first, because the stream can be
    /// sent again for all of them together, where older copies would each come back plain.
    Trainer,
}

impl Claim {
    pub(super) const ALL: [Self; 2] = [Self::Layout, Self::Trainer];
}

/// The greatest goes first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Victim {
    is_cheap: bool,
    worth: Place,
    /// So the search for a victim ends at the first that trainers may read, and need not pass over them all.
    is_unpinned: bool,
    /// Among equals the smallest, so that no more is given up than must be.
    sample: Reverse<SampleId>,
}

impl Victim {
    pub(super) fn new(sample: SampleId, entry: &Entry, claim: Claim) -> Self {
        let worth = entry.worth();
        let can_come_again = claim == Claim::Trainer && entry.offered && worth > Place::Decoding;
        Self {
            is_cheap: worth == Place::None || can_come_again,
            worth,
            is_unpinned: !entry.pinned,
            sample: Reverse(sample),
        }
    }
}

impl Intake {
    /// The most that may be held now.
    pub fn limit(&self) -> u64 {
        let budget = self.budget.bytes(self.outgoing_bytes.max(self.incoming_bytes));
        // The room of a slice that trainers have given up may be what a neighbour's next one needs.
        let voluntary =
            self.voluntary_limit.unwrap_or(u64::MAX).max(self.pinned_bytes).max(self.incoming_bytes);
        budget.min(voluntary).min(self.forced_limit.unwrap_or(u64::MAX))
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes
    }

    /// The least that the coming slice can weigh, if that is more than the budget.
    pub fn oversized_slice(&self) -> Option<u64> {
        (self.incoming_bytes > self.budget.bytes(self.incoming_bytes)).then_some(self.incoming_bytes)
    }

    /// The disk has refused to hold more. Even slices keep to this, so each sample takes a lesser one's place.
    pub fn set_forced_limit(&mut self, bytes: Option<u64>) {
        self.forced_limit = bytes;
    }

    /// Leaves room to others on the file system. It never goes below a slice that is still needed.
    pub fn set_voluntary_limit(&mut self, bytes: Option<u64>) {
        self.voluntary_limit = bytes;
    }

    pub fn has_room(&self, bytes: u64) -> bool {
        self.used_bytes.saturating_add(bytes) <= self.limit()
    }

    /// Whether to fetch `sample` now, with `in_flight` bytes already asked for. While trainers still
    /// read the old slice, nothing is given up for the sake of the next.
    pub fn may_fetch(&self, sample: SampleId, in_flight: u64) -> bool {
        let fits = || self.has_room(in_flight + self.sizes.bounds(sample).1);
        self.entries.get(sample).is_some() && (self.is_urgent(sample) || fits())
    }

    /// Whether trainers wait for it, so that no room will come from them.
    pub fn is_urgent(&self, sample: SampleId) -> bool {
        let is_urgent = |entry: &Entry| entry.pinned || (self.lingering == 0 && entry.place == Place::Slice);
        self.entries.get(sample).is_some_and(is_urgent)
    }

    /// The samples to remove so that the wanted `sample` fits, or `None` if it is not worth them.
    pub fn make_room(&mut self, sample: SampleId, size: u64) -> Option<Vec<SampleId>> {
        self.learn_size(sample, size);
        let entry = self.entries[sample];
        let short = self.used_bytes.saturating_add(size).saturating_sub(self.limit());
        // A trainer's repair may push out the coming slice, which can be fetched once it has moved on.
        let may_take = |victim: &Entry, taken: u64| match victim.worth().cmp(&entry.worth()) {
            std::cmp::Ordering::Greater => true,
            _ if entry.worth() == Place::Slice => entry.pinned && !victim.pinned,
            order => order.is_eq() && taken + victim.size < size,
        };
        if !entry.pinned {
            return self.evict(short, Claim::Layout, may_take);
        }
        let victims = self.evict(short, Claim::Trainer, may_take)?;
        self.pushed_out += victims.iter().filter(|&&victim| self.entries[victim].offered).count() as u32;
        Some(victims)
    }

    /// The samples to remove after a sync that was made to find room for `size` bytes. A disk that is too
    /// small for the layout stays full to the last byte, and each block would need a sync to free the side
    /// information of the one before. So what must go anyway goes a batch at a time.
    pub fn make_headroom(&mut self, size: u64) -> Vec<SampleId> {
        let headroom = (self.limit() / HEADROOM_DIVISOR).min(MAX_HEADROOM_BYTES);
        // While trainers are in the way, room comes from them.
        if self.lingering > 0 || size > headroom / LEAST_SAMPLES_IN_HEADROOM {
            return Vec::new();
        }
        self.syncs_for_room += 1;
        let short = (self.used_bytes + headroom).saturating_sub(self.limit());
        let short = if self.syncs_for_room > CRAMPED_AFTER_SYNCS { short } else { 0 };
        self.evict(short, Claim::Layout, |victim, _| victim.worth() > Place::Slice).unwrap_or_default()
    }

    /// The samples to remove to come back under a limit that has fallen.
    pub fn shed_excess(&mut self) -> Vec<SampleId> {
        let excess = self.used_bytes.saturating_sub(self.limit());
        self.evict(excess, Claim::Layout, |victim, _| !victim.pinned).unwrap_or_default()
    }

    /// The samples to remove to come as near to the limit as can be done without touching a slice.
    pub fn shed_side_information(&mut self) -> Vec<SampleId> {
        let side = self.entries.values().filter(|entry| entry.held && entry.worth() > Place::Slice);
        let excess = self.used_bytes.saturating_sub(self.limit()).min(side.map(|entry| entry.size).sum());
        self.evict(excess, Claim::Layout, |victim, _| victim.worth() > Place::Slice).unwrap_or_default()
    }

    pub(super) fn evict(
        &mut self,
        bytes: u64,
        claim: Claim,
        may_take: impl Fn(&Entry, u64) -> bool,
    ) -> Option<Vec<SampleId>> {
        if bytes == 0 {
            return Some(Vec::new());
        }
        let mut victims = self.victims[claim as usize].take().unwrap_or_else(|| {
            let held = self.entries.iter().filter(|(_, entry)| entry.held);
            held.map(|(sample, entry)| Victim::new(sample, entry, claim)).collect::<BinaryHeap<_>>()
        });
        let (mut chosen, mut taken) = (Vec::new(), 0);
        while taken < bytes {
            let Some(victim @ Victim { sample: Reverse(sample), .. }) = victims.pop() else { break };
            let entry = &self.entries[sample];
            if !entry.held || Victim::new(sample, entry, claim) != victim || chosen.last() == Some(&victim) {
                continue;
            }
            if !may_take(entry, taken) {
                victims.push(victim);
                break;
            }
            taken += entry.size;
            chosen.push(victim);
        }
        if taken < bytes {
            victims.extend(chosen.drain(..));
        }
        self.victims[claim as usize] = Some(victims);
        let chosen: Vec<_> = chosen.into_iter().map(|victim| victim.sample.0).collect();
        chosen.iter().for_each(|&sample| self.removed(sample));
        (taken >= bytes).then_some(chosen)
    }

    /// The coming layout's missing samples, as far as the budget is expected to reach.
    pub(super) fn missing_that_would_fit(&self) -> Vec<SampleId> {
        let size = |sample, entry: &Entry| if entry.held { entry.size } else { self.sizes.estimate(sample) };
        let placed = || {
            let placed = self.entries.iter().filter(|(_, entry)| entry.place != Place::None);
            placed.map(|(sample, entry)| (entry.place, !entry.held, sample, size(sample, entry)))
        };
        let slice_bytes = placed().filter(|(place, ..)| *place == Place::Slice).map(|item| item.3).sum();
        let (limit, mut bytes) = (self.budget.bytes(self.outgoing_bytes.max(slice_bytes)), 0);
        if placed().map(|item| item.3).sum::<u64>() <= limit {
            return self.sorted(|entry| entry.place != Place::None && !entry.held);
        }

        let mut layout: Vec<_> = placed().collect();
        layout.sort_unstable();
        let fitting = layout.into_iter().filter(|&(place, _, _, size)| {
            let fits = place == Place::Slice || bytes + size <= limit;
            bytes += if fits { size } else { 0 };
            fits
        });
        fitting.filter(|&(_, missing, ..)| missing).map(|(_, _, sample, _)| sample).collect()
    }
}
