//! The clock, and the loop that does for every process what the shell does for a real one.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, VecDeque},
    fmt,
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use reshuffle_list::List;
use reshuffle_node::{Action, LinkId, Machine, Outbox, Time};
use reshuffle_wire::{
    control::ToMaster,
    message::{self, LENGTH_BYTES},
    peer::Listening,
};

use crate::{
    clients::Folder,
    fabric::{Fabric, Socket},
    faults::{Injection, Repair},
    judge::{Judge, Verdict},
    launcher::Launcher,
    ledger::{LedgerHandle, LedgerStore, Save},
    network::{End, Host, Network, Packet},
    pool::{self, PoolHandle, Stage},
    random::Random,
    recording::Step,
    scenario::{FaultMix, Scenario},
    takedowns::ManifestStore,
    trace::Trace,
};

/// The least time between two turns of a process, so that one that spins still lets the clock move.
pub const TURN: Duration = Duration::from_micros(20);

pub enum Event {
    Arrive(End),
    Datagram(Host, Bytes),
    Turn(Host),
    Start(Host),
    /// A worker's task acts, or ends. The delay is from the one to the other.
    Task(usize, PoolHandle, Box<Stage>, Duration),
    /// A master's save lands, or ends.
    Save(Host, LedgerHandle, Save),
    Election,
    OperatorLooks,
    Fault,
    Stall(Host),
    Repair(Repair),
}

pub struct World {
    pub now: Time,
    /// By time, then in the order in which they were made.
    events: BTreeMap<(Time, u64), Event>,
    pub events_made: u64,
    pub scenario: Scenario,
    pub network: Network,
    pub fabric: Fabric,
    pub processes: BTreeMap<Host, Process>,
    pub folders: Vec<Folder>,
    pub pools: Vec<PoolHandle>,
    /// One for each master, or one for all.
    pub ledger_stores: Vec<LedgerStore>,
    /// The handles of the masters that run.
    pub ledger_handles: BTreeMap<Host, LedgerHandle>,
    /// Whether etcd's leader would leave the lease to another master.
    pub leader_yields: Rc<Cell<bool>>,
    pub manifest_store: Rc<RefCell<ManifestStore>>,
    pub has_given_init: bool,
    pub leader: Option<Host>,
    pub launcher: Rc<RefCell<Launcher>>,
    pub requests: Rc<RefCell<Vec<(Host, ToMaster)>>>,
    pub injection: Injection,
    pub judge: Judge,
    pub trace: Trace,
    pub random: Random,
    addresses: BTreeMap<String, Host>,
}

pub struct Process {
    /// Absent in a master that is standing by.
    pub machine: Option<Box<dyn Machine>>,
    pub ends: BTreeMap<LinkId, End>,
    pub paused_until: Time,
    pub inbox: VecDeque<(End, Packet)>,
    pub socket: Option<Socket>,
    /// The link to its listener, and the message on that, until it has been read.
    listening: Option<(LinkId, Bytes)>,
    out: Outbox,
    turn_at: Time,
}

impl Process {
    /// Among the links that it has open, as a recording names it.
    pub fn place_of(&self, link: LinkId) -> u8 {
        (self.ends.range(..link).count() + self.socket.iter().filter(|socket| socket.link < link).count())
            as u8
    }

    pub fn new(machine: Option<Box<dyn Machine>>) -> Self {
        let (ends, paused_until, inbox, out) = Default::default();
        Self { machine, ends, paused_until, inbox, socket: None, listening: None, out, turn_at: Time::MAX }
    }
}

impl World {
    pub const BEGINS_AT: Time = Time::from_secs(1000);

