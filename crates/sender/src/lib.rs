//! A sender broadcasts its part of the stream, answers single workers' fetches, and repairs what it sent.
//! It holds nothing that another sender could not work out.
//!
//! ```text
//! master's segments -> stream  --\
//! workers' fetches  -> fetches ---+--> transport
//! lost frames       -> repair  --/
//! ```
//!
//! Planning, reading and encoding are [`Task`]s, which a [`TaskPool`] runs beside the event loop. All that knows
//! how bursts reach the workers is behind the trait in `transport`.

mod assignment;
mod batch;
mod demand;
mod encode;
mod fair_queue;
mod fetches;
mod file_order;
mod kept_frames;
mod label_checks;
mod multicast;
mod one_pass;
mod planner;
mod pool;
mod queue;
mod read_errors;
mod recent;
mod relay_transport;
mod repair;
mod route;
mod stream;
mod throughput;
mod transport;
mod unicast;
mod vouching;
mod watchdog;
mod worker_links;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use reshuffle_node::{
    Identity, LinkId, Machine, Memory, Outbox, Time, Vitals, machine::ms, master_link::MasterLink,
    needs_pages::PartialNeeds,
};
use reshuffle_plan::{JobSpec, SizeProfile, Stream};
use reshuffle_samples::{Corpus, Demand, ReadError, Recovery};
use reshuffle_wire::{
    control::{EarlyStart, LinkSettings, Order, RoleInfo, SenderReport, ToMaster, TransportKind},
    erasure::{self, Eraser, ErasureReport},
    frame::Incarnation,
    numbering::Numbering,
    record::JobName,
    status::{CorpusPaths, StoreTraffic},
    voucher::VoucherKey,
};

pub use self::{
    batch::Batch,
    encode::Encoder,
    one_pass::Outlet,
    planner::PlanTask,
    pool::{Task, TaskPool},
};
use self::{
    batch::BatchKind,
    fetches::{Fetch, FetchServer},
    file_order::Surveyor,
    label_checks::LabelChecker,
    multicast::MulticastTransport,
    read_errors::ReadErrors,
    relay_transport::RelayTransport,
    repair::RepairCache,
    stream::StreamSender,
    transport::{Event, Transport},
    unicast::UnicastTransport,
    watchdog::ReadWatchdog,
};

/// While both want the link, fetches get one byte for this many of the stream's. So a worker that is
/// catching up hardly delays the rest, and a trainer's repair does not wait for the stream to end.
const STREAM_BYTES_PER_FETCH_BYTE: usize = 16;
/// A read waits for every byte of an urgent fetch, and only for some of the stream's.
const URGENT_BYTES_PER_STREAM_BYTE: usize = 2;
/// The parts' timers are checked this often, so that none has to say when it is due.
const POLL_EVERY: Duration = ms(50);

pub struct SenderConfig {
    /// All senders of the job have it. In a job with credentials, nobody else does.
    pub secret: [u8; 32],
    pub identity: Identity,
    pub job: Option<JobName>,
    pub masters: Vec<String>,
    /// The digest of the manifest that the encoders read by, and its sizes.
    pub corpus: [u8; 32],
    pub sizes: SizeProfile,
    pub memory: Memory,
}

/// Is told the settings before any read by them, and with each new goal, which names the serial of its release.
pub type OnGoal = Box<dyn Fn(&JobSpec, Option<u64>)>;
/// Is told the job's name and settings whenever a master gives them, before any read by them.
pub type OnWelcome = Box<dyn FnMut(Option<&JobName>, &JobSpec)>;

/// Is told which holders the master hears, and for how long those that it has ceased to hear have been silent.
pub type OnHolders = Box<dyn Fn(Vec<u32>, Duration)>;

