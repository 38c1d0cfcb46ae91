//! Which holders belong to the job, and what they know that this master does not.
//!
//! A holder counts only once it is *examined*: the master has a record at least as late as the holder's, and numbers its
//! ballots above the holder's promise. A master whose own ledger has a record keeps to that run. A blank one follows the
//! run that most workers bring.

use std::{collections::BTreeMap, time::Duration};

use reshuffle_marks::mark;
use reshuffle_node::{LinkId, Outbox, Time, machine::ms, names::some_of};
use reshuffle_wire::{
    ballot::{LedgerReport, ToHolder},
    control::{BallotNumber, Generation, RunId, Term},
    patch::Patch,
    record::{JobName, JobRecord, RecordLabel},
};

use super::{
    Council, News,
    peers::PeerKind,
    remote::{GONE_AFTER, Remote},
};
use crate::{difference, turned_away::CALLS_AGAIN_WITHIN};

/// No honest count gets this far, and believing one would leave no room to count on.
const MAX_COUNT: u64 = u64::MAX / 2;
/// How far a worker's bare word can raise the term or the generation at one go.
const MAX_STEP: u64 = 1 << 16;
const FETCH_FROM_ANOTHER_AFTER: Duration = ms(500);
/// The time for which guests may hold ballots back, in all, for each record that is adopted. So no guest can keep a
/// master from leading.
const AWAIT_GUESTS_FOR: Duration = ms(2000);

#[derive(Default)]
pub struct Intake {
    /// The workers that were turned away for holding another run, and when last.
    of_other_runs: BTreeMap<String, (RunId, Time)>,
    /// More workers bring it than the run of the latest record.
    favoured_run: Option<RunId>,
    /// The last record that was taken, if it came from a worker and has no seal of these credentials.
    hearsay: Option<BallotNumber>,
    /// A master's folder has had a record of this run, so it is no mere leftover on a worker's disk.
    is_from_a_master: bool,
    /// An operator has said to believe such records, or a launch has found one in a trusted place.
    takes_hearsay: bool,
    /// Such a record is on offer, and nothing is decided meanwhile.
    doubt: Option<Doubt>,
    /// A worker has sent its copy of the last record that was taken.
    was_compared: bool,
    /// A guest has a later record that is yet to be fetched.
    is_a_guest_ahead: bool,
    /// The time of the last decision, if a ballot was then held back for a guest.
    held_for_a_guest_at: Option<Time>,
    waited_for_guests: Duration,
}

impl Intake {
    /// Counts the time for which guests hold a ballot back. Time in which none could have begun costs the job nothing.
    pub fn count_wait_for_guests(&mut self, now: Time, is_a_ballot_held: bool) {
        self.waited_for_guests += now.saturating_sub(self.held_for_a_guest_at.unwrap_or(now));
        self.held_for_a_guest_at = is_a_ballot_held.then_some(now);
    }

    /// The masters that a doubted worker lists. If one has the same record in its ledger, that settles the doubt.
    pub fn masters_that_may_vouch(&self) -> &[String] {
        self.doubt.as_ref().map_or(&[], |doubt| &doubt.other_masters)
    }
}

/// The latest record that a master has been shown of each run. It may turn away from a run and come back to it, but never
/// to an earlier record, even if whoever had the later one has lost it.
#[derive(Default)]
pub struct RunsSeen(BTreeMap<RunId, JobRecord>);

impl RunsSeen {
    const MOST: usize = 8;

    fn latest(&mut self, shown: JobRecord) -> JobRecord {
        let latest = self
            .0
            .remove(&shown.run)
            .filter(|known| known.rank() > shown.rank() && !known.passes_over(&shown))
            .unwrap_or(shown);
        if self.0.len() == Self::MOST {
            self.0.pop_first();
        }
        self.0.insert(latest.run, latest.clone());
        latest
    }
}

struct Doubt {
    worker: String,
    other_masters: Vec<String>,
    line: String,
    offered_at: Time,
}

impl Council {
    /// Whether ballots wait for a guest's record. If the ledgers and the members were all put back, only a guest may
    /// still have the job's last one.
    pub(super) fn awaits_a_guest(&self) -> bool {
        self.intake.is_a_guest_ahead
            && self.intake.waited_for_guests < AWAIT_GUESTS_FOR
            && !self.is_leading()
            && !self.has_warm_quorum()
    }

