//! Carrying datagrams across the [fabric](crate::fabric), with its faults.

use std::{net::Ipv4Addr, time::Duration};

use bytes::Bytes;
use reshuffle_multicast::datagram::{Key, Opener, RECEIVERS_AT, ReceiverId, Sealer, UnsealedBurst};
use reshuffle_node::{LinkId, MulticastSocket};
use reshuffle_wire::{
    block::Header,
    frame::{Frame, frames},
    message::{self, LENGTH_BYTES},
    multicast::{IP_UDP_HEADER_BYTES, SocketReport},
};

use crate::{
    fabric::{Fabric, Socket, Unreached},
    judge::{Verdict, ensure},
    network::Host,
    random::Random,
    recording::Step,
    world::{Event, World},
};

impl World {
    pub fn open_multicast(&mut self, host: Host, link: LinkId, kind: MulticastSocket) {
        let secret = std::array::from_fn(|_| self.fabric.random.any() as u8);
        let report = match kind {
            MulticastSocket::Send { .. } => {
                SocketReport::Sending { address: host.to_string(), mtu: 9000, secret }
            }
            _ if self.scenario.fabric.of(host) == Some(Unreached::CannotJoin) => {
                SocketReport::Failed("no".into())
            }
            MulticastSocket::Receive { .. } => SocketReport::Receiving { mtu: 9000 },
        };
        let inbox = [message::encode(&report).slice(LENGTH_BYTES..)].into();
        self.processes.entry(host).and_modify(|it| it.socket = Some(Socket { link, kind, secret, inbox }));
        self.wake(host, self.now);
    }

    pub fn multicast(&mut self, from: Host, batch: u64, bursts: &[(Ipv4Addr, UnsealedBurst)]) -> Verdict {
        bursts.iter().try_for_each(|(group, burst)| self.multicast_burst(from, *group, burst))?;
        if let Some(socket) = self.processes.get_mut(&from).and_then(|process| process.socket.as_mut()) {
            socket.inbox.push_back(message::encode(&SocketReport::Sent { batch }).slice(LENGTH_BYTES..));
            self.wake(from, self.now);
        }
        Ok(())
    }

    fn multicast_burst(&mut self, from: Host, group: Ipv4Addr, burst: &UnsealedBurst) -> Verdict {
        let mut datagrams = Vec::new();
        burst.seal(&mut datagrams);
        let (datagrams, datagram_bytes) = (Bytes::from(datagrams), burst.datagram_bytes());
        let mtu = self.scenario.link.multicast.ok_or("a job with relays multicasts")?.mtu;
        ensure!(IP_UDP_HEADER_BYTES + datagram_bytes <= mtu.into(), "{from} sends beyond the MTU");
        let secret = self.processes[&from].socket.as_ref().ok_or("a sender has no socket")?.secret;
        let faults = self.scenario.fabric.clone();
        for datagram in datagrams.chunks(datagram_bytes).map(|it| datagrams.slice_ref(it)) {
            let plaintext = opened(&datagram, secret).ok_or("a datagram does not open")?;
            self.judge.link.multicast(self.now, secret, datagram.len(), &plaintext)?;
            let Fabric { losing, random } = &mut self.fabric;
            let losing = losing.entry(from).or_default();
            if faults.loses_runs.is_some_and(|odds| random.one_in(odds)) {
                *losing = random.scale(1..16);
            }
            if *losing > 0 {
                *losing -= 1;
                continue;
            }
            for (host, receiver) in self.members_of(group) {
                let is_dropped = match faults.of(host) {
                    Some(Unreached::OddGroups) => group.to_bits() % 2 == 1,
                    Some(Unreached::LongDatagrams) => datagram.len() > 300,
                    way => way.is_some(),
                };
                if !is_dropped && !self.network.is_cut(self.now, from, host) {
                    self.send_datagram(host, receiver, &datagram, secret);
                }
            }
        }
        Ok(())
    }

