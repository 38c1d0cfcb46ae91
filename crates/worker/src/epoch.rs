//! What the master's orders mean for this worker: which slice trainers may read, and which comes next.
//!
//! An order takes effect in two steps. What it says is known at once, so the worker can report it and refuse
//! trainers that read an older slice. What follows from it for the disk takes a plan, which goes through [`Phase`].
//!
//! Trainers can take a request back without the master hearing of it in time. So a release takes no slice away from
//! them: they keep the one [`InHand`] until all have asked for another. After a restart they say which that is.

mod ahead;

use std::{collections::BTreeSet, mem, sync::Arc};

use reshuffle_node::{Memory, Time};
use reshuffle_plan::{Budget, DiskLimit, InterleavedSlice, JobSpec, Portion, SampleId, Share, Stream};
use reshuffle_store::PREFETCHED;
use reshuffle_wire::{
    control::{BallotNumber, Directive, EarlyStart, Goal, GoalId, JobState, Release},
    local::{Lease, NO_LEASE, RestHeader},
    numbering::Numbering,
    peer::ExchangeId,
    record::JobRecord,
};
use twox_hash::XxHash3_64;

use self::ahead::Ahead;
pub use self::ahead::ReadySlice;
use super::{
    cache::{DiskPlanInput, Readable, SampleCache, lacking_spare_bytes},
    heritage::Heritage,
    tasks::{
        Begun, ComingSlice, Deal, DiskPool, EpochPlan, ExchangePlan, ForeseeTask, Foreseen, PlanOutcome,
        PlanTask, Planner, SlicePlan, Target, Task, ValidationPart,
    },
    trainers::{ArrivingSlice, Repeats},
};

/// Each further change of members within an epoch would add a layout to work out, and few samples to find.
const MOST_EARLIER_DEALS: usize = 4;

pub struct EpochState {
    name: String,
    disk: DiskLimit,
    memory: Memory,
    pub spec: JobSpec,
    pub numbering: Numbering,
    pub job: JobState,
    /// The number of the record that the roster and the release are from.
    pub record_number: BallotNumber,
    /// No trainer gets a slice while the release waits to be saved, or a drop for its ballot to end.
    pub withholds_the_slice: bool,
    /// The release before the last, if this process has seen it.
    earlier_release: Option<Release>,
    /// The deals of the releases before the last that this process has seen, back to the epoch before. The latest first.
    earlier_deals: Vec<Deal>,
    in_hand: InHand,
    /// The last directive went on by several releases, so another process of this name has been further than this one.
    has_skipped_releases: bool,
    /// Absent while a new master has yet to set one.
    pub goal: Option<Goal>,
    /// A master has spoken. What the disk remembers may be long out of date, so until then nothing is served.
    is_directed: bool,
    /// What the cache is, or is about to be, planned for.
    target: Option<Target>,
    /// Present if it is planned beyond that already.
    ahead: Option<Ahead>,
    /// The serial of the release after which it last turned back, or after which an earlier process may have been ahead.
    was_ahead_after: u64,
    phase: Phase,
    /// Since the plan that the cache follows.
    has_new_release: bool,
    /// Absent while a task has it.
    planner: Option<Planner>,
    foresight: Foresight,
    slice: Slice,
    /// Why this worker cannot reach the goal, and the remedy. Meanwhile it keeps what it holds.
    shortfall: Option<String>,
    /// The samples of the coming slice that were not ours before.
    newcomers: Vec<SampleId>,
    /// The serial of the last release that was planned for while it was not filling, and the size of our slice of it.
    outgoing: (u64, u64),
    /// The exchange of the plan that the cache follows.
    exchange: Option<Arc<ExchangePlan>>,
    begun: Option<Begun>,
    validation: Vec<ValidationPart>,
    /// The slice that the cache was last turned towards, if only by the last process.
    pub coming_slice: Option<ComingSlice>,
}

/// The work on the slice after the coming one.
#[derive(Default)]
struct Foresight {
    due: Option<ForeseeTask>,
    is_under_way: bool,
    found: Option<Foreseen>,
}

enum Phase {
    /// The target has changed.
    Due,
    /// A task is working the plan out.
    Planning { is_outdated: bool },
    /// The plan waits for the cache to finish what it began under the last one.
    Draining(Box<EpochPlan>),
    /// The cache follows the plan.
    InEffect,
}

