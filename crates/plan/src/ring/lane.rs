//! A set of samples that trade a fixed set of seats among themselves, and when they do so.

use std::ops::Range;

use super::shape::{Move, Shape};
use crate::{
    Epoch, NarrowId, Permutation, RandomKey,
    permutation::{Batch, Divisor},
    seats::Seat,
};

/// The number of a sample, or of a seat, within its lane.
pub(super) type Slot = u16;

pub(super) const MAX_LANE_LEN: u32 = 1 << Slot::BITS;

/// An *era* has this many rotations, or more if the corpus is small. After each, a lane restarts from fresh
/// seatings, at the price of one uncoded rotation. That bounds the cost of reaching an epoch from nothing,
/// since each rotation builds on the last and so must be replayed.
const LEAST_ERA_ROTATIONS: u64 = 256;

/// Samples times rotations in an era of a small corpus. Such a corpus has fewer lanes, so a restart weighs
/// more in its epoch, and a replay costs less. More would hold up the stream for too long
/// while a sender replays a lane.
const ERA_WORK: u64 = 1 << 27;

/// The longest era. Replaying even a tiny lane takes some time, and any trainer may ask for any epoch.
const MOST_ERA_ROTATIONS: u64 = 4096;

/// No lane restarts before this, so most jobs never pay for it. Longer eras put it off further.
const FIRST_RESTART: Epoch = 1024;

pub(super) fn era_rotations(corpus_samples: u32) -> u64 {
    (ERA_WORK / u64::from(corpus_samples)).clamp(LEAST_ERA_ROTATIONS, MOST_ERA_ROTATIONS)
}

/// The number of a lane's first rotation. Any would do, but rings are drawn by it, so to change it would
/// change every job's slices.
const FIRST_ROTATION: u64 = 3;

/// `len` consecutive seats, and the samples with the same numbers unless a `mix` draws others.
#[derive(Clone, Copy)]
pub(super) struct Lane<'a> {
    pub key: RandomKey,
    pub first: Seat,
    pub len: u32,
    pub mix: Option<&'a BandOrder>,
    /// The lane's phase in epoch 0.
    pub first_phase: u32,
    pub era_rotations: u64,
    pub shape: Shape,
    pub route: &'a [Move],
}

/// Deals the samples of a band to its lanes at random.
#[derive(Clone, Copy)]
pub(super) struct BandOrder {
    pub first: NarrowId,
    pub order: Permutation,
}

/// What a lane's key is used for.
enum Purpose {
    Rings,
    Seating,
    Eras,
}

impl Lane<'_> {
    pub fn sample(&self, slot: Slot) -> NarrowId {
        let number = self.seat(slot);
        self.mix.map_or(number, |mix| mix.first + mix.order.forward(number - mix.first))
    }

    /// The number of the seat that a sample of this lane's band counts as. It undoes [`Self::sample`].
    pub fn number_of(&self, sample: NarrowId) -> Seat {
        self.mix.map_or(sample, |mix| mix.first + mix.order.inverse(sample - mix.first))
    }

    pub fn seat(&self, slot: Slot) -> Seat {
        self.first + u32::from(slot)
    }

    pub fn slot(&self, seat: Seat) -> Slot {
        (seat - self.first) as Slot
    }

    /// The slots of those of `seats` that are in this lane.
    pub fn slots(&self, seats: Range<Seat>) -> Range<u32> {
        let before = |seat: Seat| seat.saturating_sub(self.first).min(self.len);
        before(seats.start)..before(seats.end)
    }

    /// The rotation that `epoch` falls in, and its phase.
    pub fn clock(&self, epoch: Epoch) -> (u64, u32) {
        let epochs = u64::from(self.shape.rotation_epochs());
        // Rings of two may have a rotation of one epoch, whose count would overflow if it started above 0.
        let first = if self.shape.ring_len == 2 { 0 } else { FIRST_ROTATION };
        let phase = epoch % epochs + u64::from(self.first_phase);
        (first + epoch / epochs + phase / epochs, (phase % epochs) as u32)
    }

    /// The rotation whose rings are sent in the step to `epoch`, if any.
    pub fn rotation_started_by(&self, epoch: Epoch) -> Option<u64> {
        let (rotation, phase) = self.clock(epoch);
        (epoch > 0 && phase == 0).then_some(rotation)
    }

    /// The latest rotation, up to `rotation`, whose sources are fresh seatings. Lanes restart at different
    /// times.
    pub fn era_start(&self, rotation: u64) -> u64 {
        let since_first = rotation.checked_sub(self.first_restarted_rotation());
        since_first.map_or(0, |since| rotation - since % self.era_rotations)
    }

    /// The first epoch whose step sends this lane plain.
    pub fn first_restart(&self) -> Epoch {
        let (rotation, phase) = self.clock(0);
        (self.first_restarted_rotation() - rotation) * u64::from(self.shape.rotation_epochs())
            - u64::from(phase)
    }

    fn first_restarted_rotation(&self) -> u64 {
        let stagger = self.key.draw(Purpose::Eras as u64) % LEAST_ERA_ROTATIONS;
        let earliest = FIRST_RESTART / u64::from(self.shape.rotation_epochs()) + FIRST_ROTATION + 2;
        earliest + (self.era_rotations - LEAST_ERA_ROTATIONS) + stagger
    }

    /// From samples to seats, for one source of a rotation that starts an era.
    pub fn fresh_seating(&self, rotation: u64, source: u32) -> Permutation {
        Permutation::new(self.key.with(Purpose::Seating as u64).with(rotation).with(source.into()), self.len)
    }

    pub fn rings(&self, rotation: u64) -> Rings {
        let order = Permutation::new(self.key.with(Purpose::Rings as u64).with(rotation), self.len);
        Rings { order, ring_len: self.shape.ring_len, lane_len: self.len }
    }

    /// The moves whose seatings become the next rotation's sources.
    pub fn last_moves(&self) -> &[Move] {
        &self.route[self.route.len() - self.shape.sources as usize..]
    }
}

