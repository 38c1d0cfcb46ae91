mod bookkeeping;
mod erasure;
mod placement;
mod read_back;
mod read_back_once;

use reshuffle_plan::{
    Arrival, Budget, DiskLimit, Holding, JobId, JobSpec, Label, Membership, Pace, Portion, RecordId,
    SEGMENTS, Share, Stream,
};
use reshuffle_store::{BlockingStore, File, MemoryDisk};
use reshuffle_wire::block::{Header, encode};

use super::*;
use crate::tasks::Done;
use crate::tasks::{DiskPool, EpochPlan, PlanTask, Priority, Target, Task};

const JOB: JobId = JobId([0; 16]);
const TRUST: Duration = ms(5000);
const MIB: usize = 1 << 20;

pub fn sample(id: u64, size: usize) -> (Label, Vec<u8>) {
    let bytes = vec![(id as u8).wrapping_add(1); size];
    (Label::of(SampleId(id), "key", &bytes), bytes)
}

/// A disk that an earlier process has left these samples on.
pub fn disk_with(samples: impl IntoIterator<Item = u64>, size: usize) -> MemoryDisk {
    let disk = MemoryDisk::new();
    let mut store = BlockingStore::open(Box::new(disk.clone()), JOB, "w0", 1).unwrap();
    for (label, bytes) in samples.into_iter().map(|id| sample(id, size)) {
        store.put(&label, &bytes).unwrap();
    }
    store.sync().unwrap();
    disk
}

/// Each sample with the epoch that it is due in.
pub fn layout(due: impl IntoIterator<Item = (u64, u32)>) -> Share {
    let holdings = due.into_iter().map(|(sample, due)| Holding::of(SampleId(sample), Some(due))).collect();
    Share { holdings, ..Share::NONE }
}

pub fn slice_of(samples: u64) -> Share {
    layout((0..samples).map(|sample| (sample, 0)))
}

/// The first worker's, before any release.
fn plan_for(spec: &JobSpec, members: &Membership, goal: (Portion, Stream), held: Vec<RecordId>) -> EpochPlan {
    task_for(spec, members, goal, held).run().plan
}

fn task_for(spec: &JobSpec, members: &Membership, goal: (Portion, Stream), held: Vec<RecordId>) -> PlanTask {
    let target = Target {
        spec: spec.clone(),
        release: None,
        readable: None,
        members: members.clone(),
        goal: Some(goal),
        leg: Default::default(),
        is_filling: false,
        origin: None,
    };
    PlanTask {
        earlier_deals: Vec::new(),
        reads_at_random: false,
        spec: spec.clone(),
        heritage: None,
        worker: "w0".into(),
        memory: Memory { bytes: u64::MAX },
        disk: DiskLimit::JobSpare,
        is_disk_memory: false,
        least_tiled_bytes: 8 << 20,
        held,
        target,
        planner: Default::default(),
        released: None,
        foreseen: None,
    }
}

/// A cache whose tasks run when the test says.
pub struct Rig {
    pub cache: SampleCache,
    pub disk: MemoryDisk,
    /// The size of the samples that it makes up itself.
    size: usize,
    /// The most that all files together have taken after any task.
    peak_bytes: u64,
    now: Time,
    demands: Demands,
    tasks: Vec<Task>,
}

impl DiskPool for Vec<Task> {
    fn submit(&mut self, task: Task) {
        self.push(task);
    }

    fn finished(&mut self) -> Option<Done> {
        None
    }
}

impl Rig {
    pub fn new(disk: MemoryDisk, samples: u64, size: usize) -> Self {
        Self::with_sizes(disk, SizeProfile::of(samples, |_| size as u64))
    }

    fn with_sizes(disk: MemoryDisk, sizes: SizeProfile) -> Self {
        let (store, size) = (Store::open(&disk, JOB, "w0", 1).unwrap(), sizes.estimate(0) as usize);
        let cache = SampleCache::new(store, sizes, Memory { bytes: 1 << 30 }, TRUST);
        Self {
            cache,
            disk,
            size,
            peak_bytes: 0,
            now: Time::ZERO,
            demands: Demands::default(),
            tasks: Vec::new(),
        }
    }

    /// On an empty disk with room for everything.
    pub fn wanting(share: Share, samples: u64, size: usize) -> Self {
        let mut rig = Self::new(MemoryDisk::new(), samples, size);
        rig.follow(share, u64::MAX, &[]);
        rig.settle();
        rig
    }

