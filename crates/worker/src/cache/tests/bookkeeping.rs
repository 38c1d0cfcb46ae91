//! A worker follows the real planner for many epochs on a disk that stays full, which cuts its samples up.

use reshuffle_plan::{JobSpec, Membership, RandomKey, SEGMENTS, SchemeKind};

use super::*;

const WORKERS: u32 = 8;
const SLICE_SAMPLES: u32 = 10_000;
const EPOCHS: u64 = 100;
/// Packing does not shorten it.
const KEY: [u8; 60] = [b'K'; 60];

/// Sizes from 100 bytes to 20 kB, most of them small.
fn size_of(sample: u64) -> u64 {
    (100.0 * 200f64.powf((sample as f64 / f64::from(WORKERS * SLICE_SAMPLES)).powi(2))) as u64
}

/// Trainers discard as the next slice needs their room. Returns the most that the files were over, and the repacks.
fn with_no_spare(slice_samples: u32, key: &[u8], epochs: u64) -> (u64, u32) {
    let size_of = |sample: u64| size_of(sample * u64::from(SLICE_SAMPLES) / u64::from(slice_samples));
    let bytes_of = |slice: &[u64]| slice.iter().map(|&sample| size_of(sample)).sum::<u64>();
    let mut rig =
        Rig::with_sizes(MemoryDisk::new(), SizeProfile::of((WORKERS * slice_samples).into(), size_of));
    let (mut unread, mut over_bytes, mut repacks) = (Vec::new(), 0, 0);
    let sent = std::cell::RefCell::new(Vec::new());
    let deliver = |rig: &mut Rig, sample| {
        if rig.cache.plan().wants(sample) {
            sent.borrow_mut().push(sample);
            let bytes = vec![sample as u8; size_of(sample) as usize];
            rig.accept_labelled(vec![(Label::of(SampleId(sample), key, &bytes), bytes)], 0);
            rig.settle();
        }
    };
    for epoch in 0..epochs {
        let mut slice = Vec::from_iter(0..u64::from(WORKERS * slice_samples));
        RandomKey::new(epoch, "slice").shuffle(&mut slice);
        slice.truncate(slice_samples as usize);
        let budget_bytes = bytes_of(&slice).max(bytes_of(&unread));
        let missing = slice.iter().copied().filter(|&sample| !rig.cache.plan().holds(sample));
        let missing_bytes = bytes_of(&Vec::from_iter(missing));
        rig.follow(layout(slice.iter().map(|&sample| (sample, 0))), budget_bytes, &unread);
        rig.wait(1);
        rig.peak_bytes = 0;
        for &sample in &slice {
            while !rig.cache.plan().has_room(size_of(sample))
                && let Some(read) = unread.pop()
            {
                rig.cache.discard(SampleId(read), Discard::First);
                let spent = rig.cache.policy.plan.take_newly_spent();
                rig.cache.policy.free(spent);
            }
            if rig.cache.plan().has_room(size_of(sample)) {
                deliver(&mut rig, sample);
            }
        }
        rig.cache.policy.unpin_all();
        slice.iter().for_each(|&sample| deliver(&mut rig, sample));
        rig.wait(1);
        rig.to_fetch().iter().for_each(|&sample| deliver(&mut rig, sample));
        assert!(bytes_of(&sent.take()) < missing_bytes + budget_bytes / 40, "too much was sent twice");
        assert!(
            rig.cache.is_ready()
                && lacking_spare_bytes(&rig.cache.policy).is_none()
                && rig.cache.policy.damaged_samples == 0
        );
        repacks += u32::from(epoch > 0 && !rig.cache.store().has_a_cut_in(8));
        let most_bytes = budget_bytes + 128 * u64::from(slice_samples) + (256 << 10);
        over_bytes = over_bytes.max(rig.peak_bytes.saturating_sub(most_bytes));
        unread = slice;
    }
    unread.sort_unstable();
    assert_eq!(rig.durable(), unread);
    (over_bytes, repacks)
}

#[test]
fn a_disk_with_no_spare_stays_within_its_budget_and_allowance() {
    assert_eq!(with_no_spare(SLICE_SAMPLES, &KEY, 16).0, 0);
    let (over_bytes, repacks) = with_no_spare(SLICE_SAMPLES, &KEY[..40], 24);
    assert!(
        over_bytes == 0 && (1..=3).contains(&repacks),
        "{over_bytes} bytes over, after {repacks} repacks"
    );
}

#[test]
fn keys_that_are_packed_keep_a_disk_with_no_spare_within_its_allowance_too() {
    assert_eq!(with_no_spare(SLICE_SAMPLES, &[b'k'; 60], 16).0, 0);
}

#[test]
fn one_epochs_cuts_keep_a_long_slice_with_long_keys_and_no_spare_within_its_allowance() {
    assert_eq!(with_no_spare(6 * SLICE_SAMPLES, &KEY, 3).0, 0);
}

#[test]
fn short_rows_under_a_long_path_keep_their_whole_spare() {
    const SAMPLES: u64 = 30_000;
    let path = "language=eng_Latn/snapshot=2024-10/quality=high/part-00000-8c1f2a7e-c000.jsonl";
    for path in [path, &path[25..]] {
        let mut rig = Rig::new(MemoryDisk::new(), 8 * SAMPLES, 60);
        let share = layout((0..SAMPLES).map(|sample| (sample, sample as u32 % 3)));
        rig.follow(Share { stream: Stream::Fill, ..share }, 60 * SAMPLES, &[]);
        let row = |sample| (Label::of(SampleId(sample), format!("{path}#{sample}"), &[0; 60]), vec![0; 60]);
        for first in (0..SAMPLES).step_by(1000) {
            (first..first + 1000).for_each(|sample| rig.accept_labelled(vec![row(sample)], 0));
            rig.settle();
        }
        rig.wait(1);
        assert_eq!(rig.cache.store().held_samples(), SAMPLES);
    }
}