    /// Why a node that names this job, and holds this record, can take no part here.
    pub fn objection_to_name(&self, job: Option<&JobName>, label: Option<&RecordLabel>) -> Option<String> {
        match (job?, label.and_then(|label| label.name.as_ref())) {
            (job, Some(held)) if job != held => Some(format!(
                "this node's folder belongs to another job (it has --job {held}); give it that name, or an empty --dir"
            )),
            (job, None) if self.job_name() != Some(job) => Some(match self.job_name() {
                Some(ours) => format!("it runs another job, {ours}, and not {job}; check --master and --job"),
                None => format!("it knows of no job {job}; give it that --job too"),
            }),
            _ => None,
        }
    }

    /// Why a worker with this record can take no part here.
    pub fn objection_to_record(&mut self, now: Time, name: &str, label: &RecordLabel) -> Option<String> {
        let of_another_job = |how| {
            format!(
                "the folder of worker {name} belongs to another job ({how}); start that job's master, or give the \
                 worker an empty --dir or, for another seed, --new-seed"
            )
        };
        if let Some(how) = self.config.contradiction(label) {
            return Some(of_another_job(how));
        }
        if label.name.is_some() && label.name == self.config.job {
            self.run_with_the_name = Some((label.run, now));
        }
        if self.is_outranked_by_name(label) {
            return Some(of_another_job("it has no --job".into()));
        }
        let gives_way = self.records.latest_label().is_some_and(|ours| label.gives_way_to(ours));
        if gives_way || self.admits_run(label) || self.is_outvoted(now, name, label) {
            return None;
        }
        let ours = self.latest()?;
        let contradiction = difference(&label.job, &ours.payload.spec);
        Some(contradiction.map_or_else(|| of_another_run(name, ours), of_another_job))
    }

    /// A launch settles which run goes on, and the samples of any earlier one serve it just as well.
    fn admits_run(&self, theirs: &RecordLabel) -> bool {
        let Some(ours) = self.records.latest_label() else { return true };
        let is_settled = self.has_own_record() || self.config.launch.is_some();
        ours.run == theirs.run
            || self.is_launch_pending()
            || is_settled && theirs.job.id == ours.job.id && theirs.number.launch < ours.number.launch
    }

    /// Whether this is an unnamed run that a blank master must pass over, since another has shown its `--job`.
    fn is_outranked_by_name(&self, label: &RecordLabel) -> bool {
        let is_blank = !self.has_own_record() && self.config.launch.is_none();
        is_blank && label.name.is_none() && self.run_with_the_name.is_some_and(|(run, _)| run != label.run)
    }

    /// Whether the ledger leaves the master free to follow that run. A founding that an earlier master left unfinished
    /// does, since the job may have been founded without it.
    fn may_change_to(&self, theirs: &RecordLabel) -> bool {
        let is_left = |founding: &JobRecord| {
            let keeps_the_name = founding.payload.name.is_none() || founding.payload.name == theirs.name;
            founding.run == theirs.run || keeps_the_name && founding.number.master != self.config.id
        };
        !self.has_own_record() || self.ledger.unfinished_founding().is_some_and(is_left)
    }

    /// Notes that a worker brings another run. Returns whether a blank master is to change to that.
    fn is_outvoted(&mut self, now: Time, name: &str, theirs: &RecordLabel) -> bool {
        let Some(ours) = self.latest().map(|it| it.run).filter(|_| self.may_change_to(theirs)) else {
            return false;
        };
        let run = theirs.run;
        let others = &mut self.intake.of_other_runs;
        others.retain(|_, (_, at)| now < *at + CALLS_AGAIN_WITHIN);
        others.insert(name.into(), (run, now));
        let held =
            self.remotes.values().filter(|it| !it.is_ledger()).filter_map(|it| it.summary.record.as_ref());
        let with_ours = held.filter(|it| it.run == ours && !it.gives_way_to(theirs)).count();
        let is_outvoted = others.values().filter(|(other, _)| *other == run).count() > with_ours;
        if is_outvoted {
            self.intake.favoured_run = Some(run);
        }
        is_outvoted
    }

