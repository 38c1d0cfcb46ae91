//! Keeping the link busy: how far the stream may go, and who sends it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshuffle_node::{LinkId, Outbox, Time, machine::ms};
use reshuffle_plan::{Leg, Needs, SEGMENTS, Stream, WorkerIx};
use reshuffle_wire::control::{Goal, GoalId, JobState, Order, Release, SenderReport};

use super::{
    Director,
    callers::{NodeKind, WorkerSlot},
    legs::BusySenders,
    run_on::RunOn,
    segments::SegmentScheduler,
    stopwatch::Stopwatch,
};

/// Whoever is left out of the stream must later be sent its slice plain. For a few workers that is cheaper
/// than keeping the rest waiting; for many it is not, so they are given longer.
const WAIT_FOR_A_FEW: Duration = ms(1000);
const WAIT_FOR_MANY: Duration = ms(10_000);
/// Machines start at their own pace, and the first epoch fills the whole layout.
const WAIT_AT_THE_START: Duration = ms(30_000);
/// The stream does not pause while one worker in so many restarts. What they miss costs the link at most a third of the pause.
const WORKERS_FOR_EACH_ABSENTEE: usize = 64;

/// Senders that lack different files are taken to lack the same one too, once workers have waited this long in vain.
const UNSERVED_FOR: Duration = ms(5000);

/// The work towards one goal.
pub struct Delivery {
    pub goal: Goal,
    /// Absent if the goal is the last leg of its epoch.
    pub next_leg: Option<Leg>,
    pub roster_version: u64,
    /// The serial of the release that it is for.
    pub serial: u64,
    pub segments: SegmentScheduler,
    /// How many times the stream has been sent before.
    pub repeats: u32,
    pub over_at: Option<Time>,
    pub run_on: Option<Box<RunOn>>,
    /// Each sender's last problem during this stream.
    problems: BTreeMap<LinkId, Option<String>>,
    /// What senders are told with their segments. Once set it stays, or they would lose their work at each change.
    skips_unreadable: bool,
    /// While every sender lacks a file: when workers last got anything.
    last_served: Option<Served>,
    /// The members that have hung up, and have not told of their needs since.
    absentees: BTreeSet<WorkerIx>,
    /// Runs while the stream is held up by only a few workers.
    pub lagging: Stopwatch,
    /// Runs while a worker that missed much of the stream waits to hear what to do.
    pub undecided: Stopwatch,
    /// Runs while trainers wait for a sender that is late.
    pub late: Stopwatch,
    pub busy: BusySenders,
    /// Since when an exchange has stood still for want of room, and how many samples workers held then.
    pub stalled_since: Option<(Time, u64)>,
    /// Likewise, while every worker that lacks samples has next to no room.
    pub cramped_since: Option<(Time, u64)>,
}

struct Served {
    at: Time,
    /// Over all members: the samples of their coming slices, and all bytes.
    held: (u64, u64),
    /// How long their trainers' reads had waited.
    read_wait_s: f64,
}

impl Delivery {
    pub fn new(
        goal: Goal,
        next_leg: Option<Leg>,
        state: &JobState,
        segments: SegmentScheduler,
        repeats: u32,
    ) -> Self {
        let (over_at, lagging, undecided, late, stalled_since) = Default::default();
        let (roster_version, serial) = (state.roster.version, state.open_serial());
        Self {
            goal,
            next_leg,
            roster_version,
            serial,
            segments,
            repeats,
            over_at,
            run_on: None,
            problems: BTreeMap::new(),
            skips_unreadable: false,
            last_served: None,
            absentees: BTreeSet::new(),
            lagging,
            undecided,
            late,
            busy: BusySenders::default(),
            stalled_since,
            cramped_since: None,
        }
    }

    /// This one, or the next if the link has run on.
    pub fn sending(&self) -> &Self {
        self.run_on.as_ref().map_or(self, |run_on| &run_on.delivery)
    }

    pub fn sending_mut(&mut self) -> &mut Self {
        match self {
            Self { run_on: Some(run_on), .. } => &mut run_on.delivery,
            _ => self,
        }
    }
}