    /// As after a release.
    pub fn follow(&mut self, share: Share, budget_bytes: u64, readable: &[u64]) {
        self.follow_within(share, Budget::Fixed(budget_bytes), readable);
    }

    /// As when the master turns to another goal, and trainers read what they did.
    pub fn turn_to(&mut self, share: Share) {
        let input = DiskPlanInput {
            most_budget_bytes: None,
            share,
            budget: Budget::Fixed(u64::MAX),
            readable: Readable::AsBefore,
            training_order: &[],
            outgoing_bytes: 0,
            is_filling: false,
        };
        self.cache.switch_plan(self.now, input);
    }

    fn follow_within(&mut self, share: Share, budget: Budget, readable: &[u64]) {
        let readable = &Vec::from_iter(readable.iter().copied().map(SampleId));
        let outgoing_bytes = (readable.len() * self.size) as u64;
        self.cache.pipeline.checks.distrust_hashes(self.now);
        self.cache.switch_plan(
            self.now,
            DiskPlanInput {
                most_budget_bytes: None,
                share,
                budget,
                readable: Readable::NewSlice(readable.to_vec()),
                training_order: readable,
                outgoing_bytes,
                is_filling: false,
            },
        );
    }

    pub fn settle(&mut self) {
        self.run_only(|_| true);
    }

    /// Runs tasks, the newest first, until only others are left. Returns how many of them were syncs.
    fn run_only(&mut self, may_run: impl Fn(&Task) -> bool) -> usize {
        let mut syncs = 0;
        loop {
            self.cache.poll(self.now, self.demands, &mut self.tasks);
            let Some(at) = self.tasks.iter().rposition(&may_run) else {
                let Some(at) = self.cache.pipeline.decode_at().filter(|&at| at > self.now) else {
                    return syncs;
                };
                self.now = at;
                continue;
            };
            syncs += usize::from(matches!(self.tasks[at], Task::Sync(_)));
            let Done::Cache(done) = self.tasks.remove(at).run(&self.disk) else {
                panic!("not the cache's task")
            };
            self.cache.finish(self.now, done);
            let taken = self.disk.file_len(File::Data) + self.disk.bookkeeping_bytes();
            self.peak_bytes = self.peak_bytes.max(taken);
        }
    }

    fn wait(&mut self, seconds: u64) {
        for _ in 0..4 * seconds {
            self.now += ms(250);
            self.settle();
        }
    }

    /// One packet, the XOR of these samples.
    pub fn accept(&mut self, ids: &[u64], stripe: u32) {
        self.accept_labelled(ids.iter().map(|&id| sample(id, self.size)).collect(), stripe);
    }

    fn accept_labelled(&mut self, samples: Vec<(Label, Vec<u8>)>, stripe: u32) {
        let (labels, bytes): (Vec<_>, Vec<_>) = samples.into_iter().unzip();
        let (header, mut buffer) =
            (Header::new(labels, [(1 << bytes.len()) - 1].into_iter().collect(), stripe), Vec::new());
        let block = encode::<()>(&header, &mut buffer, &mut Vec::new(), |index, offset, into| {
            into.copy_from_slice(&bytes[index][offset as usize..][..into.len()]);
            Ok(())
        });
        self.cache.accept(block.unwrap().to_vec().into(), 0).unwrap();
    }

    pub fn deliver(&mut self, id: u64, stripe: u32) {
        self.accept(&[id], stripe);
        self.settle();
    }

    fn held(&self) -> Vec<u64> {
        self.cache.plan().held().into_iter().filter_map(|record| Some(record.sample()?.0)).collect()
    }

    fn to_fetch(&self) -> Vec<u64> {
        self.cache.plan().to_fetch().into_iter().map(|sample| sample.0).collect()
    }

    /// What a restart would find intact.
    fn durable(&self) -> Vec<u64> {
        let copy = MemoryDisk::new();
        copy.restore(&self.disk.snapshot());
        BlockingStore::open(Box::new(copy), JOB, "w0", 1)
            .unwrap()
            .samples()
            .map(|(sample, _)| sample)
            .filter_map(|record| Some(record.sample()?.0))
            .collect()
    }

