//! Covers one step's transfers with groups: the largest cliques first, then cycles, then plain sends.

use super::{cliques, cycles, layout::Layout};
use crate::{Group, MAX_GROUP_SAMPLES, Mask, Receiver, SampleId, SizeProfile, WorkerIx};

/// A sample that exactly one more worker needs.
#[derive(Clone, Copy)]
pub(super) struct Transfer {
    pub sample: SampleId,
    pub to: WorkerIx,
}

#[derive(Clone, Copy)]
pub(super) enum Shape {
    /// Each sample's receiver holds all the others, so one packet serves them all.
    Clique,
    /// Each sample's receiver holds the next, and the last one's holds the first.
    Cycle,
    /// One sample, to all who need it.
    Plain,
}

/// A group in eight bytes, since a large job has millions of them.
#[derive(Clone, Copy)]
pub(super) struct Entry {
    start: u32,
    len: u8,
    shape: Shape,
}

#[derive(Default)]
pub(super) struct Cover {
    pub entries: Vec<Entry>,
    samples: Vec<SampleId>,
}

impl Cover {
    pub fn between(before: &Layout, after: &Layout) -> Self {
        let mut cover = Self::default();
        let (mut transfers, mut broadcasts) = (Vec::new(), Vec::new());
        // Every search below keeps this order, and so matches samples of like size.
        for sample in (0..after.samples()).rev() {
            let mut newcomers = after.newcomers(before, sample);
            match (newcomers.next(), newcomers.next()) {
                (Some(to), None) => transfers.push(Transfer { sample, to }),
                (Some(_), Some(_)) => broadcasts.push(sample),
                (None, _) => {}
            }
        }
        let most_holders = transfers.iter().map(|transfer| before.holders(transfer.sample).len()).max();
        for size in (2..=MAX_GROUP_SAMPLES.min(1 + most_holders.unwrap_or(0))).rev() {
            cliques::take(size, before, &mut transfers, |samples| cover.push(Shape::Clique, samples));
        }
        // Any cycle saves one packet, so the short ones make the most of the transfers.
        for longest in [3, 4, MAX_GROUP_SAMPLES] {
            cycles::take(longest, before, &mut transfers, |samples| cover.push(Shape::Cycle, samples));
        }
        for sample in transfers.iter().map(|transfer| transfer.sample).chain(broadcasts) {
            cover.push(Shape::Plain, &[sample]);
        }
        cover
    }

    fn push(&mut self, shape: Shape, samples: &[SampleId]) {
        self.entries.push(Entry { start: self.samples.len() as u32, len: samples.len() as u8, shape });
        self.samples.extend_from_slice(samples);
    }

    pub fn samples(&self, entry: Entry) -> &[SampleId] {
        &self.samples[entry.start as usize..][..entry.len.into()]
    }

    pub fn packet_bytes(&self, entry: Entry, sizes: &SizeProfile) -> u64 {
        let bytes = || self.samples(entry).iter().map(|&sample| sizes.estimate(sample));
        match entry.shape {
            Shape::Clique | Shape::Plain => bytes().max().unwrap_or(0),
            Shape::Cycle => bytes().sum::<u64>() - bytes().min().unwrap_or(0),
        }
    }

    pub fn group(&self, entry: Entry, before: &Layout, after: &Layout) -> Group {
        let samples = self.samples(entry);
        let mut group = Group { samples: samples.into(), ..Group::default() };
        let all = Mask::MAX >> (MAX_GROUP_SAMPLES - samples.len());
        for (index, &sample) in samples.iter().enumerate() {
            let wants = 1 << index;
            let holds = match entry.shape {
                Shape::Clique | Shape::Plain => all & !wants,
                Shape::Cycle => 1 << ((index + 1) % samples.len()),
            };
            let receivers = after.newcomers(before, sample).map(|worker| Receiver { worker, holds, wants });
            group.receivers.extend(receivers);
        }
        match entry.shape {
            Shape::Clique | Shape::Plain => group.packets.push(all),
            // Any one sample unlocks a chain in any order. Size order pads the least.
            Shape::Cycle => {
                let mut by_size: Vec<usize> = (0..samples.len()).collect();
                by_size.sort_unstable_by_key(|&index| samples[index]);
                group.packets.extend(by_size.windows(2).map(|pair| (1 << pair[0]) | (1 << pair[1])));
            }
        }
        group
    }
}

/// Drops the transfers whose position is marked in `taken`.
pub(super) fn remove_taken(transfers: &mut Vec<Transfer>, taken: &[bool]) {
    let mut taken = taken.iter();
    transfers.retain(|_| taken.next() == Some(&false));
}
