//! What a worker may tell its master and its trainers, given what they have told it and what its disk holds.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    rc::Rc,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use reshuffle_list::List;
use reshuffle_marks::mark;
use reshuffle_node::{HEARTBEAT, Time};
use reshuffle_plan::{Arrival, Epoch, JobSpec, Membership, Needs, Portion, SampleId, Share, Stream, Wanted};
use reshuffle_wire::{
    ballot::FromHolder,
    control::{
        BallotNumber, Directive, EarlyStart, EffectiveLaunch, Goal, GoalId, Release, RoleInfo, Term,
        ToMaster, WorkerReport,
    },
    local::{Entry, Holding, Lease, Refusal, Request, Response, SliceHeader},
    message,
    peer::ToPeer,
    record::JobRecord,
    relay::{FromRelay, ToRelay},
};

use super::{
    Verdict, course::CourseWatch, disk::DiskWatch, ensure, records::Records, slices::Slices,
    validation::ValidationWatch,
};
use crate::{
    clients::Folder,
    launcher::Wish,
    lists::entry_in,
    network::{End, Host},
    scenario::{FaultMix, Scenario, WorkerSetup},
};

/// How long a worker with a healthy disk may take to make a new term durable.
const KEEPS_ITS_TERM_WITHIN: Duration = Duration::from_secs(1);

pub struct WorkerWatch {
    worker: usize,
    name: String,
    setup: WorkerSetup,
    fault_mix: FaultMix,
    /// The job's samples have one size, and nothing harms its disk.
    has_room_for_its_records: bool,
    /// The job has rounds. The worker's slices then arrive while they are read, as after an early start.
    has_rounds: bool,
    is_one_pass: bool,
    pub disk: DiskWatch,
    lease_file: Arc<AtomicU64>,
    /// The release that each lease has stood for.
    leases: BTreeMap<Lease, Release>,
    /// The last slice that trainers were given, by whichever process. No earlier one may outlast a restart.
    last_given: Option<Release>,
    origin_of_last_given: Option<BallotNumber>,
    /// The positions that trainers have discarded under each, whichever process heard it.
    discarded: BTreeSet<(Lease, u32)>,
    /// The newest term that any later process on this disk must know of.
    durable_term: Term,
    course: CourseWatch,
    process: Knowledge,
}

/// What the present process has been told, and has said.
#[derive(Default)]
struct Knowledge {
    /// How long it has run, as far as its reports show. A pause stops its disk's threads too, and does not count.
    running_for: Duration,
    reported_at: Option<Time>,
    /// The term of the last directive, with its running time when it first reported after one of that term.
    term: (Term, Option<Duration>),
    /// The settings of its latest record, if the job has readers.
    spec: Option<JobSpec>,
    roster: Option<Membership>,
    launch: EffectiveLaunch,
    release: Option<Release>,
    /// Each release that it has been told of, with the first record that had it.
    told: Vec<(Release, BallotNumber)>,
    goal: Option<Goal>,
    /// The stream that the link has run on into, since that goal was set.
    run_on: Option<Goal>,
    coming_portion: Option<Portion>,
    /// An earlier release whose slice trainers may still read, since not all have asked for another; and its size.
    held_over: Option<(Release, u64)>,
    /// Whether trainers have shown this process which slice they have. Until then any may be held over.
    knows_its_readers: bool,
    /// The release that it has handed over, for as long as trainers must be able to read it.
    handed_over: Option<Release>,
    /// Each release that a trainer asked for while it was the last, from the last handover on.
    asked_in_time: Vec<Release>,
    /// The record that made each release. Another line may have made one that is just the same.
    origins: Vec<(Release, BallotNumber)>,
    /// The last record and its ancestors, after a fork or in a launch that lacks the release last given.
    forked_line: Option<Vec<BallotNumber>>,
    /// The release of the answer that is being checked, and its samples.
    served: (Option<Release>, Rc<[SampleId]>),
    readable_bytes: u64,
    /// The size of the slice that was readable before that.
    earlier_bytes: u64,
    coming: Rc<[SampleId]>,
    coming_bytes: u64,
    validation: ValidationWatch,
    validation_bytes: u64,
    /// The worker's last word to the master was that it holds the coming slice.
    acknowledged: bool,
    /// That word could lead to a release or the end of a filling, so the slice must have been read back.
    has_read_back: bool,
    /// As of its first needs for each epoch: copies that it had freed, or that the stream does not offer.
    wanted_though_held: BTreeMap<Epoch, BTreeSet<SampleId>>,
    /// What it has fetched. That is kept only where nothing but the master crashes.
    fetched: BTreeSet<SampleId>,
    /// The latest of each local rank.
    asks: BTreeMap<u16, Wish>,
    /// The ranks that have been given a slice, and have asked for none since.
    reading_ranks: BTreeSet<u16>,
    /// The requests that have no answer yet, on connections that are still open.
    waiting: BTreeMap<End, (u16, Wish)>,
    /// The requests that have waited beside another wish of the same rank. The worker cannot tell one of them from
    /// a look.
    contested: BTreeSet<End>,
    /// The requests that have waited for a released slice which all ranks had given up.
    too_late: BTreeSet<End>,
    /// The connections that asked where a sample is while it was durable and intact, in another place than they knew.
    seeking_moved: BTreeSet<End>,
    /// The members that requests for the validation split have named.
    validated_under: Vec<Membership>,
    /// The ranks that have asked for an early start.
    early_ranks: BTreeSet<u16>,
    /// The latest on each connection, and how many entries have been listed in answer.
    requests: BTreeMap<End, Request>,
    /// The list that goes with the next answer.
    attached: Option<Arc<List>>,
}

