//! What a machine remembers of its last launch. It is stored as `launch.json`, so a new field is an `Option`,
//! or has a default.

use std::net::SocketAddr;

use reshuffle_master::identity::{Evidence, Job, Origin};
use reshuffle_plan::{JobSpec, Membership};
use reshuffle_wire::{
    control::{JoiningId, LaunchId},
    record::JobName,
};
use serde::{Deserialize, Serialize};

/// What it takes to make a job's manifest again once the corpus has grown. Most machines do not keep the manifest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recipe {
    /// All samples, those for validation included.
    pub samples: u64,
    /// The flags that selected them. A job's record does not say.
    pub selection: Option<Vec<String>>,
    /// The digest of the manifest. No folder of 0.2.0 says.
    pub digest: Option<[u8; 32]>,
}

impl Recipe {
    pub fn counting(spec: &JobSpec) -> Self {
        let added = spec.additions().iter().fold(0, |sum: u64, it| sum.saturating_add(it.samples));
        Self {
            samples: spec.sizes.all_samples().saturating_sub(added),
            selection: None,
            digest: Some(spec.corpus),
        }
    }
}

/// A job that the folders of so many machines hold, and one of the lines that it was launched with.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EarlierJob {
    pub job: Job,
    pub origin: Option<Origin>,
    pub recipe: Option<Recipe>,
    pub machines: usize,
    /// Another job's folder lists all of those launches in [`LastLaunch::given_up`].
    #[serde(default)]
    pub is_given_up: bool,
}

impl EarlierJob {
    pub fn new(job: Job, origin: Option<Origin>, recipe: Option<Recipe>, machines: usize) -> Self {
        Self { job, origin, recipe, machines, is_given_up: false }
    }

    pub fn evidence(&self) -> Evidence<'_> {
        Evidence { scheme: self.job.scheme, origin: self.origin.as_ref() }
    }
}

/// What a machine's folder remembers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LastLaunch {
    pub id: LaunchId,
    pub job: Job,
    pub worker: String,
    pub members: Membership,
    pub rank: Option<u32>,
    pub origin: Option<Origin>,
    pub recipe: Option<Recipe>,
    #[serde(default)]
    pub masters: Vec<SocketAddr>,
    /// Another launch of the job was running under the same `--dir`, so this one counts as a trial.
    #[serde(default)]
    pub began_beside_another: bool,
    /// This machine joined it after its start.
    #[serde(default)]
    pub came_late: bool,
    /// Tells it from the other machines that have had its worker's name in that launch.
    pub joining: Option<JoiningId>,
    /// The launch gives the job its first name, and has yet to take effect. etcd may know only the former one.
    #[serde(default)]
    pub is_being_named: bool,
    /// The launch evicts, has a master on another machine, and is not known to have ended.
    #[serde(default)]
    pub may_go_on: bool,
    #[serde(default)]
    pub has_etcd: bool,
    /// The job's name in etcd, if the user gave it one.
    pub etcd_job: Option<String>,
    /// The latest of the job's launches that had been ruled out when it began.
    #[serde(default)]
    pub follows: Vec<LaunchId>,
    /// The latest launches of the jobs that the user has given up for this one.
    #[serde(default)]
    pub given_up: Vec<LaunchId>,
    /// The name of its link to the worker's socket. The next `run` to claim the folder removes that link.
    pub socket: Option<String>,
    /// The launch's `--manifest` as typed, and empty if it had none. No folder of 0.3.0 says.
    pub pinned: Option<String>,
    /// What its sender held, if senders shared the corpus. A launch that deals this machine no share leaves the last.
    pub share: Option<Share>,
}

/// A sender's part of the corpus's files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Share {
    pub number: usize,
    /// How many there are.
    pub of: usize,
}

impl LastLaunch {
    /// Ids are times in milliseconds, so none comes near this.
    const MAX_ID: LaunchId = LaunchId(1 << 60);

    /// One of which nothing else is known.
    pub fn new(id: LaunchId, job: Job, worker: String, members: Membership) -> Self {
        Self {
            id,
            job,
            worker,
            members,
            rank: None,
            origin: None,
            recipe: None,
            masters: Vec::new(),
            began_beside_another: false,
            came_late: false,
            joining: None,
            is_being_named: false,
            may_go_on: false,
            has_etcd: false,
            etcd_job: None,
            follows: Vec::new(),
            given_up: Vec::new(),
            socket: None,
            pinned: None,
            share: None,
        }
    }

    /// The launch's job, as so many machines hold it.
    pub fn as_earlier_job(&self, machines: usize) -> EarlierJob {
        EarlierJob::new(self.job, self.origin.clone(), self.recipe.clone(), machines)
    }

    pub fn evidence(&self) -> Evidence<'_> {
        Evidence { scheme: self.job.scheme, origin: self.origin.as_ref() }
    }

    /// The launch's `--job`.
    pub fn name(&self) -> Option<&JobName> {
        self.origin.as_ref()?.name.as_ref()
    }

    /// Whether the two are one launch, or one has taken over from the other.
    pub fn is_in_line_with(&self, other: &Self) -> bool {
        self.id == other.id || self.follows.contains(&other.id) || other.follows.contains(&self.id)
    }

    pub fn is_sound(&self) -> bool {
        self.id < Self::MAX_ID && Membership::check_name(&self.worker).is_ok()
    }
}
