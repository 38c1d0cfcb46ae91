//! Which folders a worker may use.

mod common;

use std::{
    fs,
    os::unix::fs::{MetadataExt, symlink},
    path::Path,
};

use common::{JOB, ids, put};
use reshuffle_store::{BlockingStore, Disk, File, FolderDisk, OpenError};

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
