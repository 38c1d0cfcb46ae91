//! Working out this worker's part in an epoch from the seed. Late in a job a new planner takes seconds for that.

use std::{iter::repeat_n, sync::Arc};

use reshuffle_node::Memory;
use reshuffle_plan::{
    Budget, DiskLimit, Itinerary, JobSpec, Layout, Leg, MOST_CACHED_SAMPLES, Membership, Portion, RecordId,
    Rest, Route, SampleId, Share, Stream, WorkerIx,
    grid::{Dealing, DroppedCells, Grid, StepTable},
};
use reshuffle_wire::{control::Release, local::RestHeader, peer::ExchangeId};
use rustc_hash::{FxHashMap, FxHashSet};
use twox_hash::XxHash3_64;

use super::{
    foresight::{ForeseeTask, Foreseen},
    holders::{Deal, RefillPlan},
    keepers::{Holders, inherited, keepers},
    tiles::Tiling,
};
use crate::{heritage::Heritage, sample_table::Positions, trainers::Repeats};

/// All that a plan depends on. A new master that sets the same target again disturbs nothing.
#[derive(Clone, Debug, PartialEq)]
pub struct Target {
    pub spec: JobSpec,
    pub release: Option<Release>,
    /// The release whose slice trainers may read: that one, unless they have yet to leave an earlier.
    pub readable: Option<Release>,
    pub members: Membership,
    pub goal: Option<(Portion, Stream)>,
    pub leg: Leg,
    /// The goal is the release, which was made early.
    pub is_filling: bool,
    /// The release that an exchange copies from: the last, or while that is filling, the one before. A worker that
    /// has restarted since does not know that one, and fetches.
    pub origin: Option<Release>,
}

/// What makes the next plan quick.
#[derive(Default)]
pub struct Planner {
    /// What the others were worked out for.
    spec: Option<JobSpec>,
    /// The layout of the last membership that was planned for. It remembers where it was.
    layout: Option<(Membership, Box<dyn Layout>)>,
    /// Our slice of the last rest of an epoch that was planned for, which is needed again when that is released.
    rest: Option<(Portion, Membership, SlicePlan)>,
    /// Likewise, of the last goal.
    coming: Option<ComingSlice>,
    /// Our slices of the deals that the last exchange kept samples for. Going back an epoch can take a layout seconds.
    dealt: Vec<(Deal, Vec<SampleId>)>,
}

pub struct PlanTask {
    pub spec: JobSpec,
    pub heritage: Option<Heritage>,
    pub worker: String,
    pub memory: Memory,
    pub disk: DiskLimit,
    pub is_disk_memory: bool,
    pub least_tiled_bytes: u64,
    /// What the disk has, sorted, if the job has readers. It may change before the plan is made, which costs only fetches.
    pub held: Vec<RecordId>,
    /// See [`Deal::around`].
    pub earlier_deals: Vec<Deal>,
    /// Trainers read the released slice in an order of their own.
    pub reads_at_random: bool,
    pub target: Target,
    pub planner: Planner,
    /// This worker's slice of the readable release, if that has been worked out before.
    pub released: Option<SlicePlan>,
    pub foreseen: Option<Foreseen>,
}

pub struct PlanOutcome {
    pub planner: Planner,
    pub plan: EpochPlan,
}

pub struct EpochPlan {
    /// This worker's slice of the release. Absent if it has none.
    pub released: Option<SlicePlan>,
    pub coming: Option<ComingSlice>,
    /// The worker's part in the stream towards the goal; or why it cannot take part, and the remedy.
    pub share: Result<Share, String>,
    pub budget: Budget,
    /// Present if the rest of an epoch must keep only these XORs, since others may contain dropped samples. Sorted.
    pub useful_xors: Option<Vec<RecordId>>,
    /// Present while rounds of the released slice are yet to begin.
    pub begun: Option<Begun>,
    /// The samples of the coming slice that are not in the released one. If it is the released one, all of
    /// them, in training order.
    pub newcomers: Vec<SampleId>,
    /// Present if workers pass samples on to reach the goal.
    pub exchange: Option<ExchangePlan>,
    /// Under the release's membership, and under the target's if that is another.
    pub validation: Vec<ValidationPart>,
    /// To be run once the cache follows this plan.
    pub foresee: Option<ForeseeTask>,
}

