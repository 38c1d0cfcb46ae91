//! Well-formed messages that ask for more memory than a node has.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    collections::VecDeque,
    sync::Arc,
};

use reshuffle_node::{Action, Exit, Identity, LinkId, Machine, Memory, Outbox, Time, Vitals};
use reshuffle_plan::{JobSpec, Label, Membership, Needs, SampleId, SchemeKind, SizeProfile, Stream};
use reshuffle_samples::{Corpus, ReadError};
use reshuffle_sender::{Encoder, Sender, SenderConfig, Task, TaskPool};
use reshuffle_store::MemoryDisk;
use reshuffle_wire::{
    control::{Directive, FromMaster, Goal, GoalId, Order, RelayAddress, Release, RunId, Term},
    frame::Incarnation,
    message::{self, LENGTH_BYTES, Message},
    patch::Patch,
    record::{Decisions, JobRecord},
    relay::{FetchList, FromRelay, MAX_FETCH_SAMPLES},
};
use reshuffle_worker::{InlinePool, TrainerFiles, Worker, WorkerConfig};

const MEMORY: Memory = Memory { bytes: 256 << 20 };
const MASTER: LinkId = LinkId(1);
const RELAY: LinkId = LinkId(2);

/// Fails any allocation that would take its thread past [`MEMORY`], which ends the test run.
struct Capped;

#[global_allocator]
static ALLOCATOR: Capped = Capped;

thread_local!(static HELD_BYTES: Cell<i64> = const { Cell::new(0) });

// SAFETY: it only counts, and leaves the work to the system's allocator.
unsafe impl GlobalAlloc for Capped {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HELD_BYTES.set(HELD_BYTES.get() + layout.size() as i64);
        if HELD_BYTES.get() > MEMORY.bytes as i64 {
            HELD_BYTES.set(0);
            return std::ptr::null_mut();
        }
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        HELD_BYTES.set(HELD_BYTES.get() - layout.size() as i64);
        unsafe { System.dealloc(pointer, layout) }
    }
}

fn first_goal(stream: Stream) -> Goal {
    Goal {
        id: GoalId(1),
        epoch: 1,
        stream,
        leg: Default::default(),
        pace: Default::default(),
        yields_room: false,
        first_step: None,
        by_files: None,
        early_start: None,
    }
}

/// Samples of one byte. The profile is made as a peer would make it, since listing billions takes long.
fn job(scheme: SchemeKind, spare: f64, samples: u32) -> JobSpec {
    let runs =
        postcard::to_stdvec(&[vec![(samples, u64::from(samples), 1u64, 1u64)], vec![], vec![]]).unwrap();
    JobSpec::of_sizes(scheme, spare, postcard::from_bytes(&runs).unwrap())
}

struct Victim {
    machine: Box<dyn Machine>,
    spec: JobSpec,
    out: Outbox,
    last_line: Option<String>,
}

impl Victim {
    fn welcomed(mut machine: Box<dyn Machine>, spec: JobSpec) -> Self {
        let mut out = Outbox::default();
        machine.poll(Time::ZERO, &mut out);
        let mut victim = Self { machine, spec: spec.clone(), out, last_line: None };
        victim.order(Order::Welcome {
            job: None,
            run: Default::default(),
            spec: Box::new(spec),
            link: Default::default(),
        });
        victim
    }

