//! What the master tells operators. Field names are those of `reshuffle status --json`.

use std::time::Duration;

use reshuffle_agreement::{LaunchId, RunId, Term};
use reshuffle_plan::{Checkpoint, Epoch, JobId, JobSpec, Membership};
use serde::{Deserialize, Serialize};

use crate::{
    claim::LaunchClaim,
    frame::Incarnation,
    record::JobName,
    shared_link::{LinkSettings, Tally},
};

/// Begins a node's problem if that is the network's.
pub const OUT_OF_REACH: &str = "cannot reach";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The name in the record or, while there is no record, the master's `--job`.
    pub job: Option<JobName>,
    /// The last epoch released.
    pub epoch: Option<Epoch>,
    /// Present if only the rest of that epoch after this checkpoint was released.
    pub checkpoint: Option<Checkpoint>,
    pub term: Term,
    /// The last launch by `reshuffle run` that has taken effect, or zero.
    #[serde(default)]
    pub launch: LaunchId,
    /// The incarnation of the master's process that says this, which has posted it in its folder. Absent when none
    /// is running.
    #[serde(default)]
    pub master_incarnation: Option<Incarnation>,
    /// Tells this run of the job from others with the same settings. Absent while the master knows of no record.
    pub run: Option<RunId>,
    /// The addresses that workers list, if those are several.
    #[serde(default)]
    pub masters: Vec<String>,
    /// The master that says this keeps the record in etcd.
    #[serde(default)]
    pub has_etcd: bool,
    /// The master that says this has committed the latest record, and hears a quorum.
    pub leads: bool,
    /// The membership of epochs not yet released.
    pub members: Membership,
    /// Neither the members nor the settings have changed since the job was founded.
    #[serde(default)]
    pub is_as_founded: bool,
    /// The membership of the last epoch released.
    pub released_members: Option<Membership>,
    /// Former members that were removed for their silence, and not by an operator.
    #[serde(default)]
    pub evicted: Vec<String>,
    pub epochs: Vec<EpochFigures>,
    /// The waits that no entry of `epochs` has yet.
    #[serde(default)]
    pub open_waits: Waits,
    /// Absent when no master is running.
    pub next: Option<NextEpoch>,
    /// Members that are holding the others up.
    pub stragglers: Vec<String>,
    /// The member that has held up most of the latest epochs, if one has.
    #[serde(default)]
    pub persistent_straggler: Option<PersistentStraggler>,
    pub workers: Vec<WorkerStatus>,
    pub nodes: Vec<NodeStatus>,
    pub events: Vec<JobEvent>,
    /// Absent while the master has neither a record nor a manifest.
    pub spec: Option<JobSpec>,
    pub link: LinkSettings,
    pub corpus: CorpusPaths,
    /// Why the master cannot look for takedowns, and whether the job still goes on without.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unread_takedowns: Option<String>,
    /// The `--manifest` that the record has. The master may have been given another.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub home: Option<String>,
    /// The paths through which links at `home` have led, the latest last.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub trail: Vec<String>,
    /// Only in the answer to an `init`: the master has founded the job while that request waited.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_just_founded: bool,
    /// Only while the master's machine indexes the corpus.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub indexing: Option<Indexing>,
}

/// How long the mean worker's trainers have waited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Waits {
    pub barrier_wait_s: f64,
    pub read_wait_s: f64,
}

impl Waits {
    pub fn plus(self, figures: &EpochFigures) -> Self {
        Self {
            barrier_wait_s: self.barrier_wait_s + figures.barrier_wait_s,
            read_wait_s: self.read_wait_s + figures.read_wait_s,
        }
    }
}

impl Status {
    /// In the epochs on record, and since.
    pub fn waits(&self) -> Waits {
        self.epochs.iter().fold(self.open_waits, Waits::plus)
    }

    /// Numbers its epochs as trainers do, from the job's `--epoch-offset` on.
    pub fn in_trainers_epochs(mut self) -> Self {
        let offset = self.spec.as_ref().map_or(0, JobSpec::epoch_offset);
        let asked = self.workers.iter_mut().map(|worker| &mut worker.asking);
        for epoch in asked.chain(self.next.iter_mut().map(|next| &mut next.epoch)).chain([&mut self.epoch]) {
            *epoch = epoch.and_then(|epoch| epoch.checked_sub(offset));
        }
        self.epochs.retain(|figures| figures.epoch >= offset);
        self.epochs.iter_mut().for_each(|figures| figures.epoch -= offset);
        self
    }

    pub fn live_workers(&self) -> usize {
        self.workers.iter().filter(|worker| worker.presence == Presence::Live).count()
    }

    /// As [`with_run`], in all its advice.
    pub fn with_run(mut self, run: &str) -> Self {
        if let Some(next) = &mut self.next {
            next.waiting_for = with_run(&next.waiting_for, run);
            next.blocked = next.blocked.as_deref().map(|line| with_run(line, run));
        }
        self
    }
}

