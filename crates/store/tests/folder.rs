//! Which folders a worker may use, and the files in them.

mod common;

use std::{
    fs,
    os::unix::fs::{MetadataExt, symlink},
    path::Path,
};

use common::{JOB, ids, put};
use reshuffle_store::{
    BlockingStore, Disk, File, FolderDisk, OpenError, Round, Stretch, Verdict, tasks::Source,
};

fn open(dir: &Path) -> BlockingStore {
    BlockingStore::open(Box::new(FolderDisk::open(dir).unwrap()), JOB, "w0", 1).unwrap()
}

#[test]
fn a_folder_is_created_and_serves_one_worker_at_a_time() {
    let root = tempfile::tempdir().unwrap();
    let dir = root.path().join("run/w0");
    let first = FolderDisk::open(&dir).unwrap();
    assert!(first.data_path().is_absolute() && first.data_path().is_file());
    assert!(matches!(FolderDisk::open(&dir), Err(OpenError::InUse(_))));
    drop(first);
    fs::create_dir(dir.join("lost+found")).unwrap();
    ["worker.sock", "lease"].iter().for_each(|name| fs::write(dir.join(name), "").unwrap());
    FolderDisk::open(&dir).unwrap();
}

#[test]
fn somebodys_files_are_left_alone() {
    let (dir, linking_dir) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let theirs = dir.path().join("data");
    fs::write(&theirs, "thesis").unwrap();
    symlink(&theirs, linking_dir.path().join("reshuffle.data")).unwrap();
    for dir in [&dir, &linking_dir] {
        assert!(matches!(FolderDisk::open(dir.path()), Err(OpenError::ForeignFile { .. })));
        assert_eq!(fs::read_dir(dir).unwrap().count(), 1);
    }
    assert!(matches!(FolderDisk::open(&theirs), Err(OpenError::Folder { .. })));
    assert_eq!(fs::read(&theirs).unwrap(), b"thesis");
}

#[test]
fn any_file_may_go_missing() {
    for (name, kept) in
        [("reshuffle.data", vec![1]), ("reshuffle.index", vec![1]), ("reshuffle.header", vec![0, 1])]
    {
        let dir = tempfile::tempdir().unwrap();
        let mut store = open(dir.path());
        put(&mut store, 0, 100);
        store.sync().unwrap();
        drop(store);
        fs::remove_file(dir.path().join(name)).unwrap();

        let mut store = open(dir.path());
        put(&mut store, 1, 100);
        store.sync().unwrap();
        drop(store);
        assert_eq!(ids(&open(dir.path())), kept, "without {name}");
    }
}

/// A gap would pass for a hole when the file system is full, and every write to it would fail.
#[test]
fn room_set_aside_is_really_taken() {
    let root = tempfile::tempdir().unwrap();
    let disk = FolderDisk::open(root.path()).unwrap();
    disk.set_len(File::Data, 1 << 20).unwrap();
    assert!(fs::metadata(disk.data_path()).unwrap().blocks() * 512 >= 1 << 20);
}

/// How many bytes the kernel asked a device for, on behalf of `read`.
#[cfg(target_os = "linux")]
fn bytes_from_the_device(read: impl FnOnce()) -> u64 {
    let so_far = || -> u64 {
        let counters = fs::read_to_string("/proc/thread-self/io").unwrap();
        counters.lines().find_map(|line| line.strip_prefix("read_bytes: ")).unwrap().parse().unwrap()
    };
    let before = so_far();
    read();
    so_far() - before
}

/// The kernel caches a file in pieces of up to 2 MiB, so dropping a sample from the cache takes too little or
/// too much.
#[test]
#[cfg(target_os = "linux")]
fn reading_back_reaches_the_device_and_leaves_the_cache_alone() {
    const SIZE: usize = 125_000;
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut store = open(dir.path());
    for id in 0..100 {
        put(&mut store, id, SIZE);
    }
    store.sync().unwrap();
    let read_all = || drop(fs::read(dir.path().join("reshuffle.data")).unwrap());
    store.disk().drop_cached(File::Data);
    assert!(bytes_from_the_device(read_all) >= 100 * SIZE as u64, "the build folder must be on a disk");

    let samples = Vec::from_iter((0..100).step_by(5));
    let read_back = bytes_from_the_device(|| {
        let checked = store
            .begin_check(
                &Vec::from_iter(samples.iter().map(|&id: &u64| id.into())),
                Source::Device,
                Round::MAX,
            )
            .run(store.disk());
        assert!(store.finish_check(checked).iter().all(|(_, verdict)| *verdict == Verdict::Intact(())));
    });
    assert!((20 * SIZE..22 * SIZE).contains(&(read_back as usize)), "{read_back}");
    assert_eq!(bytes_from_the_device(read_all), 0);
}