/// The release whose slice local trainers have. It is the last, or an earlier one of the same history.
enum InHand {
    /// Trainers have none, or all have asked for another.
    Nothing,
    /// None has been heard from since this process began. They have left the slices of all releases before this.
    Unknown {
        oldest_serial: u64,
    },
    Reading(Release),
}

/// This worker's slice of the release that trainers may read.
enum Slice {
    /// There is no release, or it was made without this worker.
    None,
    /// The release is new, and the cache does not follow a plan for it yet.
    Unplanned(Option<Lease>),
    Known {
        lease: Lease,
        plan: SlicePlan,
    },
}

impl EpochState {
    pub fn new(name: String, disk: DiskLimit, memory: Memory, record: &JobRecord) -> Self {
        let decided = record.payload.clone();
        Self {
            was_ahead_after: decided.serial(),
            name,
            disk,
            memory,
            in_hand: InHand::Unknown { oldest_serial: 0 },
            has_skipped_releases: false,
            numbering: Numbering::of(record.run, &decided.spec),
            spec: decided.spec,
            job: JobState::new(decided.roster, decided.release),
            record_number: record.number,
            withholds_the_slice: true,
            earlier_release: None,
            earlier_deals: Vec::new(),
            goal: None,
            is_directed: false,

            target: None,
            ahead: None,
            phase: Phase::InEffect,
            has_new_release: false,
            planner: Some(Planner::default()),
            foresight: Foresight::default(),
            slice: Slice::None,
            shortfall: None,
            newcomers: Vec::new(),
            outgoing: (0, 0),
            exchange: None,
            begun: None,
            validation: Vec::new(),
            coming_slice: None,
        }
    }

    /// Trainers have left the slices of all earlier releases, for good.
    pub fn oldest_serial(&self) -> u64 {
        match &self.in_hand {
            InHand::Unknown { oldest_serial } => *oldest_serial,
            InHand::Nothing => self.job.serial(),
            InHand::Reading(release) => release.serial,
        }
    }

    pub fn knows_its_readers(&self) -> bool {
        !matches!(self.in_hand, InHand::Unknown { .. })
    }

    /// Whether trainers may have an earlier slice than the last release's, and have yet to say so.
    pub fn is_unsure(&self) -> bool {
        !self.knows_its_readers() && self.oldest_serial() < self.job.serial() && self.leased().is_some()
    }

    pub fn rule_out_slices_before(&mut self, serial: u64) {
        let oldest_serial = serial.min(self.job.serial());
        if oldest_serial > self.oldest_serial() {
            self.set_in_hand(InHand::Unknown { oldest_serial });
        }
    }

    /// After skipped releases, trainers have long left the slice in hand. It stays only for one that has it again.
    pub fn rule_out_a_skipped_slice(&mut self, is_handed_out: bool) {
        if mem::take(&mut self.has_skipped_releases) && !is_handed_out && self.knows_its_readers() {
            self.rule_out_slices_before(self.oldest_serial().saturating_add(1));
        }
    }

    /// A trainer was handed this by an earlier process, and has asked for no other.
    pub fn restore_in_hand(&mut self, release: &Release) {
        let is_overruled = self.job.roster.launch.overrules(release) && release.serial < self.job.serial();
        if !self.knows_its_readers()
            && release.serial == self.oldest_serial()
            && self.may_keep(release)
            && !is_overruled
        {
            self.set_in_hand(InHand::Reading(release.clone()));
        }
    }

    /// A release without this worker ends its slice, as does one of another history.
    fn may_keep(&self, held: &Release) -> bool {
        let follows = |last: &Release| held.serial < last.serial && last.members.contains(&self.name);
        self.job.release.as_ref().is_some_and(|last| held == last || follows(last))
    }

    /// A trainer wants the slice with this lease. If it may have that, it keeps it whatever is released.
    pub fn note_reader(&mut self, lease: Lease) {
        if matches!(self.in_hand, InHand::Reading(_)) && self.leased().is_some_and(|it| it.1 == lease) {
            return;
        }
        if let Some(last) = self.job.release.clone().filter(|last| self.is_lease_on(last, lease)) {
            self.set_in_hand(InHand::Reading(last));
        }
    }

    pub fn is_lease_on(&self, release: &Release, lease: Lease) -> bool {
        self.lease_on(release) == Some(lease)
    }

    /// All local ranks have asked for another.
    pub fn let_go_of_the_slice(&mut self) {
        self.set_in_hand(InHand::Nothing);
    }

