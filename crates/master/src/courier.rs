//! Sends orders, and encodes each only once if it goes to many nodes in a row. A record lists every worker, so a copy
//! for each would take time and memory by the square of their number.

use std::collections::VecDeque;

use bytes::Bytes;
use reshuffle_node::{LinkId, Outbox};
use reshuffle_wire::{control::FromMaster, message};

/// As many different orders as one worker gets at a time.
const KEPT: usize = 4;

#[derive(Default)]
pub struct Courier {
    /// The last that was sent comes first.
    recent: VecDeque<(FromMaster, Bytes)>,
}

impl Courier {
    /// Returns how many bytes that was.
    pub fn send(&mut self, link: LinkId, order: FromMaster, out: &mut Outbox) -> u64 {
        let known = self.recent.iter().position(|(it, _)| *it == order).and_then(|at| self.recent.remove(at));
        let bytes = known.map_or_else(|| message::encode(&order), |(_, bytes)| bytes);
        let length = bytes.len() as u64;
        self.recent.truncate(KEPT - 1);
        self.recent.push_front((order, bytes.clone()));
        out.send_parts(link, bytes, []);
        length
    }
}
