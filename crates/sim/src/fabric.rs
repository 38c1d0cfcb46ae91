//! The switches of a multicast job. Unlike a connection, they may lose, repeat and reorder what they carry, and a
//! worker that holds the key may forge it.

use std::{
    collections::{BTreeMap, VecDeque},
    net::Ipv4Addr,
    time::Duration,
};

use bytes::Bytes;
use reshuffle_multicast::datagram::{Key, Opener, ReceiverId, Sealer};
use reshuffle_node::{LinkId, MulticastSocket};
use reshuffle_wire::{
    block::Header,
    frame::{Frame, frames},
    message::{self, LENGTH_BYTES},
    multicast::{IP_UDP_HEADER_BYTES, SocketReport},
};

use crate::{
    judge::{Verdict, ensure},
    network::Host,
    random::Random,
    recording::Step,
    world::{Event, World},
};

/// What is wrong with a job's switches. It lasts beyond the other faults.
#[derive(Clone, Debug, Default)]
pub struct FabricFaults {
    /// One datagram in so many begins a run of losses, for all its receivers at once.
    loses_runs: Option<usize>,
    repeats: Option<usize>,
    forges: Option<usize>,
    /// Beyond the delay of a connection.
    longest_extra_delay: Option<Duration>,
    socket_datagrams: Option<usize>,
    unreached: Option<(usize, Unreached)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Unreached {
    CannotJoin,
    Blocked,
    OddGroups,
    LongDatagrams,
}

impl FabricFaults {
    pub fn draw(workers: usize, random: &mut Random) -> Self {
        let mut sometimes = |options: &[usize]| random.one_in(3).then(|| random.pick(options));
        let (loses_runs, repeats, forges) = (sometimes(&[5, 30]), sometimes(&[2, 20]), sometimes(&[3, 30]));
        let socket_datagrams = sometimes(&[1, 8]);
        let ways =
            [Unreached::CannotJoin, Unreached::Blocked, Unreached::OddGroups, Unreached::LongDatagrams];
        Self {
            loses_runs,
            repeats,
            forges,
            socket_datagrams,
            longest_extra_delay: random.one_in(3).then(|| random.millis(2..2000)),
            unreached: random.one_in(3).then(|| (random.below(workers), random.pick(&ways))),
        }
    }

    fn of(&self, host: Host) -> Option<Unreached> {
        self.unreached.filter(|&(worker, _)| host == Host::Worker(worker)).map(|(_, way)| way)
    }
}

/// A process's multicast sockets.
pub struct Socket {
    pub link: LinkId,
    kind: MulticastSocket,
    secret: [u8; 20],
    pub inbox: VecDeque<Bytes>,
}

pub struct Fabric {
    /// How many more of each sender's datagrams are lost in this run.
    losing: BTreeMap<Host, u64>,
    random: Random,
}

impl Fabric {
    pub fn new(seed: u64) -> Self {
        Self { losing: BTreeMap::new(), random: Random::new(seed, "fabric") }
    }
}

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

    pub fn multicast(
        &mut self,
        from: Host,
        group: Ipv4Addr,
        datagrams: &Bytes,
        datagram_bytes: usize,
    ) -> Verdict {
        let mtu = self.scenario.link.multicast.ok_or("a job with relays multicasts")?.mtu;
        ensure!(IP_UDP_HEADER_BYTES + datagram_bytes <= mtu.into(), "{from} sends beyond the MTU");
        let secret = self.processes[&from].socket.as_ref().ok_or("a sender has no socket")?.secret;
        let faults = self.scenario.fabric.clone();
        for datagram in datagrams.chunks(datagram_bytes).map(|it| datagrams.slice_ref(it)) {
            self.judge.link.multicast(datagram.len());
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

/// The datagram with one byte changed, and its checksum and seal made good. If it holds a whole plain sample, so
/// is the hash of that.
fn forged(datagram: &[u8], receiver: ReceiverId, secret: [u8; 20], random: &mut Random) -> Option<Bytes> {
    let mut datagram = datagram.to_vec();
    let opened = Opener::new(&Key::from_bytes(secret), receiver).open(&mut datagram).ok()?;
    let frame = frames(opened.plaintext).next()?.ok()?;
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