impl WorkerWatch {
    pub fn new(worker: usize, scenario: &Scenario, folder: &Folder) -> Self {
        let name = Host::Worker(worker).to_string();
        let disk = DiskWatch::new(folder.disk.clone(), name.clone(), scenario.spec.id());
        let (leases, discarded, process) = Default::default();
        Self {
            worker,
            name,
            setup: scenario.workers[worker],
            fault_mix: scenario.fault_mix,
            has_room_for_its_records: scenario.fault_mix != FaultMix::Random
                && scenario.corpus.label_of(SampleId(0)).size == scenario.spec.sizes.largest(),
            has_rounds: scenario.spec.rounds() > 1,
            is_one_pass: scenario.is_one_pass(),
            disk,
            lease_file: folder.lease.clone(),
            leases,
            last_given: None,
            origin_of_last_given: None,
            discarded,
            durable_term: Term(0),
            course: CourseWatch::default(),
            process,
        }
    }

    pub fn restart(&mut self, scenario: &Scenario) {
        (self.setup, self.process) = (scenario.workers[self.worker], Knowledge::default());
        self.disk.reopen();
        self.course.restarted();
    }

    pub fn disk_swapped(&mut self) {
        (self.durable_term, self.course) = Default::default();
    }

    pub fn lost_master(&mut self) {
        self.process.acknowledged = false;
    }

    /// `record` is the one that the directive carries, if any.
    pub fn obeys(
        &mut self,
        term: Term,
        directive: &Directive,
        record: Option<&JobRecord>,
        (records, may_have_forked): (&Records, bool),
        slices: &mut Slices,
    ) -> Verdict {
        let (coming, goal, known) = (directive.coming(), directive.goal, &mut self.process);
        let (roster, release) =
            (record.map(|it| &it.payload.roster), record.and_then(|it| it.payload.release.clone()));
        if let Some(record) = record.filter(|it| it.payload.spec.grid.is_some()) {
            known.spec = Some(record.payload.spec.clone());
        }
        known.told.extend(release.clone().zip(record.map(|it| it.number)));
        if known.term.0 != term {
            known.term = (term, None);
        }
        if let Some(launch) = roster.as_ref().map(|it| it.launch).filter(|launch| *launch != known.launch) {
            mark!(
                "a worker hears what its trainers hold before it hears of its launch",
                known.roster.is_none()
                    && known.held_over.as_ref().is_some_and(|(held, _)| !launch.overrules(held))
            );
            // A process that starts within a launch may hear what its trainers hold before it hears of that launch.
            known.held_over.take_if(|(held, _)| known.roster.is_some() || launch.overrules(held));
            (known.launch, known.release, known.handed_over) = (launch, None, None);
        }
        known.roster = roster.map(|roster| roster.members.clone()).or(known.roster.take());
        let roster = known.roster.as_ref().ok_or("a directive came before any roster")?;
        // An operator's `--force` may overrule even the first release.
        if may_have_forked && record.is_some() && release.is_none() {
            mark!("a first release is overruled", known.release.is_some());
            (known.release, known.held_over, known.handed_over) = (None, None, None);
        }
        if let Some(record) = record {
            let line = || records.line(record.number).map(|entry| &entry.record);
            let origin = line().take_while(|it| it.payload.release == release).last();
            known.origins.extend(release.clone().zip(origin.map(|it| it.number)));
            // A launch has a history of its own, so going on from an older record is not known there as a fork.
            let launch_went_back = self.origin_of_last_given.is_some_and(|given| {
                given.launch < record.number.launch && line().all(|it| it.number != given)
            });
            mark!("a launch goes on from a record that lacks the release last given", launch_went_back);
            known.forked_line =
                (may_have_forked || launch_went_back).then(|| line().map(|it| it.number).collect());
        }
        let mut is_new_release = false;
        if let Some(release) = release {
            slices.go_by(known.spec.as_ref(), release.serial);
            let bytes = slices.bytes_in_hand(&release.portion(), &release.members, &self.name)?;
            let earlier_bytes = mem::replace(&mut known.readable_bytes, bytes);
            let last = known.release.replace(release.clone());
            is_new_release = last.as_ref() != Some(&release);
            if is_new_release {
                known.earlier_bytes = earlier_bytes;
                let follows =
                    |held: &Release| held.serial < release.serial && release.members.contains(&self.name);
                let held = known.held_over.take().or(last.map(|last| (last, known.earlier_bytes)));
                known.held_over = held.filter(|(held, _)| follows(held));
                known.handed_over.take_if(|held| !follows(held));
                self.disk.heard_of_a_release();
            }
        }
        known.run_on.take_if(|_| known.goal != goal);
        (known.goal, known.acknowledged) = (goal, false);
        let released = known.release.as_ref().map_or(roster, |release| &release.members);
        let is_overruled = known.release.as_ref().is_some_and(|release| known.launch.overrules(release));
        let memberships = [released, roster, if is_overruled { roster } else { released }];
        let divides_anew = known.validation.directed(&self.name, memberships, slices)?;
        known.validation_bytes = slices.corpus.bytes_of(&known.validation.samples());
        if let Some(coming) = &coming {
            self.course.turned(known.release.as_ref(), coming);
        }
        known.coming_portion = coming;
        known.follow_the_ranks(self.setup.ranks);
        self.set_budget(is_new_release || divides_anew, slices)
    }

    pub fn runs_on(&mut self, goal: GoalId, next: GoalId) {
        if let Some(goal) = self.process.goal.filter(|it| it.id == goal) {
            self.process.run_on = Some(Goal { id: next, epoch: goal.epoch + 1, ..goal });
        }
    }

