//! The changes of the corpus that any copy of the job has. The latest record may lack some, since a launch or a forced
//! ballot can outrank a record that it never heard of. So the next ballot adds what the others and the change files have.

use std::collections::BTreeSet;

use reshuffle_plan::{
    Epoch, JobSpec, Membership,
    grid::{SampleSet, TakenDrops},
};
use reshuffle_wire::{
    control::RunId,
    record::{Decisions, JobName, JobRecord, RecordLabel},
};

use super::{Council, remote::Serial};

/// Each member is sent the whole list of dropped samples, and a master's unsent messages are bounded.
const DROPPED_BYTES_FOR_ALL: usize = 1 << 30;
/// By default etcd takes requests of 1.5 MiB, and it gets the list in base 64.
const DROPPED_BYTES_IN_ETCD: usize = 1_000_000;

#[derive(Default)]
pub struct KnownChanges {
    /// As they are kept beside `--manifest`, by the name under which they were looked up.
    kept: Vec<(Option<JobName>, JobSpec)>,
    records: Vec<(RecordLabel, JobSpec)>,
    /// The job's settings, with the drops of the machines that its launch has no place for.
    shown: Option<JobSpec>,
    /// For each line of records: the latest that has been taken in, and its [`Decisions::first_unreleased`].
    reached: Vec<(RecordLabel, Epoch)>,
    /// The digest of a manifest or view, and what each takedown drops from it.
    takedowns: ([u8; 32], TakenDrops),
    /// The runs and [`RecordLabel::changes`] of all records that have been taken in.
    taken_in: BTreeSet<(RunId, u64)>,
    /// The job's settings with all of those changes, if they lack any.
    complete: Option<JobSpec>,
    has_only_takedowns: bool,
    /// Why no job can have all of them, if that is so.
    excess: Option<String>,
    /// The record may lack a takedown that was confirmed before any later question of a worker's.
    pub(super) last_answerable: Serial,
    /// What that was worked out for: the run, name and changes of the latest record. Absent if it is out of date.
    basis: Option<(RunId, Option<JobName>, u64)>,
}

impl Council {
    /// Takes in what the change files have. Fails if the current record has added other samples.
    pub fn take_kept_changes(&mut self, name: Option<JobName>, spec: JobSpec) -> Result<(), String> {
        if self.current().is_some_and(|it| it.payload.spec.is_same_job(&spec) && stands_against(it, &spec)) {
            return Err("the job record has added other samples than the change files beside --manifest; to go on \
                        from the record, give a copy of the manifest and its takedowns, with --moved-from, and to go on from the \
                        files, an empty --dir"
                .into());
        }
        self.changes.kept.retain(|it| it.0 != name || !it.1.is_same_job(&spec));
        self.changes.kept.push((name, spec));
        self.review_changes_again();
        Ok(())
    }

    /// Takes in the takedowns of the corpus with this digest. Looks may end out of order, so it forgets none.
    pub fn take_takedowns(&mut self, corpus: [u8; 32], drops: TakenDrops) {
        if self.changes.takedowns.0 != corpus {
            self.changes.takedowns = (corpus, TakenDrops::default());
        }
        if self.changes.takedowns.1.take_in(drops) {
            self.review_changes_again();
        }
    }

    /// Whether the latest record is known to have a change that is no takedown.
    pub fn has_more_than_takedowns(&self) -> bool {
        self.changes.basis.as_ref().is_some_and(|it| it.2 == self.changes_mark())
            && !self.changes.has_only_takedowns
    }

    fn takedowns_of(&self, spec: &JobSpec) -> Vec<SampleSet> {
        let (corpus, drops) = &self.changes.takedowns;
        if *corpus == spec.corpus { drops.in_job(spec) } else { Vec::new() }
    }

    /// Takes in the changes of a record that a master has made.
    pub(super) fn take_changes_of(&mut self, record: &JobRecord) {
        let (label, spec) = (RecordLabel::of(record), &record.payload.spec);
        if spec.grid.is_some() && !self.knows_the_epoch_of(&label) {
            self.changes.reached.retain(|it| !are_of_one_line(&it.0, &label));
            self.changes.reached.push((label.clone(), record.payload.first_unreleased()));
        }
        if spec.has_changed_corpus() && self.changes.taken_in.insert((label.run, label.changes)) {
            self.changes
                .records
                .retain(|(it, had)| it.run != label.run || had.changes_beyond(Some(spec)).is_some());
            self.changes.records.push((label, spec.clone()));
            self.review_changes_again();
        }
    }

