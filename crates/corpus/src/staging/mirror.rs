//! *Mirrors*: plain copies of a store's objects, so that senders need not read them again.
//!
//! Indexing keeps what it reads as mirrors, and a sender downloads those that it misses. Nothing depends on a mirror: one
//! that does not fit or cannot be written is left out, and any may be deleted at any time.

use std::{
    fs,
    io::{self, ErrorKind},
    iter::once,
    ops::Range,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{
        Arc, Mutex,
        atomic::{
            AtomicBool,
            Ordering::{Relaxed, SeqCst},
        },
    },
};

use reshuffle_folder::create_anew;
use rustix::{
    fs::{FallocateFlags, fallocate},
    io::Errno,
};

use super::{
    LockedFolder, contents,
    erasure::make_erasable,
    room::SMALL_FILE_BYTES,
    shortage::{Attempt, Reservation},
};
use crate::{
    CorpusError, Format,
    file_kind::FileKind,
    formats::{Input, Ranges},
    source::File,
};

/// A file takes at least a block, and ext4 has one inode for so many bytes.
pub const LEAST_FILE_BYTES: u64 = 16 << 10;
/// A smaller corpus is read again in no time.
pub const LEAST_MIRRORED_BYTES: u64 = 8 << 20;

const PIECE_BYTES: u64 = 1 << 20;

static RESERVING: Mutex<()> = Mutex::new(());

/// The room that mirrors of these objects take. `None` if they are not worth any.
pub fn room_for_mirrors(files: &[File], format: Format) -> Option<u64> {
    let in_place = || files.iter().filter(|file| !FileKind::of(&file.path, format).is_staged());
    let is_worth_it =
        in_place().map(|file| file.stamp.bytes).fold(0, u64::saturating_add) >= LEAST_MIRRORED_BYTES;
    let bytes = in_place().map(|file| file.stamp.bytes.max(LEAST_FILE_BYTES)).fold(0, u64::saturating_add);
    is_worth_it.then_some(bytes)
}

/// Reads the whole object or a stripe of it, in large ranges. It reads nothing unless the mirror has room.
pub fn download_mirror(input: Input, bytes: Range<u64>, folder: &LockedFolder) -> Result<(), CorpusError> {
    let name = || input.source.name(&input.file.path);
    let unwritten = |cause| folder.write_error(&name(), cause);
    let draft = Draft::begin(input.file, bytes.clone(), folder).map_err(unwritten)?;
    let mut reader = Ranges::new(input, once(bytes.clone()));
    for offset in bytes.clone().step_by(PIECE_BYTES as usize) {
        let piece = reader.read(offset..bytes.end.min(offset + PIECE_BYTES));
        draft.write(offset, &piece.map_err(|it| it.about(name(), FileKind::Whole))?).map_err(unwritten)?;
    }
    draft.finish().map_err(unwritten)
}

/// Keeps what `read` reads of the input as its mirror, if that has room.
pub fn mirroring<T>(
    input: Input,
    folder: &LockedFolder,
    read: impl FnOnce(Input) -> Result<T, CorpusError>,
) -> Result<T, CorpusError> {
    mirroring_as(input.file, input, folder, read, |_| true)
}

/// Likewise, as the mirror of the file that a manifest has under another stamp, if the input proves to be the same.
pub fn mirroring_as<T>(
    indexed: &File,
    input: Input,
    folder: &LockedFolder,
    read: impl FnOnce(Input) -> Result<T, CorpusError>,
    is_the_same: impl FnOnce(&T) -> bool,
) -> Result<T, CorpusError> {
    let Ok(draft) = Draft::begin(indexed, 0..indexed.stamp.bytes, folder) else { return read(input) };
    let is_whole = AtomicBool::new(true);
    let keep = |offset, bytes: &[u8]| {
        is_whole.fetch_and(is_whole.load(Relaxed) && draft.write(offset, bytes).is_ok(), Relaxed);
    };
    let outcome = read(Input { on_read: Some(&keep), ..input })?;
    if is_whole.into_inner() && is_the_same(&outcome) {
        _ = draft.finish();
    }
    Ok(outcome)
}

/// A mirror that is being written. It is deleted unless it is finished.
pub struct Draft<'a> {
    open: Arc<Reservation>,
    path: PathBuf,
    original: &'a File,
    bytes: Range<u64>,
    folder: &'a LockedFolder<'a>,
    is_reserved: bool,
}

impl<'a> Draft<'a> {
    /// For these `bytes` of the original.
    pub fn begin(original: &'a File, bytes: Range<u64>, folder: &'a LockedFolder) -> io::Result<Self> {
        minding_the_quota(folder, || {
            let length = bytes.end - bytes.start;
            // Threads take turns at large files, or each could refuse its mirror for the others' sake.
            let _turn = (length >= SMALL_FILE_BYTES).then(|| RESERVING.lock().unwrap());
            check_room(folder, length.max(1))?;
            let path = folder.unfinished_path();
            let file = create_anew(&path, 0o600).inspect(make_erasable)?;
            // The room is taken first, so that all who mirror at once see one another. Not every file system can do that.
            let reserved = fallocate(&file, FallocateFlags::KEEP_SIZE, bytes.start, length);
            let open = Reservation::new(folder.folder.root(), file);
            let draft = Self { open, path, original, bytes, folder, is_reserved: reserved.is_ok() };
            match reserved {
                Err(error @ (Errno::NOSPC | Errno::DQUOT)) => Err(error.into()),
                _ => check_room(folder, 0).map(|()| draft),
            }
        })
    }

    /// `offset` is that in the original.
    pub fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if self.open.is_given_up.load(SeqCst) {
            return Err(no_room());
        }
        minding_the_quota(self.folder, || self.open.file.write_all_at(bytes, offset))
    }

    pub fn finish(&self) -> io::Result<()> {
        if self.open.is_given_up.swap(true, SeqCst) {
            return Err(no_room());
        }
        if !self.is_reserved {
            check_room(self.folder, 0)?;
        }
        let path = self.folder.folder.stripe_of(self.original, &self.bytes);
        minding_the_quota(self.folder, || create_anew(&contents::path_beside(&path, self.original), 0o600))?;
        self.folder.put_in_place(&self.path, &path)
    }
}

/// If mirrors prove to have used up a quota, they give a part of it back.
fn minding_the_quota<T>(folder: &LockedFolder, write: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    let attempt = Attempt::begin();
    write().inspect_err(|cause| {
        if cause.kind() == ErrorKind::QuotaExceeded {
            attempt.make_room(folder.folder.root(), cause, 0);
        }
    })
}

impl Drop for Draft<'_> {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.path);
    }
}

fn check_room(folder: &LockedFolder, bytes: u64) -> io::Result<()> {
    folder.folder.has_room_for_mirrors(bytes).then_some(()).ok_or_else(no_room)
}

fn no_room() -> io::Error {
    io::Error::new(ErrorKind::StorageFull, "mirrors have used up their part of the disk")
}
