//! Between peers, a slice of short samples is laid out in tiles, so that trainers and peers read it in long runs.

use std::collections::BTreeMap;

use reshuffle_plan::{Departure, Leg, SchemeKind};

use super::*;

const WORKERS: u32 = 4;
const SIZE: usize = 200;

#[test]
fn a_tile_has_one_band_of_positions_and_the_samples_of_consecutive_callers() {
    for (scheme, workers) in [(SchemeKind::Uncoded, 4), (SchemeKind::Lookahead, 31)] {
        let members = Membership::numbered(workers).unwrap();
        let spec = JobSpec::of_sizes(scheme, 1.0, SizeProfile::of(3000 * workers as u64, |_| 4000));
        let mut layout = reshuffle_plan::layout(&spec, &members);
        // We are the first member, so the last one is our first caller.
        let slice = layout.slice(0, 0);
        let owners = Vec::from_iter((1..=7).map(|epoch| layout.keepers(epoch, Leg::END, &slice)));
        // As far as so many epochs tell: the last in which we have it, before two in a row in which we do not.
        let stay_of = |position: usize, epochs: usize| {
            let ours = (1..=epochs).filter(|epoch| owners[epoch - 1][position] == Some(0));
            ours.fold(0, |stay, epoch| if epoch <= stay + 2 { epoch } else { stay })
        };
        let in_doubt = |epochs| (0..slice.len()).filter(|&it| stay_of(it, epochs) + 2 > epochs).count();
        let epochs = (1..7).find(|&it| in_doubt(it) <= slice.len() / 256).unwrap_or(7);
        let tile = |(position, &sample): (usize, &SampleId)| {
            let turn = workers - owners[0][position].unwrap() as usize;
            let column = match stay_of(position, epochs) {
                0 if workers == 4 => turn,
                0 => turn.div_ceil(2),
                stay => 16 * stay,
            };
            (sample, Departure::tile_at(column, position * 16 / slice.len()))
        };
        let expected = BTreeMap::from_iter(slice.iter().enumerate().map(tile));
        let share = plan_for(&spec, &members, (0.into(), Stream::Owners), Vec::new()).share.unwrap();
        assert!(share.tiles.into_iter().eq(expected), "under {scheme}");
    }
}

#[test]
fn a_plan_is_the_same_whether_or_not_its_slice_was_foreseen() {
    let members = Membership::numbered(WORKERS as usize).unwrap();
    let spec = JobSpec::of_sizes(SchemeKind::Lookahead, 1.0, SizeProfile::of(12_000, |_| 4000));
    // Only the first of these is the slice that was foreseen.
    for (epoch, later_members) in [(1, &members), (2, &members), (1, &Membership::numbered(3).unwrap())] {
        let first = plan_for(&spec, &members, (0.into(), Stream::Owners), Vec::new());
        let [with, without] = [first.foresee.map(|task| task.run()), None].map(|foreseen| {
            let task = task_for(&spec, later_members, (epoch.into(), Stream::Owners), Vec::new());
            let is_foreseen = foreseen.is_some();
            let plan = PlanTask { foreseen, ..task }.run().plan;
            (is_foreseen, plan.coming.unwrap().plan.samples, plan.share.unwrap().tiles)
        });
        assert!(with == (true, without.1, without.2), "epoch {epoch}");
    }
}

#[test]
fn long_samples_a_small_slice_and_a_small_spare_get_no_tiles() {
    for (spare, samples, size) in [(1.0, 12_000, 9000), (1.0, 4000, 4000), (0.5, 12_000, 4000)] {
        let spec = JobSpec::of_sizes(SchemeKind::Uncoded, spare, SizeProfile::of(samples, |_| size));
        let members = Membership::numbered(WORKERS as usize).unwrap();
        let share = plan_for(&spec, &members, (0.into(), Stream::Owners), Vec::new()).share.unwrap();
        assert_eq!(share.tiles, []);
    }
}

#[test]
fn samples_that_arrive_mixed_lie_side_by_side_with_those_of_their_tile() {
    const SAMPLES: u64 = 4000;
    let tile = |sample: u64| Departure::tile_at(sample as usize % 4, 0);
    let runs_with = |tiles| {
        let mut rig = Rig::wanting(Share { tiles, ..slice_of(SAMPLES) }, 2 * SAMPLES, SIZE);
        (0..SAMPLES).for_each(|sample| rig.accept(&[sample], 0));
        rig.settle();
        let mut samples = Vec::from_iter(0..SAMPLES);
        samples.sort_by_key(|&sample| rig.cache.store().offset_of(sample.into()).unwrap());
        samples.chunk_by(|&a, &b| tile(a) == tile(b)).count()
    };
    assert!(runs_with(Vec::new()) > 3000);
    assert!(runs_with((0..SAMPLES).map(|sample| (SampleId(sample), tile(sample))).collect()) <= 32);
}
