//! A multicast sender on a link so fast that its encoders send. The test plays its master, workers, sockets and clock.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet, VecDeque},
    net::Ipv4Addr,
    rc::Rc,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use reshuffle_multicast::{
    datagram::{Key, MAX_BURST_DATAGRAMS, Opener, RECEIVERS_AT},
    framing::header_digest,
};
use reshuffle_node::{Action, Identity, LinkId, Machine, Memory, Outbox, Time, machine::ms};
use reshuffle_plan::{
    JobSpec, Label, Membership, Needs, SEGMENTS, SampleId, SchemeKind, SizeProfile, Stream,
};
use reshuffle_samples::{Corpus, ReadError, Recovery};
use reshuffle_sender::{Encoder, Outlet, Sender, SenderConfig, Task, TaskPool};
use reshuffle_wire::{
    block::{self, Header},
    control::{FromMaster, Goal, GoalId, LinkSettings, Order, RelayAssignment, Term},
    frame::{BlockId, Incarnation, frames},
    message::{self, LENGTH_BYTES, Message},
    multicast::{MulticastSettings, SocketReport, datagram_wire_bytes},
    numbering::Numbering,
    pool::Pool,
    relay::{FromRelay, ToRelay},
    repair::{Assembler, RepairRequest},
};

const MASTER: LinkId = LinkId(1);
const SOCKETS: LinkId = LinkId(2);
const WORKERS: u32 = 128;
const SAMPLE_BYTES: u64 = 300_000;
const BITS_PER_SECOND: u64 = 18_000_000_000;
const SECRET: [u8; 20] = [7; 20];
const TICK: Duration = Duration::from_micros(500);

/// The corpus's samples have one of a few contents.
struct SmallCorpus {
    contents: Vec<(Label, Vec<u8>)>,
    /// The last byte of each sample has changed.
    is_damaged: AtomicBool,
}

impl SmallCorpus {
    fn content(&self, sample: SampleId) -> &(Label, Vec<u8>) {
        &self.contents[sample.0 as usize % self.contents.len()]
    }
}

impl Corpus for SmallCorpus {
    fn digest(&self) -> [u8; 32] {
        [0; 32]
    }

    fn label(&self, sample: SampleId) -> Result<Label, ReadError> {
        Ok(Label { sample, ..self.content(sample).0.clone() })
    }

    fn original_size(&self, _: SampleId) -> Result<u64, ReadError> {
        Ok(SAMPLE_BYTES)
    }

    fn read_at(&self, label: &Label, offset: u64, into: &mut [u8]) -> Result<(), ReadError> {
        into.copy_from_slice(&self.content(label.sample).1[offset as usize..][..into.len()]);
        into[into.len() - 1] ^=
            u8::from(offset + into.len() as u64 == SAMPLE_BYTES && self.is_damaged.load(Relaxed));
        Ok(())
    }

    fn changed(&self, _: &Label) -> ReadError {
        ReadError::new(Recovery::Operator, "a sample has changed; put it back")
    }

    fn useful_concurrency(&self) -> usize {
        1
    }
}

/// Opens and assembles all that encoders send.
#[derive(Default)]
struct Wire(Mutex<Heard>);

#[derive(Default)]
struct Heard {
    wire_bytes: u64,
    counters: BTreeSet<u64>,
    assembler: Assembler,
    /// By their numbers. Absent while they are not whole.
    blocks: BTreeMap<u32, Option<Vec<u8>>>,
}

impl Outlet for Wire {
    fn send(&self, _: Ipv4Addr, burst: &[u8], datagram_bytes: usize) -> bool {
        assert!(burst.len() <= MAX_BURST_DATAGRAMS * datagram_bytes);
        let receiver = u16::from_be_bytes(*burst[RECEIVERS_AT..].first_chunk().unwrap());
        let (mut opener, mut heard) =
            (Opener::new(&Key::from_bytes(SECRET), receiver), self.0.lock().unwrap());
        for datagram in burst.chunks(datagram_bytes) {
            let mut buffer = Vec::new();
            let opened = opener.open(datagram, &mut buffer).unwrap();
            assert!(heard.counters.insert(opened.counter), "a nonce was used twice");
            let frame = frames(opened.plaintext).next().unwrap().unwrap();
            let block = heard.assembler.accept(Time::ZERO, frame, &Pool::default());
            heard.blocks.insert(frame.block.number, block);
            heard.wire_bytes += datagram_wire_bytes(datagram.len());
        }
        true
    }
}

/// Runs each task at once, and hands a plan back only after the clock's `plan_takes`.
struct AtOnce {
    encoder: Encoder,
    clock: Rc<Clock>,
    done: VecDeque<Task>,
    plan: Option<(Time, Task)>,
}

#[derive(Default)]
struct Clock {
    now: Cell<Time>,
    plan_takes: Cell<Duration>,
}

