//! Puts a cover's groups in an order that the disks can take, and cuts that order into segments.

use std::sync::Arc;

use super::cover::{Cover, Entry, Transfer};
use super::layout::{Layout, Rules};
use crate::{Group, SEGMENTS, SizeProfile, bits};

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
            self.turnover(entry, &rules.sizes).for_each(|(worker, _, freed)| room[worker] -= freed);
        }
        let mut ordered = Vec::with_capacity(self.cover.entries.len());
        let (mut waiting, mut turnover) = (self.cover.entries.clone(), Vec::new());
        for _ in 0..MAX_ROUNDS {
            waiting.retain(|&entry| {
                turnover.clear();
                turnover.extend(self.turnover(entry, &rules.sizes));
                let fits =
                    turnover.iter().all(|&(worker, taken, freed)| taken - freed <= room[worker].max(0));
                if fits {
                    turnover.iter().for_each(|&(worker, taken, freed)| room[worker] += freed - taken);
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

    /// Each of a group's receivers, with the bytes that it takes in and those that it can then free.
    fn turnover(&self, entry: Entry, sizes: &SizeProfile) -> impl Iterator<Item = (usize, i64, i64)> {
        let transfers = self.cover.transfers(entry);
        let bytes = |transfer: &Transfer| sizes.estimate(transfer.sample) as i64;
        transfers.iter().enumerate().map(move |(index, transfer)| {
            let used = bits(entry.holds(index)).map(|bit| &transfers[bit]);
            let freed = used.filter(|used| used.is_dropped_by(transfer.to())).map(bytes).sum();
            (transfer.to() as usize, bytes(transfer), freed)
        })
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