    fn set_in_hand(&mut self, in_hand: InHand) {
        self.in_hand = in_hand;
        if self.target.as_ref().is_some_and(|target| target.readable.as_ref() != self.readable()) {
            self.aim(false);
        }
    }

    /// The release that trainers may read.
    fn readable(&self) -> Option<&Release> {
        if let InHand::Reading(release) = &self.in_hand { Some(release) } else { self.job.release.as_ref() }
    }

    /// Whether trainers read another slice than that of the last release.
    pub fn is_behind(&self) -> bool {
        let releases = self.readable().zip(self.job.release.as_ref());
        releases
            .is_some_and(|(read, last)| (read.portion(), &read.members) != (last.portion(), &last.members))
    }

    /// Whether the slice that trainers read was released early, and its stream still runs.
    pub fn is_filling(&self) -> bool {
        self.job.is_filling && !self.is_behind()
    }

    pub fn is_directed(&self) -> bool {
        self.is_directed
    }

    /// For a file that is longer than `--disk` while no master speaks. A wrong guess at what to keep costs only fetches.
    pub fn aim_by_the_record(&mut self) {
        if self.target.is_none() {
            self.aim(false);
            self.phase = Phase::Due;
        }
    }

    /// Whether a new plan is on its way, so that the cache should begin no more blocks.
    pub fn must_drain(&self) -> bool {
        !matches!(self.phase, Phase::InEffect)
    }

    /// Whether the cache has caught up with the master's last directive, which may have called for no plan at all.
    pub fn is_in_effect(&self) -> bool {
        self.is_directed() && matches!(self.phase, Phase::InEffect)
    }

    /// Whether a plan is ready, and waits only for the cache.
    pub fn awaits_drain(&self) -> bool {
        matches!(self.phase, Phase::Draining(_))
    }

    /// What the cache is being filled for. It outlasts a master that comes and sets no goal.
    pub fn coming(&self) -> Option<&Portion> {
        Some(&self.target.as_ref()?.goal.as_ref()?.0)
    }

    /// How the coming slice stands to an early start. An early release outlasts a master that has set no goal yet.
    pub fn early_start(&self) -> Option<EarlyStart> {
        let early_start = match self.goal {
            Some(goal) => goal.early_start,
            None => self.job.is_filling.then_some(EarlyStart::Released),
        };
        early_start.map(|early_start| if self.is_behind() { EarlyStart::Asked } else { early_start })
    }

    pub fn goal_to_report_on(&self) -> Option<GoalId> {
        self.goal.filter(|_| self.is_member()).map(|goal| goal.id)
    }

    pub fn is_member(&self) -> bool {
        self.job.roster.members.contains(&self.name)
    }

    /// The release that trainers may read and the lease on our slice of it, if we have one.
    pub fn leased(&self) -> Option<(&Release, Lease)> {
        match self.slice {
            Slice::Unplanned(Some(lease)) | Slice::Known { lease, .. } => Some((self.readable()?, lease)),
            Slice::Unplanned(None) | Slice::None => None,
        }
    }

    /// That slice in training order, once it has been worked out.
    pub fn released_samples(&self) -> Option<&Arc<[SampleId]>> {
        Some(&self.released()?.samples)
    }

    /// What trainers are told of it, if it is part of the rest of an epoch.
    pub fn released_rest(&self) -> Option<&RestHeader> {
        self.released()?.rest.as_ref()
    }

    /// Which step each of its samples has, if the job has readers.
    pub fn released_steps(&self) -> Option<&reshuffle_plan::grid::StepTable> {
        self.released()?.steps.as_deref()
    }

    pub fn released_repeats(&self) -> Arc<Repeats> {
        self.released().map(|it| it.repeats.clone()).unwrap_or_default()
    }

