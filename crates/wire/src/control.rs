//! The messages to and from the master. Both sides send state, not changes of state, so a link
//! that breaks and is made again needs no memory of the old one.
//!
//! Fields travel under their names, and a reader skips those that it does not know. So to add one, make it an
//! `Option` or mark it `#[serde(default)]`, and nodes with and without it still work together. Renaming or
//! removing a field, adding a variant, or adding a field that a reader must not miss needs a new
//! [version](crate::version::NODES).

use std::{ops::Range, sync::Arc, time::Duration};

use reshuffle_agreement::newtype;
pub use reshuffle_agreement::{BallotNumber, Generation, LaunchId, MasterId, RunId, Seal, Term};
use reshuffle_plan::{
    Checkpoint, CheckpointId, DiskLimit, Epoch, JobSpec, Leg, Membership, Needs, Pace, Portion, Route,
    Stream, WorkerIx,
};
use serde::{Deserialize, Serialize};

use crate::{
    ballot::{FromHolder, LedgerReport, Standing, ToHolder},
    bounds,
    erasure::ErasureReport,
    file_order::{FileOrderOffer, LineUpId},
    frame::Incarnation,
    message::{DecodeError, Message, read_control, write_control},
    patch::Patch,
    record::{HolderSummary, JobName, RecordLabel},
    status::{CorpusPaths, LaunchReport, Status},
};
pub use crate::{
    job_state::{Course, EffectiveLaunch, JobState, JoiningId, Release},
    roster::Roster,
    shared_link::{LinkSettings, Loss, Tally, TransportKind},
};

/// How long a master tries to have a change of membership confirmed, before it answers that it has not.
pub const CONFIRM_WITHIN: Duration = Duration::from_secs(10);

newtype! {
    /// Numbers a master's goals, so that a report on an old goal is never taken for the present one.
    GoalId(u64)
}

/// The epoch that the link is working towards, for the roster's members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Goal {
    pub id: GoalId,
    pub epoch: Epoch,
    pub stream: Stream,
    #[serde(default, skip_serializing_if = "Leg::is_first")]
    pub leg: Leg,
    /// How long trainers have lately taken, against the link.
    #[serde(default, skip_serializing_if = "Pace::is_default")]
    pub pace: Pace,
    /// A member [is starved](WorkerReport::is_starved), so on a full file system the coming slice must make way
    /// too. Such a goal is never released.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub yields_room: bool,
    /// If present, and the job has no rounds, the stream is plain. It goes in reading order, unless it goes `by_files`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub early_start: Option<EarlyStart>,
    /// With readers, where the rest of an epoch begins, and so that order.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_step: Option<u32>,
    /// If present, the stream goes in file order, and its segments are those of this line-up.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub by_files: Option<LineUpId>,
}

/// How far an early start has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EarlyStart {
    /// Some trainers have asked for one.
    Asked,
    /// The goal's epoch has been released, and trainers read it while it arrives.
    Released,
}

impl Goal {
    /// Whether its stream exists. No step leads to the start of epoch 0, and no honest master names one.
    pub fn is_reachable(&self) -> bool {
        self.epoch > 0 || !self.leg.is_first() || self.stream != Stream::Step
    }

