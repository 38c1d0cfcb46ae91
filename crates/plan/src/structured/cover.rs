//! Covers one step's transfers with groups: the largest cliques first, then cycles, then plain sends.

use super::{cliques, cycles, layout::Layout, transfer::Transfer};
use crate::{Group, MAX_GROUP_SAMPLES, Mask, NarrowId, Receiver, SizeProfile, WorkerIx};

#[derive(Clone, Copy)]
enum Shape {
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

impl Entry {
    fn all(self) -> Mask {
        Mask::MAX >> (Mask::BITS - u32::from(self.len))
    }

    /// What the receiver of the `index`-th transfer decodes with.
    fn holds(self, index: usize) -> Mask {
        match self.shape {
            Shape::Clique | Shape::Plain => self.all() & !(1 << index),
            Shape::Cycle => 1 << ((index + 1) % usize::from(self.len)),
        }
    }
}

#[derive(Default)]
pub(super) struct Cover {
    pub entries: Vec<Entry>,
    transfers: Vec<Transfer>,
}

impl Cover {
    pub fn between(before: &Layout, after: &Layout) -> Self {
        let mut cover = Self::default();
        let (mut transfers, mut broadcasts) = (Vec::new(), Vec::new());
        // Every search below keeps this order, and so matches samples of like size.
        for sample in (0..after.samples()).rev() {
            let mut new_holders = after.new_holders(before, sample);
            let Some(to) = new_holders.next() else { continue };
            // Only the first epoch of an era has samples that go to several workers.
            if new_holders.next().is_some() { &mut broadcasts } else { &mut transfers }
                .push(Transfer { sample, to });
        }
        let most_holders = transfers.iter().map(|transfer| before.holders(transfer.sample).len()).max();
        for size in (2..=MAX_GROUP_SAMPLES.min(1 + most_holders.unwrap_or(0))).rev() {
            cliques::take(size, before, &mut transfers, |clique| cover.push(Shape::Clique, clique));
        }
        // Any cycle saves one packet, so the short ones make the most of the transfers.
        for longest in [3, 4, MAX_GROUP_SAMPLES] {
            cycles::take(longest, before, &mut transfers, |cycle| cover.push(Shape::Cycle, cycle));
        }
        for transfer in transfers.into_iter().chain(broadcasts) {
            cover.push(Shape::Plain, [transfer]);
        }
        cover
    }

    fn push(&mut self, shape: Shape, transfers: impl IntoIterator<Item = Transfer>) {
        let start = self.transfers.len();
        self.transfers.extend(transfers);
        self.entries.push(Entry { start: start as u32, len: (self.transfers.len() - start) as u8, shape });
    }

    fn transfers(&self, entry: Entry) -> &[Transfer] {
        &self.transfers[entry.start as usize..][..entry.len.into()]
    }

    /// A quick test before building the group. A plain send's one transfer may not name all its receivers.
    pub fn may_concern(&self, entry: Entry, worker: WorkerIx) -> bool {
        matches!(entry.shape, Shape::Plain)
            || self.transfers(entry).iter().any(|transfer| transfer.to == worker)
    }

    pub fn packet_bytes(&self, entry: Entry, sizes: &SizeProfile) -> u64 {
        let samples = || self.transfers(entry).iter().map(|transfer| transfer.sample);
        let size = |sample: Option<NarrowId>| sample.map_or(0, |sample| sizes.estimate(u64::from(sample)));
        match entry.shape {
            Shape::Clique | Shape::Plain => size(samples().max()),
            Shape::Cycle => {
                samples().map(|sample| sizes.estimate(u64::from(sample))).sum::<u64>() - size(samples().min())
            }
        }
    }

    pub fn group(&self, entry: Entry, before: &Layout, after: &Layout) -> Group {
        let transfers = self.transfers(entry);
        let packets = match entry.shape {
            Shape::Plain => {
                return Group::plain(
                    transfers[0].sample.into(),
                    after.new_holders(before, transfers[0].sample),
                );
            }
            Shape::Clique => [entry.all()].into_iter().collect(),
            // Any one sample unlocks a chain in any order. Size order pads the least.
            Shape::Cycle => {
                let mut by_size: Vec<usize> = (0..transfers.len()).collect();
                by_size.sort_unstable_by_key(|&index| transfers[index].sample);
                by_size.windows(2).map(|pair| (1 << pair[0]) | (1 << pair[1])).collect()
            }
        };
        let receiver = |(index, transfer): (usize, &Transfer)| Receiver {
            worker: transfer.to,
            holds: entry.holds(index),
            wants: 1 << index,
        };
        Group {
            samples: transfers.iter().map(|transfer| transfer.sample.into()).collect(),
            receivers: transfers.iter().enumerate().map(receiver).collect(),
            packets,
        }
    }
}