impl Director {
    /// Hands senders the segments that workers have room for, and notes when the stream is over.
    pub(super) fn drive_stream(&mut self, now: Time, out: &mut Outbox) {
        let Some(goal) = self.goal() else { return };
        self.watch_partial_senders(now, goal);
        if goal.stream == Stream::Exchange {
            return self.watch_exchange(now, goal, out);
        }
        if !self.state.is_filling && self.may_jump() {
            // Handing out no more is not enough to rest the link, as senders have seconds of work in hand.
            return self.take_work_back(|_| true);
        }
        let (goal, segment_limit) = match self.sending().map(|it| it.goal).filter(|it| it.id != goal.id) {
            Some(next) => (next, self.segment_limit_of_the_run_on(now, next.id)),
            None => (goal, self.segment_limit(now, goal.id)),
        };
        let nothing_is_wanted = goal.stream == Stream::Rest
            || self.members().all(|(_, slot)| slot.needs.as_deref() == Some(&Needs::NOTHING));
        let Some(delivery) =
            self.delivery.as_mut().map(Delivery::sending_mut).filter(|it| it.over_at.is_none())
        else {
            return;
        };
        if nothing_is_wanted || delivery.segments.is_over() {
            tracing::debug!(goal = goal.id.0, nothing_is_wanted, "the stream is over");
            delivery.over_at = Some(now);
            return;
        }

        // In file order, segments do not follow the slices.
        let readers = self.members().filter(|_| goal.by_files.is_none());
        let awaited = Vec::from_iter(readers.filter_map(|(_, slot)| slot.progress(goal.id)?.awaited_segment));
        self.follow_the_reads(now, &awaited);
        let skips_unreadable = self.decide_on_skipping();
        let all_lack_files = self.senders_lack_different_files();
        let can_read = |report: &SenderReport| {
            let can_skip = if report.is_blocked { all_lack_files } else { report.reads_on };
            report.problem.is_none() || (skips_unreadable && can_skip)
        };
        let mut able = Vec::new();
        for (&link, node) in self.nodes.iter().filter(|(_, node)| node.told.has_goal(goal.id)) {
            match &node.kind {
                NodeKind::Sender(report) if report.reaches_a_relay && can_read(report) => able.push(link),
                _ => {}
            }
        }
        // Only where another can do better is a struggling sender's work taken away.
        self.take_work_back(|link| !able.is_empty() && !able.contains(link));
        // A sender that has yet to hear a worker's needs would leave that worker out.
        let ready =
            Vec::from_iter(able.iter().copied().filter(|it| self.nodes[it].told.unsent_needs.is_empty()));
        if goal.by_files.is_some() {
            for (link, segments) in self.hand_out_by_files(now, &able, &ready, segment_limit) {
                self.order(link, Order::SendSegments { segments, is_urgent: false, skips_unreadable }, out);
            }
            return;
        }
        let Some(delivery) = self.delivery.as_mut().map(Delivery::sending_mut) else { return };
        let ready = delivery.segments.without_the_slow(ready);
        let mut urgent = delivery.segments.hand_out_overdue(&ready, &awaited);
        urgent.extend(delivery.segments.hand_out_awaited(&ready, &awaited, segment_limit));
        // Any other urgent chunk would overtake those for which other reads wait already.
        let waited_for = delivery.segments.holders_of(&awaited);
        let fresh = delivery.segments.hand_out(&ready, segment_limit);
        let waits_for_reads = |link: &LinkId| {
            self.nodes.get(link).and_then(|it| it.kind.report()).is_some_and(|it| it.waits_for_reads)
        };
        let laggards = delivery.segments.find_laggards(now, &ready, waits_for_reads);
        for (link, segments) in urgent {
            self.order(link, Order::SendSegments { segments, is_urgent: true, skips_unreadable }, out);
        }
        for (link, segments) in fresh {
            let is_urgent = !waited_for.contains(&link) && awaited.iter().any(|it| segments.contains(it));
            self.order(link, Order::SendSegments { segments, is_urgent, skips_unreadable }, out);
        }
        self.take_work_back(|link| laggards.contains(link));
    }

