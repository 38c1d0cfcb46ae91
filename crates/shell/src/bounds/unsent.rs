//! Bounds the memory that peers can hold by asking for much and reading nothing.

use std::{cmp::Reverse, ops::Range};

use reshuffle_node::{LinkId, Memory};
use rustc_hash::FxHashMap;

use crate::connection::Connection;

/// A relay holds its senders back once its queues come to about half of this.
const MAX_BYTES: usize = 2 << 30;
/// Counting takes a pass over all that waits, so the bound may be passed by one part in this many.
const RECOUNTS_TO_FILL: usize = 16;

pub struct UnsentBound {
    limit_bytes: usize,
    /// Queued since the last count.
    uncounted_bytes: usize,
}

impl Default for UnsentBound {
    fn default() -> Self {
        Self { limit_bytes: MAX_BYTES, uncounted_bytes: 0 }
    }
}

impl UnsentBound {
    pub fn within(memory: Memory) -> Self {
        Self { limit_bytes: (memory.bytes / 2).min(MAX_BYTES as u64) as usize, uncounted_bytes: 0 }
    }

    /// Notes that bytes were queued on some link.
    pub fn add(&mut self, bytes: usize) {
        self.uncounted_bytes += bytes;
    }

    /// The links to cut: those that have been stuck the longest, and among equals those with the most.
    pub fn excess_links(&mut self, connections: &FxHashMap<LinkId, Connection>) -> Vec<LinkId> {
        if self.uncounted_bytes < self.limit_bytes / RECOUNTS_TO_FILL {
            return Vec::new();
        }
        self.uncounted_bytes = 0;
        let queues = connections.iter().map(|(&link, connection)| (link, &connection.outgoing));
        let mut queues: Vec<_> = queues.filter(|(_, queue)| queue.unsent_bytes() > 0).collect();
        if queues.iter().map(|(_, queue)| queue.unsent_bytes()).sum::<usize>() <= self.limit_bytes {
            return Vec::new();
        }
        // Rank the links from the most worth keeping, and find how many of them fit.
        queues.sort_by_cached_key(|(_, queue)| (Reverse(queue.progress_at()), queue.unsent_bytes()));
        let mut pieces = Vec::new();
        for (rank, (_, queue)) in queues.iter().enumerate() {
            pieces.extend(queue.memory_ranges().into_iter().map(|addresses| (rank, addresses)));
        }
        pieces.sort_unstable_by_key(|(_, addresses)| addresses.start);
        let fits_up_to = |&last: &usize| {
            let kept = pieces.iter().filter(|(rank, _)| *rank <= last);
            covered_bytes(kept.map(|(_, addresses)| addresses)) <= self.limit_bytes
        };
        let kept = Vec::from_iter(0..queues.len()).partition_point(fits_up_to);
        queues[kept..].iter().map(|&(link, _)| link).collect()
    }
}

/// The size of the union of ranges, which come in order of their starts. So a broadcast counts once, however
/// many links it waits on.
fn covered_bytes<'a>(ranges: impl Iterator<Item = &'a Range<usize>>) -> usize {
    let (mut bytes, mut end) = (0, 0);
    for range in ranges {
        bytes += range.end.saturating_sub(range.start.max(end));
        end = end.max(range.end);
    }
    bytes
}
