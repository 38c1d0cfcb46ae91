//! Addresses frames as datagrams, to the smallest group that holds their receivers.

use std::{collections::BTreeMap, net::Ipv4Addr};

use bytes::Bytes;
use reshuffle_multicast::{
    datagram::{ReceiverId, Sealer, UnsealedBurst},
    framing::receiver_id,
    groups::{EVERYBODY, GroupTable, Groups},
};
use reshuffle_node::{LinkId, fan_out::Links};
use reshuffle_wire::multicast::SHORT_DATAGRAM;
use rustc_hash::FxHashMap;
use smallvec::{SmallVec, smallvec};

use crate::route::Route;

pub struct DatagramSender {
    groups: Groups,
    pub mtu: u16,
    sealer: Sealer,
    names: BTreeMap<LinkId, String>,
    /// Made anew when it is next needed, since workers come in crowds.
    directory: Option<Directory>,
}

struct Directory {
    table: GroupTable,
    /// Each worker's place in the table, and its id in a datagram.
    workers: FxHashMap<LinkId, (u16, ReceiverId)>,
}

impl DatagramSender {
    pub fn new(groups: Groups, mtu: u16, secret: [u8; 20]) -> Self {
        Self { groups, mtu, sealer: Sealer::new(secret), names: BTreeMap::new(), directory: None }
    }

    pub fn key(&self) -> [u8; 20] {
        self.sealer.key().to_bytes()
    }

    pub fn sealer_for(&mut self, datagrams: u64) -> Sealer {
        self.sealer.split_off(datagrams)
    }

    pub fn add_worker(&mut self, link: LinkId, name: String) {
        self.names.insert(link, name);
        self.directory = None;
    }

    pub fn remove_worker(&mut self, link: LinkId) {
        if self.names.remove(&link).is_some() {
            self.directory = None;
        }
    }

    /// The `links` are those of workers that were added.
    pub fn route(&mut self, links: Links) -> Route {
        let Directory { table, workers } = self.directory.get_or_insert_with(|| Directory {
            table: GroupTable::new(&self.groups, self.names.values().map(String::as_str)),
            workers: (0..=u16::MAX)
                .zip(&self.names)
                .map(|(at, (&link, name))| (link, (at, receiver_id(name))))
                .collect(),
        });
        let (places, ids): (SmallVec<[_; 16]>, _) = links.iter().map(|link| workers[link]).unzip();
        Route { links, ids, group: self.groups.address(table.smallest_with(&places)), mtu: self.mtu }
    }

    /// A [`SHORT_DATAGRAM`] for one worker, with its group.
    pub fn short(&mut self, link: LinkId) -> (Ipv4Addr, UnsealedBurst) {
        let ids = SmallVec::from_iter(self.names.get(&link).map(|name| receiver_id(name)));
        let route =
            Route { links: smallvec![link], ids, group: self.groups.address(EVERYBODY), mtu: self.mtu };
        self.address(&route, SHORT_DATAGRAM.into(), SHORT_DATAGRAM.len())
    }

    /// The frames are of one block. They lie end to end, and all but the last have `frame_bytes`.
    pub fn address(&mut self, route: &Route, frames: Bytes, frame_bytes: usize) -> (Ipv4Addr, UnsealedBurst) {
        let frame_bytes = frame_bytes.min(frames.len());
        (route.group, self.sealer.prepare(route.listed(frame_bytes), frames, frame_bytes))
    }
}
