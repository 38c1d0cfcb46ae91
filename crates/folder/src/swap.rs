//! Replacing a file whole and durably, with no need of a free block: it swaps names with a spare.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
    sync::atomic::Ordering::Relaxed,
};

use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::{
    handle::Folder,
    owner::{no_follow, refuse_intruder},
};

impl Folder {
    /// Replaces `current` with what `write_spare` leaves in `spare`, which must be durable. The old file
    /// becomes the next spare. Both paths lead into this folder.
    pub fn swap_in(
        &self,
        current: &Path,
        spare: &Path,
        write_spare: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        // Until the last swap is durable, a crash would make the spare the current one again.
        self.sync_if_due()?;
        write_spare()?;
        self.names_are_synced.store(false, Relaxed);
        // There may be no current one yet, and not every file system can exchange names.
        renameat_with(CWD, spare, CWD, current, RenameFlags::EXCHANGE)
            .or_else(|_| fs::rename(spare, current))?;
        self.sync_if_due()
    }

    /// Syncs the folder, unless that has been done since it was opened and since the last swap.
    pub fn sync_if_due(&self) -> io::Result<()> {
        if !self.names_are_synced.load(Relaxed) {
            self.sync()?;
            self.names_are_synced.store(true, Relaxed);
        }
        Ok(())
    }
}

/// Writes `bytes` over the file, without syncing. That keeps its blocks, where truncating it first would let
/// a neighbour take them.
pub fn overwrite(path: &Path, bytes: &[u8]) -> io::Result<File> {
    let file = no_follow().write(true).create(true).truncate(false).mode(0o644).open(path)?;
    // In a volume that all can write to, somebody else may have made it since the claim.
    refuse_intruder(path)?;
    #[cfg(target_os = "linux")]
    if file.metadata()?.len() == 0 {
        forbid_copy_on_write(&file);
    }
    file.write_all_at(bytes, 0)?;
    if file.metadata()?.len() > bytes.len() as u64 {
        file.set_len(bytes.len() as u64)?;
    }
    Ok(file)
}

/// btrfs otherwise needs free blocks for every write. It heeds this only for an empty file.
#[cfg(target_os = "linux")]
fn forbid_copy_on_write(file: &File) {
    use rustix::fs::{IFlags, ioctl_getflags, ioctl_setflags};
    _ = ioctl_getflags(file).and_then(|flags| ioctl_setflags(file, flags | IFlags::NOCOW));
}