    fn set_budget(&mut self, is_new_plan: bool, slices: &mut Slices) -> Verdict {
        let (goal, known) = (self.process.goal, &mut self.process);
        let Some(roster) = &known.roster else { return Ok(()) };
        slices.go_by(known.spec.as_ref(), known.coming_serial());
        let spare = self.setup.own_spare.unwrap_or(slices.spec.spare);
        let spare_bytes = match slices.spec.grid {
            // A product that is whole may be rounded either way.
            Some(_) => spare * slices.unit_bytes(roster, &self.name) + 1e-3,
            None => spare * slices.spec.sizes.bytes() as f64 / f64::from(roster.count()),
        };
        let two_rounds_bytes = 2.0 * slices.unit_bytes(roster, &self.name) / f64::from(slices.spec.rounds());
        let budget = |in_hand_bytes: u64| {
            let bytes = match self.has_rounds {
                true => in_hand_bytes.max((two_rounds_bytes + spare_bytes) as u64),
                false => in_hand_bytes + spare_bytes as u64,
            };
            self.setup.disk_bytes.unwrap_or(bytes + known.validation_bytes)
        };
        let held_bytes = known.held_over.as_ref().map_or(0, |&(_, bytes)| bytes);
        let readable_bytes = known.readable_bytes.max(held_bytes);
        if let Some((coming, to_reach)) = known.coming_portion.as_ref().zip(goal) {
            known.coming = slices.acknowledged(coming, to_reach, roster, &self.name)?;
            known.coming_bytes = slices.bytes_in_hand(coming, roster, &self.name)?;
            mark!(
                "peers pass on the rest of an epoch that repeats a source",
                coming.checkpoint.is_some()
                    && to_reach.stream == Stream::Owners
                    && !self.has_rounds
                    && slices.spec.epoch_bytes() > slices.spec.sizes.bytes()
            );
            let resumes_again = coming.checkpoint.is_some()
                && !self.has_rounds
                && known
                    .release
                    .iter()
                    .chain(known.held_over.iter().map(|it| &it.0))
                    .any(|it| it.checkpoint.is_some());
            mark!(
                "an epoch with holes starts early",
                to_reach.early_start == Some(EarlyStart::Released)
                    && slices.spec.grid.as_ref().is_some_and(|grid| !slices
                        .spec
                        .sizes
                        .samples()
                        .is_multiple_of(grid.readers.into()))
            );
            let least_bytes =
                if resumes_again { slices.spec.epoch_bytes() / u64::from(roster.count()) } else { 0 };
            // In an exchange that goes on after its release, the outgoing slice is still the one before.
            let is_passing_on = goal.is_some_and(|it| {
                it.stream == Stream::Exchange && it.early_start == Some(EarlyStart::Released)
            });
            let outgoing_bytes =
                if is_passing_on { known.earlier_bytes.max(held_bytes) } else { readable_bytes };
            self.disk.set_budget(budget(known.coming_bytes.max(outgoing_bytes).max(least_bytes)));
        } else if is_new_plan {
            self.disk.suspend_budget(budget(readable_bytes));
        }
        Ok(())
    }

    /// What must hold between any two turns of the worker.
    pub fn check_folder(&mut self) -> Verdict {
        let known = &self.process;
        if let Some(release) = &known.handed_over {
            ensure!(
                self.leases.get(&Lease(self.lease_file.load(Relaxed))) == Some(release),
                "barrier: {} revokes the lease on {release:?} before all its ranks have asked for another",
                self.name
            );
        }
        self.disk.check_budget()
    }

    /// The worker says that its coming slice is ready, and none of that is damaged.
    pub fn check_ready_and_intact(&self) -> Verdict {
        ensure!(self.process.acknowledged, "script: the slice is not ready");
        self.disk.check_intact(self.process.vouched_for(), "acknowledged")
    }

    pub fn knows_a_release(&self) -> bool {
        self.process.release.is_some()
    }

    pub fn slice_exceeds_disk(&self) -> bool {
        self.setup
            .disk_bytes
            .is_some_and(|disk| self.process.coming_bytes + self.process.validation_bytes > disk)
    }

    pub fn released_slice_exceeds_disk(&self) -> bool {
        let known = &self.process;
        known.release.is_some()
            && self.setup.disk_bytes.is_some_and(|disk| known.readable_bytes + known.validation_bytes > disk)
    }

    pub fn told_master(&mut self, now: Time, message: &ToMaster, slices: &mut Slices) -> Verdict {
        match message {
            ToMaster::Hello { term_seen, role, .. } => {
                let (name, term) = (&self.name, self.durable_term);
                ensure!(*term_seen >= term, "fencing: {name} has forgotten term {term}");
                let RoleInfo::Worker(info) = &**role else { return Ok(()) };
                self.course.greets(name, &info.course)
            }
            ToMaster::Worker(report) => self.reported(now, report, slices),
            ToMaster::Needs { goal, needs } => match self.process.run_on.filter(|it| it.id == *goal) {
                Some(next) => self.check_needs_ahead(next, needs, slices),
                None => self.check_needs(needs, slices),
            },
            ToMaster::Vote(vote) => self.voted(vote),
            _ => Ok(()),
        }
    }

    /// A worker with no record has no store to keep a promise in. If it restarts, it has another folder.
    fn voted(&self, vote: &FromHolder) -> Verdict {
        let is_saved = match *vote {
            FromHolder::Record(_) | FromHolder::Present | FromHolder::Promised { record: None, .. } => true,
            FromHolder::Promised { ballot, .. } => self.disk.saved_holder().promised() >= ballot,
            FromHolder::Saved(ballot) => {
                self.disk.saved_holder().record().is_some_and(|it| it.number >= ballot)
            }
        };
        ensure!(is_saved, "ballot: {} answers {vote:?} before it has saved that", self.name);
        Ok(())
    }

