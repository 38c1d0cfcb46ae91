//! Disks that lie: damage costs only the samples that it touches, and is never believed.

mod common;

use common::{JOB, OTHER_JOB, ids, open, put, sample};
use proptest::{prelude::*, sample::Index};
use reshuffle_plan::SampleId;
use reshuffle_store::{
    BlockingStore, File, Label, MemoryDisk, OpenError, Origin, Recovery, Round, Verdict, tasks::Source,
};

const SAMPLES: u64 = 8;
const SIZE: usize = 50;
/// Where the header has its version's digit.
const VERSION_AT: usize = "reshuffle store ".len();

fn filled() -> (MemoryDisk, BlockingStore) {
    let disk = MemoryDisk::new();
    let mut store = open(&disk);
    (0..SAMPLES).for_each(|id| put(&mut store, id, SIZE));
    store.sync().unwrap();
    (disk, store)
}

#[test]
fn any_flipped_byte_costs_exactly_one_sample_once() {
    let (disk, _) = filled();
    let intact = disk.snapshot();
    let records_len = intact.index.iter().rposition(|&byte| byte != 0).unwrap() + 1;
    for (file, len) in [(File::Data, intact.data.len()), (File::Index, records_len)] {
        for offset in 0..len as u64 {
            disk.restore(&intact);
            disk.flip_byte(file, offset);
            let expected = Recovery { origin: Origin::Own, kept: SAMPLES as usize - 1, dropped: 1 };
            let mut store = open(&disk);
            assert_eq!(store.recovery(), expected, "{file:?} at {offset}");
            store.sync().unwrap();
            assert_eq!(open(&disk).recovery(), Recovery { dropped: 0, ..expected });
        }
    }
}

#[test]
fn damage_while_running_is_noticed_and_mended_by_a_put() {
    let (disk, mut store) = filled();
    disk.flip_byte(File::Data, 3 * SIZE as u64);
    disk.flip_byte(File::Index, 20);
    assert_eq!(store.locate(0), None);
    assert_eq!(Vec::from_iter((0..SAMPLES).filter(|&id| !store.verify(id))), [0, 3]);
    [0, 3].into_iter().for_each(|id| put(&mut store, id, SIZE));
    assert!((0..SAMPLES).all(|id| store.verify(id)));
}

#[test]
fn the_page_cache_vouches_for_no_sample() {
    let (disk, mut store) = filled();
    disk.flip_byte_beneath_the_cache(3 * SIZE as u64);
    let mut check = |source| {
        let checked = store.begin_check(&[2.into(), 3.into()], source, Round::MAX).run(&disk);
        let verdicts = store.finish_check(checked).into_iter().map(|(_, verdict)| verdict);
        (Vec::from_iter(verdicts), store.verified_in(2))
    };
    assert_eq!(check(Source::PageCache), (vec![Verdict::Intact(()), Verdict::Intact(())], Some(Round::MIN)));
    assert_eq!(check(Source::Device), (vec![Verdict::Intact(()), Verdict::Damaged], Some(Round::MAX)));
}

#[test]
fn a_shrink_neither_hides_damage_nor_stops_at_it() {
    let (disk, mut store) = filled();
    let key_at = |id| disk.snapshot().index.windows(40).position(|bytes| bytes == sample(id, SIZE).0.key);
    disk.flip_byte(File::Index, key_at(7).unwrap() as u64);
    disk.flip_byte(File::Data, 6 * SIZE as u64);
    (0..5).for_each(|id| store.remove(id));
    assert_eq!(store.shrink_to(3 * SIZE as u64).unwrap(), [7, 6]);
    assert_eq!((ids(&store), store.verify(5)), (vec![5], true));
}

#[test]
fn without_a_header_the_records_say_whose_job_it_is() {
    let (disk, _) = filled();
    let intact = disk.snapshot();
    for offset in 0..intact.header.len() {
        let mut damaged = intact.clone();
        damaged.header[offset] ^= 1;
        disk.restore(&damaged);
        assert!(matches!(
            BlockingStore::open(Box::new(disk.clone()), OTHER_JOB, "w0", 2),
            Err(OpenError::OtherJob)
        ));
        assert_eq!(disk.snapshot(), damaged);
        let store = BlockingStore::open(Box::new(disk.clone()), JOB, "w0", 2).unwrap();
        assert_eq!(
            store.recovery(),
            Recovery { origin: Origin::Unknown, kept: SAMPLES as usize, dropped: 0 }
        );
        assert_eq!(store.header().identity, 2);
    }
}

