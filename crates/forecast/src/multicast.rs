//! What a block costs under multicast, in bytes on the wire: its datagrams, and what is said about it.

use reshuffle_multicast::{
    datagram::{MAX_RECEIVERS, overhead_bytes},
    framing::shard_limit,
    groups::GroupTable,
};
use reshuffle_plan::WorkerIx;
use reshuffle_wire::{
    frame::Sharding,
    multicast::{ANNOUNCE_AT_BYTES, ANNOUNCE_WITHIN, connection_wire_bytes, datagram_wire_bytes},
    relay::{ACK_BYTES, Receivers},
};

use crate::{job::Job, network::Multicast};

/// Each is about so long.
const ANNOUNCEMENT_BYTES: usize = 23;
const MESSAGE_HEAD_BYTES: usize = 6;
const END_OF_REPAIR_BYTES: usize = 13;

pub(crate) struct MulticastMeter {
    mtu: u16,
    table: GroupTable,
    workers: f64,
    /// How much of the stream goes by while an announcement is held back.
    held_bytes: f64,
}

impl MulticastMeter {
    pub fn new(job: &Job, Multicast { groups, mtu }: Multicast) -> Self {
        Self {
            mtu,
            table: GroupTable::new(&groups, job.members.names().iter().map(String::as_str)),
            workers: job.members.count().into(),
            held_bytes: job.rates.link as f64 / 8.0 * ANNOUNCE_WITHIN.as_secs_f64(),
        }
    }

    /// The share of all workers whose ports carry a block for these.
    pub fn port_share(&self, receivers: &[WorkerIx]) -> f64 {
        let receivers = Vec::from_iter(receivers.iter().map(|&worker| worker as u16));
        f64::from(self.table.members_of(self.table.smallest_with(&receivers))) / self.workers
    }

    pub fn sharding(&self, block_bytes: usize, to: &Receivers) -> Sharding {
        Sharding::for_datagrams(block_bytes, shard_limit(self.mtu, to.listed()))
            .expect("a block fits any MTU")
    }

    /// What a block takes when it is first sent, and then for so many frames of `parity`.
    pub fn block_bytes(&self, sharding: Sharding, receivers: usize, loss: f64, parity: f64) -> (f64, f64) {
        let (datagram_bytes, originals) = (Self::datagram_bytes(receivers), f64::from(sharding.originals));
        let sent = sharding.framed_bytes() as f64 + originals * datagram_bytes;
        let askers = receivers as f64 * (1.0 - (1.0 - loss).powf(originals));
        let parity_bytes = (sharding.header_bytes() + sharding.shard_bytes) as f64 + datagram_bytes;
        (
            sent + self.announcing_bytes(sharding.block_bytes, receivers),
            parity * parity_bytes + askers * self.answering_bytes(),
        )
    }

    /// What a datagram takes beyond its frame.
    fn datagram_bytes(receivers: usize) -> f64 {
        datagram_wire_bytes(overhead_bytes(if receivers <= MAX_RECEIVERS { receivers } else { 0 })) as f64
    }

    /// The block's announcements, and TCP's acknowledgements of what the receivers answer.
    fn announcing_bytes(&self, block_bytes: usize, receivers: usize) -> f64 {
        let blocks_until = |bytes: u64| (bytes as f64 / block_bytes as f64).ceil();
        let held_with_it = self.held_bytes * receivers as f64 / self.workers / block_bytes as f64;
        let in_a_packet = (1.0 + held_with_it).min(blocks_until(ANNOUNCE_AT_BYTES));
        let each = ANNOUNCEMENT_BYTES as f64
            + self.empty_packet_bytes() / in_a_packet
            + self.connection_bytes(0) / blocks_until(ACK_BYTES);
        receivers as f64 * each
    }

    /// What a packet of announcements takes beside them.
    pub fn empty_packet_bytes(&self) -> f64 {
        self.connection_bytes(MESSAGE_HEAD_BYTES)
    }

    /// What one request for repair brings, frames aside.
    fn answering_bytes(&self) -> f64 {
        self.connection_bytes(0) + self.connection_bytes(END_OF_REPAIR_BYTES)
    }

    pub fn connection_bytes(&self, message_bytes: usize) -> f64 {
        connection_wire_bytes(message_bytes, self.mtu) as f64
    }
}