/// The positions of a slice whose rounds have begun to arrive.
#[derive(Clone)]
pub struct Begun {
    pub all_before: usize,
    /// A mixture has a few more.
    pub others: Vec<usize>,
    /// The first position of the round that is arriving, if later legs have yet to bring some of it.
    pub open_round_start: Option<usize>,
}

/// This worker's part of the validation split under one membership.
#[derive(Clone)]
pub struct ValidationPart {
    pub members: Membership,
    /// In reading order.
    pub samples: Arc<[SampleId]>,
    pub positions: Arc<Positions>,
}

pub struct ExchangePlan {
    pub id: ExchangeId,
    /// How many take part.
    pub workers: usize,
    /// How many had the last slices.
    pub owners: usize,
    /// How much of the corpus all slices have together. It is 1 but for the short epochs of a mix.
    pub part_of_the_corpus: f64,
    /// In the order in which to visit them.
    pub sources: Vec<Source>,
    /// An earlier job's members, and which of them has a sample if its source lacks it.
    pub second_holders: Option<(Membership, FxHashMap<SampleId, WorkerIx>)>,
    /// The coming samples that no worker was to keep, so that senders must give them. Sorted.
    pub unkept: Vec<SampleId>,
    /// Owners keep only what they have room for, so it is no fault if one lacks a sample.
    pub owners_may_lack: bool,
    /// The coming slice is written into so many tiles that each write should be long.
    pub has_many_tiles: bool,
    /// Present if other peers may hold what the sources do not give, or what the released slice lacks.
    pub refill: Option<Arc<RefillPlan>>,
}

impl ExchangePlan {
    /// After an early release all owners are visited so many times, each time for the next part of the slice.
    pub const ROUNDS: usize = 16;

    /// What all slices have of so many bytes of the corpus.
    pub fn in_slices(&self, corpus_bytes: u64) -> u64 {
        (corpus_bytes as f64 * self.part_of_the_corpus) as u64
    }

    pub fn second_holder(&self, sample: SampleId) -> Option<&str> {
        let (members, holders) = self.second_holders.as_ref()?;
        Some(&members.names()[*holders.get(&sample)? as usize])
    }

    pub fn round_of(position: usize, slice_samples: usize) -> usize {
        position * Self::ROUNDS / slice_samples.max(position + 1)
    }
}

/// Another worker, and the samples of its last slice that are in our coming one, or in one round of that.
#[derive(Default)]
pub struct Source {
    pub name: String,
    pub round: usize,
    /// If not, it may be gone for good.
    pub is_member: bool,
    pub samples: Vec<SampleId>,
    /// What we had copied from it under an earlier job, once for each receipt that it awaits. We now serve those.
    pub doubles: Vec<SampleId>,
}

#[derive(Clone)]
pub struct SlicePlan {
    /// In training order.
    pub samples: Arc<[SampleId]>,
    pub positions: Arc<Positions>,
    /// Present if the slice is part of the rest of an epoch.
    pub rest: Option<RestHeader>,
    /// Present if the job has readers.
    pub steps: Option<Arc<StepTable>>,
    pub dropped: Arc<DroppedCells>,
    pub repeats: Arc<Repeats>,
}

/// This worker's slice of the goal, which is listed before its release.
#[derive(Clone)]
pub struct ComingSlice {
    /// A change of the corpus may give the same portion another slice.
    pub(super) spec: JobSpec,
    pub(super) portion: Portion,
    pub(super) members: Membership,
    pub plan: SlicePlan,
}

impl ComingSlice {
    pub fn is_of(&self, spec: &JobSpec, portion: &Portion, members: &Membership) -> bool {
        (&self.spec, &self.portion, &self.members) == (spec, portion, members)
    }