pub struct Sender {
    voucher_secret: [u8; 32],
    incarnation: Incarnation,
    corpus: [u8; 32],
    wanted_manifest: Option<[u8; 32]>,
    jobs_paths: Option<CorpusPaths>,
    sizes: SizeProfile,
    memory: Memory,
    master: MasterLink,
    /// Absent until a master has welcomed this sender.
    spec: Option<JobSpec>,
    on_goal: OnGoal,
    on_demand: Box<dyn Fn(Demand)>,
    /// Its number among the senders that divide the corpus's files.
    holder: Option<(u32, OnHolders)>,
    /// When the master that last named the holders was last heard, and whether that is the present one.
    holders_known_at: Option<(Time, bool)>,
    has_peers: bool,
    on_welcome: OnWelcome,
    eraser: Eraser,
    /// The serial of the release that the last goal leads up to.
    goal_serial: u64,
    /// The master that has welcomed it has given it a part of `--rate`.
    has_a_share: bool,
    transport: Box<dyn Transport>,
    transport_kind: TransportKind,
    /// The job imitates no loss of frames.
    is_lossless: bool,
    pool: Box<dyn TaskPool>,
    stream: StreamSender,
    surveyor: Surveyor,
    partial_needs: PartialNeeds,
    fetches: FetchServer,
    labels: LabelChecker,
    repairs: RepairCache,
    read_errors: ReadErrors,
    watchdog: ReadWatchdog,
    /// The last answer to a fetch, and how much of the stream has gone since.
    fetched_bytes: usize,
    was_fetch_urgent: bool,
    streamed_since_bytes: usize,
    last_streamed_bytes: usize,
    stream_bytes: u64,
    /// With the time that it has taken.
    store_traffic: fn() -> (StoreTraffic, Duration),
    last_report: SenderReport,
}

impl Sender {
    pub fn new(config: SenderConfig, pool: Box<dyn TaskPool>) -> Self {
        Self {
            incarnation: config.identity.incarnation,
            transport_kind: TransportKind::Relays,
            corpus: config.corpus,
            voucher_secret: config.secret,
            wanted_manifest: None,
            jobs_paths: None,
            sizes: config.sizes,
            memory: config.memory,
            transport: Box::new(RelayTransport::new(config.identity.incarnation)),
            master: MasterLink::new(config.identity, config.job, config.masters, Default::default()),
            spec: None,
            is_lossless: false,
            on_goal: Box::new(|_, _| ()),
            on_demand: Box::new(drop),
            holder: None,
            holders_known_at: None,
            has_peers: false,
            on_welcome: Box::new(|_, _| ()),
            eraser: Box::new(|_, serial| ErasureReport { serial, problem: None }),
            goal_serial: 0,
            has_a_share: false,
            pool,
            stream: StreamSender::new(config.memory.bytes / 2),
            surveyor: Surveyor::default(),
            partial_needs: PartialNeeds::default(),
            fetches: FetchServer::new(),
            labels: LabelChecker::new(),
            repairs: RepairCache::new(config.memory),
            read_errors: ReadErrors::default(),
            watchdog: ReadWatchdog::new("corpus"),
            fetched_bytes: 0,
            was_fetch_urgent: false,
            streamed_since_bytes: 0,
            last_streamed_bytes: 0,
            stream_bytes: 0,
            store_traffic: Default::default,
            last_report: SenderReport::default(),
        }
    }

    pub fn reporting(self, store_traffic: fn() -> (StoreTraffic, Duration)) -> Self {
        Self { store_traffic, ..self }
    }

    /// Lets it offer a stream in file order, if the corpus is [in shards](Corpus::in_shards).
    pub fn surveying(self, corpus: Arc<dyn Corpus>) -> Self {
        Self { surveyor: Surveyor::new(corpus), ..self }
    }

    /// Has it say before each goal how much of the corpus that reads one sample at a time.
    pub fn telling_of_demand(self, on_demand: impl Fn(Demand) + 'static) -> Self {
        Self { on_demand: Box::new(on_demand), ..self }
    }

    /// For one of several senders that divide the corpus's files.
    pub fn hold_share(&mut self, number: u32, on_holders: OnHolders) {
        self.holder = Some((number, on_holders));
    }

    /// For a sender that may have staged copies.
    pub fn erasing(self, eraser: Eraser) -> Self {
        Self { eraser, ..self }
    }

    /// For a corpus that must follow the job's changes.
    pub fn call_on_goal(&mut self, on_goal: OnGoal) {
        self.on_goal = on_goal;
    }

