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
    /// The chunk's batches, which are done once encoded.
    batches: Pieces,
    /// The chunk's bursts, which are done once they have crossed the link.
    bursts: Pieces,
    is_urgent: bool,
}

#[derive(Default)]
struct Pieces {
    all: usize,
    done: usize,
}

impl Pieces {
    fn finish_one(&mut self) {
        assert!(self.done < self.all, "a piece of a chunk finished twice");
        self.done += 1;
    }

    fn are_done(&self) -> bool {
        self.done == self.all
    }

    fn share_done(&self) -> f64 {
        if self.are_done() { 1.0 } else { self.done as f64 / self.all as f64 }
    }
}

impl Chunk {
    fn is_sent(&self) -> bool {
        self.unplanned().is_empty() && self.batches.are_done() && self.bursts.are_done()
    }

    fn segments_sent(&self) -> f64 {
        f64::from(self.planned_up_to - self.segments.start)
            * self.batches.share_done()
            * self.bursts.share_done()
    }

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
            let (batches, bursts) = Default::default();
            self.chunks
                .insert(id, Chunk { planned_up_to: segments.start, segments, batches, bursts, is_urgent });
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
        chunk.batches.all += batches;
    }

    /// Records so many more bursts of a batch, and whether they are its last.
    pub fn record_encoded(&mut self, id: ChunkId, bursts: usize, is_batch_done: bool) {
        let chunk = self.chunk(id);
        chunk.bursts.all += bursts;
        if is_batch_done {
            chunk.batches.finish_one();
        }
    }

    pub fn record_crossed(&mut self, id: ChunkId) {
        self.chunk(id).bursts.finish_one();
    }

    /// How many segments' worth of the unfinished chunks has crossed the link.
    pub fn segments_sent(&self) -> f64 {
        self.chunks.values().map(Chunk::segments_sent).sum()
    }

    /// Removes the chunks that have wholly crossed the link, and returns their segments.
    pub fn take_sent(&mut self) -> Vec<Range<u32>> {
        let sent = self.chunks.extract_if(.., |_, chunk| chunk.is_sent());
        sent.map(|(_, chunk)| chunk.segments).collect()
    }

    fn chunk(&mut self, id: ChunkId) -> &mut Chunk {
        self.chunks.get_mut(&id).expect("work for an abandoned chunk is dropped before it is counted")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unfinished_chunk_counts_as_far_as_it_is_planned_encoded_and_across() {
        let (batches, bursts) = (Pieces { all: 4, done: 3 }, Pieces { all: 6, done: 3 });
        let chunk = Chunk { segments: 10..30, planned_up_to: 18, batches, bursts, is_urgent: false };
        assert_eq!((chunk.segments_sent(), chunk.is_sent()), (3.0, false));
    }
}