    fn reported(&mut self, now: Time, report: &WorkerReport, slices: &Slices) -> Verdict {
        let (known, name) = (&mut self.process, &self.name);
        known.running_for += (now - known.reported_at.replace(now).unwrap_or(now)).min(HEARTBEAT);
        let running_for = known.running_for;
        self.disk.reported(running_for, report, known.goal.map(|goal| goal.id))?;
        if running_for >= *known.term.1.get_or_insert(running_for) + KEEPS_ITS_TERM_WITHIN
            && !self.disk.has_failed
        {
            self.durable_term = self.durable_term.max(known.term.0);
        }
        if !self.disk.has_failed {
            self.course.reported(running_for);
        }
        let asks_again = known.held_over.as_ref().is_some_and(|(held, _)| {
            Some(held.portion().id()) == report.asking.map(|epoch| (epoch, report.resuming))
                && Some(&held.members) == known.roster.as_ref()
                && !report.asks_early
        });
        if let Some(epoch) = report.asking.filter(|_| !asks_again) {
            let agrees = |wish: &Wish| {
                wish.0.id() == (epoch, report.resuming)
                    && (wish.1.is_none() || wish.1 == known.roster)
                    && !known.meets(wish, name)
            };
            ensure!(
                known.all_ranks(self.setup.ranks, agrees),
                "barrier: {name} asks for epoch {epoch}, but its ranks asked for {:?}",
                known.asks
            );
            let may_start_early = known.early_ranks.len() == usize::from(self.setup.ranks);
            ensure!(
                may_start_early || !report.asks_early,
                "barrier: not all ranks of {name} would start early"
            );
        }
        if let Some(digest) = report.named_members {
            let mut named =
                known.waiting.values().filter_map(|(_, wish)| wish.1.as_ref()).chain(&known.validated_under);
            ensure!(
                named.any(|members| members.digest() == digest),
                "eviction: {name} vouches for members that none of its waiting trainers names"
            );
        }
        let is_ready = report.progress.is_some_and(|progress| progress.ready.is_some());
        let is_filling = known.goal.is_some_and(|it| it.early_start == Some(EarlyStart::Released));
        let is_new = !mem::replace(&mut known.acknowledged, is_ready) && is_ready;
        let must_have_read_back = is_ready && (report.asking.is_some() || is_filling);
        let had_read_back = mem::replace(&mut known.has_read_back, must_have_read_back);
        // A worker that is ahead writes and frees while it waits, so each of its reports is a new claim.
        if must_have_read_back && (is_new || !had_read_back || report.run_on.is_some()) {
            self.disk.check_read_back(known.vouched_for(), "acknowledged")?;
        } else if is_new {
            self.disk.check_durable(known.vouched_for(), "acknowledged")?;
        }
        if is_new {
            let part =
                known.validation.samples().into_iter().filter(|&it| !self.disk.was_damaged_at_the_start(it));
            self.disk.check_durable(part, "acknowledged validation")?;
            known.validation.note_arrivals(&self.disk);
            let partners = known.spec.as_ref().map_or(0, |spec| spec.sizes.samples());
            self.disk.check_erased(&known.dropped_for_good(), 0..partners, &slices.corpus)?;
        }
        Ok(())
    }

    /// Under faults, or where peers cannot keep all, a receipt may also stand for a sample that its owner's answer did not bring.
    pub fn told_peer(&mut self, message: &ToPeer) -> Verdict {
        match message {
            ToPeer::Receipt(samples) if self.fault_mix == FaultMix::None && self.is_one_pass => {
                self.disk.check_durable(samples.iter().copied(), "gave a receipt for")
            }
            _ => Ok(()),
        }
    }

    pub fn told_relay(&mut self, from: End, message: &ToRelay, slices: &Slices) -> Verdict {
        if let ToRelay::Hurry { .. } = message {
            let is_filling = self.process.goal.is_some_and(|it| it.early_start == Some(EarlyStart::Released));
            mark!("a read hurries a fetch in an early start", is_filling);
            mark!("a read hurries a fetch outside an early start", !is_filling);
        }
        if let (ToRelay::Fetch { wanted, .. }, FaultMix::MasterCrashes) = (message, self.fault_mix) {
            self.process.fetched.extend(&wanted.samples);
        }
        match message {
            ToRelay::Fetch { number, wanted } if !self.may_lose_samples() => {
                self.process.validation.fetches_once((from, *number), &wanted.samples, &self.disk, slices)
            }
            _ => Ok(()),
        }
    }

    pub fn heard_relay(&mut self, at: End, body: &[u8]) {
        if let Ok((FromRelay::Fetched { number }, _)) = message::decode_head(body) {
            self.process.validation.fetch_has_ended((at, number));
        }
    }

    pub fn lost_power(&mut self) -> Verdict {
        if !self.process.acknowledged {
            return Ok(());
        }
        let check =
            if self.process.has_read_back { DiskWatch::check_read_back } else { DiskWatch::check_durable };
        check(&self.disk, self.process.vouched_for(), "acknowledged before the power went")
    }

    fn check_needs(&mut self, needs: &Needs, slices: &mut Slices) -> Verdict {
        let name = &self.name;
        let (Some(goal), Some(roster)) = (self.process.goal, &self.process.roster) else {
            return Err(format!("{name} has needs but no goal"));
        };
        let index = roster.index_of(name).ok_or("a worker that is no member has needs")?;
        if slices.spec.grid.is_some() {
            return self.check_records(goal, slices.share(goal, roster, index, &self.disk.durable_records()));
        }
        let arrivals = slices.arrivals(goal, roster, index);
        self.check_nothing_held_is_wanted(goal.epoch, &self.process.coming.clone(), &arrivals, needs)?;
        self.check_side_information(&arrivals, needs)
    }