    pub fn call_on_welcome(&mut self, on_welcome: OnWelcome) {
        self.on_welcome = on_welcome;
    }

    /// After an exit for a manifest that is damaged or not the job's: the digest of the one that would do.
    pub fn wanted_manifest(&self) -> Option<[u8; 32]> {
        self.wanted_manifest
    }

    /// After an exit for a manifest that is not that of a job under way: where the master has that job's corpus.
    pub fn jobs_paths(&self) -> Option<&CorpusPaths> {
        self.jobs_paths.as_ref()
    }

    /// Changes to the transport that the master names. The stream's bursts in the old one are dropped.
    fn choose_transport(&mut self, link: &LinkSettings, out: &mut Outbox) -> Result<(), String> {
        if self.transport_kind == link.transport() {
            return Ok(());
        }
        self.transport.shut_down(out);
        self.transport = match link.transport() {
            TransportKind::Multicast(settings) => {
                Box::new(MulticastTransport::new(self.incarnation, settings, self.memory, out)?)
            }
            TransportKind::Relays => Box::new(RelayTransport::new(self.incarnation)),
            TransportKind::Peers => Box::new(UnicastTransport::new(self.incarnation, self.memory, out)),
        };
        self.transport_kind = link.transport();
        Ok(())
    }

    fn obey(&mut self, now: Time, order: Order, out: &mut Outbox) {
        match order {
            Order::Welcome { job, run, spec, link } => {
                let is_our_corpus =
                    spec.corpus == self.corpus && (spec.sizes == self.sizes || spec.grid.is_some());
                if !is_our_corpus || self.spec.as_ref().is_some_and(|known| !known.is_same_job(&spec)) {
                    return out
                        .fail("the master describes another job than this sender's manifest; restart both");
                }
                if let Err(line) = self.choose_transport(&link, out) {
                    return out.fail(line);
                }
                self.transport.welcomed(now, &link);
                self.transport.follow_numbering(now, &Numbering::of(run, &spec), out);
                let key = VoucherKey::new(&self.voucher_secret, &spec);
                self.transport.vouch_with(&key);
                self.labels.set_key(key);
                self.last_report.address = None;
                self.sizes.clone_from(&spec.sizes);
                (self.on_welcome)(job.as_ref(), &spec);
                (self.on_goal)(&spec, None);
                self.surveyor.welcomed(link.peers.is_some().then(|| spec.sizes.samples()));
                self.has_peers = link.peers.is_some();
                (self.on_demand)(demand::before_a_goal(&spec, self.has_peers));
                self.spec = Some(*spec);
                self.repairs.configure(&link);
                self.is_lossless = link.loss.is_none();
                self.stream.abandon();
            }
            Order::OtherCorpus { corpus, line, paths } => {
                (self.wanted_manifest, self.jobs_paths) = (Some(corpus), paths);
                out.fail(line);
            }
            Order::Holders { heard, silent_for } => {
                // Whom a new master does not hear may have been lost with the last.
                let since = self.holders_known_at.replace((now, true)).filter(|(_, is_present)| !is_present);
                let silent_for = since.map_or(silent_for, |(at, _)| now.saturating_sub(at));
                if let Some((_, on_holders)) = &self.holder {
                    on_holders(heard, silent_for);
                }
            }
            Order::CopyAhead => {
                (self.on_demand)(Demand::AllSoon);
                self.surveyor.awaits_copies = true;
                self.surveyor.look_again();
            }
            Order::StartGoal { mut goal, members, serial } => {
                let Some(spec) = self.spec.as_ref().filter(|_| goal.is_reachable()) else { return };
                (self.on_goal)(spec, Some(serial));
                (self.on_demand)(demand::of(&goal, spec, self.has_peers));
                (self.goal_serial, self.surveyor.awaits_copies) = (serial, false);
                self.read_errors.set_dropped(spec.grid.iter().flat_map(|grid| grid.dropped()));
                let spec = &*spec.as_of(serial);
                let needed_bytes = spec.sender_memory_bytes(members.count(), goal.stream);
                if let Err(line) = self.memory.admit(needed_bytes) {
                    return out.fail(format!("this sender {line}"));
                }
                // A master that has heard our report asks for no early start. In one that began before, the stream
                // lays the same layout in another order, and trainers' reads are fetched meanwhile.
                let with_order = needed_bytes.saturating_add(spec.reading_order_bytes(members.count()));
                if let (Err(line), None) = (self.memory.admit(with_order), goal.by_files) {
                    if goal.stream != Stream::Step {
                        tracing::info!("no epoch will start early, since for that this sender {line}");
                    }
                    goal.early_start = None;
                }
                // They are for what trainers are leaving, and the first reads would wait behind them.
                if goal.early_start == Some(EarlyStart::Asked) {
                    self.fetches.end_all(&mut *self.transport, out);
                }
                if goal.stream == Stream::Owners {
                    self.surveyor.look_again();
                }
                self.stream.begin_goal(goal, serial, spec, members, &mut *self.transport, out);
            }
            Order::WorkerNeeds { worker, needs } => self.stream.set_needs(worker, needs),
            Order::NeedsPage { worker, page } => {
                if !page.is_last {
                    self.master.send(&ToMaster::NextPage, out);
                }
                if let Some(needs) = self.partial_needs.add(page, 2 * self.sizes.samples()) {
                    self.stream.set_needs(worker, needs);
                }
            }
            Order::SendSegments { segments, is_urgent, skips_unreadable } => {
                self.read_errors.skips_unreadable = skips_unreadable;
                self.stream.assign(segments, is_urgent);
            }
            Order::RelayAssignment(assignment) => {
                self.has_a_share = assignment.bits_per_second.is_some();
                self.transport.obey(order, out);
            }
            other => self.transport.obey(other, out),
        }
    }