impl TaskPool for AtOnce {
    fn width(&self) -> usize {
        4
    }

    fn can_send(&self) -> bool {
        self.encoder.can_send()
    }

    fn submit(&mut self, mut task: Task) {
        task.run(&mut self.encoder);
        match task {
            Task::Plan(_) => self.plan = Some((self.clock.now.get() + self.clock.plan_takes.get(), task)),
            _ => self.done.push_back(task),
        }
    }

    fn finished(&mut self) -> Option<Task> {
        self.done.pop_front().or_else(|| Some(self.plan.take_if(|(at, _)| *at <= self.clock.now.get())?.1))
    }
}

struct Rig {
    sender: Sender,
    out: Outbox,
    now: Time,
    clock: Rc<Clock>,
    corpus: Arc<SmallCorpus>,
    wire: Arc<Wire>,
    /// The digest of each block's header, by its number.
    announced: BTreeMap<u32, [u8; 16]>,
    announced_bytes: BTreeMap<LinkId, u64>,
    workers_keep_up: bool,
    /// That the event loop has had sent.
    queued_datagrams: usize,
}

impl Rig {
    /// A sender whose queue has drained, since its encoders send all of the stream.
    fn at_full_speed(mtu: u16) -> Self {
        let content = |factor: u64| {
            let bytes = Vec::from_iter((0..SAMPLE_BYTES).map(|at| (at * factor % 251) as u8));
            (Label::of(SampleId(0), "", &bytes), bytes)
        };
        let corpus =
            Arc::new(SmallCorpus { contents: (1..8).map(content).collect(), is_damaged: false.into() });
        let (wire, sizes) = (Arc::new(Wire::default()), SizeProfile::of(64_000, |_| SAMPLE_BYTES));
        let encoder = Encoder::new(corpus.clone(), Incarnation(1)).sending_through(wire.clone());
        let config = SenderConfig {
            secret: [1; 32],
            job: None,
            identity: Identity { name: "s0".into(), incarnation: Incarnation(1) },
            masters: vec!["m0".into()],
            corpus: [0; 32],
            sizes: sizes.clone(),
            memory: Memory { bytes: u64::MAX },
        };
        let clock = Rc::new(Clock::default());
        let pool = AtOnce { encoder, clock: clock.clone(), done: VecDeque::new(), plan: None };
        let sender = Sender::new(config, Box::new(pool));
        let (out, now, announced, announced_bytes) = Default::default();
        let mut rig = Self {
            sender,
            out,
            now,
            clock,
            corpus,
            wire,
            announced,
            announced_bytes,
            workers_keep_up: true,
            queued_datagrams: 0,
        };
        rig.run_for(TICK);
        rig.begin_job(JobSpec::of_sizes(SchemeKind::Ring, 2.0, sizes), mtu);
        while rig.run_for(ms(5)) == 0 || std::mem::take(&mut rig.queued_datagrams) > 0 {
            assert!(rig.now < ms(400), "the encoders do not take the stream over");
        }
        rig
    }

    fn begin_job(&mut self, spec: JobSpec, mtu: u16) {
        let (numbering, range) =
            (Numbering::of(Default::default(), &spec), "239.192.0.0/16".parse().unwrap());
        let multicast =
            Some(MulticastSettings { range, max_groups: 127, port: 1, ttl: 1, mtu, has_braids: false });
        self.order(Order::Welcome {
            job: None,
            run: Default::default(),
            spec: spec.into(),
            link: LinkSettings { multicast, ..Default::default() },
        });
        self.tell(SOCKETS, &SocketReport::Sending { address: "s0".into(), mtu, secret: SECRET });
        let (bits_per_second, members) = (Some(BITS_PER_SECOND), Membership::numbered(WORKERS as _).unwrap());
        self.order(Order::RelayAssignment(RelayAssignment {
            intake: Default::default(),
            bits_per_second,
            serial: 1,
            epoch: None,
            workers: WORKERS,
            relays: 1,
        }));
        let (leg, pace) = Default::default();
        let goal = Goal {
            id: GoalId(1),
            epoch: 1,
            stream: Stream::Step,
            leg,
            pace,
            yields_room: false,
            first_step: None,
            by_files: None,
            early_start: None,
        };
        self.order(Order::StartGoal { goal, members: members.clone(), serial: 1 });
        for (worker, name) in (0..).zip(members.names()) {
            self.tell(
                LinkId(100 + u64::from(worker)),
                &ToRelay::hello_worker(numbering.clone(), name.to_string(), None),
            );
            self.order(Order::WorkerNeeds { worker, needs: Needs::NO_EXCEPTIONS });
        }
        self.order(Order::SendSegments { segments: 0..SEGMENTS, is_urgent: false, skips_unreadable: false });
    }

