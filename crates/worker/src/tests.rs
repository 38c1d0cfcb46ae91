//! A whole worker, with the test as its master, its trainer and its pool.

mod histories;
mod long_slices;
mod votes;

use std::{cell::RefCell, collections::VecDeque, rc::Rc, sync::Arc};

use reshuffle_node::{Action, Identity, LinkId, Machine, Memory, Outbox, Time, machine::ms};
use reshuffle_plan::{
    DiskLimit, JobSpec, Label, Membership, Portion, SampleId, SchemeKind, SizeProfile, Stream,
    grid::{Addition, CorpusChange, GridSpec, Weight},
};
use reshuffle_store::{BlockingStore, File, Header, MemoryDisk, OpenError};
use reshuffle_wire::{
    access::Role,
    control::{
        BallotNumber, Directive, EarlyStart, FromMaster, Goal, GoalId, Order, RelayAddress, Release,
        RoleInfo, Roster, RunId, Term, ToMaster, WorkerReport,
    },
    frame::Incarnation,
    local::{Holding, Lease, LocalRank, Refusal, Request, Response},
    message::{self, LENGTH_BYTES, Message},
    numbering::Numbering,
    patch::Patch,
    record::{Decisions, JobRecord, seat_of},
    relay::{FromRelay, ToRelay},
};

use super::*;

const TRAINER: LinkId = LinkId(1000);
const SAMPLES: u32 = 4;
fn to_epoch_8() -> Option<Goal> {
    Some(Goal {
        id: GoalId(1),
        epoch: 8,
        stream: Stream::Step,
        leg: Default::default(),
        pace: Default::default(),
        yields_room: false,
        first_step: None,
        by_files: None,
        early_start: None,
    })
}

#[derive(Clone, Default)]
struct Pool(Rc<RefCell<(Vec<Task>, VecDeque<Done>)>>);

impl DiskPool for Pool {
    fn submit(&mut self, task: Task) {
        self.0.borrow_mut().0.push(task);
    }

    fn finished(&mut self) -> Option<Done> {
        self.0.borrow_mut().1.pop_front()
    }
}

struct Stage {
    worker: Worker,
    disk: MemoryDisk,
    pool: Pool,
    /// Tasks that pass this never end.
    is_stuck: fn(&Task) -> bool,
    out: Outbox,
    now: Time,
    /// As the master last told it.
    record: JobRecord,
}

fn ballot(count: u64) -> BallotNumber {
    BallotNumber { term: Term(1), count, ..BallotNumber::default() }
}

fn spec() -> JobSpec {
    JobSpec::of_sizes(SchemeKind::Ring, 2.0, SizeProfile::of(SAMPLES.into(), |_| 1))
}

fn disk_with_the_corpus() -> MemoryDisk {
    disk_with_the_corpus_of(&spec())
}

fn disk_with_the_corpus_of(spec: &JobSpec) -> MemoryDisk {
    let disk = MemoryDisk::new();
    let mut store = BlockingStore::open(Box::new(disk.clone()), spec.id(), "w0", 7).unwrap();
    for sample in 0..SAMPLES {
        store.put(&Label::of(sample.into(), "key", &[1]), &[1]).unwrap();
    }
    disk
}

impl Stage {
    fn start(disk: &MemoryDisk, is_stuck: fn(&Task) -> bool) -> Result<Self, OpenError> {
        Self::start_with(disk, is_stuck, |_| {})
    }

    fn start_with(
        disk: &MemoryDisk,
        is_stuck: fn(&Task) -> bool,
        adjust: impl FnOnce(&mut WorkerConfig),
    ) -> Result<Self, OpenError> {
        let (data, lease) = Default::default();
        let mut config = WorkerConfig {
            launch: None,
            job: None,
            identity: Identity { name: "w0".into(), incarnation: Incarnation(1) },
            masters: vec!["m0".into()],
            disk: Default::default(),
            memory: Memory { bytes: 1 << 33 },
            fresh_store_identity: 7,
            trust_hashes_for: ms(5000),
            least_tiled_bytes: 8 << 20,
            trainer_files: TrainerFiles {
                data,
                lease,
                write_lease: Arc::new(|_| true),
                new_list: |len| Ok(reshuffle_list::List::private(len)),
                long_slice_samples: 20_000,
                has_had_a_slice: Arc::new(|_| false),
            },
            age_of: |_| Time::ZERO,
        };
        adjust(&mut config);
        let pool = Pool::default();
        let worker = Worker::new(config, disk, Box::new(pool.clone()))?;
        let record =
            JobRecord::origin(RunId(1), Decisions::first(None, spec(), Membership::numbered(1).unwrap()));
        let mut stage = Self {
            record,
            worker,
            disk: disk.clone(),
            pool,
            is_stuck,
            out: Outbox::default(),
            now: Time::ZERO,
        };
        stage.wait(0);
        Ok(stage)
    }

    fn wait(&mut self, milliseconds: u64) {
        self.now += ms(milliseconds);
        loop {
            let is_due = self.worker.poll(self.now, &mut self.out) <= self.now;
            let (tasks, finished) = &mut *self.pool.0.borrow_mut();
            finished
                .extend(tasks.extract_if(.., |task| !(self.is_stuck)(task)).map(|task| task.run(&self.disk)));
            if finished.is_empty() && !is_due {
                return;
            }
        }
    }

