//! The links that end at the master. Both sides send state, not changes of state, so a link that breaks
//! and is made again needs no memory of the old one.
//!
//! Fields travel under their names, and a reader skips those that it does not know. So to add one, make it an
//! `Option` or mark it `#[serde(default)]`, and nodes with and without it still work together. Renaming or
//! removing a field, adding a variant, or adding a field that a reader must not miss needs a new
//! [version](crate::version::NODES).

use std::{ops::Range, time::Duration};

use reshuffle_plan::{Epoch, JobSpec, Membership, Needs, Stream, WorkerIx};
use serde::{Deserialize, Serialize};

use crate::{
    election::{Poll, Standing, Voter},
    frame::Incarnation,
    message::{DecodeError, Message, read_named, write_named},
    repair::RepairMode,
    status::Status,
    version,
};

/// Each master that takes over has a higher one. Orders of an older term are refused.
pub type Term = u64;

/// Numbers a master's goals, so that a report on an old goal is never taken for the present one.
pub type GoalId = u64;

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

    /// Takes the release that a [`Directive`] tells of, if any. Its roster must have been taken first.
    pub fn hear_release(&mut self, told: Option<(u64, Epoch, Option<Membership>)>) {
        if let Some((serial, epoch, members)) = told {
            let members = members.unwrap_or_else(|| self.roster.members.clone());
            self.begin(Release { serial, epoch, members });
        }
    }

    /// A release ends any jump.
    pub fn begin(&mut self, release: Release) {
        (self.release, self.jump) = (Some(release), None);
    }

    /// The epoch to work towards, until trainers ask for another.
    pub fn coming_epoch(&self) -> Option<Epoch> {
        self.jump.or(self.epoch_after_the_release())
    }

    pub fn turn_to(&mut self, epoch: Epoch) {
        self.jump = (Some(epoch) != self.epoch_after_the_release()).then_some(epoch);
    }

    fn epoch_after_the_release(&self) -> Option<Epoch> {
        self.release.as_ref()?.epoch.checked_add(1)
    }
}

/// The membership of epochs not yet released.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Roster {
    /// In which it was last changed. Two masters may each make a version with the same number.
    pub term: Term,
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
        Self { term: 0, version: 1, members, removed: Vec::new(), evicted: Vec::new(), first_members: None }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Release {
    /// Counts from 1. Epochs may repeat or go back; this never does.
    pub serial: u64,
    pub epoch: Epoch,
    pub members: Membership,
}

/// The epoch that the link is working towards, for the roster's members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Goal {
    pub id: GoalId,
    pub epoch: Epoch,
    pub stream: Stream,
}

impl Goal {
    /// No step leads to epoch 0, and no honest master names one.
    pub fn is_reachable(&self) -> bool {
        self.epoch > 0 || self.stream != Stream::Step
    }
}

/// How the shared link behaves. Unlike the spec, this may differ from one run of a job to the next.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkSettings {
    pub bits_per_second: Option<u64>,
    pub loss: Loss,
    pub repair: RepairMode,
}

