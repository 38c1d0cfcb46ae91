//! A sender's share of one goal's stream: the segments that the master has handed it, planned as late as
//! possible so that they are coded against the newest map.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use reshuffle_plan::{
    Broadcast, JobSpec, Membership, Needs, SEGMENTS, Scheme, SizeProfile, StorageMap, WorkerIx,
};
use reshuffle_wire::{control::Goal, relay::AddressBook};

use super::{
    Errand,
    encode::{Batch, Item},
};

/// Small enough to keep many readers busy, large enough to make a thread's wake-up worth while.
const BATCH_BYTES: u64 = 512 << 10;
const BATCH_ITEMS: usize = 512;

pub struct Share {
    pub goal: Goal,
    members: Membership,
    addresses: AddressBook,
    scheme: Box<dyn Scheme>,
    sizes: SizeProfile,
    map: StorageMap,
    /// What each worker's exceptions take, and all of them.
    map_bytes: (Vec<u64>, u64),
    /// Chunk numbers, with the segments that each has left to plan.
    unplanned: VecDeque<(u64, Range<u32>)>,
    /// Each with a count of the batches and bursts that it is still waiting for, plus one until planned.
    chunks: BTreeMap<u64, (Range<u32>, usize)>,
}

impl Share {
    /// Keeps the last share's scheme, with its caches, and its addresses, if the members are the same.
    pub fn new(goal: Goal, members: Membership, spec: &JobSpec, last: Option<Share>) -> Self {
        let (scheme, addresses) = match last.filter(|last| last.members == members) {
            Some(last) => (last.scheme, last.addresses),
            None => (reshuffle_plan::scheme(spec, &members), AddressBook::new(&members)),
        };
        Self {
            goal,
            addresses,
            scheme,
            sizes: spec.sizes.clone(),
            map: StorageMap::new(members.count(), spec.sizes.clone()),
            map_bytes: (vec![0; members.count() as usize], 0),
            members,
            unplanned: VecDeque::new(),
            chunks: BTreeMap::new(),
        }
    }

    /// A worker whose exceptions would take the map past `most_bytes` is left out of the stream, and fetches.
    pub fn map(&mut self, worker: WorkerIx, needs: Needs, most_bytes: u64) {
        let (each, total) = &mut self.map_bytes;
        let Some(own) = each.get_mut(worker as usize) else { return };
        let others = *total - *own;
        let needs = if others + needs.memory_bytes() <= most_bytes { needs } else { Needs::NOTHING };
        (*own, *total) = (needs.memory_bytes(), others + needs.memory_bytes());
        self.map.set(worker, needs);
    }

    pub fn assign(&mut self, chunk: u64, segments: Range<u32>) {
        if !segments.is_empty() && segments.end <= SEGMENTS && self.chunks.len() < SEGMENTS as usize {
            self.unplanned.push_back((chunk, segments.clone()));
            self.chunks.insert(chunk, (segments, 1));
        }
    }

    /// Stops work that the master will have given to others.
    pub fn abandon(&mut self) {
        self.unplanned.clear();
        self.chunks.clear();
    }

    /// Plans one more segment, if there is one.
    pub fn plan(&mut self) -> Option<Vec<Batch>> {
        let (chunk, segments) = self.unplanned.front_mut()?;
        let (chunk, segment) = (*chunk, segments.next()?);
        if Range::is_empty(segments) {
            self.unplanned.pop_front();
            self.settle(chunk);
        }
        let (mut batches, mut items, mut bytes) = (Vec::new(), VecDeque::new(), 0);
        let Goal { stream, epoch, .. } = self.goal;
        self.map.broadcasts(&mut *self.scheme, stream, epoch, segment, &mut |broadcast| {
            let Broadcast { samples, packets, receivers } = broadcast;
            bytes += samples.iter().map(|&sample| self.sizes.bounds(sample).1).sum::<u64>();
            items.push_back(Item { span: None, samples, packets, to: self.addresses.receivers(&receivers) });
            if bytes >= BATCH_BYTES || items.len() >= BATCH_ITEMS {
                batches.push(Batch::new(Errand::Chunk(chunk), std::mem::take(&mut items)));
                bytes = 0;
            }
        });
        batches.extend((!items.is_empty()).then(|| Batch::new(Errand::Chunk(chunk), items)));
        self.owe(chunk, batches.len());
        Some(batches)
    }

    /// Whether being told `goal` means that the master has taken unfinished chunks back.
    pub fn is_recalled_by(&self, goal: Goal) -> bool {
        self.goal.id == goal.id && !self.chunks.is_empty()
    }

    pub fn has(&self, chunk: u64) -> bool {
        self.chunks.contains_key(&chunk)
    }

    pub fn owe(&mut self, chunk: u64, pieces: usize) {
        self.chunks.entry(chunk).and_modify(|(_, owed)| *owed += pieces);
    }

    pub fn settle(&mut self, chunk: u64) {
        self.chunks.entry(chunk).and_modify(|(_, owed)| *owed -= 1);
    }

    /// Chunks that have wholly crossed the link.
    pub fn take_sent(&mut self) -> Vec<Range<u32>> {
        self.chunks.extract_if(.., |_, (_, owed)| *owed == 0).map(|(_, (segments, _))| segments).collect()
    }
}
