//! All the links of a node: which can be read, which have bytes to write, and which have broken. Also keeps
//! the bounds that hold over all of them, by breaking the links that exceed one.

use std::{collections::BTreeSet, io, net::IpAddr, sync::Arc};

use bytes::Bytes;
use indexmap::IndexSet;
use mio::{Waker, event::Event};
use reshuffle_list::List;
use reshuffle_node::{LinkId, Memory, Prepare, Time};
use reshuffle_wire::access::Role;
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::{
    bounds::{HandshakeBound, UnfinishedBound, UnsentBound},
    connection::Connection,
    incoming::Buffers,
    lanes::Lanes,
    reader::Message,
    socket_threads::{Job, Report, SocketThreads},
    stream::Stream,
};

/// What one link may bring in before the other links, and the machine's timers, have their turn.
const READ_BYTES_PER_TURN: usize = 512 << 10;
/// A shorter write costs the loop no more than waking a thread would.
const LEAST_BYTES_FOR_A_THREAD: usize = 16 << 10;

pub struct Links {
    connections: FxHashMap<LinkId, Connection>,
    readable: BTreeSet<LinkId>,
    /// In the order in which they were first written to, which a machine may use to say what is urgent.
    unflushed: IndexSet<LinkId, FxBuildHasher>,
    /// Closed by an error that the machine has yet to hear of.
    broken: Vec<(LinkId, io::Error)>,
    buffers: Buffers,
    threads: SocketThreads,
    pub lanes: Lanes,
    handshakes: HandshakeBound,
    unfinished: UnfinishedBound,
    unsent: UnsentBound,
    has_reached_a_peer: bool,
}

impl Links {
    pub fn new(waker: Arc<Waker>) -> Self {
        let (connections, readable, unflushed, broken, handshakes, unfinished, unsent) = Default::default();
        let buffers = Buffers::default();
        let threads = SocketThreads::new(waker, buffers.pool());
        Self {
            connections,
            readable,
            unflushed,
            broken,
            buffers,
            threads,
            lanes: Lanes::default(),
            handshakes,
            unfinished,
            unsent,
            has_reached_a_peer: false,
        }
    }

    pub fn limit_memory(&mut self, memory: Memory) {
        self.unsent = UnsentBound::within(memory);
    }

    pub fn count(&self) -> usize {
        self.connections.len()
    }

    pub fn is_open(&self, link: LinkId) -> bool {
        self.connections.contains_key(&link)
    }

    /// Whether the other machine has taken the connection, whatever its process does.
    pub fn is_connected(&self, link: LinkId) -> bool {
        let stream = self.connections.get(&link).and_then(|connection| connection.stream.as_ref());
        stream.is_some_and(|stream| socket2::SockRef::from(&stream.as_fd()).peer_addr().is_ok())
    }

    pub fn is_from_peer(&self, link: LinkId) -> bool {
        self.connections.get(&link).is_some_and(|connection| connection.is_from_peer)
    }

    /// As [`Connection::host`].
    pub fn host(&self, link: LinkId) -> Option<IpAddr> {
        self.connections.get(&link)?.host
    }

    /// As [`Stream::attach`](crate::stream::Stream::attach).
    pub fn attach(&mut self, link: LinkId, list: Arc<List>) {
        if let Some(connection) = self.connections.get_mut(&link) {
            connection.attach(list);
        }
    }

    /// The role that whoever dialled this link has proved.
    pub fn caller(&self, link: LinkId) -> Option<Role> {
        self.connections.get(&link)?.caller()
    }

    /// Whether any handshake has succeeded or any dial been answered, which shows that this node's own
    /// credentials and flags are right.
    pub fn has_reached_a_peer(&self) -> bool {
        self.has_reached_a_peer
    }

    /// Whether the next turn has work to do without waiting for the poll.
    pub fn has_work(&self, is_read_from: impl Fn(LinkId) -> bool) -> bool {
        self.readable.iter().any(|&link| is_read_from(link) || self.is_left_by_its_caller(link))
            || !self.broken.is_empty()
    }

    /// Such a link is read even while the machine reads no others. Each discard of a trainer is one, and they would
    /// soon take all descriptors.
    pub fn is_left_by_its_caller(&self, link: LinkId) -> bool {
        self.connections.get(&link).is_some_and(|it| it.has_hung_up && !it.is_dialled && !it.is_from_peer)
    }

    pub fn next_deadline(&self) -> Time {
        self.handshakes.next_deadline()
    }

