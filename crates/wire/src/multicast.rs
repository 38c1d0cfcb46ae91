//! What a job over IP multicast needs beyond the [relay's messages](crate::relay), which its senders and workers
//! use on their own connections.

use std::time::Duration;

use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

use crate::{
    frame::Sharding,
    message::{DecodeError, Message, read_compact, write_compact},
};

/// The IPv4 and UDP headers, which count towards the MTU.
pub const IP_UDP_HEADER_BYTES: usize = 28;
/// Counts on the wire, as `tc` has it, but not towards the MTU.
pub const ETHERNET_HEADER_BYTES: usize = 14;
/// Every IPv4 host takes packets of this size.
pub const MIN_MTU: u16 = 576;
/// A worker's connections keep to packets that pass any switch or tunnel. A switch's port with a smaller MTU than its
/// host drops larger ones without a word, and they must serve the worker when datagrams do not.
pub const CONNECTION_MTU: u16 = 1280;
/// An announcement is a quarter the size of the headers that carry it. So it waits this long for others, unless
/// the blocks come to so many bytes that the headers do not matter.
pub const ANNOUNCE_WITHIN: Duration = Duration::from_millis(25);
pub const ANNOUNCE_AT_BYTES: u64 = 128 << 10;
/// The plaintext of a datagram that goes with frames that are sent again over a connection. If it arrives where
/// blocks do not, their size is what stops them.
pub const SHORT_DATAGRAM: &[u8] = &[0];
/// So many blocks of a sender share the link, a few datagrams at a time.
pub const BLOCKS_TAKING_TURNS: usize = 8;
const IP_TCP_HEADER_BYTES: usize = 52;
const TLS_RECORD_BYTES: usize = 16 << 10;
const TLS_RECORD_OVERHEAD_BYTES: usize = 22;

/// The operator's choices, which the master passes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MulticastSettings {
    pub range: Ipv4Net,
    pub max_groups: u32,
    pub port: u16,
    pub ttl: u8,
    /// A sender uses less if its interface takes less.
    pub mtu: u16,
    /// Blocks have more receivers than a ring's six, which takes other groups.
    #[serde(default)]
    pub has_braids: bool,
}

/// A sender's word that it has multicast a block to this worker. It comes over their connection, so it shows a
/// block that was wholly lost, and no other worker can forge it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announcement {
    pub number: u32,
    pub block_bytes: u32,
    pub shard_limit: u8,
    /// The digest of the block's header, which holds the hashes of its samples.
    pub header_digest: [u8; 16],
}

impl Announcement {
    /// Nothing if no block could be so.
    pub fn sharding(&self) -> Option<Sharding> {
        Sharding::for_datagrams(self.block_bytes as usize, self.shard_limit)
    }
}

/// A message on a node's link to its own multicast sockets. A worker gets one, and then datagrams.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SocketReport {
    /// Workers can dial `address`. The `secret` is fresh and random.
    Sending {
        address: String,
        mtu: u16,
        secret: [u8; 20],
    },
    Receiving {
        mtu: u16,
    },
    Failed(String),
    /// The kernel has taken all of this batch of datagrams, or they were dropped.
    Sent {
        batch: u64,
    },
}

impl Message for SocketReport {
    fn write(&self, out: &mut Vec<u8>) {
        write_compact(self, out);
    }

    fn read(body: &[u8]) -> Result<(Self, &[u8]), DecodeError> {
        read_compact(body)
    }
}

pub fn datagram_wire_bytes(datagram_bytes: usize) -> u64 {
    (datagram_bytes + IP_UDP_HEADER_BYTES + ETHERNET_HEADER_BYTES) as u64
}

/// What a message takes on the wire, with the headers of TLS, TCP, IP and Ethernet. For no bytes it is an
/// acknowledgement.
pub fn connection_wire_bytes(message_bytes: usize, mtu: u16) -> u64 {
    let sealed = message_bytes + message_bytes.div_ceil(TLS_RECORD_BYTES) * TLS_RECORD_OVERHEAD_BYTES;
    let segments =
        sealed.div_ceil(usize::from(mtu.clamp(MIN_MTU, CONNECTION_MTU)) - IP_TCP_HEADER_BYTES).max(1);
    (sealed + segments * (IP_TCP_HEADER_BYTES + ETHERNET_HEADER_BYTES)) as u64
}
