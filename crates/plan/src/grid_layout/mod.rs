//! The [`Layout`] of a job with readers: what the [grid](crate::grid) means for disks and for the link.
//!
//! | module | knows |
//! |---|---|
//! | `turn` | what a seat makes and keeps in one tick, from whatever it holds |
//! | `clocks` | where every band stands after a leg |
//! | `timetable` | the order of a step's blocks |
//! | `worker`, `sender` | each side's view of a leg |
//!
//! See journal/the-grid-on-real-nodes.md.

mod clocks;
mod sender;
mod timetable;
mod turn;
mod worker;

use std::collections::BTreeMap;

use smallvec::SmallVec;

use self::{
    clocks::{Clock, Clocks},
    sender::SegmentPlanner,
    timetable::Timetable,
    worker::ShareBuilder,
};
use crate::{
    Broadcast, Budget, DiskLimit, Epoch, Holding, JobSpec, Layout, Leg, Membership, RandomKey, RecordId,
    Route, SampleId, SendingOrder, Share, StorageMap, Stream, WorkerIx,
    grid::{BandIx, Dealing, Grid, Reader, Tick},
    scheme::{distinct, merge_holdings},
    threads::{in_parallel, threads_for},
};

/// Planning so many of a worker's samples takes about a quarter of a second.
const SAMPLES_A_THREAD: u64 = 1 << 17;
const KEEPERS_A_THREAD: u64 = 1 << 15;

pub(crate) struct GridLayout {
    spec: JobSpec,
    grid: Grid,
    dealing: Dealing,
    /// The last that was asked about.
    plan: Option<LegPlan>,
    /// Each takes a pass over all bands to make. They are kept between calls only for one who asks in batches.
    keepers_clocks: BTreeMap<(Epoch, Leg), Clocks>,
    expects_many_batches: bool,
}

struct LegPlan {
    of: Route,
    clocks: Clocks,
    timetable: Timetable,
    has_rounds_of_steps: bool,
    /// Present if they are few, as in a short epoch of a mix. A plain stream then goes by them, and not through all ids.
    due_rows: Option<Vec<(BandIx, Tick, u32)>>,
}

impl LegPlan {
    fn cached<'a>(cache: &'a mut Option<Self>, grid: &Grid, route: Route) -> &'a Self {
        cache.take_if(|plan| plan.of != route);
        cache.get_or_insert_with(|| {
            let Route { stream, epoch, leg } = route;
            let clocks = match stream {
                Stream::Owners | Stream::Exchange => Clocks::between_peers(grid, epoch, leg),
                _ => Clocks::new(grid, epoch, leg),
            };
            let has_rounds_of_steps = grid.has_rounds_of_steps(epoch);
            let due_rows = Self::few_due_rows(grid, &clocks, epoch);
            Self {
                of: route,
                timetable: Timetable::new(grid, &clocks),
                clocks,
                has_rounds_of_steps,
                due_rows,
            }
        })
    }

    /// The rows are shuffled, so that any run of segments has some of each source.
    fn few_due_rows(grid: &Grid, clocks: &Clocks, epoch: Epoch) -> Option<Vec<(BandIx, Tick, u32)>> {
        grid.lots()[0].content().pace.as_ref()?;
        let of_band = |band| {
            clocks
                .of(grid.band(band))
                .into_iter()
                .flat_map(Clock::due_rows)
                .map(move |(tick, row)| (band, tick, row))
        };
        let mut rows = Vec::from_iter(clocks.bands_in_play().flat_map(of_band));
        RandomKey::new(epoch, "due rows").shuffle(&mut rows);
        (rows.len() < grid.band_count() as usize / 2).then_some(rows)
    }

    /// What these readers draw in the steps of the round, as far as the bands have ticked by this leg.
    fn round_of_steps(&self, grid: &Grid, readers: &[Reader]) -> Vec<Holding> {
        let Route { epoch, leg: Leg { round, .. }, .. } = self.of;
        let order = grid.order(epoch);
        let steps = order.rounds().nth(round as usize).unwrap_or_default();
        let drawn = order.slice(readers, steps.start).take_while(|it| it.step < steps.end);
        drawn
            .filter(|it| self.clocks.of(grid.band(it.band)).is_some_and(|clock| it.tick <= clock.tick))
            .map(|it| Holding::of(it.sample, Some(0)))
            .collect()
    }
}

impl GridLayout {
    pub fn new(spec: &JobSpec, members: &Membership) -> Self {
        Self {
            spec: spec.clone(),
            grid: Grid::new(spec),
            dealing: Dealing::new(spec, members),
            plan: None,
            keepers_clocks: BTreeMap::new(),
            expects_many_batches: false,
        }
    }
}

impl Layout for GridLayout {
    fn slice(&mut self, epoch: Epoch, worker: WorkerIx) -> Vec<SampleId> {
        self.grid.slice(epoch, self.dealing.readers(worker), 0).0
    }

    fn expect_many_batches(&mut self) {
        self.expects_many_batches = true;
    }