    fn handle_transport_events(&mut self, out: &mut Outbox) {
        let transport = &mut *self.transport;
        while let Some(event) = transport.next_event() {
            match event {
                Event::Crossed(chunk) => self.stream.crossed(chunk),
                Event::Returned(chunk, burst) => self.stream.send_again(chunk, burst),
                Event::Fetch { id, .. } if self.read_errors.is_failing() && !self.fetches.is_idle() => {
                    transport.end_fetch(id, out)
                }
                Event::Fetch { id, from, wanted } => {
                    self.fetches.accept(Fetch { id, from, wanted }, transport, out)
                }
                Event::Hurry(id) => self.fetches.hurry(id),
                Event::Holds(id, samples) => self.fetches.leave_out(id, samples),
                Event::Repair { asker, request } => self.repairs.answer(asker, request, transport, out),
                Event::CheckLabels { id, claims } => self.labels.accept(id, claims, transport, out),
            }
        }
    }

    fn collect_tasks(&mut self, now: Time, out: &mut Outbox) {
        while let Some(task) = self.pool.finished() {
            match task {
                Task::Plan(mut task) => {
                    if let Some(error) = task.error.take() {
                        self.give_up_file_order(error, out);
                    }
                    self.stream.planned(*task, self.transport.mtu(), self.is_lossless)
                }
                Task::Survey(task) => self.surveyor.finish(now, *task),
                Task::Encode(batch) => self.collect_batch(now, batch, out),
                Task::Parity(task) => self.repairs.made_parity(*task, &mut *self.transport, out),
                Task::CheckLabels(task) => self.labels.finish(*task, &mut *self.transport, out),
            }
        }
    }

    /// The manifest could not be scanned. A stream in the order of ids needs no scan, and waits out what it cannot read.
    fn give_up_file_order(&mut self, error: ReadError, out: &mut Outbox) {
        if error.recovery == Recovery::NewManifest {
            self.wanted_manifest = Some(self.corpus);
            return out.fail(error);
        }
        tracing::warn!("the corpus will be read one sample at a time, since {error}");
        self.surveyor.withdraw();
    }

