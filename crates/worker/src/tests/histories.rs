//! Slices whose release the job has left behind, or has made again in another history.

use reshuffle_plan::grid::{Addition, Weight};

use super::*;

const LOADER: LinkId = LinkId(1001);

/// A job with one reader, in which these samples were dropped before any release.
fn without(dropped: &[u64]) -> JobSpec {
    let spec = JobSpec { scheme: SchemeKind::Grid, grid: Some(GridSpec::new(1, 0)), ..spec() };
    spec.changed(&CorpusChange::Drop(dropped.iter().copied().map(SampleId).collect()), None).unwrap()
}

/// That job with no drop, and with one sample added from this epoch on.
fn with_added(name: &str, digest: u8, not_before: u64) -> JobSpec {
    let (flags, extends, read_as) = Default::default();
    let addition = Addition { digest: [digest; 32], samples: 1, flags, extends, read_as };
    let (name, weight, sizes) = (name.into(), Weight::ONE, SizeProfile::of(1, |_| 1));
    let change = CorpusChange::Add { name, weight, sizes, addition, sources_before: 1, not_before };
    without(&[]).changed(&change, None).unwrap()
}

fn releasing_epoch_7_of(spec: JobSpec) -> Stage {
    let mut stage = Stage::start(&disk_with_the_corpus_of(&spec), |_| false).unwrap();
    stage.record.payload.spec = spec;
    stage.welcome();
    stage.release_epoch_7(to_epoch_8());
    stage
}

impl Stage {
    fn hand_over_epoch_7(&mut self) -> Holding {
        self.ask_for(7);
        for message in self.told_master() {
            if let ToMaster::CheckRecord { number } = message {
                self.order(Order::RecordIsLatest { number });
            }
        }
        let Some(Response::Slice(header)) = self.first_answer(TRAINER) else { panic!("no slice") };
        let rank = LocalRank { index: 0, of: 1 };
        Holding { rank, lease: header.lease, release: header.release(), has_left: false }
    }