    fn check_nothing_held_is_wanted(
        &mut self,
        epoch: Epoch,
        slice: &[SampleId],
        arrivals: &[Arrival],
        needs: &Needs,
    ) -> Verdict {
        let name = &self.name;
        // Under faults a sample can be lost or pushed out, and be wanted again for good reason.
        if self.fault_mix == FaultMix::MasterCrashes {
            let held = self.disk.durable();
            let offered = arrivals.iter().flat_map(|arrival| arrival.wants.iter());
            // "All but these" asks only for what the step offers, so it leaves out no sample that had to be fetched.
            let is_open_ended = !arrivals.is_empty() && matches!(needs.wanted, Wanted::AllBut(_));
            let others = slice.iter().filter(|it| !(is_open_ended && self.process.fetched.contains(it)));
            let samples = others.copied().chain(offered.filter_map(|it| it.sample()));
            let wanted_anyway =
                BTreeSet::from_iter(samples.filter(|it| wants(needs, it) && held.contains(it)));
            let first = self.process.wanted_though_held.entry(epoch).or_insert(wanted_anyway.clone());
            let again = &wanted_anyway - first;
            ensure!(again.is_empty(), "promise 4: {name} has samples {again:?} sent again");
        }
        Ok(())
    }

    /// A worker that is behind has yet to get some of the grid's records, whose packets do not depend on them.
    fn check_needs_ahead(&mut self, next: Goal, needs: &Needs, slices: &mut Slices) -> Verdict {
        let roster = self.process.roster.as_ref().ok_or("a goal came before any roster")?;
        let index = roster.index_of(&self.name).ok_or("a worker that is no member has needs")?;
        match slices.spec.grid {
            None => {
                let arrivals = slices.arrivals(next, roster, index);
                // What a worker has freed is known only once it has turned.
                if self.process.acknowledged {
                    let slice = slices.of(&next.epoch.into(), roster, &self.name)?;
                    self.check_nothing_held_is_wanted(next.epoch, &slice, &arrivals, needs)?;
                }
                self.check_side_information(&arrivals, needs)
            }
            Some(_) if self.process.acknowledged => {
                self.check_records(next, slices.share(next, roster, index, &self.disk.durable_records()))
            }
            Some(_) => Ok(()),
        }
    }

    /// Where no disk has a fault or lacks room, what is durable must be enough to decode the whole coming slice.
    fn check_records(&self, goal: Goal, from_durable: Share) -> Verdict {
        if goal.stream != Stream::Step || !self.has_room_for_its_records {
            return Ok(());
        }
        let decoded =
            BTreeSet::from_iter(from_durable.arrivals.iter().flat_map(|it| it.wants.iter().copied()));
        let others = from_durable.slice().filter(|&sample| !decoded.contains(&sample.into()));
        self.disk.check_durable(others, "has no durable records from which to decode")
    }

    fn check_side_information(&mut self, arrivals: &[Arrival], needs: &Needs) -> Verdict {
        let arrivals = arrivals.iter().filter(|arrival| arrival.wants.iter().any(|&it| needs.wants(it)));
        let credited = arrivals.flat_map(|arrival| arrival.uses.iter().copied());
        self.disk.check_durable(
            credited.filter(|used| !needs.lacks.contains(used)).filter_map(|it| it.sample()),
            "offered to decode with",
        )
    }

    pub fn asked(&mut self, at: End, request: Request, slices: &mut Slices) -> Verdict {
        if let Request::Holding(holding) = request {
            return self.heard_holding(holding, slices);
        }
        let for_training =
            self.process.requests.iter().filter(|(_, it)| !matches!(it, Request::Validation(_)));
        let mut later = for_training.filter(|(end, _)| end.peer == at.peer && **end > at);
        if let (Request::Epoch { rank, early_start, .. }, None) = (&request, later.next()) {
            self.process.early_ranks.extend(early_start.map(|_| rank.index));
            self.process.asks.extend(wish_of(&request).map(|wish| (rank.index, wish)));
        }
        if let Request::Discard { lease, positions } = &request {
            self.discarded.extend(positions.iter().map(|&position| (*lease, position)));
        }
        let known = &mut self.process;
        if let Request::Validation(request) = &request {
            known
                .validated_under
                .extend(request.members.clone().filter(|it| !known.validated_under.contains(it)));
        }
        known.waiting.remove(&at);
        known.contested.remove(&at);
        known.too_late.remove(&at);
        known.seeking_moved.remove(&at);
        if let Request::Locate { lease, position } = request
            && Scenario::hands_over_before_planning(self.worker)
            && self.fault_mix != FaultMix::Random
            && !self.discarded.contains(&(lease, position))
            && known.served.1.get(position as usize).is_some_and(|it| self.disk.durable().contains(it))
        {
            known.seeking_moved.insert(at);
        }
        if let (Request::Epoch { rank, .. }, Some(wish)) = (&request, wish_of(&request)) {
            let rivals = known.waiting.iter().filter(|(_, it)| it.0 == rank.index && it.1 != wish);
            known.contested.extend(rivals.flat_map(|(&rival, _)| [rival, at]));
            known.waiting.insert(at, (rank.index, wish));
            known.reading_ranks.remove(&rank.index);
        }
        known.follow_the_ranks(self.setup.ranks);
        known.requests.insert(at, request);
        Ok(())
    }

    /// Only a trainer's own word lets a new process serve an earlier slice than the last release's.
    fn heard_holding(&mut self, holding: Holding, slices: &mut Slices) -> Verdict {
        let (known, Holding { release, has_left, .. }) = (&mut self.process, holding);
        let is_later = known.held_over.as_ref().is_some_and(|(held, _)| held.serial < release.serial);
        if has_left || (known.knows_its_readers && !is_later) || Some(&release) == known.release.as_ref() {
            return Ok(());
        }
        slices.go_by(known.spec.as_ref(), release.serial);
        let bytes = slices.bytes_in_hand(&release.portion(), &release.members, &self.name)?;
        known.held_over = Some((release, bytes));
        self.set_budget(true, slices)
    }

    pub fn trainer_left(&mut self, at: End) {
        self.process.waiting.remove(&at);
    }

