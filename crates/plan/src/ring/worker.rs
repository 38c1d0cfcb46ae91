//! A worker's view of the rings, at a cost that depends only on its own seats.

use smallvec::SmallVec;

use super::{
    cursor::{Cursor, Occupants},
    lane::{Lane, Slot, round},
    lanes::{Lanes, Steps},
};
use crate::{Arrival, Epoch, Holding, LastUse, SampleId, seats::Seat, segments::Segments};

/// One worker's seats in one lane.
pub(super) struct OwnSeats {
    pub lane_first: Seat,
    cursor: Cursor<Occupants>,
    /// Step by step, the samples in these seats. Each is asked for in every epoch that it is held.
    owned: Box<[SampleId]>,
    /// The period that `owned` is of, and a bit for each step that it has.
    known: (u64, u64),
}

impl OwnSeats {
    /// With about the bytes that they take.
    pub fn by_lane(lanes: &Lanes, seats: impl Iterator<Item = Seat>) -> (Vec<Self>, usize) {
        let mut seats: Vec<_> = seats.map(|seat| (lanes.of(seat).first, seat)).collect();
        seats.sort_unstable();
        let (mut all, mut bytes) = (Vec::new(), 0);
        for seats in seats.chunk_by(|a, b| a.0 == b.0) {
            let lane = lanes.of(seats[0].0);
            let occupants = Occupants::new(&lane, seats.iter().map(|&(_, seat)| lane.slot(seat)).collect());
            let owned: Box<[_]> = vec![0; seats.len() * lane.shape.period() as usize].into();
            bytes += 2 * (size_of::<Self>() + size_of_val(occupants.all())) + size_of_val(&*owned);
            all.push(Self { lane_first: lane.first, cursor: Cursor::new(occupants), owned, known: (0, 0) });
        }
        (all, bytes)
    }

    pub fn slice(&mut self, lane: &Lane, epoch: Epoch, slice: &mut Vec<SampleId>) {
        let (period, now) = lane.clock(epoch);
        slice.extend_from_slice(self.owned(lane, period, now));
    }

    /// A sample may come more than once.
    pub fn holdings(&mut self, lane: &Lane, epoch: Epoch, holdings: &mut Vec<Holding>) {
        let (period, now) = lane.clock(epoch);
        for time in lane.shape.first_holder(now)..lane.shape.period() {
            // What has been trained on and is still held is side information for the next period.
            let due = Some(time.checked_sub(now).unwrap_or(lane.shape.period() - now));
            holdings.extend(self.owned(lane, period, time).iter().map(|&sample| Holding { sample, due }));
        }
    }

    pub fn last_uses(&mut self, lanes: &Lanes, steps: &mut Steps, epoch: Epoch, uses: &mut Vec<LastUse>) {
        let lane = lanes.of(self.lane_first);
        let (period, now) = lane.clock(epoch);
        let epochs = lane.shape.period() - now;
        let (segments, rings) =
            (steps.to(lanes, epoch.saturating_add(epochs.into())), lane.rings(period.saturating_add(1)));
        uses.extend(self.cursor.after(&lane, period).all().iter().map(|&slot| {
            let ring = rings.around(rings.position(slot));
            LastUse { sample: lane.sample(slot), epochs, segment: segments.of(lane.seat(ring.start as Slot)) }
        }));
    }

    /// The samples in these seats in one step of a period.
    fn owned(&mut self, lane: &Lane, period: u64, time: u32) -> &[SampleId] {
        let seats = self.owned.len() / lane.shape.period() as usize;
        let owned = &mut self.owned[time as usize * seats..][..seats];
        let known_steps = if self.known.0 == period { self.known.1 } else { 0 };
        if known_steps >> time & 1 == 0 {
            let (step, rings) = (lane.route[time as usize], lane.rings(period));
            for (sample, &occupant) in
                owned.iter_mut().zip(self.cursor.seek(lane, period).of_source(step.source))
            {
                let position = rings.position(occupant);
                *sample =
                    lane.sample(rings.sample(round(&rings.around(position), position, -(step.mate as i32))));
            }
            self.known = (period, known_steps | 1 << time);
        }
        owned
    }

    /// This worker's part in the groups that start `period`.
    pub fn arrivals(&mut self, lane: &Lane, segments: &Segments, period: u64, arrivals: &mut Vec<Arrival>) {
        let restarts = lane.era_start(period) == period;
        let held = if restarts { self.held_at_end(lane, period - 1) } else { Vec::new() };

        let rings = lane.rings(period);
        let mut positions: Vec<u32> =
            self.cursor.seek(lane, period).all().iter().map(|&sample| rings.position(sample)).collect();
        positions.sort_unstable();
        positions.dedup();
        for own in positions.chunk_by(|&a, &b| rings.around(a) == rings.around(b)) {
            let ring = rings.around(own[0]);
            let segment = segments.of(lane.seat(ring.start as Slot));
            let is_heir = |&position: &u32| {
                (1..lane.shape.ring_len).any(|mate| own.contains(&round(&ring, position, mate as i32)))
            };
            let heirs = ring.clone().filter(is_heir);
            let id = |position: u32| lane.sample(rings.sample(position));
            if restarts {
                let wanted = heirs.map(id).filter(|sample| held.binary_search(sample).is_err());
                arrivals.extend(wanted.map(|sample| Arrival::plain(segment, sample)));
            } else {
                let wants: SmallVec<_> = heirs.filter(|heir| !own.contains(heir)).map(id).collect();
                if !wants.is_empty() {
                    arrivals.push(Arrival { segment, wants, uses: own.iter().copied().map(id).collect() });
                }
            }
        }
    }

    /// Sorted.
    fn held_at_end(&mut self, lane: &Lane, period: u64) -> Vec<SampleId> {
        let mut held: Vec<_> =
            self.cursor.after(lane, period).all().iter().map(|&sample| lane.sample(sample)).collect();
        held.sort_unstable();
        held
    }
}