    fn flip_a_byte_of(&self, sample: u64) {
        self.disk.flip_byte(File::Data, self.cache.store().extents_of(sample).unwrap()[0].0);
    }
}

fn is_sync(task: &Task) -> bool {
    matches!(task, Task::Sync(_))
}

fn is_check(task: &Task) -> bool {
    matches!(task, Task::Check(..))
}

/// Samples `count..2 * count` are the slice, and each is decoded with the one that is `count` less.
fn step_with_side_information(count: u64) -> Share {
    let arrival = |id: u64| Arrival {
        uses: [(id - count).into()].into_iter().collect(),
        ..Arrival::plain((id - count) as u32, SampleId(id))
    };
    Share {
        arrivals: (count..2 * count).map(arrival).collect(),
        ..layout((count..2 * count).map(|id| (id, 0)))
    }
}

#[test]
fn a_slice_is_ready_and_its_side_information_freed_only_after_the_sync() {
    let mut rig = Rig::new(disk_with([0], 100), 2, 100);
    rig.follow(step_with_side_information(1), u64::MAX, &[]);
    rig.accept(&[0, 1], 0);
    rig.run_only(|task| !is_sync(task));
    assert_eq!((rig.held(), rig.cache.is_ready()), (vec![0, 1], false));
    rig.settle();
    assert_eq!((rig.held(), rig.cache.is_ready()), (vec![1], true));
}

#[test]
fn what_a_failed_write_or_sync_carried_is_fetched_again() {
    for fail in [MemoryDisk::fail_writes, MemoryDisk::fail_syncs] {
        let mut rig = Rig::wanting(slice_of(1), 1, 100);
        fail(&rig.disk, true);
        rig.deliver(0, 0);
        assert_eq!((rig.cache.is_ready(), rig.to_fetch()), (false, vec![0]));
        assert!(rig.cache.problem(rig.now).is_some());
        fail(&rig.disk, false);
        rig.deliver(0, 0);
        assert_eq!((rig.cache.is_ready(), rig.durable()), (true, vec![0]));
    }
}

#[test]
fn a_sample_that_came_before_the_last_release_is_read_back_and_mended_before_the_next() {
    let mut rig = Rig::wanting(layout([(0, 0), (1, 1), (2, 1)]), 3, 100);
    rig.cache.policy.plan.pin(1);
    rig.cache.policy.plan.pin(2);
    (0..3).for_each(|id| rig.deliver(id, 0));
    rig.flip_a_byte_of(2);

    rig.follow(layout([(1, 0), (2, 0)]), u64::MAX, &[0]);
    rig.run_only(|task| !is_check(task));
    assert!(!rig.cache.is_ready());
    rig.settle();
    assert_eq!((rig.cache.is_ready(), rig.cache.policy.damaged_samples, rig.to_fetch()), (false, 1, vec![2]));
    rig.deliver(2, 0);
    assert!(rig.cache.is_ready());
}

#[test]
fn reading_back_keeps_step_with_the_stream_unless_that_is_idle() {
    let mut rig = Rig::wanting(slice_of(8), 12, MIB);
    for id in 0..8 {
        rig.deliver(id, 0);
    }
    rig.follow(slice_of(12), u64::MAX, &[]);
    let released_in = rig.cache.pipeline.checks.trust.round();
    let read_back =
        |rig: &Rig| (0..8).filter(|&id| rig.cache.store().verified_in(id) >= Some(released_in)).count();
    rig.settle();
    assert_eq!(read_back(&rig), 0);
    rig.deliver(8, 0);
    assert_eq!(read_back(&rig), 2);
    rig.wait(2);
    assert_eq!(read_back(&rig), 8);
}

#[test]
fn after_a_restart_side_information_is_lacking_until_it_is_verified() {
    let mut rig = Rig::new(disk_with(0..3, 100), 6, 100);
    rig.flip_a_byte_of(1);
    rig.follow(step_with_side_information(3), u64::MAX, &[]);
    rig.run_only(|task| !is_check(task));
    assert_eq!(
        (rig.cache.policy.needs().lacks, rig.cache.policy.verified_until()),
        (vec![0.into(), 1.into(), 2.into()], 0)
    );
    rig.settle();
    assert_eq!(
        (rig.cache.policy.needs().lacks, rig.cache.policy.verified_until()),
        (vec![1.into()], SEGMENTS)
    );
}