    fn master(&self) -> LinkId {
        self.last_dialled(Role::Master)
    }

    fn last_dialled(&self, role: Role) -> LinkId {
        let dialled = |action: &Action| match action {
            Action::Dial { link, peer, .. } if *peer == role => Some(*link),
            _ => None,
        };
        self.out.actions.iter().rev().find_map(dialled).expect("it has dialled one")
    }

    fn say(&mut self, link: LinkId, message: &impl Message) {
        self.worker.receive(self.now, link, message::encode(message).slice(LENGTH_BYTES..), &mut self.out);
        self.wait(200);
    }

    fn order(&mut self, order: Order) {
        self.say(self.master(), &FromMaster { term: Term(1), order });
    }

    fn welcome(&mut self) {
        self.order(Order::Welcome {
            job: None,
            run: self.record.run,
            spec: Box::new(self.record.payload.spec.clone()),
            link: Default::default(),
        });
    }

    /// Commits a record in which these have changed. A release has the roster's members unless it names others.
    fn direct(
        &mut self,
        roster: Option<Roster>,
        release: Option<(u64, Portion, Option<Membership>)>,
        goal: Option<Goal>,
    ) {
        let JobRecord { number, payload, .. } = &mut self.record;
        *number = ballot(number.count + 1);
        payload.roster = roster.unwrap_or(payload.roster.clone());
        if let Some((serial, Portion { epoch, checkpoint }, members)) = release {
            payload.release = Some(Release {
                serial,
                epoch,
                checkpoint,
                members: members.unwrap_or(payload.roster.members.clone()),
            });
        }
        let record = Some(Patch::between(None, &self.record).into());
        self.order(Order::Direct(Box::new(Directive { record, goal, checkpoint: None })));
    }

    fn release_epoch_7(&mut self, goal: Option<Goal>) {
        let roster = Roster::first(Membership::numbered(1).unwrap());
        self.direct(Some(roster), Some((1, 7.into(), None)), goal);
    }

    fn ask_for(&mut self, epoch: u64) {
        self.ask_on(TRAINER, epoch);
    }

    fn ask_on(&mut self, link: LinkId, epoch: u64) {
        self.ask_as(link, LocalRank { index: 0, of: 1 }, epoch);
    }

    fn hang_up(&mut self, link: LinkId) {
        self.worker.closed(self.now, link, &mut self.out);
        self.wait(200);
    }

    fn sent_on(&self, to: LinkId) -> impl Iterator<Item = &[u8]> {
        self.out.actions.iter().filter_map(move |action| match action {
            Action::Send { link, head, .. } if *link == to => Some(&head[LENGTH_BYTES..]),
            _ => None,
        })
    }

    fn told_master(&self) -> Vec<ToMaster> {
        self.sent_on(self.master()).map(|body| message::decode(body).unwrap()).collect()
    }

    fn reports(&self) -> Vec<WorkerReport> {
        let report = |message| if let ToMaster::Worker(report) = message { Some(report) } else { None };
        self.told_master().into_iter().filter_map(report).collect()
    }

    fn last_report(&self) -> WorkerReport {
        self.reports().pop().expect("it reports")
    }
}

#[test]
fn an_open_store_is_reported_before_any_directive() {
    let mut stage = Stage::start(&MemoryDisk::new(), |_| false).unwrap();
    assert_eq!(stage.last_report().store_identity, 0);
    stage.welcome();
    stage.wait(200);
    assert_eq!(stage.last_report().store_identity, 7);
}

#[test]
fn heartbeats_go_on_whatever_task_hangs() {
    let hangs: [fn(&Task) -> bool; 5] = [
        |task| matches!(task, Task::Open { .. }),
        |task| matches!(task, Task::Plan(_)),
        |task| matches!(task, Task::Grow(_)),
        |task| matches!(task, Task::SaveRecord(_)),
        |_| true,
    ];
    for is_stuck in hangs {
        let mut stage = Stage::start(&disk_with_the_corpus(), is_stuck).unwrap();
        stage.welcome();
        stage.release_epoch_7(to_epoch_8());
        let before = stage.reports().len();
        (0..50).for_each(|_| stage.order(Order::Alive));
        assert!(stage.reports().len() >= before + 50);
        assert_eq!(stage.last_report().release_serial, 1);
    }
}

#[test]
fn a_disk_that_hangs_is_named_until_it_answers() {
    let mut stage = Stage::start(&disk_with_the_corpus(), |task| matches!(task, Task::Check(..))).unwrap();
    stage.welcome();
    stage.release_epoch_7(to_epoch_8());
    for is_named in [false, true] {
        (0..100).for_each(|_| stage.order(Order::Alive));
        assert_eq!(stage.last_report().problem.is_some_and(|line| line.contains("its disk")), is_named);
    }
    stage.is_stuck = |_| false;
    (0..2).for_each(|_| stage.order(Order::Alive));
    assert_eq!(stage.last_report().problem, None);
}