/// How far a process has come with indexing or staging a corpus.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Indexing {
    /// "waiting", "listing", "hashing", "writing" or "staging". The counts are those of this stage.
    pub stage: String,
    pub files: u64,
    /// Zero while the totals are not known.
    pub total_files: u64,
    pub bytes: u64,
    pub total_bytes: u64,
    /// Absent until the stage has lasted long enough to measure it.
    pub bytes_per_second: Option<u64>,
    pub left_s: Option<u64>,
}

/// Makes the command in a master's advice ready to paste. Only its reader knows how it reaches the job.
pub fn with_run(advice: &str, run: &str) -> String {
    let advice = advice.replace("`reshuffle members RUN ", &format!("`reshuffle members {run} "));
    advice.replace("`reshuffle init RUN`", &format!("`reshuffle init {run}`"))
}

/// What a master tells the `reshuffle run` of one worker's machine, which may have only a worker's credentials.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LaunchReport {
    /// Absent while the master has neither a record nor a manifest.
    pub job: Option<JobId>,
    /// The launch that the master was started for, or zero.
    pub launch: LaunchId,
    /// Completes "waiting for ...", until the launch has taken effect and the worker knows that it is a member.
    pub awaited: Option<String>,
    /// The last epoch was released without the worker.
    #[serde(default)]
    pub has_missed_the_epoch: bool,
    /// And one of its members has neither asked for another nor ended.
    #[serde(default)]
    pub are_others_in_it: bool,
    /// The launch has taken effect, and this master leads it.
    #[serde(default)]
    pub leads: bool,
    /// Former members, however they have left.
    #[serde(default)]
    pub outsiders: Vec<String>,
    /// The subset of them that were removed for their silence.
    #[serde(default)]
    pub evicted: Vec<String>,
    /// The worker is silent, though it may be connected.
    #[serde(default)]
    pub is_worker_silent: bool,
    /// The members, present or first, whose machines' `run` has not asked for a while.
    #[serde(default)]
    pub silent: Vec<String>,
    /// The members whose workers this master does not hear, each with the time since it did. Absent if no worker is
    /// connected to it, as with a standby.
    #[serde(default)]
    pub unheard: Option<Vec<(String, Duration)>>,
    /// The workers whose machines say that their commands have ended.
    pub ended: Vec<String>,
    /// How long ago any other worker was last heard, if one is connected.
    pub last_at_work: Option<Duration>,
    /// The worker is heard, and an operator has removed it since its machine joined.
    #[serde(default)]
    pub was_removed: bool,
    /// As [`WorkerStatus::should_leave`], for the worker of the machine that asks.
    #[serde(default)]
    pub should_leave: Option<String>,
    /// A later launch has asked this one to end.
    pub is_replaced: bool,
    /// One has lately asked that, on condition that the job's files are unchanged.
    #[serde(default)]
    pub is_check_wanted: bool,
    /// For a machine that is joining, until its worker is heard: the job's settings, if it has added or dropped samples.
    #[serde(default)]
    pub changed: Option<JobSpec>,
    /// For a machine that is joining: where links at the job's `--manifest` have led.
    #[serde(default)]
    pub trail: Vec<String>,
    /// The job's claim in etcd, as this master read it when it last renewed its lease.
    pub claim: Option<LaunchClaim>,
}

/// Where the master found the corpus and its manifest, and the settings that select its samples.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CorpusPaths {
    pub location: String,
    pub manifest: String,
    /// `--format` and `--exclude`, as they would be typed.
    pub selection: String,
    /// `--view`. Empty if the job is on the whole corpus.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub view: String,
    /// The `--manifest` that the user gave, beside which changes of the corpus are kept. Empty if there is none.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub pinned: String,
    /// The name under which etcd keeps the job, and so those changes too. Empty if there is none.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub etcd_name: String,
    /// If the job has had an addition, how many samples it began with. Only a sender that lacks the manifest is told.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub samples_before_additions: Option<u64>,
}

impl CorpusPaths {
    /// Whether the job is known to have other settings. A sender does not wait for a corpus with those.
    pub fn contradicts(&self, selection: &str) -> bool {
        !self.selection.is_empty() && self.selection != selection
    }
}

/// From the release before to this epoch's own. After an early start, either end is when the slices were whole.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EpochFigures {
    pub serial: u64,
    pub epoch: Epoch,
    /// The release was only the rest of the epoch, after a checkpoint.
    #[serde(default)]
    pub is_rest: bool,
    pub workers: u32,
    /// [`Membership::digest`] of those. Absent up to 0.3.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub members_digest: Option<u64>,
    /// All that went towards the workers, control included.
    pub link_bytes: u64,
    pub payload_bytes: u64,
    /// Lost frames made good, and samples sent again plain to single workers.
    pub repair_bytes: u64,
    /// The part of `repair_bytes` that was whole samples.
    pub fetch_bytes: u64,
    /// The part of `link_bytes` that went on fetching another epoch early, before this one was asked for.
    #[serde(default)]
    pub abandoned_bytes: u64,
    pub control_bytes: u64,
    pub overflows: u64,
    /// The samples that changed owner.
    pub uncoded_bytes: u64,
    /// The samples that workers received from each other, with their labels. None of it is in `link_bytes`.
    #[serde(default)]
    pub peer_bytes: u64,
    pub period_s: f64,
    /// From the last trainer's request.
    pub wait_s: f64,
    /// From each worker's own request, so with the wait for slower trainers. The mean over the workers.
    #[serde(default)]
    pub barrier_wait_s: f64,
    /// How long a worker's trainers waited for samples of the release before: the mean, and the longest.
    #[serde(default)]
    pub read_wait_s: f64,
    #[serde(default)]
    pub worst_read_wait_s: f64,
    /// The member that alone added the most to `wait_s`, if that was half a second or more.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub held_up_by: Option<Holdup>,
    pub released_unix_s: f64,
    /// After an early start: how much of the period came after the release.
    #[serde(default)]
    pub filling_s: f64,
    /// After an early start whose stream was cut short: the share of the slices that had not come.
    #[serde(default)]
    pub missing_share: f64,
}

