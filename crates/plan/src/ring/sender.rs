//! A sender's view of the rings: whole groups, for a range of one lane at a time.

use std::ops::Range;

use smallvec::SmallVec;

use super::{
    cursor::{Cursor, Seating},
    lane::{Lane, Ring, Rings, Slot, shifted},
    shape::Move,
};
use crate::{
    Epoch, Group, Mask, Receiver, SampleId, WorkerIx,
    scheme::{chain, distinct},
    seats::{Seat, Seats},
};

/// The cursors of one lane.
pub(super) struct LaneCursor {
    current: Cursor<Seating>,
    /// What workers held when the last era ended, and the rotation which that preceded.
    before_restart: Option<(u64, Seating)>,
}

impl LaneCursor {
    /// A new cursor, and about the bytes that it takes.
    pub fn new(lane: &Lane) -> (Self, usize) {
        let bytes = (lane.len * lane.shape.sources) as usize * size_of::<Slot>();
        (Self { current: Cursor::new(Seating::new(lane)), before_restart: None }, bytes)
    }

    /// The groups that start `rotation`, for the rings that count as the seats with these `numbers`.
    pub fn groups(
        &mut self,
        lane: &Lane,
        seats: &Seats,
        rotation: u64,
        numbers: Range<Seat>,
        emit: &mut dyn FnMut(&Group),
    ) {
        if lane.era_start(rotation) != rotation {
            self.before_restart = None;
        } else if self.before_restart.as_ref().is_none_or(|(restart, _)| *restart != rotation) {
            self.before_restart = Some((rotation, self.current.after(lane, rotation - 1)));
        }
        let view = RotationView {
            lane,
            seats,
            rings: lane.rings(rotation),
            seating: self.current.seek(lane, rotation),
        };
        for ring in view.rings.starting_in(lane.slots(numbers)) {
            match &self.before_restart {
                None => view.coded_group(&ring, emit),
                Some((_, held)) => view.plain_groups(&ring, held, emit),
            }
        }
    }

    /// The holders at `epoch` of the samples that count as the seats with these `numbers`.
    pub fn holders(
        &mut self,
        lane: &Lane,
        seats: &Seats,
        epoch: Epoch,
        numbers: Range<Seat>,
        emit: &mut dyn FnMut(SampleId, &[WorkerIx]),
    ) {
        let (rotation, now) = lane.clock(epoch);
        let view = RotationView {
            lane,
            seats,
            rings: lane.rings(rotation),
            seating: self.current.seek(lane, rotation),
        };
        for sample in lane.slots(numbers).map(|slot| slot as Slot) {
            let phases = (now..lane.shape.rotation_epochs()).chain(lane.shape.first_holder(now)..now);
            let owners = view.owners(view.rings.position(sample), phases);
            emit(lane.sample(sample).into(), &owners);
        }
    }
}

/// One rotation of one lane.
struct RotationView<'a> {
    lane: &'a Lane<'a>,
    seats: &'a Seats,
    rings: Rings,
    seating: &'a Seating,
}

impl RotationView<'_> {
    fn worker(&self, seating: &Seating, source: u32, sample: Slot) -> WorkerIx {
        self.seats.worker(self.lane.seat(seating.seat(source, sample)))
    }

    /// The distinct owners of the sample at `position`, in some phases of the rotation.
    fn owners(&self, position: u32, phases: impl Iterator<Item = u32>) -> SmallVec<[WorkerIx; 8]> {
        let ring = self.rings.around(position);
        distinct(phases.map(|phase| {
            let Move { source, mate } = self.lane.route[phase as usize];
            self.worker(self.seating, source, self.rings.sample(shifted(&ring, position, mate as i32)))
        }))
    }

    /// The ring's chain of packets. It runs in order of size, so that the largest sample pads only one.
    fn coded_group(&self, ring: &Ring, emit: &mut dyn FnMut(&Group)) {
        let members: SmallVec<[Slot; 8]> = ring.clone().map(|position| self.rings.sample(position)).collect();
        let samples: SmallVec<[SampleId; 4]> =
            members.iter().map(|&member| self.lane.sample(member).into()).collect();
        let bit = |position: u32| -> Mask {
            let sample = samples[(position - ring.start) as usize];
            1 << samples.iter().filter(|&&other| other < sample).count()
        };
        let mut group = Group::default();
        for (position, &member) in ring.clone().zip(&members) {
            let successors =
                (1..self.lane.shape.ring_len).map(|mate| bit(shifted(ring, position, -(mate as i32))));
            let (holds, wants) = (bit(position), successors.fold(0, |mask, successor| mask | successor));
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

    /// The ring's samples, plain. When an era starts, what workers hold has nothing to do with the new rings.
    fn plain_groups(&self, ring: &Ring, held: &Seating, emit: &mut dyn FnMut(&Group)) {
        for position in ring.clone() {
            let sample = self.rings.sample(position);
            let mut receivers = self.owners(position, 0..self.lane.shape.rotation_epochs());
            for source in 0..self.lane.shape.sources {
                let holder = self.worker(held, source, sample);
                receivers.retain(|worker| *worker != holder);
            }
            if !receivers.is_empty() {
                emit(&Group::plain(self.lane.sample(sample).into(), receivers));
            }
        }
    }
}
