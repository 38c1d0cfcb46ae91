//! *Mirrors*: plain copies of the objects that indexing has read from a store, so that senders here need not read them again.
//!
//! Nothing depends on a mirror. One that cannot be written is left out, and only senders that share a
//! corpus make one again that is lost or damaged.

use std::{
    fs,
    os::unix::fs::FileExt,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use reshuffle_folder::create_anew;
use rustix::{
    fs::{FallocateFlags, fallocate},
    io::Errno,
};

use super::{LockedFolder, contents, erasure::make_erasable};
use crate::{
    CorpusError, Format,
    file_kind::FileKind,
    formats::{Input, Ranges, read_pieces},
    source::File,
};

/// A file takes at least a block, and ext4 has one inode for so many bytes.
pub const LEAST_FILE_BYTES: u64 = 16 << 10;
/// A smaller corpus is read again in no time.
pub const LEAST_MIRRORED_BYTES: u64 = 8 << 20;

/// The room that mirrors of these objects take. `None` if they are not worth any.
pub fn room_for_mirrors(files: &[File], format: Format) -> Option<u64> {
    let in_place = || files.iter().filter(|file| !FileKind::of(&file.path, format).is_staged());
    let is_worth_it =
        in_place().map(|file| file.stamp.bytes).fold(0, u64::saturating_add) >= LEAST_MIRRORED_BYTES;
    let bytes = in_place().map(|file| file.stamp.bytes.max(LEAST_FILE_BYTES)).fold(0, u64::saturating_add);
    is_worth_it.then_some(bytes)
}

/// Reads the whole object, in large ranges.
pub fn download_mirror(input: Input, folder: &LockedFolder) -> Result<(), CorpusError> {
    mirroring(input, folder, |input| {
        let outcome =
            read_pieces(&mut Ranges::new(input, std::iter::once(0..input.size())), input.size(), |_| Ok(()));
        outcome.map_err(|error| error.about(input.source.name(&input.file.path), FileKind::Whole))
    })
}

/// Keeps what `read` reads of the input as its mirror.
pub fn mirroring<T>(
    input: Input,
    folder: &LockedFolder,
    read: impl FnOnce(Input) -> Result<T, CorpusError>,
) -> Result<T, CorpusError> {
    let (unfinished, is_whole) = (folder.unfinished_path(), AtomicBool::new(true));
    let Ok(mirror) = create_anew(&unfinished, 0o600).inspect(make_erasable) else { return read(input) };
    // The room is taken first, so that all who mirror at once see one another. Not every file system can do that.
    let reserved = fallocate(&mirror, FallocateFlags::KEEP_SIZE, 0, input.size());
    if matches!(reserved, Err(Errno::NOSPC | Errno::DQUOT)) || !folder.folder.may_keep(&mirror) {
        drop(mirror);
        _ = fs::remove_file(&unfinished);
        return read(input);
    }
    let keep =
        |offset, bytes: &[u8]| _ = is_whole.fetch_and(mirror.write_all_at(bytes, offset).is_ok(), Relaxed);
    let outcome = read(Input { on_read: Some(&keep), ..input });
    let path = folder.folder.mirror_of(input.file);
    let is_kept = outcome.is_ok()
        && is_whole.into_inner()
        && (reserved.is_ok() || folder.folder.may_keep(&mirror))
        && create_anew(&contents::path_beside(&path, input.file), 0o600).is_ok()
        && folder.put_in_place(&unfinished, &path).is_ok();
    if !is_kept {
        _ = fs::remove_file(&unfinished);
    }
    outcome
}