/// A lane's samples in one rotation's random order, cut into rings. The last ring takes the remainder too.
///
/// The first sample is a ring by itself and keeps its own seats. Without it no sample could, and so every
/// seat of the lane is as likely as any other, whichever seat the sample had before.
pub(super) struct Rings {
    order: Permutation,
    ring_len: u32,
    lane_len: u32,
}

/// The positions of one ring in that order.
pub(super) type Ring = Range<u32>;

impl Rings {
    pub fn sample(&self, position: u32) -> Slot {
        self.order.forward(position) as Slot
    }

    pub fn position(&self, sample: Slot) -> u32 {
        self.order.inverse(sample.into())
    }

    /// Replaces each sample by the ring-mate that is so many places further on, or back if negative. The samples come
    /// in equal runs, one for each number of `places`.
    pub fn to_mates(&self, samples: &mut [Slot], places: &[i32]) {
        let run_len = samples.len() / places.len();
        // Listing the lane takes each of its samples through the order once, and a lookup takes one twice.
        if 2 * samples.len() > self.lane_len as usize {
            for (run, mates) in samples.chunks_mut(run_len).zip(self.all_mates(places.iter().copied())) {
                for sample in run {
                    *sample = mates[usize::from(*sample)];
                }
            }
            return;
        }
        let order = Batch::new(&self.order, samples.len());
        order.inverse(samples);
        for (positions, &places) in samples.chunks_mut(run_len).zip(places) {
            self.shift(positions, places);
        }
        order.forward(samples);
    }

    /// For each number of `places`, every sample's ring-mate that is so far on.
    pub fn all_mates(&self, places: impl Iterator<Item = i32>) -> impl Iterator<Item = Vec<Slot>> {
        let mut order = Vec::from_iter((0..self.lane_len).map(|position| position as Slot));
        Batch::new(&self.order, order.len()).forward(&mut order);
        let (ring_len, usual) = (self.ring_len as usize, self.usual_positions());
        places.map(move |places| {
            let mut mates = vec![0; order.len()];
            for offset in 0..ring_len {
                let mate = shifted(&(0..self.ring_len), offset as u32, places) as usize;
                for ring in order[usual.start as usize..usual.end as usize].chunks_exact(ring_len) {
                    mates[usize::from(ring[offset])] = ring[mate];
                }
            }
            for position in (0..usual.start).chain(usual.end..self.lane_len) {
                let mate = shifted(&self.around(position), position, places);
                mates[usize::from(order[position as usize])] = order[mate as usize];
            }
            mates
        })
    }

    /// [`shifted`] for many positions, with no branch that is hard to predict.
    fn shift(&self, positions: &mut [Slot], places: i32) {
        let (ring_len, usual) = (self.ring_len as u16, self.usual_positions());
        let (divisor, ahead) = (Divisor::new(self.ring_len), places.rem_euclid(ring_len.into()) as u16);
        for position in positions {
            *position = if usual.contains(&(*position).into()) {
                let wraps = divisor.divide(*position - 1).1 + ahead >= ring_len;
                *position + ahead - ring_len * u16::from(wraps)
            } else {
                shifted(&self.around((*position).into()), (*position).into(), places) as Slot
            };
        }
    }

    /// The positions of all rings but the first and the last, which have other lengths.
    fn usual_positions(&self) -> Range<u32> {
        1..self.ring(self.count() - 1).start.max(1)
    }

    /// The ring that has `position`.
    pub fn around(&self, position: u32) -> Ring {
        self.ring(self.first_index(position + 1) - 1)
    }

    pub fn starting_in(&self, positions: Range<u32>) -> impl Iterator<Item = Ring> {
        (self.first_index(positions.start)..self.first_index(positions.end)).map(|index| self.ring(index))
    }

    /// The number of the first ring that starts at `position` or later.
    fn first_index(&self, position: u32) -> u32 {
        if position == 0 { 0 } else { (1 + (position - 1).div_ceil(self.ring_len)).min(self.count()) }
    }

    fn count(&self) -> u32 {
        1 + (self.lane_len - 1) / self.ring_len
    }

    fn ring(&self, index: u32) -> Ring {
        let start = |index: u32| (index * self.ring_len).saturating_sub(self.ring_len - 1);
        start(index)..if index + 1 == self.count() { self.lane_len } else { start(index + 1) }
    }
}

/// The position that is `places` further round `ring`, or back if negative.
pub(super) fn shifted(ring: &Ring, position: u32, places: i32) -> u32 {
    let mut offset = (position - ring.start) as i32 + places;
    // Never more than two laps, and much quicker than a division.
    while !(0..ring.len() as i32).contains(&offset) {
        offset -= offset.signum() * ring.len() as i32;
    }
    ring.start + offset as u32
}
