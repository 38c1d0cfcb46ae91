//! The storage map: a scheme's layout plus each worker's exceptions to it, and what a sender makes of
//! a group once it knows them.

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::{
    Epoch, Group, Mask, ReadingOrder, Receiver, RecordId, SEGMENTS, SampleId, Scheme, SizeProfile, Stream,
    WorkerIx, bundle::Bundle,
};

/// A sample may be resent once in so many epochs. What those bring takes two and a half slices of disk.
pub(crate) const RESEND_EPOCHS: u32 = 4;

pub(crate) fn resend_segment(sample: RecordId) -> u32 {
    (sample.greatest_sample().0 / u64::from(RESEND_EPOCHS) % u64::from(SEGMENTS)) as u32
}

/// How one worker departs from the layout. Without faults its lists are empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Needs {
    pub wanted: Wanted,
    /// Side information that the layout credits it with and that it does not hold. Sorted.
    pub lacks: Vec<RecordId>,
    /// Copies that its disk had no room for, and that a step is to bring again. In the order of their segments.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub resends: Vec<RecordId>,
    /// In a step of the grid, where it says nothing else: the segments in which it has no use for its blocks. Sorted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub skipped_segments: Vec<u16>,
}

/// Which of the samples that the stream offers it the worker will take. The list is sorted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wanted {
    AllBut(Vec<RecordId>),
    Only(Vec<RecordId>),
}

impl Needs {
    pub const NO_EXCEPTIONS: Self = Self {
        wanted: Wanted::AllBut(Vec::new()),
        lacks: Vec::new(),
        resends: Vec::new(),
        skipped_segments: Vec::new(),
    };
    pub const NOTHING: Self = Self {
        wanted: Wanted::Only(Vec::new()),
        lacks: Vec::new(),
        resends: Vec::new(),
        skipped_segments: Vec::new(),
    };

    pub fn memory_bytes(&self) -> u64 {
        let (Wanted::AllBut(listed) | Wanted::Only(listed)) = &self.wanted;
        ((listed.capacity() + self.lacks.capacity() + self.resends.capacity()) * size_of::<RecordId>()
            + self.skipped_segments.capacity() * size_of::<u16>()) as u64
    }

    pub fn wants(&self, record: impl Into<RecordId>) -> bool {
        match &self.wanted {
            Wanted::AllBut(skipped) => skipped.binary_search(&record.into()).is_err(),
            Wanted::Only(wanted) => wanted.binary_search(&record.into()).is_ok(),
        }
    }

    /// The receiver as it really is: without what the worker lacks or does not want.
    fn amend(&self, receiver: Receiver, samples: &[SampleId]) -> Receiver {
        let keep = |mask, test: &dyn Fn(SampleId) -> bool| {
            bits(mask).filter(|&bit| test(samples[bit])).fold(0, |kept, bit| kept | 1 << bit)
        };
        Receiver {
            worker: receiver.worker,
            holds: keep(receiver.holds, &|sample| self.lacks.binary_search(&sample.into()).is_err()),
            wants: keep(receiver.wants, &|sample| self.wants(sample)),
        }
    }
}

/// Packets ready to be sent, and who hears them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Broadcast {
    pub samples: SmallVec<[SampleId; 4]>,
    pub packets: SmallVec<[Mask; 4]>,
    pub receivers: SmallVec<[WorkerIx; 8]>,
    /// If there are two packets: for each, the receivers that use no other, with a bit for each place in their list.
    pub takers_of_half: [Mask; 2],
}

impl Broadcast {
    pub fn plain(sample: SampleId, receivers: SmallVec<[WorkerIx; 8]>) -> Self {
        Self { samples: smallvec![sample], packets: smallvec![1], receivers, ..Self::default() }
    }
}

/// Every member's acknowledged needs. A worker that has reported nothing is sent nothing.
#[derive(Clone, Debug)]
pub struct StorageMap {
    needs: Vec<Needs>,
    sizes: SizeProfile,
}