    fn worker(spec: JobSpec) -> Self {
        let trainer_files = TrainerFiles {
            data: "data".into(),
            lease: "lease".into(),
            write_lease: Arc::new(|_| true),
            new_list: |len| Ok(reshuffle_list::List::private(len)),
            long_slice_samples: 1,
            has_had_a_slice: Arc::new(|_| false),
        };
        let (identity, masters) =
            (Identity { name: "w0".into(), incarnation: Incarnation(1) }, vec!["m0".into()]);
        let config = WorkerConfig {
            job: None,
            launch: None,
            identity,
            masters,
            disk: Default::default(),
            memory: MEMORY,
            fresh_store_identity: 1,
            trust_hashes_for: Time::MAX,
            least_tiled_bytes: 0,
            trainer_files,
            age_of: |_| Time::ZERO,
        };
        // The disk's bytes would count as the worker's memory.
        let disk = MemoryDisk::new();
        disk.set_capacity(Some(16 << 20));
        let pool = Box::new(InlinePool::new(disk.clone()));
        Self::welcomed(Box::new(Worker::new(config, &disk, pool).unwrap()), spec)
    }

    fn sender(sizes: SizeProfile, spec: JobSpec) -> Self {
        let (identity, masters) =
            (Identity { name: "s0".into(), incarnation: Incarnation(1) }, vec!["m0".into()]);
        let config = SenderConfig {
            secret: [1; 32],
            job: None,
            identity,
            masters,
            corpus: [0; 32],
            sizes,
            memory: MEMORY,
        };
        let pool = Inline(Encoder::new(Arc::new(Zeros), Incarnation(1)), VecDeque::new());
        Self::welcomed(Box::new(Sender::new(config, Box::new(pool))), spec)
    }

    fn hear(&mut self, link: LinkId, message: &impl Message) {
        self.machine.receive(Time::ZERO, link, message::encode(message).slice(LENGTH_BYTES..), &mut self.out);
        self.machine.poll(Time::ZERO, &mut self.out);
        for action in self.out.actions.drain(..) {
            if let Action::Exit(Exit::Fatal(line)) = action {
                self.last_line = Some(line);
            }
        }
    }

    fn order(&mut self, order: Order) {
        self.hear(MASTER, &FromMaster { term: Term(1), order });
    }

    fn direct(&mut self, workers: usize, released_to: Option<usize>, stream: Stream) {
        let members = |count| Membership::numbered(count).unwrap();
        let release = released_to.map(|count| Release {
            serial: 1,
            epoch: 0,
            checkpoint: None,
            members: members(count),
        });
        let decided = Decisions { release, ..Decisions::first(None, self.spec.clone(), members(workers)) };
        let record = Some(Patch::between(None, &JobRecord::origin(RunId(1), decided)).into());
        self.order(Order::Direct(Box::new(Directive {
            record,
            goal: Some(first_goal(stream)),
            checkpoint: None,
        })));
        // The plan comes back from the worker's pool at its next turn, and the cache at the one after.
        self.order(Order::Alive);
        self.order(Order::Alive);
    }

    fn complaint(&self) -> Option<String> {
        let Some(Vitals::Follower(follower)) = self.machine.vitals(Time::ZERO) else { return None };
        self.last_line.clone().or(follower.problem)
    }
}

struct Zeros;

impl Corpus for Zeros {
    fn digest(&self) -> [u8; 32] {
        [0; 32]
    }

    fn label(&self, sample: SampleId) -> Result<Label, ReadError> {
        Ok(Label::of(sample, sample.to_string(), &[0]))
    }

    fn original_size(&self, sample: SampleId) -> Result<u64, ReadError> {
        Ok(self.label(sample)?.size)
    }

    fn read_at(&self, _: &Label, _: u64, into: &mut [u8]) -> Result<(), ReadError> {
        into.fill(0);
        Ok(())
    }

    fn changed(&self, _: &Label) -> ReadError {
        unreachable!("zeros stay zeros")
    }

    fn useful_concurrency(&self) -> usize {
        1
    }
}

struct Inline(Encoder, VecDeque<Task>);

impl TaskPool for Inline {
    fn width(&self) -> usize {
        1
    }

    fn submit(&mut self, mut task: Task) {
        task.run(&mut self.0);
        self.1.push_back(task);
    }

    fn finished(&mut self) -> Option<Task> {
        self.1.pop_front()
    }
}