    /// That slice, if the job has rounds.
    pub fn arriving_slice(&self) -> Option<ArrivingSlice<'_>> {
        let samples = self.released_samples().filter(|_| self.spec.rounds() > 1)?;
        let (begun, early) =
            self.begun.as_ref().map_or((samples.len(), &[][..]), |it| (it.all_before, &it.others));
        let open_round_start = self.begun.as_ref().and_then(|it| it.open_round_start);
        Some(ArrivingSlice { samples, begun, early, open_round_start })
    }

    /// The same, while a stream in reading order brings that slice.
    pub fn arriving_steps(&self) -> Option<&reshuffle_plan::grid::StepTable> {
        self.released_steps().filter(|_| self.is_filling() && self.spec.rounds() == 1)
    }

    /// Where that stream has the slice, if the job has no readers.
    pub fn interleaved_slice(&self) -> Option<InterleavedSlice> {
        let members = &self.readable().filter(|_| self.is_filling() && self.spec.grid.is_none())?.members;
        let (worker, samples) = (members.index_of(&self.name)? as usize, self.released_samples()?.len());
        Some(InterleavedSlice { worker, workers: members.names().len(), samples })
    }

    /// The released slice, if the cache still follows the plan that brought it.
    pub fn just_released(&self) -> Option<&SlicePlan> {
        let (release, _) = self.leased().filter(|_| self.released().is_none() && !self.job.is_filling)?;
        let coming = self.coming_slice.as_ref()?;
        coming
            .is_of(&self.spec.as_of(release.serial), &release.portion(), &release.members)
            .then_some(&coming.plan)
    }

    pub fn released(&self) -> Option<&SlicePlan> {
        if let Slice::Known { plan, .. } = &self.slice { Some(plan) } else { None }
    }

    /// The exchange that the cache is planned for, unless that plan is out of date.
    pub fn exchange(&self) -> Option<&Arc<ExchangePlan>> {
        self.exchange.as_ref().filter(|_| self.is_in_effect())
    }

    /// Names that exchange until the cache turns to another plan.
    pub fn exchange_id(&self) -> Option<ExchangeId> {
        Some(self.exchange.as_ref()?.id)
    }

    /// The parts of the validation split that the cache keeps, unless its plan is out of date.
    pub fn validation(&self) -> Option<&[ValidationPart]> {
        self.is_in_effect().then_some(&self.validation)
    }

    pub fn shortfall(&self) -> Option<&String> {
        self.shortfall.as_ref()
    }

    /// Nothing has happened to the job yet, so a shortfall is a mistake in how it was started. Not if that was
    /// worked out for a change which has been undone.
    pub fn is_at_the_start(&self) -> bool {
        let is_planned_for = self.target.as_ref().is_some_and(|it| it.members == self.job.roster.members);
        self.job.release.is_none() && self.job.roster.version == 1 && is_planned_for && self.is_in_effect()
    }

    /// What uncoded delivery would have sent us.
    pub fn moved_bytes(&self, cache: &SampleCache) -> u64 {
        let some = self
            .newcomers
            .chunks(PREFETCHED)
            .inspect(|some| cache.plan().prefetch_samples(some.iter().copied()));
        some.flatten().filter_map(|&sample| cache.plan().size_of(sample)).sum()
    }

    /// `must_plan_anew` asks for a new plan even if the target is the same.
    pub fn take_directive(&mut self, record: Option<JobRecord>, directive: &Directive, must_plan_anew: bool) {
        let (coming, goal, known) = (directive.coming(), directive.goal, self.job.release.clone());
        if let Some(JobRecord { run, number, payload, .. }) = record {
            // What an earlier launch released may be no part of this one's history.
            if payload.roster.launch != self.job.roster.launch {
                self.job.set_release(None);
                if self.knows_its_readers() {
                    self.in_hand = InHand::Nothing;
                }
            }
            if (payload.spec.order_id(), payload.spec.schedule())
                != (self.spec.order_id(), self.spec.schedule())
            {
                self.target = None;
            }
            // The ids of such a slice may go to other samples.
            if matches!(&self.in_hand, InHand::Reading(held) if self.spec.adds_beyond(&payload.spec, held.epoch))
            {
                self.in_hand = InHand::Nothing;
            }
            (self.numbering, self.spec) = (Numbering::of(run, &payload.spec), payload.spec);
            (self.job.roster, self.record_number) = (payload.roster, number);
            self.job.set_release(payload.release);
        }
        if self.job.release != known {
            self.has_skipped_releases |=
                self.is_directed && known.as_ref().is_some_and(|known| known.serial + 1 < self.job.serial());
            if let Some((known, last)) = known.as_ref().zip(self.job.release.as_ref()) {
                self.earlier_deals.retain(|it| known.epoch == last.epoch || it.epoch == known.epoch);
                self.earlier_deals.insert(0, Deal::of(known));
                self.earlier_deals.dedup();
                self.earlier_deals.truncate(MOST_EARLIER_DEALS);
            }
            self.earlier_release = known.filter(|known| known.serial + 1 == self.job.serial());
        }
        match &self.in_hand {
            InHand::Reading(held) if !self.may_keep(held) => self.in_hand = InHand::Nothing,
            &InHand::Unknown { oldest_serial } => {
                self.in_hand = InHand::Unknown { oldest_serial: oldest_serial.min(self.job.serial()) }
            }
            _ => {}
        }
        self.goal = goal.filter(Goal::is_reachable);
        if let Some((coming, goal)) = coming.zip(self.goal) {
            self.job.set_coming(coming);
            let goes_on = matches!(goal.stream, Stream::Step | Stream::Exchange | Stream::Everything);
            self.job.leg = Some(goal.leg).filter(|leg| goes_on && !leg.is_first());
            self.job.is_filling = goal.early_start == Some(EarlyStart::Released);
        }
        // Hashes that were made by the record alone may be of any age.
        self.has_new_release |= !mem::replace(&mut self.is_directed, true) && self.job.release.is_some();
        self.aim(must_plan_anew);
    }

    /// Sets the target by the master's last word and the trainers'.
    fn aim(&mut self, must_plan_anew: bool) {
        let goal = self.job.coming().zip(self.goal.map(|goal| goal.stream));
        let (release, members) = (self.job.release.clone(), self.job.roster.members.clone());
        let is_early = goal.is_some() && self.job.is_filling;
        let leg = self.goal.map(|goal| goal.leg).unwrap_or_default();
        let origin = if is_early && leg.round == 0 { self.earlier_release.clone() } else { release.clone() };
        let (readable, is_filling) = (self.readable().cloned(), is_early && self.is_filling());
        let target =
            Target { spec: self.spec.clone(), release, readable, members, goal, leg, is_filling, origin };
        let lease = target.readable.as_ref().and_then(|release| self.lease_on(release));
        // Trainers keep the plan that they read by, even if the job turns to a history with other drops.
        let is_being_read = matches!(self.in_hand, InHand::Reading(_)) && self.released().is_some();
        let is_new_slice = self.target.as_ref().is_none_or(|old| old.readable != target.readable)
            || !is_being_read && self.leased().is_some_and(|(_, old)| Some(old) != lease);
        let is_new_release =
            is_new_slice || self.target.as_ref().is_some_and(|old| old.release != target.release);
        let carries_on = self.target.as_ref() == Some(&target) && !must_plan_anew && !is_new_slice;
        // Trainers may read the validation split before they ask for any epoch.
        let has_split = !self.spec.sizes.validation_ids().is_empty();
        let divides_anew = has_split && self.target.as_ref().is_none_or(|old| old.members != target.members);
        if carries_on || (target.goal.is_none() && !is_new_release && !divides_anew) {
            return;
        }
        tracing::debug!(goal = ?target.goal, is_new_release, members = target.members.count(), "a new target");
        self.has_new_release |= is_new_release && target.release.is_some();
        let foreseen = self.ahead.take_if(|ahead| ahead.target == target && !must_plan_anew);
        self.turn_back();
        if is_new_slice {
            self.slice = Slice::Unplanned(lease);
        }
        if let Some(ahead) = foreseen {
            self.catch_up_with(ahead, lease);
        // With no goal and no release there is nothing to go by yet, and all that is held is kept.
        } else if target.goal.is_some() || target.release.is_some() || has_split {
            self.plan_anew();
        }
        self.target = Some(target);
    }

    fn plan_anew(&mut self) {
        self.phase = match self.phase {
            Phase::Planning { .. } => Phase::Planning { is_outdated: true },
            _ => Phase::Due,
        };
    }

    /// Has the cache heed a release that has called for no new plan.
    pub fn follow_a_foreseen_release(&mut self, now: Time, cache: &mut SampleCache) {
        self.has_new_release = false;
        cache.follow_a_release(now);
    }

    /// For a restarted worker: works a long slice of the last release out while the store opens. Trainers then get it
    /// as one that is [just released](Self::just_released), once a master has confirmed the release, and wait for no plan.
    pub fn begin_recall(&mut self, long_slice_samples: usize, pool: &mut dyn DiskPool) {
        let Some(release) = self.job.release.clone() else { return };
        let (spec, members) = (self.spec.clone(), release.members.clone());
        let is_long = spec.sizes.samples() / u64::from(members.count()) >= long_slice_samples as u64;
        // The ids of added samples may have gone to others since, and only a plan rids the disk of those.
        let has_additions = spec.grid.as_ref().is_some_and(|grid| !grid.additions.is_empty());
        if !is_long || has_additions || spec.rounds() > 1 || self.job.is_filling {
            return;
        }
        let (readable, (release, goal, leg, is_filling, origin)) = (Some(release), Default::default());
        let target = Target { spec, release, readable, members, goal, leg, is_filling, origin };
        let planner = self.planner.take().unwrap_or_default();
        pool.submit(Task::Recall(Box::new(self.bare_plan_task(target, planner))));
    }

    /// A task that is told nothing of the disk or of trainers.
    fn bare_plan_task(&self, target: Target, planner: Planner) -> PlanTask {
        PlanTask {
            spec: target.spec.clone(),
            heritage: None,
            worker: self.name.clone(),
            memory: self.memory,
            disk: self.disk,
            is_disk_memory: false,
            least_tiled_bytes: u64::MAX,
            held: Vec::new(),
            earlier_deals: Vec::new(),
            reads_at_random: false,
            target,
            released: None,
            foreseen: None,
            planner,
        }
    }

    pub fn finish_recall(&mut self, planner: Planner) {
        if self.planner.is_none() && !matches!(self.phase, Phase::Planning { .. }) {
            (self.coming_slice, self.planner) = (planner.last_slice(), Some(planner));
        }
    }

    pub fn plan_if_due(
        &mut self,
        heritage: Option<&Heritage>,
        reads_at_random: bool,
        least_tiled_bytes: u64,
        cache: &SampleCache,
        pool: &mut dyn DiskPool,
    ) {
        let target = self.ahead.as_ref().map(|ahead| &ahead.target).or(self.target.as_ref());
        let (Phase::Due, Some(target)) = (&self.phase, target) else { return };
        let Some(planner) = self.planner.take() else { return };
        pool.submit(Task::Plan(Box::new(PlanTask {
            spec: target.spec.clone(),
            heritage: heritage.cloned(),
            worker: self.name.clone(),
            memory: self.memory,
            disk: self.disk,
            is_disk_memory: cache.store().is_in_memory(),
            least_tiled_bytes,
            held: if self.spec.grid.is_some() || heritage.is_some() {
                cache.plan().held_for_the_layout()
            } else {
                Vec::new()
            },
            earlier_deals: self.earlier_deals.clone(),
            reads_at_random: reads_at_random && self.released().is_some(),
            target: target.clone(),
            released: self.ahead.as_ref().map(|ahead| &ahead.slice).or(self.released()).cloned(),
            foreseen: self.foresight.found.take(),
            planner,
        })));
        self.phase = Phase::Planning { is_outdated: false };
    }

    /// The plan can wait for as long as the trainers' own slice is being refilled.
    pub fn foresee_if_due(&mut self, cache: &SampleCache, pool: &mut dyn DiskPool) {
        let has_time = cache.plan().kept_room_bytes() == 0 || cache.plan().is_complete();
        let is_due = self.is_in_effect() && !self.foresight.is_under_way && has_time;
        if let Some(task) = self.foresight.due.take_if(|_| is_due) {
            self.foresight.is_under_way = true;
            pool.submit(Task::Foresee(Box::new(task)));
        }
    }

    pub fn finish_foreseeing(&mut self, foreseen: Foreseen) {
        (self.foresight.is_under_way, self.foresight.found) = (false, Some(foreseen));
    }

    pub fn finish_planning(&mut self, planned: PlanOutcome) {
        let Phase::Planning { is_outdated } = self.phase else { unreachable!("no plan was begun") };
        self.planner = Some(planned.planner);
        self.phase = if is_outdated { Phase::Due } else { Phase::Draining(Box::new(planned.plan)) };
    }

    /// Turns the cache to the new plan, once there is one and the cache has drained.
    pub fn apply_plan(&mut self, now: Time, cache: &mut SampleCache) {
        if self.is_in_effect()
            && !self.is_ahead()
            && let Some(line) = self.late_shortfall(cache)
        {
            let released = self.released().cloned();
            self.phase = Phase::Draining(Box::new(EpochPlan {
                released,
                coming: None,
                share: Err(line),
                useful_xors: None,
                budget: Budget::new(self.disk, &self.spec, self.job.roster.members.count()),
                newcomers: Vec::new(),
                exchange: None,
                begun: self.begun.clone(),
                validation: self.validation.clone(),
                foresee: None,
            }));
        }
        match mem::replace(&mut self.phase, Phase::InEffect) {
            Phase::Draining(plan) if cache.is_drained() => self.turn_cache(now, *plan, cache),
            unchanged => self.phase = unchanged,
        }
    }

    /// Sizes are known only roughly until samples arrive, so a slice may prove too big late.
    fn late_shortfall(&self, cache: &SampleCache) -> Option<String> {
        let oversized = cache.plan().oversized_slice().and_then(|bytes| self.disk_shortfall(bytes));
        oversized.or_else(|| self.index_shortfall(cache))
    }

    fn turn_cache(&mut self, now: Time, plan: EpochPlan, cache: &mut SampleCache) {
        // Blocks that wait may have come before the ids of added samples went to others.
        if cache.policy.follow_the_additions(&self.spec) {
            cache.pipeline.drop_undecoded_blocks();
        }
        cache.policy.follow_the_corpus(&self.spec, self.readable().map(|release| release.serial));
        let training_order = plan.released.as_ref().map_or(&[][..], |released| &released.samples);
        let has_rounds = self.spec.rounds() > 1;
        self.begun = plan.begun;
        let released: Vec<_> = match &self.begun {
            Some(begun) => training_order[..begun.all_before].to_vec(),
            None => plan.released.iter().flat_map(SlicePlan::ascending).collect(),
        };
        let is_new_slice = matches!(self.slice, Slice::Unplanned(_)) || self.is_ahead();
        if let Slice::Unplanned(lease) = self.slice {
            let known = lease.zip(plan.released.clone()).map(|(lease, plan)| Slice::Known { lease, plan });
            self.slice = known.unwrap_or(Slice::None);
        }
        let least_size =
            |sample: SampleId| cache.plan().size_of(sample).unwrap_or_else(|| cache.sizes().bounds(sample).0);
        self.validation = plan.validation;
        match &mut self.ahead {
            Some(ahead) => (ahead.has_turned, ahead.next_slice) = (true, plan.coming),
            None => self.coming_slice = plan.coming,
        }
        (self.foresight.due, self.foresight.found) = (plan.foresee, None);
        let validation =
            BTreeSet::from_iter(self.validation.iter().flat_map(|part| part.samples.iter().copied()));
        let validation_bytes = validation.iter().copied().map(least_size).fold(0, u64::saturating_add);
        let share = plan.share.and_then(|share| {
            if self.disk.fixed_bytes().is_none() {
                return Ok(share);
            }
            let least_bytes = share.slice().map(least_size).fold(validation_bytes, u64::saturating_add);
            self.disk_shortfall(least_bytes).map_or(Ok(share), Err)
        });
        self.shortfall = share.as_ref().err().cloned();
        if let Some(line) = &self.shortfall {
            tracing::info!("this worker {line}");
        }
        let exchange_was = self.exchange_id();
        self.exchange = plan.exchange.filter(|_| share.is_ok()).map(Arc::new);
        // An early release makes a new plan for the same exchange, whose receipts still hold.
        let handed_over =
            if self.exchange_id() == exchange_was { cache.plan().handed_over() } else { Vec::new() };
        let is_filling = self.target.as_ref().is_some_and(|target| target.is_filling);
        // Only the plan from before an early release can tell which samples were ours already.
        if !is_filling || !self.spec.has_plain_epochs() || self.newcomers.is_empty() {
            self.newcomers = plan.newcomers;
        }
        let mut outgoing_bytes = released.iter().copied().map(least_size).fold(0, u64::saturating_add);
        if has_rounds {
            outgoing_bytes = 0;
        } else if !is_filling {
            self.outgoing = (self.job.serial() + u64::from(self.is_ahead()), outgoing_bytes);
        } else if self.exchange.is_some() && self.outgoing.0 + 1 == self.job.serial() {
            // The slice before an early release is still owed to its next owners, and keeps its room.
            outgoing_bytes = outgoing_bytes.max(self.outgoing.1);
        }
        let members = &self.target.as_ref().expect("a plan is for a target").members;
        let mut budget = plan.budget;
        let share = match share {
            // The rest of an epoch lays no layout, and what is left of the last one will serve the next epoch. Nor
            // should that make way just because both slices are short.
            Ok(share) if !has_rounds && self.coming().is_some_and(|coming| coming.checkpoint.is_some()) => {
                if self.released_rest().is_some() {
                    let mean_bytes = self.spec.epoch_bytes() / u64::from(members.count());
                    outgoing_bytes = outgoing_bytes.max(mean_bytes);
                }
                let mut kept = cache.plan().held();
                kept.retain(|it| it.sample().is_none_or(|it| share.older_copies.binary_search(&it).is_err()));
                if let Some(useful) = &plan.useful_xors {
                    kept.retain(|record| !record.is_xor() || useful.binary_search(record).is_ok());
                    cache.policy.erase_xors_of_dropped_samples();
                }
                share.also_keeping(kept)
            }
            Ok(share) if self.coming().is_some() => {
                cache.policy.erase_xors_of_dropped_samples();
                // What an earlier job has left is owed as an outgoing slice would be, and keeps its room.
                let is_inherited = self.exchange.as_ref().is_some_and(|it| it.second_holders.is_some());
                if is_inherited && self.job.open_serial() == 1 && self.disk.fixed_bytes().is_none() {
                    budget = budget.at_least(cache.store().capacity_bytes());
                }
                self.keeping_what_came_ahead(share, cache)
            }
            // A new master has yet to name a goal, and whatever is held may serve for that.
            Ok(_) => {
                if self.disk.fixed_bytes().is_none() {
                    budget = budget.at_least(cache.store().capacity_bytes());
                }
                Share::keeping(cache.plan().held())
            }
            Err(_) => Share::keeping(cache.plan().held()),
        };
        let share = Share { validation: validation.into_iter().collect(), has_rounds, ..share };
        // What peers sent for another exchange had its room in another budget, and would push out what is owed.
        if exchange_was.zip(self.exchange_id()).is_some_and(|(was, is)| was != is) {
            cache.pipeline.drop_undecoded_blocks();
        }
        if mem::take(&mut self.has_new_release) {
            cache.pipeline.checks.distrust_hashes(now);
        }
        let readable = if is_new_slice { Readable::NewSlice(released) } else { Readable::AsBefore };
        let most_budget_bytes = self.is_ahead().then(|| cache.plan().budget_bytes());
        let input = DiskPlanInput {
            share,
            budget,
            most_budget_bytes,
            readable,
            training_order,
            outgoing_bytes,
            is_filling,
        };
        cache.switch_plan(now, input);
        for sample in handed_over {
            cache.policy.plan.hand_over(sample);
        }
    }

    /// What to tell the operator if a fixed `--disk` is less than so many bytes.
    pub fn disk_shortfall(&self, slice_bytes: u64) -> Option<String> {
        let disk = self.disk.fixed_bytes().filter(|&disk| disk < slice_bytes)?;
        let workers = self.job.roster.members.count();
        // The validation part alone may be too much, as before any goal. The advice must allow for a slice too.
        let (slice_bytes, and) = match self.spec.sizes.validation_ids().is_empty() {
            true => (slice_bytes, ""),
            false => (slice_bytes.max(self.spec.ample_disk(workers)), " and its validation part"),
        };
        Some(format!(
            "needs {slice_bytes} bytes or more for its slice{and}, but its --disk is {disk}; \
             restart it with more, or add workers{}",
            self.spec.flags_that_fit(disk, workers)
        ))
    }

    /// What to tell the operator if the budget leaves no room for records that are longer than their allowance.
    fn index_shortfall(&self, cache: &SampleCache) -> Option<String> {
        let (bytes, slice_bytes) = (lacking_spare_bytes(&cache.policy)?, cache.plan().slice_bytes().max(1));
        let remedy = match self.disk.fixed_bytes() {
            Some(disk) => format!("--disk {}", disk.saturating_add(bytes)),
            None => {
                let spare = (1000 * bytes).div_ceil(slice_bytes) as f64 / 1000.0;
                format!("--own-spare {spare}, or begin the job with --spare {spare}")
            }
        };
        Some(format!(
            "has no room beside its slice for the index of so many long keys; restart it with {remedy}"
        ))
    }

    /// A hash of the release, so that a trainer's lease stays good when the worker restarts. A job that has forked
    /// may make the same release with other samples, so it covers those changes too, and the mixes.
    pub fn lease_on(&self, release: &Release) -> Option<Lease> {
        let named = (self.spec.order_id(), release, &self.name);
        let named = postcard::to_stdvec(&named).expect("writing to a Vec cannot fail");
        let mixes = self.spec.schedule().map(|it| it.digest_up_to(release.epoch));
        let changes =
            self.spec.changes_in(release.serial, release.epoch).chain(mixes.as_ref().map(|it| &it[..]));
        let hash = changes.fold(XxHash3_64::oneshot(&named), XxHash3_64::oneshot_with_seed);
        release.members.contains(&self.name).then(|| Lease(hash.max(NO_LEASE.0 + 1)))
    }
}
