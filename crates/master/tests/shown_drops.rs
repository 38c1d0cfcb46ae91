//! A machine that has no place in a launch shows its record, and the job takes the drops that it lacks.

mod common;

use common::{Job, named};
use reshuffle_master::{MasterConfig, Sealer};
use reshuffle_plan::{
    JobSpec, SampleId, SchemeKind, SizeProfile,
    grid::{CorpusChange, GridSpec, SampleSet},
};
use reshuffle_wire::{
    control::{LaunchId, Order, ToMaster},
    patch::Patch,
    record::{JobRecord, MeantJob},
};

const LAUNCH: LaunchId = LaunchId(7);

/// A job that has dropped a sample is launched on disks that are all new. Also returns its last record before that.
fn launched_without_its_drop() -> (Job, JobRecord) {
    let mut job = Job::new(MasterConfig { sealer: Sealer::new(b"key"), ..named(2) }, 1);
    job.spec = JobSpec::of_sizes(SchemeKind::Grid, 0.5, SizeProfile::of(8, |_| 1));
    job.spec.grid = Some(GridSpec::new(4, 0));
    job.restart_master(0);
    let mut job = job.begun();
    let (meant, gone) =
        (MeantJob::new(job.config.job.clone(), &job.spec), SampleSet::from_iter([SampleId(3)]));
    assert!(job.confirms(0, ToMaster::ChangeCorpus((meant, CorpusChange::Drop(gone)).into())));
    let record = job.workers[0].holder.record().cloned().unwrap();
    job.config.launch = Some(LAUNCH);
    job.wipe(&[0, 1]);
    job.wipe_master(0);
    job.workers.iter_mut().for_each(|it| (it.info.launch, it.asking) = (Some(LAUNCH), None));
    assert!(job.leads(0) && dropped_at_a_worker(&job) == 0);
    (job, record)
}

fn dropped_at_a_worker(job: &Job) -> u64 {
    job.workers[0].holder.record().unwrap().payload.spec.changed_samples()
}

fn show(job: &mut Job, record: &JobRecord) -> Order {
    job.request(0, ToMaster::ShowDrops { launch: LAUNCH, record: Patch::between(None, record).into() });
    job.run_for(2);
    job.answer.take().unwrap()
}

#[test]
fn a_shown_drop_is_confirmed_only_once_it_is_committed() {
    let (mut job, record) = launched_without_its_drop();
    job.route(&[0, 1], None);
    for _ in 0..2 {
        assert!(matches!(show(&mut job, &record), Order::Unconfirmed(_)));
    }
    job.route(&[0, 1], Some(0));
    job.run_for(5);
    assert_eq!((show(&mut job, &record), dropped_at_a_worker(&job)), (Order::Alive, 1));
}

#[test]
fn a_master_that_restarts_welcomes_workers_without_the_drops_that_their_records_have() {
    let (mut job, record) = launched_without_its_drop();
    show(&mut job, &record);
    assert_eq!(show(&mut job, &record), Order::Alive);
    job.restart_master(0);
    job.workers[0].welcomed_with = None;
    assert!(job.leads(0));
    assert_eq!(job.workers[0].welcomed_with.as_ref().unwrap().removals(), []);
    assert_eq!(job.workers[0].told.as_ref().unwrap().spec.changed_samples(), 1);
}

#[test]
fn a_drop_that_no_master_has_sealed_is_refused() {
    let (mut job, record) = launched_without_its_drop();
    assert!(matches!(show(&mut job, &JobRecord { seal: None, ..record }), Order::Refused(_)));
    assert_eq!(dropped_at_a_worker(&job), 0);
}

#[test]
fn the_drop_of_a_job_with_another_name_is_left_out() {
    let (mut job, mut record) = launched_without_its_drop();
    record.payload.name = "theirs".parse().ok();
    let record = job.config.sealer.sealed(record);
    assert_eq!((show(&mut job, &record), dropped_at_a_worker(&job)), (Order::Alive, 0));
}
