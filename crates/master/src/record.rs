//! The job record: all that a master keeps on stable storage. It grows with workers, never with samples.

use reshuffle_node::{Exit, Time};
use reshuffle_plan::JobSpec;
use reshuffle_wire::{
    control::{JobState, LaunchId, LinkSettings, Roster, RunId, Seal, Term},
    election::Voided,
    status::{CorpusPaths, EpochFigures, EventKind, JobEvent, Status},
};
use serde::{Deserialize, Serialize};

use super::callers::clipped;

/// The record's file is rewritten whole at every release.
const KEPT_EPOCHS: usize = 2000;
const KEPT_EVENTS: usize = 200;
/// A blank standby cannot tell which run it will have to take over.
const KEPT_RUNS: usize = 16;
const KEPT_MASTERS: usize = 16;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub term: Term,
    pub state: JobState,
    /// It was blank, or has been found to lack something, and no election has been won since.
    #[serde(default)]
    pub is_in_doubt: bool,
    /// Names the credentials under which a quorum has vouched for it. Under those, only sealed copies count.
    #[serde(default)]
    pub sealed_under: Option<Seal>,
    /// At most one for each run, the latest last.
    #[serde(default)]
    pub voided: Vec<Voided>,
    /// The last roster to leave under half of the voters that a quorum has saved: the serial then, and its digest.
    /// To lose this costs only an operator's word.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub confirmed_minority: Option<(u64, u64)>,
    /// The few that a removal had left, while none has saved the roster that lets others join them. No other worker is
    /// sent it until then, or those could go on without the few, who are still a quorum under the roster before.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub first_to_save: Vec<String>,
    /// Before its first release, it was told that another master has had a later term, or has got further.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_heard_of_another: bool,
    /// The addresses that the last worker with several has listed. Only commands go by them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub masters: Vec<String>,
    pub link: LinkSettings,
    pub corpus: CorpusPaths,
    pub epochs: Vec<EpochFigures>,
    pub events: Vec<JobEvent>,
}

/// Where the record is kept. Only one master may write to it at a time.
pub trait Ledger {
    /// Succeeds only if the record is durable and no other master has been elected since this one.
    /// After an error the master steps down, so it does not matter whether the write took effect.
    fn save(&mut self, record: &Record) -> Result<(), String>;

    /// Whether every master of the job writes to this ledger. If so a worker that has forgotten its votes
    /// can do no harm, and counts towards a quorum at once, unless the ledger turns out to have lost something too.
    fn is_shared(&self) -> bool;

    /// Whether it was behind this master's own copy of the record, which may then be behind too.
    fn was_found_behind(&self) -> bool {
        false
    }
}

impl Record {
    /// With no figures and no events.
    pub fn new(term: Term, state: JobState) -> Self {
        let (is_in_doubt, sealed_under, voided, confirmed_minority, first_to_save) = Default::default();
        let (has_heard_of_another, masters, link, corpus, epochs, events) = Default::default();
        Self {
            term,
            state,
            is_in_doubt,
            sealed_under,
            voided,
            confirmed_minority,
            first_to_save,
            has_heard_of_another,
            masters,
            link,
            corpus,
            epochs,
            events,
        }
    }

    /// Whether it holds nothing but the settings that its master was started with, and word that a job was about to begin.
    pub fn is_blank(&self) -> bool {
        let JobState { roster, release, .. } = &self.state;
        self.term == 0 && self.voided.iter().all(|it| it.1 == 0) && release.is_none() && roster.version == 1
    }

    /// A blank record of another job does not: its master had only guessed, or was refused.
    pub fn binds_a_master_of(&self, spec: &JobSpec) -> bool {
        !self.is_blank() || self.state.spec.id() == spec.id()
    }

    pub fn check_job(&self, spec: &JobSpec) -> Result<(), Exit> {
        if self.state.spec.id() == spec.id() {
            return Ok(());
        }
        Err(Exit::Fatal(format!(
            "the job record belongs to another job ({}); give the same settings, or a new --dir",
            difference(&self.state.spec, spec)
        )))
    }

