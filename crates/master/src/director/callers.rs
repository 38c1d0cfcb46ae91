//! What the master knows of each node.

use std::{ops::Range, sync::Arc, time::Duration};

use reshuffle_node::{
    LinkId, Time,
    machine::ms,
    needs_pages::{NeedsQueue, PartialNeeds},
};
use reshuffle_plan::{Checkpoint, DiskLimit, Needs, WorkerIx};
use reshuffle_wire::{
    ballot::Standing,
    cadence::Cadence,
    control::{
        BallotNumber, Course, GoalId, GoalProgress, RelayAddress, RelayAssignment, SenderReport, Term,
        WorkerInfo, WorkerReport,
    },
    frame::Incarnation,
    status::Presence,
};

/// Five missed heartbeats of a sender or a relay.
pub const SILENT_AFTER: Duration = ms(1000);
/// After a silence, the messages that had queued up meanwhile are read within this.
const BACKLOG_TAKES: Duration = ms(400);
/// Giving up on a sender or a relay wastes some bytes, so they are given longer.
pub const NODE_GONE_AFTER: Duration = ms(3000);

/// Who is at the other end of a link.
pub enum Caller {
    Worker(String),
    /// A sender or a relay.
    Node,
    /// Claims the name of a worker that is still connected.
    Challenger,
}

/// A worker that has said hello, and has no slot yet.
pub struct Applicant {
    pub name: String,
    pub incarnation: Incarnation,
    pub info: WorkerInfo,
    pub heard_at: Time,
}

/// One for every member, and for every other worker that is connected.
pub struct WorkerSlot {
    /// The worker's place in the roster, if it is a member.
    pub index: Option<WorkerIx>,
    pub link: Option<LinkId>,
    /// The incarnation of the process last seen under this name.
    pub incarnation: Option<Incarnation>,
    pub folder_secret: Option<u64>,
    /// The secret of the folder before, and until when that may take the name back. Nothing is released until then.
    pub kept_for: Option<(u64, Time)>,
    pub disk: DiskLimit,
    pub store_identity: Option<u64>,
    /// The serial of the last release before it came back with another disk.
    pub lost_its_disk_in: Option<u64>,
    pub heard_at: Time,
    /// Until then its last report may be an old one from before a silence, with later ones queued behind it.
    pub backlog_until: Option<Time>,
    pub noted_silent: bool,
    /// Until then the name counts as claimed by a second process, which keeps trying.
    pub contested_until: Time,
    /// How much of the time since it was heard counts towards its eviction.
    pub silence: Duration,
    /// When that count last began anew.
    pub silent_since: Time,
    /// For how long in its present breakdown the others have waited, and could have done without it.
    pub in_the_way_for: Duration,
    /// Whether they do now.
    pub is_in_the_way: bool,
    /// As [`WorkerInfo::was_turned_away`].
    pub was_turned_away: bool,
    /// As of its last hello.
    pub course: Option<Course>,
    /// The worker has the samples that an earlier job left.
    pub is_heir: bool,
    /// These last no longer than the link. So nothing is ever coded against a disk but on the word
    /// of the process that has it open, which has hashed what it reports.
    pub report: Option<WorkerReport>,
    pub needs: Option<Arc<Needs>>,
    /// The last that its trainers asked to resume from.
    pub checkpoint: Option<Checkpoint>,
    pub told: Told,
    /// The worker has been heard since all members asked for the coming release.
    pub has_confirmed: bool,
    pub asked_at: Time,
}

/// What a link has carried so far.
#[derive(Default)]
pub struct Told {
    /// The last goal that the worker has been ready for, with the bytes that it gave.
    pub was_ready: Option<(GoalId, u64)>,
    /// When the node said hello.
    pub hello_at: Time,
    pub welcome: bool,
    /// The last other process to claim the worker's name, until the worker has shown that it outlived that claim.
    pub unanswered_challenge: Option<LinkId>,
    pub standing: Option<Box<Standing>>,
    pub cadence: Cadence,
    pub relays: Vec<RelayAddress>,
    /// The number of the first change of a worker's address that it has not carried.
    pub addresses: u64,
    pub directive: Option<DirectiveKey>,
    pub stream_over: Option<GoalId>,
    pub fetch_the_rest: Option<GoalId>,
    pub run_on: Option<GoalId>,
    /// The last segments that the worker was told have crossed the link.
    pub crossed: Range<u32>,
    pub assignment: Option<RelayAssignment>,
    pub waiting_for: String,
    pub copy_ahead: bool,
    pub holders: bool,
    /// To a sender: the needs for its goal that are still to go.
    pub unsent_needs: NeedsQueue<WorkerIx>,
    /// From a worker.
    pub partial_needs: PartialNeeds,
    /// When a worker is next shown that the master lives.
    pub heartbeat_at: Time,
}