    /// As [`Tiling::tiles`].
    pub(super) fn tiles(&self, tiling: Tiling, us: WorkerIx, layout: &mut dyn Layout) -> Vec<u16> {
        let epoch = self.portion.epoch;
        let owners_after =
            |after, samples: &_| layout.keepers(epoch.saturating_add(after), Leg::END, samples);
        tiling.tiles(&self.plan.positions, us, self.members.count(), owners_after)
    }
}

impl SlicePlan {
    pub(super) fn plain(samples: Vec<SampleId>) -> Self {
        let (rest, steps, dropped, repeats) = Default::default();
        Self {
            positions: Positions::in_slice(&samples).into(),
            samples: samples.into(),
            rest,
            steps,
            dropped,
            repeats,
        }
    }

    pub fn ascending(&self) -> impl Iterator<Item = SampleId> {
        self.positions.iter().map(|(sample, _)| sample)
    }

    pub(super) fn of_readers(
        spec: &JobSpec,
        portion: &Portion,
        members: &Membership,
        worker: WorkerIx,
    ) -> Self {
        let dealing = Dealing::new(spec, members);
        let (samples, table) =
            Grid::new(spec).slice(portion.epoch, dealing.readers(worker), portion.first_step());
        let left = table.job_readers.saturating_mul(table.steps.len() as u32);
        let rest = |checkpoint| RestHeader { checkpoint, samples: left, is_padding: false };
        Self {
            repeats: if spec.has_plain_epochs() { Arc::default() } else { Repeats::of(&samples).into() },
            rest: portion.checkpoint.clone().map(rest),
            dropped: DroppedCells::of(spec, portion.epoch, &table).into(),
            steps: Some(table.into()),
            ..Self::plain(samples)
        }
    }
}

impl PlanTask {
    pub fn run(mut self) -> PlanOutcome {
        let (latest, serial_of) =
            (self.spec.clone(), |it: &Option<Release>| it.as_ref().map_or(0, |it| it.serial));
        let released = self.released.take().or_else(|| {
            self.go_by(&latest, serial_of(&self.target.readable));
            self.released_slice()
        });
        self.go_by(&latest, serial_of(&self.target.release) + u64::from(!self.target.is_filling));
        // First, since working it out takes about as much memory as the share does.
        let coming = self.coming_slice();
        let mut share = self.share(coming.as_ref().map(|it| &it.plan));
        let useful_xors = if share.is_ok() { self.useful_xors() } else { None };
        let coming = coming.filter(|_| share.is_ok());
        let budget = self.budget();
        let tiling = share
            .as_ref()
            .ok()
            .zip(coming.as_ref())
            .and_then(|(it, coming)| self.tiling(it.stream, &coming.plan));
        let newcomers = self.newcomers(released.as_ref(), share.as_ref().ok(), tiling.is_some());
        let mut exchange =
            share.as_mut().ok().and_then(|share| self.exchange(share, &newcomers, released.as_ref()));
        if let Some((share, refill)) =
            share.as_mut().ok().zip(exchange.as_ref().and_then(|it| it.refill.as_ref()))
        {
            self.keep_copies(share, &refill.deals, tiling.is_some());
        }
        if let Some(exchange) = &mut exchange {
            exchange.has_many_tiles = tiling.is_some_and(Tiling::has_bands);
        }
        let foresee =
            share.as_mut().ok().zip(coming.as_ref().zip(tiling)).and_then(|(share, (coming, tiling))| {
                self.lay_out(tiling, share, coming, exchange.as_mut().map_or(&mut [], |it| &mut it.sources))
            });
        let plan = EpochPlan {
            begun: self.begun(released.as_ref()),
            released,
            coming,
            share,
            budget,
            useful_xors,
            newcomers,
            exchange,
            validation: self.validation(),
            foresee,
        };
        PlanOutcome { planner: self.planner, plan }
    }

    /// Works out only the slice of the readable release. The next plan takes it from the planner.
    pub fn recall(mut self) -> Planner {
        if let Some(release) = self.target.readable.clone() {
            self.go_by(&self.spec.clone(), release.serial);
            let (plan, portion, members) = (self.released_slice(), release.portion(), release.members);
            self.planner.coming = plan.map(|plan| ComingSlice { spec: self.spec, portion, members, plan });
        }
        self.planner
    }