#[test]
fn a_restarted_worker_serves_its_slice_before_it_has_verified_it_but_is_not_ready() {
    let mut stage = Stage::start(&disk_with_the_corpus(), |task| matches!(task, Task::Check(..))).unwrap();
    stage.welcome();
    stage.release_epoch_7(to_epoch_8());
    stage.ask_for(7);
    assert!(matches!(stage.first_answer(TRAINER), Some(Response::Slice(it)) if it.count == SAMPLES));
    let attached =
        |action: &Action| if let Action::Attach { list, .. } = action { Some(list.clone()) } else { None };
    let list = stage.out.actions.iter().find_map(attached).unwrap();
    assert!(
        (0..SAMPLES as usize).all(|position| list.with_entry(position, |it| it.is_readable) == Some(true))
    );
    assert_eq!(stage.last_report().progress.unwrap().ready, None);

    stage.is_stuck = |_| false;
    stage.wait(200);
    assert!(stage.last_report().progress.unwrap().ready.is_some());
}

#[test]
fn a_worker_does_not_exit_over_a_slice_that_a_removal_which_was_undone_made_too_large() {
    for goal in [None, to_epoch_8().map(|goal| Goal { stream: Stream::Fill, ..goal })] {
        let hold_one = |config: &mut WorkerConfig| config.disk = DiskLimit::Bytes(1);
        let mut stage = Stage::start_with(&MemoryDisk::new(), |_| false, hold_one).unwrap();
        stage.welcome();
        let first = Roster::first(Membership::numbered(4).unwrap());
        let shrunk = Roster::first(Membership::numbered(1).unwrap()).at_version(2);
        let fill = to_epoch_8().map(|goal| Goal { id: GoalId(2), stream: Stream::Fill, ..goal });
        for (roster, goal) in [(shrunk, fill), (first, goal)] {
            stage.direct(Some(roster), None, goal);
        }
        assert!(stage.reports().iter().any(|report| report.is_blocked));
        assert!(!stage.out.actions.iter().any(|action| matches!(action, Action::Exit(_))));
    }
}

#[test]
fn trainers_get_a_release_only_once_it_is_saved_or_cannot_be() {
    for fails in [false, true] {
        let disk = disk_with_the_corpus();
        let mut stage = Stage::start(&disk, |task| matches!(task, Task::SaveRecord(_))).unwrap();
        stage.welcome();
        stage.release_epoch_7(None);
        stage.ask_for(7);
        let has_slice = |stage: &Stage| {
            stage.sent_on(TRAINER).any(|body| matches!(message::decode(body), Ok(Response::Slice(_))))
        };
        assert!(!has_slice(&stage));

        disk.fail_writes(fails);
        stage.is_stuck = |_| false;
        stage.wait(200);
        stage.wait(200);
        assert!(has_slice(&stage));
        assert_eq!(stage.last_report().problem.is_some(), fails);
    }
}

#[test]
fn an_earlier_save_that_failed_lets_no_release_pass_untried() {
    let disk = disk_with_the_corpus();
    let mut stage = Stage::start(&disk, |task| matches!(task, Task::SaveRecord(_))).unwrap();
    stage.welcome();
    let roster = Some(Roster::first(Membership::numbered(1).unwrap()));
    stage.direct(roster, None, None);
    disk.fail_writes(true);
    stage.is_stuck = |_| false;
    stage.wait(200);
    stage.wait(200);
    assert!(stage.last_report().problem.is_some());

    disk.fail_writes(false);
    stage.is_stuck = |task| matches!(task, Task::SaveRecord(_));
    stage.release_epoch_7(None);
    stage.ask_for(7);
    stage.wait(200);
    assert!(!stage.sent_on(TRAINER).any(|body| matches!(message::decode(body), Ok(Response::Slice(_)))));
}

#[test]
fn a_hello_tells_of_a_release_that_waits_for_the_store_to_open() {
    let disk = MemoryDisk::new();
    let mut stage = Stage::start(&disk, |_| false).unwrap();
    disk.fail_writes(true);
    stage.welcome();
    stage.release_epoch_7(None);

    // That master is gone, and the worker greets the next.
    stage.worker.closed(stage.now, stage.master(), &mut stage.out);
    stage.wait(200);
    let ToMaster::Hello { role, .. } = &stage.told_master()[0] else { panic!("no hello") };
    assert!(
        matches!(&**role, RoleInfo::Worker(info) if info.holder.record.as_ref().unwrap().number == ballot(1))
    );
}

#[test]
fn trainers_let_go_of_their_slice_though_a_new_master_has_set_no_goal() {
    let mut stage = Stage::start(&disk_with_the_corpus(), |_| false).unwrap();
    stage.welcome();
    // The slice of epoch 7 is the whole corpus, and the next is another worker's.
    let (alone, members) = (Membership::numbered(1).ok(), Membership::new(["w1".to_owned()]).unwrap());
    let roster = Some(Roster::first(members).at_version(2));
    stage.direct(roster, Some((1, 7.into(), alone)), to_epoch_8());
    stage.welcome();
    assert_eq!(stage.last_report().disk_used_bytes, u64::from(SAMPLES));
    stage.ask_for(8);
    stage.wait(200);
    assert_eq!(stage.last_report().disk_used_bytes, 0);
}

#[test]
fn trainers_let_go_of_their_slice_again_if_they_went_back_to_it_during_planning() {
    let mut stage = Stage::start(&disk_with_the_corpus(), |_| false).unwrap();
    stage.welcome();
    stage.release_epoch_7(to_epoch_8());
    stage.ask_for(8);

    // The next slice becomes another worker's.
    stage.is_stuck = |task| matches!(task, Task::Plan(_));
    let roster = Some(Roster::first(Membership::new(["w1".to_owned()]).unwrap()).at_version(2));
    stage.direct(roster, None, to_epoch_8());
    stage.ask_for(7);
    stage.ask_for(8);
    stage.is_stuck = |_| false;
    stage.wait(200);
    stage.wait(200);
    assert_eq!(stage.last_report().disk_used_bytes, 0);
}

