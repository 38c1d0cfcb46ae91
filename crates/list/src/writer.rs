//! The worker's side of a list.

use std::{
    fmt,
    fs::File,
    io,
    os::{
        fd::{AsFd, AsRawFd, BorrowedFd},
        unix::fs::FileExt,
    },
    ptr,
    sync::{
        Mutex, PoisonError,
        atomic::{
            AtomicU64,
            Ordering::{Acquire, Relaxed, Release},
        },
    },
};

use memmap2::{MmapOptions, MmapRaw};
use rustix::fs::{self, FallocateFlags, MemfdFlags, Mode, SealFlags};

use crate::{
    entry::{ListEntry, Records},
    pointer::{self, POINTER_BYTES, Pointer},
};

/// Any thread may append records, but only one may set pointers.
pub struct List {
    len: usize,
    /// Where the next record goes.
    end: AtomicU64,
    memory: Memory,
}

enum Memory {
    Shared { file: File, read_only: File, table: MmapRaw },
    Private { file: Mutex<Vec<u8>>, table: Box<[AtomicU64]> },
}

impl List {
    /// A list of so many positions, with no records, that other processes can map.
    pub fn shared(len: usize) -> io::Result<Self> {
        let file =
            File::from(fs::memfd_create("reshuffle-list", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
        let table_bytes = len.max(1) * POINTER_BYTES;
        // A page that is taken only when it is first touched would make a lack of memory a signal, not an error.
        rustix::io::retry_on_intr(|| fs::fallocate(&file, FallocateFlags::empty(), 0, table_bytes as u64))?;
        fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::SEAL)?;
        // Otherwise another user's trainer could open its descriptor anew, for writing.
        fs::fchmod(&file, Mode::RUSR)?;
        let read_only = File::open(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
        let table = MmapOptions::new().len(table_bytes).map_raw(&file)?;
        Ok(Self::new(len, Memory::Shared { file, read_only, table }))
    }

    /// A list on the heap, for a worker that is simulated or cannot make a shared one.
    pub fn private(len: usize) -> Self {
        let table = (0..len).map(|_| AtomicU64::new(0)).collect();
        Self::new(len, Memory::Private { file: Mutex::default(), table })
    }

    fn new(len: usize, memory: Memory) -> Self {
        Self { len, end: AtomicU64::new((len * POINTER_BYTES) as u64), memory }
    }

    /// What a trainer maps. Absent for a private list.
    pub fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        if let Memory::Shared { read_only, .. } = &self.memory { Some(read_only.as_fd()) } else { None }
    }

    /// Writes a record for each entry, which no reader sees before [`Self::publish`].
    pub fn append<'a>(&self, entries: impl IntoIterator<Item = ListEntry<'a>>) -> io::Result<Vec<Pointer>> {
        let mut records = Records::default();
        entries.into_iter().for_each(|entry| records.push(&entry));
        self.append_records(&records)
    }

    /// As [`Self::append`].
    pub fn append_records(&self, Records { bytes, places }: &Records) -> io::Result<Vec<Pointer>> {
        let start = self.end.fetch_add(bytes.len() as u64, Relaxed);
        let pointers = places.iter().map(|&(offset, len)| Pointer::to(start + offset, len));
        let pointers = Option::from_iter(pointers).ok_or(io::ErrorKind::FileTooLarge)?;
        match &self.memory {
            Memory::Shared { file, .. } => file.write_all_at(bytes, start)?,
            Memory::Private { file, .. } => {
                let (file, start) =
                    (&mut *file.lock().unwrap_or_else(PoisonError::into_inner), start as usize);
                file.resize(file.len().max(start + bytes.len()), 0);
                file[start..][..bytes.len()].copy_from_slice(bytes);
            }
        }
        Ok(pointers)
    }

    /// Gives the position this record. Its sample is not readable yet.
    #[inline]
    pub fn publish(&self, position: usize, pointer: Pointer) {
        self.table()[position].store(pointer.0, Release);
    }

    #[inline]
    pub fn set_readable(&self, position: usize, is_readable: bool) {
        self.publish(position, self.pointer(position).with_readable(is_readable));
    }

    /// Shows `see` what a trainer would find at the position.
    pub fn with_entry<T>(&self, position: usize, see: impl FnOnce(ListEntry) -> T) -> Option<T> {
        let pointer = self.pointer(position);
        let range = pointer.record()?;
        let mut record = vec![0; range.len()];
        match &self.memory {
            Memory::Shared { file, .. } => file.read_exact_at(&mut record, range.start as u64).ok()?,
            Memory::Private { file, .. } => record.copy_from_slice(&file.lock().ok()?[range]),
        }
        ListEntry::decode(&record, pointer.is_readable()).map(see)
    }

    #[inline]
    fn pointer(&self, position: usize) -> Pointer {
        Pointer(self.table()[position].load(Acquire))
    }

    #[inline]
    fn table(&self) -> &[AtomicU64] {
        match &self.memory {
            Memory::Shared { table, .. } => pointer::table(table, self.len),
            Memory::Private { table, .. } => table,
        }
    }
}

/// A list is equal only to itself.
impl PartialEq for List {
    fn eq(&self, other: &Self) -> bool {
        ptr::eq(self, other)
    }
}

impl Eq for List {}

impl fmt::Debug for List {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "List of {}", self.len)
    }
}