    /// Turns to the settings that the release with this serial has.
    fn go_by(&mut self, latest: &JobSpec, serial: u64) {
        self.spec = latest.as_of(serial).into_owned();
        if self.planner.spec.as_ref() != Some(&self.spec) {
            self.planner = Planner { spec: Some(self.spec.clone()), ..Planner::default() };
        }
    }

    fn newcomers(
        &self,
        released: Option<&SlicePlan>,
        share: Option<&Share>,
        is_tiled: bool,
    ) -> Vec<SampleId> {
        let released = released.filter(|_| self.spec.rounds() == 1);
        if let Some(SlicePlan { samples, repeats, .. }) = released.filter(|_| self.target.is_filling) {
            let is_first = |&(position, sample): &_| repeats.positions_of(sample).all(|it| position <= it);
            return samples.iter().copied().enumerate().filter(is_first).map(|(_, sample)| sample).collect();
        }
        // Where a sample may have several owners, its keeper awaits a receipt from those that had it already too.
        let released = released.filter(|_| self.spec.has_plain_epochs());
        let mut newcomers = Vec::from_iter(share.into_iter().flat_map(Share::slice));
        // In the order of their ids, so that both ends of an exchange go through their tables from front to back.
        if newcomers.len() > MOST_CACHED_SAMPLES || is_tiled {
            newcomers.sort_unstable();
        }
        newcomers.retain(|&sample| released.is_none_or(|ours| ours.positions.get(sample).next().is_none()));
        newcomers
    }

    /// Absent unless tiles pay.
    fn tiling(&self, stream: Stream, coming: &SlicePlan) -> Option<Tiling> {
        let pays = matches!(stream, Stream::Owners | Stream::Exchange)
            && self.spec.do_tiles_pay(coming.samples.len(), self.disk, self.least_tiled_bytes);
        pays.then_some(if self.is_disk_memory { Tiling::IN_MEMORY } else { Tiling::ON_A_DISK })
    }

    /// Returns the task that works out the slice after this one.
    fn lay_out(
        &mut self,
        tiling: Tiling,
        share: &mut Share,
        coming: &ComingSlice,
        sources: &mut [Source],
    ) -> Option<ForeseeTask> {
        let ComingSlice { portion, members, plan, .. } = coming;
        let (next, us) = (portion.epoch.checked_add(1)?, members.index_of(&self.worker)?);
        let (tiles, layout) =
            match self.foreseen.take().filter(|it| it.slice.is_of(&self.spec, portion, members)) {
                Some(foreseen) => (foreseen.tiles, Some(foreseen.layout)),
                None => (coming.tiles(tiling, us, self.planner.layout_for(&self.spec, members)), None),
            };
        share.tiles = plan.ascending().zip(tiles).collect();
        for source in sources {
            tiling.sort_by_band(&mut source.samples, &plan.positions, plan.samples.len());
        }
        let (spec, members) = (self.spec.clone(), members.clone());
        (spec.rounds() == 1).then_some(ForeseeTask { spec, epoch: next, members, us, tiling, layout })
    }

    fn begun(&self, released: Option<&SlicePlan>) -> Option<Begun> {
        let (portion, _) = self.target.goal.as_ref().filter(|_| self.target.is_filling)?;
        let (steps, round) = (released?.steps.as_ref()?, self.target.leg.round);
        let itinerary = Itinerary::new(&self.spec, portion.epoch);
        let end_of = |round| Some(steps.positions_before(itinerary.step_after(round)?));
        let is_open = self.spec.rounds() > 1 && self.target.leg < itinerary.end_of(round);
        let open_round_start = is_open.then(|| round.checked_sub(1).and_then(end_of).unwrap_or(0));
        let all_before = end_of(round).or(is_open.then_some(released?.samples.len()))?;
        let others = steps.early.iter().filter(|&&(position, of)| position >= all_before && of <= round);
        Some(Begun { all_before, others: others.map(|&(position, _)| position).collect(), open_round_start })
    }

