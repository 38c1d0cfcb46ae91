//! Replacing a file whole and durably, with no need of a free block: two files take turns under its name.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::Path,
    sync::atomic::Ordering::Relaxed,
};

use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::Folder;

impl Folder {
    /// Both paths lead into this folder. `write_spare` must leave the spare durable; it then becomes `current`.
    pub fn take_turns(
        &self,
        current: &Path,
        spare: &Path,
        write_spare: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        // Until the last exchange is durable, a crash would make the spare the current one again.
        self.sync_if_due()?;
        write_spare()?;
        self.names_are_synced.store(false, Relaxed);
        // There may be no current one yet, and not every file system can exchange names.
        renameat_with(CWD, spare, CWD, current, RenameFlags::EXCHANGE)
            .or_else(|_| fs::rename(spare, current))?;
        self.sync_if_due()
    }

    /// A [sync](Self::sync) is due once after the folder is opened, and once after each exchange.
    pub fn sync_if_due(&self) -> io::Result<()> {
        if !self.names_are_synced.load(Relaxed) {
            self.sync()?;
            self.names_are_synced.store(true, Relaxed);
        }
        Ok(())
    }
}

/// Keeps the file's blocks, where truncating it first would let a neighbour take them. It is not yet durable.
pub fn overwrite(path: &Path, bytes: &[u8]) -> io::Result<File> {
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all_at(bytes, 0)?;
    if file.metadata()?.len() > bytes.len() as u64 {
        file.set_len(bytes.len() as u64)?;
    }
    Ok(file)
}
