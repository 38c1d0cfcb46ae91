//! What masters decide about a job: its members and its last release, and what the link works towards.

use reshuffle_agreement::{LaunchId, Term};
use reshuffle_plan::{Checkpoint, Epoch, Leg, Membership, Portion};
use serde::{Deserialize, Serialize};

use crate::{control::GoalId, roster::Roster};

/// How a job stands: the roster and the release from its record, and its course since that release.
#[derive(Clone, Debug, PartialEq)]
pub struct JobState {
    pub roster: Roster,
    pub release: Option<Release>,
    /// What the goal is, if not the epoch after the release.
    pub jump: Option<Portion>,
    /// The release was an early start, and its stream still runs. The goal stays the released epoch.
    pub is_filling: bool,
    /// The leg of the coming epoch that the link has gone on to, if it has gone beyond the one that it began with.
    pub leg: Option<Leg>,
}

impl JobState {
    pub fn new(roster: Roster, release: Option<Release>) -> Self {
        Self { roster, release, jump: None, is_filling: false, leg: None }
    }

    /// How many releases there have been.
    pub fn serial(&self) -> u64 {
        self.release.as_ref().map_or(0, |release| release.serial)
    }

    /// The last release, unless there has been a launch since.
    pub fn release_since_launch(&self) -> Option<&Release> {
        self.release.as_ref().filter(|release| release.serial > self.roster.launch.after_serial)
    }

    /// The serial of the release that the link's bytes count towards.
    pub fn open_serial(&self) -> u64 {
        self.serial() + u64::from(!self.is_filling)
    }

    /// Makes this the last release. A new one ends any jump.
    pub fn set_release(&mut self, release: Option<Release>) {
        if release != self.release {
            (self.release, self.jump, self.is_filling, self.leg) = (release, None, false, None);
        }
    }

    /// What to work towards, until trainers ask for something else.
    pub fn coming(&self) -> Option<Portion> {
        self.jump.clone().or(self.epoch_after_the_release())
    }

    /// Makes this what to work towards.
    pub fn set_coming(&mut self, portion: Portion) {
        self.leg = self.leg.filter(|_| self.coming().is_some_and(|coming| coming.epoch == portion.epoch));
        self.jump = Some(portion).filter(|portion| Some(portion) != self.epoch_after_the_release().as_ref());
    }

    fn epoch_after_the_release(&self) -> Option<Portion> {
        self.release.as_ref()?.epoch.checked_add(1).map(Portion::from)
    }

    /// The job's course, as of this goal of a master in this term.
    pub fn course(&self, term: Term, goal: GoalId) -> Course {
        Course {
            serial: self.serial(),
            term,
            goal,
            jump: self.jump.clone(),
            is_filling: self.is_filling,
            leg: self.leg,
        }
    }
}

/// Where the link was heading after a release. It needs no ballot, since losing it costs only time. But trainers may
/// be down when a new master comes, and turning away from what they had asked for would waste all that has come for
/// it. So ledgers and workers keep it, and a new master takes the one with the latest term and goal.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Course {
    /// The serial of the release that it follows.
    pub serial: u64,
    pub term: Term,
    pub goal: GoalId,
    pub jump: Option<Portion>,
    pub is_filling: bool,
    #[serde(default)]
    pub leg: Option<Leg>,
}

impl Course {
    pub fn checkpoint(&self) -> Option<&reshuffle_plan::Checkpoint> {
        self.jump.as_ref()?.checkpoint.as_ref()
    }
}

/// Tells apart the times that machines have joined a launch under one name. `reshuffle run` chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct JoiningId(pub u64);

/// The last launch that has taken effect. It is all zeroes if there has been none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EffectiveLaunch {
    pub id: LaunchId,
    /// The serial of the last release before it.
    pub after_serial: u64,
    /// That release had other members than the launch.
    pub has_other_members: bool,
}

impl EffectiveLaunch {
    /// Whether the release was made for the machines of an earlier launch. The trainers of this one did not
    /// begin that epoch, and get it anew.
    pub fn overrules(&self, release: &Release) -> bool {
        self.has_other_members && release.serial <= self.after_serial
    }
}

/// The decision that trainers may start an epoch, with these members.
///
/// Workers hash it by position for a trainer's lease. A new field must not change the leases of earlier releases.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Release {
    /// Counts from 1. Epochs may repeat or go back; this never does.
    pub serial: u64,
    pub epoch: Epoch,
    /// Present if only the rest of the epoch after it is handed out.
    pub checkpoint: Option<Checkpoint>,
    pub members: Membership,
}

impl Release {
    pub fn portion(&self) -> Portion {
        Portion { epoch: self.epoch, checkpoint: self.checkpoint.clone() }
    }
}