    pub(super) fn validation(&self) -> Vec<ValidationPart> {
        let Target { release, members, .. } = &self.target;
        let released = release.as_ref().map(|release| &release.members).filter(|&it| it != members);
        let part = |members: &Membership| {
            let SlicePlan { samples, positions, .. } =
                SlicePlan::plain(reshuffle_plan::validation_part(&self.spec, members, &self.worker));
            ValidationPart { samples, positions, members: members.clone() }
        };
        released.into_iter().chain([members]).map(part).collect()
    }

    /// Each worker begins with the next one in the membership, and goes round. So all are visited by equally many
    /// at a time, and each gives samples away about as fast as it gets them.
    ///
    /// After the rest of an epoch, the owners are those of the whole epoch. They have kept what they had room for.
    fn exchange(
        &mut self,
        share: &mut Share,
        newcomers: &[SampleId],
        released: Option<&SlicePlan>,
    ) -> Option<ExchangePlan> {
        let Target { origin, members, goal: Some((portion, Stream::Exchange)), is_filling, leg, .. } =
            &self.target
        else {
            return None;
        };
        let is_plain = self.spec.has_plain_epochs();
        let heritage = self.heritage.as_ref().filter(|_| origin.is_none() || !is_plain);
        // Among whom this job has delivered samples, and up to which leg.
        let delivered = match origin {
            _ if *leg == Leg::REPEATS => Some((members, (portion.epoch, Leg::default()))),
            Some(release) => {
                let round = leg.round.checked_sub(1).filter(|_| release.epoch == portion.epoch);
                Some((
                    &release.members,
                    (release.epoch, round.map_or(Leg::END, |round| Leg { round, ..Leg::END })),
                ))
            }
            None => None,
        };
        let last_members = delivered.map(|(members, _)| members).or(heritage.map(|it| &it.release.members))?;
        let (spec, us) = (&self.spec, &*self.worker);
        let layout = self.planner.layout_for(spec, if delivered.is_some() { last_members } else { members });
        // The earlier job's word counts for a sample until this one has delivered it.
        let holders_of = |layout: &mut dyn Layout, samples: &[SampleId]| {
            let mut own = delivered
                .map(|(members, last)| keepers(layout, members, last, samples))
                .into_iter()
                .flatten();
            let mut earlier = heritage.map(|it| inherited(it, samples)).into_iter().flatten();
            (0..samples.len()).map(move |_| match (own.next().flatten(), earlier.next()) {
                (None, Some(earlier)) => earlier,
                (first, _) => Holders { first, second: None },
            })
        };

        let mut by_owner = FxHashMap::<_, Source>::default();
        let mut second_holders = FxHashMap::default();
        let mut unkept = Vec::new();
        let is_in_reading_order = *is_filling && spec.rounds() == 1;
        for (position, (&sample, holders)) in newcomers.iter().zip(holders_of(layout, newcomers)).enumerate()
        {
            let mut others = holders.first.into_iter().chain(holders.second).filter(|&it| it != us);
            let Some(owner) = others.next() else {
                unkept.extend((!is_plain || holders.first.or(holders.second).is_none()).then_some(sample));
                continue;
            };
            let round =
                if is_in_reading_order { ExchangePlan::round_of(position, newcomers.len()) } else { 0 };
            by_owner.entry((round, owner)).or_default().samples.push(sample);
            second_holders
                .extend(others.next().and_then(|it| Some((sample, heritage?.release.members.index_of(it)?))));
        }
        if !is_plain || heritage.is_some() {
            let held = training_samples(&self.held, spec);
            for (&sample, Holders { first, second }) in held.iter().zip(holders_of(layout, &held)) {
                if first != Some(us) && second != Some(us) {
                    continue;
                }
                let owners = if is_plain { 1 } else { layout.owners(portion.epoch, *leg, sample).len() };
                share.owed.extend(repeat_n(sample, owners));
                share.kept.extend((owners == 0).then_some(sample));
                if let Some(second) = second.filter(|&it| it != us) {
                    by_owner.entry((0, second)).or_default().doubles.extend(repeat_n(sample, owners.max(1)));
                }
            }
        } else if let Some((release, us)) = origin.as_ref().zip(last_members.index_of(us)) {
            let last = Route { stream: Stream::Owners, epoch: release.epoch, leg: Leg::default() };
            share.owed = match released.filter(|it| it.rest.is_none() && it.steps.is_none()) {
                Some(released) if *origin == self.target.readable => released.ascending().collect(),
                _ => layout.share(last, us, &[]).slice().collect(),
            };
        }
        let source = |((round, name), source): ((_, &str), _)| Source {
            is_member: members.contains(name),
            name: name.into(),
            round,
            ..source
        };
        let mut sources: Vec<_> = by_owner.into_iter().map(source).collect();
        sources.sort_unstable_by(|one, other| one.name.cmp(&other.name));
        // Trainers are waiting for the rest of an epoch, and a machine that it goes on without is most likely gone.
        sources.retain(|source| source.is_member || portion.checkpoint.is_none());
        sources.sort_by_key(|source| (source.round, source.name < self.worker));
        let release = origin.as_ref().or(heritage.map(|it| &it.release));
        let named =
            postcard::to_stdvec(&(release, members, portion, leg)).expect("writing to a Vec cannot fail");
        let (workers, owners) = (members.names().len(), last_members.names().len());
        unkept.sort_unstable();
        // With rounds no disk holds a whole slice, so hardly any peer would have a sample.
        let refill = origin.as_ref().filter(|_| spec.rounds() == 1).map(|origin| {
            Arc::new(RefillPlan {
                spec: spec.clone(),
                members: members.clone(),
                worker: us.into(),
                deals: Deal::around(origin, portion, &self.earlier_deals),
                released: released.cloned(),
                is_filling: *is_filling,
            })
        });
        Some(ExchangePlan {
            id: ExchangeId(XxHash3_64::oneshot(&named)),
            workers,
            owners,
            part_of_the_corpus: spec.part_of_the_corpus_an_epoch(),
            sources,
            unkept,
            owners_may_lack: !is_plain,
            has_many_tiles: false,
            second_holders: heritage.map(|it| (it.release.members.clone(), second_holders)),
            refill,
        })
    }