/// A node is sent a new directive whenever one of these changes.
#[derive(Clone, Copy, PartialEq)]
pub struct DirectiveKey {
    pub record: Option<BallotNumber>,
    /// The serial of its release.
    pub serial: u64,
    pub goal: Option<GoalId>,
}

/// What a node's hello has said.
#[derive(Clone, Copy)]
pub struct NodeHello {
    pub term_seen: Term,
    /// The digest of a sender's corpus.
    pub corpus: Option<[u8; 32]>,
}

pub struct Node {
    pub name: String,
    pub incarnation: Incarnation,
    pub kind: NodeKind,
    pub hello: NodeHello,
    pub heard_at: Time,
    pub told: Told,
}

pub enum NodeKind {
    Sender(SenderReport),
    Relay { address: String },
}

impl NodeKind {
    /// Where workers dial it for the stream, if that is its part under this transport.
    pub fn address_for_workers(&self, uses_relays: bool) -> Option<&String> {
        match self {
            Self::Sender(report) => report.address.as_ref().filter(|_| !uses_relays),
            Self::Relay { address } => Some(address).filter(|_| uses_relays),
        }
    }

    pub fn report(&self) -> Option<&SenderReport> {
        if let Self::Sender(report) = self { Some(report) } else { None }
    }

    pub fn role(&self) -> &'static str {
        match self {
            Self::Sender(_) => "sender",
            Self::Relay { .. } => "relay",
        }
    }
}

impl WorkerSlot {
    pub fn new(now: Time) -> Self {
        Self {
            index: None,
            link: None,
            incarnation: None,
            folder_secret: None,
            kept_for: None,
            disk: DiskLimit::default(),
            store_identity: None,
            lost_its_disk_in: None,
            heard_at: now,
            backlog_until: None,
            noted_silent: false,
            contested_until: Time::ZERO,
            silence: Duration::ZERO,
            silent_since: now,
            in_the_way_for: Duration::ZERO,
            is_in_the_way: false,
            was_turned_away: false,
            course: None,
            is_heir: false,
            report: None,
            needs: None,
            checkpoint: None,
            told: Told::default(),
            has_confirmed: false,
            asked_at: now,
        }
    }

    pub fn presence(&self, now: Time) -> Presence {
        match self.link {
            None => Presence::Absent,
            Some(_) if now >= self.heard_at + self.told.cadence.silent_after() => Presence::Silent,
            Some(_) => Presence::Live,
        }
    }

    pub fn is_live(&self, now: Time) -> bool {
        self.presence(now) == Presence::Live
    }

    /// Whether it has been silent for too long to be merely slow.
    pub fn is_gone(&self, now: Time) -> bool {
        now >= self.heard_at + NODE_GONE_AFTER.max(self.told.cadence.silent_after())
    }

    /// No time before now counts towards its eviction, not even what this master has yet to count.
    pub fn forgive_silence(&mut self, now: Time) {
        (self.silence, self.silent_since) = (Duration::ZERO, now);
    }

    /// The worker or this master has been away. A wait that has begun is not prolonged, so it ends however slow they are.
    pub fn expect_backlog(&mut self, now: Time) {
        self.backlog_until.get_or_insert(now + BACKLOG_TAKES);
    }

    /// Whether its last report is how things stand.
    pub fn is_up_to_date(&self, now: Time) -> bool {
        self.is_live(now) && self.backlog_until.is_none()
    }

    pub fn progress(&self, goal: GoalId) -> Option<GoalProgress> {
        self.report.as_ref()?.progress.filter(|progress| progress.goal == goal)
    }

    pub fn is_ready(&self, goal: GoalId) -> bool {
        self.progress(goal).is_some_and(|progress| progress.ready.is_some())
    }
}

impl Told {
    pub fn nothing(hello_at: Time) -> Self {
        Self { hello_at, ..Self::default() }
    }

    pub fn has_goal(&self, goal: GoalId) -> bool {
        self.directive.is_some_and(|told| told.goal == Some(goal))
    }
}
