//! With few workers, saves one of a ring's two packets with samples that workers have trained on lately.
//!
//! If every receiver holds two of `x`, `y` and `z`, the one packet `x^y^z` serves them all. Among few
//! workers it often happens that each has had a second one in the last periods, and need only keep it.
//! The room for that is free as well: a sample that a worker is to own twice in one period is stored once.
//! Keepsakes change the layout and never a slice, so they may depend on the membership.

use std::{collections::BTreeMap, ops::Range};

use smallvec::SmallVec;

use super::{
    cache::Cache,
    cursor::{Cursor, Seating},
    lane::{Lane, Ring, Slot, round},
};
use crate::{
    Epoch, Mask, SizeProfile, WorkerIx, bits,
    seats::{Seat, Seats},
};

/// With more, too few rings qualify to pay for following whole lanes on every worker.
const MOST_WORKERS: u32 = 24;

/// Following a lane takes time for each sample, and saves the link a little of each byte. A job with
/// more samples than this does without, unless they have `LEAST_MEAN_BYTES`.
const FEW_SAMPLES: u32 = 1 << 17;
const LEAST_MEAN_BYTES: u64 = 4_000;

/// Bounds the tables, which take about ten bytes a sample.
const MOST_SAMPLES: u32 = 20_000_000;

/// A sample is kept for at most this many periods.
pub(super) const MOST_PERIODS: u64 = 3;

/// A sample that a worker keeps after training on it, to decode with when some period starts.
#[derive(Clone, Copy)]
pub(super) struct Keepsake {
    sample: Slot,
    worker: u8,
    /// How many epochs before that period the worker owned it.
    age: u8,
}

pub(super) struct Keepsakes {
    are_worthwhile: bool,
    /// By the lane's first seat.
    lanes: Cache<Seat, OfLane>,
}

struct OfLane {
    /// By seat.
    workers: Box<[u8]>,
    cursor: Cursor<Seating>,
    /// By the period that they are for.
    chosen: BTreeMap<u64, Box<[Keepsake]>>,
}

impl Keepsakes {
    pub fn new(sizes: &SizeProfile, workers: u32, cache_bytes: usize) -> Self {
        Self { are_worthwhile: Self::are_worthwhile(sizes, workers), lanes: Cache::new(cache_bytes) }
    }

    pub fn are_worthwhile(sizes: &SizeProfile, workers: u32) -> bool {
        let is_heavy = sizes.bytes() / u64::from(sizes.samples()) >= LEAST_MEAN_BYTES;
        let most_samples = if is_heavy { MOST_SAMPLES } else { FEW_SAMPLES };
        workers <= MOST_WORKERS && sizes.samples() <= most_samples
    }

    fn applies_to(&self, lane: &Lane) -> bool {
        self.are_worthwhile && lane.shape.ring_len == 3
    }

    /// Those that decode the rings of `period`, sorted by sample.
    pub fn used_in(&mut self, lane: &Lane, seats: &Seats, period: u64) -> &[Keepsake] {
        if !self.applies_to(lane) {
            return &[];
        }
        let OfLane { workers, cursor, chosen } = self.lanes.get(lane.first, || {
            let bytes = lane.len as usize
                * (lane.shape.sources as usize * size_of::<Slot>() + size_of::<Keepsake>() + 1);
            let workers = (0..lane.len).map(|seat| seats.worker(lane.seat(seat as Slot)) as u8).collect();
            (OfLane { workers, cursor: Cursor::new(Seating::new(lane)), chosen: BTreeMap::new() }, bytes)
        });
        chosen.retain(|other, _| other.abs_diff(period) <= MOST_PERIODS + 1);
        chosen.entry(period).or_insert_with(|| choose(cursor, lane, workers, period))
    }

    /// Those among `samples` that are held in `epoch`, sorted by sample.
    pub fn held(&mut self, lane: &Lane, seats: &Seats, epoch: Epoch, samples: Range<u32>) -> Vec<Keepsake> {
        let mut held = Vec::new();
        if !self.applies_to(lane) {
            return held;
        }
        let (period, now) = lane.clock(epoch);
        for ahead in 1..=MOST_PERIODS {
            let until = ahead as u32 * lane.shape.period() - now;
            let keepsakes = among(self.used_in(lane, seats, period + ahead), samples.clone());
            held.extend(keepsakes.iter().filter(|kept| u32::from(kept.age) >= until).copied());
        }
        held.sort_by_key(|kept| kept.sample);
        held
    }
}

pub(super) fn kept_by(keepsakes: &[Keepsake], worker: WorkerIx) -> impl Iterator<Item = Slot> {
    keepsakes.iter().filter(move |kept| WorkerIx::from(kept.worker) == worker).map(|kept| kept.sample)
}

/// The workers that keep `sample`, from a sorted list.
pub(super) fn keepers(keepsakes: &[Keepsake], sample: Slot) -> impl Iterator<Item = WorkerIx> {
    among(keepsakes, sample.into()..u32::from(sample) + 1).iter().map(|kept| kept.worker.into())
}

