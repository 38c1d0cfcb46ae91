//! The stream as datagrams: joining the groups, and matching what arrives with what each sender announces.
//!
//! Any worker can seal a datagram, so a block is used only once its sender has announced it over their connection,
//! with the digest of its header. A forged frame can spoil a block, but never change the hashes that judge it.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use reshuffle_multicast::{
    datagram::{Key, Opener, Rejected},
    framing::{header_digest, receiver_id},
    groups::Groups,
};
use reshuffle_wire::{
    block::Header,
    control::Loss,
    frame::{BlockId, Frame, Incarnation, frames},
    message::{self, Malformed},
    multicast::{Announcement, MulticastSettings, SocketReport},
    repair::{Assembler, RepairRequest},
};

use super::reach::{Heard, Reach};
use crate::{
    LinkId, MulticastSocket, Outbox, Time, machine::ms, relay::LossyPath, worker::cache::SampleCache,
};

/// A connection can overtake datagrams, so a frame is lost only this long after the word that it was sent.
const REORDERING: Duration = ms(20);
/// Whole blocks wait for their announcements within these limits. Some were meant for other workers.
const MAX_UNANNOUNCED_BYTES: usize = 64 << 20;
const MAX_UNANNOUNCED_BLOCKS: usize = 1 << 16;
const KEEP_UNANNOUNCED_FOR: Duration = ms(10_000);

/// This worker's place in the groups.
pub struct GroupMember {
    pub settings: MulticastSettings,
    worker: String,
    socket: Socket,
    /// Drops datagrams for `--loss`.
    path: LossyPath,
    pub reach: Reach,
}

enum Socket {
    Unopened,
    Joining(LinkId),
    Joined(LinkId),
    Failed,
}

impl GroupMember {
    pub fn new(settings: MulticastSettings, worker: &str) -> Self {
        let path = LossyPath::new(receiver_id(worker).into());
        Self { settings, worker: worker.into(), socket: Socket::Unopened, path, reach: Reach::default() }
    }

    pub fn set_loss(&mut self, loss: &Loss) {
        self.path.configure(loss, &self.worker);
    }

    pub fn link(&self) -> Option<LinkId> {
        match self.socket {
            Socket::Joining(link) | Socket::Joined(link) => Some(link),
            Socket::Unopened | Socket::Failed => None,
        }
    }

    pub fn is_joining(&self) -> bool {
        matches!(self.socket, Socket::Unopened | Socket::Joining(_))
    }

    pub fn join_if_due(&mut self, out: &mut Outbox) {
        let Socket::Unopened = self.socket else { return };
        match Groups::within(self.settings.range, self.settings.max_groups) {
            Ok(all) => {
                let groups =
                    all.joined_by(&self.worker).into_iter().map(|group| all.address(group)).collect();
                let (port, receiver) = (self.settings.port, receiver_id(&self.worker));
                self.socket =
                    Socket::Joining(out.open_multicast(MulticastSocket::Receive { port, groups, receiver }));
            }
            Err(error) => self.fail(error.to_string()),
        }
    }

    /// Takes a message from its link, and returns whether that is a datagram to be opened.
    pub fn receive(&mut self, body: &[u8], out: &mut Outbox) -> bool {
        let Socket::Joining(link) = self.socket else { return true };
        match message::decode(body) {
            Ok(SocketReport::Receiving { mtu }) => {
                self.socket = Socket::Joined(link);
                self.reach.joined(mtu);
            }
            report => {
                out.close(link);
                self.fail(if let Ok(SocketReport::Failed(cause)) = report {
                    cause
                } else {
                    "no socket".into()
                });
            }
        }
        false
    }

    fn fail(&mut self, cause: String) {
        tracing::warn!("cannot join the multicast groups: {cause}");
        self.socket = Socket::Failed;
        self.reach.cannot_join(cause);
    }

    pub fn loses_next(&mut self) -> bool {
        self.path.loses_next()
    }

    pub fn stream_from(&self, sender: Incarnation, key: [u8; 20], mtu: u16) -> DatagramStream {
        DatagramStream {
            sender,
            mtu,
            opener: Opener::new(&Key::from_bytes(key), receiver_id(&self.worker)),
            assembler: Assembler::default(),
            unannounced: Unannounced::default(),
            awaited: BTreeMap::new(),
            answers: VecDeque::new(),
            heard: Vec::new(),
        }
    }
}

/// The blocks of one sender. They go by their numbers.
pub struct DatagramStream {
    sender: Incarnation,
    mtu: u16,
    opener: Opener,
    assembler: Assembler,
    unannounced: Unannounced,
    /// Announced, and not yet whole.
    awaited: BTreeMap<u32, Awaited>,
    /// When all frames of a block that were sent will have arrived, earliest first.
    answers: VecDeque<(Time, u32)>,
    /// How the latest blocks came, until it is passed on.
    heard: Vec<Heard>,
}

struct Awaited {
    announcement: Announcement,
    announced_at: Time,
    has_asked: bool,
}