    /// The length of the slice that the lease opens, if it opens one.
    fn reopen(&mut self, lease: Lease) -> Option<u32> {
        self.say(LOADER, &Request::Reopen { lease });
        // A lease that the worker does not know is refused once it has handed out a slice.
        self.hand_over_epoch_7();
        match self.first_answer(LOADER) {
            Some(Response::Slice(header)) => Some(header.count),
            Some(Response::Refused(Refusal::Expired)) => None,
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn a_lease_of_a_lost_history_opens_no_slice_with_other_samples() {
    let holding = releasing_epoch_7_of(without(&[0])).hand_over_epoch_7();
    for (dropped, length) in [(&[0][..], Some(3)), (&[1, 2], None)] {
        let mut restarted = releasing_epoch_7_of(without(dropped));
        restarted.say(TRAINER, &Request::Holding(holding.clone()));
        assert_eq!(restarted.reopen(holding.lease), length);
    }
}

#[test]
fn trainers_keep_their_slice_though_the_job_turns_to_a_history_with_other_drops() {
    let mut stage = releasing_epoch_7_of(without(&[0, 1]));
    let holding = stage.hand_over_epoch_7();
    stage.record.payload.spec = without(&[0]);
    stage.direct(Some(Roster::first(Membership::numbered(1).unwrap()).at_version(2)), None, to_epoch_8());
    assert_eq!(stage.reopen(holding.lease), Some(2));
}

#[test]
fn a_worker_that_learns_of_forgotten_releases_serves_no_earlier_slice() {
    let mut stage = Stage::start(&disk_with_the_corpus(), |task| matches!(task, Task::List(_))).unwrap();
    stage.welcome();
    stage.release_epoch_7(to_epoch_8());
    stage.ask_for(7);
    stage.direct(None, Some((5, 11.into(), None)), None);
    stage.is_stuck = |_| false;
    stage.wait(2000);
    assert_eq!((stage.first_answer(TRAINER), stage.last_report().asking), (None, Some(7)));
}

#[test]
fn a_worker_says_so_if_its_released_slice_exceeds_its_disk_though_the_coming_one_does_not() {
    for (disk_bytes, is_blocked) in [(3, true), (4, false)] {
        let adjust = |config: &mut WorkerConfig| config.disk = DiskLimit::Bytes(disk_bytes);
        let mut stage = Stage::start_with(&MemoryDisk::new(), |_| false, adjust).unwrap();
        stage.welcome();
        let [alone, two] = [1, 2].map(|count| Membership::numbered(count).unwrap());
        stage.direct(Some(Roster::first(two).at_version(2)), Some((1, 7.into(), Some(alone))), to_epoch_8());
        stage.ask_for(7);
        stage.wait(1000);
        assert_eq!(stage.last_report().is_blocked, is_blocked);
    }
}

#[test]
fn a_worker_greets_its_relays_again_when_its_ids_come_to_mean_other_samples() {
    let mut stage = releasing_epoch_7_of(without(&[]));
    stage.order(Order::Relays(vec![RelayAddress { address: "r0".into(), incarnation: Incarnation(1) }]));
    for digest in [1, 2] {
        stage.record.payload.spec = with_added("news", digest, 8);
        let (earlier, roster) = (stage.last_dialled(Role::Relay), stage.record.payload.roster.clone());
        stage.say(earlier, &FromRelay::Probed { number: 0 });
        stage.direct(Some(roster.at_version(u64::from(digest) + 1)), None, to_epoch_8());
        assert!(stage.out.actions.contains(&Action::Close(earlier)));
        let hello = stage.sent_on(stage.last_dialled(Role::Relay)).next().unwrap();
        let numbering = Numbering::of(stage.record.run, &stage.record.payload.spec);
        assert_eq!(message::decode(hello), Ok(ToRelay::hello_worker(numbering, "w0".into(), None)));
    }
}

/// A worker whose own record has that addition, and whose disk has its sample.
fn holding_the_added_sample_of(spec: JobSpec) -> Stage {
    let disk = releasing_epoch_7_of(spec.clone()).disk;
    let mut store = BlockingStore::open(Box::new(disk.clone()), spec.id(), "w0", 7).unwrap();
    store.put(&Label::of(SAMPLES.into(), "news/key", &[1]), &[1]).unwrap();
    store.sync().unwrap();
    let mut stage = Stage::start(&disk, |_| false).unwrap();
    (stage.record.payload.spec, stage.record.number) = (spec, ballot(5));
    stage.welcome();
    stage.release_epoch_7(to_epoch_8());
    stage
}

impl Stage {
    fn turn_to(&mut self, spec: JobSpec) {
        self.record.payload.spec = spec;
        self.direct(Some(Roster::first(Membership::numbered(1).unwrap()).at_version(2)), None, to_epoch_8());
    }
}

#[test]
fn the_same_data_under_another_name_is_another_addition() {
    for (name, is_kept) in [("news", true), ("other", false)] {
        let mut stage = holding_the_added_sample_of(with_added("news", 1, 0));
        stage.turn_to(with_added(name, 1, 0));
        let store = stage.worker.storage.cache().unwrap().store();
        assert_eq!(store.size_of(SampleId(SAMPLES.into())).is_some(), is_kept);
    }
}

#[test]
fn a_slice_ends_with_an_addition_that_it_reads() {
    for (first_epoch, goes_on) in [(7, false), (8, true)] {
        let mut stage = holding_the_added_sample_of(with_added("news", 1, first_epoch));
        let holding = stage.hand_over_epoch_7();
        stage.turn_to(with_added("news", 2, first_epoch));
        let leased = stage.worker.state.as_ref().unwrap().leased().map(|it| it.1);
        assert_eq!(leased == Some(holding.lease), goes_on);
    }
}