#[test]
fn a_read_error_is_named_and_costs_a_sample_only_if_it_lasts() {
    for (seconds, held) in [(3, vec![0]), (6, vec![])] {
        let mut rig = Rig::new(disk_with([0], 100), 1, 100);
        rig.disk.fail_reads(true);
        rig.follow(slice_of(1), u64::MAX, &[]);
        rig.wait(seconds);
        assert!(!rig.cache.is_ready() && rig.cache.problem(rig.now).unwrap().contains("cannot read"));
        rig.disk.fail_reads(false);
        rig.wait(1);
        assert_eq!((rig.cache.is_ready(), rig.held()), (!held.is_empty(), held));
    }
}

#[test]
fn a_bad_sector_does_not_count_towards_a_later_outage() {
    let mut rig = Rig::new(disk_with(0..2, 100), 2, 100);
    rig.follow(slice_of(2), u64::MAX, &[]);
    rig.settle();
    for (sample, seconds) in [(0, 6), (1, 2)] {
        rig.disk.fail_reads(true);
        rig.cache.pipeline.checks.check_urgently(SampleId(sample).into());
        rig.wait(seconds);
        rig.disk.fail_reads(false);
        rig.wait(8);
    }
    assert_eq!(rig.held(), [1]);
}

#[test]
fn a_bad_sector_is_given_up_in_time_though_other_checks_succeed() {
    let mut rig = Rig::new(disk_with(0..2, 100), 2, 100);
    rig.follow(layout([(0, 1), (1, 0)]), u64::MAX, &[]);
    rig.settle();
    rig.cache.pipeline.checks.check_urgently(SampleId(0).into());
    for _ in 0..12 {
        rig.cache.pipeline.checks.distrust_hashes(rig.now);
        rig.cache.pipeline.checks.schedule(rig.now, &rig.cache.policy);
        rig.disk.fail_reads(true);
        rig.run_only(|task| matches!(task, Task::Check(Priority::Urgent, _)));
        rig.disk.fail_reads(false);
        rig.run_only(|task| !matches!(task, Task::Check(Priority::Urgent, _)));
        rig.now += ms(500);
    }
    assert_eq!(rig.held(), [1]);
}

#[test]
fn side_information_that_spoils_a_decode_is_checked() {
    let mut rig = Rig::new(disk_with([0], 100), 2, 100);
    rig.follow(step_with_side_information(1), u64::MAX, &[0]);
    rig.settle();
    rig.flip_a_byte_of(0);
    rig.accept(&[0, 1], 0);
    rig.settle();
    assert_eq!((rig.cache.policy.damaged_samples, rig.to_fetch()), (1, vec![0, 1]));
}

#[test]
fn between_peers_a_roomy_file_does_not_follow_small_changes_of_the_budget() {
    let lengths = |budgets: [u64; 5]| {
        let mut rig = Rig::new(MemoryDisk::new(), 100, 100);
        budgets.map(|budget| {
            rig.follow(Share::of_slice(Stream::Exchange, (0..16).map(SampleId)), budget, &[]);
            rig.settle();
            rig.disk.file_len(File::Data)
        })
    };
    assert_eq!(lengths([4800, 4900, 4790, 4700, 5000]), [4800, 4800, 4690, 4690, 5000]);
    assert_eq!(lengths([3200, 3300, 3190, 3100, 3400]), [3200, 3300, 3190, 3100, 3400]);
}

#[test]
fn blocks_that_are_being_written_or_repaired_count_towards_the_backlog() {
    let mut rig = Rig::wanting(slice_of(20), 20, MIB);
    rig.demands.unrepaired_bytes = 60 << 20;
    rig.settle();
    assert!(!rig.cache.pipeline.is_full(), "the repairs would never be read");
    rig.demands.unrepaired_bytes = 16 << 20;
    (0..20).for_each(|sample| rig.accept(&[sample], 0));
    rig.run_only(|task| !matches!(task, Task::Write(_)));
    assert!(rig.cache.pipeline.is_full());
    rig.settle();
    assert!(!rig.cache.pipeline.is_full());
}

