//! What a sender has waiting for the link, paced in bytes on the wire. Repairs go first.
//!
//! Several blocks take turns, a few datagrams at a time. A whole block at once would overflow the queue of a
//! port that is slower than the link.

use std::{collections::VecDeque, rc::Rc, time::Duration};

use bytes::Bytes;
use reshuffle_marks::mark;
use reshuffle_multicast::datagram::{MAX_BURST_DATAGRAMS, overhead_bytes};
use reshuffle_node::{LinkId, Time, machine::ms};
use reshuffle_wire::{
    frame::frames,
    message::{LENGTH_BYTES, decode_head},
    multicast::{BLOCKS_TAKING_TURNS, connection_wire_bytes, datagram_wire_bytes},
    relay::{Address, FromRelay, Purpose, Receivers},
};

use crate::{
    route::Route,
    throughput::Throughput,
    transport::{Burst, ChunkId},
};

/// What one system call can send: 64 KiB with the seals.
const MAX_TURN_BYTES: usize = 63_000;
/// On a slow link a turn is shorter, so that a repair need not wait long.
const MAX_TURN_TAKES: Duration = ms(5);
/// A block counts against a worker's window only once all of it has gone. Until then its socket must have room for it.
const UNFINISHED_BYTES_A_WORKER: usize = 2 << 20;
/// In bits a second.
const OVERFLOWS_SOCKETS_FROM: u64 = 10_000_000_000;
/// So much waits, which keeps the link busy while the encoders are not.
const WINDOW: Duration = ms(50);
/// On a fast link that is cut to so many bytes, but not below a few of the timer's ticks.
const USUAL_WINDOW_BYTES: u64 = 16 << 20;
const SHORTEST_WINDOW: Duration = ms(6);
const MAX_WINDOW_BYTES: u64 = 96 << 20;
/// A sender that was kept from its core makes up for so much lost time. More would be a flood.
const CATCH_UP: Duration = ms(20);
const MAX_REPAIR_BYTES: u64 = 64 << 20;
const MAX_ENTRIES: usize = 1 << 16;

pub enum Content {
    Multicast(Box<Transmission>),
    Unicast {
        burst: Burst,
        purpose: Purpose,
    },
    /// The end of a fetch or a repair. It queues only to stay behind its frames.
    End {
        link: LinkId,
        message: FromRelay,
    },
}

/// Frames on their way to a group.
pub struct Transmission {
    pub burst: Burst,
    /// Absent for parity.
    pub chunk: Option<ChunkId>,
    /// Chosen when the first frames leave.
    pub route: Option<Rc<Route>>,
    unsent: Bytes,
    /// Only the last frame can be shorter.
    pub frame_bytes: usize,
}

impl Transmission {
    fn turn_bytes(&self, bits_per_second: Option<u64>) -> usize {
        let frames =
            bytes_in(MAX_TURN_TAKES, bits_per_second).min(u32::MAX.into()) as usize / self.frame_bytes;
        let most = MAX_TURN_BYTES / (self.frame_bytes + overhead_bytes(self.listed()));
        (frames.min(most).clamp(1, MAX_BURST_DATAGRAMS) * self.frame_bytes).min(self.unsent.len())
    }

    fn listed(&self) -> usize {
        self.burst.to.listed()
    }

    /// Each block in turn adds to what its receivers must take unchecked, so there are fewer if most have the same ones.
    fn blocks_taking_turns(&self, workers: usize, bits_per_second: Option<u64>) -> usize {
        if bits_per_second.is_some_and(|rate| rate < OVERFLOWS_SOCKETS_FROM) {
            return BLOCKS_TAKING_TURNS;
        }
        let receivers = self.route.as_ref().map_or(1, |route| route.links.len().max(1));
        let blocks_a_worker = (UNFINISHED_BYTES_A_WORKER / self.burst.frames.len()).max(1);
        (blocks_a_worker * workers).div_ceil(receivers).clamp(1, BLOCKS_TAKING_TURNS)
    }

    pub fn take_frames(&mut self, bits_per_second: Option<u64>) -> Bytes {
        self.unsent.split_to(self.turn_bytes(bits_per_second))
    }

