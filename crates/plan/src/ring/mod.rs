//! The default scheme: a shuffle that is made to be coded.
//!
//! At the start of a period a lane's samples are put in random rings, of three in the usual shape. Over
//! the next four epochs each sample takes, one by one, the four seats that its two ring-mates had in the
//! last two epochs. Each of those six seats holds one of `x`, `y` and `z` and needs the other two, so the
//! two packets `x^y` and `y^z` make twelve deliveries. The period's last two epochs leave the side
//! information for the next rings. Lanes start their periods in turn, so every epoch costs the same.

mod bands;
mod cache;
mod cursor;
mod keepsakes;
mod lane;
mod lanes;
mod returns;
mod sender;
mod shape;
mod strata;
mod worker;

pub(crate) use self::returns::excess_returns;
use self::{
    cache::Cache,
    keepsakes::{Keepsakes, kept_by},
    lanes::{Lanes, Steps},
    sender::LaneCursor,
    worker::OwnSeats,
};
use crate::{
    Arrival, Epoch, Group, Holding, JobSpec, LastUse, Membership, SampleId, Scheme, Stream, WorkerIx,
    scheme::merge_holdings,
    seats::{Seat, Seats},
    segments::Segments,
};

/// For each of the two views, and for keepsakes. Past it a job still runs, but replays some lanes from the start of their era.
const CACHE_BYTES: usize = 256 << 20;

pub(crate) struct RingScheme {
    lanes: Lanes,
    seats: Seats,
    steps: Steps,
    layout_segments: Segments,
    workers: Cache<WorkerIx, Vec<OwnSeats>>,
    /// By the lane's first seat.
    seatings: Cache<Seat, LaneCursor>,
    keepsakes: Keepsakes,
}

impl RingScheme {
    pub fn has_keepsakes(spec: &JobSpec, members: &Membership) -> bool {
        Keepsakes::are_worthwhile(&spec.sizes, members.count())
    }

    pub fn first_restarts(spec: &JobSpec) -> Vec<Epoch> {
        Lanes::new(spec).within(0..spec.sizes.samples()).map(|lane| lane.first_restart()).collect()
    }

    pub fn new(spec: &JobSpec, members: &Membership) -> Self {
        let lanes = Lanes::new(spec);
        Self {
            seats: Seats::new(spec.seed, members, lanes.strata()),
            steps: Steps::default(),
            layout_segments: lanes.layout_segments(),
            workers: Cache::new(CACHE_BYTES),
            seatings: Cache::new(CACHE_BYTES),
            keepsakes: Keepsakes::new(&spec.sizes, members.count(), CACHE_BYTES),
            lanes,
        }
    }
}

impl Scheme for RingScheme {
    fn slice(&mut self, epoch: Epoch, worker: WorkerIx) -> Vec<SampleId> {
        let mut slice = Vec::new();
        for own in self.workers.get(worker, || OwnSeats::by_lane(&self.lanes, self.seats.of(worker))) {
            own.slice(&self.lanes.of(own.lane_first), epoch, &mut slice);
        }
        slice
    }

    fn holdings(&mut self, epoch: Epoch, worker: WorkerIx) -> Vec<Holding> {
        let mut holdings = Vec::new();
        for own in self.workers.get(worker, || OwnSeats::by_lane(&self.lanes, self.seats.of(worker))) {
            let lane = self.lanes.of(own.lane_first);
            own.holdings(&lane, epoch, &mut holdings);
            let kept = self.keepsakes.held(&lane, &self.seats, epoch, 0..lane.len);
            let holding = |sample| Holding { sample: lane.sample(sample), due: Some(Holding::DISPENSABLE) };
            holdings.extend(kept_by(&kept, worker).map(holding));
        }
        merge_holdings(holdings)
    }

    fn arrivals(&mut self, epoch: Epoch, worker: WorkerIx) -> Vec<Arrival> {
        let mut arrivals = Vec::new();
        let segments = self.steps.to(&self.lanes, epoch);
        for own in self.workers.get(worker, || OwnSeats::by_lane(&self.lanes, self.seats.of(worker))) {
            let lane = self.lanes.of(own.lane_first);
            if let Some(period) = lane.period_started_by(epoch) {
                let kept: Vec<_> =
                    kept_by(self.keepsakes.used_in(&lane, &self.seats, period), worker).collect();
                own.arrivals(&lane, segments, period, &kept, &mut arrivals);
            }
        }
        arrivals
    }

    fn groups(&mut self, epoch: Epoch, segment: u32, emit: &mut dyn FnMut(&Group)) {
        let numbers = self.steps.to(&self.lanes, epoch).samples(segment);
        for lane in self.lanes.within(numbers.clone()) {
            if let Some(period) = lane.period_started_by(epoch) {
                let cursor = self.seatings.get(lane.first, || LaneCursor::new(&lane));
                let kept = self.keepsakes.used_in(&lane, &self.seats, period);
                cursor.groups(&lane, &self.seats, period, numbers.clone(), kept, emit);
            }
        }
    }

    fn last_uses(&mut self, stream: Stream, epoch: Epoch, worker: WorkerIx) -> Vec<LastUse> {
        let mut uses = Vec::new();
        for own in self.workers.get(worker, || OwnSeats::by_lane(&self.lanes, self.seats.of(worker))) {
            let lane = self.lanes.of(own.lane_first);
            if stream == Stream::Step && lane.period_started_by(epoch).is_none() {
                continue;
            }
            own.last_uses(&self.lanes, &mut self.steps, epoch, &mut uses);
            // Keepsakes outlast the samples that they come with, so they are set apart from those.
            let last_epoch = epoch.saturating_add((lane.shape.period() - 1 - lane.clock(epoch).1).into());
            let kept = self.keepsakes.held(&lane, &self.seats, last_epoch, 0..lane.len);
            let far_off = |sample| LastUse { sample: lane.sample(sample), epochs: u32::MAX, segment: 0 };
            uses.extend(kept_by(&kept, worker).map(far_off));
        }
        uses
    }

    fn holders(&mut self, epoch: Epoch, segment: u32, emit: &mut dyn FnMut(SampleId, &[WorkerIx])) {
        let numbers = self.layout_segments.samples(segment);
        for lane in self.lanes.within(numbers.clone()) {
            let cursor = self.seatings.get(lane.first, || LaneCursor::new(&lane));
            let kept = self.keepsakes.held(&lane, &self.seats, epoch, lane.slots(numbers.clone()));
            cursor.holders(&lane, &self.seats, epoch, numbers.clone(), &kept, emit);
        }
    }
}