    fn hear_term(&mut self, term: Term) {
        if term.0 < MAX_COUNT {
            self.numbering.hear_term(term);
        }
    }

    /// Takes in the term that a sender or relay has seen, one step a hello, and returns whether all of it.
    pub fn approach_term(&mut self, term: Term) -> bool {
        self.hear_term(term.min(Term(self.term().0.saturating_add(MAX_STEP))));
        term <= self.term()
    }

    /// Takes in a node's word on a term, and returns whether all of it. A term that is out of all proportion is
    /// approached one hello at a time, unless a guest tells it to a leader.
    pub fn hear_claimed_term(&mut self, worker: Option<&str>, term: Term) -> bool {
        let limit = Term(self.term().0.saturating_add(MAX_STEP));
        let is_member =
            worker.zip(self.latest()).is_some_and(|(name, it)| it.payload.roster.members.contains(name));
        if term <= limit || is_member || !self.is_leading() {
            self.hear_term(term.min(limit));
        }
        term <= self.term()
    }

    pub fn take_ledger_report(&mut self, now: Time, link: LinkId, report: LedgerReport, out: &mut Outbox) {
        let LedgerReport {
            master,
            holder,
            is_foreign,
            follows_another_run,
            has_warm_quorum,
            shown,
            run_of_its_workers,
        } = report;
        let is_ours =
            |label: &RecordLabel| self.config.contradiction(label).is_none() && self.admits_run(label);
        let kind = if master == self.config.id || self.peers.is_alias(link, master) {
            PeerKind::Alias
        } else if is_foreign || !holder.record.as_ref().is_none_or(is_ours) {
            PeerKind::Foreign
        } else if has_warm_quorum {
            PeerKind::Leader
        } else if self.has_etcd() {
            PeerKind::Standby
        } else {
            PeerKind::Ledger
        };
        self.peers.note_answer(now, link, master, kind, follows_another_run, run_of_its_workers);
        if matches!(kind, PeerKind::Alias | PeerKind::Foreign) {
            return self.remove_remote(link);
        }
        self.numbering.hear(holder.promised);
        let is_ahead = holder.record.as_ref().is_some_and(|label| self.is_ahead(label));
        let remote = self.remotes.entry(link).or_insert_with(|| Remote::ledger(now, holder.clone()));
        // The report may be older than a proposal that is on its way there.
        let (known, reported) = (remote.summary.record.as_ref(), holder.record.as_ref());
        let has_given_way = known.zip(reported).is_some_and(|(known, it)| known.passes_over(it));
        let is_forgotten = reported.is_some_and(|it| self.records.is_passed_over_by(it));
        if has_given_way || reported.map(RecordLabel::rank) > known.map(RecordLabel::rank) {
            remote.summary = holder;
        }
        remote.is_examined &= !is_ahead && !is_forgotten;
        if let Some(record) = shown.and_then(|patch| patch.apply(None)) {
            self.take_shown_record(link, record, out);
        }
    }

    /// Takes a record that a worker has shown to another master, as if that worker had come here. Every ballot but a warm
    /// one needs that master's report, so none passes over the record.
    fn take_shown_record(&mut self, link: LinkId, record: JobRecord, out: &mut Outbox) {
        let label = RecordLabel::of(&record);
        let is_sound = self.config.sealer.accepts(&record) && is_plausible(&record, MAX_COUNT);
        let is_ours = self.config.contradiction(&label).is_none() && !self.is_outranked_by_name(&label);
        if !(is_sound && is_ours && is_news_to(self.records.latest_label(), &record)) {
            return;
        }
        if let Some(line) = self.objection_to_changes("a worker at another master", &label, &record) {
            tracing::warn!("{line}");
            return self.dismiss(link, None, out);
        }
        mark!("a master takes a record that was shown to another");
        self.take_changes_of(&record);
        self.adopt(record, true);
    }

