//! How a block's frames are fitted to datagrams, and how its header is vouched for.

use reshuffle_wire::{
    frame::{DATAGRAM_HEADER_BYTES, SHARD_UNIT_BYTES},
    multicast::{IP_UDP_HEADER_BYTES, MIN_MTU},
    relay::address_of,
};

use crate::datagram::{MAX_RECEIVERS, ReceiverId, overhead_bytes};

/// Two workers may share one. Each then takes in the other's datagrams too, and drops them later.
pub fn receiver_id(worker: &str) -> ReceiverId {
    address_of(worker) as ReceiverId
}

/// The longest shard, in units, whose datagram fits `mtu` and has room to list so many receivers.
pub fn shard_limit(mtu: u16, receivers: usize) -> u8 {
    let listed = if receivers <= MAX_RECEIVERS { receivers } else { 0 };
    let room =
        usize::from(mtu.max(MIN_MTU)) - IP_UDP_HEADER_BYTES - overhead_bytes(listed) - DATAGRAM_HEADER_BYTES;
    u8::try_from(room / SHARD_UNIT_BYTES).unwrap_or(u8::MAX)
}

pub fn header_digest(header: &[u8]) -> [u8; 16] {
    *blake3::hash(header).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

#[cfg(test)]
mod tests {
    use reshuffle_wire::{block::MAX_BLOCK_BYTES, frame::Sharding};

    use super::*;

    #[test]
    fn every_frame_fits_its_datagram_with_the_receivers_listed() {
        for mtu in [MIN_MTU, 1500, 9000, u16::MAX] {
            for receivers in 0..=MAX_RECEIVERS {
                let sharding = Sharding::for_datagrams(MAX_BLOCK_BYTES, shard_limit(mtu, receivers)).unwrap();
                let bytes = IP_UDP_HEADER_BYTES + overhead_bytes(receivers) + DATAGRAM_HEADER_BYTES;
                assert!(bytes + sharding.shard_bytes <= mtu.into());
            }
        }
    }
}