    /// Notes which slice an answer is of. It must be the last release's, or one that trainers have yet to leave.
    fn serves(&mut self, is_it: impl Fn(&Release) -> bool, slices: &mut Slices) -> Verdict {
        let (known, name) = (&mut self.process, &self.name);
        let mut releases = known.held_over.iter().map(|(held, _)| held).chain(&known.release);
        let release = releases.find(|it| is_it(it)).cloned();
        let release = release
            .ok_or_else(|| format!("barrier: {name} serves a slice that is unreleased or given up"))?;
        // A serial of another line says nothing of which release is the later.
        let is_in_line = known
            .forked_line
            .as_ref()
            .zip(self.origin_of_last_given)
            .is_none_or(|(line, origin)| line.contains(&origin));
        mark!(
            "after a fork a worker serves an earlier serial than the lost line had reached",
            !is_in_line && self.last_given.as_ref().is_some_and(|it| it.serial > release.serial)
        );
        let given = self.last_given.as_ref().filter(|_| is_in_line);
        // Requests that were taken back can bring several releases before trainers are given any.
        let is_between = given.is_none_or(|given| given.serial < release.serial)
            && known.release.as_ref().is_some_and(|last| release.serial < last.serial)
            && known.asked_in_time.contains(&release);
        ensure!(
            is_between || [&known.release, &self.last_given].into_iter().flatten().any(|it| *it == release),
            "barrier: {name} serves {release:?}, though its trainers have since been given {:?}",
            self.last_given
        );
        mark!("a worker serves a slice between the last that trainers had and the last release", is_between);
        known.held_over.take_if(|(held, _)| *held != release);
        slices.go_by(known.spec.as_ref(), release.serial);
        known.served = (Some(release.clone()), slices.of(&release.portion(), &release.members, name)?);
        known.knows_its_readers = true;
        Ok(())
    }

    pub fn attached(&mut self, list: Arc<List>) {
        self.process.attached = Some(list);
    }

    pub fn answered(&mut self, from: End, response: &Response, slices: &mut Slices) -> Verdict {
        let list = self.process.attached.take();
        let listed = |position| list.as_ref().and_then(|list| entry_in(list, position));
        let request = self.process.requests.get(&from).cloned().ok_or("an answer to no request")?;
        match (response, lease_of(&request)) {
            (Response::Slice(header), _) if !header.is_validation() => {
                let leased = self.leases.get(&header.lease).cloned();
                let is_it = |it: &Release| {
                    *it == header.release() && leased.as_ref().is_none_or(|leased| leased == it)
                };
                self.serves(is_it, slices)?;
                let known = &self.process;
                ensure!(
                    !wish_of(&request).is_some_and(|wish| known.meets(&wish, &self.name))
                        || known.release.as_ref().is_some_and(|last| last.members == header.members),
                    "promise 1: {} answers {request:?} from an earlier release than the other members do",
                    self.name
                );
                self.process.reading_ranks.extend(self.process.waiting.remove(&from).map(|(rank, _)| rank));
                self.process.handed_over = self.process.served.0.clone();
                self.last_given = self.process.served.0.clone();
                let origin = self.process.origins.iter().rfind(|it| Some(&it.0) == self.last_given.as_ref());
                self.origin_of_last_given = origin.map(|it| it.1);
                let asked = &mut self.process.asked_in_time;
                asked.drain(..asked.iter().rposition(|it| Some(it) == self.last_given.as_ref()).unwrap_or(0));
            }
            (
                Response::Listed(_) | Response::Located(_) | Response::Refused(Refusal::Dropped),
                Some(lease),
            ) => {
                let leased = self.leases.get(&lease).cloned();
                self.serves(|it| Some(it) == leased.as_ref(), slices)?;
            }
            (Response::Refused(Refusal::Expired), Some(lease)) => {
                let refused =
                    self.process.held_over.take_if(|(held, _)| Some(&*held) == self.leases.get(&lease));
                mark!("the lease of a slice that was held over is refused", refused.is_some());
            }
            _ => {}
        }
        let (known, name) = (&self.process, &self.name);
        match (response, &request) {
            (_, Request::Validation(request)) => {
                self.process.validation.answered(from, request, response, listed, &self.disk, slices)?
            }
            (Response::Waiting(_), _) => {}
            (Response::Slice(header), _) => {
                self.check_header(header, &request, slices)?;
                self.check_entries(
                    0,
                    &Vec::from_iter((0..header.count as usize).map(listed)),
                    &request,
                    slices,
                )?;
            }
            (Response::Listed(entry), Request::Await { position, .. }) => {
                self.check_entries(*position as usize, &[Some(entry.clone())], &request, slices)?;
                let (known, name) = (&self.process, &self.name);
                let from_there = (*position as usize..known.served.1.len()).map(listed);
                let entries = Vec::from_iter(from_there.take_while(Option::is_some));
                ensure!(!entries.is_empty(), "{name} answered {request:?} with a gap");
                self.check_entries(*position as usize, &entries, &request, slices)?;
            }
            (Response::Located(entry), Request::Locate { position, .. }) => {
                self.check_entry(*position as usize, entry, &request, slices)?;
                let has_moved = self.process.seeking_moved.contains(&from);
                ensure!(
                    has_moved
                        || self.may_lose_samples()
                        || self.has_rounds
                        || self.was_discarded(*position as usize),
                    "barrier: {} let go of position {position}, which no trainer had discarded",
                    self.name
                );
            }
            (
                Response::Refused(Refusal::Expired),
                Request::Locate { lease, .. } | Request::Await { lease, .. } | Request::Reopen { lease },
            ) => {
                let leased = self.leases.get(lease);
                let moved_on = known.all_ranks(self.setup.ranks, |wish| !known.meets(wish, name));
                ensure!(
                    (leased != known.release.as_ref() || moved_on) && leased != known.handed_over.as_ref(),
                    "barrier: {name} took its slice away before all its ranks had asked for another"
                );
            }
            (Response::Refused(Refusal::Expired), Request::Epoch { .. })
                if known.contested.contains(&from)
                    && known.too_late.contains(&from)
                    && wish_of(&request).is_some_and(|it| !known.meets(&it, name)) =>
            {
                self.process.waiting.remove(&from);
            }
            (
                Response::Refused(Refusal::Dropped),
                Request::Locate { position, .. } | Request::Await { position, .. },
            ) if known.served.1.get(*position as usize).is_some_and(|&sample| known.has_dropped(sample)) => {}
            (Response::Refused(Refusal::Removed(_)), Request::Epoch { .. }) => {
                let is_out = known.roster.as_ref().is_some_and(|roster| !roster.contains(name));
                ensure!(is_out, "{name} is a member, but tells its trainer that it is not");
            }
            _ => return Err(format!("{name} answered {request:?} with {response:?}")),
        }
        Ok(())
    }