fn among(keepsakes: &[Keepsake], samples: Range<u32>) -> &[Keepsake] {
    let before = |slot: u32| keepsakes.partition_point(|kept| u32::from(kept.sample) < slot);
    &keepsakes[before(samples.start)..before(samples.end)]
}

/// Takes the rings that need the least keeping first, for as long as all their keepers have room.
fn choose(cursor: &mut Cursor<Seating>, lane: &Lane, workers: &[u8], period: u64) -> Box<[Keepsake]> {
    let past = period.saturating_sub(MOST_PERIODS).max(lane.era_start(period))..period;
    if past.is_empty() {
        return Box::default();
    }
    let history = History::new(cursor, lane, workers, past);
    let rings = lane.rings(period);
    let samples = rings.all_samples();
    let members = |ring: Ring| [0, 1, 2].map(|place| samples[(ring.start + place) as usize] as Slot);
    let mut candidates: Vec<_> = rings
        .starting_in(0..lane.len)
        .filter(|ring| ring.len() == 3)
        .filter_map(|ring| history.second_samples(lane, members(ring)))
        .collect();
    let cost = |kept: &Keepsake| u32::from(kept.age) - 1;
    candidates.sort_by_cached_key(|keepsakes| keepsakes.iter().map(cost).sum::<u32>());

    let mut room = history.room(lane);
    let mut chosen = Vec::new();
    for keepsakes in candidates {
        if keepsakes.iter().all(|kept| cost(kept) <= room[usize::from(kept.worker)]) {
            keepsakes.iter().for_each(|kept| room[usize::from(kept.worker)] -= cost(kept));
            chosen.extend(keepsakes);
        }
    }
    chosen.sort_unstable_by_key(|kept| (kept.sample, kept.worker));
    chosen.into()
}

/// The owners of a lane's samples over some whole periods.
struct History {
    epochs: usize,
    /// Sample by sample, the latest owner first.
    owners: Vec<u8>,
}

impl History {
    fn new(cursor: &mut Cursor<Seating>, lane: &Lane, workers: &[u8], periods: Range<u64>) -> Self {
        let steps = lane.route.len();
        let epochs = (periods.end - periods.start) as usize * steps;
        let mut owners = vec![0; lane.len as usize * epochs];
        for period in periods.clone() {
            let (seating, rings) = (cursor.seek(lane, period), lane.rings(period));
            let (samples, later_epochs) = (rings.all_samples(), (periods.end - 1 - period) as usize * steps);
            for ring in rings.starting_in(0..lane.len) {
                for position in ring.clone() {
                    let row = &mut owners[samples[position as usize] as usize * epochs + later_epochs..];
                    for (owner, step) in row.iter_mut().zip(lane.route.iter().rev()) {
                        let mate = samples[round(&ring, position, step.mate as i32) as usize];
                        *owner = workers[usize::from(seating.seat(step.source, mate as Slot))];
                    }
                }
            }
        }
        Self { epochs, owners }
    }

    fn of(&self, sample: Slot) -> &[u8] {
        &self.owners[usize::from(sample) * self.epochs..][..self.epochs]
    }

    /// What a ring's receivers must keep so that each holds two of its samples, if all of them can.
    fn second_samples(&self, lane: &Lane, ring: [Slot; 3]) -> Option<SmallVec<[Keepsake; 6]>> {
        let as_set = |owners: &[u8]| owners.iter().fold(0, |set: Mask, owner| set | 1 << owner);
        let in_two = |[x, y, z]: [Mask; 3]| x & y | y & z | x & z;
        let holding = ring.map(|sample| as_set(&self.of(sample)[..lane.shape.sources as usize]));
        let lacking = (holding[0] | holding[1] | holding[2]) & !in_two(holding);
        if lacking & !in_two(ring.map(|sample| as_set(self.of(sample)))) != 0 {
            return None;
        }
        let latest_other = |worker: usize| {
            let others = ring.into_iter().zip(holding).filter(|(_, holders)| holders >> worker & 1 == 0);
            let since_owned = |sample| self.of(sample).iter().position(|&owner| usize::from(owner) == worker);
            let (since, sample) =
                others.filter_map(|(sample, _)| Some((since_owned(sample)?, sample))).min()?;
            Some(Keepsake { sample, worker: worker as u8, age: u8::try_from(since + 1).ok()? })
        };
        bits(lacking).map(latest_other).collect()
    }

    /// For each worker, the samples times epochs that it saved in the last period by owning some twice.
    fn room(&self, lane: &Lane) -> [u32; MOST_WORKERS as usize] {
        let mut room = [0; MOST_WORKERS as usize];
        for owners in self.owners.chunks(self.epochs) {
            let mut later_owners: Mask = 0;
            for (since, &owner) in (0..lane.shape.period()).zip(owners) {
                let epochs_held = lane.shape.period() - if since < lane.shape.sources { 0 } else { since };
                room[usize::from(owner)] += (later_owners >> owner & 1) * epochs_held;
                later_owners |= 1 << owner;
            }
        }
        room
    }
}