#[test]
fn a_disk_that_stalls_fills_the_backlog_and_then_loses_nothing() {
    let mut rig = Rig::wanting(slice_of(100), 100, MIB);
    let mut accepted = 0;
    while !rig.cache.pipeline.is_full() {
        rig.accept(&[accepted], 0);
        accepted += 1;
        rig.run_only(|task| !matches!(task, Task::Write(_)));
    }
    assert!(accepted < 36, "{accepted} MiB wait in memory");
    assert!(!rig.cache.pipeline.has_written(rig.cache.pipeline.mark()));
    rig.settle();
    assert!(rig.cache.pipeline.has_written(rig.cache.pipeline.mark()) && !rig.cache.pipeline.is_full());
    assert_eq!(rig.held(), Vec::from_iter(0..accepted));
}

#[test]
fn the_whole_budget_is_reserved_before_any_sample_has_come() {
    let mut rig = Rig::new(MemoryDisk::new(), 100, 100);
    rig.disk.set_capacity(Some(rig.disk.bookkeeping_bytes() + (5 << 20)));
    rig.follow(slice_of(10), 3000, &[]);
    rig.settle();
    assert_eq!(
        (rig.disk.file_len(File::Data), rig.cache.reservation.disk_capacity_bytes),
        (3000, Some(5 << 20))
    );
}

#[test]
fn with_rounds_what_trainers_read_last_makes_way_for_a_budget_that_has_fallen() {
    for budget in [Budget::Rounds { bytes: 400, least_bytes: 0 }, Budget::Fixed(400)] {
        let mut rig = Rig::new(disk_with(0..10, 100), 20, 100);
        let share = Share { has_rounds: true, ..layout([(10, 0), (11, 0)]) };
        rig.follow_within(share, budget, &Vec::from_iter((0..10).rev()));
        rig.settle();
        assert_eq!((rig.disk.file_len(File::Data), rig.held()), (400, vec![6, 7, 8, 9]));
        assert!(!rig.cache.plan().lacks_pinned());
    }
}

#[test]
fn a_worker_that_awaits_only_lasting_copies_has_not_missed_much_of_the_stream() {
    for (due, awaits_much) in [(None, false), (Some(0), true)] {
        let mut rig = Rig::new(disk_with(0..10, 100), 20, 100);
        let mut share = Share { stream: Stream::Everything, ..slice_of(10) };
        share.holdings.extend((10..20).map(|sample| Holding::of(SampleId(sample), due)));
        rig.follow(share, 2000, &[]);
        rig.settle();
        assert_eq!((rig.cache.plan().awaits_stream(), rig.cache.plan().awaits_much()), (true, awaits_much));
    }
}

#[test]
fn side_information_makes_way_for_the_slice_on_a_full_disk() {
    let mut rig = Rig::new(disk_with([1], MIB), 2, MIB);
    rig.disk.set_capacity(Some(3 << 19));
    rig.follow(layout([(0, 0), (1, 1)]), 3 << 20, &[]);
    rig.deliver(0, 0);
    assert_eq!(rig.held(), [0]);
}

#[test]
fn on_a_disk_too_small_for_the_coming_slice_that_makes_way_for_what_trainers_read() {
    let mut rig = Rig::new(MemoryDisk::new(), 3, MIB);
    rig.disk.set_capacity(Some(3 << 19));
    rig.follow(slice_of(2), u64::MAX, &[]);
    rig.deliver(0, 0);
    rig.cache.policy.pin(SampleId(2));
    rig.deliver(2, 0);
    assert_eq!(rig.held(), [2]);
}

#[test]
fn only_a_worker_whose_trainers_wait_for_room_is_starved() {
    let mut rig = Rig::new(MemoryDisk::new(), 4, MIB);
    rig.disk.set_capacity(Some(3 << 19));
    rig.follow(slice_of(2), u64::MAX, &[]);
    rig.wait(1);
    assert!(rig.cache.problem(rig.now).is_some() && !rig.cache.is_starved(rig.now));
    rig.cache.policy.pin(SampleId(2));
    rig.cache.policy.pin(SampleId(3));
    rig.wait(1);
    assert!(rig.cache.is_starved(rig.now));
    rig.disk.set_capacity(None);
    rig.wait(4);
    assert!(!rig.cache.is_starved(rig.now));
}

