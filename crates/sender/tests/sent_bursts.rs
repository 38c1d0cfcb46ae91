//! A sender, with the test playing its master, its relay and its threads. It plans bursts, counts them against
//! its window, repairs them long after, or withdraws them.

use std::{
    cell::RefCell,
    collections::VecDeque,
    ops::Range,
    rc::Rc,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use reshuffle_node::{Action, Identity, LinkId, Machine, Memory, Outbox, Time};
use reshuffle_plan::{
    JobSpec, Label, Membership, Needs, SEGMENTS, SampleId, SchemeKind, SizeProfile, Stream,
};
use reshuffle_samples::{Corpus, ReadError, Recovery};
use reshuffle_sender::{Encoder, Sender, SenderConfig, Task, TaskPool};
use reshuffle_wire::{
    block::Block,
    control::{
        BallotNumber, EarlyStart, FromMaster, Goal, GoalId, LinkSettings, Loss, Order, RelayAddress,
        RelayAssignment, RunId, Term, ToMaster,
    },
    frame::{BlockId, Incarnation, frames},
    message::{self, LENGTH_BYTES, Message},
    numbering::Numbering,
    pool::Pool,
    relay::{FetchList, FromRelay, Purpose, ToRelay},
    repair::{Assembler, RepairRequest},
};

const MASTER: LinkId = LinkId(1);
const RELAY: LinkId = LinkId(2);
/// Two stripes each, and a little more in all than a sender keeps whole.
/// Two stripes of equal length.
const SAMPLE_BYTES: u64 = 2 * 610 * 4096;
const SAMPLES: u64 = 23;

/// Every sample is the same.
struct CountingCorpus {
    bytes: Vec<u8>,
    label: Label,
    /// The reads of stripes, in however many pieces.
    reads: AtomicUsize,
    is_down: AtomicBool,
    /// These have changed in their first stripe.
    damaged: Mutex<Vec<SampleId>>,
}

impl Corpus for CountingCorpus {
    fn digest(&self) -> [u8; 32] {
        [0; 32]
    }

    fn label(&self, sample: SampleId) -> Result<Label, ReadError> {
        Ok(Label { sample, ..self.label.clone() })
    }

    fn original_size(&self, sample: SampleId) -> Result<u64, ReadError> {
        Ok(self.label(sample)?.size)
    }

    fn read_at(&self, label: &Label, offset: u64, into: &mut [u8]) -> Result<(), ReadError> {
        if self.is_down.load(Ordering::Relaxed) {
            return Err(ReadError::new(Recovery::Retry, "cannot read the corpus for now: an outage"));
        }
        self.reads.fetch_add(offset.is_multiple_of(SAMPLE_BYTES / 2).into(), Ordering::Relaxed);
        into.copy_from_slice(&self.bytes[offset as usize..][..into.len()]);
        into[0] ^= u8::from(offset == 0 && self.damaged.lock().unwrap().contains(&label.sample));
        Ok(())
    }

    fn changed(&self, label: &Label) -> ReadError {
        assert!(
            self.damaged.lock().unwrap().contains(&label.sample),
            "the sender took a good sample for a bad one"
        );
        ReadError::new(Recovery::Operator, format!("sample {} has changed; put it back", label.sample))
    }

    fn useful_concurrency(&self) -> usize {
        1
    }
}

/// The tasks that have been run.
#[derive(Default)]
struct Tasks {
    finished: VecDeque<Task>,
    /// While this is present, plans stay here, as if they took long.
    held_plans: Option<Vec<Task>>,
    /// Likewise for the tasks that read.
    held_batches: Option<Vec<Task>>,
    /// What those are said to have read meanwhile.
    reads_made: u64,
}

struct AtOnce {
    encoder: Encoder,
    tasks: Rc<RefCell<Tasks>>,
}

impl TaskPool for AtOnce {
    fn width(&self) -> usize {
        1
    }

    fn reads_made(&self) -> Option<u64> {
        Some(self.encoder.reads_made()? + self.tasks.borrow().reads_made)
    }

    fn submit(&mut self, mut task: Task) {
        task.run(&mut self.encoder);
        let tasks = &mut *self.tasks.borrow_mut();
        match (&task, &mut tasks.held_plans, &mut tasks.held_batches) {
            (Task::Plan(_), Some(held), _) | (Task::Encode(_) | Task::CheckLabels(_), _, Some(held)) => {
                held.push(task)
            }
            _ => tasks.finished.push_back(task),
        }
    }

    fn finished(&mut self) -> Option<Task> {
        self.tasks.borrow_mut().finished.pop_front()
    }
}

struct Rig {
    sender: Sender,
    out: Outbox,
    now: Time,
    /// What the relay confirms while time passes.
    forwarded_bytes: u64,
    corpus: Arc<CountingCorpus>,
    tasks: Rc<RefCell<Tasks>>,
}

impl Rig {
    fn on_a_lossy_link() -> Self {
        Self::new(Duration::ZERO)
    }

    fn new(hello_takes: Duration) -> Self {
        let bytes: Vec<u8> = (0..SAMPLE_BYTES).map(|at| (at % 251) as u8).collect();
        let label = Label::of(SampleId(0), "", &bytes);
        let (reads, is_down, damaged) = Default::default();
        let corpus = Arc::new(CountingCorpus { label, bytes, reads, is_down, damaged });
        let (identity, tasks) = (Identity { name: "s0".into(), incarnation: Incarnation(1) }, Rc::default());
        let pool = AtOnce { encoder: Encoder::new(corpus.clone(), Incarnation(1)), tasks: Rc::clone(&tasks) };
        let (sizes, memory) = (SizeProfile::of(SAMPLES, |_| SAMPLE_BYTES), Memory { bytes: u64::MAX });
        let config = SenderConfig {
            secret: [1; 32],
            job: None,
            identity,
            masters: vec!["m0".into()],
            corpus: [0; 32],
            sizes: sizes.clone(),
            memory,
        };
        let mut rig = Self {
            sender: Sender::new(config, Box::new(pool)),
            out: Outbox::default(),
            now: Time::ZERO,
            forwarded_bytes: 0,
            corpus,
            tasks,
        };
        rig.sender.poll(Time::ZERO, &mut rig.out);

        let spec = Box::new(JobSpec::of_sizes(SchemeKind::Ring, 2.0, sizes));
        let link = LinkSettings { loss: Loss { rate: 0.01, ..Loss::default() }, ..LinkSettings::default() };
        let relays = vec![RelayAddress { address: "r0".into(), incarnation: Incarnation(2) }];
        for order in
            [Order::Welcome { job: None, run: Default::default(), spec, link }, Order::Relays(relays)]
        {
            rig.say(MASTER, &FromMaster { term: Term(1), order });
        }
        rig.now += hello_takes;
        rig.say(RELAY, &FromRelay::Forwarded { bytes: 0, window_bytes: u64::MAX });
        rig
    }

    fn tell(&mut self, link: LinkId, value: &impl Message) {
        self.sender.receive(self.now, link, message::encode(value).slice(LENGTH_BYTES..), &mut self.out);
        self.sender.poll(self.now, &mut self.out);
        while !self.tasks.borrow().finished.is_empty() {
            self.sender.poll(self.now, &mut self.out);
        }
    }

    /// Returns what the relay is told as a result.
    fn order(&mut self, order: Order) -> Vec<ToRelay> {
        self.replies(MASTER, &FromMaster { term: Term(1), order })
    }

    fn reports_after(&mut self, order: Order) -> Vec<ToMaster> {
        self.tell(MASTER, &FromMaster { term: Term(1), order });
        let to_master = |action| match action {
            Action::Send { link: MASTER, head, .. } => Some(message::decode(&head[LENGTH_BYTES..]).unwrap()),
            _ => None,
        };
        self.out.actions.drain(..).filter_map(to_master).collect()
    }

    fn replies(&mut self, link: LinkId, value: &impl Message) -> Vec<ToRelay> {
        self.tell(link, value);
        let to_relay = |action| match action {
            Action::Send { link: RELAY, head, .. } => {
                Some(message::decode_head(&head[LENGTH_BYTES..]).unwrap().0)
            }
            _ => None,
        };
        self.out.actions.drain(..).filter_map(to_relay).collect()
    }

    /// Returns the frames of each burst that comes of it.
    fn say(&mut self, link: LinkId, value: &impl Message) -> Vec<Bytes> {
        self.tell(link, value);
        let burst = |action| match action {
            Action::Send { link: RELAY, mut tail, .. } => tail.pop().filter(|burst| !burst.is_empty()),
            _ => None,
        };
        self.out.actions.drain(..).filter_map(burst).map(|burst| burst.slice(LENGTH_BYTES + 1..)).collect()
    }

    /// Loses three frames of a sample's second stripe, and returns the reads that their repair took.
    fn reads_to_repair(&mut self, burst: &[u8]) -> usize {
        let (mut assembler, reads_before) = (Assembler::default(), self.corpus.reads.load(Ordering::Relaxed));
        frames(burst).skip(3).for_each(|frame| {
            assert!(assembler.accept(Time::ZERO, frame.unwrap(), &Pool::default()).is_none())
        });
        let request = assembler.requests().remove(0);
        let ask = |from| FromRelay::Repair { from, request: request.clone() };
        let repair = self.say(RELAY, &ask(7)).concat();
        assert!(self.say(RELAY, &ask(8)).is_empty(), "the same parity was sent twice");

        let mut bytes = frames(&repair)
            .find_map(|frame| assembler.accept(Time::ZERO, frame.unwrap(), &Pool::default()))
            .unwrap();
        let mut block = Block::parse(&mut bytes).unwrap();
        block.decode(0, 1, &mut Vec::new(), |_, _, _| Err(())).unwrap();
        assert!(block.decoded(0).unwrap() == &self.corpus.bytes[SAMPLE_BYTES as usize / 2..]);
        self.corpus.reads.load(Ordering::Relaxed) - reads_before
    }
}

#[test]
fn an_old_block_is_made_again_from_the_corpus_and_a_new_one_is_not() {
    let mut rig = Rig::on_a_lossy_link();
    let wanted =
        FetchList { samples: (0..SAMPLES).map(SampleId).collect(), span: None, is_urgent: false, planned: 0 };
    let bursts = rig.say(RELAY, &FromRelay::Fetch { from: 7, ticket: 1, wanted });
    assert_eq!(bursts.len(), 2 * SAMPLES as usize);
    assert_eq!(rig.reads_to_repair(&bursts[1]), 1);
    assert_eq!(rig.reads_to_repair(bursts.last().unwrap()), 0);
}

#[test]
fn every_request_for_repair_is_answered_behind_its_frames_if_it_has_any() {
    let mut rig = Rig::on_a_lossy_link();
    let wanted =
        FetchList { samples: (0..SAMPLES).map(SampleId).collect(), span: None, is_urgent: false, planned: 0 };
    rig.say(RELAY, &FromRelay::Fetch { from: 7, ticket: 1, wanted });
    let (shed, whole, unknown) = (0, 2 * SAMPLES - 1, 1000);
    for (number, has_frames) in [(shed, true), (whole, true), (whole, false), (unknown, false)] {
        let block = BlockId { sender: Incarnation(1), number: number as u32 };
        let request = RepairRequest { block, missing: vec![0], parity_from: 0 };
        let mut replies = rig.replies(RELAY, &FromRelay::Repair { from: 7, request });
        assert_eq!(replies.pop(), Some(ToRelay::Repaired { asker: 7, block }));
        assert_eq!(replies.len(), usize::from(has_frames));
    }
}

fn send(segments: Range<u32>) -> Order {
    Order::SendSegments { segments, is_urgent: false, skips_unreadable: false }
}

fn pursue(id: GoalId, epoch: u64) -> Order {
    let members = Membership::numbered(1).unwrap();
    Order::StartGoal {
        goal: Goal {
            id,
            epoch,
            stream: Stream::Fill,
            leg: Default::default(),
            pace: Default::default(),
            yields_room: false,
            first_step: None,
            by_files: None,
            early_start: None,
        },
        members,
        serial: 4,
    }
}

#[test]
fn bursts_that_have_yet_to_cross_are_withdrawn_only_on_turning_to_another_epoch() {
    let mut rig = Rig::on_a_lossy_link();
    rig.order(pursue(GoalId(1), 1001));
    rig.order(Order::WorkerNeeds { worker: 0, needs: Needs::NO_EXCEPTIONS });
    let sent = rig.order(send(0..SEGMENTS / 8));
    assert!(matches!(sent[..], [ToRelay::CountTowards { serial: 4 }, ToRelay::Burst(_), ..]));
    assert!(rig.order(pursue(GoalId(2), 1001)).is_empty());
    assert!(matches!(rig.order(pursue(GoalId(3), 5))[..], [ToRelay::Withdraw]));
}

#[test]
fn bursts_are_withdrawn_when_the_master_takes_their_segments_back() {
    let mut rig = Rig::on_a_lossy_link();
    rig.order(pursue(GoalId(1), 1001));
    rig.order(Order::WorkerNeeds { worker: 0, needs: Needs::NO_EXCEPTIONS });
    rig.order(send(0..SEGMENTS / 8));
    assert!(matches!(rig.order(pursue(GoalId(1), 1001))[..], [ToRelay::Withdraw]));
}

#[test]
fn a_long_plan_holds_up_no_heartbeat_fetch_or_new_goal() {
    let mut rig = Rig::on_a_lossy_link();
    rig.tasks.borrow_mut().held_plans = Some(Vec::new());
    rig.order(pursue(GoalId(1), 1001));
    rig.order(Order::WorkerNeeds { worker: 0, needs: Needs::NO_EXCEPTIONS });
    assert_eq!(rig.order(send(0..SEGMENTS / 8)), []);

    rig.now += Duration::from_millis(300);
    assert!(matches!(rig.reports_after(Order::Alive)[..], [ToMaster::Sender(_)]));
    let wanted = FetchList { samples: vec![SampleId(0)], span: None, is_urgent: false, planned: 0 };
    assert_eq!(rig.say(RELAY, &FromRelay::Fetch { from: 7, ticket: 1, wanted }).len(), 2);

    // The worker wants one sample under the next goal. That is sent, and nothing of the last goal's plan.
    rig.order(pursue(GoalId(2), 5));
    let needs = Needs { wanted: reshuffle_plan::Wanted::Only(vec![3.into()]), ..Needs::NOTHING };
    rig.order(Order::WorkerNeeds { worker: 0, needs });
    assert_eq!(rig.order(send(0..SEGMENTS)), []);
    let held = rig.tasks.borrow_mut().held_plans.take().unwrap();
    assert_eq!(held.len(), 1);
    rig.tasks.borrow_mut().finished.extend(held);
    let sent = rig.order(Order::Alive);
    assert!(
        matches!(sent[..], [ToRelay::CountTowards { .. }, ToRelay::Burst(_), ToRelay::Burst(_)]),
        "{sent:?}"
    );
}

fn fetch(ticket: u64) -> FromRelay {
    FromRelay::Fetch {
        from: 7,
        ticket,
        wanted: FetchList { samples: vec![SampleId(0)], span: None, is_urgent: false, planned: 0 },
    }
}

impl Rig {
    /// Lets time pass. Returns the fetches that end meanwhile, and the problem that is reported last.
    fn wait(&mut self, seconds: u64) -> (Vec<u64>, Option<String>) {
        let (mut ended, mut problem) = (Vec::new(), None);
        for _ in 0..4 * seconds {
            self.now += Duration::from_millis(250);
            self.tell(MASTER, &FromMaster { term: Term(1), order: Order::Alive });
            self.tell(RELAY, &FromRelay::Forwarded { bytes: self.forwarded_bytes, window_bytes: u64::MAX });
        }
        for action in self.out.actions.drain(..) {
            let Action::Send { link, head, .. } = action else { continue };
            let body = &head[LENGTH_BYTES..];
            match (link, message::decode(body), message::decode(body)) {
                (MASTER, Ok(ToMaster::Sender(report)), _) => problem = report.problem,
                (RELAY, _, Ok(ToRelay::Fetched { ticket })) => ended.push(ticket),
                _ => {}
            }
        }
        (ended, problem)
    }
}

#[test]
fn a_sender_whose_reads_hang_says_so_and_ends_its_fetches_but_not_one_that_is_slow() {
    let mut rig = Rig::on_a_lossy_link();
    rig.tasks.borrow_mut().held_batches = Some(Vec::new());
    for ticket in [1, 2] {
        rig.tell(RELAY, &fetch(ticket));
    }
    for _ in 0..5 {
        assert_eq!(rig.wait(25), (vec![], None));
        rig.tasks.borrow_mut().reads_made += 1;
    }
    let (ended, problem) = rig.wait(31);
    assert_eq!(ended, [1, 2]);
    assert!(problem.is_some_and(|it| it.contains("no read of the corpus has ended")));
    assert_eq!(rig.replies(RELAY, &fetch(3)), [ToRelay::Fetched { ticket: 3 }]);

    let held = rig.tasks.borrow_mut().held_batches.take().unwrap();
    rig.tasks.borrow_mut().finished.extend(held);
    assert_eq!(rig.wait(1), (vec![], None), "a fetch ends only once");
    assert_eq!(rig.say(RELAY, &fetch(4)).len(), 2);
}

/// A sender that workers call with no relay, and the hello of a `w0` that this ballot has listed.
fn called_by_workers() -> (Rig, impl Fn(u64) -> ToRelay) {
    let mut rig = Rig::on_a_lossy_link();
    let spec = JobSpec::of_sizes(SchemeKind::Ring, 2.0, SizeProfile::of(SAMPLES, |_| SAMPLE_BYTES));
    let numbering = Numbering::of(Default::default(), &spec);
    let link = LinkSettings { peers: Some(Default::default()), ..LinkSettings::default() };
    let assignment = RelayAssignment {
        bits_per_second: None,
        serial: 1,
        epoch: None,
        workers: 1,
        relays: 1,
        intake: Default::default(),
    };
    rig.obey_all([
        Order::Welcome { job: None, run: Default::default(), spec: Box::new(spec), link },
        Order::RelayAssignment(assignment),
    ]);
    let ballot = |count| BallotNumber { count, ..BallotNumber::default() };
    (rig, move |count| ToRelay::hello_worker(numbering.clone(), "w0".into(), Some(ballot(count))))
}

#[test]
fn a_replaced_worker_does_not_take_its_name_back() {
    let ((mut rig, hello), successor, replaced) = (called_by_workers(), LinkId(98), LinkId(99));
    rig.tell(successor, &hello(8));
    rig.tell(replaced, &hello(7));
    let is_closed = |link| rig.out.actions.contains(&Action::Close(link));
    assert_eq!([successor, replaced].map(is_closed), [false, true]);
}

#[test]
fn a_sender_serves_only_workers_of_the_run_that_it_was_last_welcomed_to() {
    let ((mut rig, hello), links) = (called_by_workers(), [LinkId(98), LinkId(99)]);
    let spec = JobSpec::of_sizes(SchemeKind::Ring, 2.0, SizeProfile::of(SAMPLES, |_| SAMPLE_BYTES)).into();
    let link = LinkSettings { peers: Some(Default::default()), ..LinkSettings::default() };
    let closed = |rig: &Rig| links.map(|link| rig.out.actions.contains(&Action::Close(link)));
    rig.tell(links[0], &hello(1));
    assert_eq!(closed(&rig), [false, false]);
    let order = Order::Welcome { job: None, run: RunId(2), spec, link };
    rig.tell(MASTER, &FromMaster { term: Term(1), order });
    rig.tell(links[1], &hello(1));
    assert_eq!(closed(&rig), [true, true]);
}

#[test]
fn a_sender_whose_manifest_hangs_answers_with_no_verdict() {
    let ((mut rig, hello), worker) = (called_by_workers(), LinkId(99));
    rig.tasks.borrow_mut().held_batches = Some(Vec::new());
    rig.tell(worker, &hello(1));
    rig.tell(worker, &ToRelay::CheckLabels { number: 1, claims: Vec::new() });
    assert_eq!(rig.wait(29).1, None);

    for _ in 0..3 {
        rig.now += Duration::from_secs(1);
        rig.obey_all([Order::Alive]);
    }
    let none = message::encode(&FromRelay::LabelsChecked { number: 1, verdict: None });
    assert!(rig.out.actions.contains(&Action::Send { link: worker, head: none, tail: Default::default() }));
    assert!(rig.wait(1).1.is_some_and(|it| it.contains("no read of the manifest")));
}

#[test]
fn a_sender_whose_reads_fail_ends_its_fetches_so_that_another_can_be_asked() {
    let mut rig = Rig::on_a_lossy_link();
    rig.corpus.is_down.store(true, Ordering::Relaxed);
    for ticket in 1..=3 {
        rig.tell(RELAY, &fetch(ticket));
        let (ended, problem) = rig.wait(2);
        assert_eq!(ended, [ticket]);
        assert!(problem.is_some_and(|it| it.contains("an outage")));
    }
    rig.corpus.is_down.store(false, Ordering::Relaxed);
    assert_eq!(rig.say(RELAY, &fetch(4)).len(), 2);
    assert_eq!(rig.wait(1), (vec![], None));
}

#[test]
fn a_sender_withholds_every_large_sample_that_it_found_changed_until_that_one_is_put_back() {
    let (mut rig, mut ticket) = (Rig::on_a_lossy_link(), 0);
    let mut stripes_with = |rig: &mut Rig, damaged: &[SampleId]| {
        *rig.corpus.damaged.lock().unwrap() = damaged.into();
        rig.wait(8);
        [0, 1, 2].map(|sample| {
            ticket += 1;
            let wanted =
                FetchList { samples: vec![SampleId(sample)], span: None, is_urgent: false, planned: 0 };
            let stripes = rig.say(RELAY, &FromRelay::Fetch { from: 7, ticket, wanted });
            rig.forwarded_bytes += window_bytes_of(&stripes).sum::<u64>();
            rig.wait(1);
            stripes.len()
        })
    };
    assert_eq!(stripes_with(&mut rig, &[SampleId(0), SampleId(1), SampleId(2)]), [1, 1, 1]);
    assert_eq!(stripes_with(&mut rig, &[SampleId(0), SampleId(1), SampleId(2)]), [0, 0, 0]);
    assert_eq!(stripes_with(&mut rig, &[SampleId(0), SampleId(1)]), [0, 0, 2]);
    assert_eq!(stripes_with(&mut rig, &[SampleId(1)]), [2, 1, 2]);
    assert!(rig.wait(2).1.is_some_and(|it| it.contains("sample 1")));
    assert_eq!(stripes_with(&mut rig, &[]), [2, 2, 2]);
    assert_eq!(rig.wait(2).1, None);
}

fn window_bytes_of(bursts: &[Bytes]) -> impl Iterator<Item = u64> {
    bursts.iter().map(|frames| (LENGTH_BYTES + 1 + frames.len()) as u64)
}

/// A sender with 100 bursts to send, and those that fit the relay's window.
fn busy_sender(hello_takes: Duration, window_bytes: u64) -> (Rig, Vec<Bytes>) {
    let mut rig = Rig::new(hello_takes);
    rig.say(RELAY, &FromRelay::Forwarded { bytes: 0, window_bytes });
    let wanted = FetchList {
        samples: (0..SAMPLES).map(SampleId).cycle().take(50).collect(),
        span: None,
        is_urgent: false,
        planned: 0,
    };
    let bursts = rig.say(RELAY, &FromRelay::Fetch { from: 7, ticket: 1, wanted });
    (rig, bursts)
}

#[test]
fn earlier_fetches_end_at_once_when_an_early_start_is_asked_for() {
    let mut rig = Rig::new(Duration::from_millis(1));
    rig.say(RELAY, &FromRelay::Forwarded { bytes: 0, window_bytes: 1 });
    for (ticket, samples) in [(1, 0..1), (2, 1..SAMPLES), (3, 0..SAMPLES)] {
        let wanted =
            FetchList { samples: samples.map(SampleId).collect(), span: None, is_urgent: false, planned: 0 };
        rig.say(RELAY, &FromRelay::Fetch { from: 7, ticket, wanted });
    }
    assert_eq!(rig.order(pursue(GoalId(1), 5)), []);

    let mut early = pursue(GoalId(2), 5);
    let Order::StartGoal { goal, .. } = &mut early else { unreachable!() };
    goal.early_start = Some(EarlyStart::Asked);
    assert_eq!(rig.order(early), [1, 2, 3].map(|ticket| ToRelay::Fetched { ticket }));
    assert_eq!(rig.replies(RELAY, &FromRelay::Forwarded { bytes: 0, window_bytes: u64::MAX }), []);
}

#[test]
fn an_urgent_fetch_overtakes_those_that_wait() {
    let mut rig = Rig::new(Duration::from_millis(1));
    rig.say(RELAY, &FromRelay::Forwarded { bytes: 0, window_bytes: 1 });
    for (ticket, is_urgent) in [(1, false), (2, false), (3, true)] {
        let wanted = FetchList { samples: vec![SampleId(ticket)], span: None, is_urgent, planned: 0 };
        rig.say(RELAY, &FromRelay::Fetch { from: 7, ticket, wanted });
    }
    let mut replies = rig.replies(RELAY, &FromRelay::Forwarded { bytes: 0, window_bytes: u64::MAX });
    replies.retain(|reply| matches!(reply, ToRelay::Fetched { .. }));
    assert_eq!(replies, [3, 1, 2].map(|ticket| ToRelay::Fetched { ticket }));
}

#[test]
fn a_sender_far_from_its_relay_opens_its_window_as_far_as_the_relay_allows() {
    let (mut rig, mut bursts) = busy_sender(Duration::from_millis(450), 1);
    let (mut bytes, mut each_round_trip) = (0, Vec::new());
    while !bursts.is_empty() {
        each_round_trip.push(bursts.len());
        bytes += window_bytes_of(&bursts).sum::<u64>();
        rig.now += Duration::from_millis(150);
        bursts = rig.say(RELAY, &FromRelay::Forwarded { bytes, window_bytes: 1 });
    }
    assert_eq!(each_round_trip, [1, 2, 4, 8, 16, 27, 27, 15]);
}

#[test]
fn a_queue_at_a_relay_nearby_is_not_taken_for_distance() {
    let (window_bytes, mut bytes) = (2 * SAMPLE_BYTES, 0);
    let (mut rig, mut waiting) = busy_sender(Duration::from_millis(1), window_bytes);
    // The relay holds the first bursts while its workers connect, and then passes them on one by one.
    rig.now += Duration::from_millis(500);
    for _ in 0..50 {
        assert_eq!(waiting.len(), 4);
        bytes += window_bytes_of(&[waiting.remove(0)]).sum::<u64>();
        rig.now += Duration::from_millis(20);
        waiting.extend(rig.say(RELAY, &FromRelay::Forwarded { bytes, window_bytes }));
    }
}

impl Rig {
    /// Lets the bursts that have left cross, and then one more leave, again and again until none does. Returns why
    /// each was sent, and the chunks that were reported.
    fn let_cross(&mut self, bytes: &mut u64) -> (Vec<Purpose>, Vec<Range<u32>>) {
        let (mut purposes, mut chunks) = (Vec::new(), Vec::new());
        while !self.out.actions.is_empty() {
            for action in std::mem::take(&mut self.out.actions) {
                let Action::Send { link, head, tail } = action else { continue };
                let body = &head[LENGTH_BYTES..];
                match (link, message::decode(body), message::decode_head(body)) {
                    (MASTER, Ok(ToMaster::Sent { segments, .. }), _) => chunks.push(segments),
                    (RELAY, _, Ok((ToRelay::Burst(envelope), _))) => {
                        purposes.push(envelope.purpose);
                        *bytes += tail[0].len() as u64;
                        self.tell(RELAY, &FromRelay::Forwarded { bytes: *bytes, window_bytes: 1 });
                    }
                    _ => {}
                }
            }
        }
        (purposes, chunks)
    }

    fn obey_all(&mut self, orders: impl IntoIterator<Item = Order>) {
        for order in orders {
            self.tell(MASTER, &FromMaster { term: Term(1), order });
        }
    }
}

fn pursue_early() -> [Order; 2] {
    let mut early = pursue(GoalId(2), 5);
    let Order::StartGoal { goal, .. } = &mut early else { unreachable!() };
    goal.early_start = Some(EarlyStart::Released);
    [early, Order::WorkerNeeds { worker: 0, needs: Needs::NO_EXCEPTIONS }]
}

#[test]
fn an_urgent_chunk_does_not_overtake_another_without_end() {
    let mut rig = Rig::new(Duration::from_millis(1));
    rig.say(RELAY, &FromRelay::Forwarded { bytes: 0, window_bytes: 1 });
    let (first, rest) = (0..SEGMENTS / 10, SEGMENTS / 10..SEGMENTS);
    let urgent = Order::SendSegments { segments: rest.clone(), is_urgent: true, skips_unreadable: false };
    rig.obey_all(pursue_early().into_iter().chain([send(first.clone()), urgent]));
    assert_eq!(rig.let_cross(&mut 0).1, [first, rest]);
}

#[test]
fn in_an_early_start_a_fetch_does_not_wait_out_the_long_turn_of_an_earlier_stream() {
    let (mut rig, bytes) = (Rig::new(Duration::from_millis(1)), &mut 0);
    rig.say(RELAY, &FromRelay::Forwarded { bytes: 0, window_bytes: 1 });
    // The relay has yet to take the first stripe when trainers ask for an early start, which ends the fetch.
    rig.tell(RELAY, &fetch(1));
    let mut orders = pursue_early();
    let Order::StartGoal { goal, .. } = &mut orders[0] else { unreachable!() };
    goal.early_start = Some(EarlyStart::Asked);
    rig.obey_all(orders.into_iter().chain([send(0..SEGMENTS)]));
    rig.tell(RELAY, &fetch(2));
    let (purposes, _) = rig.let_cross(bytes);
    assert_eq!(purposes[..7].iter().filter(|&&it| it == Purpose::Fetch).count(), 3, "{purposes:?}");
}

#[test]
fn an_urgent_fetch_waits_out_no_ordinary_ones_turn_and_does_not_starve_the_stream() {
    let mut rig = Rig::new(Duration::from_millis(1));
    rig.say(RELAY, &FromRelay::Forwarded { bytes: 0, window_bytes: 1 });
    rig.tell(RELAY, &fetch(1));
    rig.obey_all(pursue_early().into_iter().chain([send(0..SEGMENTS)]));
    for ticket in [2, 3] {
        let wanted = FetchList { samples: vec![SampleId(ticket)], span: None, is_urgent: true, planned: 0 };
        rig.tell(RELAY, &FromRelay::Fetch { from: 7, ticket, wanted });
    }
    assert_eq!(rig.let_cross(&mut 0).0[..3], [Purpose::Fetch, Purpose::Fetch, Purpose::Stream]);
}

#[test]
fn a_fetch_that_a_read_comes_to_wait_for_overtakes_the_others() {
    let mut rig = Rig::new(Duration::from_millis(1));
    rig.say(RELAY, &FromRelay::Forwarded { bytes: 0, window_bytes: 1 });
    (1..=3).for_each(|ticket| rig.tell(RELAY, &fetch(ticket)));
    rig.tell(RELAY, &FromRelay::Hurry { ticket: 3 });
    let all_has_crossed = FromRelay::Forwarded { bytes: u64::MAX, window_bytes: 1 };
    let ended = (0..6).flat_map(|_| rig.replies(RELAY, &all_has_crossed)).filter_map(|reply| match reply {
        ToRelay::Fetched { ticket } => Some(ticket),
        _ => None,
    });
    assert_eq!(Vec::from_iter(ended), [3, 1, 2]);
}

#[test]
fn a_fetchs_end_leaves_with_its_last_burst_though_that_fills_the_window() {
    let mut rig = Rig::new(Duration::from_millis(1));
    rig.say(RELAY, &FromRelay::Forwarded { bytes: 0, window_bytes: 1 });
    let bytes = window_bytes_of(&rig.say(RELAY, &fetch(1))).sum();
    let replies = rig.replies(RELAY, &FromRelay::Forwarded { bytes, window_bytes: 1 });
    assert!(matches!(replies[..], [ToRelay::Burst(_), ToRelay::Fetched { ticket: 1 }]), "{replies:?}");
}

#[test]
fn a_sender_that_may_skip_reads_on_after_errors_but_gives_that_up_in_an_outage() {
    let mut rig = Rig::on_a_lossy_link();
    rig.corpus.is_down.store(true, Ordering::Relaxed);
    let skipping = Order::SendSegments { segments: 0..SEGMENTS, is_urgent: false, skips_unreadable: true };
    rig.obey_all([
        pursue(GoalId(1), 5),
        Order::WorkerNeeds { worker: 0, needs: Needs::NO_EXCEPTIONS },
        skipping,
    ]);
    for (seconds, reads_on) in [(3, true), (8, false)] {
        assert!(rig.wait(seconds).1.is_some());
        rig.now += Duration::from_secs(1);
        let reports = rig.reports_after(Order::Alive);
        assert!(reports.iter().any(|it| matches!(it, ToMaster::Sender(it) if it.reads_on == reads_on)));
    }
    rig.corpus.is_down.store(false, Ordering::Relaxed);
    assert_eq!(rig.wait(2).1, None);
    let reads = rig.corpus.reads.load(Ordering::Relaxed);
    assert!((1..=2 * (SAMPLES as usize - 10)).contains(&reads), "{reads}");
}