#[test]
fn a_header_of_another_version_is_refused_and_nothing_is_touched() {
    let (disk, _) = filled();
    let intact = disk.snapshot();
    for digit in [b'1', b'3'] {
        let mut files = disk.snapshot();
        // Its checksum depends on the version too.
        (files.header[VERSION_AT], files.header[VERSION_AT + 2]) = (digit, !intact.header[VERSION_AT + 2]);
        disk.restore(&files);
        let Err(error) = BlockingStore::open(Box::new(disk.clone()), JOB, "w0", 2) else {
            panic!("it opens")
        };
        assert!(error.to_string().contains(&format!("format version {}", char::from(digit))), "{error}");
        assert_eq!(disk.snapshot(), files);
    }
}

#[test]
fn a_failed_sync_drops_even_what_was_written_after_it_began() {
    let (disk, mut store) = filled();
    put(&mut store, 20, SIZE);
    let sync = store.begin_sync();
    put(&mut store, 21, SIZE);
    disk.fail_syncs(true);
    assert_eq!(store.finish_sync(sync.run(&disk)).unwrap_err().lost, [20, 21]);
    assert_eq!(ids(&store), Vec::from_iter(0..SAMPLES));
}

#[test]
fn a_stale_record_loses_to_the_one_that_took_its_bytes() {
    let (disk, mut store) = filled();
    let before = disk.snapshot().index;
    // The same bytes in the same place, but a longer key puts the record after the others.
    let (mut twin, bytes) = sample(0, SIZE);
    (twin.sample, twin.key) = (SampleId(99), vec![1; 200]);
    store.remove(0);
    store.put(&twin, &bytes).unwrap();
    store.sync().unwrap();

    let mut erasure_lost = disk.snapshot();
    erasure_lost.index[..200].copy_from_slice(&before[..200]);
    disk.restore(&erasure_lost);
    let store = open(&disk);
    assert_eq!((ids(&store), store.recovery().dropped), (vec![1, 2, 3, 4, 5, 6, 7, 99], 1));
}

#[test]
fn a_full_disk_still_fills_its_holes_and_carries_on_when_there_is_room() {
    let (disk, mut store) = filled();
    disk.set_capacity(Some(disk.file_len(File::Data) + disk.bookkeeping_bytes()));
    assert!(store.grow_to(1 << 20).is_err());
    [1, 3].into_iter().for_each(|id| store.remove(id));
    let (label, bytes) = sample(20, 3 * SIZE);
    let refusal = store.put(&label, &bytes).unwrap_err().downcast::<std::io::Error>().unwrap();
    assert_eq!(refusal.kind(), std::io::ErrorKind::StorageFull);
    put(&mut store, 21, 2 * SIZE);
    store.sync().unwrap();
    disk.set_capacity(None);
    store.put(&label, &bytes).unwrap();
}

#[derive(Clone, Debug)]
enum Harm {
    Truncate(Index),
    Overwrite(Index, Vec<u8>),
    Insert(Index, Vec<u8>),
    /// A write that went to the wrong place.
    Misdirect {
        from: Index,
        to: Index,
    },
}

fn harm() -> impl Strategy<Value = Harm> {
    prop_oneof![
        any::<Index>().prop_map(Harm::Truncate),
        any::<(Index, Vec<u8>)>().prop_map(|(at, bytes)| Harm::Overwrite(at, bytes)),
        any::<(Index, Vec<u8>)>().prop_map(|(at, bytes)| Harm::Insert(at, bytes)),
        any::<(Index, Index)>().prop_map(|(from, to)| Harm::Misdirect { from, to }),
    ]
}

impl Harm {
    fn apply(self, file: &mut Vec<u8>) {
        // Most of a small index is zeros, where harm would test nothing.
        let places = file.iter().rposition(|&byte| byte != 0).unwrap_or(0) + 1;
        match self {
            Self::Truncate(at) => file.truncate(at.index(places)),
            Self::Overwrite(at, bytes) => {
                file.iter_mut().skip(at.index(places)).zip(bytes).for_each(|(old, new)| *old = new);
            }
            Self::Insert(at, bytes) => drop(file.splice(at.index(places)..at.index(places), bytes)),
            Self::Misdirect { from, to } => {
                let bytes = file.iter().skip(from.index(places)).take(256).copied().collect();
                Self::Overwrite(to, bytes).apply(file);
            }
        }
    }
}

/// The version that a header's first line names, if it does, and what follows that line.
fn split_header(header: &[u8]) -> (Option<u32>, Vec<u8>) {
    let (line, body) = header.split_at(header.iter().position(|&byte| byte == b'\n').unwrap_or(0));
    let number =
        str::from_utf8(line).ok().and_then(|line| line.strip_prefix("reshuffle store ")?.parse().ok());
    (number, body.to_vec())
}

