//! Connections between the machines and the head. A cut holds packets back, as TCP does, and loses none.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use reshuffle_node::{Action, LinkId, Machine, Outbox, Time};
use reshuffle_wire::message::LENGTH_BYTES;

use super::host::Host;
use crate::rendezvous::Head;

const HEARTBEAT_BYTES: u64 = 32;

/// A message, or the end of the stream.
type Packet = Option<Bytes>;

struct Connection {
    host: usize,
    /// The incarnation of the `run` that has dialled, and its number for the link.
    caller: (u64, LinkId),
    /// The incarnation of the head that has accepted it.
    head: Option<u64>,
    up: VecDeque<Packet>,
    down: VecDeque<Packet>,
}

pub struct HeadProcess {
    pub incarnation: u64,
    pub head: Head,
    pub began_at: Time,
}

#[derive(Default)]
pub struct Network {
    /// By the head's numbers for them.
    connections: BTreeMap<LinkId, Connection>,
    dialled: BTreeMap<(u64, LinkId), LinkId>,
    numbers: Outbox,
    pub bytes: u64,
    /// Those of them that are not in heartbeats.
    pub long_bytes: u64,
}

impl Network {
    /// Carries out what a machine's link has asked for.
    pub fn send_up(&mut self, host: usize, incarnation: u64, out: &mut Outbox) {
        for action in out.actions.drain(..) {
            let (link, packet) = match action {
                Action::Dial { link, .. } => {
                    let (caller, number) = ((incarnation, link), self.numbers.new_link());
                    let (up, down) = Default::default();
                    self.connections.insert(number, Connection { host, caller, head: None, up, down });
                    self.dialled.insert(caller, number);
                    continue;
                }
                Action::Send { link, head, .. } => (link, Some(head)),
                Action::Close(link) => (link, None),
                other => panic!("{other:?}"),
            };
            if let Some(connection) =
                self.dialled.get(&(incarnation, link)).and_then(|it| self.connections.get_mut(it))
            {
                connection.up.push_back(packet);
            }
        }
    }

    /// A process that ends closes its connections. A machine that loses power does not.
    pub fn hang_up(&mut self, incarnation: u64, says_so: bool) {
        for (_, number) in
            self.dialled.extract_if((incarnation, LinkId(0))..=(incarnation, LinkId(u64::MAX)), |_, _| true)
        {
            match says_so {
                true => self.connections.entry(number).and_modify(|it| it.up.push_back(None)),
                false => self.connections.entry(number).and_modify(|it| it.up.clear()),
            };
        }
    }

    /// Delivers what can be, and gives the head its turn. Returns whether that has ended.
    pub fn turn(&mut self, now: Time, mut process: Option<&mut HeadProcess>, hosts: &mut [Host]) -> bool {
        let (mut out, is_head_cut) = (Outbox::default(), hosts[0].is_cut(now));
        let mut count = |packet: &Packet, host: usize| {
            let bytes = packet.as_ref().map_or(0, |it| it.len() as u64);
            self.bytes += bytes;
            // What the head's own machine says crosses no network.
            self.long_bytes +=
                if bytes > HEARTBEAT_BYTES && host != 0 || bytes > 1 << 20 { bytes } else { 0 };
        };
        self.connections.retain(|&number, connection| {
            let host = &mut hosts[connection.host];
            if connection.host != 0 && (is_head_cut || host.is_cut(now)) {
                return true;
            }
            let (incarnation, link) = connection.caller;
            let process = process
                .as_mut()
                .filter(|it| *connection.head.get_or_insert(it.incarnation) == it.incarnation);
            let mut is_open = true;
            while let Some(packet) = connection.down.pop_front().filter(|_| is_open) {
                is_open = packet.is_some();
                count(&packet, connection.host);
                host.receive(now, incarnation, link, packet.map(|it| it.slice(LENGTH_BYTES..)));
            }
            let Some(HeadProcess { head, .. }) = process else {
                host.receive(now, incarnation, link, None);
                return false;
            };
            while let Some(packet) = connection.up.pop_front().filter(|_| is_open) {
                is_open = packet.is_some();
                count(&packet, connection.host);
                match packet {
                    Some(message) => head.receive(now, number, message.slice(LENGTH_BYTES..), &mut out),
                    None => head.closed(now, number, &mut out),
                }
            }
            is_open
        });
        process.map(|it| it.head.poll(now, &mut out));
        let mut has_ended = false;
        for action in out.actions {
            match action {
                Action::Send { link, head, .. } => {
                    _ = self.connections.entry(link).and_modify(|it| it.down.push_back(Some(head)))
                }
                Action::Close(link) => {
                    _ = self.connections.entry(link).and_modify(|it| it.down.push_back(None))
                }
                Action::Exit(_) => has_ended = true,
                other => panic!("{other:?}"),
            }
        }
        has_ended
    }
}
