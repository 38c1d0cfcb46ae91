//! Ordered streams between hosts. As with TCP, a partition or a stall holds bytes back and loses none;
//! only a reset or a dead end does.

use std::{
    collections::{BTreeMap, VecDeque},
    fmt,
    time::Duration,
};

use bytes::Bytes;
use reshuffle_node::{LinkId, Time};

use crate::random::Random;

/// A place where one process runs at a time. Its name is also its address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Host {
    Master(usize),
    Sender(usize),
    Relay(usize),
    Worker(usize),
    /// A worker, and a local rank on its machine.
    Trainer(usize, u16),
    Operator,
    /// Not a place, but one [process](crate::impostor) that calls under a worker's name.
    Impostor(usize),
}

impl fmt::Display for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Master(number) => write!(f, "m{number}"),
            Self::Sender(number) => write!(f, "s{number}"),
            Self::Relay(number) => write!(f, "r{number}"),
            Self::Worker(number) => write!(f, "w{number}"),
            Self::Trainer(worker, rank) => write!(f, "t{worker}.{rank}"),
            Self::Operator => f.write_str("operator"),
            Self::Impostor(number) => write!(f, "x{number}"),
        }
    }
}

/// One end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct End {
    pub connection: usize,
    pub host: Host,
    pub peer: Host,
    dialled: bool,
}

impl End {
    /// Whether one worker has accepted it from another.
    pub fn is_from_peer(self) -> bool {
        !self.dialled && matches!((self.host, self.peer), (Host::Worker(_), Host::Worker(_)))
    }

    pub fn has_dialled(self) -> bool {
        self.dialled
    }

    pub fn other(self) -> Self {
        Self { host: self.peer, peer: self.host, dialled: !self.dialled, ..self }
    }
}

pub enum Packet {
    Open,
    Message(Bytes),
    Close,
}

/// What is on its way to one end, and who is there.
#[derive(Default)]
struct Lane {
    packets: VecDeque<Packet>,
    clear_at: Time,
    stalled_until: Time,
    closing: bool,
    link: Option<LinkId>,
}

pub struct Network {
    lanes: Vec<[Lane; 2]>,
    /// By (from, to).
    cut_until: BTreeMap<(Host, Host), Time>,
    /// See [`Self::wall_off`].
    walled_until: BTreeMap<(Host, Host), Time>,
    longest_delay: Duration,
    random: Random,
}

impl Network {
    const LOCAL_DELAY: Duration = Duration::from_micros(50);

    pub fn new(longest_delay: Duration, random: Random) -> Self {
        Self {
            lanes: Vec::new(),
            cut_until: BTreeMap::new(),
            walled_until: BTreeMap::new(),
            longest_delay,
            random,
        }
    }

    pub fn connect(&mut self, host: Host, peer: Host) -> End {
        self.lanes.push(Default::default());
        End { connection: self.lanes.len() - 1, host, peer, dialled: true }
    }

    /// What the process at this end calls it, while it has it open.
    pub fn link(&mut self, end: End) -> &mut Option<LinkId> {
        &mut self.lane(end).link
    }

    /// Returns when to call [`Self::arrive`], unless nothing more can go that way.
    pub fn send(&mut self, now: Time, to: End, packet: Packet) -> Option<Time> {
        let delay = match (to.host, to.peer) {
            (Host::Trainer(..), _) | (_, Host::Trainer(..)) => Self::LOCAL_DELAY,
            _ => Duration::from_micros(self.random.scale(50..self.longest_delay.as_micros() as u64)),
        };
        let lane = Some(self.lane(to)).filter(|lane| !lane.closing)?;
        lane.closing = matches!(packet, Packet::Close);
        lane.packets.push_back(packet);
        lane.clear_at = lane.clear_at.max(now + delay);
        Some(lane.clear_at)
    }

    /// The next packet, or else when to try again.
    pub fn arrive(&mut self, now: Time, at: End) -> Result<Option<Packet>, Time> {
        let cut_until = self.end_of_cut(at.peer, at.host);
        let lane = self.lane(at);
        match cut_until.max(lane.stalled_until) {
            until if now < until => Err(until),
            _ => Ok(lane.packets.pop_front()),
        }
    }

    pub fn lose_in_flight(&mut self, to: End) {
        let lane = self.lane(to);
        lane.packets.clear();
        lane.closing = false;
    }

    /// The next packet takes so much longer, after those before it. Returns when it will arrive.
    pub fn slow_down(&mut self, now: Time, to: End, by: Duration) -> Time {
        let lane = self.lane(to);
        lane.clear_at = lane.clear_at.max(now) + by;
        lane.clear_at
    }

    pub fn stall(&mut self, to: End, until: Time) {
        self.lane(to).stalled_until = until;
    }

    pub fn cut(&mut self, from: Host, to: Host, until: Time) {
        self.cut_until.insert((from, to), until);
    }

    /// A cut both ways, which a later and shorter one does not end.
    pub fn wall_off(&mut self, one: Host, other: Host, until: Time) {
        self.walled_until.extend([((one, other), until), ((other, one), until)]);
    }

    pub fn is_cut(&self, now: Time, from: Host, to: Host) -> bool {
        now < self.end_of_cut(from, to)
    }

    fn end_of_cut(&self, from: Host, to: Host) -> Time {
        let [cut, wall] = [&self.cut_until, &self.walled_until].map(|it| it.get(&(from, to)).copied());
        cut.max(wall).unwrap_or_default()
    }

    fn lane(&mut self, to: End) -> &mut Lane {
        &mut self.lanes[to.connection][usize::from(to.dialled)]
    }
}
