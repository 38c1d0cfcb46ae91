//! A worker's view of the rings, at a cost that depends only on its own seats.

use smallvec::SmallVec;

use super::{
    cursor::{Cursor, Occupants},
    lane::{Lane, Slot, shifted},
    lanes::{Lanes, StepSegments},
    shape::Move,
};
use crate::{
    Arrival, Epoch, Holding, LastUse, NarrowId, RecordId, SampleId, seats::Seat, segments::Segments,
};

/// One worker's seats in one lane.
pub(super) struct OwnSeats {
    pub lane_first: Seat,
    cursor: Cursor<Occupants>,
    /// Phase by phase, the samples in these seats. Each is asked for in every epoch that it is held.
    owned: Box<[NarrowId]>,
    owned_rotation: u64,
    /// A bit for each phase of that rotation that `owned` has.
    owned_phases: u64,
}

impl OwnSeats {
    /// Sorts a worker's seats into their lanes. Also returns about the bytes that they take.
    pub fn by_lane(lanes: &Lanes, seats: impl Iterator<Item = Seat>) -> (Vec<Self>, usize) {
        let mut seats: Vec<_> = seats.map(|seat| (lanes.of(seat).first, seat)).collect();
        crate::sort_long_by_key(&mut seats, |&(_, seat)| seat);
        let (mut all, mut bytes) = (Vec::new(), 0);
        for seats in seats.chunk_by(|a, b| a.0 == b.0) {
            let lane = lanes.of(seats[0].0);
            let occupants = Occupants::new(&lane, seats.iter().map(|&(_, seat)| lane.slot(seat)).collect());
            let owned: Box<[_]> = vec![0; seats.len() * lane.shape.rotation_epochs() as usize].into();
            bytes += 2 * (size_of::<Self>() + size_of_val(occupants.all())) + size_of_val(&*owned);
            all.push(Self {
                lane_first: lane.first,
                cursor: Cursor::new(occupants),
                owned,
                owned_rotation: 0,
                owned_phases: 0,
            });
        }
        (all, bytes)
    }

    pub fn slice(&mut self, lane: &Lane, epoch: Epoch, slice: &mut Vec<SampleId>) {
        let (rotation, now) = lane.clock(epoch);
        slice.extend(self.owned(lane, rotation, now).iter().copied().map(SampleId::from));
    }

    /// Adds what these seats hold at `epoch`. A sample may come more than once.
    pub fn holdings(&mut self, lane: &Lane, epoch: Epoch, holdings: &mut Vec<Holding>) {
        let (rotation, now) = lane.clock(epoch);
        for phase in lane.shape.first_holder(now)..lane.shape.rotation_epochs() {
            // What has been trained on and is still held is side information for the next rotation.
            let due = Some(phase.checked_sub(now).unwrap_or(lane.shape.rotation_epochs() - now));
            holdings.extend(self.owned(lane, rotation, phase).iter().map(|&sample| Holding::of(sample, due)));
        }
    }

    pub fn last_uses(
        &mut self,
        lanes: &Lanes,
        steps: &mut StepSegments,
        epoch: Epoch,
        uses: &mut Vec<LastUse>,
    ) {
        let lane = lanes.of(self.lane_first);
        let (rotation, now) = lane.clock(epoch);
        let epochs = lane.shape.rotation_epochs() - now;
        let (segments, rings) =
            (steps.to(lanes, epoch.saturating_add(epochs.into())), lane.rings(rotation.saturating_add(1)));
        uses.extend(self.cursor.after(&lane, rotation).all().iter().map(|&slot| {
            let ring = rings.around(rings.position(slot));
            LastUse {
                record: SampleId::from(lane.sample(slot)).into(),
                epochs,
                segment: segments.of(lane.seat(ring.start as Slot)),
            }
        }));
    }

    /// The samples in these seats in one phase of a rotation.
    fn owned(&mut self, lane: &Lane, rotation: u64, phase: u32) -> &[NarrowId] {
        let seats = self.owned.len() / lane.shape.rotation_epochs() as usize;
        let owned = &mut self.owned[phase as usize * seats..][..seats];
        if self.owned_rotation != rotation {
            (self.owned_rotation, self.owned_phases) = (rotation, 0);
        }
        if self.owned_phases >> phase & 1 == 0 {
            let (Move { source, mate }, rings) = (lane.route[phase as usize], lane.rings(rotation));
            for (sample, &occupant) in
                owned.iter_mut().zip(self.cursor.seek(lane, rotation).of_source(source))
            {
                let position = rings.position(occupant);
                *sample =
                    lane.sample(rings.sample(shifted(&rings.around(position), position, -(mate as i32))));
            }
            self.owned_phases |= 1 << phase;
        }
        owned
    }

    /// This worker's part in the groups that start `rotation`.
    pub fn arrivals(&mut self, lane: &Lane, segments: &Segments, rotation: u64, arrivals: &mut Vec<Arrival>) {
        let restarts = lane.era_start(rotation) == rotation;
        let held = if restarts { self.held_at_end(lane, rotation - 1) } else { Vec::new() };

        let rings = lane.rings(rotation);
        let mut positions: Vec<u32> =
            self.cursor.seek(lane, rotation).all().iter().map(|&sample| rings.position(sample)).collect();
        positions.sort_unstable();
        positions.dedup();
        for own in positions.chunk_by(|&a, &b| rings.around(a) == rings.around(b)) {
            let ring = rings.around(own[0]);
            let segment = segments.of(lane.seat(ring.start as Slot));
            let is_successor = |&position: &u32| {
                (1..lane.shape.ring_len).any(|mate| own.contains(&shifted(&ring, position, mate as i32)))
            };
            let successors = ring.clone().filter(is_successor);
            let id = |position: u32| lane.sample(rings.sample(position));
            if restarts {
                let wanted = successors.map(id).filter(|sample| held.binary_search(sample).is_err());
                arrivals.extend(wanted.map(|sample| Arrival::plain(segment, sample.into())));
            } else {
                let record = |position| RecordId::from(SampleId::from(id(position)));
                let wants: SmallVec<_> =
                    successors.filter(|successor| !own.contains(successor)).map(record).collect();
                if !wants.is_empty() {
                    arrivals.push(Arrival {
                        segment,
                        wants,
                        uses: own.iter().copied().map(record).collect(),
                    });
                }
            }
        }
    }

    /// What these seats hold when `rotation` ends, sorted.
    fn held_at_end(&mut self, lane: &Lane, rotation: u64) -> Vec<NarrowId> {
        let mut held: Vec<_> =
            self.cursor.after(lane, rotation).all().iter().map(|&sample| lane.sample(sample)).collect();
        held.sort_unstable();
        held
    }
}