    /// Has senders skip what they cannot read, once all have failed at different files. They need not do so at the
    /// same time: a chunk that each fails at would go to and fro for ever.
    fn decide_on_skipping(&mut self) -> bool {
        let Some(delivery) = self.delivery.as_mut().map(Delivery::sending_mut) else { return false };
        let mut problems = BTreeMap::new();
        for (&link, node) in &self.nodes {
            let NodeKind::Sender(report) = &node.kind else { continue };
            problems.insert(link, report.problem.clone().or_else(|| delivery.problems.remove(&link)?));
        }
        let differ =
            problems.values().all(Option::is_some) && BTreeSet::from_iter(problems.values()).len() > 1;
        delivery.problems = problems;
        let was_skipping = delivery.skips_unreadable;
        delivery.skips_unreadable |= differ;
        if differ && !was_skipping {
            self.take_work_back(|_| true);
        }
        differ || was_skipping
    }

    /// Whether no sender can read all of the corpus, though together they may.
    fn senders_lack_different_files(&self) -> bool {
        let reports = self.senders().map(|(_, report)| report);
        let blocked = reports.filter(|report| report.is_blocked).map(|report| &report.problem);
        self.senders().all(|(_, report)| report.problem.is_some()) && BTreeSet::from_iter(blocked).len() > 1
    }

    /// Whether every sender lacks a file, and that stops the job. Each names only one, so only the workers can show
    /// that together they have all.
    pub(super) fn senders_are_blocked(&self, now: Time) -> bool {
        let waits_in_vain = |delivery: &Delivery| {
            let Some(served) = &delivery.last_served else { return false };
            let is_late = |slot: &WorkerSlot| {
                let has_asked = self.requested(slot).is_some() && now >= slot.asked_at + UNSERVED_FOR;
                has_asked && !slot.is_ready(delivery.goal.id)
            };
            let reads_are_late = self.all_read_waits_s() >= served.read_wait_s + UNSERVED_FOR.as_secs_f64();
            now >= served.at + UNSERVED_FOR
                && (reads_are_late || self.members().any(|(_, slot)| is_late(slot)))
        };
        self.senders().all(|(_, report)| report.is_blocked)
            && (!self.senders_lack_different_files() || self.delivery.as_ref().is_none_or(waits_in_vain))
    }

    fn all_read_waits_s(&self) -> f64 {
        self.members().map(|(_, slot)| self.read_wait_s(slot)).sum()
    }

    fn watch_partial_senders(&mut self, now: Time, goal: Goal) {
        let served = self.senders_lack_different_files().then(|| {
            let bytes = self.members().filter_map(|(_, slot)| Some(slot.report.as_ref()?.disk_used_bytes));
            let held = (self.exchange_progress(goal).0, bytes.fold(0, u64::wrapping_add));
            Served { at: now, held, read_wait_s: self.all_read_waits_s() }
        });
        if let Some(Delivery { last_served, .. }) = &mut self.delivery
            && last_served.as_ref().map(|it| it.held) != served.as_ref().map(|it| it.held)
        {
            *last_served = served;
        }
    }

    /// Takes back the unsent segments of the chosen senders, which drop them on being told the goal again.
    pub(super) fn take_work_back(&mut self, is_chosen: impl Fn(&LinkId) -> bool) {
        let Some(delivery) = self.delivery.as_mut().map(Delivery::sending_mut) else { return };
        for link in delivery.segments.senders().filter(is_chosen).collect::<Vec<_>>() {
            tracing::debug!(?link, "taking a sender's segments back");
            delivery.segments.take_back(link);
            if let Some(node) = self.nodes.get_mut(&link) {
                node.told.directive = None;
            }
            self.has_taken_work_back = true;
        }
    }