    /// Fails for a master that is left over from an earlier launch than the record's.
    pub fn check_launch(&self, launch: Option<LaunchId>) -> Result<(), Exit> {
        if launch.is_some_and(|id| id < self.state.roster.launch.id) {
            return Err(Exit::Fatal(
                "a later launch has taken the job over; if there has been none, set this machine's clock"
                    .into(),
            ));
        }
        Ok(())
    }

    pub(super) fn voided_in(&self, run: RunId) -> Option<Voided> {
        self.voided.iter().copied().find(|voided| voided.0 == run)
    }

    pub(super) fn void(&mut self, voided: Voided) {
        self.voided.retain(|known| known.0 != voided.0);
        self.voided.push(voided);
        self.voided.drain(..self.voided.len().saturating_sub(KEPT_RUNS));
    }

    pub(super) fn confirm_minority(&mut self) {
        self.confirmed_minority = Some(self.electorate_key());
    }

    pub(super) fn is_minority_confirmed(&self) -> bool {
        self.confirmed_minority.is_some_and(|it| it == self.electorate_key())
    }

    /// To sign the roster off again changes nobody's vote.
    fn electorate_key(&self) -> (u64, u64) {
        (self.state.serial(), Roster { term: 0, sign_offs: 0, ..self.state.roster.clone() }.digest())
    }

    /// Reaches stable storage with the next save.
    pub(super) fn note_masters(&mut self, addresses: &[String]) {
        if !addresses.is_empty() {
            self.masters = addresses.iter().take(KEPT_MASTERS).cloned().map(clipped).collect();
            self.masters.sort_unstable();
        }
    }

    pub(super) fn add_epoch(&mut self, figures: EpochFigures) {
        self.epochs.push(figures);
        self.epochs.drain(..self.epochs.len().saturating_sub(KEPT_EPOCHS));
    }

    /// Notes a fault.
    pub(super) fn note(&mut self, now: Time, text: String) {
        self.note_as(EventKind::Fault, now, text);
    }

    /// Reaches stable storage with the next save.
    pub(super) fn note_as(&mut self, kind: EventKind, now: Time, text: String) {
        match kind {
            EventKind::Fault => tracing::warn!("{text}"),
            EventKind::Recovery | EventKind::Membership => tracing::info!("{text}"),
        }
        self.events.push(JobEvent {
            unix_s: now.as_secs_f64(),
            serial: self.state.open_serial(),
            kind,
            text,
        });
        self.events.drain(..self.events.len().saturating_sub(KEPT_EVENTS));
    }

    /// The job as far as the record alone can tell.
    pub fn status(&self) -> Status {
        let release = self.state.release.as_ref();
        Status {
            epoch: release.map(|release| release.epoch),
            checkpoint: release.and_then(|release| release.checkpoint.clone()),
            term: self.term,
            launch: self.state.roster.launch.id,
            master_incarnation: None,
            run: self.state.roster.run,
            masters: self.masters.clone(),
            leads: false,
            members: self.state.roster.members.clone(),
            released_members: release.map(|release| release.members.clone()),
            evicted: self.state.roster.evicted.clone(),
            // An epoch that started early has no figures to show until its slices are whole.
            epochs: self.epochs.iter().filter(|it| it.serial != self.state.open_serial()).cloned().collect(),
            next: None,
            stragglers: Vec::new(),
            workers: Vec::new(),
            nodes: Vec::new(),
            events: self.events.clone(),
            spec: self.state.spec.clone(),
            link: self.link.clone(),
            corpus: self.corpus.clone(),
        }
    }
}

/// How a job that was found differs from the one that is wanted.
pub fn difference(found: &JobSpec, wanted: &JobSpec) -> String {
    if found.corpus != wanted.corpus {
        "its corpus is another, or has changed, or has other --format or --exclude, or an earlier version began it \
         and it needs that version's --manifest"
            .into()
    } else {
        format!("it has --seed {} --scheme {} --spare {}", found.seed, found.scheme, found.spare)
    }
}