#[test]
fn a_worker_refuses_a_job_that_it_could_not_hold() {
    use SchemeKind::*;
    let jobs = [
        (job(Ring, 2.0, u32::MAX), 2, None, Stream::Step),
        (job(Lookahead, 1e6, 100_000_000), 1000, None, Stream::Fill),
        (job(Uncoded, 0.0, 100_000_000), 60_000, None, Stream::Everything),
        (job(Uncoded, 0.0, 100_000_000), 60_000, Some(1), Stream::Step),
        (job(Structured, 1e6, 100_000), 60_000, None, Stream::Step),
    ];
    for (spec, workers, released_to, stream) in jobs {
        let mut worker = Victim::worker(spec);
        worker.direct(workers, released_to, stream);
        assert!(worker.complaint().is_some_and(|line| line.contains("MB of memory")));
        assert_eq!(worker.last_line.is_some(), released_to.is_none(), "it exits only at a job's start");
    }
}

#[test]
fn a_billion_samples_on_ten_thousand_workers_are_not_refused() {
    let spec = job(SchemeKind::Ring, 2.0, 1_000_000_000);
    assert!(spec.sender_memory_bytes(10_000, Stream::Step) < MEMORY.bytes);
    let mut worker = Victim::worker(spec);
    worker.direct(10_000, Some(10_000), Stream::Step);
    assert_eq!(worker.complaint(), None);
}

#[test]
fn a_sender_believes_its_own_manifest_and_refuses_tables_that_it_could_not_hold() {
    let spec = job(SchemeKind::Structured, 1e6, 100_000);
    let inflated = Victim::sender(spec.sizes.clone(), job(SchemeKind::Ring, 2.0, u32::MAX));
    assert!(inflated.last_line.is_some_and(|line| line.contains("another job")));

    let mut sender = Victim::sender(spec.sizes.clone(), spec);
    let goal = first_goal(Stream::Step);
    sender.order(Order::StartGoal { goal, members: Membership::numbered(60_000).unwrap(), serial: 1 });
    assert!(sender.last_line.is_some_and(|line| line.contains("MB of memory")));
}

#[test]
fn fetches_from_a_relay_that_takes_nothing_do_not_pile_up() {
    for (samples, fetches) in [(MAX_FETCH_SAMPLES as u32, 20_000), (0, 2_500_000)] {
        let spec = job(SchemeKind::Ring, 2.0, 10_000);
        let mut sender = Victim::sender(spec.sizes.clone(), spec);
        sender.order(Order::Relays(vec![RelayAddress { address: "r0".into(), incarnation: Incarnation(1) }]));
        sender.hear(RELAY, &FromRelay::Forwarded { bytes: 0, window_bytes: 0 });
        for ticket in 0..fetches {
            let wanted = FetchList {
                samples: (0..samples).map(SampleId::from).collect(),
                span: None,
                is_urgent: false,
                planned: 0,
            };
            sender.hear(RELAY, &FromRelay::Fetch { from: 0, ticket, wanted });
        }
        assert!(HELD_BYTES.get() > 16 << 20, "the sender took the fetches in");
        assert_eq!(sender.complaint(), None);
    }
}

#[test]
fn a_sender_keeps_only_so_many_exceptions() {
    let spec = job(SchemeKind::Ring, 2.0, 10_000);
    let mut sender = Victim::sender(spec.sizes.clone(), spec);
    let goal = first_goal(Stream::Step);
    sender.order(Order::StartGoal { goal, members: Membership::numbered(100).unwrap(), serial: 1 });
    for worker in 0..100 {
        sender.order(Order::WorkerNeeds {
            worker,
            needs: Needs { lacks: vec![0.into(); 1 << 20], ..Needs::NO_EXCEPTIONS },
        });
    }
    assert!(HELD_BYTES.get() > 16 << 20, "the sender took the exceptions in");
    assert_eq!(sender.complaint(), None);
}
