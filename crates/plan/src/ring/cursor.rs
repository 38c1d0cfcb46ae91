//! Follows a lane from rotation to rotation, so that a running job never replays its history.
//!
//! All that a rotation inherits from the past is who sat where in its source epochs. A worker follows
//! that for its own seats, and a sender for a whole lane.

use smallvec::SmallVec;

use super::lane::{Lane, Slot};

/// Some part of a lane's seating in the source epochs of one rotation.
pub(super) trait Sources: Clone {
    /// Takes the fresh seatings with which `rotation` starts an era.
    fn restart(&mut self, lane: &Lane, rotation: u64);

    /// Plays `rotation` forwards (`direction` 1) or takes it back (-1).
    fn play(&mut self, lane: &Lane, rotation: u64, direction: i32);
}

/// Sources, and the rotation that they are of.
pub(super) struct Cursor<S> {
    rotation: Option<u64>,
    sources: S,
}

impl<S: Sources> Cursor<S> {
    pub fn new(sources: S) -> Self {
        Self { rotation: None, sources }
    }

    /// The sources of the rotation `target`. Plays from where the cursor stands, or from the start of the
    /// era if that is nearer.
    pub fn seek(&mut self, lane: &Lane, target: u64) -> &S {
        let era = lane.era_start(target);
        let useful =
            |&rotation: &u64| lane.era_start(rotation) == era && rotation.abs_diff(target) <= target - era;
        let from = self.rotation.filter(useful).unwrap_or_else(|| {
            self.sources.restart(lane, era);
            era
        });
        for rotation in from..target {
            self.sources.play(lane, rotation, 1);
        }
        for rotation in (target..from).rev() {
            self.sources.play(lane, rotation, -1);
        }
        self.rotation = Some(target);
        &self.sources
    }

    /// The seating of the last epochs of `rotation`, even if the next rotation restarts and ignores it.
    pub fn after(&mut self, lane: &Lane, rotation: u64) -> S {
        let mut sources = self.seek(lane, rotation).clone();
        sources.play(lane, rotation, 1);
        sources
    }
}

/// A worker's view: which samples sat in its seats.
#[derive(Clone)]
pub(super) struct Occupants {
    seats: Box<[Slot]>,
    /// Source by source.
    samples: Box<[Slot]>,
}

impl Occupants {
    pub fn new(lane: &Lane, seats: Box<[Slot]>) -> Self {
        Self { samples: vec![0; seats.len() * lane.shape.sources as usize].into(), seats }
    }

    pub fn of_source(&self, source: u32) -> &[Slot] {
        &self.samples[source as usize * self.seats.len()..][..self.seats.len()]
    }

    pub fn all(&self) -> &[Slot] {
        &self.samples
    }
}

impl Sources for Occupants {
    fn restart(&mut self, lane: &Lane, rotation: u64) {
        for (source, samples) in (0..).zip(self.samples.chunks_mut(self.seats.len())) {
            let seating = lane.fresh_seating(rotation, source);
            for (sample, &seat) in samples.iter_mut().zip(&self.seats) {
                *sample = seating.inverse(seat.into()) as Slot;
            }
        }
    }

    fn play(&mut self, lane: &Lane, rotation: u64, direction: i32) {
        let places = lane.last_moves().iter().map(|it| -direction * it.mate as i32);
        lane.rings(rotation).to_mates(&mut self.samples, &SmallVec::<[_; 4]>::from_iter(places));
    }
}

/// A sender's view: where every sample of a lane sat.
#[derive(Clone)]
pub(super) struct Seating {
    lane_len: usize,
    /// Source by source.
    seats: Box<[Slot]>,
}

impl Seating {
    pub fn new(lane: &Lane) -> Self {
        Self { lane_len: lane.len as usize, seats: vec![0; (lane.len * lane.shape.sources) as usize].into() }
    }

    pub fn seat(&self, source: u32, sample: Slot) -> Slot {
        self.seats[source as usize * self.lane_len + usize::from(sample)]
    }
}

impl Sources for Seating {
    fn restart(&mut self, lane: &Lane, rotation: u64) {
        for (source, seats) in (0..).zip(self.seats.chunks_mut(self.lane_len)) {
            let fresh = lane.fresh_seating(rotation, source).all();
            for (seat, fresh) in seats.iter_mut().zip(fresh) {
                *seat = fresh as Slot;
            }
        }
    }

    fn play(&mut self, lane: &Lane, rotation: u64, direction: i32) {
        let (rings, places) =
            (lane.rings(rotation), lane.last_moves().iter().map(|it| direction * it.mate as i32));
        for (seats, mut mates) in self.seats.chunks_mut(self.lane_len).zip(rings.all_mates(places)) {
            for mate in &mut mates {
                *mate = seats[usize::from(*mate)];
            }
            seats.copy_from_slice(&mates);
        }
    }
}
