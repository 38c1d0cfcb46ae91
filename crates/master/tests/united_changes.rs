//! The two sides of a split job have each dropped samples, and meet again.

mod common;

use common::{Job, change, named};
use reshuffle_plan::{
    JobSpec, SampleId, SchemeKind, SizeProfile,
    grid::{CorpusChange, GridSpec, Removal, SampleSet},
};
use reshuffle_wire::{
    control::ToMaster,
    record::{JobHolder, MeantJob},
};

/// Each side has dropped one sample in so many. A worker of the other side comes back.
fn united(samples: u64, one_in: usize) -> Job {
    let [ours, theirs] =
        [0, 1].map(|first| SampleSet::from_iter((first..samples).step_by(one_in).map(SampleId)));
    let mut job = Job::new(named(3), 1);
    job.spec = JobSpec::of_sizes(SchemeKind::Grid, 0.5, SizeProfile::of(samples, |_| 1));
    job.spec.grid = Some(GridSpec::new(4, 0));
    job.restart_master(0);
    let mut job = job.begun();
    let mut other = job.workers[2].holder.record().cloned().unwrap();
    job.route(&[1, 2], None);
    job.run_for(5);
    assert!(job.confirms(0, change(&[], &["w1", "w2"], true)));
    let meant = MeantJob::new(job.config.job.clone(), &job.spec);
    assert!(job.confirms(0, ToMaster::ChangeCorpus((meant, CorpusChange::Drop(ours)).into())));
    other.payload.spec.grid.as_mut().unwrap().removals =
        vec![Removal { after_serial: 1, from_epoch: 1, samples: theirs }];
    job.workers[2].holder = JobHolder::new(other.number, other);
    job.route(&[2], Some(0));
    job.run_for(2);
    job
}

#[test]
fn a_job_keeps_a_sound_record_though_its_sides_have_dropped_all_between_them() {
    let mut job = united(4, 2);
    assert!(job.releases(1));
    let spec = &job.workers[0].told.as_ref().unwrap().spec;
    assert_eq!((spec.is_valid(), spec.changed_samples()), (true, 4));
}

#[test]
fn a_job_stops_with_a_sound_record_if_that_has_no_room_for_the_drops_of_both_sides() {
    let mut job = united(30_000_000, 8);
    assert!(!job.releases(1));
    assert!(job.advice(0).contains("begin a new job"), "{}", job.advice(0));
    let saved = job.ledgers[0].0.borrow().saved.clone().unwrap();
    assert!(saved.holder.record().unwrap().payload.spec.is_valid());
}
