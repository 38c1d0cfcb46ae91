//! What masters and workers say to keep two masters from releasing different things.
//!
//! It is Paxos with one decision for each release: masters propose, and the members of the last release
//! vote. Votes are kept in memory only, since a worker cannot tell an old disk from its latest one; a worker
//! that has restarted must catch up before it counts. See `journal/two-masters.md`.

use reshuffle_plan::{Checkpoint, Epoch, JobId, Membership};
use serde::{Deserialize, Serialize};

use crate::{
    frame::Incarnation,
    job_state::{Progress, RunId, Seal, Term},
};

/// A term, and who claims it. Two masters that cannot hear each other may choose the same term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    pub term: Term,
    pub master: Incarnation,
}

/// What a master wants the release with this serial to be.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Proposal {
    pub ballot: Ballot,
    pub serial: u64,
    /// Absent if it is still open. Saying so overrules what an earlier master proposed to only a few.
    pub release: Option<ProposedRelease>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProposedRelease {
    pub epoch: Epoch,
    pub checkpoint: Option<Checkpoint>,
    /// In a [`Poll`], absent if they are those of the roster that the link last carried.
    pub members: Option<Membership>,
    /// For the epoch's figures, should another master complete the release.
    pub uncoded_bytes: u64,
    /// Of the proposer's roster. The first release settles it.
    pub run: RunId,
    /// The slices are not whole yet, and every trainer has asked for an early start.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_early: bool,
}

impl Proposal {
    /// Of two proposals, the one with the greater key is the later.
    pub fn key(&self) -> (u64, Ballot, bool) {
        (self.serial, self.ballot, self.release.is_some())
    }
}

/// A worker's part in elections so far. Every hello carries it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Voter {
    /// It answers no poll with a lower ballot.
    pub promised: Ballot,
    pub accepted: Option<Proposal>,
    /// What came with that proposal.
    #[serde(default)]
    pub seal: Option<Seal>,
    /// It knows all that an earlier process under its name may have voted for.
    pub is_caught_up: bool,
    /// In which run of the job, and by which round.
    #[serde(default)]
    pub caught_up_in: (RunId, RoundId),
    /// The last that it has been told of, for each name.
    #[serde(default)]
    pub restarts: Vec<Restart>,
    /// The last that it has been told of.
    #[serde(default)]
    pub fresh_start: Option<FreshStart>,
    /// It was given several addresses, so it may have followed another master before it restarted.
    pub knows_other_masters: bool,
    /// Those addresses.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub masters: Vec<String>,
    /// The identity of its store, which only masters are told. Other workers do hear of its incarnation.
    #[serde(default)]
    pub folder_secret: u64,
    /// It has found its name taken, and has voted for no release since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_turned_away: bool,
    /// A master's word that its own vote is void, for a master that has lost or missed that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub voided: Option<(Voided, Option<Seal>)>,
}

/// A poll's ballot and round. Of two, the greater is the later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RoundId(pub Term, pub Incarnation, pub u64);

/// A worker's name, the process that took it over, and the round that was to catch that one up. Any other that
/// caught up earlier may still run, and must not vote under the name as well. Last comes a mark of its folder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Restart(pub String, pub Incarnation, pub RoundId, pub u32);

/// A round, and its run, in which every voter that was there had restarted. It stands for a [`Restart`] of all of
/// them, since to tell each of each would take too many bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FreshStart(pub RoundId, pub RunId);

/// No process that caught up in this run, in this term or before, has a vote. Others have taken so many names at once
/// that no worker can be relied on to tell of it, so the masters keep this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voided(pub RunId, pub Term);

/// What a worker has lately heard from the other masters that it lists.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RollCall {
    /// How many it lists, with the one that it tells.
    pub masters: u32,
    /// The first of them is that one or has answered, and has heard of no other master's job.
    pub is_first: bool,
    /// The address of one that has not answered.
    pub silent: Option<String>,
    /// The address of one that has a quorum, or knows of a later release or change of membership.
    pub ahead: Option<String>,
    /// That one has another job.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_other_job_ahead: bool,
    /// The highest that any of them has claimed, or has voided votes up to.
    pub term: Term,
    /// All that have answered have saved that votes are [void](Voided) up to this term.
    pub voided: Option<Term>,
}

/// Asks a worker to promise the order's term, and to accept the proposal if there is one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Poll {
    pub round: u64,
    pub master: Incarnation,
    /// The proposal's serial and release.
    pub proposal: Option<(u64, Option<ProposedRelease>)>,
    /// On the proposal, in a job with credentials.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seal: Option<Seal>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub restarts: Vec<Restart>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fresh_start: Option<FreshStart>,
}

/// How a master stands, so that nodes can choose between several.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    pub job: JobId,
    /// Absent until a release has settled it, and under a launch, which takes workers of any run.
    pub run: Option<RunId>,
    /// It waits for etcd to elect it, and takes no nodes. The rest tells of its own copy of the record.
    pub is_standby: bool,
    pub has_quorum: bool,
    /// Some members have stayed with it for longer than they would if they could reach a better one.
    pub has_settled_workers: bool,
    /// It has no quorum, though most of its members are with it. It does not announce a change of this.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub waits_with_most: bool,
    /// Its record may be an old one: since it started it has won no election, and most voters have yet to show theirs.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unproven: bool,
    /// In answer to a worker: no member has that name, or the one that has is there.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub does_without_the_asker: bool,
    /// It has been told that another master has had a later term, has got further, or has begun another run.
    #[serde(default)]
    pub has_heard_of_another: bool,
    #[serde(flatten)]
    pub progress: Progress,
    /// [Of its roster](crate::job_state::Roster::signed_off).
    #[serde(default)]
    pub signed_off: (Term, u64),
    /// In its own run. In answer to a node that has passed one on, in that one's run.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub voided: Option<(Voided, Option<Seal>)>,
    pub ballot: Ballot,
}

impl Standing {
    /// All nodes prefer the master with the greater rank, so they gather at one even if none has a quorum yet.
    pub fn rank(&self) -> impl Ord {
        (self.has_quorum, self.knowledge(), self.ballot)
    }

    /// The greater has a release, or a change of membership, that the lesser lacks.
    pub fn knowledge(&self) -> (Progress, (Term, u64)) {
        (self.progress, self.signed_off)
    }

    /// It has never led, and knows of no release.
    pub fn is_unused(&self) -> bool {
        !self.has_quorum && self.ballot.term == 0 && self.progress.serial == 0
    }

    /// Whether the two have no history in common, so that neither's progress says anything of the other's.
    pub fn is_unrelated_to(&self, other: &Self) -> bool {
        self.job != other.job || self.run.zip(other.run).is_some_and(|(ours, theirs)| ours != theirs)
    }
}
