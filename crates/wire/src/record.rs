//! The job record, which is the payload of [ballots](reshuffle_agreement), and how a holder says which it has.

use std::{fmt, str::FromStr};

pub use reshuffle_agreement::Seat;
use reshuffle_agreement::{BallotNumber, FolderMark, Holder, ProcessMark, Record, RunId};
use reshuffle_plan::{Epoch, JobId, JobSpec, Membership, SchemeKind, grid::GridKey};
use serde::{Deserialize, Serialize};

use crate::{
    frame::Incarnation,
    frontier::Frontier,
    home::Home,
    job_state::{Release, Roster},
};

pub type JobRecord = Record<Decisions>;
pub type JobHolder = Holder<Decisions>;

/// What `--job` gives.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct JobName(String);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a job's name takes 1 to 128 letters, digits, '-', '_' and '.', and does not start with '.'")]
pub struct BadJobName;

impl JobName {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for JobName {
    type Error = BadJobName;

    fn try_from(name: String) -> Result<Self, BadJobName> {
        Membership::check_name(&name).map(|()| Self(name)).map_err(|_| BadJobName)
    }
}

impl FromStr for JobName {
    type Err = BadJobName;

    fn from_str(name: &str) -> Result<Self, BadJobName> {
        name.to_owned().try_into()
    }
}

impl fmt::Display for JobName {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// All that slices follow from, and so all that masters must agree on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Decisions {
    pub name: Option<JobName>,
    pub spec: JobSpec,
    pub roster: Roster,
    pub release: Option<Release>,
    /// That release was made before its slices were whole, as every trainer had asked.
    pub is_early: bool,
    #[serde(default, skip_serializing_if = "Frontier::is_implied")]
    pub frontier: Frontier,
    #[serde(default, skip_serializing_if = "Home::is_absent")]
    pub home: Home,
}

impl Decisions {
    /// Of a job that is being founded.
    pub fn first(name: Option<JobName>, spec: JobSpec, members: Membership) -> Self {
        Self {
            name,
            spec,
            roster: Roster::first(members),
            release: None,
            is_early: false,
            frontier: Frontier::default(),
            home: Home::default(),
        }
    }

    /// The fields that a binary format leaves out: the frontier alone, or else whether there is one, its epoch, and the home.
    pub fn trailer(&self) -> Vec<u8> {
        let epoch = self.frontier.0.map(Epoch::to_le_bytes);
        match &self.home.0 {
            None => epoch.into_iter().flatten().collect(),
            Some(home) => {
                [&[epoch.is_some().into()][..], &epoch.unwrap_or_default(), home.as_bytes()].concat()
            }
        }
    }

    pub fn take_trailer(&mut self, bytes: &[u8]) {
        let (epoch, home) = match bytes.get(1..).and_then(<[u8]>::split_first_chunk) {
            Some((epoch, home)) => ((bytes[0] == 1).then_some(*epoch), String::from_utf8(home.into()).ok()),
            None => (bytes.try_into().ok(), None),
        };
        (self.frontier, self.home) = (Frontier(epoch.map(Epoch::from_le_bytes)), Home(home));
    }

    /// Whether nothing has been released or changed since the job was founded.
    pub fn are_the_first(&self) -> bool {
        self.release.is_none() && self.roster.version == 1
    }

    #[must_use]
    pub fn releasing(self, release: Release, is_early: bool) -> Self {
        let is_ahead = |&epoch: &Epoch| self.spec.grid.is_some() && epoch > release.epoch.saturating_add(1);
        let frontier = Frontier(Some(self.first_unreleased()).filter(is_ahead));
        Self { release: Some(release), is_early, frontier, ..self }
    }

    /// No epoch from this one on has been released in the job's present order, so no checkpoint lies within one.
    pub fn first_unreleased(&self) -> Epoch {
        let after_the_last = self.release.as_ref().map(|release| release.epoch.saturating_add(1));
        self.frontier.0.or(after_the_last).unwrap_or(self.spec.epoch_offset())
    }

    /// How many releases there have been.
    pub fn serial(&self) -> u64 {
        self.release.as_ref().map_or(0, |release| release.serial)
    }
}

/// The settings that a master's flags can contradict, and the id that they come to.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobKey {
    pub id: JobId,
    pub seed: u64,
    pub scheme: SchemeKind,
    pub spare: f64,
    pub corpus: [u8; 32],
    #[serde(default)]
    pub grid: Option<GridKey>,
}

impl JobKey {
    pub fn of(spec: &JobSpec) -> Self {
        let &JobSpec { seed, scheme, spare, corpus, ref grid, .. } = spec;
        Self { id: spec.id(), seed, scheme, spare, corpus, grid: grid.as_ref().map(|grid| grid.key()) }
    }
}

/// The holder's record, if that is a founding which may never have passed, and in which nothing is decided.
pub fn unfinished_founding(holder: &JobHolder) -> Option<&JobRecord> {
    holder.record().filter(|it| !it.is_committed && it.payload.are_the_first())
}

/// Says which record a holder has. Its size does not grow with the job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecordLabel {
    pub name: Option<JobName>,
    pub job: JobKey,
    pub run: RunId,
    pub number: BallotNumber,
    pub is_committed: bool,
    /// As [`JobSpec::changes_mark`].
    pub changes: u64,
    /// As [`Decisions::are_the_first`].
    pub is_founding: bool,
}

impl RecordLabel {
    pub fn of(record: &JobRecord) -> Self {
        let &Record { run, number, is_committed, ref payload, .. } = record;
        Self {
            name: payload.name.clone(),
            job: JobKey::of(&payload.spec),
            run,
            number,
            is_committed,
            changes: payload.spec.changes_mark(),
            is_founding: payload.are_the_first(),
        }
    }

    pub fn is_unfinished_founding(&self) -> bool {
        self.is_founding && !self.is_committed
    }

    /// Whether this is an [`unfinished_founding`], and the other a run of the same job that has got further.
    pub fn gives_way_to(&self, other: &Self) -> bool {
        let is_same_job = (&self.name, self.job.id) == (&other.name, other.job.id);
        is_same_job && self.is_unfinished_founding() && !other.is_founding
    }

    /// Of two copies of one run, the one with the greater rank says more.
    pub fn rank(&self) -> (BallotNumber, bool) {
        (self.number, self.is_committed)
    }
}

/// How a holder stands, as it tells a master that it meets.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HolderSummary {
    pub promised: BallotNumber,
    pub record: Option<RecordLabel>,
}

impl HolderSummary {
    pub fn of(holder: &JobHolder) -> Self {
        Self { promised: holder.promised(), record: holder.record().map(RecordLabel::of) }
    }
}

/// Every worker sees these marks, and other workers' incarnations. Both rest on the folder's secret, so that it cannot
/// pass for another with them.
pub fn seat_of(folder_secret: u64, incarnation: Incarnation) -> Seat {
    let mark = |process: &[u8]| {
        let hash = blake3::derive_key(
            "reshuffle: a voter's mark",
            &[&folder_secret.to_le_bytes(), process].concat(),
        );
        u64::from_le_bytes(hash.as_chunks().0[0])
    };
    Seat { folder: FolderMark(mark(&[])), process: ProcessMark(mark(&incarnation.0.to_le_bytes()) as u32) }
}