    pub fn is_done(&self) -> bool {
        self.unsent.is_empty()
    }
}

impl Content {
    pub fn multicast(burst: Burst, chunk: Option<ChunkId>) -> Self {
        // The frames lie in another core's cache, so they are read only if need be.
        let (bytes, frame_bytes) = match burst.announcement.and_then(|it| it.sharding()) {
            Some(sharding) => (sharding.framed_bytes(), sharding.header_bytes() + sharding.bytes_of(0)),
            None => {
                let (_, tail) =
                    decode_head::<FromRelay>(&burst.frames[LENGTH_BYTES..]).expect("we made this message");
                (tail.len(), frames(tail).flatten().next().expect("a burst has a frame").bytes.len())
            }
        };
        let unsent = burst.frames.slice(burst.frames.len() - bytes..);
        Self::Multicast(Box::new(Transmission { burst, chunk, route: None, unsent, frame_bytes }))
    }

    fn memory_bytes(&self) -> u64 {
        match self {
            Self::Multicast(transmission) => transmission.burst.frames.len() as u64,
            Self::Unicast { burst, .. } => burst.frames.len() as u64,
            Self::End { .. } => 0,
        }
    }

    /// The bytes of its next turn. An end is charged when it is sent, as other short messages are.
    fn wire_bytes(&self, bits_per_second: Option<u64>, mtu: u16) -> u64 {
        match self {
            Self::Multicast(transmission) => {
                let bytes = transmission.turn_bytes(bits_per_second);
                let datagrams = bytes.div_ceil(transmission.frame_bytes) as u64;
                bytes as u64 + datagrams * datagram_wire_bytes(overhead_bytes(transmission.listed()))
            }
            Self::Unicast { burst, .. } => connection_wire_bytes(burst.frames.len(), mtu),
            Self::End { .. } => 0,
        }
    }

    fn is_stream(&self) -> bool {
        matches!(self, Self::Multicast(transmission) if transmission.chunk.is_some())
    }
}

#[derive(Default)]
struct Line {
    entries: VecDeque<Content>,
    bytes: u64,
}

impl Line {
    fn insert(&mut self, place: usize, content: Content) {
        self.bytes += content.memory_bytes();
        self.entries.insert(place.min(self.entries.len()), content);
    }

    fn remove(&mut self, is_chosen: impl Fn(&Content) -> bool) {
        self.entries.retain(|content| !is_chosen(content));
        self.bytes = self.entries.iter().map(Content::memory_bytes).sum();
    }

    fn pop(&mut self) -> Option<Content> {
        self.entries.pop_front().inspect(|content| self.bytes -= content.memory_bytes())
    }
}

#[derive(Default)]
pub struct LinkQueue {
    repairs: Line,
    /// The stream and the fetches.
    others: Line,
    /// When all that was sent will have crossed. Idle time is not saved up.
    free_at: Time,
    owed_bytes: u64,
    has_fallen_idle: bool,
}

impl LinkQueue {
    pub fn has_room(&self, bits_per_second: Option<u64>, throughput: &Throughput) -> bool {
        let most = throughput.bytes_in(SHORTEST_WINDOW).clamp(USUAL_WINDOW_BYTES, MAX_WINDOW_BYTES);
        self.others.bytes <= bytes_in(WINDOW, bits_per_second).min(most) && self.has_room_for_end()
    }

    pub fn has_room_for_end(&self) -> bool {
        self.others.entries.len() < MAX_ENTRIES
    }

    pub fn has_room_for_repair(&self) -> bool {
        self.repairs.bytes < MAX_REPAIR_BYTES && self.repairs.entries.len() < MAX_ENTRIES
    }

    pub fn has_stream(&self) -> bool {
        self.others.entries.iter().any(Content::is_stream)
    }

    pub fn has_repairs(&self) -> bool {
        !self.repairs.entries.is_empty()
    }

    pub fn push(&mut self, now: Time, content: Content) {
        if self.next().is_none() {
            self.free_at = self.free_at.max(now);
        }
        self.push_behind(content);
    }

    /// For what takes no time on the link.
    pub fn push_behind(&mut self, content: Content) {
        self.others.insert(usize::MAX, content);
    }