    fn order(&mut self, order: Order) {
        self.tell(MASTER, &FromMaster { term: Term(1), order });
    }

    fn tell(&mut self, link: LinkId, value: &impl Message) {
        self.sender.receive(self.now, link, message::encode(value).slice(LENGTH_BYTES..), &mut self.out);
    }

    fn wire_bytes(&self) -> u64 {
        self.wire.0.lock().unwrap().wire_bytes
    }

    /// Returns the bytes that the encoders have put on the wire meanwhile.
    fn run_for(&mut self, time: Duration) -> u64 {
        let (end, bytes_before) = (self.now + time, self.wire_bytes());
        while self.now < end {
            self.now += TICK;
            self.clock.now.set(self.now);
            self.sender.poll(self.now, &mut self.out);
            for action in std::mem::take(&mut self.out.actions) {
                match action {
                    Action::Send { link, head, .. } if link != MASTER => {
                        self.hear(link, &head[LENGTH_BYTES..])
                    }
                    Action::Multicast { batch, bursts, .. } => {
                        self.queued_datagrams += bursts.iter().map(|(_, it)| it.datagrams()).sum::<usize>();
                        self.tell(SOCKETS, &SocketReport::Sent { batch });
                    }
                    _ => {}
                }
            }
        }
        self.wire_bytes() - bytes_before
    }

    fn hear(&mut self, worker: LinkId, body: &[u8]) {
        let Ok(FromRelay::Announced(blocks)) = message::decode(body) else { return };
        self.announced.extend(blocks.iter().map(|it| (it.number, it.header_digest)));
        let bytes = self.announced_bytes.entry(worker).or_default();
        *bytes += blocks.iter().map(|it| u64::from(it.block_bytes)).sum::<u64>();
        if let (true, bytes) = (self.workers_keep_up, *bytes) {
            self.tell(worker, &ToRelay::Consumed { bytes });
        }
    }
}

#[test]
fn encoders_fill_the_cap_keep_to_it_and_stop_for_workers_that_are_behind() {
    let mut rig = Rig::at_full_speed(9000);
    let share = 8.0 * rig.run_for(ms(50)) as f64 / 0.05 / BITS_PER_SECOND as f64;
    assert!((0.97..1.01).contains(&share) && rig.queued_datagrams == 0, "{share} of the cap");

    rig.workers_keep_up = false;
    rig.run_for(ms(50));
    assert_eq!(rig.run_for(ms(100)), 0);
}

#[test]
fn encoders_fill_the_cap_though_planning_takes_half_as_long_as_sending() {
    let mut rig = Rig::at_full_speed(9000);
    rig.clock.plan_takes.set(ms(5));
    let share = 8.0 * rig.run_for(ms(50)) as f64 / 0.05 / BITS_PER_SECOND as f64;
    assert!(share > 0.97, "{share} of the cap");
}

#[test]
fn every_block_is_announced_and_right_unless_a_sample_fails_its_hash_after_most_of_it_has_left() {
    let mut rig = Rig::at_full_speed(1500);
    rig.corpus.is_damaged.store(true, Relaxed);
    assert!(rig.run_for(ms(50)) > 0);
    rig.corpus.is_damaged.store(false, Relaxed);
    let heard = rig.wire.0.lock().unwrap();
    assert!(heard.blocks.values().any(Option::is_none) && heard.blocks.values().any(Option::is_some));
    for (number, block) in &heard.blocks {
        let digest = block.as_ref().map(|block| {
            let (header, end) = Header::parse(block).unwrap();
            let read =
                |at: usize, offset, into: &mut [u8]| rig.corpus.read_at(&header.labels[at], offset, into);
            assert!(block::encode(&header, &mut vec![], &mut vec![], read).unwrap()[..] == block[..]);
            header_digest(&block[..end])
        });
        assert_eq!(rig.announced.get(number), digest.as_ref(), "block {number}");
    }
}

#[test]
fn a_block_whose_frames_were_never_in_memory_can_be_repaired() {
    let mut rig = Rig::at_full_speed(9000);
    let number = *rig.wire.0.lock().unwrap().blocks.keys().next().unwrap();
    let block = BlockId { sender: Incarnation(1), number };
    rig.tell(LinkId(100), &ToRelay::Repair(RepairRequest { block, missing: vec![1, 5], parity_from: 0 }));
    rig.run_for(ms(5));
    assert_eq!(rig.queued_datagrams, 2);
}

#[test]
fn a_sender_that_loses_its_master_gives_up_its_share_of_the_rate() {
    let mut rig = Rig::at_full_speed(9000);
    rig.sender.closed(rig.now, MASTER, &mut rig.out);
    rig.run_for(ms(5));
    rig.queued_datagrams = 0;
    assert_eq!((rig.run_for(ms(20)), rig.queued_datagrams), (0, 0));
}