    /// The current record, if this master's ledger lacks it and so does a master whose latest is `theirs`. A run that
    /// neither that master nor any worker here has may be founded anew.
    pub(super) fn shown_record_for(&self, theirs: Option<&RecordLabel>) -> Option<&JobRecord> {
        let record = self.current().filter(|it| it.is_committed && is_news_to(theirs, it))?;
        let saved = self.ledger.durable().record();
        let is_saved = saved.is_some_and(|own| {
            own.run == record.run && own.number >= record.number && !own.passes_over(record)
        });
        let is_held = theirs.is_some() || self.run_of_the_workers().is_some();
        (!is_saved && is_held && self.config.sealer.accepts(record)).then_some(record)
    }

    /// The run of the latest record, if a worker that is connected has a record of it.
    pub(super) fn run_of_the_workers(&self) -> Option<RunId> {
        let run = self.latest()?.run;
        self.remotes.values().any(|it| !it.is_ledger() && it.has_record_of(run)).then_some(run)
    }

    fn is_ahead(&self, theirs: &RecordLabel) -> bool {
        self.records.latest_label().is_none_or(|ours| {
            if ours.passes_over(theirs) || self.records.is_passed_over_by(theirs) {
                theirs.is_committed
            } else if ours.run == theirs.run || self.is_launch_pending() {
                // Under new credentials, nobody could prove that our proposal was committed. A ballot settles that.
                let is_unprovable = || self.latest().is_some_and(|it| !self.config.sealer.accepts(it));
                theirs.rank() > ours.rank() && !(theirs.number == ours.number && is_unprovable())
            } else {
                self.intake.favoured_run == Some(theirs.run) && self.may_change_to(theirs)
            }
        })
    }

    pub(super) fn examine_holders(&mut self, now: Time, out: &mut Outbox) {
        self.intake.doubt.take_if(|doubt| now >= doubt.offered_at + CALLS_AGAIN_WITHIN);
        let followed = self.latest().map(|record| record.run);
        self.run_with_the_name.take_if(|(run, at)| Some(*run) != followed && now >= *at + CALLS_AGAIN_WITHIN);
        if self.records.latest_label().is_some_and(|label| self.is_outranked_by_name(label)) {
            self.forget_records();
        }
        let unexamined = self.remotes.iter().filter(|(_, remote)| !remote.is_examined);
        let (mut best, mut is_fetching) = (None, false);
        for link in unexamined.map(|(&link, _)| link).collect::<Vec<_>>() {
            let remote = &self.remotes[&link];
            let (name, label) = (remote.name().cloned(), remote.summary.record.clone());
            let (fetching_since, may_be_sealed) =
                (remote.fetching_since, self.goes_by_hearsay() && !remote.was_fetched);
            let has_news =
                |it: &RecordLabel| !self.remotes[&link].was_fetched && self.may_have_unknown_changes(it);
            let has_news =
                label.as_ref().is_some_and(|it| has_news(it) || name.is_some() && self.is_to_be_compared(it));
            if let Some(line) =
                name.zip(label.as_ref()).and_then(|(name, it)| self.objection_to_record(now, &name, it))
            {
                self.dismiss(link, Some(line), out);
            } else if let Some(since) = fetching_since {
                is_fetching |= now < since + FETCH_FROM_ANOTHER_AFTER;
                if now >= since + GONE_AFTER {
                    self.dismiss(link, None, out);
                }
            } else if let Some(label) = label.filter(|it| {
                has_news || self.is_ahead(it) || may_be_sealed && Some(it) != self.records.latest_label()
            }) {
                best = best.max(Some((label.rank(), link)));
            } else {
                self.take_promise(link, out);
            }
        }
        if let Some((_, link)) = best.filter(|_| !is_fetching) {
            self.remotes.entry(link).and_modify(|remote| remote.fetching_since = Some(now));
            self.send(link, ToHolder::Fetch, out);
        }
        let guests = self.remotes.values().filter(|it| !it.is_examined && !it.takes_part());
        self.intake.is_a_guest_ahead =
            guests.filter_map(|it| it.summary.record.as_ref()).any(|it| self.is_ahead(it));
    }