impl DatagramStream {
    /// Opens a datagram in place, and returns its frame if it has one. Fails if it is another sender's.
    pub fn open<'a>(&mut self, datagram: &'a mut [u8]) -> Result<Option<Frame<'a>>, Rejected> {
        match self.opener.open(datagram) {
            Ok(opened) => Ok(frames(opened.plaintext).next().and_then(Result::ok)),
            Err(Rejected::OtherKey) => Err(Rejected::OtherKey),
            Err(_) => Ok(None),
        }
    }

    /// Takes a frame, whether from a datagram or sent again over the connection.
    pub fn accept(&mut self, now: Time, frame: Frame<'_>, cache: &mut SampleCache) {
        if !frame.sharding.is_for_datagrams() || frame.block.sender != self.sender {
            return;
        }
        let Some(block) = self.assembler.accept(now, frame) else { return };
        self.assembler.recycle(cache.buffer(block.len()));
        match self.awaited.remove(&frame.block.number) {
            Some(Awaited { announcement, has_asked, .. }) => {
                self.heard.extend((!has_asked).then_some(Heard::Enough));
                deliver(block, announcement, cache);
            }
            None => self.unannounced.insert(now, frame.block.number, block),
        }
    }

    pub fn announced(
        &mut self,
        now: Time,
        announcement: Announcement,
        cache: &mut SampleCache,
    ) -> Result<(), Malformed> {
        let (number, sharding) =
            (announcement.number, announcement.sharding().ok_or(Malformed("announcement"))?);
        if let Some(block) = self.unannounced.remove(number) {
            self.heard.push(Heard::Enough);
            deliver(block, announcement, cache);
        } else {
            self.assembler.expect(now, self.id(number), sharding);
            self.awaited.insert(number, Awaited { announcement, announced_at: now, has_asked: false });
            self.answered(now, number);
        }
        Ok(())
    }

    /// The sender has sent all that it will of this block, unless it is asked again.
    pub fn answered(&mut self, now: Time, number: u32) {
        if self.awaited.contains_key(&number) {
            self.answers.push_back((now + REORDERING, number));
        }
    }

    /// Returns the requests that are due.
    pub fn poll(&mut self, now: Time, reach: &mut Reach) -> Vec<RepairRequest> {
        self.unannounced.drop_oldest(now);
        let mut is_any_due = false;
        while let Some((_, number)) = self.answers.pop_front_if(|(at, _)| *at <= now) {
            let block = self.id(number);
            self.assembler.answered(block..=block);
            is_any_due = true;
        }
        let requests = if is_any_due { self.assembler.requests() } else { Vec::new() };
        for request in &requests {
            if let Some(awaited) = self.awaited.get_mut(&request.block.number).filter(|it| !it.has_asked) {
                awaited.has_asked = true;
                self.heard.extend(awaited.announcement.sharding().map(|it| Heard::of(it, &request.missing)));
            }
        }
        let sender = self.sender;
        self.awaited.retain(|&number, _| self.assembler.is_open(BlockId { sender, number }));
        for heard in self.heard.drain(..) {
            reach.record(heard, self.mtu);
        }
        requests
    }

    pub fn due_at(&self) -> Option<Time> {
        self.answers.front().map(|(at, _)| *at).filter(|_| !self.awaited.is_empty())
    }

    /// Whether a block that was announced at or before `time` may still be completed.
    pub fn is_repairing_since(&self, time: Time) -> bool {
        self.awaited.values().any(|awaited| awaited.announced_at <= time)
    }

    fn id(&self, number: u32) -> BlockId {
        BlockId { sender: self.sender, number }
    }
}

/// Gives the cache a block if its header is the one that was announced. If not, its samples are fetched later.
fn deliver(block: Vec<u8>, announcement: Announcement, cache: &mut SampleCache) {
    let is_genuine = block.len() == announcement.block_bytes as usize
        && Header::parse(&block)
            .is_ok_and(|(_, end)| header_digest(&block[..end]) == announcement.header_digest);
    if !is_genuine || cache.accept(block).is_err() {
        tracing::debug!(block = announcement.number, "dropped a block with a forged frame");
    }
}

#[derive(Default)]
struct Unannounced {
    blocks: BTreeMap<u32, Vec<u8>>,
    bytes: usize,
    /// It also lists blocks that have since been removed.
    oldest_first: VecDeque<(Time, u32)>,
}

impl Unannounced {
    fn insert(&mut self, now: Time, number: u32, mut block: Vec<u8>) {
        self.remove(number);
        // It may have a far longer block's memory.
        block.shrink_to(2 * block.len());
        self.bytes += block.len();
        self.blocks.insert(number, block);
        self.oldest_first.push_back((now, number));
        self.drop_oldest(now);
    }

    fn remove(&mut self, number: u32) -> Option<Vec<u8>> {
        self.blocks.remove(&number).inspect(|block| self.bytes -= block.len())
    }

    fn drop_oldest(&mut self, now: Time) {
        while let Some(&(at, number)) = self.oldest_first.front()
            && (now >= at + KEEP_UNANNOUNCED_FOR
                || self.bytes > MAX_UNANNOUNCED_BYTES
                || self.oldest_first.len() > MAX_UNANNOUNCED_BLOCKS)
        {
            self.oldest_first.pop_front();
            self.remove(number);
        }
    }
}