proptest! {
    #[test]
    fn whatever_the_files_hold_only_true_samples_are_kept(harms in prop::collection::vec((0..3usize, harm()), 1..6)) {
        let (disk, _) = filled();
        let mut files = disk.snapshot();
        for (file, harm) in harms {
            harm.apply([&mut files.data, &mut files.index, &mut files.header][file]);
        }
        // Another version's number before another body is how a later version's header looks, and is refused.
        let (number, body) = split_header(&files.header);
        let (own_number, own_body) = split_header(&disk.snapshot().header);
        disk.restore(&files);
        if number.is_some() && number != own_number && body != own_body {
            let opened = BlockingStore::open(Box::new(disk.clone()), JOB, "w0", 2);
            prop_assert!(matches!(opened, Err(OpenError::UnknownVersion { .. })), "it is not refused");
            prop_assert_eq!(disk.snapshot(), files);
            return Ok(());
        }

        let mut store = open(&disk);
        for id in ids(&store) {
            let (location, (label, bytes)) = (store.locate(id).unwrap(), sample(id, SIZE));
            prop_assert_eq!((location.key, disk.read_extents(&location.extents)), (label.key, Some(bytes)));
        }
        (0..SAMPLES).for_each(|id| put(&mut store, id, SIZE));
        store.sync().unwrap();
        prop_assert_eq!(open(&disk).recovery(), Recovery { origin: Origin::Own, kept: SAMPLES as usize, dropped: 0 });
    }
}

#[test]
fn a_power_cut_at_any_point_of_a_shrink_loses_nothing() {
    // Long keys make the index big enough to be compacted too.
    let put_long = |store: &mut BlockingStore, id| {
        let (label, bytes) = sample(id, SIZE + id as usize);
        store.put(&Label { key: vec![1; 4000], ..label }, &bytes).unwrap();
    };
    let disk = MemoryDisk::new();
    let mut store = open(&disk);
    (0..60).for_each(|id| put_long(&mut store, id));
    (0..60).filter(|id| id % 5 != 4).for_each(|id| store.remove(id));
    store.sync().unwrap();
    let (before, kept) = (disk.snapshot(), ids(&store));

    for operations in 0.. {
        let mut finished = false;
        for seed in 0..8 {
            disk.restore(&before);
            let mut store = open(&disk);
            disk.die_after(operations);
            let used_bytes = store.used_bytes();
            finished = store.shrink_to(used_bytes).is_ok();
            assert!(!finished || disk.file_len(File::Index) < before.index.len() as u64 / 4);
            disk.crash(operations * 8 + seed);
            assert_eq!(ids(&open(&disk)), kept, "after {operations} operations");
        }
        if finished {
            break;
        }
    }
}

#[test]
fn a_store_grows_by_what_it_needs_first_and_leaves_the_last_room_otherwise() {
    for (needed, expected) in [(1000, 7000), (8000, 8000), (20_000, 10_000)] {
        let disk = MemoryDisk::new();
        let mut store = open(&disk);
        disk.set_capacity(Some(disk.bookkeeping_bytes() + (32 << 10) + 10_000));
        let grown = store.begin_grow(needed, 30_000, 3000).run(&disk);
        store.finish_grow(&grown);
        assert_eq!((store.capacity_bytes(), grown.refusal.is_some()), (expected, needed > expected));
    }
}

#[test]
fn a_long_sample_is_read_back_by_its_checksum_which_passes_no_damage() {
    const LONG: usize = 1_200_000;
    const MARK: &str = "a sample is read back by its checksum";
    let disk = MemoryDisk::new();
    let mut store = open(&disk);
    for (id, size) in [LONG, SIZE, LONG, 40_000, LONG, SIZE].into_iter().enumerate() {
        put(&mut store, id as u64, size);
    }
    store.sync().unwrap();
    // A restarted worker has no checksums.
    assert!(open(&disk).verify(0) && !reshuffle_marks::take().contains(MARK));
    for (id, at) in [(2, LONG - 1), (3, 0), (5, 7)] {
        disk.flip_byte_beneath_the_cache(store.extents_of(SampleId(id)).unwrap()[0].0 + at as u64);
    }
    let checked = store
        .begin_check(&[0, 1, 2, 3, 4, 5].map(|id| SampleId(id).into()), Source::Device, Round::MAX)
        .run(&disk);
    store.finish_check(checked);
    assert_eq!(ids(&store), [0, 1, 4]);
    assert!(reshuffle_marks::take().contains(MARK) || !cfg!(debug_assertions));
}