    pub fn route(&self) -> Route {
        Route { stream: self.stream, epoch: self.epoch, leg: self.leg }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayAddress {
    pub address: String,
    pub incarnation: Incarnation,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum EndWhen {
    #[default]
    Now,
    /// The asker lacks the job's manifest, and asks until a master's machine has held the corpus to that.
    IfChecked,
    /// From that machine, which has found no file changed. The asker may have given up meanwhile.
    IfAskedAgain,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "most messages are reports")]
pub enum ToMaster {
    /// The first message of every node.
    Hello {
        /// From `--job`, the node's folder or its first master.
        job: Option<JobName>,
        term_seen: Term,
        name: String,
        incarnation: Incarnation,
        role: Box<RoleInfo>,
    },
    /// A worker's heartbeat.
    Worker(WorkerReport),
    /// How a worker's disk departs from the layout. It counts only what is durable.
    Needs { goal: GoalId, needs: Needs },
    /// Needs that are too long for one message. Each page but the last is answered by `NextPage`.
    NeedsPage { goal: GoalId, page: NeedsPage },
    /// A sender's answer to a `NeedsPage`.
    NextPage,
    /// A sender's heartbeat.
    Sender(SenderReport),
    /// From a sender: these segments have crossed the link.
    Sent { goal: GoalId, segments: Range<u32> },
    /// A relay's heartbeat: its running totals, by the serial of the release that they lead up to.
    Tallies([(u64, Tally); 2]),
    /// From an operator. Answered by `Status`.
    AskStatus,
    /// From an operator. Answered by `Status` once the change is committed, or else by `Unconfirmed`, `Refused` or
    /// `Overtaken`. It holds only for the roster's [last request](Roster::last_request) as of the `Status` before it on
    /// that link. So one that a network has delayed cannot undo a later one.
    ChangeMembers {
        add: Vec<String>,
        remove: Vec<String>,
        /// The operator's word that the workers and masters that cannot be heard are stopped.
        #[serde(default)]
        force: bool,
    },
    /// From an operator. Answered as `ChangeMembers` is, but never by `Overtaken`.
    ChangeCorpus(Box<(crate::record::MeantJob, reshuffle_plan::grid::CorpusChange)>),
    /// From a worker that is about to hand over a slice. Answered by `RecordIsLatest` with the same number.
    CheckRecord { number: u64 },
    /// A worker's answer to `Ping`.
    Pong { number: u64 },
    /// From one of several relays, whenever it changes.
    RelayLoad(RelayLoad),
    /// A worker's answer to a `Ballot`.
    Vote(FromHolder),
    /// From a node that looks for a better master. Answered by `Standing`.
    AskStanding,
    /// From a sender that cannot make the job's manifest, and why not. Answered by `OtherCorpus`, or by `Alive` if the
    /// master knows of no job.
    AskCorpus { job: Option<JobName>, name: String, selection: String, problem: String },
    /// From another master, again and again, with its job's name and the latest record that it knows.
    /// Answered by `Ledger`.
    AskLedger {
        job: Option<JobName>,
        record: Option<Box<RecordLabel>>,
        /// The masters' addresses as its workers list them. Empty unless it leads.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        listed_at_leader: Vec<String>,
    },
    /// From another master, for this one's ledger. Answered by `Vote`.
    Ballot(ToHolder),
    /// From an operator: found the job that the master is named for, or give that name to an unnamed one.
    /// Answered as `ChangeMembers` is. It changes nothing in a job that has the name already.
    Init,
    /// From the `reshuffle run` of this worker's machine. Answered by `Launch`.
    AskLaunch {
        launch: LaunchId,
        worker: String,
        /// Present if the machine came after the launch had begun.
        joining: Option<JoiningId>,
        /// The machine's command has ended.
        has_ended: bool,
        /// Only the launch's head is told which members are unheard, since that list can be long.
        #[serde(default)]
        is_head: bool,
    },
    /// From the `reshuffle run` of a launch that is to replace this one. Answered by `Alive`.
    EndLaunch {
        launch: LaunchId,
        #[serde(default)]
        when: EndWhen,
    },
    /// From a `reshuffle run`, again and again: other machines have taken the place of the masters at these addresses,
    /// so no ballot waits for their ledgers. Answered by `Alive`.
    ExcuseLedgers { launch: LaunchId, masters: Vec<String> },
    /// A node's last word to a master that it leaves for one of this term.
    Leaving { term: Term },
    /// As `Tallies`, from a sender that workers dial.
    SenderTallies([(u64, Tally); 2]),
    /// From a worker, before the first report on this link that [names it](WorkerReport::resuming).
    Checkpoint(Checkpoint),
    /// From a `reshuffle run`. Adds members as `ChangeMembers` does, but never undoes an operator's removal.
    TakeIn {
        /// Each is added unless the record has that joining already.
        joining: Vec<(String, JoiningId)>,
        /// Each is added if it was evicted.
        returning: Vec<String>,
    },
    /// From a `reshuffle run` that has no place in this launch: its folder's record of an earlier one. Answered by `Alive`
    /// once the job has all drops of that, by `Unconfirmed` until then, and by `Refused` if it cannot take them.
    ShowDrops { launch: LaunchId, record: Box<Patch> },
    /// From a `reshuffle run`. Removes the workers of broken machines as `ChangeMembers` does, but is no operator's request.
    LetGo(Vec<String>),
    /// From a `reshuffle run` with the operator's credentials, again and again: its own folder has a record of the job with
    /// no seal of these credentials, so other folders may have too. Answered by `Alive`.
    VouchForUnsealed { launch: LaunchId },
}

/// Some of one worker's needs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NeedsPage {
    /// How many samples the earlier pages listed. The lists of this one go behind theirs.
    pub first: u64,
    pub needs: Needs,
    pub is_last: bool,
}

/// A node's role, with what the master needs to know of a node in that role.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a hello holds it in a box")]
pub enum RoleInfo {
    Worker(WorkerInfo),
    Sender { corpus: [u8; 32] },
    Relay { address: String },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WorkerInfo {
    pub disk: DiskLimit,
    /// The launch that it was started for, if any.
    pub launch: Option<LaunchId>,
    /// The identity of its store, which only masters are told. Other workers do hear of its incarnation.
    pub folder_secret: u64,
    pub holder: HolderSummary,
    pub course: Course,
    /// The worker's disk has the samples that an earlier job on the same corpus left.
    #[serde(default)]
    pub is_heir: bool,
    /// The addresses in its `--master`.
    pub masters: Vec<String>,
    /// The index of the one that it has dialled.
    pub dialled: u32,
    /// The worker has found its name taken, and has had no part in a release since.
    pub was_turned_away: bool,
}

/// The part of a worker's disk capacity that is its own. It shares the rest with all on that file system.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DataFile {
    pub file_system: u64,
    /// What a worker on an overlay of that file system gives as its own. Other disks of that size give the same.
    pub file_system_of_overlays: u64,
    pub bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WorkerReport {
    /// The release and the roster that `asking` was worked out under.
    pub release_serial: u64,
    pub roster_version: u64,
    /// The epoch that all its local ranks have asked for.
    pub asking: Option<Epoch>,
    /// Present if they ask only for the rest of it. The checkpoint lists the workers, so it is too long to repeat.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resuming: Option<CheckpointId>,
    /// All of them have asked for an early start.
    #[serde(default)]
    pub asks_early: bool,
    /// How long ago the last of them did.
    pub asked_ago: Duration,
    /// The [digest](Membership::digest) of the members that all its waiting trainers name, unless those are the job's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub named_members: Option<u64>,
    /// How long its trainers have waited for samples since that release, or since the worker started.
    #[serde(default)]
    pub read_wait: Duration,
    /// Present once its trainers have told it of reads from the released slice.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reading: Option<Reading>,
    /// A trainer is waiting, and would like to be told for whom.
    pub has_waiting_trainer: bool,
    pub progress: Option<GoalProgress>,
    /// Present once it has told its needs for the stream that the link [runs on](Order::RunOn) into.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub run_on: Option<RunOnProgress>,
    /// Changes when the store is wiped. Zero until the store is open.
    pub store_identity: u64,
    pub disk_used_bytes: u64,
    /// The length of its data file plus what its file system has free, once it has looked, if that keeps count.
    pub disk_capacity_bytes: Option<u64>,
    /// That is absent only because it has yet to look, or its cache is lent to a task.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_capacity_to_come: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub data_file: Option<DataFile>,
    /// How often it has decoded, written, checked or synced samples. While this rises, it is getting on.
    #[serde(default)]
    pub disk_tasks: u64,
    /// The worker has stopped reading the stream until its disk has caught up.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_disk_behind: bool,
    /// While its trainers wait at the barrier: the only peer whose samples it still lacks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub awaited_owner: Option<String>,
    /// Samples that failed their hash since the worker started.
    pub damaged_samples: u64,
    /// Why multicast does not reach it, so that it is served by unicast.
    pub unicast_cause: Option<String>,
    pub problem: Option<String>,
    /// The problem will not pass until somebody acts.
    pub is_blocked: bool,
    /// Present while it can do no work at all. `problem` has the words.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub breakdown: Option<Breakdown>,
    /// The worker's trainers wait for samples of the released slice, and its file system is full.
    #[serde(default)]
    pub is_starved: bool,
    /// With readers: this process has given a trainer a slice.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_handed_out: bool,
    /// Where other workers dial it, if they pass samples on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub address: Option<String>,
    /// What this process has received from them since the release.
    #[serde(default)]
    pub peer_bytes: u64,
    /// What that came to for the release with this serial, since copies go on until the worker hears of it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_peer_bytes: Option<(u64, u64)>,
    /// Present if one is due, and it stands in for a sender that its machine once ran.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub erasure: Option<ErasureReport>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Breakdown {
    pub cause: BreakdownCause,
    /// A trainer waits for a sample of the released slice.
    pub stalls_reads: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BreakdownCause {
    /// The worker's disk fails or hangs.
    Disk,
    /// The worker has long reached none of the senders or relays that the master hears.
    Unreachable,
}

/// How far and how fast a worker's trainers read.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    /// The position after the last that they have read.
    pub position: u32,
    pub slice_samples: u32,
    /// Over the last ten seconds.
    pub samples_per_s: f32,
}

impl WorkerReport {
    /// Whether it has no news, but for figures that drift all the time.
    pub fn repeats(&self, last: &Self) -> bool {
        let &Self { asked_ago, disk_capacity_bytes, disk_tasks, disk_used_bytes, peer_bytes, .. } = last;
        // The master counts a worker's samples only to tell whether it is stuck for want of room.
        let progress = self.progress.map(|it| match last.progress {
            Some(GoalProgress { held_samples, .. }) if !it.awaits_room && !it.is_cramped => {
                GoalProgress { held_samples, ..it }
            }
            _ => it,
        });
        *last
            == Self {
                asked_ago,
                disk_capacity_bytes,
                disk_tasks,
                disk_used_bytes,
                is_disk_behind: last.is_disk_behind,
                awaited_owner: last.awaited_owner.clone(),
                peer_bytes,
                progress,
                reading: last.reading,
                ..self.clone()
            }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GoalProgress {
    pub goal: GoalId,
    /// The worker has room for the segments before this one.
    pub segment_limit: u32,
    pub held_samples: u32,
    pub slice_samples: u32,
    /// Present once the slice is verified and durable: the bytes of it that had another owner before.
    pub ready: Option<u64>,
    /// The stream is over and much of it never came. The worker waits for `FetchTheRest`, or a new goal.
    pub missed_much: bool,
    /// Much that the stream brought had to make way for trainers that went back. It would take that again.
    pub set_back: bool,
    /// In an exchange: nothing is on its way, and there is no room to ask for more.
    #[serde(default)]
    pub awaits_room: bool,
    /// In an exchange: it has so little room, with all that is on its way, that it takes a sync for every few samples.
    #[serde(default)]
    pub is_cramped: bool,
    /// Of a stream in reading order: the segment that a read waits for, or that trainers will read first.
    #[serde(default)]
    pub awaited_segment: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunOnProgress {
    /// The id of the next stream.
    pub goal: GoalId,
    /// The worker has room for the segments before this one, or will have once it has taken in the goal's stream.
    pub segment_limit: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SenderReport {
    /// Or, where no relay runs, is ready to send.
    pub reaches_a_relay: bool,
    /// Where workers dial it, if no relay runs.
    pub address: Option<String>,
    /// Under multicast, it has lately sent as fast as its part of the cap allows.
    #[serde(default)]
    pub uses_its_rate: bool,
    /// The bytes of all streams that it has sent since it started.
    #[serde(default)]
    pub stream_bytes: u64,
    /// How many segments' worth has crossed the link, of those that it has yet to report as `Sent`.
    #[serde(default)]
    pub unreported_segments: f64,
    pub problem: Option<String>,
    /// The problem will not pass until somebody acts.
    pub is_blocked: bool,
    /// Only some of its reads fail for now, so it can do its work if it may skip those.
    #[serde(default)]
    pub reads_on: bool,
    /// The sender's stream waits for a plan, and has nothing else under way. To take its segments back would waste
    /// no read.
    #[serde(default)]
    pub waits_for_a_plan: bool,
    /// The sender's stream has reads under way and nothing to send, so it is not the link that holds it up.
    #[serde(default)]
    pub waits_for_reads: bool,
    /// Under peers: the bytes that workers have acknowledged since it started.
    #[serde(default)]
    pub delivered_bytes: u64,
    #[serde(default)]
    pub store: crate::status::StoreTraffic,
    /// For how many of its milliseconds some read of the store was under way.
    #[serde(default)]
    pub store_busy_ms: u64,
    /// What it may use.
    #[serde(default)]
    pub memory_bytes: Option<u64>,
    /// Present if it can send a stream in file order.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub file_order: Option<Box<FileOrderOffer>>,
    /// Its number among the senders that divide the corpus's files.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub holder: Option<u32>,
    /// The MTU of its datagrams.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mtu: Option<u16>,
    /// Present once it knows that one is due.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub erasure: Option<ErasureReport>,
}

/// What the master tells a relay, or a sender that workers dial.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayAssignment {
    /// This relay's part of the cap.
    pub bits_per_second: Option<u64>,
    /// The release that bytes now count towards.
    pub serial: u64,
    /// The goal's epoch.
    pub epoch: Option<Epoch>,
    /// How many workers and relays to expect.
    pub workers: u32,
    pub relays: u32,
    #[serde(default)]
    pub intake: Intake,
}

/// How much of the stream a relay takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Intake {
    #[default]
    Free,
    /// It is slow, and takes a burst only once it has delivered the last.
    OneByOne,
    /// It is slow, and the others will have ended the stream before it could deliver another burst.
    Closed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayLoad {
    /// It is using its part of the cap.
    pub is_busy: bool,
    /// How long a burst that has crossed takes to reach most of its workers. Absent if none has crossed lately.
    pub lag_ms: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FromMaster {
    pub term: Term,
    pub order: Order,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    /// The master's heartbeat.
    Alive,
    /// One line with the cause and the remedy. A node that is refused exits.
    Refused(String),
    /// The first order to every node. Only a ballot may come before it. Senders get it again when the settings change,
    /// and relays when their [numbering](crate::numbering) does. Only a sender's lists the drops.
    Welcome { job: Option<JobName>, run: RunId, spec: Box<JobSpec>, link: LinkSettings },
    /// To workers and senders: the relays to connect to. Where none runs it lists the senders, to workers.
    Relays(Vec<RelayAddress>),

    /// To a worker.
    Direct(Box<Directive>),
    /// To a worker: the whole stream for this goal has crossed the link.
    StreamOver { goal: GoalId },
    /// To a worker whose trainer is waiting: one line that says for whom.
    WaitingFor(String),

    /// To a sender: forget all earlier work, and plan for this goal.
    StartGoal {
        goal: Goal,
        members: Membership,
        /// The serial of the release that the goal leads up to.
        serial: u64,
    },
    /// To a sender: one worker's needs for the goal.
    WorkerNeeds { worker: WorkerIx, needs: Needs },
    /// To a sender: the same in pages. Each but the last is answered by `NextPage`.
    NeedsPage { worker: WorkerIx, page: NeedsPage },
    /// To a worker: the answer to its `NeedsPage`.
    NextPage,
    /// To a sender: send these segments of the goal's stream. Answered by `Sent`.
    SendSegments {
        segments: Range<u32>,
        /// Reads wait for them, so they go ahead of the sender's other segments.
        #[serde(default)]
        is_urgent: bool,
        /// No sender can read all of the corpus, so it leaves out what it cannot. Workers fetch that from another.
        #[serde(default)]
        skips_unreadable: bool,
    },

    /// To a relay.
    RelayAssignment(RelayAssignment),

    /// To an operator.
    Status(Box<Status>),
    /// To a `reshuffle run`.
    Launch(Box<LaunchReport>),
    /// To a worker whose name another process claims. Answered by `Pong` with the same number.
    Ping { number: u64 },
    /// To a worker: the directives so far have all that was committed before its `CheckRecord` with this number.
    RecordIsLatest { number: u64 },
    /// To a worker that missed much of the stream: it will not be sent again.
    FetchTheRest { goal: GoalId },

    /// This master runs another job or version, as the line says. The node waits for its own.
    WrongJob(String),
    /// Sent after a hello, and when it changes.
    Standing(Standing),
    /// To a worker. Answered by `Vote`.
    Ballot(ToHolder),
    /// To another master.
    Ledger(Box<LedgerReport>),
    /// To another master: the answer to its `Ballot`.
    Vote(FromHolder),

    /// To a worker: the names and addresses of other workers, where those are new to this link.
    Peers(Vec<(String, String)>),
    /// To a worker: the workers that the master no longer hears, each with for how long. That holds until `Peers` names
    /// them again, or the link ends.
    SilentPeers(Vec<(String, Duration)>),
    /// To a worker: the exchange for this goal has stalled for want of room, so what it keeps for others may go.
    StopOwing { goal: GoalId },
    /// To a worker whose trainer waits for one of these segments: they have crossed the link.
    Crossed { goal: GoalId, segments: Range<u32> },
    /// To a worker, with rounds: the stream has paused for its senders, and for nobody's disk, so reads should wait on.
    SendersAreBusy,

    /// To an operator: the change may last or not, for this reason. It can be asked for again.
    Unconfirmed(String),
    /// To an operator: another change of members has come between the status and this one, which must be asked for again.
    Overtaken,
    /// To a worker that is about to be turned away: another process has its name.
    NameIsTaken,
    /// To a sender: as `Refused`, since its manifest has not this digest.
    OtherCorpus {
        corpus: [u8; 32],
        line: String,
        /// Where the job's corpus lies and how it is selected, once an epoch of it has been released.
        #[serde(default)]
        paths: Option<CorpusPaths>,
    },
    /// To a sender: the workers' disks are empty, so any goal will need all of the corpus. Until one comes, it may copy its
    /// share from a store.
    CopyAhead,
    /// To a worker: the stream for `goal` is over, and the step to the epoch after it will not wait for the release.
    /// It has the id `next`, and keeps that once the release makes it the goal.
    RunOn { goal: GoalId, next: GoalId },
    /// To a sender that is a [holder](SenderReport::holder): those that the master hears. Any that it has named on this link
    /// before, and no longer does, have been silent for so long.
    Holders { heard: Vec<u32>, silent_for: std::time::Duration },
}

/// The job's record and goal, as a worker is told them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Directive {
    /// The last committed record, unless this link has carried that already.
    pub record: Option<Arc<Patch>>,
    pub goal: Option<Goal>,
    /// Present if the goal is the rest of its epoch. Senders have no use for it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checkpoint: Option<Checkpoint>,
}

impl Directive {
    /// What the goal is for.
    pub fn coming(&self) -> Option<Portion> {
        Some(Portion { epoch: self.goal?.epoch, checkpoint: self.checkpoint.clone() })
    }
}

impl Message for ToMaster {
    fn write(&self, out: &mut Vec<u8>) {
        write_control(self, out);
    }

    fn read(body: &[u8]) -> Result<(Self, &[u8]), DecodeError> {
        bounds::check(body, read_control(body)?)
    }
}

impl Message for FromMaster {
    fn write(&self, out: &mut Vec<u8>) {
        write_control(self, out);
    }

    fn read(body: &[u8]) -> Result<(Self, &[u8]), DecodeError> {
        read_control(body)
    }
}