#[test]
fn the_coming_slice_is_given_back_only_when_asked_and_only_on_a_full_disk() {
    let held_after = |yields_room, capacity_bytes| {
        let mut rig = Rig::new(disk_with(0..3, MIB), 3, MIB);
        rig.disk.set_capacity(Some(capacity_bytes));
        rig.follow(slice_of(2), u64::MAX, &[2]);
        rig.demands.yields_room = yields_room;
        rig.wait(2);
        rig.held()
    };
    assert_eq!(held_after(false, 1 << 20), [0, 1, 2]);
    assert_eq!(held_after(true, 8 << 20), [0, 1, 2]);
    assert_eq!(held_after(true, 1 << 20), [2]);
}

#[test]
fn a_leftover_of_an_abandoned_step_does_not_end_the_wait_for_a_jumps_samples() {
    let mut rig = Rig::wanting(Share { stream: Stream::Fill, ..layout([(0, 1)]) }, 2, 100);
    rig.accept(&[0, 1], 0);
    rig.deliver(0, 0);
    assert_eq!(rig.held(), [0]);
}

#[test]
fn a_sample_at_the_end_of_a_hollow_data_file_does_not_starve_the_index() {
    const SAMPLES: u64 = 1000;
    let disk = MemoryDisk::new();
    let mut store = BlockingStore::open(Box::new(disk.clone()), JOB, "w0", 1).unwrap();
    for (label, bytes) in [sample(SAMPLES, MIB), sample(0, 500)] {
        store.put(&label, &bytes).unwrap();
    }
    store.remove(SAMPLES);
    store.sync().unwrap();
    disk.set_capacity(Some(disk.file_len(File::Data) + disk.bookkeeping_bytes()));

    let mut rig = Rig::new(disk, 10 * SAMPLES, 500);
    rig.follow(slice_of(SAMPLES), 2 << 20, &[0]);
    for _ in 0..3 {
        rig.wait(1);
        (1..SAMPLES).for_each(|id| rig.deliver(id, 0));
    }
    assert_eq!(rig.durable(), Vec::from_iter(0..SAMPLES));
}

#[test]
fn side_information_that_has_come_in_part_is_still_lacking() {
    let mut rig = Rig::wanting(step_with_side_information(1), 2, 5 * MIB);
    rig.cache.policy.pin(SampleId(0));
    rig.deliver(0, 0);
    assert_eq!((rig.held(), rig.cache.policy.needs().lacks), (vec![0], vec![0.into()]));
    rig.deliver(0, 1);
    rig.wait(9);
    assert!(rig.cache.policy.needs().lacks.is_empty());
}

/// Workers on one file system, each with a layout of three slices that it takes whole at every epoch.
struct Neighbours {
    workers: Vec<Rig>,
    capacity_bytes: u64,
}

impl Neighbours {
    const SIZE: usize = 100_000;
    const SLICE: u64 = 40;
    const BUDGET_BYTES: u64 = 3 * Self::SLICE * Self::SIZE as u64;

    fn new(count: usize, capacity_bytes: u64) -> Self {
        let worker = |_| Rig::new(MemoryDisk::new(), 8 * Self::SLICE, Self::SIZE);
        Self { workers: (0..count).map(worker).collect(), capacity_bytes }
    }

    /// Returns the least and the most that each data file measured. The first worker always gets there first.
    fn epoch(&mut self) -> Vec<(u64, u64)> {
        let mut lengths = vec![(u64::MAX, 0); self.workers.len()];
        for round in 0..30 {
            for (worker, (least, most)) in lengths.iter_mut().enumerate() {
                let taken = |rig: &Rig| rig.disk.file_len(File::Data) + rig.disk.bookkeeping_bytes();
                let by_others = self.workers.iter().map(taken).sum::<u64>() - taken(&self.workers[worker]);
                let rig = &mut self.workers[worker];
                rig.disk.set_capacity(Some(self.capacity_bytes.saturating_sub(by_others)));
                if round == 0 {
                    let share =
                        layout((0..3 * Self::SLICE).map(|sample| (sample, (sample / Self::SLICE) as u32)));
                    rig.follow(Share { stream: Stream::Fill, ..share }, Self::BUDGET_BYTES, &[]);
                }
                rig.now += ms(1000);
                rig.settle();
                *least = rig.disk.file_len(File::Data).min(*least);
                for sample in 0..3 * Self::SLICE {
                    if rig.cache.plan().wants(sample) {
                        rig.deliver(sample, 0);
                    }
                }
                *most = rig.disk.file_len(File::Data).max(*most);
            }
        }
        assert!(self.workers.iter().all(|rig| rig.cache.is_ready()));
        lengths
    }

