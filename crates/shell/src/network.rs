//! One thread, one poll loop: it feeds a machine what arrives and carries out what it asks.

use std::{
    collections::BTreeSet,
    io,
    net::SocketAddr,
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, Instant, SystemTime},
};

use bytes::Bytes;
use indexmap::IndexSet;
use mio::{Events, Interest, Poll, Token, Waker};
use reshuffle_node::{Action, Exit, LinkId, Machine, Memory, Outbox, Time};
use reshuffle_wire::{access::Forbidden, message};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::{
    connection::Connection,
    incoming::Buffers,
    probe::{Probe, Reading, Traffic},
    resolver::{Dial, Resolver},
    security::{Distrust, Handshakes, Security, refusal},
    socket::{self, Listener, Stream, Unresolved},
    unfinished::{RECOUNT_AFTER_BYTES, Unfinished, beyond_bounds},
    unsent::UnsentBound,
};

const WAKER: Token = Token(usize::MAX);
const LISTENER: Token = Token(usize::MAX - 1);
/// What one link may bring in before the others, and the machine's timers, have their turn.
const READ_BYTES_A_TURN: usize = 512 << 10;
const ACCEPTS_A_TURN: usize = 256;
const CHECK_WORK_EVERY: Duration = Duration::from_millis(20);

pub struct Network {
    poll: Poll,
    waker: Arc<Waker>,
    listener: Option<Listener>,
    has_callers: bool,
    security: Security,
    handshakes: Handshakes,
    /// Some peer has accepted this node's flags and credentials. From then on no peer that is refused ends
    /// the run, or whoever took over a dead node's port could stop the job.
    has_met_job: bool,
    resolver: Resolver,
    connections: FxHashMap<LinkId, Connection>,
    readable: BTreeSet<LinkId>,
    /// In the order in which they were first written to, which a machine may use to say what is urgent.
    unflushed: IndexSet<LinkId, FxBuildHasher>,
    broken: Vec<LinkId>,
    /// Set aside for unfinished messages since they were last counted.
    uncounted_bytes: usize,
    unsent: UnsentBound,
    out: Outbox,
    /// Why the shell itself ends the run.
    verdict: Option<Exit>,
    started: (Instant, Time),
    probe: Probe,
    traffic: Traffic,
}