impl StorageMap {
    pub fn new(workers: u32, sizes: SizeProfile) -> Self {
        Self { needs: vec![Needs::NOTHING; workers as usize], sizes }
    }

    pub fn set(&mut self, worker: WorkerIx, needs: Needs) {
        if let Some(slot) = self.needs.get_mut(worker as usize) {
            *slot = needs;
        }
    }

    /// One segment of `stream`, reduced to what the workers need and can decode.
    pub fn broadcasts(
        &self,
        scheme: &mut dyn Scheme,
        stream: Stream,
        epoch: Epoch,
        segment: u32,
        emit: &mut dyn FnMut(Broadcast),
    ) {
        let mut emit = |broadcast| {
            if let Some(broadcast) = broadcast {
                emit(broadcast);
            }
        };
        match stream {
            Stream::Step => {
                let (mut bundle, together) =
                    (Bundle::new(&self.sizes), Bundle::segments_together(&self.sizes));
                let end = segment + 1;
                for segment in if end.is_multiple_of(together) { end - together..end } else { 0..0 } {
                    scheme.groups(epoch, segment, &mut |group| {
                        emit(self.adapt(group).and_then(|broadcast| bundle.add(broadcast)))
                    });
                    for broadcast in self.resends(segment) {
                        emit(bundle.add(broadcast));
                    }
                }
                for broadcast in bundle.rest() {
                    emit(Some(broadcast));
                }
            }
            Stream::Fill => scheme.holders(epoch, segment, &mut |sample, holders| {
                emit(self.plain(sample, holders.iter().copied()))
            }),
            Stream::Owners => scheme.holders(epoch, segment, &mut |sample, holders| {
                emit(self.plain(sample, holders.iter().copied().take(1)))
            }),
            Stream::Exchange => {}
            Stream::Everything => {
                let edge = |segment| self.sizes.samples() * u64::from(segment) / u64::from(SEGMENTS);
                for sample in edge(segment)..edge(segment + 1) {
                    emit(self.plain(SampleId(sample), 0..self.needs.len() as WorkerIx));
                }
            }
            Stream::Rest => {}
        }
    }

    /// As [`Self::broadcasts`], for a plain stream that goes in reading order.
    pub fn broadcasts_in(
        &self,
        order: &ReadingOrder,
        stream: Stream,
        segment: u32,
        emit: &mut dyn FnMut(Broadcast),
    ) {
        order.holders(segment, &mut |sample, holders| {
            let broadcast = match stream {
                Stream::Everything => self.plain(sample, 0..self.needs.len() as WorkerIx),
                Stream::Owners => self.plain(sample, holders[..1].iter().copied()),
                _ => self.plain(sample, holders.iter().copied()),
            };
            if let Some(broadcast) = broadcast {
                emit(broadcast);
            }
        });
    }

    /// Each sample of this segment that some workers want again, plain, to all of them.
    fn resends(&self, segment: u32) -> Vec<Broadcast> {
        let mut asked = Vec::new();
        for (worker, Needs { resends, .. }) in (0..).zip(&self.needs) {
            let from = &resends[resends.partition_point(|&sample| resend_segment(sample) < segment)..];
            let within = from.iter().take_while(|&&sample| resend_segment(sample) == segment);
            asked.extend(
                within
                    .filter_map(|it| it.sample())
                    .filter(|&it| it.0 < self.sizes.samples())
                    .map(|sample| (sample, worker)),
            );
        }
        asked.sort_unstable();
        asked.dedup();
        let plain = |asked: &[(SampleId, WorkerIx)]| {
            Broadcast::plain(asked[0].0, asked.iter().map(|&(_, worker)| worker).collect())
        };
        asked.chunk_by(|a, b| a.0 == b.0).map(plain).collect()
    }

    pub(crate) fn workers(&self) -> u32 {
        self.needs.len() as u32
    }