    /// Has the disk keep our slices of these deals while it has room, so that peers can refill from them.
    fn keep_copies(&mut self, share: &mut Share, deals: &[Deal], is_tiled: bool) {
        let (spec, Target { members, goal, .. }) = (&self.spec, &self.target);
        let memory_bytes = spec.worker_memory_bytes(members.count(), Stream::Exchange) / 2 * 3;
        let pays = spec.do_copies_pay(share.owed.len()) && self.memory.admit(memory_bytes).is_ok();
        let Some((origin, others)) = deals.split_first().filter(|_| pays) else { return };
        let is_the_goal = |deal: &Deal| {
            deal.members == *members && goal.as_ref().is_some_and(|(it, _)| *it == deal.epoch.into())
        };
        let mut known =
            std::mem::replace(&mut self.planner.dealt, vec![(origin.clone(), share.owed.clone())]);
        for deal in others.iter().filter(|deal| !is_the_goal(deal)) {
            let Some(us) = deal.members.index_of(&self.worker) else { continue };
            let slice = known.extract_if(.., |(it, _)| it == deal).next().map(|(_, slice)| slice);
            let slice = slice.unwrap_or_else(|| {
                let route = Route { stream: Stream::Owners, epoch: deal.epoch, leg: Leg::default() };
                self.planner.layout_for(spec, &deal.members).share(route, us, &[]).slice().collect()
            });
            let is_older = deal.epoch.checked_sub(origin.epoch).is_none_or(|ahead| ahead > 1);
            if is_older { &mut share.older_copies } else { &mut share.copies }.extend(&slice);
            self.planner.dealt.push((deal.clone(), slice));
        }
        // An older copy may be the only one, if the sample's owner has left since.
        for deal in deals.iter().filter(|deal| deal.epoch == origin.epoch && deal.members != *members) {
            let layout = self.planner.layout_for(spec, &deal.members);
            let owners = keepers(layout, &deal.members, (deal.epoch, Leg::END), &share.older_copies);
            let is_orphan = |(_, owner): &(_, Option<&str>)| owner.is_some_and(|it| !members.contains(it));
            share.copies.extend(share.older_copies.iter().zip(owners).filter(is_orphan).map(|it| it.0));
        }
        // The last of them would make way one by one, and the tiles would then be written into scattered holes.
        if is_tiled {
            return share.older_copies.clear();
        }
        let newer = FxHashSet::from_iter(share.copies.iter().chain(&share.owed));
        share.older_copies.retain(|sample| !newer.contains(sample));
        share.older_copies.sort_unstable();
    }

