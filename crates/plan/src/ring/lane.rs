//! A set of samples that trade a fixed set of seats among themselves, and the calendar they do it by.

use std::ops::Range;

use super::shape::{Shape, Step};
use crate::{Epoch, Key, Permutation, SampleId};

/// The number of a sample, or of a seat, within its lane.
pub(super) type Slot = u16;

pub(super) const MAX_LANE_LEN: u32 = 1 << Slot::BITS;

/// Each period builds on the last, so reaching one from nothing means replaying those before it. To
/// bound that, a lane restarts from fresh seatings this often, at the price of one uncoded period.
const ERA_PERIODS: u64 = 256;

/// No lane restarts before this, so most jobs never pay for it.
const FIRST_RESTART: Epoch = 1024;

/// The samples `first`, `first + stride` and so on, and the seats with the same numbers.
#[derive(Clone, Copy)]
pub(super) struct Lane<'a> {
    pub key: Key,
    pub first: SampleId,
    pub stride: u32,
    pub len: u32,
    /// The step of its first period at which the lane stands in epoch 0.
    pub phase: u32,
    pub shape: Shape,
    pub route: &'a [Step],
}

/// What a lane's key is used for.
enum Purpose {
    Rings,
    Seating,
    Eras,
}

impl Lane<'_> {
    pub fn id(&self, slot: Slot) -> SampleId {
        self.first + u32::from(slot) * self.stride
    }

    pub fn slot(&self, id: SampleId) -> Slot {
        ((id - self.first) / self.stride) as Slot
    }

    /// How many of the lane's samples come before `id`.
    pub fn slots_before(&self, id: SampleId) -> u32 {
        id.saturating_sub(self.first).div_ceil(self.stride).min(self.len)
    }

    /// The period that `epoch` falls in, and its step within that.
    pub fn clock(&self, epoch: Epoch) -> (u64, u32) {
        let period = u64::from(self.shape.period());
        let step = epoch % period + u64::from(self.phase);
        (epoch / period + step / period, (step % period) as u32)
    }

    /// The latest period, up to `period`, whose sources are fresh seatings. Lanes restart at different times.
    pub fn era_start(&self, period: u64) -> u64 {
        let stagger = self.key.draw(Purpose::Eras as u64) % ERA_PERIODS;
        let first = FIRST_RESTART / u64::from(self.shape.period()) + 2 + stagger;
        period.checked_sub(first).map_or(0, |since| period - since % ERA_PERIODS)
    }

    /// From samples to seats, for one source of a period that starts an era.
    pub fn fresh_seating(&self, period: u64, source: u32) -> Permutation {
        Permutation::new(self.key.with(Purpose::Seating as u64).with(period).with(source.into()), self.len)
    }

    pub fn rings(&self, period: u64) -> Rings {
        let order = Permutation::new(self.key.with(Purpose::Rings as u64).with(period), self.len);
        Rings { order, ring_len: self.shape.ring_len, lane_len: self.len }
    }

    /// The steps that become the next period's sources.
    pub fn last_steps(&self) -> &[Step] {
        &self.route[self.route.len() - self.shape.sources as usize..]
    }
}

/// A lane's samples in one period's random order, cut into rings. The last ring takes the remainder too.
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

    /// The sample at every position.
    pub fn all_samples(&self) -> Vec<u32> {
        self.order.all()
    }

    pub fn around(&self, position: u32) -> Ring {
        self.ring((position / self.ring_len).min(self.count() - 1))
    }

    pub fn starting_in(&self, positions: Range<u32>) -> impl Iterator<Item = Ring> {
        let indices =
            positions.start.div_ceil(self.ring_len)..positions.end.div_ceil(self.ring_len).min(self.count());
        indices.map(|index| self.ring(index))
    }

    fn count(&self) -> u32 {
        (self.lane_len / self.ring_len).max(1)
    }

    fn ring(&self, index: u32) -> Ring {
        let start = index * self.ring_len;
        start..if index + 1 == self.count() { self.lane_len } else { start + self.ring_len }
    }
}

/// The position that is `places` further round `ring`, or back if negative.
pub(super) fn round(ring: &Ring, position: u32, places: i32) -> u32 {
    let mut offset = (position - ring.start) as i32 + places;
    // Never more than two turns, and much quicker than a division.
    while !(0..ring.len() as i32).contains(&offset) {
        offset -= offset.signum() * ring.len() as i32;
    }
    ring.start + offset as u32
}