    fn keepers(&mut self, epoch: Epoch, leg: Leg, samples: &[SampleId]) -> Vec<Option<WorkerIx>> {
        let known = self.keepers_clocks.remove(&(epoch, leg));
        let clocks = known.unwrap_or_else(|| Clocks::between_peers(&self.grid, epoch, leg));
        let (grid, dealing) = (&self.grid, &self.dealing);
        let threads = threads_for((samples.len() as u64).div_ceil(KEEPERS_A_THREAD));
        let parts = samples.chunks(samples.len().div_ceil(threads).max(1)).collect();
        let keeper = |&sample: &SampleId| Some(dealing.worker(clocks.keeper(grid, sample)?));
        let keepers = in_parallel(parts, |part: &[_]| Vec::from_iter(part.iter().map(keeper))).concat();
        self.keepers_clocks.extend(self.expects_many_batches.then_some(((epoch, leg), clocks)));
        keepers
    }

    fn owners(&mut self, epoch: Epoch, leg: Leg, sample: SampleId) -> SmallVec<[WorkerIx; 8]> {
        let plan =
            LegPlan::cached(&mut self.plan, &self.grid, Route { stream: Stream::Exchange, epoch, leg });
        // Only its reader works out in which round of steps a sample is due, so nobody can be waited for.
        let draws = plan.clocks.draws(&self.grid, sample).filter(|_| !plan.has_rounds_of_steps);
        distinct(draws.map(|(_, reader)| self.dealing.worker(reader)))
    }

    fn share(
        &mut self,
        route @ Route { stream, epoch, .. }: Route,
        worker: WorkerIx,
        held: &[RecordId],
    ) -> Share {
        let (grid, readers) = (&self.grid, self.dealing.readers(worker));
        let plan = LegPlan::cached(&mut self.plan, grid, route);
        let bands = Vec::from_iter(plan.clocks.bands_in_play());
        let rows = if self.spec.schedule().is_some() {
            bands.len() as u64
        } else {
            self.spec.sizes.samples() / u64::from(grid.readers())
        };
        let samples = rows * readers.len() as u64;
        let threads = threads_for(samples.div_ceil(SAMPLES_A_THREAD));
        // A band that is not scattered has a range of ids, so the threads' holdings are then in order once joined.
        let edge = |part: usize| bands.len() * part / threads;
        let parts = in_parallel(Vec::from_iter(0..threads), |part| {
            let mut builder = ShareBuilder::new(plan, stream, readers, held);
            bands[edge(part)..edge(part + 1)].iter().for_each(|&band| builder.add(grid.band(band)));
            builder.finish()
        });
        let mut parts = parts.into_iter();
        let first = parts.next().expect("there is a thread");
        let settings = self.spec.grid.as_ref().expect("the job has readers");
        let sources = settings.sources_of(&self.spec.sizes).into_iter();
        let weights = sources.map(|(source, ids)| (ids.end, settings.weight_in(epoch, &source))).collect();
        let gives_up_kept = self.spec.does_mix_outgrow_the_disks(epoch);
        let mut share = Share { epoch, has_fixed_packets: true, weights, gives_up_kept, ..first };
        for part in parts {
            share.holdings.extend(part.holdings);
            share.arrivals.extend(part.arrivals);
            share.last_uses.extend(part.last_uses);
        }
        if plan.has_rounds_of_steps {
            share.is_round_of_steps = true;
            share.holdings.extend(plan.round_of_steps(grid, readers));
        }
        if plan.clocks.has_only_first_draws {
            share.precedes_repeats = true;
            let keeper = |holding: &Holding| plan.clocks.keeper(grid, holding.record.greatest_sample());
            share
                .holdings
                .retain(|it| keeper(it).is_some_and(|reader| self.dealing.worker(reader) == worker));
        }
        share.holdings = merge_holdings(share.holdings);
        if stream == Stream::Everything {
            share = share.with_whole_corpus(self.spec.sizes.samples());
            share.holdings.retain(|holding| !grid.is_dropped(holding.record.greatest_sample()));
        }
        share
    }

    fn budget(&self, limit: DiskLimit, worker: WorkerIx) -> Budget {
        Budget::of_readers(limit, &self.spec, self.dealing.readers(worker).len() as u32)
    }

    fn broadcasts(
        &mut self,
        map: &StorageMap,
        route @ Route { stream, epoch, .. }: Route,
        order: SendingOrder,
        segment: u32,
        emit: &mut dyn FnMut(Broadcast),
    ) {
        let (reads_one_pass, grid, dealing) = (self.spec.has_plain_epochs(), &self.grid, &self.dealing);
        let (plan, sizes) = (LegPlan::cached(&mut self.plan, grid, route), &self.spec.sizes);
        let planner = SegmentPlanner { grid, dealing, sizes, plan, map, segment, reads_one_pass };
        match (stream, order) {
            (Stream::Rest | Stream::Exchange, _) => {}
            (Stream::Step, _) => planner.step(emit),
            (_, SendingOrder::Reading(first_step)) if self.spec.rounds() == 1 => {
                planner.in_reading_order(stream, &grid.order(epoch), first_step, emit)
            }
            (Stream::Fill | Stream::Everything | Stream::Owners, _) => planner.plain(stream, emit),
        }
    }

    fn to_owners(&mut self, map: &StorageMap, route: Route, samples: &[SampleId]) -> Vec<Broadcast> {
        let (reads_one_pass, grid, dealing) = (self.spec.has_plain_epochs(), &self.grid, &self.dealing);
        let (plan, sizes) = (LegPlan::cached(&mut self.plan, grid, route), &self.spec.sizes);
        let planner = SegmentPlanner { grid, dealing, sizes, plan, map, segment: 0, reads_one_pass };
        samples.iter().filter_map(|&sample| planner.to_holders(Stream::Owners, sample)).collect()
    }
}
