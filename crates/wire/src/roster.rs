//! The workers that a job has, and those that it has had.

use std::{collections::BTreeMap, sync::Arc};

use reshuffle_agreement::MasterId;
use reshuffle_plan::{Membership, MembershipError};
use serde::{Deserialize, Serialize};

use crate::job_state::{EffectiveLaunch, JoiningId};

/// The membership of epochs not yet released, with one entry for each present or former member.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "StoredRoster")]
pub struct Roster {
    /// The version rises with each change of the members.
    pub version: u64,
    pub launch: EffectiveLaunch,
    /// The last change of members that an operator has asked for, even if it changed nothing.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub last_request: Option<RequestId>,
    workers: Arc<Workers>,
    /// The names whose state is [`WorkerState::Member`]. This is derived from the entries and is not stored, so do not
    /// assign to it: change the entries by [`Self::with_workers`].
    #[serde(skip_serializing)]
    pub members: Membership,
}

#[derive(Deserialize)]
struct StoredRoster {
    version: u64,
    launch: EffectiveLaunch,
    #[serde(default)]
    last_request: Option<RequestId>,
    workers: Workers,
}

/// The id of the master that took an operator's request, and the number of the link that brought it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestId(pub MasterId, pub u64);

pub type Workers = BTreeMap<String, WorkerEntry>;

/// What the job record says of one worker. Defaults are not stored, so a plain member costs one byte beside its name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerEntry {
    #[serde(default, skip_serializing_if = "WorkerState::is_member")]
    pub state: WorkerState,
    /// The last joining that the present launch has asked for under this name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub joining: Option<JoiningId>,
}

/// Former members are remembered so that their trainers are told, instead of being left to wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum WorkerState {
    #[default]
    Member,
    /// An operator or a launch has removed the worker.
    Removed(Departure),
    /// A master has removed the worker for its silence, during the present launch.
    Evicted(Departure),
}

/// A number that orders former members by when they left.
pub type Departure = u64;

impl WorkerState {
    pub fn is_member(&self) -> bool {
        *self == Self::Member
    }

    pub fn departure(self) -> Option<Departure> {
        match self {
            Self::Member => None,
            Self::Removed(departure) | Self::Evicted(departure) => Some(departure),
        }
    }
}

impl Roster {
    pub fn new(version: u64, launch: EffectiveLaunch, workers: Workers) -> Result<Self, MembershipError> {
        let members = workers.iter().filter(|(_, entry)| entry.state.is_member());
        let members = Membership::new(members.map(|(name, _)| name))?;
        Ok(Self { version, launch, last_request: None, workers: Arc::new(workers), members })
    }

    /// The roster with which a job is founded.
    pub fn first(members: Membership) -> Self {
        let workers = members.names().iter().map(|name| (name.clone(), WorkerEntry::default())).collect();
        Self {
            version: 1,
            launch: EffectiveLaunch::default(),
            last_request: None,
            workers: Arc::new(workers),
            members,
        }
    }

    #[must_use]
    pub fn at_version(self, version: u64) -> Self {
        Self { version, ..self }
    }

    #[must_use]
    pub fn after(self, last_request: Option<RequestId>) -> Self {
        Self { last_request, ..self }
    }

    /// The roster with these entries. Its version rises if the members differ.
    pub fn with_workers(&self, workers: Workers) -> Result<Self, MembershipError> {
        let new = Self::new(self.version, self.launch, workers)?;
        let version = self.version + u64::from(new.members != self.members);
        Ok(Self { version, last_request: self.last_request, ..new })
    }

    pub fn workers(&self) -> &Workers {
        &self.workers
    }

    /// Whether this is a former member that the roster still remembers.
    pub fn has_left(&self, name: &str) -> bool {
        self.workers.get(name).is_some_and(|entry| entry.state.departure().is_some())
    }

    pub fn is_evicted(&self, name: &str) -> bool {
        self.workers.get(name).is_some_and(|entry| matches!(entry.state, WorkerState::Evicted(_)))
    }

    pub fn joining_of(&self, name: &str) -> Option<JoiningId> {
        self.workers.get(name)?.joining
    }

    /// The former members, with the last to leave at the end.
    pub fn former(&self) -> Vec<String> {
        let departures = self.workers.iter().filter_map(|(name, it)| Some((it.state.departure()?, name)));
        let mut departures = Vec::from_iter(departures);
        departures.sort_unstable();
        departures.into_iter().map(|(_, name)| name.clone()).collect()
    }

    /// The former members that were evicted, in the same order.
    pub fn evicted(&self) -> Vec<String> {
        self.former().into_iter().filter(|name| self.is_evicted(name)).collect()
    }
}

impl TryFrom<StoredRoster> for Roster {
    type Error = MembershipError;

    fn try_from(stored: StoredRoster) -> Result<Self, MembershipError> {
        Ok(Self::new(stored.version, stored.launch, stored.workers)?.after(stored.last_request))
    }
}
