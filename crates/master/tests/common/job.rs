//! Real masters and [scripted workers](Worker) on one clock. Messages take no time, and the test says who reaches whom.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use reshuffle_master::{Master, MasterConfig};
use reshuffle_node::{Action, HEARTBEAT, LinkId, Machine, Outbox, Time};
use reshuffle_plan::{Epoch, JobSpec};
use reshuffle_wire::{
    ballot::Standing,
    control::{FromMaster, MasterId, Order, RoleInfo, RunId, SenderReport, Term, ToMaster, WorkerInfo},
    frame::Incarnation,
    message::{self, LENGTH_BYTES},
    status::Status,
};

use super::{
    EVICT_AFTER_S, Store, TestLedger, Worker, body_of, change, named, spec, start_master, status_of,
};

const TICK: Duration = Duration::from_millis(20);

/// A master, and one of its links.
type Port = (usize, LinkId);

#[derive(Clone, Copy)]
enum Peer {
    Worker(usize),
    Master(Port),
    Sender,
    Operator,
}

pub struct Job {
    /// For the masters that start next.
    pub config: MasterConfig,
    pub spec: JobSpec,
    pub ledgers: Vec<TestLedger>,
    pub workers: Vec<Worker>,
    pub store: Store,
    /// What a sender keeps reporting to the first master, if one runs.
    pub sender: Option<SenderReport>,
    sender_link: Option<Port>,
    pub are_masters_cut_off: bool,
    /// A paused master keeps its links, and takes no turns.
    pub paused_master: Option<usize>,
    /// To the last request.
    pub answer: Option<Order>,
    pub now: Time,
    masters: BTreeMap<usize, (Master, Outbox)>,
    ids: BTreeMap<usize, MasterId>,
    peers: BTreeMap<Port, Peer>,
    unread: Vec<(Port, Option<Bytes>)>,
    last_id: u32,
}

impl Job {
    /// All are blank. The masters run, and the workers call the first.
    pub fn new(config: MasterConfig, masters: usize) -> Self {
        Self::on(config, (0..masters).map(|_| TestLedger::default()).collect())
    }

    fn on(config: MasterConfig, ledgers: Vec<TestLedger>) -> Self {
        let (workers, are_masters_cut_off, paused_master, answer, masters, peers, unread, last_id) =
            Default::default();
        let now = Time::from_secs(1000);
        let mut job = Self {
            config,
            spec: spec(),
            ledgers,
            workers,
            store: Store::default(),
            sender: None,
            sender_link: None,
            are_masters_cut_off,
            paused_master,
            answer,
            now,
            masters,
            ids: BTreeMap::new(),
            peers,
            unread,
            last_id,
        };
        (0..job.ledgers.len()).for_each(|master| job.restart_master(master));
        (0..job.config.members.count()).for_each(|number| _ = job.start_worker(&format!("w{number}")));
        job
    }

    /// A named job whose first master has released epoch 0.
    pub fn running(workers: usize, masters: usize) -> Self {
        Self::new(named(workers), masters).begun()
    }

    pub fn under_etcd(workers: usize) -> Self {
        let etcd = TestLedger::default();
        etcd.0.borrow_mut().is_etcd = true;
        Self::on(named(workers), vec![etcd]).begun()
    }

    pub fn begun(mut self) -> Self {
        assert!(self.config.job.is_none() || self.confirms(0, ToMaster::Init));
        assert!(self.releases(0));
        self
    }

    fn new_id(&mut self) -> u32 {
        self.last_id += 1;
        self.last_id
    }

    pub fn stop_master(&mut self, master: usize) {
        let links = self.peers.keys().filter(|port| port.0 == master).copied();
        Vec::from_iter(links).into_iter().for_each(|port| self.close(port));
        self.unread.retain(|(port, _)| port.0 != master);
        self.masters.remove(&master);
        self.store.forget(master);
    }

    pub fn restart_master(&mut self, master: usize) {
        self.stop_master(master);
        let id = self.new_id();
        let config = MasterConfig { id: MasterId(id), fresh_run: RunId(id.into()), ..self.config.clone() };
        self.ids.insert(master, config.id);
        self.masters.insert(
            master,
            (start_master(config, self.spec.clone(), &self.ledgers[master], self.now), Outbox::default()),
        );
    }

    pub fn id_of(&self, master: usize) -> MasterId {
        self.ids[&master]
    }

    pub fn wipe_master(&mut self, master: usize) {
        self.ledgers[master].0.borrow_mut().saved = None;
        self.restart_master(master);
    }