    fn hold_their_layouts(&self) -> bool {
        self.workers.iter().all(|rig| rig.cache.plan().used_bytes() == Self::BUDGET_BYTES)
    }
}

#[test]
fn workers_that_share_too_little_room_get_their_slices_settle_and_grow_again_with_more() {
    for tenths_of_budgets in [4, 6, 9] {
        let mut neighbours = Neighbours::new(4, 4 * Neighbours::BUDGET_BYTES * tenths_of_budgets / 10);
        neighbours.epoch();
        neighbours.epoch();
        let settled = neighbours.epoch();
        assert!(settled.iter().all(|(least, most)| least == most), "{settled:?}");
        assert_eq!(neighbours.epoch(), settled);

        neighbours.capacity_bytes = 4 * Neighbours::BUDGET_BYTES + (4 << 20);
        neighbours.epoch();
        assert!(neighbours.hold_their_layouts());
    }
}

#[test]
fn a_worker_alone_keeps_its_layout_on_a_disk_that_only_just_holds_it() {
    let mut alone = Neighbours::new(1, Neighbours::BUDGET_BYTES + 1_200_000);
    for _ in 0..3 {
        alone.epoch();
        assert!(alone.hold_their_layouts());
    }
}

#[test]
fn the_room_of_a_slice_is_given_back_once_trainers_have_let_it_go() {
    let mut rig = Rig::new(disk_with(0..4, MIB), 4, MIB);
    rig.disk.set_capacity(Some(0));
    rig.follow(slice_of(1), u64::MAX, &[0, 1, 2, 3]);
    rig.wait(1);
    assert_eq!(rig.durable(), [0, 1, 2, 3]);
    (0..4).for_each(|id| rig.cache.discard(SampleId(id), Discard::First));
    rig.wait(3);
    assert_eq!((rig.disk.file_len(File::Data), rig.durable()), (MIB as u64, vec![0]));
}

#[test]
fn a_sample_whose_record_a_shrink_finds_damaged_is_counted_and_fetched_again() {
    let mut rig = Rig::new(disk_with([1, 0], 100), 2, 100);
    let last_key = rig.disk.snapshot().index.windows(3).rposition(|bytes| bytes == b"key").unwrap();
    rig.disk.flip_byte(File::Index, last_key as u64);
    rig.follow(slice_of(1), 100, &[]);
    rig.run_only(|task| !is_check(task));
    assert_eq!((rig.cache.policy.damaged_samples, rig.to_fetch()), (1, vec![0]));
}

#[test]
fn a_backlog_on_a_disk_with_no_room_to_spare_does_not_take_a_sync_for_each_block() {
    const SAMPLES: u64 = 50;
    let mut rig = Rig::new(disk_with(0..SAMPLES, 100), 2 * SAMPLES, 100);
    rig.follow(step_with_side_information(SAMPLES), SAMPLES * 100, &[]);
    rig.settle();
    (0..SAMPLES).for_each(|id| rig.accept(&[id, SAMPLES + id], 0));
    assert_eq!(rig.run_only(|_| true), 1);
    assert_eq!(rig.durable(), Vec::from_iter(SAMPLES..2 * SAMPLES));
}

#[test]
fn a_sample_that_cannot_move_is_dropped_only_once_trainers_have_let_it_go() {
    const SAMPLES: u64 = 1000;
    let disk = MemoryDisk::new();
    let mut store = BlockingStore::open(Box::new(disk.clone()), JOB, "w0", 1).unwrap();
    store.put(&sample(SAMPLES, MIB).0, &sample(SAMPLES, MIB).1).unwrap();
    store.put(&Label::of(SampleId(0), "k".repeat(Label::MAX_KEY_BYTES), &[1; 500]), &[1; 500]).unwrap();
    store.remove(SAMPLES);
    store.sync().unwrap();
    disk.set_capacity(Some(disk.file_len(File::Data) + disk.bookkeeping_bytes()));
    let mut rig = Rig::new(disk, 10 * SAMPLES, 500);
    rig.follow(slice_of(SAMPLES), 2 << 20, &[0]);
    let offer = |rig: &mut Rig| {
        (0..3).for_each(|_| {
            rig.wait(1);
            (1..SAMPLES).for_each(|id| rig.deliver(id, 0))
        })
    };
    offer(&mut rig);
    assert!(rig.durable().contains(&0), "what trainers read was dropped");
    rig.cache.discard(SampleId(0), Discard::First);
    offer(&mut rig);
    assert!(rig.to_fetch().iter().all(|&id| id == 0), "the index stays starved");
}

