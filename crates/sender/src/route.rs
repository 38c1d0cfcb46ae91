//! How a multicast block reaches its receivers.

use std::net::Ipv4Addr;

use reshuffle_multicast::datagram::{MAX_RECEIVERS, ReceiverId, overhead_bytes};
use reshuffle_node::fan_out::Links;
use reshuffle_wire::multicast::IP_UDP_HEADER_BYTES;
use smallvec::SmallVec;

pub struct Route {
    pub links: Links,
    pub ids: SmallVec<[ReceiverId; 16]>,
    pub group: Ipv4Addr,
    pub mtu: u16,
}

impl Route {
    /// The receivers that a datagram with so long a frame lists. One that lists nobody is for the whole group.
    pub fn listed(&self, frame_bytes: usize) -> &[ReceiverId] {
        let fits = IP_UDP_HEADER_BYTES + overhead_bytes(self.ids.len()) + frame_bytes <= self.mtu.into();
        if fits && self.ids.len() <= MAX_RECEIVERS { &self.ids } else { &[] }
    }
}