/// With ids of three bytes and offsets of four, a key of 65 bytes makes a record of 129, which takes 136.
#[test]
fn records_that_no_repack_could_fit_into_the_allowance_call_for_a_spare() {
    const SAMPLES: u64 = 40_000;
    let lacking_with = |spare_bytes| {
        let mut rig = Rig::new(MemoryDisk::new(), 8 * SAMPLES, 200);
        rig.follow_within(slice_of(SAMPLES), Budget::SlicePlus(spare_bytes), &[]);
        for sample in (0..SAMPLES).map(SampleId) {
            rig.accept_labelled(vec![(Label::of(sample, [b'K'; 65], &[0; 200]), vec![0; 200])], 0);
        }
        rig.settle();
        lacking_spare_bytes(&rig.cache.policy)
    };
    assert_eq!(lacking_with(lacking_with(0).unwrap()), None);
}

#[test]
fn only_a_disk_whose_cuts_could_pass_the_allowance_and_the_spare_declines_an_early_start() {
    const SAMPLES: u64 = 20_000;
    let allowed_in_two_epochs = |size_of: fn(u64) -> u64, key: &[u8], spare_bytes| {
        let mut rig = Rig::with_sizes(MemoryDisk::new(), SizeProfile::of(2 * SAMPLES, size_of));
        rig.follow_within(slice_of(SAMPLES), Budget::SlicePlus(spare_bytes), &[]);
        for sample in 0..SAMPLES {
            let bytes = vec![0; size_of(sample) as usize];
            rig.accept_labelled(vec![(Label::of(SampleId(sample), key, &bytes), bytes)], 0);
        }
        rig.settle();
        let in_the_first = !rig.cache.reservation.may_need_a_repack;
        let next = layout((SAMPLES..2 * SAMPLES).map(|sample| (sample, 0)));
        rig.follow_within(next, Budget::SlicePlus(spare_bytes), &Vec::from_iter(0..SAMPLES));
        [in_the_first, !rig.cache.reservation.may_need_a_repack]
    };
    let uneven = |sample| 200 + sample / 10_000;
    assert_eq!(allowed_in_two_epochs(uneven, &KEY, 0), [true, false]);
    assert_eq!(allowed_in_two_epochs(uneven, &KEY, 16 * SAMPLES), [true, true]);
    assert_eq!(allowed_in_two_epochs(uneven, &KEY[..30], 0), [true, true]);
    assert_eq!(allowed_in_two_epochs(|_| 200, &KEY, 0), [true, true]);
}

#[test]
fn a_disk_that_discards_keep_full_stays_within_its_budget_and_allowance() {
    let sizes = SizeProfile::of((WORKERS * SLICE_SAMPLES).into(), size_of);
    let spec = JobSpec {
        seed: 0,
        scheme: SchemeKind::Ring,
        spare: 1.0,
        corpus: [0; 32],
        sizes,
        classes: Default::default(),
        grid: None,
    };
    let budget_bytes = 2 * spec.sizes.bytes() / u64::from(WORKERS);
    let most_bytes = budget_bytes + 128 * u64::from(2 * SLICE_SAMPLES) + (256 << 10);
    let mut scheme = reshuffle_plan::scheme(&spec, &Membership::numbered(WORKERS as usize).unwrap());
    let mut rig = Rig::with_sizes(MemoryDisk::new(), spec.sizes.clone());
    let (mut unread, pace) = (Vec::new(), Pace::default());

    for epoch in 0..EPOCHS {
        let stream = if epoch == 0 { Stream::Fill } else { Stream::Step };
        let share = Share::new(&mut *scheme, stream, epoch, 0, spec.sizes.samples());
        let arrivals = share.arrivals.iter().flat_map(|it| it.wants.iter().map(|&want| (it.segment, want)));
        let mut coming: Vec<_> = arrivals.collect();
        coming.sort_by_key(|&(segment, _)| segment);
        coming.extend(share.holdings.iter().map(|holding| (SEGMENTS, holding.record)));
        let mut slice: Vec<_> = share.slice().map(|sample| sample.0).collect();
        rig.follow(share, budget_bytes, &unread);

        let mut segment_limit = 0;
        for (segment, record) in coming {
            let sample = record.greatest_sample();
            // Trainers read no faster than the stream needs their room, which is the worst case.
            while segment >= segment_limit && !unread.is_empty() {
                for read in unread.split_off(unread.len().saturating_sub(20)) {
                    rig.cache.discard(SampleId(read), Discard::First);
                }
                segment_limit = rig.cache.policy.move_segment_limit(pace);
            }
            if rig.cache.plan().wants(sample) {
                let bytes = vec![0; size_of(sample.0) as usize];
                rig.accept_labelled(vec![(Label::of(sample, KEY, &bytes), bytes)], 0);
                rig.settle();
            }
        }
        rig.cache.policy.unpin_all();
        rig.cache.pipeline.sync_soon();
        rig.wait(1);
        assert!(rig.peak_bytes <= most_bytes, "{} bytes over in epoch {epoch}", rig.peak_bytes - most_bytes);
        assert_eq!(rig.cache.plan().slice_progress(), (SLICE_SAMPLES, SLICE_SAMPLES));
        RandomKey::new(epoch, "reading").shuffle(&mut slice);
        unread = slice;
    }
    let (given_up_bytes, extents) =
        (budget_bytes - rig.cache.plan().limit(), rig.cache.store().mean_extents());
    assert!(extents <= 12, "the mean sample lies in {extents} pieces");
    assert!(given_up_bytes < budget_bytes / 25, "that cost {given_up_bytes} bytes of the budget");
}
