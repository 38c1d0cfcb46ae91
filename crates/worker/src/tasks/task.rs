//! Every kind of task, how each ends, and the pool that runs them.

use std::{collections::VecDeque, io, sync::Arc};

use bytes::Bytes;
use reshuffle_node::LinkId;
use reshuffle_store::{
    Disk, Header, OpenError,
    tasks::{CheckTask, Checked, GrowTask, Grown, ShrinkTask, Shrunk, SyncTask, Synced, WriteTask, Written},
};
use reshuffle_wire::local::LeaseNote;

use super::{
    decode::{DecodeTask, Decoded},
    foresight::{ForeseeTask, Foreseen},
    holders::HoldersTask,
    list::{ListTask, Listed},
    plan::{PlanOutcome, PlanTask, Planner},
    preview::{Preview, PreviewTask},
    serve::{ServeTask, Served},
    whole_cache::{OpenTask, TurnTask},
};
use crate::{cache::SampleCache, config::WriteLease};

/// See [`DiskPool::width`].
pub const MOST_WIDTH: usize = 8;
pub const MOST_SWEEP_READS: usize = 4;
pub const MOST_SERVES: usize = 4;

/// Runs tasks without blocking the caller, in any order, and has the worker polled when one ends.
pub trait DiskPool {
    fn submit(&mut self, task: Task);

    fn finished(&mut self) -> Option<Done>;

    /// How many decodes are worth running at once on this machine, and how many checks.
    fn width(&self) -> usize {
        MOST_WIDTH
    }

    /// Absent if the threads that read from peers leave all writing to tasks.
    fn lane_disk(&self) -> Option<&LaneDisk> {
        None
    }
}

/// The tasks' disk, for the threads that read from peers.
#[derive(Clone)]
pub struct LaneDisk {
    pub disk: Arc<dyn Disk>,
    /// Shorter samples are left to the write task, which joins many of them.
    pub least_sample_bytes: u64,
}

pub enum Task {
    Open(Box<OpenTask>),
    Turn(Box<TurnTask>),
    Plan(Box<PlanTask>),
    Recall(Box<PlanTask>),
    Preview(Box<PreviewTask>),
    Foresee(Box<ForeseeTask>),
    FindHolders(Box<HoldersTask>),
    Decode(DecodeTask),
    Write(WriteTask),
    Sync(SyncTask),
    Grow(GrowTask),
    Shrink(ShrinkTask),
    Check(Priority, CheckTask),
    List(ListTask),
    /// One or more requests of one caller.
    Serve(Vec<ServeTask>),
    SaveRecord(Header),
    WriteLease(WriteLease, LeaseNote),
}

/// How a [`Task`] ended.
pub enum Done {
    Open(Box<Result<SampleCache, OpenError>>),
    Turn(Box<TurnTask>),
    Plan(Box<PlanOutcome>),
    Recall(Box<Planner>),
    Preview(Box<Preview>),
    Foresee(Box<Foreseen>),
    FindHolders(Box<HoldersTask>),
    Cache(CacheDone),
    List(Listed),
    Serve(Served),
    SaveRecord(io::Result<()>),
    /// Absent if the file is as it was.
    WriteLease(Option<LeaseNote>),
}

/// The outcomes that concern only the cache.
pub enum CacheDone {
    Decode(Decoded),
    Write(Written),
    Sync(Synced),
    Grow(Grown),
    Shrink(Shrunk),
    Check(Priority, Checked),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Somebody waits for it.
    Urgent,
    Background {
        number: u64,
    },
}

impl Task {
    pub const MOST_AT_ONCE: usize = 2 * MOST_WIDTH + MOST_SERVES + 4 * (1 + MOST_SWEEP_READS) + 8;

    /// Whether it makes tables of all the samples of a slice.
    pub fn makes_long_tables(&self) -> bool {
        matches!(self, Self::Open(_) | Self::Turn(_) | Self::Plan(_) | Self::Preview(_) | Self::Foresee(_))
    }

    /// As [`Self::run`], for a thread that can `send` a message on a link. That spares the loop an answer to a peer.
    pub fn run_and_send(self, disk: &dyn Disk, send: impl Fn(LinkId, [Bytes; 2])) -> Done {
        let Self::Serve(tasks) = self else { return self.run(disk) };
        Done::Serve(ServeTask::run_all(tasks, disk, |link, message| {
            send(link, message);
            None
        }))
    }

    /// Blocks.
    pub fn run(self, disk: &dyn Disk) -> Done {
        match self {
            Self::Open(task) => Done::Open(Box::new(task.run(disk))),
            Self::Turn(task) => Done::Turn(task.run()),
            Self::Plan(task) => Done::Plan(Box::new(task.run())),
            Self::Recall(task) => Done::Recall(Box::new(task.recall())),
            Self::Preview(task) => Done::Preview(Box::new(task.run())),
            Self::Foresee(task) => Done::Foresee(Box::new(task.run())),
            Self::FindHolders(task) => Done::FindHolders(task.run()),
            Self::Decode(task) => Done::Cache(CacheDone::Decode(task.run(disk))),
            Self::Write(task) => Done::Cache(CacheDone::Write(task.run(disk))),
            Self::Sync(task) => Done::Cache(CacheDone::Sync(task.run(disk))),
            Self::Grow(task) => Done::Cache(CacheDone::Grow(task.run(disk))),
            Self::Shrink(task) => Done::Cache(CacheDone::Shrink(task.run(disk))),
            Self::Check(priority, task) => Done::Cache(CacheDone::Check(priority, task.run(disk))),
            Self::List(task) => Done::List(task.run(disk)),
            Self::Serve(tasks) => Done::Serve(ServeTask::run_all(tasks, disk, |_, message| Some(message))),
            Self::SaveRecord(header) => Done::SaveRecord(header.write(disk)),
            Self::WriteLease(write, lease) => Done::WriteLease(write(lease.clone()).then_some(lease)),
        }
    }
}

/// Runs each task as it is submitted, for tests and fuzzers. The worker sees the outcome at its next poll.
pub struct InlinePool<D> {
    disk: D,
    finished: VecDeque<Done>,
}

impl<D: Disk> InlinePool<D> {
    pub fn new(disk: D) -> Self {
        Self { disk, finished: VecDeque::new() }
    }
}

impl<D: Disk> DiskPool for InlinePool<D> {
    fn submit(&mut self, task: Task) {
        self.finished.push_back(task.run(&self.disk));
    }

    fn finished(&mut self) -> Option<Done> {
        self.finished.pop_front()
    }
}
