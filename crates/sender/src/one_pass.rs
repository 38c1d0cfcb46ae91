//! Lets an encoder seal and send a batch's frames itself, while they are in its core's cache. Otherwise they make a
//! second pass through main memory, on their way to the threads that send.
//!
//! Most of a block has left before its samples' hashes are known. But a worker uses no block that is not announced, and
//! only those that have passed their checks are.

use std::net::Ipv4Addr;

use reshuffle_multicast::datagram::{MAX_BURST_BYTES, MAX_BURST_DATAGRAMS, Sealer, overhead_bytes};
use reshuffle_wire::{frame::Sharding, multicast::Announcement};

use super::route::Route;

/// In one turn of a batch. No one block has more frames.
pub const MOST_DATAGRAMS: u64 = u16::MAX as u64;

/// The sockets through which any thread can multicast.
pub trait Outlet: Send + Sync {
    /// The datagrams lie end to end, all of `datagram_bytes` but for a shorter last one. Returns false if they were dropped.
    fn send(&self, group: Ipv4Addr, burst: &[u8], datagram_bytes: usize) -> bool;
}

/// What an encoder needs to send one turn of a batch, and then what it has sent.
pub struct OnePass {
    pub sealer: Sealer,
    /// One for each of the batch's items.
    pub routes: Vec<Route>,
    /// Whether repairs are so common that the frames should also be written to memory.
    pub keeps_frames: bool,
    /// What the link's pacer was charged in advance.
    pub charged_bytes: u64,
    /// With those of a block that failed half-way.
    pub datagrams: u64,
    pub sealed_bytes: u64,
    /// The blocks that passed their checks, in the order of `routes`, each with its payload's bytes.
    pub checked: Vec<(Announcement, u32)>,
}

/// Seals frames into bursts, and sends each burst as soon as it is full.
pub struct BurstWriter<'a> {
    pass: &'a mut OnePass,
    /// Absent once a burst was dropped. Each further one might wait as long in vain, so workers are left to ask for them.
    outlet: Option<&'a dyn Outlet>,
    burst: &'a mut Vec<u8>,
    filled_bytes: usize,
}

impl<'a> BurstWriter<'a> {
    pub fn new(pass: &'a mut OnePass, outlet: &'a dyn Outlet, burst: &'a mut Vec<u8>) -> Self {
        burst.resize(MAX_BURST_BYTES, 0);
        Self { pass, outlet: Some(outlet), burst, filled_bytes: 0 }
    }

    pub fn keeps_frames(&self) -> bool {
        self.pass.keeps_frames
    }

    /// Takes frames of the next block that lie end to end.
    pub fn write(&mut self, frames: &[u8], sharding: Sharding) {
        for frame in frames.chunks(sharding.header_bytes() + sharding.shard_bytes) {
            let listed = self.pass.routes[self.pass.checked.len()].listed(longest_frame_bytes(sharding));
            let datagram = &mut self.burst[self.filled_bytes..][..frame.len() + overhead_bytes(listed.len())];
            self.pass.sealer.seal_into(listed, frame, datagram);
            self.filled_bytes += datagram.len();
            // Only a burst's last datagram may be short.
            if frame.len() < longest_frame_bytes(sharding)
                || self.filled_bytes + datagram.len()
                    > MAX_BURST_BYTES.min(MAX_BURST_DATAGRAMS * datagram.len())
            {
                self.flush(sharding);
            }
        }
    }

    /// All of the block's frames are written, and its samples have passed their checks.
    pub fn end_block(&mut self, sharding: Sharding, announcement: Announcement, payload_bytes: u32) {
        self.flush(sharding);
        self.pass.checked.push((announcement, payload_bytes));
    }

    fn flush(&mut self, sharding: Sharding) {
        let (route, frame_bytes) =
            (&self.pass.routes[self.pass.checked.len()], longest_frame_bytes(sharding));
        let datagram_bytes = frame_bytes + overhead_bytes(route.listed(frame_bytes).len());
        let burst = &self.burst[..std::mem::take(&mut self.filled_bytes)];
        if !burst.is_empty() && !route.links.is_empty() {
            self.pass.datagrams += burst.len().div_ceil(datagram_bytes) as u64;
            self.pass.sealed_bytes += burst.len() as u64;
            self.outlet.take_if(|outlet| !outlet.send(route.group, burst, datagram_bytes));
        }
    }
}

fn longest_frame_bytes(sharding: Sharding) -> usize {
    sharding.header_bytes() + sharding.bytes_of(0)
}