    fn released_slice(&mut self) -> Option<SlicePlan> {
        let release = self.target.readable.clone()?;
        self.slice_of(&release.portion(), &release.members)
    }

    fn coming_slice(&mut self) -> Option<ComingSlice> {
        let (portion, _) = self.target.goal.clone().filter(|_| !self.target.is_filling)?;
        let members = self.target.members.clone();
        let plan = self.slice_of(&portion, &members)?;
        Some(
            self.planner
                .coming
                .insert(ComingSlice { spec: self.spec.clone(), portion, members, plan })
                .clone(),
        )
    }

    fn slice_of(&mut self, portion: &Portion, members: &Membership) -> Option<SlicePlan> {
        let mut known = self.planner.coming.iter().chain(self.foreseen.as_ref().map(|it| &it.slice));
        if let Some(known) = known.find(|it| it.is_of(&self.spec, portion, members)) {
            return Some(known.plan.clone());
        }
        let worker = members.index_of(&self.worker)?;
        self.check_memory(members, Stream::Step).ok()?;
        if self.spec.grid.is_some() && portion.checkpoint.is_none() {
            return Some(SlicePlan::of_readers(&self.spec, portion, members, worker));
        }
        self.planner.slice_of_rest(&self.spec, portion, members, worker).or_else(|| {
            Some(SlicePlan::plain(self.planner.layout_for(&self.spec, members).slice(portion.epoch, worker)))
        })
    }

    pub(super) fn share(&mut self, coming: Option<&SlicePlan>) -> Result<Share, String> {
        let Target { release, members, goal, .. } = &self.target;
        if let Some(release) = release {
            self.check_memory(&release.members, Stream::Step)?;
        }
        let (Some((portion, stream)), Some(worker)) = (goal, members.index_of(&self.worker)) else {
            return Ok(Share::NONE);
        };
        self.check_memory(members, *stream)?;
        // Between peers, a rest with many repeats begins with the first leg of the whole epoch.
        let precedes_repeats = || {
            *stream == Stream::Owners && self.target.leg < Itinerary::new(&self.spec, portion.epoch).last()
        };
        if self.spec.rounds() == 1
            && portion.checkpoint.is_some()
            && !precedes_repeats()
            && let Some(slice) = self.planner.slice_of_rest(&self.spec, portion, members, worker)
        {
            return Ok(Share::of_slice(*stream, slice.samples.iter().copied()));
        }
        if matches!(stream, Stream::Owners | Stream::Exchange)
            && self.spec.grid.is_none()
            && let Some(slice) = coming
                .filter(|it| it.samples.len() > MOST_CACHED_SAMPLES || self.tiling(*stream, it).is_some())
        {
            // The layout would work the same samples out again, and each later pass would have to sort them.
            return Ok(Share::of_slice(*stream, slice.ascending()));
        }
        if self.reads_at_random && self.target.is_filling {
            // They have read much of each later round by the time that it comes, so reads fetch all the rest.
            return Ok(Share::of_slice(*stream, std::iter::empty()).also_keeping(self.held.clone()));
        }
        let route = Route { stream: *stream, epoch: portion.epoch, leg: self.target.leg };
        let mut share = self.planner.layout_for(&self.spec, members).share(route, worker, &self.held);
        if *stream == Stream::Owners && !self.spec.has_plain_epochs() {
            share.kept = training_samples(&self.held, &self.spec);
        }
        // What it only passes on to the readers of a rest must fit in the spare.
        if let Some(rest) = coming.filter(|it| share.precedes_repeats && it.rest.is_some()) {
            let is_ours = |record: RecordId| rest.positions.get(record.greatest_sample()).next().is_some();
            share.holdings.iter_mut().filter(|it| !is_ours(it.record)).for_each(|it| it.due = Some(1));
        }
        Ok(share)
    }