#[test]
fn a_master_that_has_yet_to_name_a_goal_costs_no_side_information() {
    let mut stage = Stage::start(&disk_with_the_corpus(), |_| false).unwrap();
    stage.welcome();
    let roster = Some(Roster::first(Membership::numbered(4).unwrap()));
    stage.direct(roster, Some((1, 7.into(), None)), None);
    stage.wait(1000);
    assert_eq!(stage.last_report().disk_used_bytes, u64::from(SAMPLES));
}

#[test]
fn an_index_that_cannot_be_read_is_waited_for_but_not_for_ever() {
    for (seconds, kept) in [(3, SAMPLES), (8, 0)] {
        let mut stage = Stage::start(&disk_with_the_corpus(), |_| false).unwrap();
        stage.disk.fail_reads(true);
        stage.welcome();
        (0..5 * seconds).for_each(|_| stage.order(Order::Alive));
        assert_eq!(stage.last_report().problem.is_some(), kept > 0);
        stage.disk.fail_reads(false);
        (0..10).for_each(|_| stage.order(Order::Alive));
        let report = stage.last_report();
        assert_eq!((report.store_identity, report.disk_used_bytes), (7, kept.into()));
    }
}

#[test]
fn a_record_of_an_unknown_version_is_an_error_and_not_damage() {
    let disk = disk_with_the_corpus();
    let header = Header::read(&disk).unwrap().unwrap();
    Header { worker_record: vec![99, 1, 2, 3], ..header }.write(&disk).unwrap();
    let Err(error) = Stage::start(&disk, |_| false) else { panic!("it starts") };
    assert!(error.to_string().contains("job record in the worker's folder has format version 99"), "{error}");
}