    pub fn add_accepted(&mut self, now: Time, link: LinkId, stream: Arc<dyn Stream>, is_from_peer: bool) {
        if stream.is_handshaking() {
            self.handshakes.start(link, now);
        }
        let mut connection = Connection::accepted(stream.clone());
        if is_from_peer {
            self.lanes.add(link, connection.outgoing.clone(), stream);
        }
        connection.is_from_peer = is_from_peer;
        self.add(link, connection);
    }

    /// Adds a link on which messages can be queued at once. They wait for [`Self::open`].
    pub fn add_dialled(&mut self, link: LinkId) {
        self.add(link, Connection::dialled());
    }

    fn add(&mut self, link: LinkId, connection: Connection) {
        let earlier = self.connections.insert(link, connection);
        assert!(earlier.is_none(), "the id of a link is never used again");
    }

    /// Gives a dialled link its stream. The poll reports when that has connected.
    pub fn open(&mut self, link: LinkId, host: IpAddr, stream: Arc<dyn Stream>) {
        self.connections.get_mut(&link).expect("a closed link is not connected").open(host, stream);
        self.unflushed.insert(link);
    }

    /// Notes what the poll says of a link.
    pub fn note_event(&mut self, link: LinkId, event: &Event) {
        let Some(connection) = self.connections.get_mut(&link) else { return };
        connection.has_hung_up |= event.is_read_closed();
        if event.is_readable() || event.is_read_closed() || event.is_error() {
            connection.reader.note_readable();
            self.readable.insert(link);
        }
        if event.is_writable() && connection.outgoing.unblock() {
            self.unflushed.insert(link);
        }
    }

    /// The links that may have something to read. Each stays readable until [`Self::read`] has drained it.
    pub fn readable(&self) -> Vec<LinkId> {
        self.readable.iter().copied().collect()
    }

    /// Has every link read on which a message is unfinished. The poll is silent until much more of that has come.
    pub fn look_at_unfinished(&mut self) {
        for (&link, connection) in self.connections.iter().filter(|(_, it)| it.reader.unfinished_bytes() > 0)
        {
            connection.reader.note_readable();
            self.readable.insert(link);
        }
    }

    /// As [`Reader::arriving_bytes`](crate::reader::Reader::arriving_bytes).
    pub fn arriving_bytes(&self, now: Time, link: LinkId) -> Option<usize> {
        self.connections.get(&link)?.reader.arriving_bytes(now)
    }

    /// Takes in what the threads have read, and how their work has ended. Returns the bytes that tasks have sent.
    pub fn hear_from_threads(&mut self, now: Time) -> usize {
        while let Some((link, report)) = self.threads.next_report() {
            let Some(connection) = self.connections.get_mut(&link) else { continue };
            match report {
                Report::Read(messages, ended) => {
                    self.unfinished.add(connection.reader.take_in(now, messages, ended));
                    self.readable.insert(link);
                }
                Report::WriteFailed(error) => self.note_write_error(link, error),
            }
        }
        let mut sent_bytes = 0;
        for (link, outcome) in self.lanes.take_outcomes(now) {
            sent_bytes += outcome.map_err(|error| self.note_write_error(link, error)).unwrap_or(0);
        }
        self.bound_unsent(sent_bytes);
        sent_bytes
    }

    /// Reads one turn's worth from a link, or has a thread do so if `may_lend`. Whole messages are added to
    /// `messages` even if an error follows them. The caller passes that error to [`Self::fail`] once it has dealt
    /// with them.
    pub fn read(
        &mut self,
        now: Time,
        link: LinkId,
        may_lend: bool,
        prepare: Option<Prepare>,
        messages: &mut Vec<Message>,
    ) -> io::Result<()> {
        assert!(messages.is_empty(), "the last link's messages have been dealt with");
        let Some(connection) = self.connections.get_mut(&link) else { return Ok(()) };
        let was_handshaking = connection.is_handshaking();
        let reader = &mut connection.reader;
        if let Some(stream) = connection.stream.as_ref().filter(|_| reader.can_read()) {
            if may_lend && reader.brings_much() && self.threads.take_reads(now, prepare.is_some()) {
                self.threads.start(link, Job::Read(reader.lend(stream.clone(), prepare)));
            } else {
                self.unfinished.add(reader.read(now, &**stream, READ_BYTES_PER_TURN, &mut self.buffers));
            }
        }
        let outcome = reader.take_messages(messages);
        self.threads.count_traffic(now, messages.iter().map(|message| message.len()).sum());
        if !reader.can_read() || connection.stream.is_none() {
            self.readable.remove(&link);
        }
        if was_handshaking {
            // The handshake may have more to send, or may have ended and let the queued messages go.
            connection.outgoing.unblock();
            self.unflushed.insert(link);
            if !connection.is_handshaking() {
                self.handshakes.end(link);
                self.has_reached_a_peer = true;
            }
        }
        self.has_reached_a_peer |= connection.is_dialled && !messages.is_empty();
        outcome
    }

