//! A sender's view of the rings: whole groups, for a range of one lane at a time.

use std::ops::Range;

use smallvec::SmallVec;

use super::{
    cursor::{Cursor, Seating},
    lane::{Lane, Ring, Rings, Slot, round},
};
use crate::{
    Epoch, Group, Mask, Receiver, SampleId, WorkerIx,
    scheme::{chain, distinct},
    seats::{Seat, Seats},
};

/// The cursors of one lane.
pub(super) struct LaneCursor {
    current: Cursor<Seating>,
    /// What workers held when the last era ended, and the period which that preceded.
    before_restart: Option<(u64, Seating)>,
}

impl LaneCursor {
    /// With about the bytes that it takes.
    pub fn new(lane: &Lane) -> (Self, usize) {
        let bytes = (lane.len * lane.shape.sources) as usize * size_of::<Slot>();
        (Self { current: Cursor::new(Seating::new(lane)), before_restart: None }, bytes)
    }

    /// The groups that start `period`, for the rings that count as the seats with these `numbers`.
    pub fn groups(
        &mut self,
        lane: &Lane,
        seats: &Seats,
        period: u64,
        numbers: Range<Seat>,
        emit: &mut dyn FnMut(&Group),
    ) {
        if lane.era_start(period) != period {
            self.before_restart = None;
        } else if self.before_restart.as_ref().is_none_or(|(restart, _)| *restart != period) {
            self.before_restart = Some((period, self.current.after(lane, period - 1)));
        }
        let view = View { lane, seats, rings: lane.rings(period), seating: self.current.seek(lane, period) };
        for ring in view.rings.starting_in(lane.slots(numbers)) {
            match &self.before_restart {
                None => view.coded_group(&ring, emit),
                Some((_, held)) => view.plain_groups(&ring, held, emit),
            }
        }
    }

    pub fn holders(
        &mut self,
        lane: &Lane,
        seats: &Seats,
        epoch: Epoch,
        numbers: Range<Seat>,
        emit: &mut dyn FnMut(SampleId, &[WorkerIx]),
    ) {
        let (period, now) = lane.clock(epoch);
        let view = View { lane, seats, rings: lane.rings(period), seating: self.current.seek(lane, period) };
        for sample in lane.slots(numbers).map(|slot| slot as Slot) {
            let times = (now..lane.shape.period()).chain(lane.shape.first_holder(now)..now);
            let owners = view.owners(view.rings.position(sample), times);
            emit(lane.sample(sample), &owners);
        }
    }
}

/// One period of one lane.
struct View<'a> {
    lane: &'a Lane<'a>,
    seats: &'a Seats,
    rings: Rings,
    seating: &'a Seating,
}

impl View<'_> {
    fn worker(&self, seating: &Seating, source: u32, sample: Slot) -> WorkerIx {
        self.seats.worker(self.lane.seat(seating.seat(source, sample)))
    }

    /// The distinct owners of the sample at `position`, in some steps of the period.
    fn owners(&self, position: u32, times: impl Iterator<Item = u32>) -> SmallVec<[WorkerIx; 8]> {
        let ring = self.rings.around(position);
        distinct(times.map(|time| {
            let step = self.lane.route[time as usize];
            self.worker(
                self.seating,
                step.source,
                self.rings.sample(round(&ring, position, step.mate as i32)),
            )
        }))
    }

    /// The ring's chain of packets. It runs in order of size, so that the largest sample pads only one.
    fn coded_group(&self, ring: &Ring, emit: &mut dyn FnMut(&Group)) {
        let members: SmallVec<[Slot; 8]> = ring.clone().map(|position| self.rings.sample(position)).collect();
        let samples: SmallVec<[SampleId; 4]> =
            members.iter().map(|&member| self.lane.sample(member)).collect();
        let bit = |position: u32| -> Mask {
            let sample = samples[(position - ring.start) as usize];
            1 << samples.iter().filter(|&&other| other < sample).count()
        };
        let mut group = Group::default();
        for (position, &member) in ring.clone().zip(&members) {
            let heirs = (1..self.lane.shape.ring_len).map(|mate| bit(round(ring, position, -(mate as i32))));
            let (holds, wants) = (bit(position), heirs.fold(0, |mask, heir| mask | heir));
            for source in 0..self.lane.shape.sources {
                let worker = self.worker(self.seating, source, member);
                match group.receivers.iter_mut().find(|receiver| receiver.worker == worker) {
                    Some(known) => {
                        *known = Receiver { worker, holds: known.holds | holds, wants: known.wants | wants }
                    }
                    None => group.receivers.push(Receiver { worker, holds, wants }),
                }
            }
        }
        group.receivers.retain(|receiver| {
            receiver.wants &= !receiver.holds;
            receiver.wants != 0
        });
        if !group.receivers.is_empty() {
            group.samples = samples;
            group.samples.sort_unstable();
            group.packets.extend(chain(members.len()));
            emit(&group);
        }
    }

    /// When an era starts, what workers hold has nothing to do with the new rings.
    fn plain_groups(&self, ring: &Ring, held: &Seating, emit: &mut dyn FnMut(&Group)) {
        for position in ring.clone() {
            let sample = self.rings.sample(position);
            let mut receivers = self.owners(position, 0..self.lane.shape.period());
            for source in 0..self.lane.shape.sources {
                let holder = self.worker(held, source, sample);
                receivers.retain(|worker| *worker != holder);
            }
            if !receivers.is_empty() {
                emit(&Group::plain(self.lane.sample(sample), receivers));
            }
        }
    }
}
