//! A bound on the memory that peers can hold by asking for much and reading nothing, on however many links.

use std::{cmp::Reverse, ops::Range};

use reshuffle_node::{LinkId, Memory};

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

    /// Returns whether it is time to count.
    pub fn add(&mut self, bytes: usize) -> bool {
        self.uncounted_bytes += bytes;
        self.uncounted_bytes >= self.limit_bytes / RECOUNTS_TO_FILL
    }

    /// The links to cut: those that have been stuck the longest, and among equals those with the most.
    pub fn beyond<'a>(&mut self, links: impl Iterator<Item = (&'a LinkId, &'a Connection)>) -> Vec<LinkId> {
        self.uncounted_bytes = 0;
        let mut links: Vec<_> = links.filter(|(_, connection)| connection.unsent_bytes() > 0).collect();
        if links.iter().map(|(_, connection)| connection.unsent_bytes()).sum::<usize>() <= self.limit_bytes {
            return Vec::new();
        }
        links.sort_unstable_by_key(|(_, connection)| {
            (Reverse(connection.moved_at), connection.unsent_bytes())
        });
        let mut pieces = Vec::new();
        for (rank, (_, connection)) in links.iter().enumerate() {
            pieces.extend(connection.unsent_addresses().map(|addresses| (rank, addresses)));
        }
        pieces.sort_unstable_by_key(|(_, addresses)| addresses.start);
        let fits_up_to = |&last: &usize| {
            let kept = pieces.iter().filter(|(rank, _)| *rank <= last);
            covered_bytes(kept.map(|(_, addresses)| addresses)) <= self.limit_bytes
        };
        let kept = Vec::from_iter(0..links.len()).partition_point(fits_up_to);
        links[kept..].iter().map(|&(&link, _)| link).collect()
    }
}

/// A broadcast lies in memory once, however many links it waits on. The ranges come in order of their starts.
fn covered_bytes<'a>(ranges: impl Iterator<Item = &'a Range<usize>>) -> usize {
    let (mut bytes, mut end) = (0, 0);
    for range in ranges {
        bytes += range.end.saturating_sub(range.start.max(end));
        end = end.max(range.end);
    }
    bytes
}