    /// Whether the worker takes its blocks in this segment of a step of the grid.
    pub(crate) fn listens_to(&self, worker: WorkerIx, segment: u32) -> bool {
        let Needs { wanted, skipped_segments, .. } = &self.needs[worker as usize];
        matches!(wanted, Wanted::AllBut(_)) && skipped_segments.binary_search(&(segment as u16)).is_err()
    }

    pub(crate) fn plain(
        &self,
        sample: SampleId,
        offered_to: impl Iterator<Item = WorkerIx>,
    ) -> Option<Broadcast> {
        let receivers: SmallVec<_> =
            offered_to.filter(|&worker| self.needs[worker as usize].wants(sample)).collect();
        (!receivers.is_empty()).then(|| Broadcast::plain(sample, receivers))
    }

    /// The cheapest packets we can find from which every receiver gets what it still wants.
    fn adapt(&self, group: &Group) -> Option<Broadcast> {
        let amended = group.receivers.iter().map(|&r| self.needs[r.worker as usize].amend(r, &group.samples));
        let receivers: SmallVec<[Receiver; 8]> = amended.filter(|receiver| receiver.wants != 0).collect();
        if receivers.is_empty() {
            return None;
        }
        let workers = receivers.iter().map(|receiver| receiver.worker).collect();
        if receivers == group.receivers {
            let (samples, packets) = (group.samples.clone(), group.packets.clone());
            let takers_of_half = takers_of_half(&packets, &receivers);
            return Some(Broadcast { samples, packets, receivers: workers, takers_of_half });
        }

        let wanted = receivers.iter().fold(0, |all, receiver| all | receiver.wants);
        let plain = bits(wanted).map(|bit| 1 << bit).collect();
        let cost = |packets: &SmallVec<[Mask; 4]>| -> u64 {
            let longest = |&packet| bits(packet).map(|bit| group.samples[bit]).max().unwrap_or(SampleId(0));
            packets.iter().map(|packet| self.sizes.estimate(longest(packet))).sum()
        };
        let coded = complete_packets(group, &receivers);
        // On a tie plain wins: it depends on nobody's disk.
        let packets = std::cmp::min_by_key(plain, coded, cost);

        let takers_of_half = takers_of_half(&packets, &receivers);
        let used = packets.iter().fold(0, |all, packet| all | packet);
        let renumber =
            |packet| bits(packet).fold(0, |new, bit| new | 1 << (used & ((1 << bit) - 1)).count_ones());
        Some(Broadcast {
            samples: bits(used).map(|bit| group.samples[bit]).collect(),
            packets: packets.into_iter().map(renumber).collect(),
            receivers: workers,
            takers_of_half,
        })
    }
}

/// A worker with two seats in a ring holds two of its samples, and one packet gives it the third.
fn takers_of_half(packets: &[Mask], receivers: &[Receiver]) -> [Mask; 2] {
    let mut takers = [0; 2];
    for (place, receiver) in (0..Mask::BITS).zip(receivers).filter(|_| packets.len() == 2) {
        let is_enough = |&packet: &Mask| receiver.wants & !peel(receiver.holds, &[packet], |_, _| {}) == 0;
        if let Some(half) = packets.iter().position(is_enough) {
            takers[half] |= 1 << place;
        }
    }
    takers
}

/// Adds plain packets until everybody can decode, then drops those that nobody relies on.
fn complete_packets(group: &Group, receivers: &[Receiver]) -> SmallVec<[Mask; 4]> {
    let mut packets = group.packets.clone();
    let unreached =
        |receiver: &Receiver, packets: &[Mask]| receiver.wants & !peel(receiver.holds, packets, |_, _| {});
    for receiver in receivers {
        while let Some(smallest) = bits(unreached(receiver, &packets)).min_by_key(|&bit| group.samples[bit]) {
            packets.push(1 << smallest);
        }
    }
    for index in (0..packets.len()).rev() {
        let packet = packets.remove(index);
        if receivers.iter().any(|receiver| unreached(receiver, &packets) != 0) {
            packets.insert(index, packet);
        }
    }
    packets
}