    /// Takes in the drops of a record whose holder takes no part in the job. Its additions would change epochs that were
    /// released without them, so they are left out. Returns whether the job has committed those drops.
    pub fn take_drops_of(&mut self, record: &JobRecord) -> Result<bool, String> {
        let Some(current) = self.current() else { return Ok(false) };
        let (ours, theirs) = (&current.payload.spec, &record.payload.spec);
        if !self.is_of_the_job(&RecordLabel::of(record)) {
            return Ok(true);
        }
        let with_theirs = ours.clone().with_drops_of(theirs, 0);
        if with_theirs == *ours {
            return Ok(current.is_committed);
        }
        if !self.config.sealer.accepts(record) {
            return Err("this machine's folder has dropped samples that the job lacks, and no seal of these \
                        credentials; to keep those drops, launch with this machine and new credentials, and otherwise \
                        give it an empty --dir"
                .into());
        }
        let earlier = self.changes.shown.take().filter(|it| it.is_same_job(&with_theirs));
        self.changes.shown = Some(earlier.iter().fold(with_theirs, |all, more| all.with_drops_of(more, 0)));
        self.review_changes_again();
        Ok(false)
    }

    pub fn take_changes_in_etcd(&mut self, record: &JobRecord) -> Result<(), String> {
        if self.objection_to_changes("etcd", &RecordLabel::of(record), record).is_some() {
            return Err(format!(
                "this master's record has added other samples to the job than one in etcd has, and no job can have \
                 both; to go on from etcd, give this machine an empty --dir, and to give that record up, run `etcdctl \
                 del --prefix /reshuffle/{}/{}/`",
                self.config.corpus.etcd_name, record.run
            ));
        }
        self.take_changes_of(record);
        Ok(())
    }

    fn knows_the_epoch_of(&self, theirs: &RecordLabel) -> bool {
        self.changes.reached.iter().any(|(it, _)| are_of_one_line(it, theirs) && it.number >= theirs.number)
    }

    /// With the highest epoch that any copy of the job has released, so that no addition changes that.
    pub fn with_the_highest_epoch(&self, decided: Decisions) -> Decisions {
        let is_aside =
            |it: &RecordLabel| self.records.latest_label().is_some_and(|ours| !are_of_one_line(ours, it));
        let others = self.changes.reached.iter().filter(|(it, _)| self.is_of_the_job(it) && is_aside(it));
        let highest = others.map(|it| it.1).max().filter(|&it| it > decided.first_unreleased());
        Decisions { frontier: highest.or(decided.frontier), ..decided }
    }

    /// Whether a holder's record must be fetched before it is overwritten. A proposal that was passed over need not be. One
    /// that was forgotten must, since it may have been committed unknown to its holder.
    pub(super) fn may_have_unknown_changes(&self, theirs: &RecordLabel) -> bool {
        self.records.latest_label().is_some_and(|ours| {
            let has_other_changes = ![0, ours.changes].contains(&theirs.changes)
                && (theirs.is_committed
                    || !are_of_one_line(ours, theirs)
                    || self.records.is_passed_over_by(theirs))
                && !self.changes.taken_in.contains(&(theirs.run, theirs.changes));
            let may_be_further = theirs.job.grid.is_some()
                && theirs.number < ours.number
                && !are_of_one_line(ours, theirs)
                && !self.knows_the_epoch_of(theirs);
            self.is_of_the_job(theirs) && (has_other_changes || may_be_further)
        })
    }

    /// Whether a confirmed change would be lost if this record were overwritten.
    pub(super) fn lacks_changes_of(&self, label: &RecordLabel, record: &JobRecord) -> bool {
        let all = self.complete_settings().or(self.latest().map(|it| &it.payload.spec));
        self.may_have_unknown_changes(label) && record.payload.spec.changes_beyond(all).is_some()
    }

    /// Why a holder's record can neither be taken nor overwritten: it and the job have each added other samples.
    pub(super) fn objection_to_changes(
        &self,
        holder: &str,
        label: &RecordLabel,
        record: &JobRecord,
    ) -> Option<String> {
        let is_rival = |ours: &&JobRecord| {
            self.is_of_the_job(label)
                && stands_against(ours, &record.payload.spec)
                && !are_of_one_line(&RecordLabel::of(ours), label)
        };
        let ours = self.current().filter(is_rival).map(|it| &it.payload.spec);
        let mut confirmed = self.kept_for(label.name.as_ref(), &record.payload.spec).chain(ours);
        confirmed.any(|spec| stands_against(record, spec)).then(|| {
            format!(
                "the folder of {holder} has added other samples to the job than another launch has, and no job can \
                 have both; launch it without this machine, or without the other's machines and change files"
            )
        })
    }

    pub fn review_changes_again(&mut self) {
        self.changes.basis = None;
    }