/// Frame loss that the relays inflict, on each receiver apart.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Loss {
    pub rate: f64,
    /// The mean length of a run of lost frames; up to 1 means independent losses.
    pub burst_frames: f64,
    pub by_worker: Vec<(String, f64)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayAddress {
    pub address: String,
    pub incarnation: Incarnation,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToMaster {
    /// The first message of every node.
    Hello {
        term_seen: Term,
        name: String,
        incarnation: Incarnation,
        role: Box<Role>,
        voter: Box<Voter>,
    },
    Worker(WorkerReport),
    /// Describes only what is durable.
    Needs {
        goal: GoalId,
        needs: Needs,
    },
    Sender(SenderReport),
    /// These segments have crossed the link.
    Sent {
        goal: GoalId,
        segments: Range<u32>,
    },
    /// A relay's running totals, by the serial of the release that they lead up to.
    Tallies([(u64, Tally); 2]),
    /// Answered by `Status`.
    AskStatus,
    /// Answered by `Status` once the change is durable, or by `Refused`.
    ChangeMembers {
        add: Vec<String>,
        remove: Vec<String>,
    },
    Present {
        number: u64,
    },
    /// Said again and again while a relay cannot use its share of the cap: its workers' queues are long, or
    /// no sender reaches it.
    Hindered,
    /// A worker's answer to a `Poll`.
    Vote {
        round: u64,
    },
    /// From a node that looks for a better master. Answered by `Standing`.
    AskStanding,
    /// A node's last word to a master that it leaves for one of this term.
    Leaving {
        term: Term,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a hello holds it in a box")]
pub enum Role {
    Worker { disk_bytes: Option<u64>, remembered: Option<JobState> },
    Sender { corpus: [u8; 32] },
    Relay { address: String },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WorkerReport {
    /// The release and the roster that `asking` was worked out under.
    pub release_serial: u64,
    pub roster_version: u64,
    /// The epoch that all its local ranks have asked for.
    pub asking: Option<Epoch>,
    /// How long ago the last of them did.
    pub asked_ago: Duration,
    /// A trainer is waiting, and would like to be told for whom.
    pub curious: bool,
    pub progress: Option<GoalProgress>,
    /// Zero until its store is open.
    pub store_identity: u64,
    pub disk_used_bytes: u64,
    /// Samples that failed their hash since the worker started.
    pub damaged_samples: u64,
    pub problem: Option<String>,
    /// The problem will not pass until somebody acts.
    pub is_blocked: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GoalProgress {
    pub goal: GoalId,
    /// It has room for the segments before this one.
    pub horizon: u32,
    pub held_samples: u32,
    pub slice_samples: u32,
    /// Present once the slice is verified and durable: the bytes of it that had another owner before.
    pub ready: Option<u64>,
    /// The stream is over and much of it never came. The worker waits for `FetchTheRest`, or a new goal.
    pub missed_much: bool,
    /// Much that the stream brought had to make way for trainers that went back. It would take that again.
    pub set_back: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SenderReport {
    pub reaches_a_relay: bool,
    pub problem: Option<String>,
    /// The problem will not pass until somebody acts.
    pub is_blocked: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charge {
    /// This relay's share of the cap.
    pub bits_per_second: Option<u64>,
    /// The release that bytes now count towards.
    pub serial: u64,
    /// The goal's.
    pub epoch: Option<Epoch>,
    pub workers: u32,
    pub relays: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// Everything, including what follows.
    pub link_bytes: u64,
    /// The packets of the stream and of fetches, without any header.
    pub payload_bytes: u64,
    /// Answers to requests for lost frames.
    pub repair_bytes: u64,
    /// Samples that single workers asked for plain.
    pub fetch_bytes: u64,
    /// All that had crossed when the link last turned from one epoch to another that was asked for.
    pub abandoned_bytes: u64,
    /// Bursts that found a worker's queue full.
    pub overflows: u64,
}

impl Tally {
    pub fn plus(self, other: Self) -> Self {
        Self {
            link_bytes: self.link_bytes.saturating_add(other.link_bytes),
            payload_bytes: self.payload_bytes.saturating_add(other.payload_bytes),
            repair_bytes: self.repair_bytes.saturating_add(other.repair_bytes),
            fetch_bytes: self.fetch_bytes.saturating_add(other.fetch_bytes),
            abandoned_bytes: self.abandoned_bytes.saturating_add(other.abandoned_bytes),
            overflows: self.overflows.saturating_add(other.overflows),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FromMaster {
    pub term: Term,
    pub order: Order,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    Alive,
    /// One line with the cause and the remedy. A node that is refused exits.
    Refused(String),
    /// The first order to every node.
    Welcome {
        spec: Box<JobSpec>,
        link: LinkSettings,
    },
    /// To workers and senders.
    Relays(Vec<RelayAddress>),

    /// To a worker.
    Direct(Box<Directive>),
    /// To a worker: the whole stream for this goal has crossed the link.
    StreamOver {
        goal: GoalId,
    },
    WaitingFor(String),

    /// To a sender: forget all earlier work.
    Pursue {
        goal: Goal,
        members: Membership,
        /// Of the release that the goal leads up to.
        serial: u64,
    },
    Map {
        worker: WorkerIx,
        needs: Needs,
    },
    Send {
        segments: Range<u32>,
    },

    /// To a relay.
    Charge(Charge),

    Status(Box<Status>),
    /// To a worker whose name another process claims. Answered by `Present` with the same number.
    RollCall {
        number: u64,
    },
    /// To a worker that missed much of the stream: it will not be sent again.
    FetchTheRest {
        goal: GoalId,
    },

    /// This master runs another job or version, as the line says. The node waits for its own.
    WrongJob(String),
    /// Sent whenever it changes. A master that has sent none has a quorum.
    Standing(Standing),
    /// To a worker. Answered by `Vote`.
    Poll(Poll),
    /// To a worker that has restarted: its vote counts again, with any master.
    CaughtUp,
}

/// Names are the bulk of a directive, so those that this link has carried already are left out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Directive {
    pub roster: Option<Roster>,
    /// Serial, epoch, and the members if they are not the roster's.
    pub release: Option<(u64, Epoch, Option<Membership>)>,
    pub goal: Option<Goal>,
}

impl Message for ToMaster {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend(version::NODES.header());
        write_named(self, out);
    }

    fn read(body: &[u8]) -> Result<(Self, &[u8]), DecodeError> {
        read_named(version::NODES.strip_header(body)?)
    }
}

impl Message for FromMaster {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend(version::NODES.header());
        write_named(self, out);
    }

    fn read(body: &[u8]) -> Result<(Self, &[u8]), DecodeError> {
        read_named(version::NODES.strip_header(body)?)
    }
}
