//! What a node is to whatever runs it.

use std::{any::Any, net::Ipv4Addr, sync::Arc, time::Duration};

use bytes::Bytes;
use reshuffle_list::List;
use reshuffle_multicast::datagram::{ReceiverId, UnsealedBurst};
use reshuffle_wire::{
    access::Role,
    frame::Incarnation,
    message::{self, Message},
    pool::Buffer,
};
use smallvec::SmallVec;

use crate::Vitals;

/// Time since the Unix epoch, by a clock that never steps back. Nodes never compare their clocks.
pub type Time = Duration;

/// An ordered, reliable stream of messages that may break or stall at any moment. Ids are never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

#[derive(Clone, Debug)]
pub struct Identity {
    pub name: String,
    pub incarnation: Incarnation,
}

/// Does the work on a message that needs nothing of the machine's state, such as hashing it. It may block.
pub type Prepare = Box<dyn Fn(Bytes) -> Prepared + Send>;
pub type Prepared = Box<dyn Any + Send>;

pub trait Machine {
    /// A message without its length. A link that a peer opened is first heard of this way.
    fn receive(&mut self, now: Time, link: LinkId, body: Bytes, out: &mut Outbox);

    /// As [`Self::receive`], for a machine that would change the message in place.
    fn receive_owned(&mut self, now: Time, link: LinkId, body: Buffer, out: &mut Outbox) {
        self.receive(now, link, body.share(), out);
    }

    /// As [`Self::receive`], from a caller at the address that [`Action::Listen`] gave. A worker must not take that
    /// for one of its trainers.
    fn receive_from_peer(&mut self, now: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        self.receive(now, link, body, out);
    }

    /// The work that a thread which reads this link should do on each message, while that is in its core's cache.
    /// Only a link that the machine has dialled may have any, since no role is checked for prepared messages.
    fn preparer(&self, _link: LinkId) -> Option<Prepare> {
        None
    }

    /// As [`Self::receive`], for what the link's [`Self::preparer`] has made of a message. Any message may also come
    /// unprepared.
    fn receive_prepared(&mut self, _now: Time, _link: LinkId, _prepared: Prepared, _out: &mut Outbox) {}

    /// A message is on its way in, and so many `bytes` of it have come. On a narrow link a block takes longer than a
    /// peer may be silent, so this is a sign of life. It is given a few times a second, unless the message trickles.
    fn receive_part(&mut self, _now: Time, _link: LinkId, _bytes: usize, _out: &mut Outbox) {}

    /// The link broke or could not be made. Not called for links that the machine itself closed.
    fn closed(&mut self, now: Time, link: LinkId, out: &mut Outbox);

    /// While this is false, what the link brings is left unread, which in the end holds its peer back. The last
    /// words of a caller that has hung up may come all the same.
    fn reads_from(&self, _link: LinkId) -> bool {
        true
    }

    /// Called after each batch of the above, and no later than the time that it last returned.
    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time;

    fn vitals(&self, _now: Time) -> Option<Vitals> {
        None
    }
}

pub type Pieces = SmallVec<[Bytes; 1]>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Messages may be sent at once; they wait for the connection.
    Dial {
        link: LinkId,
        address: String,
        /// In a job with credentials, the link fails unless the other end proves to have this role.
        peer: Role,
    },
    /// One message, length included, in pieces so that payload is shared and never copied.
    Send {
        link: LinkId,
        head: Bytes,
        tail: Pieces,
    },
    /// Hands the trainer on this link a descriptor of the list, no later than the next message.
    Attach {
        link: LinkId,
        list: Arc<List>,
    },
    /// Nothing more is received from the link. What was sent before still goes out if it can.
    Close(LinkId),
    Exit(Exit),
    /// The master on this link has welcomed the node. By default, workers are reached the way that it is.
    Follow(LinkId),
    /// Links to a live peer keep stalling. Unless the master's did too, those to senders and relays are closed, and new ones keep to
    /// packets that any Ethernet carries, both ways, for as long as large ones do not get through to that peer and back.
    TrySmallPackets(Suspect),
    /// Likewise, but only for links that are dialled to that peer.
    UseSmallPacketsWith(Suspect),
    /// Listens for workers, unless the node does already. The link brings one
    /// [`Listening`](reshuffle_wire::peer::Listening), and another whenever the node's address has changed.
    Listen(LinkId),
    /// Opens the node's multicast sockets, in place of any before. The link's first message is a
    /// [`SocketReport`](reshuffle_wire::multicast::SocketReport), and at a worker each later one is a datagram.
    OpenMulticast {
        link: LinkId,
        socket: MulticastSocket,
    },
    /// Datagrams to be sealed and sent to their groups. Any may be lost, repeated or late. The link answers with
    /// [`Sent`](reshuffle_wire::multicast::SocketReport::Sent), for batches in any order.
    Multicast {
        link: LinkId,
        batch: u64,
        bursts: Vec<(Ipv4Addr, UnsealedBurst)>,
    },
}

/// A peer on the way to which some port may drop large packets.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Suspect {
    pub address: String,
    pub peer: Role,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MulticastSocket {
    /// Also listens for workers, and reports again whenever the node's address has changed. The MTU is that of the
    /// way to `group`.
    Send {
        port: u16,
        ttl: u8,
        group: Ipv4Addr,
    },
    Receive {
        port: u16,
        groups: Vec<Ipv4Addr>,
        receiver: ReceiverId,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Exit {
    /// Restarting would not help until somebody acts.
    #[error("{0}")]
    Fatal(String),
    /// A master is no longer sure that it leads, and must be elected anew.
    #[error("{0}")]
    Deposed(String),
}

#[derive(Debug, Default)]
pub struct Outbox {
    pub actions: Vec<Action>,
    links_made: u64,
}

impl Outbox {
    pub fn new_link(&mut self) -> LinkId {
        self.links_made += 1;
        LinkId(self.links_made)
    }

    pub fn dial_master(&mut self, address: &str) -> LinkId {
        self.dial(Role::Master, address)
    }

    pub fn listen(&mut self) -> LinkId {
        let link = self.new_link();
        self.actions.push(Action::Listen(link));
        link
    }

    pub fn open_multicast(&mut self, socket: MulticastSocket) -> LinkId {
        let link = self.new_link();
        self.actions.push(Action::OpenMulticast { link, socket });
        link
    }

    pub fn dial(&mut self, peer: Role, address: &str) -> LinkId {
        let link = self.new_link();
        self.actions.push(Action::Dial { link, address: address.to_owned(), peer });
        link
    }

    /// Returns how many bytes that was.
    pub fn send(&mut self, link: LinkId, value: &impl Message) -> u64 {
        let message = message::encode(value);
        let bytes = message.len() as u64;
        self.send_parts(link, message, []);
        bytes
    }

    pub fn send_parts(&mut self, link: LinkId, head: Bytes, tail: impl IntoIterator<Item = Bytes>) {
        self.actions.push(Action::Send { link, head, tail: tail.into_iter().collect() });
    }

    pub fn close(&mut self, link: LinkId) {
        self.actions.push(Action::Close(link));
    }

    pub fn fail(&mut self, line: impl ToString) {
        self.actions.push(Action::Exit(Exit::Fatal(line.to_string())));
    }
}

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}