    pub fn new(scenario: Scenario, seed: u64, trace: Trace) -> Self {
        let mut random = Random::new(seed, "world");
        let folders: Vec<_> = scenario.workers.iter().map(|_| Folder::default()).collect();
        let launcher = Launcher::new(
            &scenario,
            scenario.fault_mix == FaultMix::Random && !scenario.has_one_loss,
            random.fork(),
        );
        let ledgers = if scenario.shares_a_ledger { 1 } else { scenario.masters };
        let mut world = Self {
            now: Self::BEGINS_AT,
            events: BTreeMap::new(),
            events_made: 0,
            network: Network::new(scenario.longest_delay, random.fork()),
            fabric: Fabric::new(seed),
            processes: BTreeMap::new(),
            ledger_stores: (0..ledgers).map(|_| LedgerStore::default()).collect(),
            ledger_handles: BTreeMap::new(),
            leader_yields: Rc::default(),
            manifest_store: Rc::default(),
            has_given_init: false,
            leader: None,
            launcher: Rc::new(RefCell::new(launcher)),
            requests: Rc::default(),
            injection: Injection::default(),
            judge: Judge::new(&scenario, &folders),
            addresses: scenario.nodes().into_iter().map(|host| (host.to_string(), host)).collect(),
            pools: vec![PoolHandle::default(); folders.len()],
            folders,
            scenario,
            trace,
            random,
        };
        let trainers = (0..world.folders.len()).flat_map(|worker| world.scenario.trainers(worker));
        for host in trainers.chain(world.scenario.nodes()).chain([Host::Operator]).collect::<Vec<_>>() {
            let delay = world.random.millis(1..300) + world.scenario.lateness_of(host);
            world.after(delay, Event::Start(host));
        }
        world.after(Duration::ZERO, Event::Election);
        world.after(Duration::from_millis(600), Event::OperatorLooks);
        world.after(world.scenario.fault_gap / 2, Event::Fault);
        for worker in 0..world.scenario.stalling_workers {
            let delay = Duration::from_millis(world.random.within(0..12_000));
            world.after(delay, Event::Stall(Host::Worker(worker)));
        }
        world
    }

    pub fn after(&mut self, delay: Duration, event: Event) {
        self.events_made += 1;
        self.events.insert((self.now + delay, self.events_made), event);
    }

    pub fn note(&mut self, what: fmt::Arguments) {
        self.trace.note(self.now, what);
    }

    pub fn step(&mut self) -> Verdict {
        let ((now, _), event) = self.events.pop_first().expect("elections never end");
        self.now = now;
        match event {
            Event::Arrive(end) => self.arrive(end),
            Event::Datagram(host, datagram) => self.datagram_arrives(host, datagram),
            Event::Turn(host) => self.take_turn(host)?,
            Event::Start(host) => self.start(host)?,
            Event::Task(worker, pool, stage, delay) => self.advance_task(worker, pool, *stage, delay)?,
            Event::Save(master, handle, save) => self.advance_save(master, handle, save),
            Event::Election => self.hold_election()?,
            Event::OperatorLooks => self.act_as_operator()?,
            Event::Stall(worker) => self.stall(worker),
            Event::Fault => self.plan_fault()?,
            Event::Repair(repair) => self.repair(repair)?,
        }
        self.inject_if_due()
    }

    pub fn wake(&mut self, host: Host, at: Time) {
        let Some(process) = self.processes.get_mut(&host) else { return };
        let at = at.max(process.paused_until).max(self.now + TURN);
        if at < process.turn_at {
            process.turn_at = at;
            self.after(at - self.now, Event::Turn(host));
        }
    }

    pub fn transmit(&mut self, to: End, packet: Packet) {
        if let Some(at) = self.network.send(self.now, to, packet) {
            self.after(at - self.now, Event::Arrive(to));
        }
    }

    fn arrive(&mut self, end: End) {
        let packet = match self.network.arrive(self.now, end) {
            Ok(Some(packet)) => packet,
            Ok(None) => return,
            Err(until) => {
                let resend_after = self.random.millis(1..200);
                return self.after(until - self.now + resend_after, Event::Arrive(end));
            }
        };
        if self.offer_to_a_standby(end, &packet) {
            return;
        }
        let is_open = self.network.link(end).is_some();
        match (self.processes.get_mut(&end.host).filter(|process| process.machine.is_some()), packet) {
            (Some(process), Packet::Open) => {
                let link = process.out.new_link();
                process.ends.insert(link, end);
                *self.network.link(end) = Some(link);
                self.trace.record(self.now, end.host, Step::Accept, &[]);
            }
            (Some(process), packet) if is_open => {
                process.inbox.push_back((end, packet));
                self.wake(end.host, self.now);
            }
            _ => self.transmit(end.other(), Packet::Close),
        }
    }