/// The one decoding rule: a packet with one unknown sample yields it. Calls `yields(packet, sample)`
/// with their indices in an order that works, and returns all that is known at the end.
pub fn peel(mut known: Mask, packets: &[Mask], mut yields: impl FnMut(usize, usize)) -> Mask {
    while let Some(index) = packets.iter().position(|packet| (packet & !known).is_power_of_two()) {
        let unknown = packets[index] & !known;
        yields(index, unknown.trailing_zeros() as usize);
        known |= unknown;
    }
    known
}

/// The indices of a mask's set bits, rising.
pub fn bits(mut mask: Mask) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit = (mask != 0).then(|| mask.trailing_zeros() as usize)?;
        mask &= mask - 1;
        Some(bit)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Samples 10, 11 and 12; worker `w` holds the `w % 3`-th and wants the other two.
    fn ring() -> Group {
        let receiver = |worker| Receiver { worker, holds: 1 << (worker % 3), wants: 7 ^ 1 << (worker % 3) };
        Group {
            samples: [10, 11, 12].map(SampleId)[..].into(),
            packets: smallvec![0b011, 0b110],
            receivers: (0..6).map(receiver).collect(),
        }
    }

    fn map(default: Needs) -> StorageMap {
        let mut map = StorageMap::new(6, SizeProfile::of(20, |_| 100));
        for worker in 0..6 {
            map.set(worker, default.clone());
        }
        map
    }

    #[test]
    fn a_receiver_that_holds_nothing_costs_one_plain_packet() {
        let mut map = map(Needs::NO_EXCEPTIONS);
        assert_eq!(map.adapt(&ring()).unwrap().packets.len(), 2);
        map.set(0, Needs { lacks: vec![10.into()], ..Needs::NO_EXCEPTIONS });
        let sent = map.adapt(&ring()).unwrap();
        assert_eq!((sent.packets.len(), sent.receivers.len()), (3, 6));
        assert_eq!(peel(0, &sent.packets, |_, _| {}), 0b111);
    }

    #[test]
    fn a_worker_with_two_seats_takes_one_packet_unless_it_lacks_a_sample() {
        let (mut map, mut ring) = (map(Needs::NO_EXCEPTIONS), ring());
        assert_eq!(map.adapt(&ring).unwrap().takers_of_half, [0, 0]);
        ring.receivers[1] = Receiver { worker: 1, holds: 0b110, wants: 0b001 };
        ring.receivers[4] = Receiver { worker: 4, holds: 0b011, wants: 0b100 };
        assert_eq!(map.adapt(&ring).unwrap().takers_of_half, [1 << 1, 1 << 4]);
        map.set(1, Needs { lacks: vec![11.into()], ..Needs::NO_EXCEPTIONS });
        assert_eq!(map.adapt(&ring).unwrap().takers_of_half, [0, 1 << 4]);
    }

    #[test]
    fn a_lone_want_is_sent_plain_and_no_want_sends_nothing() {
        let mut map = map(Needs::NOTHING);
        assert_eq!(map.adapt(&ring()), None);
        map.set(3, Needs { wanted: Wanted::Only(vec![12.into()]), ..Needs::NOTHING });
        let plain = Broadcast::plain(SampleId(12), smallvec![3]);
        assert_eq!(map.adapt(&ring()), Some(plain));
    }

    #[test]
    fn a_silent_worker_is_left_out_and_the_rest_stay_coded() {
        let mut map = map(Needs::NO_EXCEPTIONS);
        map.set(4, Needs::NOTHING);
        let sent = map.adapt(&ring()).unwrap();
        assert_eq!((&sent.packets[..], &sent.receivers[..]), (&[0b011, 0b110][..], &[0, 1, 2, 3, 5][..]));
    }
}
