//! All that a master keeps in its ledger. It grows with workers, never with samples.

use reshuffle_node::Time;
use reshuffle_plan::{Epoch, Membership};
use reshuffle_wire::{
    control::{Course, JobState, LinkSettings, Release, Roster, Term},
    record::JobHolder,
    status::{CorpusPaths, EpochFigures, EventKind, JobEvent, PersistentStraggler, Status, Waits},
};
use serde::{Deserialize, Serialize};

/// A ledger in a file is rewritten whole at every save.
const KEPT_EPOCHS: usize = 2000;
const KEPT_EVENTS: usize = 200;
/// A straggler is persistent if it has held up so many of so many latest epochs.
const PERSISTENT: (usize, usize) = (3, 5);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Saved {
    pub holder: JobHolder,
    pub logbook: Logbook,
}

impl Saved {
    /// The job as far as the ledger alone can tell. Absent if it has no record.
    pub fn status(&self) -> Option<Status> {
        let (record, mut logbook) = (self.holder.record()?, self.logbook.clone());
        let decided = record.payload.clone();
        logbook.align_with(decided.release.as_ref());
        logbook.settle(decided.release.as_ref());
        let status = Status {
            job: decided.name,
            run: Some(record.run),
            spec: Some(decided.spec),
            home: decided.home,
            trail: decided.trail,
            ..logbook.status(&JobState::new(decided.roster, decided.release), self.holder.promised().term)
        };
        Some(status.in_trainers_epochs())
    }
}

/// What a master notes for itself and for operators. None of it takes a ballot.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Logbook {
    /// An operator has given `reshuffle init`, and no record has the job's name yet.
    pub has_init: bool,
    /// The version of the nodes' protocol under which the ledger took its record. Absent up to 0.3.0.
    pub protocol: Option<u8>,
    /// While the ledger is blank: the last released epoch in the record that others have shown, as trainers count.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub found_epoch: Option<Epoch>,
    pub course: Course,
    /// The addresses that the last worker with several has listed. Only commands go by them.
    pub masters: Vec<String>,
    pub link: LinkSettings,
    pub corpus: CorpusPaths,
    pub epochs: Vec<EpochFigures>,
    /// The figures of a release that is being voted on, for whichever master finds that it has passed.
    pub proposed: Option<EpochFigures>,
    /// The figures of such a release, once a restart has found it in a record that is not known to be committed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unsettled: Option<EpochFigures>,
    /// The serial of a release, and the mean wait in reads since. A job's last epoch has no later figures to hold that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub read_wait_s: Option<(u64, f64)>,
    pub events: Vec<JobEvent>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub standstill: Option<Standstill>,
}

/// Why the job waits for an operator. Masters with no quorum pass etcd's lease round, and each would take most of
/// its turn to find that out again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Standstill {
    /// The advice holds only until one of these members is heard.
    pub missing: Vec<String>,
    pub advice: String,
}

impl Logbook {
    pub(crate) fn add_epoch(&mut self, figures: EpochFigures) {
        self.epochs.push(figures);
        self.epochs.drain(..self.epochs.len().saturating_sub(KEPT_EPOCHS));
    }

    /// Forgets the older half of the figures and of the events. Returns whether there were any.
    pub fn forget_older_half(&mut self) -> bool {
        let epochs = self.epochs.drain(..self.epochs.len().div_ceil(2)).count();
        epochs + self.events.drain(..self.events.len().div_ceil(2)).count() > 0
    }

    /// Keeps the figures up to a release that was found in a record.
    pub(crate) fn align_with(&mut self, release: Option<&Release>) {
        self.epochs.retain(|figures| release.is_some_and(|it| figures.serial <= it.serial));
        self.unsettled = self.proposed.take().or(self.unsettled.take());
    }

