//! The bytes of dropped samples leave the disk.

use bytes::Bytes;
use reshuffle_plan::{Checkpoint, SchemeKind, grid::CorpusChange};
use reshuffle_store::{Disk, Verified};

use super::*;

const SAMPLES: u64 = 8;
const SIZE: usize = 100;

/// A job that has dropped this sample after the release with that serial, if there had been one.
fn without(sample: u64, after_serial: Option<u64>) -> JobSpec {
    let sizes = SizeProfile::of(SAMPLES, |_| SIZE as u64);
    let spec = JobSpec::of_sizes(SchemeKind::Grid, 2.0, sizes).with_readers(2);
    let change = CorpusChange::Drop([SampleId(sample)].into_iter().collect());
    spec.changed(&change, after_serial.map(|serial| (serial, 0))).unwrap()
}

impl Rig {
    /// As while a master has set no goal.
    fn keep_all_under(&mut self, spec: &JobSpec, readable_serial: Option<u64>) {
        self.cache.policy.follow_the_corpus(spec, readable_serial);
        self.follow(Share::keeping(self.cache.plan().held()), u64::MAX, &[]);
        self.settle();
    }

    fn has_bytes(&self, bytes: &[u8]) -> bool {
        self.disk.snapshot().data.windows(bytes.len()).any(|window| window == bytes)
    }

    fn has_bytes_of(&self, id: u64) -> bool {
        self.has_bytes(&sample(id, SIZE).1)
    }
}

#[test]
fn a_sample_stays_only_while_trainers_may_read_a_release_that_was_made_with_it() {
    for (after_serial, readable_serial, stays) in
        [(None, None, false), (Some(1), Some(1), true), (Some(1), Some(2), false)]
    {
        let mut rig = Rig::new(disk_with(0..4, SIZE), SAMPLES, SIZE);
        rig.keep_all_under(&without(1, after_serial), readable_serial);
        assert_eq!([0, 1].map(|id| rig.has_bytes_of(id)), [true, stays]);
    }
}

#[test]
fn a_drop_that_has_overruled_another_erases_copies_that_were_freed_earlier() {
    let mut rig = Rig::new(disk_with(0..4, SIZE), SAMPLES, SIZE);
    rig.keep_all_under(&without(0, Some(1)), Some(2));
    rig.follow(layout([(2, 0), (3, 0)]), u64::MAX, &[]);
    rig.settle();
    assert!(rig.has_bytes_of(1));
    rig.keep_all_under(&without(1, Some(1)), Some(2));
    assert!(!rig.has_bytes_of(1));
}

#[test]
fn an_xor_that_was_kept_for_want_of_a_goal_is_erased_with_the_first_layout() {
    const XOR: [u8; SIZE] = [0x5a; SIZE];
    let disk = disk_with(0..4, SIZE);
    let mut store = BlockingStore::open(Box::new(disk.clone()), JOB, "w0", 1).unwrap();
    let record = RecordId::of([0, 5].map(SampleId)).unwrap();
    store.remove(RecordId::from(1));
    store.put_verified(Verified::xor(record, Bytes::from_static(&XOR))).unwrap();
    store.sync().unwrap();

    let (mut rig, spec) = (Rig::new(disk, SAMPLES, SIZE), without(0, Some(1)));
    rig.keep_all_under(&spec, Some(2));
    assert!(rig.has_bytes(&XOR) && !rig.has_bytes_of(0));
    rig.cache.policy.follow_the_corpus(&spec, Some(2));
    rig.cache.policy.erase_xors_of_dropped_samples();
    rig.follow(layout([(2, 0), (3, 0)]), u64::MAX, &[]);
    rig.settle();
    assert!(!rig.has_bytes(&XOR));
}

#[test]
fn the_rest_of_an_epoch_keeps_no_xor_of_a_dropped_sample_and_nearly_all_others() {
    let members = Membership::numbered(8).unwrap();
    let spec =
        JobSpec::of_sizes(SchemeKind::Grid, 2.0, SizeProfile::of(8000, |_| SIZE as u64)).with_readers(8);
    let mut held = Vec::new();
    for epoch in 0..8 {
        let goal = (epoch.into(), if epoch == 0 { Stream::Fill } else { Stream::Step });
        held = plan_for(&spec, &members, goal, held)
            .share
            .unwrap()
            .holdings
            .iter()
            .map(|it| it.record)
            .collect();
    }
    let xors = Vec::from_iter(held.iter().copied().filter(|it| it.is_xor()));
    let dropped = xors[0].greatest_sample();
    let spec = spec.changed(&CorpusChange::Drop([dropped].into_iter().collect()), None).unwrap();
    let rest = Portion { epoch: 7, checkpoint: Checkpoint::at_step(1) };
    let useful = plan_for(&spec, &members, (rest, Stream::Rest), held).useful_xors.unwrap();
    assert!(!useful.contains(&xors[0]));
    let kept = xors.iter().filter(|it| useful.contains(it)).count();
    assert!(kept > 100 && kept + 8 > xors.len(), "{kept} of {}", xors.len());
}

#[test]
fn the_room_that_a_shrink_gives_back_keeps_no_sample_that_may_be_dropped() {
    let mut rig = Rig::new(disk_with(0..SAMPLES, 1 << 20), SAMPLES, 1 << 20);
    rig.cache.policy.follow_the_corpus(&without(7, Some(1)), Some(1));
    rig.follow(slice_of(2), 4 << 20, &[]);
    rig.wait(2);
    assert!(rig.disk.file_len(File::Data) <= 4 << 20);
    assert!(!rig.disk.has_cut_off_data());
}

#[test]
fn a_shrink_gives_back_no_room_that_it_could_not_overwrite() {
    let mut rig = Rig::new(disk_with(0..SAMPLES, 1 << 20), SAMPLES, 1 << 20);
    rig.cache.policy.follow_the_corpus(&without(7, Some(1)), Some(1));
    rig.disk.fail_writes_from(Some(4 << 20));
    rig.follow(slice_of(2), 4 << 20, &[]);
    rig.wait(2);
    rig.disk.fail_writes_from(None);
    rig.wait(60);
    assert!(rig.disk.file_len(File::Data) <= 4 << 20);
    assert!(!rig.disk.has_cut_off_data());
}

#[test]
fn a_shrink_on_a_full_disk_overwrites_what_lies_behind_a_hole() {
    let mut rig = Rig::new(disk_with(0..SAMPLES, 1 << 20), SAMPLES, 1 << 20);
    rig.cache.policy.follow_the_corpus(&without(7, Some(1)), Some(1));
    rig.disk.write_at(File::Data, 5 << 20, &[0; 4096]).unwrap();
    rig.disk.have_holes_from(Some(4 << 20));
    rig.follow(slice_of(2), 4 << 20, &[]);
    rig.wait(60);
    assert!(rig.disk.file_len(File::Data) <= 4 << 20);
    assert!(!rig.disk.has_cut_off_data());
}