    /// Breaks links until the memory that unfinished messages hold is within its bound.
    pub fn bound_unfinished(&mut self) {
        for link in self.unfinished.excess_links(&self.connections) {
            self.fail(link, io::Error::other("too many long messages are unfinished"));
        }
    }

    /// Queues one message, and returns how many bytes that was.
    ///
    /// The bounds are checked here and not once a turn, since one turn can bring a hundred thousand questions.
    pub fn send(&mut self, now: Time, link: LinkId, pieces: impl IntoIterator<Item = Bytes>) -> usize {
        let Some(connection) = self.connections.get_mut(&link) else { return 0 };
        let pushed = connection.outgoing.push(now, pieces);
        let Ok(bytes) = pushed.map_err(|error| self.fail(link, error)) else { return 0 };
        self.threads.count_traffic(now, bytes);
        self.unflushed.insert(link);
        self.bound_unsent(bytes);
        bytes
    }

    fn bound_unsent(&mut self, queued_bytes: usize) {
        self.unsent.add(queued_bytes);
        for link in self.unsent.excess_links(&self.connections) {
            self.fail(link, io::Error::other("too much waits for peers that do not read"));
        }
    }

    /// Writes to every link that has bytes waiting and room for them.
    pub fn flush(&mut self, now: Time) {
        for link in std::mem::take(&mut self.unflushed) {
            let Some(Connection { stream: Some(stream), outgoing, .. }) = self.connections.get(&link) else {
                continue;
            };
            let Some(writer) = outgoing.writer(stream) else { continue };
            if outgoing.unsent_bytes() >= LEAST_BYTES_FOR_A_THREAD
                && self.threads.are_wanted(now, self.lanes.is_used(link))
                && !stream.is_handshaking()
            {
                self.threads.start(link, Job::Write(writer, now));
            } else if let Err(error) = writer.write(now, usize::MAX) {
                self.note_write_error(link, error);
            }
        }
    }

    fn note_write_error(&mut self, link: LinkId, error: io::Error) {
        let is_hung_up = matches!(error.kind(), io::ErrorKind::BrokenPipe | io::ErrorKind::ConnectionReset);
        match self.connections.get(&link) {
            // Read to the end first: the peer may have sent a refusal before it hung up.
            Some(connection) if is_hung_up => {
                connection.reader.note_readable();
                self.readable.insert(link);
            }
            _ => self.fail(link, error),
        }
    }

    /// Writes what the socket takes at once, and closes the link. It will not be reported as broken.
    pub fn close(&mut self, now: Time, link: LinkId) {
        self.broken.retain(|(broken, _)| *broken != link);
        if let Some(mut connection) = self.remove(link) {
            _ = connection.flush(now);
        }
    }

    /// Sends a last message if the socket takes it at once, and breaks the link.
    pub fn refuse(&mut self, now: Time, link: LinkId, message: Bytes, error: io::Error) {
        if let Some(connection) = self.connections.get_mut(&link) {
            _ = connection.outgoing.push(now, [message]).and_then(|_| connection.flush(now));
        }
        self.fail(link, error);
    }

    /// Closes the link, unless it is closed already, and keeps the error for [`Self::pop_broken`].
    pub fn fail(&mut self, link: LinkId, error: io::Error) {
        if let Some(connection) = self.remove(link) {
            connection.outgoing.abandon();
            self.broken.push((link, error));
        }
    }

    pub fn pop_broken(&mut self) -> Option<(LinkId, io::Error)> {
        self.broken.pop()
    }

    /// Drops the callers whose handshakes take too long, or are too many. The machine never heard of them.
    pub fn drop_overdue_handshakes(&mut self, now: Time) {
        while let Some(link) = self.handshakes.pop_overdue(now) {
            tracing::debug!(link = link.0, "dropped a caller that has not finished its handshake");
            self.remove(link);
        }
    }

    /// Frees a descriptor by dropping the caller that has been shaking hands the longest, if there is one.
    pub fn drop_oldest_handshake(&mut self) -> bool {
        self.handshakes.pop_oldest().and_then(|link| self.remove(link)).is_some()
    }

    /// Closes every link, and forgets those that broke.
    pub fn close_all(&mut self) {
        self.connections.clear();
        self.lanes.clear();
        self.readable.clear();
        self.unflushed.clear();
        self.broken.clear();
        self.handshakes = HandshakeBound::default();
    }

    fn remove(&mut self, link: LinkId) -> Option<Connection> {
        self.handshakes.end(link);
        self.readable.remove(&link);
        self.lanes.remove(link);
        self.connections.remove(&link)
    }
}