    /// Whether trainers have begun to ask for a jump. Until there are enough of them to turn the link, it rests.
    fn may_jump(&self) -> bool {
        let state = &self.state;
        let [coming, current] =
            [state.coming(), state.release.as_ref().map(Release::portion)].map(|it| it.map(|it| it.id()));
        let asks = self.members().filter_map(|(_, slot)| self.requested(slot)).map(|ask| Some(ask.id()));
        let agreeing = asks.clone().filter(|&ask| ask == coming).count();
        // A worker that has just joined may well ask for the current epoch by mistake.
        asks.filter(|&ask| ask != coming && ask != current).count() > agreeing
    }

    /// The members that are restarting, if they are so few that the stream should go on without them.
    fn few_absentees(&mut self) -> BTreeSet<WorkerIx> {
        let Some(delivery) = &self.delivery else { return BTreeSet::new() };
        let absentees = BTreeSet::from_iter(self.members().filter_map(|(_, slot)| {
            let has_hung_up = slot.link.is_none() && slot.incarnation.is_some();
            slot.index
                .filter(|index| has_hung_up || slot.needs.is_none() && delivery.absentees.contains(index))
        }));
        if let Some(delivery) = &mut self.delivery {
            delivery.absentees.clone_from(&absentees);
        }
        let are_few =
            absentees.len() * WORKERS_FOR_EACH_ABSENTEE <= self.state.roster.members.count() as usize;
        if are_few { absentees } else { BTreeSet::new() }
    }

    /// The first segment that somebody worth waiting for has no room for.
    fn segment_limit(&mut self, now: Time, goal: GoalId) -> u32 {
        let workers = self.state.roster.members.count() as usize;
        let absentees = self.few_absentees();
        let holding_back = self
            .members()
            .filter(|(_, slot)| !slot.cannot_open_its_store())
            .filter(|(_, slot)| slot.index.is_none_or(|index| !absentees.contains(&index)))
            .map(|(_, slot)| (slot, slot.segment_limit(goal)))
            .filter(|(_, segment_limit)| *segment_limit < SEGMENTS);
        let (live, quiet): (Vec<_>, Vec<_>) = holding_back.partition(|(slot, _)| slot.is_live(now));

        // The longer a stream takes, the less a wait weighs beside a slice sent plain.
        let last_wait_s = self.log.epochs.last().map_or(0.0, |last| last.wait_s);
        let wait_for_a_few = Duration::try_from_secs_f64(last_wait_s / 16.0)
            .unwrap_or_default()
            .clamp(WAIT_FOR_A_FEW, WAIT_FOR_MANY);
        let longest_wait = |slot: &WorkerSlot| match slot.incarnation {
            None if self.state.release.is_none() => WAIT_AT_THE_START,
            _ if quiet.len() <= (workers / 20).max(2) => wait_for_a_few,
            _ => WAIT_FOR_MANY,
        };
        let quiet_segment_limit = quiet
            .iter()
            .filter(|(slot, _)| now < slot.heard_at.max(self.outage.ended_at) + longest_wait(slot))
            .map(|(_, segment_limit)| *segment_limit)
            .min();
        let live_segment_limit = live.iter().map(|(_, segment_limit)| *segment_limit).min();

        // A plain slice each for one worker in 32 adds a fifth to the bytes at most, and saves the others
        // a whole period. With few workers a single slice costs more than that, so all are waited for.
        let few_lag = (1..=(workers + 16) / 32).contains(&live.len());
        let Some(delivery) = &mut self.delivery else { return 0 };
        delivery.lagging.run_while(now, few_lag);
        let waited_enough = delivery.lagging.has_run_for(now, wait_for_a_few);
        quiet_segment_limit
            .into_iter()
            .chain(live_segment_limit.filter(|_| !waited_enough))
            .min()
            .unwrap_or(SEGMENTS)
    }
}

impl WorkerSlot {
    /// Such a worker is not waited for: it may have room for nothing until somebody mends its disk.
    fn cannot_open_its_store(&self) -> bool {
        self.report.as_ref().is_some_and(|report| report.store_identity == 0 && report.problem.is_some())
    }

    pub(super) fn segment_limit(&self, goal: GoalId) -> u32 {
        let segment_limit = self.progress(goal).map_or(0, |progress| progress.segment_limit);
        if self.needs.is_some() { segment_limit } else { 0 }
    }
}