/// The time for which all trainers waited, and only this worker was in the way.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Holdup {
    pub worker: String,
    pub seconds: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PersistentStraggler {
    pub worker: String,
    /// How many it has held up, of so many latest epochs.
    pub epochs: usize,
    pub of_epochs: usize,
    /// By how much in all, and what share of those latest epochs' time that is.
    pub lost_s: f64,
    pub share: f64,
}

impl EpochFigures {
    /// Absent if workers passed samples on, since those bytes were only sent another way.
    pub fn gain(&self) -> Option<f64> {
        (self.peer_bytes == 0).then(|| self.uncoded_bytes as f64 / self.link_bytes.max(1) as f64)
    }

    /// Takes the relays' totals, on top of `control_bytes`.
    pub fn set_tally(&mut self, tally: Tally) {
        self.link_bytes = tally.link_bytes.saturating_add(self.control_bytes);
        self.payload_bytes = tally.payload_bytes;
        self.repair_bytes = tally.repair_bytes.saturating_add(tally.fetch_bytes);
        self.fetch_bytes = tally.fetch_bytes;
        self.abandoned_bytes = tally.abandoned_bytes;
        self.overflows = tally.overflows;
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NextEpoch {
    /// Absent until a trainer has asked for the first one.
    pub epoch: Option<Epoch>,
    /// The share of the stream that has crossed the link.
    pub sent: f64,
    /// With those of the stream after it, if the link has run on. The release leaves those to their own epoch.
    pub link_bytes: u64,
    /// Only for this process's own metrics.
    #[serde(skip)]
    pub inherited: Option<Inherited>,
    pub elapsed_s: f64,
    /// While the disks fill: the bytes that have lately come each second, over the link and from peers.
    #[serde(default)]
    pub bytes_per_second: Option<u64>,
    /// How long the rest would take at that pace.
    #[serde(default)]
    pub left_s: Option<u64>,
    pub waiting_for: String,
    /// Why the job cannot go on until somebody acts, and what they can do.
    pub blocked: Option<String>,
}

/// The bytes that had crossed the link when a master took over, towards the release with this serial.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Inherited {
    pub serial: u64,
    pub link_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorkerStatus {
    pub name: String,
    pub member: bool,
    pub presence: Presence,
    pub asking: Option<Epoch>,
    /// A trainer waits, perhaps for an epoch that it is not counted as `asking` for: under other members, say.
    #[serde(default)]
    pub has_waiting_trainer: bool,
    /// How long its trainers have waited for that epoch so far.
    #[serde(default)]
    pub barrier_wait_s: f64,
    /// How long they have waited for samples since the last release.
    #[serde(default)]
    pub read_wait_s: f64,
    /// Absent until its trainers have read the released slice for a second.
    #[serde(default)]
    pub reading: Option<crate::control::Reading>,
    /// The worker holds its slice of the next epoch, verified and durable.
    pub ready: bool,
    pub held_samples: u32,
    pub slice_samples: u32,
    pub disk_used_bytes: u64,
    /// How often it has decoded, written, checked or synced samples. While this rises, it is getting on.
    #[serde(default)]
    pub disk_tasks: u64,
    pub damaged_samples: u64,
    pub problem: Option<String>,
    /// Why its machine should leave the job: it has long been broken, the others wait for it, and could do without it.
    #[serde(default)]
    pub should_leave: Option<String>,
    /// Why multicast does not reach it, so that it is served by unicast.
    pub unicast_cause: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub role: String,
    pub name: String,
    pub presence: Presence,
    pub problem: Option<String>,
    #[serde(default)]
    pub store: StoreTraffic,
}

/// What a sender has read from an object store or a web server since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoreTraffic {
    pub bytes: u64,
    pub requests: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Presence {
    Live,
    /// Connected, but not heard from lately: paused, cut off or very busy.
    Silent,
    Absent,
}

/// A fault or a change of membership.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobEvent {
    pub unix_s: f64,
    /// The serial of the release that followed it.
    pub serial: u64,
    #[serde(default)]
    pub kind: EventKind,
    pub text: String,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum EventKind {
    #[default]
    Fault,
    Recovery,
    Membership,
}
