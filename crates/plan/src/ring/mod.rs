//! The default scheme: a shuffle that is made to be coded.
//!
//! The corpus is divided into *lanes*, whose samples trade a fixed set of seats among themselves. A lane goes
//! through *rotations*, of four epochs in the usual shape, and its *phase* is its epoch within one.
//!
//! At the start of a rotation a lane's samples are put in random rings, of three in the usual shape. Over
//! the next four epochs each sample takes, one by one, the four seats that its two ring-mates had in the
//! last two epochs, the *sources*.
//!
//! Each of those six seats holds one of `x`, `y` and `z` and needs the other two, so the two packets `x^y`
//! and `y^z` make twelve deliveries. The rotation's last two epochs leave the side information for the next
//! rings. Lanes start their rotations in turn, so every epoch costs the same.

mod bands;
mod cache;
mod cursor;
mod lane;
mod lanes;
mod replay;
mod returns;
mod sender;
mod shape;
mod strata;
mod worker;

pub(crate) use self::returns::excess;
use self::{
    cache::Cache,
    lanes::{Lanes, StepSegments},
    sender::LaneCursor,
    worker::OwnSeats,
};
pub use self::{
    lanes::{Restart, is_unbalanced_by_compression},
    returns::Excess,
};
use crate::{
    Arrival, Epoch, Group, Holding, JobSpec, LastUse, Membership, NarrowId, SampleId, Scheme, Stream,
    WorkerIx,
    scheme::merge_holdings,
    seats::{Seat, Seats},
    segments::Segments,
    threads::{in_parallel, threads_for},
};

/// The memory for workers' cursors, and again for senders'. Past it a job still runs, but replays some lanes
/// from the start of their era.
const CACHE_BYTES: usize = 256 << 20;

/// A restarted worker's trainers wait for its slice, so a long one is worked out on several threads.
const SEATS_A_THREAD: u32 = 250_000;

/// Among more, a sample seldom comes back before its room is wanted.
const MOST_WORKERS_FOR_KEEPSAKES: usize = 8;

pub(crate) struct RingScheme {
    lanes: Lanes,
    seats: Seats,
    steps: StepSegments,
    layout_segments: Segments,
    workers: Cache<WorkerIx, Vec<OwnSeats>>,
    /// By the lane's first seat.
    seatings: Cache<Seat, LaneCursor>,
}

impl RingScheme {
    pub fn first_restarts(spec: &JobSpec) -> Vec<Epoch> {
        Lanes::new(spec).all().map(|lane| lane.first_restart()).collect()
    }

    pub fn longest_rotation(spec: &JobSpec) -> u32 {
        Lanes::new(spec).longest_rotation()
    }

    pub fn heaviest_restart(spec: &JobSpec) -> Restart {
        Lanes::new(spec).heaviest_restart()
    }

    pub fn new(spec: &JobSpec, members: &Membership) -> Self {
        let lanes = Lanes::new(spec);
        Self {
            seats: Seats::new(spec.seed, members, lanes.strata()),
            steps: StepSegments::default(),
            layout_segments: lanes.layout_segments(),
            workers: Cache::new(CACHE_BYTES),
            seatings: Cache::new(CACHE_BYTES),
            lanes,
        }
    }
}

impl Scheme for RingScheme {
    fn slice_lengths(&self) -> Vec<u32> {
        self.seats.counts().to_vec()
    }

    fn slice(&mut self, epoch: Epoch, worker: WorkerIx) -> Vec<SampleId> {
        let threads = threads_for(u64::from(self.seats.counts()[worker as usize] / SEATS_A_THREAD));
        let by_lane = self.workers.get(worker, || OwnSeats::by_lane(&self.lanes, self.seats.of(worker)));
        let lanes_a_thread = by_lane.len().div_ceil(threads).max(1);
        let parts = in_parallel(by_lane.chunks_mut(lanes_a_thread).collect(), |some| {
            let mut part = Vec::new();
            some.iter_mut().for_each(|own| own.slice(&self.lanes.of(own.lane_first), epoch, &mut part));
            part
        });
        parts.concat()
    }

    fn slices(&mut self, epoch: Epoch, workers: &[WorkerIx]) -> Vec<SampleId> {
        let mut slices = Vec::from_iter(workers.iter().flat_map(|&worker| self.seats.of(worker)));
        replay::seats_to_samples(&self.lanes, epoch, &mut slices);
        slices.into_iter().map(SampleId::from).collect()
    }

    fn owners(&mut self, epoch: Epoch, samples: &[SampleId]) -> Vec<WorkerIx> {
        let mut seats = Vec::from_iter(samples.iter().map(|&sample| sample.0 as NarrowId));
        replay::samples_to_seats(&self.lanes, epoch, &mut seats);
        seats.into_iter().map(|seat| self.seats.worker(seat)).collect()
    }

    fn holdings(&mut self, epoch: Epoch, worker: WorkerIx) -> Vec<Holding> {
        let mut holdings = Vec::new();
        for own in self.workers.get(worker, || OwnSeats::by_lane(&self.lanes, self.seats.of(worker))) {
            own.holdings(&self.lanes.of(own.lane_first), epoch, &mut holdings);
        }
        merge_holdings(holdings)
    }

    fn arrivals(&mut self, epoch: Epoch, worker: WorkerIx) -> Vec<Arrival> {
        let mut arrivals = Vec::new();
        let segments = self.steps.to(&self.lanes, epoch);
        for own in self.workers.get(worker, || OwnSeats::by_lane(&self.lanes, self.seats.of(worker))) {
            let lane = self.lanes.of(own.lane_first);
            if let Some(rotation) = lane.rotation_started_by(epoch) {
                own.arrivals(&lane, segments, rotation, &mut arrivals);
            }
        }
        arrivals
    }

    fn groups(&mut self, epoch: Epoch, segment: u32, emit: &mut dyn FnMut(&Group)) {
        let numbers = self.steps.to(&self.lanes, epoch).samples(segment);
        for lane in self.lanes.within(numbers.clone()) {
            if let Some(rotation) = lane.rotation_started_by(epoch) {
                let cursor = self.seatings.get(lane.first, || LaneCursor::new(&lane));
                cursor.groups(&lane, &self.seats, rotation, numbers.clone(), emit);
            }
        }
    }

    fn has_keepsakes(&self) -> bool {
        self.seats.counts().len() <= MOST_WORKERS_FOR_KEEPSAKES
    }

    fn last_uses(&mut self, stream: Stream, epoch: Epoch, worker: WorkerIx) -> Vec<LastUse> {
        let mut uses = Vec::new();
        for own in self.workers.get(worker, || OwnSeats::by_lane(&self.lanes, self.seats.of(worker))) {
            let lane = self.lanes.of(own.lane_first);
            if stream == Stream::Step && lane.rotation_started_by(epoch).is_none() {
                continue;
            }
            own.last_uses(&self.lanes, &mut self.steps, epoch, &mut uses);
        }
        uses
    }

    fn holders(&mut self, epoch: Epoch, segment: u32, emit: &mut dyn FnMut(SampleId, &[WorkerIx])) {
        let numbers = self.layout_segments.samples(segment);
        for lane in self.lanes.within(numbers.clone()) {
            let cursor = self.seatings.get(lane.first, || LaneCursor::new(&lane));
            cursor.holders(&lane, &self.seats, epoch, numbers.clone(), emit);
        }
    }
}
