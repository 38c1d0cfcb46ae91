//! Puts a cover's groups in an order that the disks can take, and cuts that order into segments.

use std::sync::Arc;

use smallvec::SmallVec;

use super::cover::{Cover, Entry};
use super::layout::{Layout, Rules};
use crate::{Group, Mask, Receiver, SEGMENTS, SampleId, SizeProfile};

/// Groups that still do not fit after this many rounds go last, and cost their receivers a helper copy.
const MAX_ROUNDS: usize = 32;

pub(super) struct Step {
    pub before: Arc<Layout>,
    pub after: Arc<Layout>,
    pub cover: Cover,
    /// Where each segment starts in the cover, and where the last one ends.
    bounds: Vec<usize>,
}

impl Step {
    pub fn new(rules: &Rules, before: Arc<Layout>, after: Arc<Layout>) -> Self {
        let mut step = Self { cover: Cover::between(&before, &after), before, after, bounds: Vec::new() };
        step.cover.entries = step.order_by_room(rules);
        step.bounds = step.cut_by_bytes(&rules.sizes);
        step
    }

    pub fn segment(&self, segment: u32) -> &[Entry] {
        &self.cover.entries[self.bounds[segment as usize]..self.bounds[segment as usize + 1]]
    }

    pub fn group(&self, entry: Entry) -> Group {
        self.cover.group(entry, &self.before, &self.after)
    }

    /// Puts off each group until all its receivers have freed enough. It matters when workers are few:
    /// nearly every outgoing sample is then side information, and cannot be freed early.
    fn order_by_room(&self, rules: &Rules) -> Vec<Entry> {
        let mut room = self.room_without_groups(rules);
        // An outgoing sample stays for as long as its group has yet to use it.
        for &entry in &self.cover.entries {
            let group = self.group(entry);
            for receiver in &group.receivers {
                room[receiver.worker as usize] -= self.freed(&rules.sizes, &group, receiver);
            }
        }
        let mut ordered = Vec::with_capacity(self.cover.entries.len());
        let mut waiting = self.cover.entries.clone();
        for _ in 0..MAX_ROUNDS {
            waiting.retain(|&entry| {
                let group = self.group(entry);
                let growth = group.receivers.iter().map(|receiver| {
                    let taken: u64 = picked(&group, receiver.wants).map(|id| rules.sizes.estimate(id)).sum();
                    (receiver.worker as usize, taken as i64 - self.freed(&rules.sizes, &group, receiver))
                });
                let growth: SmallVec<[_; 8]> = growth.collect();
                let fits = growth.iter().all(|&(worker, bytes)| bytes <= room[worker].max(0));
                if fits {
                    growth.iter().for_each(|&(worker, bytes)| room[worker] -= bytes);
                    ordered.push(entry);
                }
                !fits
            });
        }
        ordered.append(&mut waiting);
        ordered
    }

    /// Each worker's budget, less what it keeps throughout the step.
    fn room_without_groups(&self, rules: &Rules) -> Vec<i64> {
        let [mut outgoing, mut incoming, mut kept] = [(); 3].map(|()| vec![0; rules.workers as usize]);
        for sample in 0..self.after.samples() {
            let bytes = rules.sizes.estimate(sample) as i64;
            outgoing[self.before.owner(sample) as usize] += bytes;
            incoming[self.after.owner(sample) as usize] += bytes;
            let keepers = self.before.holders(sample).filter(|&worker| self.after.holds(worker, sample));
            keepers.for_each(|worker| kept[worker as usize] += bytes);
        }
        let spare = rules.spare_bytes.min(rules.sizes.bytes()) as i64;
        (0..kept.len()).map(|worker| outgoing[worker].max(incoming[worker]) + spare - kept[worker]).collect()
    }

    fn freed(&self, sizes: &SizeProfile, group: &Group, receiver: &Receiver) -> i64 {
        let outgoing = picked(group, receiver.holds).filter(|&id| !self.after.holds(receiver.worker, id));
        outgoing.map(|sample| sizes.estimate(sample) as i64).sum()
    }

    fn cut_by_bytes(&self, sizes: &SizeProfile) -> Vec<usize> {
        // The extra byte spreads empty samples too.
        let weight = |&entry: &Entry| u128::from(1 + self.cover.packet_bytes(entry, sizes));
        let total: u128 = self.cover.entries.iter().map(weight).sum();
        let (mut bounds, mut sent) = (Vec::new(), 0);
        for (index, entry) in self.cover.entries.iter().enumerate() {
            bounds.resize(1 + (sent * u128::from(SEGMENTS) / total) as usize, index);
            sent += weight(entry);
        }
        bounds.resize(1 + SEGMENTS as usize, self.cover.entries.len());
        bounds
    }
}

pub(super) fn picked(group: &Group, mask: Mask) -> impl Iterator<Item = SampleId> {
    group.samples.iter().enumerate().filter(move |(bit, _)| mask >> bit & 1 == 1).map(|(_, &sample)| sample)
}