#[test]
fn a_hollow_data_file_is_cut_back_with_no_room_for_the_index_to_grow() {
    for index_holes in [10, 0] {
        let disk = MemoryDisk::new();
        let mut store = BlockingStore::open(Box::new(disk.clone()), JOB, "w0", 1).unwrap();
        let put =
            |store: &mut BlockingStore, (label, bytes): (Label, Vec<u8>)| store.put(&label, &bytes).is_ok();
        put(&mut store, sample(5000, MIB));
        assert!((0..1000).all(|id| put(&mut store, sample(id, 500))));
        store.remove(5000);
        store.sync().unwrap();
        disk.set_capacity(Some(0));
        let end = (1000..).find(|&id| !put(&mut store, sample(id, 500))).unwrap() - index_holes;
        store.remove_all(&Vec::from_iter((end..end + index_holes).map(Into::into)));
        store.sync().unwrap();
        let mut rig = Rig::new(disk, end, 500);
        rig.follow(slice_of(end), 2 << 20, &[]);
        rig.wait(5);
        assert!(rig.disk.file_len(File::Data) <= end * 500, "with {index_holes} holes");
        assert_eq!(rig.durable().len(), end as usize, "with {index_holes} holes");
    }
}

#[test]
fn a_large_sample_that_trainers_read_is_not_dropped_for_want_of_large_holes() {
    const SAMPLES: u64 = 40_000;
    let disk = disk_with(1..=SAMPLES, 100);
    let mut store = BlockingStore::open(Box::new(disk.clone()), JOB, "w0", 1).unwrap();
    store.put(&sample(0, 2_000_000).0, &sample(0, 2_000_000).1).unwrap();
    store.sync().unwrap();
    let sizes = SizeProfile::of(SAMPLES + 1, |id| if id == 0 { 2_000_000 } else { 100 });
    let cache =
        SampleCache::new(Store::open(&disk, JOB, "w0", 1).unwrap(), sizes, Memory { bytes: 1 << 30 }, TRUST);
    let mut rig = Rig {
        cache,
        disk,
        size: 100,
        peak_bytes: 0,
        now: Time::ZERO,
        demands: Demands::default(),
        tasks: Vec::new(),
    };
    rig.follow(layout((2..=SAMPLES).step_by(2).map(|id| (id, 0))), 4_000_000, &[0]);
    rig.wait(5);
    assert!(rig.held().contains(&0), "what trainers read was dropped");
}

#[test]
fn a_sample_that_comes_in_wrong_parts_is_fetched_again_and_not_held_against_the_disk() {
    let mut rig = Rig::wanting(slice_of(1), 1, 5 * MIB);
    let (label, bytes) = sample(0, rig.size);
    rig.accept_labelled(vec![(label, bytes.iter().map(|byte| !byte).collect())], 0);
    rig.settle();
    rig.deliver(0, 1);
    assert_eq!((rig.cache.policy.damaged_samples, rig.to_fetch()), (0, vec![0]));
}

#[test]
fn a_sample_that_comes_in_parts_is_not_read_again() {
    let mut rig = Rig::wanting(slice_of(1), 1, 5 * MIB + 7);
    rig.accept(&[0], 1);
    rig.accept(&[0], 0);
    rig.run_only(|task| !is_check(task));
    assert!(rig.cache.is_ready());
}

/// Beside an empty slice, as the rest of an epoch may be, no spare at all is one and a half slices.
#[test]
fn a_file_with_no_spare_grows_for_what_trainers_pin_though_its_plan_began_with_nothing_to_hold() {
    let mut rig = Rig::new(MemoryDisk::new(), 32, 1000);
    rig.follow_within(Share { stream: Stream::Exchange, ..Share::NONE }, Budget::SlicePlus(0), &[]);
    for sample in 0..20 {
        rig.cache.policy.pin(SampleId(sample));
        for _ in 0..2 {
            rig.deliver(sample, 0);
            rig.wait(1);
        }
    }
    assert_eq!(rig.held(), Vec::from_iter(0..20));
}