#[test]
fn fetches_stay_small_in_an_early_start_while_a_new_master_has_named_no_goal() {
    let mut stage = Stage::start(&MemoryDisk::new(), |_| false).unwrap();
    let early_start = Some(EarlyStart::Released);
    stage.welcome();
    stage.release_epoch_7(to_epoch_8().map(|goal| Goal {
        epoch: 7,
        stream: Stream::Fill,
        early_start,
        ..goal
    }));
    stage.order(Order::StreamOver { goal: GoalId(1) });
    stage.order(Order::FetchTheRest { goal: GoalId(1) });

    stage.welcome();
    stage.order(Order::Relays(vec![RelayAddress { address: "r0".into(), incarnation: Incarnation(1) }]));
    let relay = stage.last_dialled(Role::Relay);
    stage.say(relay, &FromRelay::Probed { number: 0 });
    let fetches = stage.sent_on(relay).filter_map(|body| match message::decode(body) {
        Ok(ToRelay::Fetch { wanted, .. }) => Some(wanted.samples.len()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(fetches), [1; SAMPLES as usize]);
}

#[test]
fn a_trainer_that_keeps_giving_up_does_not_begin_its_listing_anew() {
    let mut stage = Stage::start(&disk_with_the_corpus(), |task| matches!(task, Task::List(..))).unwrap();
    stage.welcome();
    stage.release_epoch_7(to_epoch_8());
    // Each read of the index outlasts a request.
    let is_listed = (0..5).any(|_| {
        stage.ask_for(7);
        stage.worker.closed(stage.now, TRAINER, &mut stage.out);
        let (tasks, finished) = &mut *stage.pool.0.borrow_mut();
        finished.extend(tasks.drain(..).map(|task| task.run(&stage.disk)));
        stage.sent_on(TRAINER).any(|body| matches!(message::decode(body), Ok(Response::Slice(_))))
    });
    assert!(is_listed);
}

#[test]
fn long_needs_go_to_the_master_a_page_at_a_time() {
    let mut stage = Stage::start(&MemoryDisk::new(), |_| false).unwrap();
    let spec = JobSpec::of_sizes(SchemeKind::Structured, 1.0, SizeProfile::of(1_500_000, |_| 1));
    stage.record.payload.spec = spec;
    stage.welcome();
    let (roster, release) =
        (Some(Roster::first(Membership::numbered(3).unwrap())), Some((1, 7.into(), None)));
    stage.direct(roster, release, to_epoch_8());
    stage.wait(1000);
    assert!(stage.sent_on(stage.master()).all(|body| body.len() < 1_400_000));

    let pages = |stage: &Stage| {
        let page = |it| if let ToMaster::NeedsPage { page, .. } = it { Some(page.is_last) } else { None };
        Vec::from_iter(stage.told_master().into_iter().filter_map(page))
    };
    assert_eq!(pages(&stage), [false]);
    assert_eq!(stage.last_report().progress.unwrap().segment_limit, 0);
    (0..5).for_each(|_| stage.order(Order::NextPage));
    assert_eq!(pages(&stage).last(), Some(&true));
}

#[test]
fn a_look_that_waits_through_a_release_does_not_send_the_trainer_back() {
    const NOTEBOOK: LinkId = LinkId(1001);
    let mut stage = Stage::start(&disk_with_the_corpus(), |_| false).unwrap();
    stage.welcome();
    stage.release_epoch_7(to_epoch_8());
    stage.ask_for(8);
    stage.ask_on(NOTEBOOK, 7);
    assert_eq!(stage.last_report().asking, Some(8));

    let release = Some((2, 8.into(), None));
    stage.direct(None, release, None);
    assert_eq!(stage.last_report().asking, None);
    let last_answer = |link| stage.sent_on(link).last().map(|body| message::decode(body).unwrap());
    assert!(matches!(last_answer(TRAINER), Some(Response::Slice(_))));
    assert_eq!(last_answer(NOTEBOOK), Some(Response::Refused(Refusal::Expired)));
}

#[test]
fn a_request_is_taken_back_in_whichever_order_the_worker_sees_its_trainers_hang_up() {
    let (restarted, third) = (LinkId(1001), LinkId(1002));
    for ranks in [1, 2] {
        for hang_ups in [[TRAINER, restarted], [restarted, TRAINER]] {
            let mut stage = Stage::start(&disk_with_the_corpus(), |_| false).unwrap();
            stage.welcome();
            stage.release_epoch_7(to_epoch_8());
            stage.ask_for(8);
            stage.ask_as(restarted, LocalRank { index: 0, of: ranks }, 7);
            hang_ups.into_iter().for_each(|link| stage.hang_up(link));
            assert_eq!(stage.last_report().asking, None, "{ranks} ranks, {hang_ups:?}");

            stage.ask_on(third, 8);
            stage.hang_up(third);
            assert_eq!(stage.last_report().asking, Some(8));
        }
    }
}

#[test]
fn a_look_takes_back_no_request_that_was_made_after_it() {
    let (notebook, next_poll) = (LinkId(1001), LinkId(1002));
    for rank in [LocalRank { index: 0, of: 1 }, LocalRank { index: 1, of: 2 }] {
        let mut stage = Stage::start(&disk_with_the_corpus(), |_| false).unwrap();
        stage.welcome();
        stage.release_epoch_7(to_epoch_8());
        stage.ask_for(8);
        stage.ask_as(notebook, rank, 7);
        stage.ask_on(next_poll, 8);
        [notebook, TRAINER, next_poll].into_iter().for_each(|link| stage.hang_up(link));
        assert_eq!(stage.last_report().asking, Some(8), "{rank:?}");
    }
}

#[test]
fn a_request_gets_an_epoch_as_it_was_last_released_though_the_worker_heard_of_that_late() {
    const RESTARTED: LinkId = LinkId(1001);
    let [one, two] = [1, 2].map(|count| Membership::numbered(count).unwrap());
    let mut stage = Stage::start(&disk_with_the_corpus(), |_| false).unwrap();
    stage.welcome();
    // The epoch is redone with w1, which has been removed again by the time that this worker hears of it.
    for (link, serial, members) in [(TRAINER, 1, &one), (RESTARTED, 2, &two)] {
        stage.direct(
            Some(Roster::first(one.clone()).at_version(2 * serial - 1)),
            Some((serial, 7.into(), Some(members.clone()))),
            to_epoch_8(),
        );
        assert_eq!(stage.last_report().release_serial, serial);
        stage.ask_on(link, 7);
        stage.wait(200);
        let got = stage.sent_on(link).find_map(|body| match message::decode(body) {
            Ok(Response::Slice(header)) => Some(header.members),
            _ => None,
        });
        assert_eq!(got.as_ref(), Some(members));
    }
}

#[test]
fn a_trainer_takes_a_request_back_though_its_old_connection_is_seen_to_close_late() {
    const RESTARTED: LinkId = LinkId(1001);
    let mut stage = Stage::start(&disk_with_the_corpus(), |_| false).unwrap();
    stage.welcome();
    stage.release_epoch_7(to_epoch_8());
    stage.ask_for(8);
    stage.ask_on(RESTARTED, 7);
    stage.worker.closed(stage.now, TRAINER, &mut stage.out);
    stage.wait(200);
    assert_eq!(stage.last_report().asking, None);
    assert!(stage.sent_on(RESTARTED).any(|body| matches!(message::decode(body), Ok(Response::Slice(_)))));
}

impl Stage {
    fn release_epoch_8(&mut self) {
        let (roster, release) = (Roster::first(Membership::numbered(1).unwrap()), (2, 8.into(), None));
        let (roster, release) = (Some(roster), Some(release));
        self.direct(roster, release, None);
    }

    /// Starts on this disk, and hands epoch 7 to a trainer.
    fn in_epoch_7(disk: &MemoryDisk) -> (Self, Holding) {
        let mut stage = Self::start(disk, |_| false).unwrap();
        stage.welcome();
        stage.release_epoch_7(to_epoch_8());
        stage.ask_for(7);
        let Some(Response::Slice(header)) = stage.first_answer(TRAINER) else { panic!("no slice") };
        let rank = LocalRank { index: 0, of: 1 };
        (stage, Holding { rank, lease: header.lease, release: header.release(), has_left: false })
    }

    fn in_epoch_8(disk: &MemoryDisk) -> Self {
        Self::in_epoch_8_beside(disk, None)
    }

    /// The process of that rank was handed a slice before, and lives.
    fn in_epoch_8_beside(disk: &MemoryDisk, marked: Option<LocalRank>) -> Self {
        let is_marked = Arc::new(move |rank| Some(rank) == marked);
        let mut stage =
            Self::start_with(disk, |_| false, |it| it.trainer_files.has_had_a_slice = is_marked).unwrap();
        stage.welcome();
        stage.release_epoch_8();
        stage
    }

    fn first_answer(&self, link: LinkId) -> Option<Response> {
        self.sent_on(link)
            .map(|body| message::decode(body).unwrap())
            .find(|it| !matches!(it, Response::Waiting(_)))
    }
}

#[test]
fn a_slice_that_trainers_went_back_to_outlasts_a_restart_before_that_and_any_number_after() {
    const LOADER: LinkId = LinkId(1001);
    let disk = disk_with_the_corpus();
    Stage::in_epoch_7(&disk).0.ask_for(8);
    let (_, holding) = Stage::in_epoch_7(&disk);
    Stage::start(&disk, |_| false).unwrap();
    for _ in 0..2 {
        let mut stage = Stage::in_epoch_8(&disk);
        stage.say(LOADER, &Request::Reopen { lease: holding.lease });
        assert_eq!(stage.first_answer(LOADER), None);
        stage.say(TRAINER, &Request::Holding(holding.clone()));
        assert!(matches!(stage.first_answer(LOADER), Some(Response::Slice(it)) if it.epoch == 7));
    }
}

#[test]
fn a_wiped_worker_whose_master_is_behind_the_times_takes_no_slice_from_its_trainer() {
    let mut stage = Stage::in_epoch_8(&disk_with_the_corpus());
    stage.ask_for(8);
    let Some(Response::Slice(header)) = stage.first_answer(TRAINER) else { panic!("no slice") };
    let (rank, lease) = (LocalRank { index: 0, of: 1 }, header.lease);

    let mut stage = Stage::start(&disk_with_the_corpus(), |_| false).unwrap();
    stage.welcome();
    stage.release_epoch_7(to_epoch_8());
    stage
        .say(TRAINER, &Request::Holding(Holding { rank, lease, release: header.release(), has_left: false }));
    stage.say(TRAINER, &Request::Reopen { lease });
    assert_eq!(stage.first_answer(TRAINER), None);
    stage.release_epoch_8();
    assert!(matches!(stage.first_answer(TRAINER), Some(Response::Slice(it)) if it.epoch == 8));
}

#[test]
fn a_restart_gives_no_slice_back_to_a_process_that_only_looked_at_it() {
    const NOTEBOOK: LinkId = LinkId(1001);
    let disk = disk_with_the_corpus();
    let (mut stage, holding) = Stage::in_epoch_7(&disk);
    stage.ask_for(8);
    stage.release_epoch_8();

    let mut stage = Stage::in_epoch_8(&disk);
    stage.say(NOTEBOOK, &Request::Holding(holding.clone()));
    stage.say(NOTEBOOK, &Request::Reopen { lease: holding.lease });
    assert_eq!(stage.first_answer(NOTEBOOK), Some(Response::Refused(Refusal::Expired)));
}

#[test]
fn after_a_restart_a_rank_that_has_left_its_slice_waits_until_the_others_are_heard() {
    let disk = disk_with_the_corpus();
    let (_, holding) = Stage::in_epoch_7(&disk);
    let [fast, slow] = [0, 1].map(|index| LocalRank { index, of: 2 });
    let mut stage = Stage::in_epoch_8(&disk);
    stage.say(TRAINER, &Request::Holding(Holding { rank: fast, has_left: true, ..holding.clone() }));
    stage.ask_as(TRAINER, fast, 8);
    (0..10).for_each(|_| stage.order(Order::Alive));
    stage.say(LinkId(1001), &Request::Holding(Holding { rank: slow, ..holding.clone() }));
    stage.say(LinkId(1001), &Request::Reopen { lease: holding.lease });
    assert_eq!(stage.first_answer(TRAINER), None);
    assert!(matches!(stage.first_answer(LinkId(1001)), Some(Response::Slice(_))));
}

impl Stage {
    fn ask_as(&mut self, link: LinkId, rank: LocalRank, epoch: u64) {
        let (checkpoint, members, made_at, early_start) = Default::default();
        self.say(
            link,
            &Request::Epoch {
                epoch,
                checkpoint,
                members,
                rank,
                made_at,
                early_start,
                in_hand: Lease::default(),
            },
        );
    }

    /// What a process says that was handed this release by an earlier run of the same job.
    fn of_an_earlier_run(&self, holding: &Holding, serial: u64) -> Holding {
        let release = Release { serial, epoch: 50, ..holding.release.clone() };
        let lease = self.worker.state.as_ref().unwrap().lease_on(&release).unwrap();
        Holding { lease, release, ..holding.clone() }
    }
}

#[test]
fn a_process_left_from_another_job_or_run_does_not_speak_for_the_trainers() {
    const NOTEBOOK: LinkId = LinkId(1001);
    let (stage, holding) = Stage::in_epoch_7(&disk_with_the_corpus());
    let [later, as_late] = [50, 2].map(|serial| stage.of_an_earlier_run(&holding, serial));
    for stale in [Holding { lease: Lease(7), ..later.clone() }, later, as_late] {
        for order in [[&stale, &holding], [&holding, &stale]] {
            let mut stage = Stage::in_epoch_8(&disk_with_the_corpus());
            order.into_iter().for_each(|it| stage.say(NOTEBOOK, &Request::Holding(it.clone())));
            stage.say(TRAINER, &Request::Reopen { lease: holding.lease });
            assert!(matches!(stage.first_answer(TRAINER), Some(Response::Slice(_))), "{order:?}");
        }
    }
}

#[test]
fn a_slice_of_an_earlier_run_expires_once_trainers_have_one_of_this() {
    const NOTEBOOK: LinkId = LinkId(1001);
    let (stage, holding) = Stage::in_epoch_7(&disk_with_the_corpus());
    let stale = stage.of_an_earlier_run(&holding, 50);
    let mut stage = Stage::in_epoch_8(&disk_with_the_corpus());
    stage.say(NOTEBOOK, &Request::Holding(stale.clone()));
    stage.say(NOTEBOOK, &Request::Reopen { lease: stale.lease });
    stage.ask_for(8);
    stage.wait(200);
    assert_eq!(stage.first_answer(NOTEBOOK), Some(Response::Refused(Refusal::Expired)));
}

#[test]
fn a_rank_left_from_earlier_trainers_holds_up_no_new_ones() {
    let (_, holding) = Stage::in_epoch_7(&disk_with_the_corpus());
    let mut stage = Stage::in_epoch_8(&disk_with_the_corpus());
    let rank = LocalRank { index: 0, of: 2 };
    stage.say(LinkId(999), &Request::Holding(Holding { rank, has_left: true, ..holding }));
    stage.ask_for(8);
    assert!(matches!(stage.first_answer(TRAINER), Some(Response::Slice(_))));
}

#[test]
fn after_a_wipe_a_new_rank_gives_the_others_a_moment_to_speak() {
    const SLOW: LinkId = LinkId(1001);
    let (_, holding) = Stage::in_epoch_7(&disk_with_the_corpus());
    let [new, slow] = [0, 1].map(|index| LocalRank { index, of: 2 });
    for has_another in [true, false] {
        let mut stage = Stage::in_epoch_8(&disk_with_the_corpus());
        stage.ask_as(TRAINER, new, 8);
        if has_another {
            stage.say(SLOW, &Request::Holding(Holding { rank: slow, ..holding.clone() }));
            stage.say(SLOW, &Request::Reopen { lease: holding.lease });
        }
        (0..10).for_each(|_| stage.order(Order::Alive));
        let has_slice = |link| matches!(stage.first_answer(link), Some(Response::Slice(_)));
        assert_eq!((has_slice(SLOW), has_slice(TRAINER)), (has_another, !has_another));
    }
}

#[test]
fn after_a_wipe_a_new_rank_does_not_wait_for_a_leftover_of_another_job() {
    let (_, holding) = Stage::in_epoch_7(&disk_with_the_corpus());
    let [new, other] = [0, 1].map(|index| LocalRank { index, of: 2 });
    let mut stage = Stage::in_epoch_8_beside(&disk_with_the_corpus(), Some(other));
    stage.say(
        LinkId(1001),
        &Request::Holding(Holding { rank: other, lease: Lease(holding.lease.0 ^ 1), ..holding }),
    );
    stage.ask_as(TRAINER, new, 8);
    (0..10).for_each(|_| stage.order(Order::Alive));
    assert!(matches!(stage.first_answer(TRAINER), Some(Response::Slice(_))));
}

#[test]
fn after_a_wipe_a_new_rank_takes_no_slice_from_one_that_is_paused() {
    const SLOW: LinkId = LinkId(1001);
    let (_, holding) = Stage::in_epoch_7(&disk_with_the_corpus());
    let [new, slow] = [0, 1].map(|index| LocalRank { index, of: 2 });
    let mut stage = Stage::in_epoch_8_beside(&disk_with_the_corpus(), Some(slow));
    stage.ask_as(TRAINER, new, 8);
    (0..10).for_each(|_| stage.order(Order::Alive));
    stage.say(SLOW, &Request::Holding(Holding { rank: slow, ..holding.clone() }));
    stage.say(SLOW, &Request::Reopen { lease: holding.lease });
    assert!(matches!(stage.first_answer(SLOW), Some(Response::Slice(_))));
}

#[test]
fn a_worker_that_is_turned_away_dials_no_relay_in_the_name_that_it_has_lost() {
    let mut stage = Stage::start(&disk_with_the_corpus(), |_| false).unwrap();
    let serve = |stage: &mut Stage| {
        stage.welcome();
        stage.release_epoch_7(to_epoch_8());
        stage.order(Order::Relays(vec![RelayAddress { address: "r0".into(), incarnation: Incarnation(1) }]));
        stage.last_dialled(Role::Relay)
    };
    let relay = serve(&mut stage);
    stage.say(relay, &FromRelay::Probed { number: 0 });
    stage.order(Order::NameIsTaken);
    stage.worker.closed(stage.now, relay, &mut stage.out);
    (0..5).for_each(|_| stage.wait(200));
    assert_eq!(stage.last_dialled(Role::Relay), relay);
    assert_ne!(serve(&mut stage), relay);
}

#[test]
fn a_worker_tells_relays_the_last_ballot_that_listed_its_process() {
    let mut stage = Stage::start(&disk_with_the_corpus(), |_| false).unwrap();
    stage.welcome();
    for process in [1, 2] {
        Arc::make_mut(&mut stage.record.voters).insert("w0".into(), seat_of(7, Incarnation(process)));
        stage.release_epoch_7(to_epoch_8());
    }
    stage.order(Order::Relays(vec![RelayAddress { address: "r0".into(), incarnation: Incarnation(1) }]));
    let hello = stage.sent_on(stage.last_dialled(Role::Relay)).next().unwrap();
    let before_the_successors = ballot(stage.record.number.count - 1);
    assert_eq!(
        message::decode(hello),
        Ok(ToRelay::hello_worker(
            Numbering::of(stage.record.run, &spec()),
            "w0".into(),
            Some(before_the_successors)
        ))
    );
}

#[test]
fn hashes_made_while_a_file_was_cut_back_with_no_master_are_made_anew_when_one_speaks() {
    let disk = disk_with_the_corpus();
    let direct = |stage: &mut Stage| {
        stage.welcome();
        let (roster, release) = (Roster::first(Membership::numbered(2).unwrap()), (1, 7.into(), None));
        let goal = to_epoch_8().map(|goal| Goal { epoch: 7, stream: Stream::Fill, ..goal });
        let (roster, release) = (Some(roster), Some(release));
        stage.direct(roster, release, goal);
    };
    direct(&mut Stage::start(&disk, |_| false).unwrap());
    let mut stage = Stage::start_with(&disk, |_| false, |config| config.disk = DiskLimit::Bytes(3)).unwrap();
    (0..100).for_each(|_| stage.wait(200));
    assert_eq!(disk.file_len(File::Data), 3);
    (0..3).for_each(|at| disk.flip_byte(File::Data, at));
    direct(&mut stage);
    (0..10).for_each(|_| stage.order(Order::Alive));
    let report = stage.last_report();
    assert!(report.damaged_samples > 0, "{report:?}");
}

#[test]
fn only_hashes_that_are_old_when_trainers_ask_are_made_anew() {
    for (milliseconds, is_ready) in [(1000, true), (6000, false)] {
        let mut stage = Stage::start(&disk_with_the_corpus(), |_| false).unwrap();
        stage.welcome();
        stage.release_epoch_7(to_epoch_8());
        (0..milliseconds / 200).for_each(|_| stage.order(Order::Alive));
        stage.is_stuck = |task| matches!(task, Task::Check(..));
        stage.ask_for(8);
        let mut asks = stage.reports().into_iter().filter(|report| report.asking.is_some()).peekable();
        assert!(asks.peek().is_some() && asks.all(|it| it.progress.unwrap().ready.is_some() == is_ready));
    }
}

#[test]
fn an_earlier_request_that_still_waits_takes_no_slice_from_a_later_one() {
    let mut stage = Stage::start(&disk_with_the_corpus(), |_| false).unwrap();
    stage.welcome();
    stage.ask_for(3);
    let roster = Some(Roster::first(Membership::numbered(1).unwrap()));
    stage.direct(roster, None, None);
    stage.ask_on(LinkId(1001), 7);
    stage.release_epoch_7(to_epoch_8());
    assert_eq!(stage.last_report().asking, None);
}

#[test]
fn a_change_of_the_corpus_is_planned_for_with_the_next_goal_however_late_the_store_opens() {
    let spec = JobSpec { scheme: SchemeKind::Grid, grid: Some(GridSpec::new(1, 0)), ..spec() };
    let changed =
        spec.changed(&CorpusChange::Drop([SampleId(2)].into_iter().collect()), Some((1, 7))).unwrap();
    let mut stage =
        Stage::start(&disk_with_the_corpus_of(&spec), |it| matches!(it, Task::Open { .. })).unwrap();
    stage.record.payload.spec = spec.clone();
    stage.welcome();
    stage.release_epoch_7(to_epoch_8());
    stage.record.payload.spec = changed.clone();
    for (goal, expected) in [(None, spec), (to_epoch_8(), changed)] {
        stage.direct(None, None, goal);
        stage.is_stuck = |task| matches!(task, Task::Plan(_));
        stage.wait(200);
        assert!(matches!(&stage.pool.0.borrow().0[..], [Task::Plan(task)] if task.spec == expected));
        let holds_plans_back = std::mem::replace(&mut stage.is_stuck, |_| false);
        stage.wait(200);
        stage.is_stuck = holds_plans_back;
    }
}

#[test]
fn a_sample_of_an_addition_that_no_record_tells_of_does_not_pass_for_one_of_the_next() {
    let spec = JobSpec { scheme: SchemeKind::Grid, grid: Some(GridSpec::new(1, 0)), ..spec() };
    let disk = disk_with_the_corpus_of(&spec);
    let mut store = BlockingStore::open(Box::new(disk.clone()), spec.id(), "w0", 7).unwrap();
    store.put(&Label::of(SAMPLES.into(), "overruled", &[2]), &[2]).unwrap();
    let addition = CorpusChange::Add {
        name: "next".into(),
        weight: Weight::ONE,
        sizes: SizeProfile::of(1, |_| 1),
        addition: Addition {
            digest: [1; 32],
            samples: 1,
            flags: Vec::new(),
            extends: Vec::new(),
            read_as: None,
        },
        sources_before: 1,
        not_before: 0,
    };
    let mut stage = Stage::start(&disk, |_| false).unwrap();
    stage.record.payload.spec = spec.clone();
    stage.welcome();
    stage.record.payload.spec = spec.changed(&addition, None).unwrap();
    stage.release_epoch_7(to_epoch_8());
    stage.wait(1000);
    assert_eq!(stage.last_report().disk_used_bytes, u64::from(SAMPLES));
}
