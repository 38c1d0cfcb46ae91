//! Between peers, a long slice of short samples is laid out by its next owners, so that each is served by few reads.

use std::collections::BTreeMap;

use reshuffle_plan::SchemeKind;

use super::*;

const WORKERS: u32 = 4;
const SIZE: usize = 200;

#[test]
fn a_plan_names_the_worker_that_has_each_sample_in_the_next_epoch() {
    let members = Membership::numbered(WORKERS as usize).unwrap();
    let of = |scheme| JobSpec::of_sizes(scheme, 1.0, SizeProfile::of(410_000, |_| SIZE as u64));
    for spec in [of(SchemeKind::Uncoded), of(SchemeKind::Lookahead)] {
        let mut layout = reshuffle_plan::layout(&spec, &members);
        let owned_by = |worker| layout.slice(1, worker).into_iter().map(move |it| (it, worker as u16));
        let owners = BTreeMap::from_iter((0..WORKERS).flat_map(owned_by));
        let share = plan_for(&spec, &members, (0.into(), Stream::Owners), Vec::new()).share.unwrap();
        let expected = BTreeMap::from_iter(share.slice().map(|sample| (sample, owners[&sample])));
        assert!(share.tiles.into_iter().eq(expected), "under {}", spec.scheme);
    }
}

#[test]
fn samples_that_arrive_mixed_lie_side_by_side_with_those_of_their_next_owner() {
    const SAMPLES: u64 = 4000;
    let owner = |sample: u64| (sample % u64::from(WORKERS)) as u16;
    let runs_with = |tiles| {
        let mut rig = Rig::wanting(Share { tiles, ..slice_of(SAMPLES) }, 2 * SAMPLES, SIZE);
        (0..SAMPLES).for_each(|sample| rig.accept(&[sample], 0));
        rig.settle();
        let mut samples = Vec::from_iter(0..SAMPLES);
        samples.sort_by_key(|&sample| rig.cache.store().offset_of(sample.into()).unwrap());
        samples.chunk_by(|&a, &b| owner(a) == owner(b)).count()
    };
    assert!(runs_with(Vec::new()) > 3000);
    assert!(runs_with((0..SAMPLES).map(|sample| (SampleId(sample), owner(sample))).collect()) <= 32);
}
