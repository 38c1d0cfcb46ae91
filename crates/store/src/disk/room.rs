//! Tells which of a machine's files draw on the same free room.

use std::{
    fs::{self, File},
    os::unix::fs::MetadataExt,
    sync::LazyLock,
};

use twox_hash::XxHash3_64;

const BTRFS: u32 = 0x9123_683e;
const OVERLAY: u32 = 0x794c_7630;

#[derive(Clone, Copy, Debug)]
pub struct FileSystem {
    /// An id that is the same for all files that are known to draw on one room.
    pub id: u64,
    /// The id that an overlay on it would have. An overlay tells nothing of the disk below but its size.
    pub id_of_overlays: u64,
}

struct Description {
    kind: u32,
    blocks: u64,
    first_word_of_id: u32,
}

pub fn file_system_of(file: &File) -> Option<FileSystem> {
    static BOOT: LazyLock<Option<Vec<u8>>> =
        LazyLock::new(|| fs::read("/proc/sys/kernel/random/boot_id").ok());
    let (boot, found) = (BOOT.as_ref()?, describe(file)?);
    let id_from = |kind: &str, name| XxHash3_64::oneshot_with_seed(name, &[boot, kind.as_bytes()].concat());
    // To take two disks for one only holds up an eviction.
    let id_of_overlays = id_from("blocks below an overlay", found.blocks);
    let id = match found.kind {
        // Each subvolume has a device of its own, and its number is mixed into the second word.
        BTRFS => id_from("btrfs", found.first_word_of_id.into()),
        OVERLAY => id_of_overlays,
        _ => id_from("device", file.metadata().ok()?.dev()),
    };
    Some(FileSystem { id, id_of_overlays })
}

#[cfg(target_os = "linux")]
fn describe(file: &File) -> Option<Description> {
    use std::{mem, os::fd::AsRawFd};

    // SAFETY: zeroes are a valid `statfs`, the call only fills it in, and its id is two words.
    let (found, [first_word_of_id, _]) = unsafe {
        let mut found: libc::statfs = mem::zeroed();
        (libc::fstatfs(file.as_raw_fd(), &mut found) == 0).then_some(())?;
        (found, mem::transmute::<libc::fsid_t, [u32; 2]>(found.f_fsid))
    };
    Some(Description { kind: found.f_type as u32, blocks: found.f_blocks, first_word_of_id })
}

#[cfg(not(target_os = "linux"))]
fn describe(_: &File) -> Option<Description> {
    None
}