#[test]
fn a_long_data_file_has_just_its_room_and_its_bytes_on_a_disk_and_on_tmpfs() {
    const MIB: usize = 1 << 20;
    let mut bytes = vec![0; 3 * MIB];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    for dir in [tempfile::tempdir().unwrap()].into_iter().chain(tempfile::tempdir_in("/dev/shm")) {
        let disk = FolderDisk::open(dir.path()).unwrap();
        // A container's /dev/shm may be tiny.
        if disk.free_bytes().is_some_and(|free| free < 1 << 30) {
            continue;
        }
        let resize = |len: usize| {
            disk.set_len(File::Data, len as u64).unwrap();
            let found = fs::metadata(disk.data_path()).unwrap();
            assert_eq!(found.len(), len as u64);
            let has_just_its_room = (len..len + MIB / 4).contains(&(found.blocks() as usize * 512));
            assert!(has_just_its_room || !dir.path().starts_with("/dev/shm"), "{found:?}");
        };
        resize(41 * MIB + 1);
        disk.write_at(File::Data, 37 * MIB as u64, &bytes).unwrap();
        resize(80 * MIB);
        resize(38 * MIB + 500_001);

        let mut memory = vec![0; 4 * MIB];
        let padding = memory.as_ptr().align_offset(4096);
        let into = &mut memory[padding..][..3 * MIB];
        assert_eq!(disk.read_from_device(36 * MIB as u64, into).unwrap(), 2 * MIB + 500_001);
        assert!(into[..MIB].iter().all(|&byte| byte == 0));
        assert!(into[MIB..2 * MIB + 500_001] == bytes[..MIB + 500_001]);
        assert_eq!(disk.read_from_device(39 * MIB as u64, into).unwrap(), 0);
    }
}

#[test]
#[cfg(target_os = "linux")]
fn both_header_files_keep_room_to_grow_on_a_full_disk() {
    let dir = tempfile::tempdir().unwrap();
    let disk = FolderDisk::open(dir.path()).unwrap();
    for length in [900, 900, 100, 100] {
        reshuffle_store::Disk::replace_header(&disk, &vec![1; length]).unwrap();
    }
    let files = std::fs::read_dir(dir.path()).unwrap().map(|entry| entry.unwrap().metadata().unwrap());
    let has_room = |file: std::fs::Metadata| std::os::unix::fs::MetadataExt::blocks(&file) * 512 > 32 << 10;
    assert_eq!(Vec::from_iter(files.filter(|file| file.len() == 100).map(has_room)), [true, true]);
}

#[test]
fn direct_writes_change_just_their_own_bytes_and_cached_pages_follow() {
    const LEN: usize = 12 << 20;
    let dir = tempfile::tempdir().unwrap();
    let disk = FolderDisk::open(dir.path()).unwrap().writing_directly_from(0);
    let (mut expected, mut found) = (vec![9; LEN], vec![0; LEN]);
    disk.write_at(File::Data, 0, &expected).unwrap();
    // Whole pages; both edges, and more requests than run at once; too short; sharing a page with that one.
    let places = [(0, 1 << 17), (200_001, 9_000_000), (9_300_000, 5000), (9_305_001, 110_000)];
    for round in 0..2 {
        let bytes = common::sample(round, LEN).1;
        let stretch = |(offset, len): (usize, usize)| {
            expected[offset..][..len].copy_from_slice(&bytes[offset..][..len]);
            Stretch { offset: offset as u64, pieces: bytes[offset..][..len].chunks(30_001).collect() }
        };
        disk.write_stretches(&places.map(stretch)).unwrap();
        disk.read_at(File::Data, 0, &mut found).unwrap();
        assert!(found == expected);
    }
    disk.sync(File::Data).unwrap();
    disk.drop_cached(File::Data);
    disk.read_at(File::Data, 0, &mut found).unwrap();
    assert!(found == expected);
}

#[test]
fn a_read_that_is_made_once_sees_unsynced_bytes_and_leaves_the_cache_as_it_was() {
    const LEN: usize = 12 << 20;
    let dir = tempfile::tempdir().unwrap();
    let (disk, mut expected) = (FolderDisk::open(dir.path()).unwrap(), common::sample(0, LEN).1);
    disk.write_at(File::Data, 0, &expected).unwrap();
    disk.sync(File::Data).unwrap();
    disk.drop_cached(File::Data);
    // The first place is cached in its middle, and the second only at its start.
    for (offset, len) in [(0, 1 << 17), (1 << 20, 4096)] {
        expected[offset..][..len].fill(7);
        disk.write_at(File::Data, offset as u64, &expected[offset..][..len]).unwrap();
    }
    let places = [(5, 100_000), ((1 << 20) + 9, 3_000_000), (LEN - 110_000, 110_000)];
    let file = fs::File::open(disk.data_path()).unwrap();
    let are_cached = || reshuffle_direct::are_cached(&file, &[3 << 20, LEN as u64 - 50_000]);
    let (mut found, were_cached) = (places.map(|(_, len)| vec![0; len]), are_cached());
    disk.read_once(places.iter().zip(&mut found).map(|(it, into)| (it.0 as u64, &mut into[..])).collect())
        .unwrap();
    assert!(places.iter().zip(&found).all(|(&(offset, len), found)| *found == expected[offset..][..len]));
    let has_direct_reads = reshuffle_direct::open(&disk.data_path(), false).unwrap().is_some();
    assert!(are_cached() == were_cached || !has_direct_reads);
    assert!(disk.read_once(vec![(LEN as u64 - 10, &mut [0; 50_000])]).is_err());
}