    /// The XORs that the step to the next epoch has a use for.
    fn useful_xors(&mut self) -> Option<Vec<RecordId>> {
        let Target { members, goal: Some((portion, _)), .. } = &self.target else { return None };
        if portion.checkpoint.is_none() || self.spec.rounds() > 1 || self.spec.removals().is_empty() {
            return None;
        }
        let worker = members.index_of(&self.worker).filter(|_| self.held.iter().any(|it| it.is_xor()));
        let Some((worker, epoch)) = worker.zip(portion.epoch.checked_add(1)) else { return Some(Vec::new()) };
        let route = Route { stream: Stream::Step, epoch, leg: Leg::default() };
        let next = self.planner.layout_for(&self.spec, members).share(route, worker, &self.held);
        let used = next.arrivals.iter().flat_map(|arrival| arrival.uses.iter().copied());
        let mut xors =
            Vec::from_iter(next.holdings.iter().map(|it| it.record).chain(used).filter(|it| it.is_xor()));
        xors.sort_unstable();
        Some(xors)
    }

    pub(super) fn budget(&mut self) -> Budget {
        let members = &self.target.members;
        match members.index_of(&self.worker).filter(|_| self.spec.grid.is_some()) {
            Some(worker) => self.planner.layout_for(&self.spec, members).budget(self.disk, worker),
            None if self.spec.rounds() > 1 => Budget::of_readers(self.disk, &self.spec, 0),
            None => Budget::new(self.disk, &self.spec, members.count()),
        }
    }

    fn check_memory(&self, members: &Membership, stream: Stream) -> Result<(), String> {
        let needed_bytes = self.spec.worker_memory_bytes(members.count(), stream);
        if members.contains(&self.worker) { self.memory.admit(needed_bytes) } else { Ok(()) }
    }
}

fn training_samples(records: &[RecordId], spec: &JobSpec) -> Vec<SampleId> {
    records.iter().filter_map(|it| it.sample()).filter(|&sample| sample.0 < spec.sizes.samples()).collect()
}

impl Planner {
    pub fn last_slice(&self) -> Option<ComingSlice> {
        self.coming.clone()
    }

    fn layout_for(&mut self, spec: &JobSpec, members: &Membership) -> &mut dyn Layout {
        self.layout.take_if(|(built_for, _)| built_for != members);
        &mut *self.layout.get_or_insert_with(|| (members.clone(), reshuffle_plan::layout(spec, members))).1
    }

    /// Absent if the portion is a whole epoch.
    fn slice_of_rest(
        &mut self,
        spec: &JobSpec,
        portion: &Portion,
        members: &Membership,
        worker: WorkerIx,
    ) -> Option<SlicePlan> {
        let checkpoint = portion.checkpoint.clone().filter(|_| portion.check_kind(spec).is_ok())?;
        self.rest.take_if(|(of, among, _)| (&*of, &*among) != (portion, members));
        let (.., slice) = self.rest.get_or_insert_with(|| {
            if spec.grid.is_some() {
                return (
                    portion.clone(),
                    members.clone(),
                    SlicePlan::of_readers(spec, portion, members, worker),
                );
            }
            // Its tables may take half of the memory, and those of the epoch's first members are needed now.
            self.layout = None;
            let mut rest = Rest::new(spec, portion.epoch, &checkpoint, members);
            let header =
                RestHeader { checkpoint, samples: rest.samples(), is_padding: rest.is_padding(worker) };
            (
                portion.clone(),
                members.clone(),
                SlicePlan { rest: Some(header), ..SlicePlan::plain(rest.slice(worker)) },
            )
        });
        Some(slice.clone())
    }
}