    /// Counts the release that was being voted on, if it is this one, which is committed.
    pub(crate) fn settle(&mut self, release: Option<&Release>) {
        let has_passed = |figures: &EpochFigures| {
            release.is_some_and(|it| (it.serial, it.epoch) == (figures.serial, figures.epoch))
        };
        if let Some(figures) = self.unsettled.take().filter(has_passed) {
            self.add_epoch(figures);
        }
    }

    /// Notes a fault.
    pub(crate) fn note(&mut self, state: &JobState, now: Time, text: String) {
        self.note_as(state, EventKind::Fault, now, text);
    }

    /// The event reaches the ledger with the next save.
    pub(crate) fn note_as(&mut self, state: &JobState, kind: EventKind, now: Time, text: String) {
        match kind {
            EventKind::Fault => tracing::warn!("{text}"),
            EventKind::Recovery | EventKind::Membership => tracing::info!("{text}"),
        }
        self.events.push(JobEvent { unix_s: now.as_secs_f64(), serial: state.open_serial(), kind, text });
        self.events.drain(..self.events.len().saturating_sub(KEPT_EVENTS));
    }

    fn persistent_straggler(&self, members: &Membership) -> Option<PersistentStraggler> {
        let (least, latest) = (PERSISTENT.0, &self.epochs[self.epochs.len().saturating_sub(PERSISTENT.1)..]);
        let holdups = latest.iter().filter_map(|figures| figures.held_up_by.as_ref());
        holdups.clone().filter(|it| members.contains(&it.worker)).find_map(|holdup| {
            let own = holdups.clone().filter(|it| it.worker == holdup.worker);
            let (epochs, lost_s) = (own.clone().count(), own.map(|it| it.seconds).sum::<f64>());
            let all_s = latest.iter().map(|figures| figures.period_s).sum::<f64>().max(lost_s);
            let worker = holdup.worker.clone();
            (epochs >= least).then(|| PersistentStraggler {
                worker,
                epochs,
                of_epochs: latest.len(),
                lost_s,
                share: lost_s / all_s,
            })
        })
    }

    /// The mean wait in reads that has been noted since the last release.
    pub(crate) fn open_read_wait_s(&self, state: &JobState) -> f64 {
        self.read_wait_s.filter(|it| it.0 == state.serial()).map_or(0.0, |it| it.1)
    }

    /// A status without the job's identity, and without what only a running master knows.
    /// The status of a job that is to have these members, and has no master yet.
    pub fn status_before_the_start(&self, members: Membership) -> Status {
        self.status(&JobState::new(Roster::first(members), None), Term::default())
    }

    pub(crate) fn status(&self, state: &JobState, term: Term) -> Status {
        let release = state.release.as_ref();
        Status {
            job: None,
            run: None,
            spec: None,
            epoch: release.map(|release| release.epoch),
            checkpoint: release.and_then(|release| release.checkpoint.clone()),
            term,
            launch: state.roster.launch.id,
            master_incarnation: None,
            masters: self.masters.clone(),
            has_etcd: false,
            leads: false,
            members: state.roster.members.clone(),
            is_as_founded: state.roster.version == 1,
            released_members: release.map(|release| release.members.clone()),
            evicted: state.roster.evicted(),
            // An epoch that started early has no figures to show until its slices are whole.
            epochs: self.epochs.iter().filter(|it| it.serial != state.open_serial()).cloned().collect(),
            open_waits: self
                .epochs
                .iter()
                .filter(|it| it.serial == state.open_serial())
                .fold(Waits { barrier_wait_s: 0.0, read_wait_s: self.open_read_wait_s(state) }, Waits::plus),
            next: None,
            stragglers: Vec::new(),
            persistent_straggler: self.persistent_straggler(&state.roster.members),
            workers: Vec::new(),
            nodes: Vec::new(),
            events: self.events.clone(),
            link: self.link.clone(),
            corpus: self.corpus.clone(),
            unread_takedowns: None,
            home: None,
            trail: Vec::new(),
            is_just_founded: false,
            indexing: None,
        }
    }
}