    fn check_header(&mut self, header: &SliceHeader, request: &Request, slices: &mut Slices) -> Verdict {
        let (known, name) = (&self.process, &self.name);
        let release = known.served.0.as_ref().ok_or("a header of no release")?;
        let was_asked_for = match wish_of(request) {
            Some(wish) => known.is_met_by(&wish, release) && release.members.contains(name),
            None => *request == Request::Reopen { lease: header.lease },
        };
        ensure!(was_asked_for, "promise 1: {name} answered {request:?} with {release:?}");
        ensure!(
            wish_of(request).is_none()
                || self.disk.has_failed
                || self
                    .disk
                    .saved_holder()
                    .record()
                    .is_some_and(|it| it.number >= known.first_told_in(release)),
            "promise 4: {name} hands over {release:?}, which a crash would make it forget"
        );
        ensure!(
            header.count as usize == known.served.1.len(),
            "promise 1: {name}'s slice has the wrong length"
        );
        slices.check_steps(release.epoch, header.steps.as_ref(), &known.served.1)?;
        slices.check_drops(header, &known.served.1, known.spec.as_ref())?;
        if let Some(rest) = &header.rest {
            let expected = slices.dealt(&release.portion(), &release.members)?;
            let is_padding = release.members.index_of(name).is_some_and(|it| expected.padded.contains(&it));
            ensure!(
                (rest.samples, rest.is_padding) == (expected.samples, is_padding),
                "promise 1: {name} tells trainers that its slice is of {rest:?}"
            );
        }
        let before = self.leases.insert(header.lease, release.clone());
        ensure!(before.is_none_or(|before| before == *release), "{name} gave two slices one lease");
        Ok(())
    }

    /// The position is one of the released slice.
    fn was_discarded(&self, position: usize) -> bool {
        let mut leases =
            self.leases.iter().filter(|(_, release)| Some(*release) == self.process.served.0.as_ref());
        leases.any(|(&lease, _)| self.discarded.contains(&(lease, position as u32)))
    }

    fn may_have_started_early(&self) -> bool {
        self.setup.early_ranks > 0 || self.has_rounds
    }

    /// Otherwise no worker restarts, no disk fails and no trainer goes back.
    fn may_lose_samples(&self) -> bool {
        self.fault_mix == FaultMix::Random
    }

    /// Whether the trainer that asks for its slice is told to leave that position out.
    fn is_withdrawn(&self, position: usize, request: &Request) -> bool {
        matches!(request, Request::Epoch { .. }) && self.process.has_dropped(self.process.served.1[position])
    }

    /// A key is unknown only until its sample has come, or after a fault. A discard alone does not take it.
    fn may_leave_out(&self, position: usize, request: &Request) -> bool {
        match self.may_lose_samples() {
            _ if self.is_withdrawn(position, request) => true,
            _ if self.has_rounds => true,
            true => may_lack_samples(request) || self.was_discarded(position),
            false => may_lack_samples(request) && self.may_have_started_early(),
        }
    }

    fn check_entries(
        &mut self,
        first: usize,
        entries: &[Option<Entry>],
        request: &Request,
        slices: &Slices,
    ) -> Verdict {
        let mut readable = Vec::new();
        for (position, entry) in (first..).zip(entries) {
            let Some(entry) = entry else {
                ensure!(
                    self.may_leave_out(position, request),
                    "promise 2: {} leaves position {position} out",
                    self.name
                );
                continue;
            };
            self.check_entry(position, entry, request, slices)?;
            readable.extend(entry.extents.as_ref().map(|_| self.process.served.1[position]));
        }
        // A normal start has the acknowledgement of the whole slice behind it, which is checked as it is made.
        if self.may_have_started_early() || matches!(request, Request::Await { .. }) {
            readable.retain(|&sample| !self.disk.was_damaged_at_the_start(sample));
            self.disk.check_durable(readable.into_iter(), "lets a trainer read")?;
        }
        Ok(())
    }

    fn check_entry(&mut self, position: usize, entry: &Entry, request: &Request, slices: &Slices) -> Verdict {
        let name = &self.name;
        let sample = *self.process.served.1.get(position).ok_or("promise 1: an entry beyond the slice")?;
        let label = slices.corpus.label_of(sample);
        ensure!(
            (&entry.key, entry.hash, entry.size) == (&label.key, label.hash, label.size),
            "promise 1: position {position} of {name}'s slice is not sample {sample}"
        );
        let is_second_try = matches!(request, Request::Locate { .. });
        match &entry.extents {
            // A restarted worker lists its slice at once. Only when a trainer asks again must it have looked.
            Some(_) if !is_second_try && self.disk.was_damaged_at_the_start(sample) => Ok(()),
            Some(extents) => self.disk.check_bytes(sample, extents, slices.corpus.content(sample)),
            None if may_lack_samples(request) || self.has_rounds && !is_second_try => Ok(()),
            None if !is_second_try && self.was_discarded(position) => Ok(()),
            None if self.is_withdrawn(position, request) => Ok(()),
            None => Err(format!("promise 2: {name} begins an epoch without sample {sample}")),
        }
    }
}