    fn collect_batch(&mut self, now: Time, mut batch: Box<Batch>, out: &mut Outbox) {
        if let BatchKind::Stream(_) | BatchKind::Fetch(_) = batch.kind
            && let Err(error) = self.read_errors.record(now, &mut batch)
        {
            if error.recovery == Recovery::NewManifest {
                self.wanted_manifest = Some(self.corpus);
            }
            return out.fail(error);
        }
        match batch.kind {
            BatchKind::Stream(chunk) => {
                self.stream_bytes +=
                    self.stream.encoded(now, chunk, *batch, &mut self.repairs, &mut *self.transport, out);
            }
            BatchKind::Fetch(id) => self.fetches.encoded(id, *batch, &mut self.repairs, &*self.transport),
            BatchKind::Reencode { number, .. } => {
                self.repairs.reencoded(number, *batch, &mut *self.transport, out)
            }
            BatchKind::Recheck => self.read_errors.rechecked(now, batch),
        }
    }

    fn is_reading(&self) -> bool {
        self.stream.is_encoding() || self.fetches.is_encoding() || self.repairs.is_reencoding()
    }

    /// Keeps no worker waiting for reads that fail or hang. The master takes the stream away on hearing of them.
    fn give_up_reads(&mut self, now: Time, out: &mut Outbox) {
        self.watchdog.watch(now, self.pool.reads_made().filter(|_| self.is_reading()));
        self.labels.give_up_if_hung(now, &mut *self.transport, out);
        if self.watchdog.hangs() {
            self.repairs.end_waiting(&mut *self.transport, out);
        }
        if self.watchdog.hangs() || self.read_errors.is_paused(now) {
            self.fetches.end_all(&mut *self.transport, out);
        }
    }

    /// Gives the transport all that it has room for, with the stream and the fetches taking turns.
    fn send(&mut self, now: Time, out: &mut Outbox) {
        // In an early start trainers wait for what is fetched just as they do for the stream.
        let stream_share = if self.stream.starts_early() { 1 } else { STREAM_BYTES_PER_FETCH_BYTE };
        loop {
            // A read does not pay for a fetch that nobody waited for.
            let is_urgent = self.fetches.urgent_is_next();
            let is_fetches_turn = is_urgent && !self.was_fetch_urgent
                || self.streamed_since_bytes >= stream_share * self.fetched_bytes
                || !self.stream.has_ready();
            if is_fetches_turn && let Some(bytes) = self.fetches.send_next(now, &mut *self.transport, out) {
                let bytes = if is_urgent { bytes / URGENT_BYTES_PER_STREAM_BYTE } else { bytes };
                // The stream's turn is at least one block, so what it has had too much counts towards its next.
                let excess = self.streamed_since_bytes.saturating_sub(stream_share * self.fetched_bytes);
                let credit = if is_urgent { excess.min(self.last_streamed_bytes) } else { 0 };
                (self.fetched_bytes, self.was_fetch_urgent, self.streamed_since_bytes) =
                    (bytes, is_urgent, credit);
            } else if let Some(bytes) = self.stream.send_next(now, &mut *self.transport, out) {
                self.streamed_since_bytes += bytes;
                self.last_streamed_bytes = bytes;
                self.stream_bytes += bytes as u64;
            } else {
                return self.transport.ask_for_room(now, self.stream.next_bytes(), out);
            }
        }
    }

    fn submit_tasks(&mut self, now: Time) {
        let pool = &mut *self.pool;
        self.read_errors.submit(now, pool);
        self.surveyor.submit(now, pool);
        self.repairs.submit(pool);
        self.labels.submit(pool);
        if self.read_errors.is_paused(now) {
            return;
        }
        self.fetches.submit(pool, &self.sizes, self.is_lossless, |sample| {
            self.spec.as_ref().is_none_or(|spec| !spec.has_sample(sample))
                || self.read_errors.withholds(sample)
        });
        if !self.read_errors.holds_stream() {
            let (line_up, has_fetches) = (self.surveyor.line_up(), !self.fetches.is_idle());
            self.stream.submit(now, pool, &self.sizes, &mut *self.transport, line_up, has_fetches);
        }
    }