    fn members_of(&self, group: Ipv4Addr) -> Vec<(Host, ReceiverId)> {
        let members =
            self.processes.iter().filter_map(|(&host, process)| match &process.socket.as_ref()?.kind {
                MulticastSocket::Receive { groups, receiver, .. } => {
                    groups.binary_search(&group).is_ok().then_some((host, *receiver))
                }
                MulticastSocket::Send { .. } => None,
            });
        members.collect()
    }

    fn send_datagram(&mut self, to: Host, receiver: ReceiverId, datagram: &Bytes, secret: [u8; 20]) {
        let (faults, random) = (&self.scenario.fabric, &mut self.fabric.random);
        let mut copies = vec![datagram.clone()];
        copies.extend(faults.repeats.filter(|&odds| random.one_in(odds)).map(|_| datagram.clone()));
        if faults.forges.is_some_and(|odds| random.one_in(odds)) {
            copies.extend(forged(datagram, receiver, secret, random));
        }
        let longest = self.scenario.longest_delay + faults.longest_extra_delay.unwrap_or_default();
        for copy in copies {
            let delay = Duration::from_micros(self.fabric.random.scale(50..longest.as_micros() as u64));
            self.after(delay, Event::Datagram(to, copy));
        }
    }

    pub fn datagram_arrives(&mut self, host: Host, datagram: Bytes) {
        let room = self.scenario.fabric.socket_datagrams.unwrap_or(usize::MAX);
        if let Some(socket) = self.processes.get_mut(&host).and_then(|process| process.socket.as_mut())
            && socket.inbox.len() < room
        {
            socket.inbox.push_back(datagram);
            self.wake(host, self.now);
        }
    }

    /// As the shell does, it hands over all that waits in the socket before the machine is polled.
    pub fn read_datagrams(&mut self, host: Host) -> Verdict {
        while let Some(socket) = self.processes.get_mut(&host).and_then(|process| process.socket.as_mut())
            && let Some(body) = socket.inbox.pop_front()
        {
            let (now, link) = (self.now, socket.link);
            self.trace.record(now, host, Step::Receive { link: self.processes[&host].place_of(link) }, &body);
            self.call(host, |machine, out| machine.receive(now, link, body, out))?;
        }
        Ok(())
    }
}

/// The plaintext, as the first of the datagram's receivers gets it.
pub fn opened(datagram: &[u8], secret: [u8; 20]) -> Option<Vec<u8>> {
    let receiver = ReceiverId::from_be_bytes(*datagram.get(RECEIVERS_AT..)?.first_chunk()?);
    Some(
        Opener::new(&Key::from_bytes(secret), receiver)
            .open(datagram, &mut Vec::new())
            .ok()?
            .plaintext
            .to_vec(),
    )
}

/// The datagram with one byte changed, and its checksum and seal made good. If it holds a whole plain sample, so
/// is the hash of that.
fn forged(datagram: &[u8], receiver: ReceiverId, secret: [u8; 20], random: &mut Random) -> Option<Bytes> {
    let genuine = opened(datagram, secret)?;
    let frame = frames(&genuine).next()?.ok()?;
    let mut content = frame.content().to_vec();
    let at = random.below(content.len());
    content[at] ^= 1;
    if let Ok((mut header, start)) = Header::parse(&content)
        && let [label] = &mut header.labels[..]
        && at >= start
    {
        label.hash = blake3::hash(&content[start..]).into();
        let mut head = Vec::new();
        header.write(&mut head);
        content[..start].copy_from_slice(head.get(..start)?);
    }
    let (mut plaintext, mut sealed) = (Vec::new(), Vec::new());
    Frame::write(&mut plaintext, frame.block, frame.sharding, frame.shard, &content);
    Sealer::new(secret).seal(&[receiver], &plaintext, &mut sealed);
    Some(sealed.into())
}
