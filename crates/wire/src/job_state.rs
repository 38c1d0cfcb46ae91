//! What a master decides about a job: its members and its last release. Masters store it, and workers keep a
//! copy.

use reshuffle_plan::{Checkpoint, Epoch, JobSpec, Membership, Portion};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

/// Numbers a master's time as leader. Each that takes over has a higher one, and nodes refuse older ones.
pub type Term = u64;

/// Tells two runs of a job with the same corpus and settings apart. It is random, and chosen by the first master.
pub type RunId = u32;

/// Tells the launches of a job by `reshuffle run` apart. A later one has a higher id.
pub type LaunchId = u64;

/// Proves that a master said something, to another master. Workers keep it, and cannot make one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal(pub [u64; 2]);

/// How far a job has got. Of two, the greater is the later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Progress {
    pub launch: LaunchId,
    pub generation: u64,
    /// Of the last release.
    pub serial: u64,
}

/// What the master decides and must not forget. Workers keep a copy, from which it can be restored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobState {
    pub spec: JobSpec,
    pub roster: Roster,
    pub release: Option<Release>,
    /// What the goal is, if not the epoch after the release. Trainers may be down when a new master
    /// comes, and turning away from what they had asked for would throw away all that has come for it.
    pub jump: Option<Portion>,
    /// The release was an early start, and its stream still runs. The goal stays the released epoch.
    #[serde(default)]
    pub is_filling: bool,
}

impl JobState {
    pub fn new(spec: JobSpec, roster: Roster, release: Option<Release>) -> Self {
        Self { spec, roster, release, jump: None, is_filling: false }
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

    pub fn progress(&self) -> Progress {
        Progress { launch: self.roster.launch.id, generation: self.roster.generation, serial: self.serial() }
    }

    /// Of two copies of one run, the one with the greater key is the later.
    pub fn key(&self) -> (Progress, RosterKey) {
        (self.progress(), self.roster.key())
    }

    /// The run, once a release has settled it.
    pub fn run(&self) -> Option<RunId> {
        self.release.as_ref().map(|_| self.roster.run)
    }

    /// Applies the release in a [directive](crate::control::Directive), if it has one. The directive's roster
    /// must have been applied first.
    pub fn apply_release(&mut self, told: Option<(u64, Portion, Option<Membership>)>) {
        if let Some((serial, Portion { epoch, checkpoint }, members)) = told {
            let members = members.unwrap_or_else(|| self.roster.members.clone());
            self.set_release(Release { serial, epoch, checkpoint, members });
        }
    }

    /// Makes this the last release, which ends any jump.
    pub fn set_release(&mut self, release: Release) {
        (self.release, self.jump, self.is_filling) = (Some(release), None, false);
    }

    /// What to work towards, until trainers ask for something else.
    pub fn coming(&self) -> Option<Portion> {
        self.jump.clone().or(self.epoch_after_the_release())
    }

    /// Makes this what to work towards.
    pub fn set_coming(&mut self, portion: Portion) {
        self.jump = Some(portion).filter(|portion| Some(portion) != self.epoch_after_the_release().as_ref());
    }

    fn epoch_after_the_release(&self) -> Option<Portion> {
        self.release.as_ref()?.epoch.checked_add(1).map(Portion::from)
    }
}

/// The membership of epochs not yet released.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Roster {
    pub run: RunId,
    /// The term of the last master that signed it off, which only one that leads does.
    pub term: Term,
    /// Rises with each change. Two masters may each make the same.
    pub version: u64,
    pub members: Membership,
    /// Former members, whose trainers are told so instead of being left to wait.
    pub removed: Vec<String>,
    /// Those that were removed for their silence and not by an operator, while they are in `removed` or have a vote.
    pub evicted: Vec<String>,
    /// Who votes on the first release of the job or of a launch, if the members have changed before it.
    pub first_members: Option<Membership>,
    #[serde(default)]
    pub launch: Launch,
    /// How often it has been signed off. So a master that does not lead cannot outbid one that does.
    #[serde(default)]
    pub sign_offs: u64,
    /// Rises when no majority can vouch for the job, and it goes on at an operator's word. What the others have
    /// released is overruled.
    #[serde(default)]
    pub generation: u64,
    /// The generation is to rise, at whichever master the workers that are left vote for next.
    #[serde(default)]
    pub awaits_generation: bool,
    /// A digest of the job's first members. Absent if version 0.1.0 began it.
    #[serde(default)]
    pub founders: Option<u64>,
}

/// A roster's term, sign-offs and version.
pub type RosterKey = (Term, u64, u64);

/// The last launch that has taken effect. It is all zeroes if there has been none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Launch {
    pub id: LaunchId,
    /// Of the last release before it.
    pub after_serial: u64,
    /// That release had other members than the launch.
    pub has_other_members: bool,
}

impl Launch {
    /// Whether the release was made for the machines of an earlier launch. The trainers of this one did not
    /// begin that epoch, and get it anew.
    pub fn overrules(&self, release: &Release) -> bool {
        self.has_other_members && release.serial <= self.after_serial
    }
}

impl Roster {
    pub fn first(members: Membership) -> Self {
        Self {
            run: 0,
            term: 0,
            version: 1,
            founders: Some(digest_of(&members)),
            members,
            removed: Vec::new(),
            evicted: Vec::new(),
            first_members: None,
            launch: Launch::default(),
            sign_offs: 0,
            generation: 0,
            awaits_generation: false,
        }
    }

    pub fn key(&self) -> RosterKey {
        (self.term, self.sign_offs, self.version)
    }

    /// Rises with every change that a leader has made, or confirmed to an operator.
    pub fn signed_off(&self) -> (Term, u64) {
        (self.term, self.sign_offs)
    }

    /// Names this very roster, whichever master made it.
    pub fn digest(&self) -> u64 {
        digest_of(self)
    }

    pub fn may_have_begun_with(&self, members: &Membership) -> bool {
        self.founders.is_none_or(|founders| founders == digest_of(members))
    }
}

fn digest_of(value: &impl Serialize) -> u64 {
    XxHash3_64::oneshot(&postcard::to_stdvec(value).expect("writing to a Vec cannot fail"))
}

/// The decision that trainers may start an epoch, with these members.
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