    /// On an empty folder. Returns its index.
    pub fn start_worker(&mut self, name: &str) -> usize {
        let (incarnation, masters) =
            (self.new_id(), (0..self.ledgers.len()).map(|it| it.to_string()).collect());
        let info = WorkerInfo {
            folder_secret: incarnation.into(),
            masters,
            launch: self.config.launch,
            ..Default::default()
        };
        let (name, job) = (name.into(), self.config.job.clone());
        self.workers.push(Worker {
            name,
            job,
            incarnation: Incarnation(incarnation),
            info,
            master: Some(0),
            ..Worker::default()
        });
        self.workers.len() - 1
    }

    pub fn restart(&mut self, workers: &[usize]) {
        for &worker in workers {
            self.hang_up(worker);
            let (id, worker) = (self.new_id(), &mut self.workers[worker]);
            (worker.incarnation, worker.told) = (Incarnation(id), None);
            worker.drop_unread();
        }
    }

    pub fn wipe(&mut self, workers: &[usize]) {
        self.restart(workers);
        for &worker in workers {
            let worker = &mut self.workers[worker];
            (worker.info.folder_secret, worker.holder) = (worker.incarnation.0.into(), Default::default());
        }
    }

    /// From now on these reach only that master, or none.
    pub fn route(&mut self, workers: &[usize], master: Option<usize>) {
        for &worker in workers {
            self.hang_up(worker);
            self.workers[worker].master = master;
        }
    }

    fn hang_up(&mut self, worker: usize) {
        if let Some(port) = self.workers[worker].link.take() {
            self.peers.remove(&port);
            self.unread.push((port, None));
        }
    }

    pub fn status(&self, master: usize) -> Status {
        status_of(&self.masters[&master].0, self.now)
    }

    /// Asking takes a second.
    pub fn standing(&mut self, master: usize) -> Standing {
        self.run_for(1);
        self.request(master, ToMaster::AskStanding);
        self.tick();
        let Some(Order::Standing(standing)) = self.answer.take() else { panic!("no answer") };
        standing
    }

    pub fn members(&self, master: usize) -> Vec<String> {
        self.status(master).members.into()
    }

    pub fn advice(&self, master: usize) -> String {
        self.status(master).next.and_then(|next| next.blocked).unwrap_or_default()
    }

    pub fn awaited(&self, master: usize) -> String {
        self.status(master).next.map(|next| next.waiting_for).unwrap_or_default()
    }

    /// Whether it does after five seconds.
    pub fn leads(&mut self, master: usize) -> bool {
        self.run_for(5);
        self.status(master).leads
    }

    /// Whether any worker has the epoch five seconds after all have asked for it.
    pub fn releases(&mut self, epoch: Epoch) -> bool {
        self.ask_for(epoch);
        self.run_for(5);
        self.workers.iter().any(|worker| worker.epoch() == Some(epoch))
    }

    pub fn ask_for(&mut self, epoch: Epoch) {
        self.workers.iter_mut().for_each(|worker| worker.asking = Some(epoch));
    }

    pub fn request(&mut self, master: usize, request: ToMaster) {
        let port = self.connect(master, Peer::Operator).unwrap();
        self.request_on(port, request);
    }

    /// Asks for the status, as an operator does first, and returns the link for the request that follows.
    pub fn call(&mut self, master: usize) -> Port {
        let port = self.connect(master, Peer::Operator).unwrap();
        self.request_on(port, ToMaster::AskStatus);
        self.tick();
        port
    }

    pub fn request_on(&mut self, port: Port, request: ToMaster) {
        self.unread.push((port, Some(body_of(&request))));
        self.answer = None;
    }

    pub fn confirms(&mut self, master: usize, request: ToMaster) -> bool {
        // As the command does, it asks again if the master has meanwhile learnt of another change.
        for _ in 0..2 {
            self.request(master, request.clone());
            assert!(self.run_until(11, |job| job.answer.is_some()), "the operator gets no answer");
            if self.answer != Some(Order::Overtaken) {
                break;
            }
        }
        assert_ne!(self.answer, Some(Order::Overtaken), "that is no refusal");
        matches!(self.answer, Some(Order::Status(_)))
    }

    pub fn needs_force(&self) -> bool {
        matches!(&self.answer, Some(Order::Refused(line) | Order::Unconfirmed(line)) if line.contains("--force"))
    }

    /// Waits for `status` to give a `members` command, and returns whether that is confirmed.
    pub fn follows_the_advice(&mut self, master: usize) -> bool {
        const COMMAND: &str = "`reshuffle members RUN ";
        self.run_until(2 * EVICT_AFTER_S, |job| job.advice(master).contains(COMMAND));
        let advice = self.advice(master);
        let (_, rest) = advice.split_once(COMMAND).unwrap_or_else(|| panic!("no command in {advice:?}"));
        let mut words = Vec::from_iter(rest.split('`').next().unwrap().split(' '));
        let force = words.contains(&"--force");
        words.retain(|word| !["--force", "remove", "keep"].contains(word));
        self.confirms(master, change(&[], &words, force))
    }

