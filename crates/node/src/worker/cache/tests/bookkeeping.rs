//! A worker follows the real planner for many epochs on a disk that stays full, which cuts its samples up.

use reshuffle_plan::{JobSpec, Membership, RandomKey, SEGMENTS, SchemeKind};

use super::*;

const WORKERS: u32 = 8;
const SLICE_SAMPLES: u32 = 10_000;
const EPOCHS: u64 = 100;
const KEY: [u8; 60] = [b'k'; 60];

/// Sizes from 100 bytes to 20 kB, most of them small.
fn size_of(sample: SampleId) -> u64 {
    (100.0 * 200f64.powf((f64::from(sample) / f64::from(WORKERS * SLICE_SAMPLES)).powi(2))) as u64
}

#[test]
fn a_disk_that_discards_keep_full_stays_within_its_budget_and_allowance() {
    let sizes = SizeProfile::of(WORKERS * SLICE_SAMPLES, size_of);
    let spec = JobSpec {
        seed: 0,
        scheme: SchemeKind::Ring,
        spare: 1.0,
        corpus: [0; 32],
        sizes,
        classes: Default::default(),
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
        coming.extend(share.holdings.iter().map(|holding| (SEGMENTS, holding.sample)));
        let mut slice: Vec<_> = share.slice().collect();
        rig.follow(share, budget_bytes, &unread);

        let mut segment_limit = 0;
        for (segment, sample) in coming {
            // Trainers read no faster than the stream needs their room, which is the worst case.
            while segment >= segment_limit && !unread.is_empty() {
                for read in unread.split_off(unread.len().saturating_sub(20)) {
                    rig.cache.discard(read, Discard::First);
                }
                segment_limit = rig.cache.move_segment_limit(pace);
            }
            if rig.cache.plan().wants(sample) {
                let bytes = vec![0; size_of(sample) as usize];
                rig.accept_labelled(vec![(Label::of(sample, KEY, &bytes), bytes)], 0);
                rig.settle();
            }
        }
        rig.cache.unpin_all();
        rig.cache.sync_soon();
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