    pub fn push_repair(&mut self, content: Content) {
        self.repairs.insert(usize::MAX, content);
    }

    /// Takes back a transmission that has had its turn. Parity goes on at once, since an end waits behind it.
    pub fn resume(&mut self, transmission: Box<Transmission>, workers: usize, bits_per_second: Option<u64>) {
        match transmission.chunk {
            Some(_) => {
                // All that have begun get equal turns, since a worker gives up on a block that many others overtake.
                let has_begun = |it: &Content| matches!(it, Content::Multicast(it) if it.route.is_some());
                let last_begun =
                    self.others.entries.iter().take(BLOCKS_TAKING_TURNS - 1).rposition(has_begun);
                let place = last_begun
                    .map_or(0, |at| at + 1)
                    .max(transmission.blocks_taking_turns(workers, bits_per_second) - 1);
                self.others.insert(place, Content::Multicast(transmission));
            }
            None => self.repairs.insert(0, Content::Multicast(transmission)),
        }
        self.has_fallen_idle = false;
    }

    pub fn withdraw_stream(&mut self) {
        self.others.remove(Content::is_stream);
    }

    /// The frames that were to go over one worker's connection would still take their time on the link.
    pub fn withdraw_repairs_for(&mut self, worker: Address) {
        let is_theirs = |content: &Content| matches!(content, Content::Unicast { burst, .. } if is_only_for(burst, worker));
        mark!(
            "a sender drops the repairs of a worker that has left",
            self.repairs.entries.iter().any(is_theirs)
        );
        self.repairs.remove(is_theirs);
    }

    /// Makes what is queued wait for bytes that did not queue. It waits at most as long again as it takes itself,
    /// or on a very slow link the workers' pings alone would stop the stream.
    pub fn charge(&mut self, wire_bytes: u64) {
        self.owed_bytes += wire_bytes;
    }

    pub fn due_at(&self, bits_per_second: Option<u64>, mtu: u16) -> Option<Time> {
        let wire_bytes = self.next()?.wire_bytes(bits_per_second, mtu);
        Some(self.free_at + time_for(wire_bytes + self.owed_bytes.min(wire_bytes), bits_per_second))
    }

    /// Removes what goes next, with its bytes on the wire, if it is due. While `paused`, only repairs go.
    pub fn pop_due(
        &mut self,
        now: Time,
        bits_per_second: Option<u64>,
        mtu: u16,
        paused: bool,
    ) -> Option<(Content, u64)> {
        if self.next().is_none() || (paused && !self.has_repairs()) {
            (self.free_at, self.owed_bytes) = (self.free_at.max(now), 0);
            return None;
        }
        let due_at = self.due_at(bits_per_second, mtu).filter(|&at| at <= now)?;
        self.free_at = due_at.max(now.saturating_sub(CATCH_UP));
        let content = self.repairs.pop().or_else(|| self.others.pop())?;
        self.has_fallen_idle = self.next().is_none();
        let wire_bytes = content.wire_bytes(bits_per_second, mtu);
        self.owed_bytes = self.owed_bytes.saturating_sub(wire_bytes);
        Some((content, wire_bytes))
    }

    /// Whether it has run empty since the last call.
    pub fn take_fell_idle(&mut self) -> bool {
        std::mem::take(&mut self.has_fallen_idle)
    }

    fn next(&self) -> Option<&Content> {
        self.repairs.entries.front().or(self.others.entries.front())
    }
}

pub fn is_only_for(burst: &Burst, worker: Address) -> bool {
    matches!(&burst.to, Receivers::These(these) if these[..] == [worker])
}

fn bytes_in(time: Duration, bits_per_second: Option<u64>) -> u64 {
    bits_per_second.map_or(u64::MAX, |rate| (rate as f64 / 8.0 * time.as_secs_f64()) as u64)
}

fn time_for(bytes: u64, bits_per_second: Option<u64>) -> Duration {
    bits_per_second
        .map_or(Duration::ZERO, |rate| Duration::from_secs_f64(bytes as f64 * 8.0 / rate.max(1) as f64))
}