impl Network {
    pub fn new(security: Security) -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = Arc::new(Waker::new(poll.registry(), WAKER)?);
        let started = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        let (connections, readable, unflushed, broken, out) = Default::default();
        let (probe, traffic) = (Probe::new(waker.clone()), Traffic::default());
        Ok(Self {
            poll,
            resolver: Resolver::new(waker.clone()),
            waker,
            listener: None,
            has_callers: false,
            verdict: None,
            security,
            handshakes: Handshakes::default(),
            has_met_job: false,
            connections,
            readable,
            unflushed,
            broken,
            uncounted_bytes: 0,
            unsent: UnsentBound::default(),
            out,
            started,
            probe,
            traffic,
        })
    }

    /// On a small machine, less may wait to be sent.
    pub fn within(self, memory: Memory) -> Self {
        Self { unsent: UnsentBound::within(memory), ..self }
    }

    pub fn listen(&mut self, address: &str) -> io::Result<SocketAddr> {
        let (listener, address) = Listener::tcp(address, &self.security)?;
        self.adopt_listener(listener).map(|()| address)
    }

    pub fn listen_locally(&mut self, path: &Path) -> io::Result<()> {
        self.adopt_listener(Listener::unix(path)?)
    }

    fn adopt_listener(&mut self, listener: Listener) -> io::Result<()> {
        let listener = self.listener.insert(listener);
        self.poll.registry().register(listener.source(), LISTENER, Interest::READABLE)
    }

    /// Makes the loop poll its machine.
    pub fn waker(&self) -> Arc<Waker> {
        self.waker.clone()
    }

    pub fn probe(&self) -> Probe {
        self.probe.clone()
    }

    pub fn security(&self) -> &Security {
        &self.security
    }

    pub fn now(&self) -> Time {
        self.started.1 + self.started.0.elapsed()
    }

    /// Runs until the machine exits. Its links are then closed; the listener stays.
    pub fn run(&mut self, machine: &mut dyn Machine) -> io::Result<Exit> {
        let (mut events, mut buffers) = (Events::with_capacity(4096), Buffers::default());
        let mut wake = Time::ZERO;
        self.probe.set_running(true);
        loop {
            wake = wake.min(self.resolver.next_deadline());
            let is_idle = self.readable.is_empty() && self.broken.is_empty() && !self.has_callers;
            self.wait(&mut events, if is_idle { wake.saturating_sub(self.now()) } else { Duration::ZERO })?;
            // The time from before the reads: if they take long, that is not the peers' silence.
            let now = self.now();
            self.connect_resolved(now);
            let exit = self.take_in(machine, now, &mut buffers).or_else(|| {
                wake = machine.poll(now, &mut self.out).min(self.handshakes.next_deadline());
                self.carry_out(now)
            });
            self.flush(now);
            if let Some(exit) = exit {
                self.connections.clear();
                (self.readable, self.broken) = Default::default();
                self.probe.set_running(false);
                return Ok(exit);
            }
            let (traffic, connections) = (self.traffic, self.connections.len());
            self.probe.answer(|| Reading { vitals: machine.vitals(now), traffic, connections });
        }
    }

    /// Hangs up on whoever dials until `work` is done, so that they try another master at once.
    pub fn turn_away_during<T: Send>(&mut self, work: impl FnOnce() -> T + Send) -> io::Result<T> {
        thread::scope(|scope| {
            let (working, mut events) = (scope.spawn(work), Events::with_capacity(16));
            while !working.is_finished() {
                self.wait(&mut events, if self.has_callers { Duration::ZERO } else { CHECK_WORK_EVERY })?;
                while self.handshakes.pop_oldest().is_some() {}
                self.connections.clear();
            }
            self.broken.clear();
            Ok(working.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
        })
    }

    fn wait(&mut self, events: &mut Events, timeout: Duration) -> io::Result<()> {
        match self.poll.poll(events, Some(timeout)) {
            // A process that was stopped and continued must see what came meanwhile before its timers do.
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {
                return self.wait(events, Duration::ZERO);
            }
            outcome => outcome?,
        }
        for event in events.iter() {
            let link = LinkId(event.token().0 as u64);
            if event.token() == LISTENER {
                self.has_callers = true;
            } else if let Some(connection) = self.connections.get_mut(&link) {
                if event.is_readable() || event.is_read_closed() || event.is_error() {
                    self.readable.insert(link);
                }
                if event.is_writable() && std::mem::take(&mut connection.blocked) {
                    self.unflushed.insert(link);
                }
            }
        }
        if self.has_callers {
            self.has_callers = self.accept();
        }
        Ok(())
    }

    /// Returns whether more may be waiting, so that a flood of callers cannot starve the links.
    fn accept(&mut self) -> bool {
        for _ in 0..ACCEPTS_A_TURN {
            let Some(listener) = &self.listener else { return false };
            match listener.accept(&self.security) {
                Ok(stream) => {
                    let link = self.out.new_link();
                    if stream.is_handshaking() {
                        self.handshakes.accept(link, self.now());
                    }
                    match self.register(link, stream) {
                        Ok(stream) => drop(self.connections.insert(link, Connection::new(stream))),
                        Err(error) => self.break_link(link, &error),
                    }
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return false,
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                // Most likely the descriptors have run out, and a stranger's is the one to take.
                Err(error) => {
                    let Some(stranger) = self.handshakes.pop_oldest() else {
                        tracing::warn!(%error, "cannot accept a connection");
                        return false;
                    };
                    self.connections.remove(&stranger);
                }
            }
        }
        true
    }

    fn register(&self, link: LinkId, mut stream: Box<dyn Stream>) -> io::Result<Box<dyn Stream>> {
        let (token, interest) = (Token(link.0 as usize), Interest::READABLE | Interest::WRITABLE);
        self.poll.registry().register(stream.source(), token, interest)?;
        Ok(stream)
    }

    /// Makes the link at once, so that messages can be queued on it, and connects it once it has an address.
    fn dial(&mut self, now: Time, dial: Dial) {
        let link = dial.link;
        let mut connection = Connection::new(Box::new(Unresolved));
        connection.is_dialled = true;
        self.connections.insert(link, connection);
        if let Ok(numeric) = dial.address.parse() {
            self.connect(&dial, Ok(numeric));
        } else if let Err(error) = self.resolver.start(now, dial) {
            self.break_link(link, &error);
        }
    }

    fn connect_resolved(&mut self, now: Time) {
        self.resolver.retain(|link| self.connections.contains_key(&link));
        for (dial, address) in self.resolver.take_resolved(now) {
            self.connect(&dial, address);
        }
    }

    fn connect(&mut self, dial: &Dial, address: io::Result<SocketAddr>) {
        let stream = address
            .and_then(|address| socket::connect(dial, address, &self.security))
            .and_then(|stream| self.register(dial.link, stream));
        match stream {
            Ok(stream) => self.connections.get_mut(&dial.link).expect("the link is open").stream = stream,
            Err(error) => self.break_link(dial.link, &error),
        }
    }

    fn take_in(&mut self, machine: &mut dyn Machine, now: Time, buffers: &mut Buffers) -> Option<Exit> {
        let mut messages = Vec::new();
        for link in std::mem::take(&mut self.readable) {
            let Some(connection) = self.connections.get_mut(&link) else { continue };
            let was_handshaking = connection.stream.is_handshaking();
            let was_between_messages = connection.unfinished_bytes() == 0;
            let outcome = connection.read(READ_BYTES_A_TURN, buffers, &mut messages);
            if was_handshaking {
                connection.blocked = false;
                self.unflushed.insert(link);
                if !connection.stream.is_handshaking() {
                    self.handshakes.forget(link);
                    self.has_met_job = true;
                }
            }
            self.has_met_job |= !messages.is_empty() && connection.is_dialled;
            connection.has_spoken |= !messages.is_empty();
            if was_between_messages || !messages.is_empty() {
                connection.message_began = now;
                self.uncounted_bytes += connection.unfinished_bytes();
            }
            for body in messages.drain(..) {
                self.traffic.received_bytes += (message::LENGTH_BYTES + body.len()) as u64;
                if let Some(connection) = self.connections.get(&link) {
                    match self.security.check(&*connection.stream, &body) {
                        Ok(()) => machine.receive(now, link, body, &mut self.out),
                        Err(forbidden) => self.refuse(now, link, forbidden),
                    }
                }
                if let Some(exit) = self.carry_out(now) {
                    return Some(exit);
                }
            }
            match outcome {
                Ok(has_more) => self.readable.extend(has_more.then_some(link)),
                Err(error) if self.connections.contains_key(&link) => self.break_link(link, &error),
                Err(_) => {}
            }
            self.bound_unfinished();
        }
        while let Some(stranger) = self.handshakes.pop_overdue(now) {
            self.connections.remove(&stranger);
        }
        while let Some(link) = self.broken.pop() {
            machine.closed(now, link, &mut self.out);
        }
        None
    }

    /// Tells a caller that its role may not do what it tried, and hangs up.
    fn refuse(&mut self, now: Time, link: LinkId, forbidden: Forbidden) {
        if let Some(connection) = self.connections.get_mut(&link) {
            _ = connection.queue(now, refusal(forbidden.to_string())).and_then(|()| connection.flush(now));
        }
        self.break_link(link, &Distrust::Forbidden(forbidden).into());
    }

    fn bound_unfinished(&mut self) {
        if self.uncounted_bytes < RECOUNT_AFTER_BYTES {
            return;
        }
        self.uncounted_bytes = 0;
        let messages = self.connections.iter().map(|(&link, connection)| Unfinished {
            link,
            bytes: connection.unfinished_bytes(),
            began: connection.message_began,
            has_spoken: connection.has_spoken,
        });
        for link in beyond_bounds(messages) {
            self.break_link(link, &io::Error::other("too many long messages are unfinished"));
        }
    }

    fn carry_out(&mut self, now: Time) -> Option<Exit> {
        let (mut actions, mut exit) = (std::mem::take(&mut self.out.actions), None);
        for action in actions.drain(..) {
            match action {
                Action::Dial { link, address, peer } => self.dial(now, Dial { link, address, peer }),
                Action::Send { link, head, tail } => self.send(now, link, std::iter::once(head).chain(tail)),
                Action::Close(link) => {
                    self.broken.retain(|&broken| broken != link);
                    self.connections
                        .remove(&link)
                        .into_iter()
                        .for_each(|mut connection| _ = connection.flush(now));
                }
                Action::Exit(why) => exit = exit.or(Some(why)),
            }
        }
        self.out.actions = actions;
        exit.or(self.verdict.take())
    }

    /// The bounds are kept here, and not once a turn: one turn can bring a hundred thousand questions.
    fn send(&mut self, now: Time, link: LinkId, mut pieces: impl Iterator<Item = Bytes>) {
        let Some(connection) = self.connections.get_mut(&link) else { return };
        let before = connection.unsent_bytes();
        if let Err(error) = pieces.try_for_each(|piece| connection.queue(now, piece)) {
            return self.break_link(link, &error);
        }
        let bytes = connection.unsent_bytes() - before;
        self.traffic.sent_bytes += bytes as u64;
        self.unflushed.insert(link);
        if self.unsent.add(bytes) {
            for link in self.unsent.beyond(self.connections.iter()) {
                self.break_link(link, &io::Error::other("too much waits for peers that do not read"));
            }
        }
    }

    fn flush(&mut self, now: Time) {
        for link in std::mem::take(&mut self.unflushed) {
            if let Some(Err(error)) = self.connections.get_mut(&link).map(|connection| connection.flush(now))
            {
                match error.kind() {
                    // The peer's last words, such as a refusal, may still be there to read.
                    io::ErrorKind::BrokenPipe | io::ErrorKind::ConnectionReset => {
                        self.readable.insert(link);
                    }
                    _ => self.break_link(link, &error),
                }
            }
        }
    }

    fn break_link(&mut self, link: LinkId, error: &io::Error) {
        tracing::debug!(%error, link = link.0, "link closed");
        match Distrust::within(error) {
            Some(distrust) if distrust.may_be_our_mistake() && !self.has_met_job => {
                self.verdict = Some(Exit::Fatal(distrust.to_string()))
            }
            Some(distrust) if self.handshakes.may_warn(self.now()) => tracing::warn!("{distrust}"),
            _ => {}
        }
        self.handshakes.forget(link);
        self.connections.remove(&link);
        self.broken.push(link);
    }
}