    /// Also while the worker is paused.
    pub fn say(&mut self, worker: usize, message: &ToMaster) {
        self.unread.extend(self.workers[worker].link.map(|port| (port, Some(body_of(message)))));
    }

    pub fn run_for(&mut self, seconds: u64) {
        self.run_until(seconds, |_| false);
    }

    pub fn run_until(&mut self, seconds: u64, mut is_done: impl FnMut(&mut Self) -> bool) -> bool {
        let deadline = self.now + Duration::from_secs(seconds);
        while self.now < deadline {
            self.tick();
            if is_done(self) {
                return true;
            }
        }
        false
    }

    pub fn tick(&mut self) {
        self.now += TICK;
        (0..self.workers.len()).for_each(|worker| self.run_worker(worker));
        self.run_sender();
        for ((master, link), body) in
            self.unread.extract_if(.., |(port, _)| Some(port.0) != self.paused_master)
        {
            let (master, out) = self.masters.get_mut(&master).unwrap();
            match body {
                Some(body) => master.receive(self.now, link, body, out),
                None => master.closed(self.now, link, out),
            }
        }
        for number in 0..self.ledgers.len() {
            if let Some((master, out)) =
                self.masters.get_mut(&number).filter(|_| Some(number) != self.paused_master)
            {
                self.store.serve(self.now, number, master, out);
                master.poll(self.now, out);
                std::mem::take(&mut out.actions)
                    .into_iter()
                    .for_each(|action| self.carry_out(number, action));
            }
        }
    }

    fn run_worker(&mut self, worker: usize) {
        let Worker { master: Some(master), is_paused: false, link, .. } = self.workers[worker] else {
            return;
        };
        let is_heartbeat_due = self.now.as_millis().is_multiple_of(HEARTBEAT.as_millis());
        if link.is_none() && is_heartbeat_due {
            self.workers[worker].link = self.connect(master, Peer::Worker(worker));
            let hello = self.workers[worker].hello(master);
            self.say(worker, &hello);
        }
        if is_heartbeat_due || !self.workers[worker].inbox.is_empty() {
            let Ok(answers) = self.workers[worker].read() else { return self.hang_up(worker) };
            self.say(worker, &self.workers[worker].report());
            answers.iter().for_each(|answer| self.say(worker, answer));
        }
    }

    fn run_sender(&mut self) {
        let Some(report) = self.sender.clone() else { return };
        if self.sender_link.is_none() {
            self.sender_link = self.connect(0, Peer::Sender);
            let (job, role) = (self.config.job.clone(), RoleInfo::Sender { corpus: self.spec.corpus }.into());
            let hello = ToMaster::Hello {
                job,
                term_seen: Term(0),
                name: "s0".into(),
                incarnation: Incarnation(0),
                role,
            };
            self.unread.extend(self.sender_link.map(|port| (port, Some(body_of(&hello)))));
        }
        self.unread.extend(self.sender_link.map(|port| (port, Some(body_of(&ToMaster::Sender(report))))));
    }

    fn connect(&mut self, master: usize, caller: Peer) -> Option<Port> {
        let port = (master, self.masters.get_mut(&master)?.1.new_link());
        self.peers.insert(port, caller);
        Some(port)
    }

    fn carry_out(&mut self, master: usize, action: Action) {
        match action {
            Action::Dial { link, address, .. } => {
                match self.connect(address.parse().unwrap(), Peer::Master((master, link))) {
                    Some(port) => _ = self.peers.insert((master, link), Peer::Master(port)),
                    None => self.unread.push(((master, link), None)),
                }
            }
            Action::Send { link, head, .. } => {
                let body = head.slice(LENGTH_BYTES..);
                let order = || message::decode::<FromMaster>(&body).unwrap().order;
                match self.peers.get(&(master, link)) {
                    Some(&Peer::Worker(worker)) => self.workers[worker].inbox.push_back(order()),
                    Some(&Peer::Master(port)) if !self.are_masters_cut_off => {
                        self.unread.push((port, Some(body)))
                    }
                    Some(Peer::Operator) => self.answer = Some(order()),
                    _ => {}
                }
            }
            Action::Close(link) => self.close((master, link)),
            other => panic!("master {master}: {other:?}"),
        }
    }

    fn close(&mut self, port: Port) {
        match self.peers.remove(&port) {
            Some(Peer::Worker(worker)) => self.workers[worker].link = None,
            Some(Peer::Master(other)) => {
                self.peers.remove(&other);
                self.unread.push((other, None));
            }
            Some(Peer::Sender) => self.sender_link = None,
            Some(Peer::Operator) | None => {}
        }
    }
}