    fn take_turn(&mut self, host: Host) -> Verdict {
        let now = self.now;
        let Some(process) = self.processes.get_mut(&host).filter(|process| process.turn_at == now) else {
            return Ok(());
        };
        process.turn_at = Time::MAX;
        if now < process.paused_until {
            self.wake(host, now);
            return Ok(());
        }
        self.judge.takes_a_turn(host, now);
        if let Some((link, body)) = self.processes.get_mut(&host).and_then(|process| process.listening.take())
        {
            self.call(host, |machine, out| machine.receive(now, link, body, out))?;
        }
        // Like the shell, it may leave some of what has arrived for after the next poll.
        let batch = if self.random.one_in(4) { self.random.below(4) } else { usize::MAX };
        let mut last_read = None;
        for _ in 0..batch {
            let at = self.read_beyond(host, last_read).or_else(|| self.next_to_read(host));
            let Some((end, packet)) = at.and_then(|at| self.processes.get_mut(&host)?.inbox.remove(at))
            else {
                break;
            };
            last_read = Some(end);
            let Some(link) = *self.network.link(end) else { continue };
            let place = self.processes[&host].place_of(link);
            if let Packet::Message(body) = packet {
                let step = match end.is_from_peer() {
                    true => Step::ReceiveFromPeer { link: place },
                    false => Step::Receive { link: place },
                };
                self.trace.record(now, host, step, &body);
                self.trace.received(now, end, &body);
                self.judge.received(self.now, end, &body)?;
                // A real loop reads some messages itself, and those come unprepared.
                let is_prepared = !now.as_micros().is_multiple_of(4);
                self.call(host, |machine, out| match machine.preparer(link).filter(|_| is_prepared) {
                    Some(prepare) => machine.receive_prepared(now, link, prepare(body), out),
                    None if end.is_from_peer() => machine.receive_from_peer(now, link, body, out),
                    None => machine.receive(now, link, body, out),
                })?;
            } else {
                self.trace.record(now, host, Step::Close { link: place }, &[]);
                self.trace.closed(now, end);
                self.forget(end);
                self.call(host, |machine, out| machine.closed(now, link, out))?;
            }
        }
        self.read_datagrams(host)?;
        let mut wake = now;
        self.trace.record(now, host, Step::Poll, &[]);
        self.call(host, |machine, out| wake = machine.poll(now, out))?;
        if let Host::Worker(worker) = host {
            for task in self.pools[worker].take_submitted() {
                let lags = self.scenario.disks_lag || self.scenario.has_one_slow_disk && worker == 0;
                let (before, after) = pool::delays(&task, lags, &mut self.random);
                let stage = Box::new(Stage::Submitted(task));
                self.after(before, Event::Task(worker, self.pools[worker].clone(), stage, after));
            }
        }
        let has_more = self.next_to_read(host).is_some();
        self.wake(host, if has_more { now } else { wake });
        Ok(())
    }

    /// One read of the shell may bring several messages, and all are delivered, though the first made the process stop reading.
    fn read_beyond(&self, host: Host, last_read: Option<End>) -> Option<usize> {
        let last_read = last_read.filter(|_| self.scenario.has_stragglers)?;
        self.processes.get(&host)?.inbox.iter().position(|&(end, _)| end == last_read)
    }

    /// The place in the inbox of the first packet on a link that the process reads from.
    fn next_to_read(&mut self, host: Host) -> Option<usize> {
        let Process { machine, inbox, .. } = self.processes.get(&host)?;
        let machine = machine.as_ref()?;
        inbox.iter().position(|&(end, _)| self.network.link(end).is_none_or(|link| machine.reads_from(link)))
    }

    fn advance_task(&mut self, worker: usize, pool: PoolHandle, stage: Stage, delay: Duration) -> Verdict {
        let host = Host::Worker(worker);
        let Some(process) = self.processes.get(&host).filter(|_| pool.is_alive()) else { return Ok(()) };
        match stage {
            // A process that is paused has all its threads paused. A later fault may cut the pause short.
            _ if self.now < process.paused_until => {
                let wait = (process.paused_until - self.now).min(Duration::from_millis(200));
                self.after(wait, Event::Task(worker, pool, Box::new(stage), delay));
            }
            Stage::Submitted(task) => {
                let stage = Box::new(Stage::Run(task.run(&self.folders[worker].disk)));
                self.after(delay, Event::Task(worker, pool, stage, Duration::ZERO));
                self.judge.acted(host)?;
            }
            Stage::Run(done) => {
                pool.finish(done);
                self.wake(host, self.now);
            }
        }
        Ok(())
    }