    /// The last step in examining a holder.
    fn take_promise(&mut self, link: LinkId, out: &mut Outbox) {
        let (remote, highest) = (&self.remotes[&link], self.numbering.highest());
        let promised = remote.summary.promised;
        if let Some(name) = remote.name().cloned() {
            if promised.launch > highest.launch.max(self.config.launch.unwrap_or_default()) {
                let line = format!(
                    "worker {name} has joined a later launch; launch again, or give it an empty --dir"
                );
                return self.dismiss(link, Some(line), out);
            }
            let generation =
                promised.generation.min(Generation(highest.generation.0.saturating_add(MAX_STEP)));
            if self.hear_claimed_term(Some(&name), promised.term) {
                self.numbering.hear(BallotNumber { generation, ..promised });
            }
            if promised > self.numbering.highest() {
                return self.dismiss(link, None, out);
            }
            self.intake.doubt.take_if(|doubt| doubt.worker == name);
        }
        self.correct_a_forgotten_proposal(link, out);
        self.remotes[&link].summary.record.iter().for_each(|label| self.records.pass_over(label));
        self.remotes.entry(link).and_modify(|remote| remote.is_examined = true);
    }

    /// Gives the current record to a holder whose proposal passes over that. No ballot could count its answer before.
    fn correct_a_forgotten_proposal(&mut self, link: LinkId, out: &mut Outbox) {
        // Under etcd the other masters promise nothing, and take no record.
        let is_a_mere_copy = self.has_etcd() && self.peers.has(link);
        let is_forgotten = |held: &mut RecordLabel| self.records.is_passed_over_by(held);
        if let Some(held) = self.remotes.get_mut(&link).map(|it| &mut it.summary.record)
            && held.take_if(is_forgotten).is_some()
            && let Some(patch) = self.records.patch_to_current(held)
            && !is_a_mere_copy
        {
            mark!("a forgotten proposal gives way");
            self.send(link, ToHolder::Commit(patch), out);
        }
    }

    /// Takes the answer to a `Fetch`.
    pub(super) fn take_record(&mut self, now: Time, link: LinkId, patch: &Patch, out: &mut Outbox) {
        let Some(remote) = self.remotes.get_mut(&link).filter(|it| it.fetching_since.is_some()) else {
            return;
        };
        (remote.fetching_since, remote.was_fetched) = (None, true);
        let (claimed, worker) = (remote.summary.record.clone(), remote.name().cloned());
        let record = patch.apply(None).filter(|it| {
            // One that may be made up must leave room for all that this master will seal after it.
            is_plausible(it, if self.config.sealer.accepts(it) { MAX_COUNT } else { MAX_COUNT / 2 })
        });
        // Another master's ledger may have taken a later record since it reported.
        let is_as_claimed = |label: &RecordLabel| {
            claimed.as_ref().is_some_and(|claimed| {
                label == claimed
                    || worker.is_none() && label.run == claimed.run && label.rank() > claimed.rank()
            })
        };
        let Some((label, record)) =
            record.map(|it| (RecordLabel::of(&it), it)).filter(|(label, _)| is_as_claimed(label))
        else {
            return self.dismiss(link, None, out);
        };
        remote.summary.record = Some(label.clone());
        let is_sealed = self.config.sealer.accepts(&record);
        let holder = worker.as_ref().map_or("another master".into(), |name| format!("worker {name}"));
        if is_sealed || worker.is_none() || self.believes_hearsay() {
            if let Some(line) = self.objection_to_changes(&holder, &label, &record) {
                if worker.is_none() {
                    tracing::warn!("{line}");
                }
                return self.dismiss(link, Some(line), out);
            }
            self.take_changes_of(&record);
        } else if let Some(name) = worker.as_ref().filter(|_| self.lacks_changes_of(&label, &record)) {
            let line = self.objection_to_hearsay(now, name, &record);
            return self.dismiss(link, line, out);
        }
        let is_compared = worker.is_some() && self.is_to_be_compared(&label);
        let shows_damage = is_compared && self.latest().is_some_and(|ours| differ(ours, &record));
        self.intake.was_compared |= is_compared && !shows_damage;
        if !(shows_damage || self.is_ahead(&label) || is_sealed && self.goes_by_hearsay()) {
            return;
        }
        match worker
            .as_ref()
            .filter(|_| !is_sealed)
            .and_then(|name| self.objection_to_hearsay(now, name, &record))
        {
            Some(line) => self.dismiss(link, Some(line), out),
            None => self.adopt(record, worker.is_some()),
        }
    }

