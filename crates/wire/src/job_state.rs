//! What a master decides about a job: its members and its last release. Masters store it, and workers keep a
//! copy.

use reshuffle_plan::{Epoch, JobSpec, Membership};
use serde::{Deserialize, Serialize};

/// Numbers a master's time as leader. Each that takes over has a higher one, and nodes refuse older ones.
pub type Term = u64;

/// Tells two runs of a job with the same corpus and settings apart. It is random, and chosen by the first master.
pub type RunId = u32;

/// What the master decides and must not forget. Workers keep a copy, from which it can be restored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobState {
    pub spec: JobSpec,
    pub roster: Roster,
    pub release: Option<Release>,
    /// The goal's epoch, if it is not the one after the release. Trainers may be down when a new master
    /// comes, and turning away from what they had asked for would throw away all that has come for it.
    pub jump: Option<Epoch>,
}

impl JobState {
    pub fn new(spec: JobSpec, roster: Roster, release: Option<Release>) -> Self {
        Self { spec, roster, release, jump: None }
    }

    /// How many releases there have been.
    pub fn serial(&self) -> u64 {
        self.release.as_ref().map_or(0, |release| release.serial)
    }

    /// Of two copies, the one with the greater key is the later.
    pub fn key(&self) -> (u64, Term, u64) {
        (self.serial(), self.roster.term, self.roster.version)
    }

    /// Applies the release in a [directive](crate::control::Directive), if it has one. The directive's roster
    /// must have been applied first.
    pub fn apply_release(&mut self, told: Option<(u64, Epoch, Option<Membership>)>) {
        if let Some((serial, epoch, members)) = told {
            let members = members.unwrap_or_else(|| self.roster.members.clone());
            self.set_release(Release { serial, epoch, members });
        }
    }

    /// Makes this the last release, which ends any jump.
    pub fn set_release(&mut self, release: Release) {
        (self.release, self.jump) = (Some(release), None);
    }

    /// The epoch to work towards, until trainers ask for another.
    pub fn coming_epoch(&self) -> Option<Epoch> {
        self.jump.or(self.epoch_after_the_release())
    }

    /// Makes this the epoch to work towards.
    pub fn set_coming_epoch(&mut self, epoch: Epoch) {
        self.jump = (Some(epoch) != self.epoch_after_the_release()).then_some(epoch);
    }

    fn epoch_after_the_release(&self) -> Option<Epoch> {
        self.release.as_ref()?.epoch.checked_add(1)
    }
}

/// The membership of epochs not yet released.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Roster {
    pub run: RunId,
    /// The term in which it was last changed. Two masters may each make the same `version`.
    pub term: Term,
    /// Rises with each change.
    pub version: u64,
    pub members: Membership,
    /// Former members, whose trainers are told so instead of being left to wait.
    pub removed: Vec<String>,
    /// Those that were removed for their silence and not by an operator, while they still have a vote.
    pub evicted: Vec<String>,
    /// Who votes on the first release, if the members have changed before it.
    pub first_members: Option<Membership>,
}

impl Roster {
    pub fn first(members: Membership) -> Self {
        Self {
            run: 0,
            term: 0,
            version: 1,
            members,
            removed: Vec::new(),
            evicted: Vec::new(),
            first_members: None,
        }
    }
}

/// The decision that trainers may start an epoch, with these members.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Release {
    /// Counts from 1. Epochs may repeat or go back; this never does.
    pub serial: u64,
    pub epoch: Epoch,
    pub members: Membership,
}
