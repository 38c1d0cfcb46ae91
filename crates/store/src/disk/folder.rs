//! A real disk: one folder, locked for as long as its worker lives.

use std::{
    fs::{self, DirEntry},
    io::{self, Read},
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{
        Mutex, OnceLock, PoisonError,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use reshuffle_direct::aio;
use reshuffle_folder::{ClaimError, Folder, Parents, no_follow, overwrite};
use reshuffle_plan::SHORT_SAMPLE_BYTES;

use super::{
    bad_sectors::BadSectors,
    btrfs,
    cold_reads::ColdReads,
    direct::{self, DirectWrites},
    hints, huge_pages,
    interface::{DEVICE_BLOCK_BYTES, Disk, File, Stretch, read_present},
    room, vectored,
};
use crate::error::OpenError;

// The prefix keeps somebody's own `data` or `index` from passing for ours.
const DATA: &str = "reshuffle.data";
const INDEX: &str = "reshuffle.index";
const HEADER: &str = "reshuffle.header";
const NEXT_HEADER: &str = "reshuffle.header.next";
const OWN_FILES: [&str; 4] = [DATA, INDEX, HEADER, NEXT_HEADER];

/// What lies between short samples that are so close is read ahead with them. It is mostly the next callers'.
const NEAR_SHORT_BYTES: u64 = 32 << 10;
const ZEROS_BYTES: u64 = 1 << 20;
/// So that the record can grow on a full disk, as by a drop. Twice this is part of a worker's 256 KiB for bookkeeping.
const HEADER_HEADROOM_BYTES: u64 = 32 << 10;

#[derive(Debug)]
pub struct FolderDisk {
    dir: PathBuf,
    files: [OpenFile; 2],
    /// The data file again, for reads and writes that go past the page cache, if the file system has those.
    direct_data: Option<fs::File>,
    /// As [`reshuffle_direct::page_bytes`].
    page_bytes: u64,
    /// From this length of the data file on, its writes go past the page cache too.
    direct_from_bytes: u64,
    /// Made when it is first wanted.
    direct_writes: OnceLock<Option<DirectWrites>>,
    cold_reads: ColdReads,
    locked_dir: Folder,
    /// Held while the header is replaced, since that changes names in the folder.
    replacing_header: Mutex<()>,
    /// The folders above ours, which the first good sync covers too.
    parents: Parents,
    names_are_durable: AtomicBool,
    bad_sectors: BadSectors,
    is_on_tmpfs: bool,
    is_on_btrfs: bool,
}

#[derive(Debug)]
struct OpenFile {
    handle: fs::File,
    /// Set after each change, so a sync that finds it clear may skip the flush of the device.
    is_dirty: AtomicBool,
}

impl OpenFile {
    fn open(path: &Path) -> io::Result<Self> {
        let handle = no_follow().read(true).write(true).create(true).truncate(false).open(path)?;
        hints::forbid_copy_on_write(&handle);
        // A worker that was killed may have left unsynced writes in the page cache.
        Ok(Self { handle, is_dirty: AtomicBool::new(true) })
    }

    fn change(&self, change: impl FnOnce(&fs::File) -> io::Result<()>) -> io::Result<()> {
        let outcome = change(&self.handle);
        self.is_dirty.store(true, SeqCst);
        outcome
    }

    fn sync(&self) -> io::Result<()> {
        if !self.is_dirty.swap(false, SeqCst) {
            return Ok(());
        }
        self.handle.sync_data().inspect_err(|_| self.is_dirty.store(true, SeqCst))
    }
}

impl FolderDisk {
    /// The names of the two files that the worker itself keeps beside the store.
    pub const SOCKET: &str = "worker.sock";
    pub const LEASE: &str = "lease";

    /// Creates the folder if need be. Refuses, touching nothing, one that is in use or is not a worker's.
    /// Writes and syncs nothing, so that a disk which fails those can still be opened and waited for.
    pub fn open(dir: &Path) -> Result<Self, OpenError> {
        let unusable = |source| OpenError::Folder { dir: dir.to_owned(), source };
        let (locked_dir, parents) =
            Folder::claim_unsynced(dir, is_a_workers).map_err(|error| match error {
                ClaimError::InUse => OpenError::InUse(dir.into()),
                ClaimError::Foreign(entry) => OpenError::ForeignFile { dir: dir.into(), entry: entry.into() },
                ClaimError::NoLocks(problem) => OpenError::NoLocks { dir: dir.into(), problem },
                ClaimError::Unusable(source) => unusable(source),
            })?;
        let dir = dir.canonicalize().map_err(unusable)?;
        // Otherwise the room that a file has reserved would be of no use for writing over it.
        hints::forbid_copy_on_write(&fs::File::open(&dir).map_err(unusable)?);
        let open = |name| OpenFile::open(&dir.join(name)).map_err(unusable);
        let files = [open(DATA)?, open(INDEX)?];
        let direct_data = reshuffle_direct::open(&dir.join(DATA), true).map_err(unusable)?;
        let (replacing_header, names_are_durable, bad_sectors) = Default::default();
        Ok(Self {
            is_on_tmpfs: huge_pages::is_on_tmpfs(&files[File::Data as usize].handle),
            is_on_btrfs: hints::forbids_copy_on_write(&files[File::Data as usize].handle),
            page_bytes: reshuffle_direct::page_bytes(&files[File::Data as usize].handle).map_err(unusable)?,
            dir,
            files,
            direct_data,
            direct_from_bytes: u64::MAX,
            direct_writes: OnceLock::new(),
            cold_reads: ColdReads::default(),
            locked_dir,
            replacing_header,
            parents,
            names_are_durable,
            bad_sectors,
        })
    }

    /// Writes past the page cache while the data file has at least this length, if the file system allows.
    pub fn writing_directly_from(self, bytes: u64) -> Self {
        Self { direct_from_bytes: bytes, ..self }
    }

    /// Returns whether it has. After any failure all is written the usual way, which tells of the error if that lasts.
    fn write_whole_pages_directly(&self, stretches: &[Stretch]) -> bool {
        let has_pages = |stretch| direct::whole_pages(stretch, self.page_bytes).is_some();
        let is_wanted = |_: &_| stretches.iter().any(has_pages) && self.direct_page_bytes().is_some();
        let Some(file) = self.direct_data.as_ref().filter(is_wanted) else { return false };
        let writes = self.direct_writes.get_or_init(|| {
            // The kernel's read-ahead caches in large folios. One that had a page of a direct write, and was changed during
            // that write by another thread's cached one, could not be dropped.
            hints::read_no_further(self.handle(File::Data));
            file.try_clone().ok().map(|file| DirectWrites::new(file, self.page_bytes))
        });
        writes
            .as_ref()
            .is_some_and(|it| self.files[File::Data as usize].change(|_| it.write(stretches)).is_ok())
    }

    fn write_cached(&self, Stretch { offset, pieces }: &Stretch) -> io::Result<()> {
        match self.files[File::Data as usize].change(|handle| vectored::write_at(handle, *offset, pieces)) {
            Err(error) if error.raw_os_error() == Some(libc::EIO) => {
                self.write_at(File::Data, *offset, &pieces.concat())
            }
            outcome => outcome,
        }
    }

    /// Makes the folder itself durable, and the names of the data file and the index.
    fn sync_names(&self) -> io::Result<()> {
        if !self.names_are_durable.load(SeqCst) {
            self.parents.sync()?;
            self.locked_dir.sync()?;
            self.names_are_durable.store(true, SeqCst);
        }
        Ok(())
    }

    fn handle(&self, file: File) -> &fs::File {
        &self.files[file as usize].handle
    }

    /// Returns whether the file system can set room aside.
    fn allocate(&self, file: &fs::File, bytes: Range<u64>) -> io::Result<bool> {
        if !self.is_on_btrfs {
            return hints::allocate(file, bytes);
        }
        btrfs::extents(bytes).try_fold(true, |can, extent| Ok(can && hints::allocate(file, extent)?))
    }

    fn reserve(&self, file: &fs::File, bytes: Range<u64>) -> io::Result<()> {
        if self.allocate(file, bytes.clone())? { Ok(()) } else { write_zeros(file, bytes) }
    }

    fn reserve_headroom(&self, header: &fs::File, len: u64) {
        if !self.is_on_btrfs {
            return hints::allocate_ahead(header, 0..len + HEADER_HEADROOM_BYTES);
        }
        // An extent for each block, so that what a shorter record cuts off can be reserved again.
        for start in (len..len + HEADER_HEADROOM_BYTES).step_by(DEVICE_BLOCK_BYTES as usize) {
            hints::allocate_ahead(header, start..start + DEVICE_BLOCK_BYTES);
        }
    }

    /// The header in a folder whose worker may be running. It may be torn, which its checksum shows.
    pub fn peek_at_header(dir: &Path) -> io::Result<Vec<u8>> {
        fs::read(dir.join(HEADER))
    }

    pub fn index_path(&self) -> PathBuf {
        self.dir.join(INDEX)
    }

    /// The absolute path of the file that trainers read.
    pub fn data_path(&self) -> PathBuf {
        self.dir.join(DATA)
    }
}

impl Disk for FolderDisk {
    fn len(&self, file: File) -> io::Result<u64> {
        Ok(self.handle(file).metadata()?.len())
    }

    fn read_at(&self, file: File, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.handle(file).read_exact_at(into, offset)
    }

    fn read_once(&self, pieces: Vec<(u64, &mut [u8])>) -> io::Result<()> {
        let (data, mut cached) = (self.handle(File::Data), pieces);
        if !self.is_on_tmpfs {
            let mut cold = ColdReads::take_uncached(data, &mut cached);
            if !self.direct_data.as_ref().is_some_and(|direct| self.cold_reads.read(direct, &mut cold)) {
                self.read_ahead(
                    File::Data,
                    &mut cold.iter().map(|(offset, into)| (*offset, into.len() as u64)),
                );
                cached.append(&mut cold);
            }
        }
        cached.into_iter().try_for_each(|(offset, into)| data.read_exact_at(into, offset))
    }

    fn read_from_device(&self, offset: u64, into: &mut [u8]) -> io::Result<usize> {
        let may_hold_up_writes = !self.is_on_tmpfs && self.files[File::Data as usize].is_dirty.load(SeqCst);
        let read = if may_hold_up_writes { aio::read_at } else { FileExt::read_at };
        match self.direct_data.as_ref().map(|direct| read(direct, into, offset)) {
            Some(Ok(len)) if len == into.len() => return Ok(len),
            // Only the file's end excuses a short read.
            Some(Ok(len)) if offset + len as u64 >= self.len(File::Data)? => return Ok(len),
            Some(Err(error)) if error.kind() != io::ErrorKind::InvalidInput => return Err(error),
            _ => {}
        }
        // The file system has no direct reads, or none of this shape. This way costs the neighbours their cache.
        hints::drop_cached(self.handle(File::Data), offset..offset + into.len() as u64);
        read_present(self, File::Data, offset, into)
    }

    fn write_at(&self, file: File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.files[file as usize]
            .change(|handle| self.bad_sectors.write(handle, self.page_bytes, offset, bytes))
    }

    fn write_stretches(&self, stretches: &[Stretch]) -> io::Result<()> {
        if !self.write_whole_pages_directly(stretches) {
            return stretches.iter().try_for_each(|stretch| self.write_cached(stretch));
        }
        // The rest waits until now, since the kernel could not drop a cached page that was changed during a direct write.
        stretches.iter().try_for_each(|stretch| match direct::whole_pages(stretch, self.page_bytes) {
            Some(pages) => [stretch.offset..pages.start, pages.end..stretch.end()]
                .into_iter()
                .try_for_each(|edge| self.write_cached(&stretch.part(edge))),
            None => self.write_cached(stretch),
        })
    }

    fn direct_page_bytes(&self) -> Option<u64> {
        let is_long = || self.len(File::Data).is_ok_and(|len| len >= self.direct_from_bytes);
        (self.direct_data.is_some() && !self.is_on_tmpfs && is_long()).then_some(self.page_bytes)
    }

    fn set_len(&self, file: File, len: u64) -> io::Result<()> {
        let old_len = self.len(file)?;
        self.files[file as usize].change(|handle| {
            let has_huge_pages = file == File::Data && self.is_on_tmpfs;
            if len > old_len {
                if has_huge_pages {
                    huge_pages::grow(handle, old_len..len);
                }
                self.reserve(handle, old_len..len).inspect_err(|_| _ = handle.set_len(old_len))?;
            }
            handle.set_len(len)?;
            if len < old_len && has_huge_pages {
                huge_pages::trim(handle, len);
            }
            if len < old_len && self.is_on_btrfs {
                btrfs::commit_if_nearly_full(handle);
            }
            if file == File::Data && handle.metadata().is_ok_and(|it| it.blocks() * 512 < len) {
                // Some was given up. If it is gone, the writes that need it say so.
                _ = self.allocate(handle, 0..len);
            }
            Ok(())
        })
    }

    fn sync(&self, file: File) -> io::Result<()> {
        self.files[file as usize].sync()?;
        self.sync_names()
    }

    fn give_up(&self, bytes: Range<u64>) {
        hints::punch_hole(self.handle(File::Data), bytes);
    }

    fn start_writeback(&self, file: File, bytes: Range<u64>) {
        hints::start_writeback(self.handle(file), bytes);
    }

    fn read_ahead(&self, file: File, stretches: &mut dyn Iterator<Item = (u64, u64)>) {
        if self.is_on_tmpfs {
            return;
        }
        // A worker that serves says what it will read, and the kernel's guesses would push that out of the cache.
        hints::read_no_further(self.handle(file));
        let mut stretches = Vec::from_iter(stretches);
        stretches.sort_unstable();
        let near = |len| if len <= SHORT_SAMPLE_BYTES { NEAR_SHORT_BYTES } else { DEVICE_BLOCK_BYTES };
        let groups = stretches.chunk_by(|&(offset, len), &(next, _)| next <= offset + len + near(len));
        for group in groups {
            let (last, len) = group[group.len() - 1];
            hints::read_ahead(self.handle(file), group[0].0..last + len);
        }
    }

    fn is_memory(&self) -> bool {
        self.is_on_tmpfs
    }

    fn drop_cached(&self, file: File) {
        hints::drop_cached(self.handle(file), 0..self.len(file).unwrap_or(0));
    }

    fn file_system(&self) -> Option<room::FileSystem> {
        room::file_system_of(self.handle(File::Data))
    }

    fn free_bytes(&self) -> Option<u64> {
        hints::free_bytes(self.handle(File::Data))
    }

    fn read_header(&self, limit: usize) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        match fs::File::open(self.dir.join(HEADER)) {
            Ok(file) => file.take(limit as u64).read_to_end(&mut bytes).map(|_| bytes),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(bytes),
            Err(error) => Err(error),
        }
    }

    /// btrfs keeps a file of less than a block among its metadata, and needs a free block for each write to that.
    fn header_unit_bytes(&self) -> usize {
        if self.is_on_btrfs { DEVICE_BLOCK_BYTES as usize } else { 1 }
    }

    /// Two files take turns, so that a worker can save its record even on a disk with no block free.
    fn replace_header(&self, bytes: &[u8]) -> io::Result<()> {
        let _guard = self.replacing_header.lock().unwrap_or_else(PoisonError::into_inner);
        self.sync_names()?;
        let (next, header) = (self.dir.join(NEXT_HEADER), self.dir.join(HEADER));
        let write_spare = || match overwrite(&next, bytes) {
            // It may lie on a bad sector, and holds nothing of use.
            Err(error) if error.raw_os_error() == Some(libc::EIO) && fs::remove_file(&next).is_ok() => {
                overwrite(&next, bytes)
            }
            written => written,
        };
        self.locked_dir.swap_in(&header, &next, || {
            let spare = write_spare()?;
            self.reserve_headroom(&spare, bytes.len() as u64);
            spare.sync_data()
        })
    }
}

/// Takes room the slow way. A gap would take none, and others could have it before the samples come.
fn write_zeros(file: &fs::File, bytes: Range<u64>) -> io::Result<()> {
    let zeros = vec![0; (bytes.end - bytes.start).min(ZEROS_BYTES) as usize];
    let write =
        |offset: u64| file.write_all_at(&zeros[..(bytes.end - offset).min(ZEROS_BYTES) as usize], offset);
    bytes.clone().step_by(ZEROS_BYTES as usize).try_for_each(write)
}

fn is_a_workers(entry: &DirEntry) -> bool {
    let among = |names: &[&str]| names.iter().any(|known| entry.file_name() == *known);
    // A link under one of our names would lead our writes into somebody's file.
    let is_file = entry.file_type().is_ok_and(|kind| kind.is_file());
    among(&[FolderDisk::SOCKET]) || (is_file && (among(&OWN_FILES) || among(&[FolderDisk::LEASE])))
}