    fn report(&mut self, now: Time, out: &mut Outbox) {
        for sent in self.transport.take_report(now).into_iter().chain(self.stream.take_reports()) {
            self.master.send(&sent, out);
        }
        let (store, store_busy) = (self.store_traffic)();
        let report = SenderReport {
            reaches_a_relay: self.transport.is_connected() && !self.surveyor.is_undecided(),
            address: self.transport.address(),
            uses_its_rate: self.transport.uses_its_rate(),
            stream_bytes: self.stream_bytes,
            delivered_bytes: self.transport.delivered_bytes(),
            unreported_segments: self.stream.unreported_segments(),
            problem: self
                .read_errors
                .problem(now, self.is_reading())
                .or_else(|| self.watchdog.problem())
                .or_else(|| self.labels.problem()),
            is_blocked: self.read_errors.is_blocked(),
            reads_on: self.read_errors.reads_on() && !self.watchdog.hangs(),
            waits_for_a_plan: self.stream.waits_for_a_plan(),
            waits_for_reads: self.stream.is_encoding() && !self.stream.has_ready(),
            store,
            store_busy_ms: store_busy.as_millis() as u64,
            memory_bytes: Some(self.memory.bytes),
            file_order: self.surveyor.line_up().map(|line_up| line_up.current_offer().into()),
            holder: self.holder.as_ref().map(|(number, _)| *number),
            mtu: self.transport.mtu(),
            erasure: (self.spec.as_ref().filter(|spec| erasure::is_due_by(spec, self.goal_serial)))
                .map(|spec| (self.eraser)(spec, self.goal_serial)),
        };
        // These change all the time, so they wait for a heartbeat.
        (self.last_report.stream_bytes, self.last_report.store) = (report.stream_bytes, report.store);
        self.last_report.store_busy_ms = report.store_busy_ms;
        self.last_report.unreported_segments = report.unreported_segments;
        self.last_report.waits_for_a_plan = report.waits_for_a_plan;
        self.last_report.delivered_bytes = report.delivered_bytes;
        self.last_report.waits_for_reads = report.waits_for_reads;
        if let (Some(last), Some(offer)) = (&mut self.last_report.file_order, &report.file_order) {
            last.in_memory = offer.in_memory;
        }
        if report != self.last_report || self.master.heartbeat_is_due(now) {
            self.master.report(now, &ToMaster::Sender(report.clone()), out);
            self.last_report = report;
        }
    }
}

impl Machine for Sender {
    fn receive(&mut self, now: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        if !self.master.is(link) {
            self.transport.receive(now, link, &body, out);
        } else {
            if let Some((at, is_present)) = &mut self.holders_known_at {
                *is_present &= self.master.is_welcomed();
                *at = if *is_present { now } else { *at };
            }
            if let Some(order) = self.master.receive(now, link, &body, out) {
                self.obey(now, order, out);
            }
        }
        self.handle_transport_events(out);
    }

    fn receive_part(&mut self, now: Time, link: LinkId, _: usize, _: &mut Outbox) {
        self.master.receive_part(now, link);
    }

    fn closed(&mut self, now: Time, link: LinkId, _: &mut Outbox) {
        if self.master.is(link) {
            self.master.closed(now, link);
        } else {
            self.transport.closed(now, link);
        }
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        let wake = self.master.poll(now, out, || RoleInfo::Sender { corpus: self.corpus });
        // The master gives that share, and the segments, to the others.
        if !self.master.is_welcomed() && std::mem::take(&mut self.has_a_share) {
            self.stream.abandon();
            self.transport.withdraw_stream(out);
        }
        if self.spec.is_some() {
            self.transport.poll(now, out);
        }
        self.repairs.age(now);
        self.handle_transport_events(out);
        self.collect_tasks(now, out);
        self.send(now, out);
        self.give_up_reads(now, out);
        self.submit_tasks(now);
        self.report(now, out);
        wake.min(now + POLL_EVERY).min(self.transport.due_at(now).unwrap_or(Time::MAX))
    }

    fn vitals(&self, _: Time) -> Option<Vitals> {
        Some(Vitals::Follower(self.master.vitals().with_problem(self.last_report.problem.clone())))
    }
}