    /// Works out what the latest record lacks or, if there is none, the settings with which the job would be founded.
    pub fn review_changes(&mut self, to_found: Option<&JobSpec>) {
        let label = self.records.latest_label();
        let basis = (self.run(), label.and_then(|it| it.name.clone()), label.map_or(0, |it| it.changes));
        if self.changes.basis.as_ref() != Some(&basis) {
            let own = self.latest().map(|it| &it.payload.spec).or(to_found);
            let has_only_takedowns = own.is_some_and(|own| {
                let down = SampleSet::union(&self.takedowns_of(own));
                own.additions().is_empty()
                    && own.removals().iter().flat_map(|it| it.samples.iter()).all(|&id| down.has(id))
            });
            self.changes.complete = own.and_then(|own| Some(self.completing(own)).filter(|all| all != own));
            let members = self.latest().map_or(&self.config.members, |it| &it.payload.roster.members);
            let error = self.complete_settings().and_then(|all| {
                // No master was asked whether this job has room for a takedown.
                let room =
                    if self.takedowns_of(all).is_empty() { usize::MAX } else { self.room_for_drops(members) };
                let grid = all.grid.as_ref()?;
                grid.check(&all.sizes).and_then(|()| grid.check_dropped_bytes(room)).err()
            });
            self.changes.excess = error
                .map(|error| format!("the job cannot have all the changes that its copies have: {error}"));
            (self.changes.basis, self.changes.has_only_takedowns) = (Some(basis), has_only_takedowns);
        }
    }

    /// How many bytes the list of dropped samples may take.
    pub fn room_for_drops(&self, members: &Membership) -> usize {
        let for_each_member = DROPPED_BYTES_FOR_ALL / members.names().len();
        for_each_member.min(if self.has_etcd() { DROPPED_BYTES_IN_ETCD } else { usize::MAX })
    }

    /// The job's settings with every change that is known, if they lack any.
    pub fn complete_settings(&self) -> Option<&JobSpec> {
        self.changes.complete.as_ref()
    }

    /// Whether the current record has every change that is known.
    pub fn has_committed_all_changes(&self) -> bool {
        let is_the_latest = |it: &JobRecord| it.payload.spec.changes_mark() == self.changes_mark();
        self.complete_settings().is_none() && self.current().is_some_and(is_the_latest)
    }

    /// What to tell an operator if those settings are impossible. No holder would take them, or read them back.
    pub fn excess_of_changes(&self) -> Option<&String> {
        self.changes.excess.as_ref()
    }

    fn completing(&self, own: &JobSpec) -> JobSpec {
        let ours = self.records.latest_label();
        let unite = |all: JobSpec, more: &JobSpec, may_overrule: bool| {
            let yields = may_overrule && !self.current().is_some_and(|it| stands_against(it, more));
            if yields { all.yielding_to(more, 0) } else { all.with_changes_of(more, 0) }
        };
        let records = self.changes.records.iter().filter(|(label, _)| self.is_of_the_job(label));
        let all = records.fold(own.clone(), |all, (label, more)| {
            unite(all, more, label.is_committed && !ours.is_some_and(|ours| are_of_one_line(ours, label)))
        });
        let shown = self.changes.shown.iter().filter(|it| it.is_same_job(own));
        let all = shown.fold(all, |all, more| all.with_drops_of(more, 0));
        let kept = self.kept_for(ours.and_then(|it| it.name.as_ref()), own);
        let all = kept.fold(all, |all, more| unite(all, more, true).adding_no_earlier_than(more));
        let release = self.latest().and_then(|it| it.payload.release.as_ref());
        let from_epoch = release.map_or(own.epoch_offset(), |it| it.epoch.saturating_add(1));
        let takedowns = self.takedowns_of(&all);
        all.with_takedowns(&takedowns, from_epoch)
    }

    /// What the files have of a job whose record has this name. One that has none may be about to get this master's.
    fn kept_for<'a>(
        &'a self,
        name: Option<&'a JobName>,
        spec: &'a JobSpec,
    ) -> impl Iterator<Item = &'a JobSpec> {
        let names = [self.job_name(), if self.latest().is_some() { name } else { self.job_name() }];
        let named = self.changes.kept.iter().filter(move |it| names.contains(&it.0.as_ref()));
        named.map(|it| &it.1).filter(|it| it.is_same_job(spec))
    }

    /// Unnamed runs are one job only in a launch, which writes over them all.
    fn is_of_the_job(&self, theirs: &RecordLabel) -> bool {
        self.records.latest_label().is_some_and(|ours| {
            let has_the_name = match &theirs.name {
                Some(name) => Some(name) == self.job_name(),
                None => ours.name.is_none() && self.config.launch.is_some(),
            };
            ours.job.id == theirs.job.id && (ours.run == theirs.run || has_the_name)
        })
    }
}

/// Whether no launch and no forced ballot lies between them. The later one then has all that was committed before it.
fn are_of_one_line(one: &RecordLabel, other: &RecordLabel) -> bool {
    let [one, other] = [one, other].map(|it| (it.run, it.number.launch, it.number.generation));
    one == other
}

/// Whether the record has an addition that rules out one of those settings, and that may have been confirmed. The last
/// one of a mere proposal gives way.
fn stands_against(record: &JobRecord, other: &JobSpec) -> bool {
    let own = &record.payload.spec;
    own.has_other_additions_than(other)
        && (record.is_committed || own.additions_shared_with(other) + 1 < own.additions().len())
}