    /// Disks from an earlier version, or from before the credentials were replaced, have no seal that holds. They are
    /// believed only once somebody who is trusted vouches for them, and unless a sealed record is known.
    fn believes_hearsay(&self) -> bool {
        self.intake.takes_hearsay && !self.latest().is_some_and(|latest| self.config.sealer.accepts(latest))
    }

    fn objection_to_hearsay(&mut self, now: Time, name: &str, record: &JobRecord) -> Option<String> {
        if let Some(sealed) = self.latest().filter(|latest| self.config.sealer.accepts(latest)) {
            if self.lacks_changes_of(&RecordLabel::of(record), record) {
                return Some(format!(
                    "the folder of worker {name} has changes of the corpus that the job lacks, and no seal of these \
                     credentials; to keep those, launch with new credentials, and otherwise give the worker an empty --dir"
                ));
            }
            if sealed.run != record.run {
                return Some(of_another_run(name, sealed));
            }
            return Some(format!(
                "worker {name} remembers a release that no master with these credentials has made; if these were put \
                 back from a backup, give all nodes the later ones, or new ones; otherwise give the worker an empty --dir"
            ));
        }
        if self.believes_hearsay() {
            return None;
        }
        let line = format!(
            "the folder of worker {name}, {}, has no seal of these credentials, so it is from an earlier version, from \
             before they were replaced, or made up; give the worker an empty --dir, or go on from that folder by \
             `reshuffle members RUN keep --force`",
            summary(record)
        );
        let remote = self.remotes.values().find(|remote| remote.name().is_some_and(|it| it == name));
        let other_masters = remote.map(|remote| remote.other_masters.clone()).unwrap_or_default();
        self.intake.doubt =
            Some(Doubt { worker: name.into(), other_masters, line: line.clone(), offered_at: now });
        Some(line)
    }

    /// Whether this is a copy of the latest record, which a master's folder may have had from 0.1.0. That release kept
    /// a checksum only in workers' folders, so a worker's copy must confirm it, or takes its place.
    fn is_to_be_compared(&self, theirs: &RecordLabel) -> bool {
        let is_converted = theirs.number.term == Term(0);
        is_converted
            && !self.intake.was_compared
            && self.latest().is_some_and(|ours| (ours.run, ours.number) == (theirs.run, theirs.number))
    }

    /// If so, any sealed record takes the place of the latest, even an earlier one.
    fn goes_by_hearsay(&self) -> bool {
        self.latest().is_some_and(|latest| Some(latest.number) == self.intake.hearsay)
    }

    /// At an operator's word. Returns whether one was on offer.
    pub fn believe_unsealed_records(&mut self) -> bool {
        self.intake.takes_hearsay |= self.intake.doubt.is_some();
        self.intake.doubt.is_some()
    }

    /// A trusted place has a record with no seal, so the credentials are new to the job. That counts only for a launch.
    pub fn expect_unsealed_records(&mut self) {
        self.intake.takes_hearsay |= self.is_launch_pending();
    }

    /// What to tell an operator while an unsealed record, or changes that do not fit, hold everything up.
    pub fn doubt(&self) -> Option<&String> {
        self.intake.doubt.as_ref().map(|doubt| &doubt.line).or(self.excess_of_changes())
    }

    /// Makes a record of another master's the latest.
    pub(super) fn adopt(&mut self, record: JobRecord, is_from_a_worker: bool) {
        let record = if self.config.sealer.accepts(&record) { self.runs_seen.latest(record) } else { record };
        let is_sealed = self.config.sealer.accepts(&record);
        let hearsay = (is_from_a_worker && !is_sealed).then_some(record.number);
        if let Some(outranked) = self.current().filter(|_| !self.goes_by_hearsay()).cloned() {
            self.take_changes_of(&outranked);
        }
        let follows = self.latest().is_some_and(|it| it.run == record.run && it.number <= record.number);
        let is_from_a_master = !is_from_a_worker || follows && self.intake.is_from_a_master;
        self.intake = Intake {
            hearsay,
            is_from_a_master,
            was_compared: is_from_a_worker,
            takes_hearsay: self.intake.takes_hearsay,
            ..Intake::default()
        };
        self.numbering.hear(record.number);
        if self.ledger.record().is_some_and(|own| own.passes_over(&record)) {
            self.ledger.commit(record.clone());
        }
        mark!("a forgotten proposal gives way", self.latest().is_some_and(|it| it.passes_over(&record)));
        let label = RecordLabel::of(&record);
        for remote in self.remotes.values_mut() {
            let is_passed_over = remote.summary.record.as_ref().is_some_and(|it| label.passes_over(it));
            remote.is_examined &= !is_passed_over;
        }
        self.records.add(record);
        if !is_from_a_worker && !is_sealed {
            self.expect_unsealed_records();
        }
        self.start_from_latest(follows, is_from_a_worker);
    }

