//! Turns segments into batches, beside the event loop.
//!
//! A segment can take seconds to plan, because a scheme may have to replay many epochs first. A sender that was
//! silent for so long would be taken for dead. So the scheme and the map travel to the pool inside a
//! [`PlanTask`], and what the master says meanwhile is kept for the next.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    ops::Range,
};

use reshuffle_plan::{Broadcast, JobSpec, Layout, Membership, Needs, SendingOrder, StorageMap, WorkerIx};
use reshuffle_wire::{control::Goal, relay::AddressBook};

use super::{
    assignment::Assignment,
    batch::{Batch, BatchKind, Item},
    transport::ChunkId,
};

const BATCH_ITEMS: usize = 512;
/// A task begins no further segment once it has made this many batches, or as many as the encoders have.
/// Planning late keeps memory small, and codes against the newest map.
const TASK_BATCHES: usize = 32;

/// How much the encoders take.
#[derive(Clone, Copy)]
pub struct Appetite {
    /// That they have now.
    pub batches: usize,
    pub batch_bytes: u64,
}

/// The event loop's side of planning.
pub struct Planner {
    phase: Phase,
    /// What the master has said since the last task left.
    changes: Changes,
    /// The memory that each worker's needs take, and the sum.
    needs_bytes: Vec<u64>,
    all_needs_bytes: u64,
    max_needs_bytes: u64,
}

/// Only one task runs at a time, since a scheme's tables may take half of the memory.
enum Phase {
    /// With the tables that the last task used, if there has been one.
    Idle(Option<Box<Tables>>),
    Running,
}

#[derive(Default)]
struct Changes {
    /// A new goal, which empties the map.
    goal: Option<(JobSpec, Membership)>,
    needs: BTreeMap<WorkerIx, Needs>,
}

struct Tables {
    members: Membership,
    layout: Box<dyn Layout>,
    addresses: AddressBook,
    spec: JobSpec,
    map: StorageMap,
}

pub struct PlanTask {
    goal: Goal,
    chunks: Vec<(ChunkId, Range<u32>)>,
    changes: Changes,
    tables: Option<Box<Tables>>,
    appetite: Appetite,
    planned: Vec<PlannedSegment>,
}

pub struct PlannedSegment {
    pub chunk: ChunkId,
    pub segment: u32,
    pub batches: Vec<Batch>,
}

impl Planner {
    pub fn new(max_needs_bytes: u64) -> Self {
        Self {
            phase: Phase::Idle(None),
            changes: Changes::default(),
            needs_bytes: Vec::new(),
            all_needs_bytes: 0,
            max_needs_bytes,
        }
    }

    /// Forgets all needs, which belong to the last goal.
    pub fn begin_goal(&mut self, spec: &JobSpec, members: Membership) {
        self.needs_bytes = vec![0; members.count() as usize];
        self.all_needs_bytes = 0;
        self.changes = Changes { goal: Some((spec.clone(), members)), needs: BTreeMap::new() };
        // Free the old map now, so that it does not take memory beside the new needs.
        if let Phase::Idle(Some(tables)) = &mut self.phase {
            tables.map = StorageMap::new(0, spec.sizes.clone());
        }
    }

    /// Records a worker's needs. If they do not fit in memory, it is left out of the stream, and will fetch.
    pub fn set_needs(&mut self, worker: WorkerIx, mut needs: Needs) {
        let Some(own_bytes) = self.needs_bytes.get_mut(worker as usize) else { return };
        let others_bytes = self.all_needs_bytes - *own_bytes;
        if others_bytes + needs.memory_bytes() > self.max_needs_bytes {
            tracing::debug!(worker, bytes = needs.memory_bytes(), "left out a worker whose needs do not fit");
            needs = Needs::NOTHING;
        }
        *own_bytes = needs.memory_bytes();
        self.all_needs_bytes = others_bytes + *own_bytes;
        self.changes.needs.insert(worker, needs);
    }

    /// A task for the next unplanned segments, if there are any and no task is running.
    pub fn start(&mut self, assignment: &Assignment, appetite: Appetite) -> Option<PlanTask> {
        let Phase::Idle(tables) = &mut self.phase else { return None };
        let chunks: Vec<_> = assignment.unplanned().collect();
        if chunks.is_empty() {
            return None;
        }
        let (tables, changes) = (tables.take(), mem::take(&mut self.changes));
        self.phase = Phase::Running;
        Some(PlanTask { goal: assignment.goal, chunks, changes, tables, planned: Vec::new(), appetite })
    }

    pub fn is_running(&self) -> bool {
        matches!(self.phase, Phase::Running)
    }

    /// Takes a task back, and returns what it has planned. Its chunks may have been abandoned since.
    pub fn finish(&mut self, task: PlanTask) -> Vec<PlannedSegment> {
        assert!(self.is_running(), "a task came back that had not been started");
        self.phase = Phase::Idle(task.tables);
        task.planned
    }
}

impl PlanTask {
    pub fn run(&mut self) {
        let Changes { goal, needs } = mem::take(&mut self.changes);
        if let Some((spec, members)) = goal {
            self.tables = Some(Box::new(Tables::new(&spec, members, self.tables.take().map(|last| *last))));
        }
        let tables = self.tables.as_mut().expect("a goal comes before its segments");
        for (worker, needs) in needs {
            tables.map.set(worker, needs);
        }

        let mut batches_made = 0;
        for (chunk, segments) in mem::take(&mut self.chunks) {
            for segment in segments {
                let batches = tables.plan(self.goal, chunk, segment, self.appetite.batch_bytes);
                batches_made += batches.len();
                self.planned.push(PlannedSegment { chunk, segment, batches });
                if batches_made >= TASK_BATCHES.max(self.appetite.batches) {
                    return;
                }
            }
        }
    }
}

impl Tables {
    /// Tables with an empty map. The last scheme is kept if job and members are the same, since its caches save a replay.
    fn new(spec: &JobSpec, members: Membership, last: Option<Self>) -> Self {
        let (layout, addresses) = match last.filter(|last| last.members == members && last.spec == *spec) {
            Some(last) => (last.layout, last.addresses),
            None => (reshuffle_plan::layout(spec, &members), AddressBook::new(&members)),
        };
        let map = StorageMap::new(members.count(), spec.sizes.clone());
        Self { members, layout, addresses, spec: spec.clone(), map }
    }

    fn plan(&mut self, goal: Goal, chunk: ChunkId, segment: u32, batch_bytes: u64) -> Vec<Batch> {
        let (mut batches, mut items, mut bytes) = (Vec::new(), VecDeque::new(), 0);
        let add = &mut |broadcast| {
            let Broadcast { samples, packets, receivers } = broadcast;
            bytes += samples.iter().map(|&sample| self.spec.sizes.bounds(sample).1).sum::<u64>();
            items.push_back(Item { span: None, samples, packets, to: self.addresses.receivers(&receivers) });
            if bytes >= batch_bytes || items.len() >= BATCH_ITEMS {
                batches.push(Batch::new(BatchKind::Stream(chunk), mem::take(&mut items)));
                bytes = 0;
            }
        };
        let order = goal
            .early_start
            .map_or(SendingOrder::Any, |_| SendingOrder::Reading(goal.first_step.unwrap_or(0)));
        self.layout.broadcasts(&self.map, goal.route(), order, segment, add);
        if !items.is_empty() {
            batches.push(Batch::new(BatchKind::Stream(chunk), items));
        }
        batches
    }
}