    pub fn call(&mut self, host: Host, call: impl FnOnce(&mut dyn Machine, &mut Outbox)) -> Verdict {
        let Some(Process { machine: Some(machine), out, .. }) = self.processes.get_mut(&host) else {
            return Ok(());
        };
        call(&mut **machine, out);
        let actions = std::mem::take(&mut out.actions);
        self.begin_save(host)?;
        let mut exit = None;
        for action in actions {
            match action {
                Action::Dial { link, address, .. } => self.dial(host, link, &address),
                Action::Send { link, head, tail } => self.send(host, link, head, &tail)?,
                Action::Attach { link, list } => self.attach(host, link, list),
                Action::Follow(_) | Action::TrySmallPackets(_) | Action::UseSmallPacketsWith(_) => {}
                Action::Listen(link) => {
                    let body = message::encode(&Listening(Ok(host.to_string()))).slice(LENGTH_BYTES..);
                    self.processes.entry(host).and_modify(|it| it.listening = Some((link, body)));
                    self.wake(host, self.now);
                }
                Action::OpenMulticast { link, socket } => self.open_multicast(host, link, socket),
                Action::Multicast { batch, bursts, .. } => self.multicast(host, batch, &bursts)?,
                Action::Close(link) => {
                    self.processes.entry(host).and_modify(|it| _ = it.socket.take_if(|it| it.link == link));
                    if let Some(&end) = self.processes[&host].ends.get(&link) {
                        self.forget(end);
                        self.transmit(end.other(), Packet::Close);
                    }
                }
                Action::Exit(why) => exit = exit.or(Some(why)),
            }
        }
        if std::mem::take(&mut self.judge.has_directed_anew) {
            self.tell_launcher(host);
        }
        self.judge.acted(host)?;
        exit.map_or(Ok(()), |why| self.exit(host, why))
    }

    /// The launcher goes by the leader's record, and takes later ones from any master.
    pub fn tell_launcher(&self, master: Host) {
        let Some((record, state)) = self.judge.last_directed(master) else { return };
        if state.roster.launch.id != self.scenario.launches.latest() {
            return;
        }
        let (mut launcher, is_lost) = (self.launcher.borrow_mut(), self.judge.history.is_lost());
        let is_current = self.leader == Some(master) && (record == launcher.record || is_lost);
        if is_current || record > launcher.record && !is_lost {
            launcher.follow(record, &state);
        }
    }

    fn dial(&mut self, host: Host, link: LinkId, address: &str) {
        let end = self.network.connect(host, self.addresses[address]);
        *self.network.link(end) = Some(link);
        self.processes.entry(host).and_modify(|process| _ = process.ends.insert(link, end));
        self.transmit(end.other(), Packet::Open);
    }

    fn send(&mut self, host: Host, link: LinkId, head: Bytes, tail: &[Bytes]) -> Verdict {
        let Some(&end) = self.processes[&host].ends.get(&link) else { return Ok(()) };
        let whole = if tail.is_empty() { head } else { [&[head], tail].concat().concat().into() };
        let body = whole.slice(LENGTH_BYTES..);
        assert_eq!(whole.first_chunk().map(|&prefix| message::body_length(prefix)), Some(Ok(body.len())));
        self.judge.sent(self.now, end, &body).inspect_err(|_| self.trace.unsent(self.now, end, &body))?;
        self.injection.overhear(end, &body);
        self.cut_off_if_releasing(end, &body);
        self.restart_all_if_evicting();
        self.delay_a_slow_owner(end, body.len());
        self.delay_a_slow_relay(end, body.len());
        self.delay_a_straggler(end, body.len());
        if let Some(body) = self.as_a_bad_peer_sends(end, body) {
            self.transmit(end.other(), Packet::Message(body));
        }
        Ok(())
    }

    fn attach(&mut self, host: Host, link: LinkId, list: Arc<List>) {
        let (Some(&end), Host::Worker(worker)) = (self.processes[&host].ends.get(&link), host) else {
            return;
        };
        if let Some(trainers_link) = *self.network.link(end.other()) {
            self.folders[worker].attachments.put(end.peer, trainers_link, list.clone());
        }
        self.judge.attached(worker, list);
    }

    /// The process no longer has this end open.
    pub fn forget(&mut self, end: End) {
        if let (Some(link), Some(process)) =
            (self.network.link(end).take(), self.processes.get_mut(&end.host))
        {
            process.ends.remove(&link);
        }
        self.judge.closed(end);
    }
}