    /// Starts from a record that no holder here vouches for.
    pub fn recall(&mut self, record: JobRecord) {
        self.adopt(record, false);
    }

    /// Whether this master's ledger, or a holder that is connected here or to another master, has the run of the latest
    /// record.
    pub fn is_held(&self) -> bool {
        self.latest().is_some_and(|&JobRecord { run, .. }| {
            self.ledger.record().is_some_and(|own| own.run == run)
                || self.remotes.values().any(|it| it.has_record_of(run))
                || self.peers.have_a_worker_with(run)
        })
    }

    /// Forgets a record that only workers have shown, once no holder that is connected has that run.
    pub fn forget_unheld_record(&mut self) {
        if !self.intake.is_from_a_master && self.latest().is_some() && !self.is_held() {
            self.forget_records();
        }
    }

    fn forget_records(&mut self) {
        (self.records, self.intake) = Default::default();
        match self.ledger.record().cloned() {
            Some(own) => self.adopt(own, false),
            None => self.start_from_latest(false, false),
        }
    }

    fn start_from_latest(&mut self, follows_the_last: bool, is_from_a_worker: bool) {
        if !follows_the_last {
            (self.attendance, self.in_reach) = Default::default();
            self.remotes
                .values_mut()
                .for_each(|it| (it.is_examined, it.is_present, it.is_in_reach) = Default::default());
            // A ledger that has shown this run may be ahead, and must be examined before any ballot. The next reports of
            // the other ledgers show whether they are of this run.
            let run = self.run();
            self.remotes.retain(|_, remote| !remote.is_ledger() || remote.has_record_of(run));
            self.peers.forget_who_is_foreign();
        }
        self.round = None;
        self.recount();
        self.news.push(News::Record { is_from_a_worker });
    }

    fn dismiss(&mut self, link: LinkId, line: Option<String>, out: &mut Outbox) {
        if self.peers.has(link) {
            out.close(link);
        } else {
            self.news.push(News::Dismissed(link, line));
        }
        self.closed(link);
    }
}

fn of_another_run(worker: &str, ours: &JobRecord) -> String {
    format!(
        "the folder of worker {worker} belongs to another run of this job than the master's, which is {}; give \
         whichever is left over an empty --dir",
        summary(ours)
    )
}

fn summary(record: &JobRecord) -> String {
    let members = some_of(record.payload.roster.members.names().iter());
    match &record.payload.release {
        Some(release) => format!("at epoch {} with {members}", release.epoch),
        None => format!("before its first epoch with {members}"),
    }
}

/// Whether a master that has no record, or this latest one, lacks the record of its own run.
fn is_news_to(latest: Option<&RecordLabel>, record: &JobRecord) -> bool {
    latest.is_none_or(|it| {
        it.run == record.run && it.number < record.number || it.passes_over(&RecordLabel::of(record))
    })
}

/// Whether two copies of one record would give other slices.
fn differ(one: &JobRecord, other: &JobRecord) -> bool {
    let (one, other) = (&one.payload, &other.payload);
    (&one.spec, &one.roster.members, &one.release) != (&other.spec, &other.roster.members, &other.release)
}

fn is_plausible(record: &JobRecord, limit: u64) -> bool {
    let BallotNumber { launch, generation, term, .. } = record.number;
    let serial = record.payload.release.as_ref().map_or(0, |it| it.serial);
    let counts = [launch.0, generation.0, term.0, record.payload.roster.version, serial];
    !record.voters.is_empty() && counts.iter().all(|&count| count < limit)
}
