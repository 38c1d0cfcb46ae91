//! The event loop. On one thread, it hands a state machine what arrives and carries out what that asks.

use std::{
    collections::BTreeSet,
    io,
    net::{IpAddr, SocketAddr, UdpSocket},
    os::fd::AsRawFd,
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, Instant, SystemTime},
};

use mio::{Events, Interest, Poll, Token, Waker, unix::SourceFd};
use reshuffle_node::{Action, Exit, LinkId, Machine, Memory, MulticastSocket, Outbox, Suspect, Time};
use reshuffle_sender::Outlet;
use reshuffle_wire::{
    access::Role,
    message::{self, LENGTH_BYTES},
    multicast::CONNECTION_MTU,
    peer::Listening,
};

use crate::{
    addresses::{address_of_interface, address_towards},
    inspector::{Inspector, Snapshot, Traffic},
    lanes::Lanes,
    links::Links,
    multicast::{Interface, MulticastLink, MulticastOutlet},
    packet_sizes::{PacketSizes, is_probe_message, probe_message},
    reader::Message,
    resolver::{Dial, Resolver},
    security::{Security, SecurityError, refusal},
    socket::{self, Listener},
    stream::Stream,
};

/// Every other token is the id of a link.
const WAKER: Token = Token(usize::MAX);
const LISTENER: Token = Token(usize::MAX - 1);
const LISTENER_FOR_WORKERS: Token = Token(usize::MAX - 2);
const ACCEPT_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// Keeps a flood of callers from starving the links.
const ACCEPTS_PER_TURN: usize = 256;
/// To wake for a message costs more than to read it. So a node that gathers messages sleeps this long between turns for
/// each of its links, if that comes to the least.
const GATHER_FOR_EACH_LINK: Duration = Duration::from_micros(1);
const LEAST_GATHERING: Duration = Duration::from_micros(500);
const CHECK_WORK_EVERY: Duration = Duration::from_millis(20);
/// How often the machine hears of the messages that are on their way in.
const TELL_OF_PARTS_EVERY: Duration = Duration::from_millis(250);
const CHECK_ADDRESS_EVERY: Duration = Duration::from_secs(1);
/// A link that was dialled before the network came back has been given up by then.
const NETWORK_IS_BACK_AFTER: Duration = Duration::from_secs(5);
/// Keeps peers with the wrong credentials from filling the log.
const WARN_EVERY: Duration = Duration::from_secs(60);

pub struct Network {
    poll: Poll,
    waker: Arc<Waker>,
    listener: Option<Listener>,
    /// Under multicast and peers, with its address.
    listener_for_workers: Option<(Listener, SocketAddr)>,
    /// Answers to [`Action::Listen`] that the machine has yet to get.
    listening: Vec<(LinkId, Listening)>,
    /// The link of the last such action.
    listen_link: Option<LinkId>,
    check_address_at: Time,
    /// A listener may have callers waiting.
    has_callers: bool,
    /// Callers could not be accepted. A listener tells only of new ones, so it is tried again then.
    accept_again_at: Option<Time>,
    security: Security,
    /// The addresses at which this node's credentials, or its user, have not matched.
    mismatches: BTreeSet<String>,
    /// So many of those show that its own flags are wrong.
    fatal_mismatches: usize,
    resolver: Resolver,
    links: Links,
    multicast: Option<MulticastLink>,
    /// What that was opened as.
    multicast_socket: Option<MulticastSocket>,
    /// Where that last succeeded.
    multicast_interface: Option<Interface>,
    outlet: Arc<MulticastOutlet>,
    interface_options: InterfaceOptions,
    /// The address of the master that the node follows. By default, workers are reached the same way.
    master_host: Option<IpAddr>,
    /// The link to that master, and when it was welcomed.
    followed: Option<(LinkId, Time)>,
    packet_sizes: PacketSizes,
    /// The links to relays and senders that have small packets only since all have. Links between workers end by themselves.
    lasting_small_links: Vec<LinkId>,
    gathers_messages: bool,
    out: Outbox,
    /// The same moment by the monotonic clock and as Unix time.
    started: (Instant, Time),
    next_warning_at: Time,
    tell_of_parts_at: Time,
    inspector: Inspector,
    traffic: Traffic,
}

