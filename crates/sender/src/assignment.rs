//! The chunks of one goal's stream that the master has assigned to this sender, and how far each has got.

use std::{collections::BTreeMap, ops::Range};

use reshuffle_plan::SEGMENTS;
use reshuffle_wire::control::Goal;

use super::transport::ChunkId;

pub struct Assignment {
    pub goal: Goal,
    /// The serial of the release that the goal leads to.
    pub serial: u64,
    chunks: BTreeMap<ChunkId, Chunk>,
}

struct Chunk {
    segments: Range<u32>,
    /// The first segment that has yet to be planned.
    planned_up_to: u32,
    /// Its batches that have yet to be encoded, and its bursts that have yet to cross the link.
    pieces: usize,
    is_urgent: bool,
}

impl Chunk {
    fn unplanned(&self) -> Range<u32> {
        self.planned_up_to..self.segments.end
    }
}

impl Assignment {
    pub fn new(goal: Goal, serial: u64) -> Self {
        Self { goal, serial, chunks: BTreeMap::new() }
    }

    /// Adds a chunk, unless no stream could have it.
    pub fn add(&mut self, id: ChunkId, segments: Range<u32>, is_urgent: bool) {
        if !segments.is_empty() && segments.end <= SEGMENTS && self.chunks.len() < SEGMENTS as usize {
            self.chunks.insert(id, Chunk { planned_up_to: segments.start, segments, pieces: 0, is_urgent });
        }
    }

    pub fn clear(&mut self) {
        self.chunks.clear();
    }

    pub fn contains(&self, id: ChunkId) -> bool {
        self.chunks.contains_key(&id)
    }

    pub fn is_urgent(&self, id: ChunkId) -> bool {
        self.chunks.get(&id).is_some_and(|chunk| chunk.is_urgent)
    }

    /// Whether the bursts that are on their way become useless if the master now names `goal`.
    ///
    /// Those for the same epoch are of use under whichever goal they were sent. But a master that repeats a goal
    /// has taken the unfinished chunks back, and will have them sent in full.
    pub fn is_made_useless_by(&self, goal: Goal) -> bool {
        (goal.epoch, goal.leg) != (self.goal.epoch, self.goal.leg)
            || (goal.id == self.goal.id && !self.chunks.is_empty())
    }

    /// The segments that have yet to be planned, oldest chunk first.
    pub fn unplanned(&self) -> impl Iterator<Item = (ChunkId, Range<u32>)> {
        self.chunks.iter().map(|(&id, chunk)| (id, chunk.unplanned())).filter(|(_, left)| !left.is_empty())
    }

    /// Records that a chunk's next segment has been planned, as so many batches.
    pub fn record_planned(&mut self, id: ChunkId, segment: u32, batches: usize) {
        let chunk = self.chunk(id);
        assert_eq!(segment, chunk.planned_up_to, "segments are planned in order, each once");
        chunk.planned_up_to += 1;
        chunk.pieces += batches;
    }

    pub fn add_pieces(&mut self, id: ChunkId, pieces: usize) {
        self.chunk(id).pieces += pieces;
    }

    pub fn finish_piece(&mut self, id: ChunkId) {
        let chunk = self.chunk(id);
        assert!(chunk.pieces > 0, "a piece of {id:?} finished twice");
        chunk.pieces -= 1;
    }

    /// Removes the chunks that have wholly crossed the link, and returns their segments.
    pub fn take_sent(&mut self) -> Vec<Range<u32>> {
        let sent = self.chunks.extract_if(.., |_, chunk| chunk.unplanned().is_empty() && chunk.pieces == 0);
        sent.map(|(_, chunk)| chunk.segments).collect()
    }

    fn chunk(&mut self, id: ChunkId) -> &mut Chunk {
        self.chunks.get_mut(&id).expect("work for an abandoned chunk is dropped before it is counted")
    }
}