fn wish_of(request: &Request) -> Option<Wish> {
    let Request::Epoch { epoch, checkpoint, members, .. } = request.clone() else { return None };
    Some((Portion { epoch, checkpoint }, members))
}

fn lease_of(request: &Request) -> Option<Lease> {
    match *request {
        Request::Locate { lease, .. } | Request::Await { lease, .. } | Request::Reopen { lease } => {
            Some(lease)
        }
        _ => None,
    }
}

/// Whether the answer need not wait until the worker holds all that it lists.
fn may_lack_samples(request: &Request) -> bool {
    matches!(
        request,
        Request::Reopen { .. } | Request::Await { .. } | Request::Epoch { early_start: Some(_), .. }
    )
}

fn wants(needs: &Needs, sample: &SampleId) -> bool {
    match &needs.wanted {
        Wanted::AllBut(skipped) => !skipped.iter().any(|it| it == sample),
        Wanted::Only(wanted) => wanted.iter().any(|it| it == sample),
    }
}

impl Knowledge {
    /// A release that is still filling may do without a sample that has been dropped since.
    fn vouched_for(&self) -> impl Iterator<Item = SampleId> {
        self.coming.iter().copied().filter(|&sample| !self.has_dropped(sample))
    }

    fn has_dropped(&self, sample: SampleId) -> bool {
        self.spec.iter().flat_map(JobSpec::removals).any(|it| it.samples.has(sample))
    }

    /// The serial of the release that the link works towards.
    fn coming_serial(&self) -> u64 {
        let is_filling = self.goal.is_some_and(|goal| goal.early_start == Some(EarlyStart::Released));
        self.release.as_ref().map_or(0, |release| release.serial) + u64::from(!is_filling)
    }

    /// The samples that were dropped before any release which trainers may still read. They may ask for the last one
    /// even if they hold a later one, from a history that was lost.
    fn dropped_for_good(&self) -> Vec<SampleId> {
        let last = self.release.as_ref().map_or(1, |release| release.serial);
        let oldest = self.held_over.as_ref().map_or(last, |(held, _)| held.serial.min(last));
        let spec = self.spec.as_ref().map(|spec| spec.as_of(oldest));
        spec.iter().flat_map(|spec| &spec.grid).flat_map(|grid| grid.dropped()).collect()
    }

    /// For a release that only trainers have told it of, the first record that it was told at all.
    fn first_told_in(&self, release: &Release) -> BallotNumber {
        let told = self.told.iter().find(|(told, _)| told == release).or(self.told.first());
        told.map(|&(_, record)| record).unwrap_or_default()
    }

    /// Whether the last release is what the wish is for.
    fn meets(&self, wish: &Wish, worker: &str) -> bool {
        self.release.as_ref().is_some_and(|it| it.members.contains(worker) && self.is_met_by(wish, it))
    }

    fn is_met_by(&self, (portion, members): &Wish, release: &Release) -> bool {
        release.portion() == *portion
            && members.as_ref().is_none_or(|named| *named == release.members)
            && (!self.launch.overrules(release) || members.is_some())
    }

    /// Whether every rank has such a wish: as its last word, or in a request that still waits.
    fn all_ranks(&self, ranks: u16, is_such: impl Fn(&Wish) -> bool) -> bool {
        let waiting = self.waiting.values().map(|(rank, wish)| (rank, wish));
        let wishes = self.asks.iter().chain(waiting).filter(|(_, wish)| is_such(wish));
        BTreeSet::from_iter(wishes.map(|(rank, _)| rank)).len() == usize::from(ranks)
    }

    /// Trainers have left a slice once all have asked for another.
    fn follow_the_ranks(&mut self, ranks: u16) {
        let mut wishes = self.asks.values().chain(self.waiting.values().map(|(_, wish)| wish));
        if let Some(last) = self.release.as_ref().filter(|&last| self.asked_in_time.last() != Some(last))
            && wishes.any(|wish| self.is_met_by(wish, last))
        {
            self.asked_in_time.push(last.clone());
        }
        let is_left = |release: &Release| self.all_ranks(ranks, |wish| !self.is_met_by(wish, release));
        let given_up =
            self.release.iter().chain(self.held_over.iter().map(|it| &it.0)).filter(|it| is_left(it));
        let too_late =
            self.waiting.iter().filter(|(_, (_, wish))| given_up.clone().any(|it| self.is_met_by(wish, it)));
        let too_late = Vec::from_iter(too_late.map(|(&end, _)| end));
        // Once the members have changed, to ask for an earlier release's epoch is to ask for another slice of it.
        let is_superseded = |held: &Release| {
            self.release.as_ref().is_none_or(|last| {
                last != held && (last.members != held.members || self.roster.as_ref() != Some(&held.members))
            })
        };
        let all_ask = self.reading_ranks.is_empty() && self.all_ranks(ranks, |_| true);
        mark!(
            "all ranks ask for their epoch again after the members have changed",
            self.handed_over.as_ref().is_some_and(|held| !is_left(held) && all_ask && is_superseded(held))
        );
        if self.handed_over.as_ref().is_some_and(|held| is_left(held) || all_ask && is_superseded(held)) {
            self.handed_over = None;
        }
        self.too_late.extend(too_late);
        let is_left = |held: &Release| {
            self.asks.values().filter(|wish| !self.is_met_by(wish, held)).count() == usize::from(ranks)
        };
        if self.held_over.as_ref().is_some_and(|(held, _)| is_left(held)) {
            (self.held_over, self.knows_its_readers) = (None, true);
        }
    }
}
