//! Turns segments into batches, beside the event loop.
//!
//! A segment can take seconds to plan, because a scheme may have to replay many epochs first. A sender that was
//! silent for so long would be taken for dead. So the scheme and the map travel to the pool inside a
//! [`PlanTask`], and what the master says meanwhile is kept for the next.

use std::{collections::BTreeMap, mem, ops::Range, sync::Arc};

use reshuffle_plan::{
    Broadcast, JobSpec, Layout, Membership, Needs, SendingOrder, StorageMap, Stream, WorkerIx,
};
use reshuffle_samples::ReadError;
use reshuffle_wire::{control::Goal, relay::AddressBook};

use super::{
    assignment::Assignment,
    batch::{Batch, BatchKind, BatchMaker, Item},
    file_order::{LineUp, SampleLists, cut_into_batches},
    transport::ChunkId,
};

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
    /// Present while the stream goes in file order.
    sample_lists: Option<SampleLists>,
}

pub struct PlanTask {
    goal: Goal,
    chunks: Vec<(ChunkId, Range<u32>)>,
    changes: Changes,
    tables: Option<Box<Tables>>,
    appetite: Appetite,
    /// Present if the stream goes in file order, with the memory that its lists of samples may take.
    line_up: Option<(Arc<LineUp>, u64)>,
    planned: Vec<PlannedSegment>,
    /// Why the manifest could not be scanned.
    pub(super) error: Option<ReadError>,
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
    pub fn begin_goal(&mut self, goal: Goal, spec: &JobSpec, members: Membership) {
        self.needs_bytes = vec![0; members.count() as usize];
        self.all_needs_bytes = 0;
        self.changes = Changes { goal: Some((spec.clone(), members)), needs: BTreeMap::new() };
        // Free the old map now, so that it does not take memory beside the new needs.
        if let Phase::Idle(Some(tables)) = &mut self.phase {
            tables.map = StorageMap::new(0, spec.sizes.clone());
            tables.sample_lists.take_if(|_| goal.stream != Stream::Owners);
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
    pub fn start(
        &mut self,
        assignment: &Assignment,
        line_up: Option<&Arc<LineUp>>,
        appetite: Appetite,
    ) -> Option<PlanTask> {
        // If this sender no longer has the goal's line-up, the master is about to hear of that, and to set another goal.
        let line_up = match assignment.goal.by_files {
            Some(id) => {
                Some((line_up.filter(|it| it.offer.line_up == id)?.clone(), self.max_needs_bytes / 2))
            }
            None => None,
        };
        let Phase::Idle(tables) = &mut self.phase else { return None };
        let chunks: Vec<_> = assignment.unplanned().collect();
        if chunks.is_empty() {
            return None;
        }
        let (tables, changes) = (tables.take(), mem::take(&mut self.changes));
        self.phase = Phase::Running;
        let (goal, planned) = (assignment.goal, Vec::new());
        Some(PlanTask { goal, chunks, changes, tables, line_up, planned, appetite, error: None })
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
        tables.follow(self.line_up.take());

        let (mut batches_made, batch_bytes) = (0, self.appetite.batch_bytes);
        for (chunk, segments) in mem::take(&mut self.chunks) {
            for segment in segments {
                let batches = match self.goal.by_files {
                    None => Ok(tables.plan(self.goal, chunk, segment, batch_bytes)),
                    Some(_) => tables.plan_by_files(self.goal, chunk, segment, batch_bytes),
                };
                let Ok(batches) = batches.map_err(|error| self.error = Some(error)) else { return };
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
    fn new(spec: &JobSpec, members: Membership, mut last: Option<Self>) -> Self {
        let sample_lists = last.as_mut().and_then(|last| last.sample_lists.take());
        let (layout, addresses) = match last.filter(|last| last.members == members && last.spec == *spec) {
            Some(last) => (last.layout, last.addresses),
            None => (reshuffle_plan::layout(spec, &members), AddressBook::new(&members)),
        };
        let map = StorageMap::new(members.count(), spec.sizes.clone());
        Self { members, layout, addresses, spec: spec.clone(), map, sample_lists }
    }

    /// Keeps the lists of samples if they are of this line-up, which saves a scan of the manifest.
    fn follow(&mut self, line_up: Option<(Arc<LineUp>, u64)>) {
        let last = self.sample_lists.take();
        self.sample_lists = line_up.map(|(line_up, memory_bytes)| {
            last.filter(|last| last.line_up.offer.line_up == line_up.offer.line_up)
                .unwrap_or_else(|| SampleLists::new(line_up, memory_bytes))
        });
    }

    fn plan_by_files(
        &mut self,
        goal: Goal,
        chunk: ChunkId,
        segment: u32,
        batch_bytes: u64,
    ) -> Result<Vec<Batch>, ReadError> {
        let lists = self.sample_lists.as_mut().expect("the task has a line-up");
        // A source that has been added may not yet belong to this goal's epoch.
        let mut placed = lists.of(segment)?.iter().filter(|(_, sample)| sample.0 < self.spec.sizes.samples());
        let samples = Vec::from_iter(placed.clone().map(|&(_, sample)| sample));
        let with_position = |broadcast: Broadcast| {
            let found = placed.find(|(_, sample)| *sample == broadcast.samples[0]);
            (found.expect("they are in order").0, item_of(broadcast, &self.addresses))
        };
        let wanted = self.layout.to_owners(&self.map, goal.route(), &samples);
        let items = Vec::from_iter(wanted.into_iter().map(with_position));
        let mut batches = BatchMaker::new(BatchKind::Stream(chunk), &self.spec.sizes, batch_bytes);
        cut_into_batches(&lists.line_up, &items, &self.spec.sizes, &mut batches);
        Ok(batches.finish())
    }

    fn plan(&mut self, goal: Goal, chunk: ChunkId, segment: u32, batch_bytes: u64) -> Vec<Batch> {
        let mut batches = BatchMaker::new(BatchKind::Stream(chunk), &self.spec.sizes, batch_bytes);
        let add = &mut |broadcast| batches.add(item_of(broadcast, &self.addresses));
        let order = goal
            .early_start
            .map_or(SendingOrder::Any, |_| SendingOrder::Reading(goal.first_step.unwrap_or(0)));
        self.layout.broadcasts(&self.map, goal.route(), order, segment, add);
        batches.finish()
    }
}

fn item_of(broadcast: Broadcast, addresses: &AddressBook) -> Item {
    let to = addresses.receivers_of(&broadcast);
    Item { span: None, samples: broadcast.samples, packets: broadcast.packets, to }
}
