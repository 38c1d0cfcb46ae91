//! Tells which of a machine's files draw on the same free room.

use std::{fs::File, os::unix::fs::MetadataExt};

/// A kind of name, and the name. The device will do, except where each part of a file system has its own.
pub fn name_of(file: &File) -> Option<(&'static str, u64)> {
    #[cfg(target_os = "linux")]
    if let Some(name) = name_of_the_whole(file) {
        return Some(name);
    }
    Some(("device", file.metadata().ok()?.dev()))
}

#[cfg(target_os = "linux")]
fn name_of_the_whole(file: &File) -> Option<(&'static str, u64)> {
    use std::{mem, os::fd::AsRawFd};

    const BTRFS: u32 = 0x9123_683e;
    const OVERLAY: u32 = 0x794c_7630;

    // SAFETY: zeroes are a valid `statfs`, the call only fills it in, and its id is two words.
    let (found, [first_word, _]) = unsafe {
        let mut found: libc::statfs = mem::zeroed();
        (libc::fstatfs(file.as_raw_fd(), &mut found) == 0).then_some(())?;
        (found, mem::transmute::<libc::fsid_t, [u32; 2]>(found.f_fsid))
    };
    match found.f_type as u32 {
        // The subvolume's number is mixed into the second word.
        BTRFS => Some(("btrfs", first_word.into())),
        // It tells nothing else of the disk below. To take two disks for one only holds up an eviction.
        OVERLAY => Some(("blocks below an overlay", found.f_blocks)),
        _ => None,
    }
}