/// What the operator may choose for one node, in case its job uses multicast or peers.
#[derive(Clone, Debug, Default)]
pub struct InterfaceOptions {
    pub interface: Option<String>,
    /// The TCP port on which it listens for workers. Zero takes a free one.
    pub port_for_workers: u16,
}

impl Network {
    pub fn new(security: Security) -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = Arc::new(Waker::new(poll.registry(), WAKER)?);
        Ok(Self {
            poll,
            listener: None,
            listener_for_workers: None,
            listening: Vec::new(),
            listen_link: None,
            check_address_at: Time::ZERO,
            has_callers: false,
            accept_again_at: None,
            security,
            mismatches: BTreeSet::new(),
            fatal_mismatches: 1,
            resolver: Resolver::new(waker.clone()),
            links: Links::new(waker.clone()),
            multicast: None,
            multicast_socket: None,
            multicast_interface: None,
            outlet: Arc::default(),
            interface_options: InterfaceOptions::default(),
            master_host: None,
            followed: None,
            packet_sizes: PacketSizes::default(),
            lasting_small_links: Vec::new(),
            gathers_messages: false,
            out: Outbox::default(),
            started: (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()),
            next_warning_at: Time::ZERO,
            tell_of_parts_at: Time::ZERO,
            inspector: Inspector::new(waker.clone()),
            traffic: Traffic::default(),
            waker,
        })
    }

    /// Lowers the bound on unsent bytes, if the machine's memory is small.
    pub fn within(mut self, memory: Memory) -> Self {
        self.links.limit_memory(memory);
        self
    }

    /// The node has so many addresses for its master, and a stranger may have taken all but one.
    pub fn expect_masters(&mut self, count: usize) {
        self.fatal_mismatches = count;
    }

    /// The node has been part of its job before, so it waits for that job whoever answers meanwhile.
    pub fn outlast_strangers(&mut self) {
        self.fatal_mismatches = usize::MAX;
    }

    pub fn set_interface_options(&mut self, options: InterfaceOptions) {
        self.interface_options = options;
    }

    /// Listens on TCP, and returns the address that was bound.
    pub fn listen(&mut self, address: &str) -> io::Result<SocketAddr> {
        let (listener, address) = Listener::tcp(address, &self.security)?;
        self.set_listener(listener).map(|()| address)
    }

    /// Listens on a Unix socket.
    pub fn listen_locally(&mut self, path: &Path) -> io::Result<()> {
        self.set_listener(Listener::unix(path)?)
    }

    fn set_listener(&mut self, listener: Listener) -> io::Result<()> {
        assert!(self.listener.is_none(), "a node has one listener");
        let listener = self.listener.insert(listener);
        self.poll.registry().register(listener.source(), LISTENER, Interest::READABLE)
    }

    /// Lets another thread make the loop poll its machine.
    pub fn waker(&self) -> Arc<Waker> {
        self.waker.clone()
    }

    /// Lets other threads send through the machine's multicast sockets, whenever it has any.
    pub fn outlet(&self) -> Arc<dyn Outlet> {
        self.outlet.clone()
    }

    /// Lets a worker's tasks send to the workers that have called it.
    pub fn lanes(&self) -> Lanes {
        self.links.lanes.clone()
    }

    pub fn inspector(&self) -> Inspector {
        self.inspector.clone()
    }

    pub fn security(&self) -> &Security {
        &self.security
    }

    /// Unix time, by a clock that never steps.
    pub fn now(&self) -> Time {
        self.started.1 + self.started.0.elapsed()
    }

    /// Runs until the machine exits. Its links are then closed, and the listener stays.
    pub fn run(&mut self, machine: &mut dyn Machine) -> io::Result<Exit> {
        let mut events = Events::with_capacity(4096);
        let mut poll_machine_at = Time::ZERO;
        self.inspector.set_running(true);
        loop {
            let wake_at = poll_machine_at.min(self.links.next_deadline()).min(self.resolver.next_deadline());
            let has_work = self.links.has_work(|link| machine.reads_from(link))
                || self.has_callers
                || !self.listening.is_empty()
                || self.multicast.as_ref().is_some_and(MulticastLink::has_work);
            let gathering = GATHER_FOR_EACH_LINK * self.links.count() as u32;
            if self.gathers_messages && !has_work && gathering >= LEAST_GATHERING {
                thread::sleep(gathering);
            }
            self.wait(
                &mut events,
                if has_work { Duration::ZERO } else { wake_at.saturating_sub(self.now()) },
            )?;
            // Taken before the reads, so that if they are slow the machine does not take it for its peers' silence.
            let now = self.now();
            let outcome = self.turn(machine, now);
            self.links.flush(now);
            match outcome {
                Ok(next_poll_at) => poll_machine_at = next_poll_at,
                Err(exit) => {
                    self.links.close_all();
                    self.packet_sizes.forget_probes();
                    self.inspector.set_running(false);
                    return Ok(exit);
                }
            }
            let (traffic, connections) = (self.traffic, self.links.count());
            self.inspector.answer(|| Snapshot { vitals: machine.vitals(now), traffic, connections });
        }
    }

    /// For a node with many links that carry little. With 4,000 its answers are up to 4 ms later.
    pub fn gather_messages(&mut self) {
        self.gathers_messages = true;
    }

    /// Runs `work` on another thread, and meanwhile hangs up on every caller, so that they try another
    /// master at once.
    pub fn reject_callers_during<T: Send>(&mut self, work: impl FnOnce() -> T + Send) -> io::Result<T> {
        thread::scope(|scope| {
            let (working, mut events) = (reshuffle_threads::spawn_in(scope, work), Events::with_capacity(16));
            while !working.is_finished() {
                self.wait(&mut events, if self.has_callers { Duration::ZERO } else { CHECK_WORK_EVERY })?;
                self.links.close_all();
            }
            Ok(working.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
        })
    }

    /// Runs `work` on another thread, and meanwhile has `machine` deal with callers. It must not exit, nor need polls.
    pub fn answer_callers_during<T: Send>(
        &mut self,
        machine: &mut dyn Machine,
        work: impl FnOnce() -> T + Send,
    ) -> io::Result<T> {
        thread::scope(|scope| {
            let (working, mut events) =
                (reshuffle_threads::spawn_in(scope, work), Events::with_capacity(256));
            while !working.is_finished() {
                let has_work = self.has_callers || self.links.has_work(|_| true);
                self.wait(&mut events, if has_work { Duration::ZERO } else { CHECK_WORK_EVERY })?;
                let now = self.now();
                _ = self.turn(machine, now);
                self.links.flush(now);
            }
            self.links.close_all();
            Ok(working.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
        })
    }

    /// Waits for events, notes them, and accepts callers.
    fn wait(&mut self, events: &mut Events, timeout: Duration) -> io::Result<()> {
        let timeout = self.accept_again_at.map_or(timeout, |at| timeout.min(at.saturating_sub(self.now())));
        match self.poll.poll(events, Some(timeout)) {
            // Poll again: a process that was stopped and continued must see what came meanwhile before its
            // timers fire.
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {
                return self.wait(events, Duration::ZERO);
            }
            outcome => outcome?,
        }
        for event in events.iter() {
            match event.token() {
                WAKER => {}
                LISTENER | LISTENER_FOR_WORKERS => self.has_callers = true,
                Token(link) => self.links.note_event(LinkId(link as u64), event),
            }
        }
        if self.has_callers || self.accept_again_at.is_some_and(|at| self.now() >= at) {
            self.accept_again_at = None;
            self.has_callers = self.accept(false) | self.accept(true);
        }
        Ok(())
    }

    /// Accepts one turn's worth of callers. Returns whether more may be waiting.
    fn accept(&mut self, is_from_peer: bool) -> bool {
        for _ in 0..ACCEPTS_PER_TURN {
            let for_workers = self.listener_for_workers.as_ref().map(|(listener, _)| listener);
            let Some(listener) = (if is_from_peer { for_workers } else { self.listener.as_ref() }) else {
                return false;
            };
            match listener.accept(&self.security) {
                Ok(stream) => {
                    let link = self.out.new_link();
                    match self.register(link, stream) {
                        Ok(stream) => self.links.add_accepted(self.now(), link, stream, is_from_peer),
                        Err(error) => tracing::debug!(%error, "dropped a caller that cannot be polled"),
                    }
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return false,
                Err(error)
                    if matches!(
                        error.kind(),
                        io::ErrorKind::ConnectionAborted | io::ErrorKind::ConnectionReset
                    ) => {}
                Err(error) if SecurityError::within(&error).is_some() => {
                    self.warn_now_and_then(self.now(), error)
                }
                // Most likely the descriptors have run out, so take one from a caller without credentials.
                Err(_) if self.links.drop_oldest_handshake() => {}
                Err(error) => {
                    self.accept_again_at = Some(self.now() + ACCEPT_AGAIN_AFTER);
                    let line = format_args!("cannot accept a connection: {error}; check `ulimit -n`");
                    self.warn_now_and_then(self.now(), line);
                    return false;
                }
            }
        }
        true
    }

    fn register(&self, link: LinkId, stream: Arc<dyn Stream>) -> io::Result<Arc<dyn Stream>> {
        let (token, interest) = (Token(link.0 as usize), Interest::READABLE | Interest::WRITABLE);
        self.poll.registry().register(&mut SourceFd(&stream.as_fd().as_raw_fd()), token, interest)?;
        Ok(stream)
    }

    /// Tells the machine all that has happened, and polls it. Returns when to poll it next.
    fn turn(&mut self, machine: &mut dyn Machine, now: Time) -> Result<Time, Exit> {
        self.resolver.retain(|link| self.links.is_open(link));
        for (dial, address) in self.resolver.take_resolved(now) {
            self.connect(&dial, address);
        }

        if now >= self.check_address_at {
            self.check_address_at = now + CHECK_ADDRESS_EVERY;
            if let Err(error) = self.move_listener_if_stale() {
                self.warn_now_and_then(
                    now,
                    format_args!("cannot listen for workers at a new address: {error}"),
                );
            }
            self.follow_new_interface(machine, now);
            self.tend_probes(now);
        }
        for (link, listening) in std::mem::take(&mut self.listening) {
            machine.receive(now, link, message::encode(&listening).slice(LENGTH_BYTES..), &mut self.out);
        }
        let tells_of_parts = now >= self.tell_of_parts_at;
        if tells_of_parts {
            self.tell_of_parts_at = now + TELL_OF_PARTS_EVERY;
            self.links.look_at_unfinished();
        }
        let mut messages = Vec::new();
        self.traffic.sent_bytes += self.links.hear_from_threads(now) as u64;
        for link in self.links.readable() {
            if !machine.reads_from(link) && !self.links.is_left_by_its_caller(link) {
                continue;
            }
            // To tell of parts the loop must read for itself. So it also does after any pause, before timers fire.
            let outcome = self.links.read(now, link, !tells_of_parts, machine.preparer(link), &mut messages);
            for body in messages.drain(..) {
                self.deliver(machine, now, link, body)?;
            }
            if let Err(error) = outcome {
                self.links.fail(link, error);
            }
            self.links.bound_unfinished();
            if tells_of_parts && let Some(bytes) = self.links.arriving_bytes(now, link) {
                machine.receive_part(now, link, bytes, &mut self.out);
            }
        }
        self.links.drop_overdue_handshakes(now);
        self.deliver_datagrams(machine, now)?;

        while let Some((link, error)) = self.links.pop_broken() {
            if self.packet_sizes.is_probe(link) {
                use io::ErrorKind::{ConnectionRefused, HostUnreachable, NetworkUnreachable};
                let has_connected =
                    !matches!(error.kind(), ConnectionRefused | HostUnreachable | NetworkUnreachable);
                self.end_probe(now, link, has_connected);
                continue;
            }
            self.report_failure(now, link, &error)?;
            machine.closed(now, link, &mut self.out);
        }
        let next_poll_at = machine.poll(now, &mut self.out);
        self.carry_out(now)?;
        Ok(next_poll_at)
    }

    /// Hands the machine one message, if the peer's role allows it, and carries out the answer.
    fn deliver(
        &mut self,
        machine: &mut dyn Machine,
        now: Time,
        link: LinkId,
        body: Message,
    ) -> Result<(), Exit> {
        self.traffic.received_bytes += (LENGTH_BYTES + body.len()) as u64;
        // An earlier message of the same read may have closed the link.
        if !self.links.is_open(link) {
            return Ok(());
        }
        let body = match body {
            Message::AsRead(body) => body,
            Message::Prepared(_, prepared) => {
                machine.receive_prepared(now, link, prepared, &mut self.out);
                return self.carry_out(now);
            }
        };
        if self.packet_sizes.is_probe(link) {
            self.end_probe(now, link, !is_probe_message(&body));
            return Ok(());
        }
        if is_probe_message(&body) {
            self.traffic.sent_bytes += self.links.send(now, link, probe_message()) as u64;
            return Ok(());
        }
        match self.security.check(self.links.caller(link), &body) {
            Ok(()) if self.links.is_from_peer(link) => {
                machine.receive_from_peer(now, link, body.share(), &mut self.out)
            }
            Ok(()) => machine.receive_owned(now, link, body, &mut self.out),
            Err(forbidden) => {
                let error = SecurityError::Forbidden(forbidden).into();
                self.links.refuse(now, link, refusal(forbidden.to_string()), error);
            }
        }
        self.carry_out(now)
    }

    fn deliver_datagrams(&mut self, machine: &mut dyn Machine, now: Time) -> Result<(), Exit> {
        let Some(multicast) = &mut self.multicast else { return Ok(()) };
        let (link, mut messages) = (multicast.id, Vec::new());
        multicast.read(&mut messages);
        for body in messages {
            self.traffic.received_bytes += body.len() as u64;
            machine.receive(now, link, body, &mut self.out);
        }
        self.carry_out(now)
    }

    /// The address of the interface that the operator has named, or else the one from which the master is reached.
    fn own_address(&self) -> io::Result<IpAddr> {
        match &self.interface_options.interface {
            Some(name) => address_of_interface(name),
            None => address_towards(self.master_host.ok_or(io::ErrorKind::NotConnected)?),
        }
    }

    /// Returns where workers can dial this node.
    fn listen_for_workers(&mut self) -> io::Result<SocketAddr> {
        if let Some((_, address)) = self.listener_for_workers {
            return Ok(address);
        }
        self.listen_for_workers_at(self.own_address()?)
    }

    fn listen_for_workers_at(&mut self, host: IpAddr) -> io::Result<SocketAddr> {
        let wanted = SocketAddr::from((host, self.interface_options.port_for_workers));
        let (mut listener, address) = Listener::tcp(&wanted.to_string(), &self.security)?;
        if self.packet_sizes.are_all_small() {
            listener.keep_to(Some(CONNECTION_MTU))?;
        }
        self.poll.registry().register(listener.source(), LISTENER_FOR_WORKERS, Interest::READABLE)?;
        self.listener_for_workers = Some((listener, address));
        Ok(address)
    }

    fn answer_listen(&mut self, link: LinkId) {
        let address = self.listen_for_workers().map(|it| it.to_string());
        self.listening.push((link, Listening(address.map_err(|error| error.to_string()))));
        self.listen_link = Some(link);
    }

    /// Listens anew, and tells the machine, if workers can no longer dial the old address: this machine has lost it,
    /// or it is loopback and the node has turned to a master elsewhere. A node never moves to loopback.
    fn move_listener_if_stale(&mut self) -> io::Result<()> {
        let Some((_, old)) = self.listener_for_workers else { return Ok(()) };
        let is_lost = |error: io::Error| error.kind() == io::ErrorKind::AddrNotAvailable;
        if !old.ip().is_loopback() && !UdpSocket::bind((old.ip(), 0)).is_err_and(is_lost) {
            return Ok(());
        }
        let Some(host) = self.own_address().ok().filter(|host| !host.is_loopback()) else { return Ok(()) };
        self.listen_for_workers_at(host)?;
        if let Some(link) = self.listen_link {
            self.answer_listen(link);
        }
        if let (Some(multicast), Some(socket @ MulticastSocket::Send { .. })) =
            (&self.multicast, self.multicast_socket.clone())
        {
            let link = multicast.id;
            let opened = self.open_multicast(link, socket);
            self.multicast = Some(opened.unwrap_or_else(|error| MulticastLink::failed(link, error)));
        }
        Ok(())
    }

    /// Multicast sockets do not outlive their interface. A sender's are opened again, and a worker is told to join again.
    /// That is also how the machine learns of a new MTU.
    fn follow_new_interface(&mut self, machine: &mut dyn Machine, now: Time) {
        let (Some(multicast), Some(old)) = (&self.multicast, &self.multicast_interface) else { return };
        if !self.own_interface().is_ok_and(|it| it.replaces(old) || multicast.has_other_mtu_than(&it)) {
            return;
        }
        let link = multicast.id;
        if let Some(socket @ MulticastSocket::Send { .. }) = self.multicast_socket.clone() {
            match self.open_multicast(link, socket) {
                Ok(opened) => self.multicast = Some(opened),
                Err(error) => self.warn_now_and_then(now, format_args!("cannot send multicast yet: {error}")),
            }
        } else {
            self.multicast = None;
            machine.closed(now, link, &mut self.out);
        }
    }

    fn own_interface(&self) -> io::Result<Interface> {
        match &self.interface_options.interface {
            Some(name) => Interface::named(name),
            None => Interface::with_address(self.own_address()?),
        }
    }

    fn open_multicast(&mut self, link: LinkId, socket: MulticastSocket) -> io::Result<MulticastLink> {
        let interface = self.own_interface()?;
        self.security.permit((interface.address, 0).into())?;
        let opened = match socket {
            MulticastSocket::Send { port, ttl, group } => {
                let address = self.listen_for_workers()?;
                MulticastLink::sending(
                    link,
                    &interface,
                    (group, port, ttl),
                    address.to_string(),
                    &self.outlet,
                    self.waker(),
                )
            }
            MulticastSocket::Receive { port, groups, receiver } => {
                MulticastLink::joining(link, interface.clone(), (groups, port, receiver), self.waker())
            }
        };
        opened.inspect(|_| self.multicast_interface = Some(interface))
    }

    /// The master's link has small packets, so if that has held, the node was not simply cut off.
    fn try_small_packets(&mut self, now: Time, suspect: Suspect) {
        let has_held = |(link, since)| self.links.is_open(link) && now >= since + NETWORK_IS_BACK_AFTER;
        if self.multicast.is_some() || !self.followed.is_some_and(has_held) {
            return;
        }
        if !self.packet_sizes.are_all_small() {
            tracing::warn!(
                "links keep stalling; using packets of {CONNECTION_MTU} bytes, in case a switch drops larger"
            );
            self.keep_callers_to(Some(CONNECTION_MTU));
        }
        self.packet_sizes.suspect(suspect, true);
    }

    fn keep_callers_to(&self, mtu: Option<u16>) {
        if let Some((listener, _)) = &self.listener_for_workers
            && let Err(error) = listener.keep_to(mtu)
        {
            tracing::warn!(%error, "cannot change the size of packets for workers that dial this node");
        }
    }

    fn tend_probes(&mut self, now: Time) {
        for (link, is_borne_out) in self.packet_sizes.overdue_probes(now, |it| self.links.is_connected(it)) {
            self.end_probe(now, link, is_borne_out);
        }
        for (link, Suspect { address, peer }) in self.packet_sizes.begin_probes(now, || self.out.new_link()) {
            self.dial(now, Dial { link, address, peer });
            self.traffic.sent_bytes += self.links.send(now, link, probe_message()) as u64;
        }
    }

    /// A connection keeps its size of packets, so the machine must dial again those that would stay small for good.
    fn end_probe(&mut self, now: Time, link: LinkId, is_borne_out: bool) {
        let were_all_small = self.packet_sizes.are_all_small();
        self.links.close(now, link);
        self.packet_sizes.end_probe(link, is_borne_out);
        if were_all_small && !self.packet_sizes.are_all_small() {
            tracing::info!("using large packets again, since they are not why links stalled");
            self.keep_callers_to(None);
            for link in self.lasting_small_links.drain(..) {
                self.links.fail(link, io::Error::other("its packets need no longer be small"));
            }
        }
    }

    fn warn_now_and_then(&mut self, now: Time, line: impl std::fmt::Display) {
        if now >= self.next_warning_at {
            self.next_warning_at = now + WARN_EVERY;
            tracing::warn!("{line}");
        }
    }

    /// Logs why a link broke, and ends the run if this node's own flags are the likely cause.
    ///
    /// Once the node has reached a peer it never ends for that, or whoever took over a dead node's port could
    /// stop the job.
    fn report_failure(&mut self, now: Time, link: LinkId, error: &io::Error) -> Result<(), Exit> {
        tracing::debug!(%error, link = link.0, "link closed");
        let Some(error) = SecurityError::within(error) else { return Ok(()) };
        if !self.links.has_reached_a_peer() {
            self.mismatches.extend(error.mismatch_at().map(String::from));
            if matches!(error, SecurityError::BeyondLoopback(_))
                || self.mismatches.len() >= self.fatal_mismatches
            {
                return Err(Exit::Fatal(error.to_string()));
            }
        }
        self.warn_now_and_then(now, error);
        Ok(())
    }

    /// Carries out all of the machine's actions, even those that follow an exit.
    fn carry_out(&mut self, now: Time) -> Result<(), Exit> {
        let (mut actions, mut outcome) = (std::mem::take(&mut self.out.actions), Ok(()));
        for action in actions.drain(..) {
            match action {
                Action::Dial { link, address, peer } => self.dial(now, Dial { link, address, peer }),
                Action::Send { link, head, tail } => {
                    self.traffic.sent_bytes +=
                        self.links.send(now, link, std::iter::once(head).chain(tail)) as u64;
                }
                Action::Attach { link, list } => self.links.attach(link, list),
                Action::Close(link) => {
                    self.multicast.take_if(|multicast| multicast.id == link);
                    self.listen_link.take_if(|own| *own == link);
                    self.links.close(now, link);
                }
                Action::Follow(link) => {
                    self.master_host = self.links.host(link).or(self.master_host);
                    self.followed = Some((link, now));
                }
                Action::TrySmallPackets(suspect) => self.try_small_packets(now, suspect),
                Action::UseSmallPacketsWith(suspect) => self.packet_sizes.suspect(suspect, false),
                Action::Listen(link) => self.answer_listen(link),
                Action::OpenMulticast { link, socket } => {
                    let opened = self.open_multicast(link, socket.clone());
                    self.multicast = Some(opened.unwrap_or_else(|error| MulticastLink::failed(link, error)));
                    self.multicast_socket = Some(socket);
                }
                Action::Multicast { link, batch, bursts } => {
                    self.traffic.sent_bytes +=
                        bursts.iter().map(|(_, it)| it.sealed_bytes() as u64).sum::<u64>();
                    if let Some(multicast) = self.multicast.as_ref().filter(|it| it.id == link) {
                        multicast.send(batch, bursts);
                    }
                }
                Action::Exit(exit) => outcome = outcome.and(Err(exit)),
            }
        }
        // Handed back empty, for its memory.
        self.out.actions = actions;
        outcome
    }

    /// Makes the link at once, so that messages can be queued on it, and connects it once it has an address.
    fn dial(&mut self, now: Time, dial: Dial) {
        let link = dial.link;
        tracing::debug!(link = link.0, address = dial.address, peer = %dial.peer, "dialling");
        self.links.add_dialled(link);
        if let Ok(numeric) = dial.address.parse() {
            self.connect(&dial, Ok(numeric));
        } else if let Err(error) = self.resolver.start(now, dial) {
            self.links.fail(link, error);
        }
    }

    fn connect(&mut self, dial: &Dial, address: io::Result<SocketAddr>) {
        // Only a master can say whether the job multicasts, and its link carries little.
        let is_always_small = dial.peer == Role::Master || self.multicast.is_some();
        let is_suspect = !is_always_small && self.packet_sizes.are_small_with(&dial.address);
        let is_probe = self.packet_sizes.is_probe(dial.link);
        if is_suspect && !is_probe && dial.peer != Role::Worker {
            self.lasting_small_links.retain(|&link| self.links.is_open(link));
            self.lasting_small_links.push(dial.link);
        }
        let mtu = ((is_always_small || is_suspect) && !is_probe).then_some(CONNECTION_MTU);
        let connected = address.and_then(|address| {
            let stream = socket::connect(dial, address, mtu, &self.security)?;
            Ok((address.ip(), self.register(dial.link, stream)?))
        });
        match connected {
            Ok((host, stream)) => self.links.open(dial.link, host, stream),
            Err(error) => self.links.fail(dial.link, error),
        }
    }
}
