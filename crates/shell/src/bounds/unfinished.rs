//! Bounds the memory that peers can hold by beginning long messages and never finishing them.

use std::cmp::Reverse;

use reshuffle_node::LinkId;
use rustc_hash::FxHashMap;

use crate::connection::Connection;

/// For all first messages of links together. An honest first message is short.
const MAX_FIRST_MESSAGE_BYTES: usize = 32 << 20;
/// For all later messages together: a full block from each of fifty peers at once.
const MAX_LATER_MESSAGE_BYTES: usize = 224 << 20;
/// Counting takes a pass over all links, so it waits until this much more has been set aside.
const RECOUNT_AFTER_BYTES: usize = 8 << 20;

#[derive(Default)]
pub struct UnfinishedBound {
    /// Set aside since the last count.
    uncounted_bytes: usize,
}

impl UnfinishedBound {
    /// Notes that memory was set aside for a message that has begun to arrive.
    pub fn add(&mut self, bytes: usize) {
        self.uncounted_bytes += bytes;
    }

    /// The links to cut: those with the longest first messages, and those with the oldest later ones.
    pub fn excess_links(&mut self, connections: &FxHashMap<LinkId, Connection>) -> Vec<LinkId> {
        if self.uncounted_bytes < RECOUNT_AFTER_BYTES {
            return Vec::new();
        }
        self.uncounted_bytes = 0;
        let unfinished =
            connections.iter().filter(|(_, connection)| connection.reader.unfinished_bytes() > 0);
        let (mut later, mut first): (Vec<_>, Vec<_>) =
            unfinished.partition(|(_, connection)| connection.reader.has_spoken());
        first.sort_unstable_by_key(|(_, connection)| connection.reader.unfinished_bytes());
        later.sort_unstable_by_key(|(_, connection)| Reverse(connection.reader.message_began_at()));
        [beyond(&first, MAX_FIRST_MESSAGE_BYTES), beyond(&later, MAX_LATER_MESSAGE_BYTES)].concat()
    }
}

/// The links that do not fit in the limit, if they are counted in this order.
fn beyond(links: &[(&LinkId, &Connection)], limit_bytes: usize) -> Vec<LinkId> {
    let (mut total_bytes, mut excess) = (0, Vec::new());
    for &(&link, connection) in links {
        total_bytes += connection.reader.unfinished_bytes();
        if total_bytes > limit_bytes {
            excess.push(link);
        }
    }
    excess
}
