//! A simulated disk with declared faults. It is deterministic, and harsher than a real one: a crash
//! tears writes at any byte, and keeps later writes while losing earlier ones.

use std::{
    io,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use twox_hash::XxHash3_64;

use super::interface::{Disk, File, read_present};

/// A clone is another handle on the same disk: give one to the store and keep one to inject faults.
/// Drop the store before a crash or a restore, as its process would have died.
#[derive(Clone, Debug, Default)]
pub struct MemoryDisk(Arc<Mutex<State>>);

/// The durable contents of a [`MemoryDisk`] at one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Snapshot {
    pub data: Vec<u8>,
    pub index: Vec<u8>,
    pub header: Vec<u8>,
}

#[derive(Debug, Default)]
struct State {
    files: [Contents; 2],
    header: Vec<u8>,
    capacity_bytes: Option<u64>,
    reads_fail: bool,
    writes_fail: bool,
    writes_fail_from: Option<u64>,
    holes_from: Option<u64>,
    syncs_fail: bool,
    /// Writes and syncs left before all of them fail.
    fuse: Option<u64>,
    dice: Dice,
    has_cut_off_data: bool,
}

#[derive(Debug, Default)]
struct Contents {
    visible: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<Change>,
    peak_len: usize,
}

#[derive(Debug)]
enum Change {
    Write { offset: usize, bytes: Vec<u8> },
    SetLen(usize),
}

#[derive(Debug, Default)]
struct Dice(u64);

impl Dice {
    fn below(&mut self, bound: usize) -> usize {
        self.0 = XxHash3_64::oneshot_with_seed(self.0, b"roll");
        (self.0 % bound as u64) as usize
    }
}

impl Change {
    fn apply(&self, file: &mut Vec<u8>) {
        match self {
            Self::SetLen(len) => file.resize(*len, 0),
            Self::Write { offset, bytes } => {
                file.resize(file.len().max(offset + bytes.len()), 0);
                file[*offset..][..bytes.len()].copy_from_slice(bytes);
            }
        }
    }

    fn torn(self, dice: &mut Dice) -> Self {
        let Self::Write { offset, bytes } = self else { return self };
        let (a, b) = (dice.below(bytes.len() + 1), dice.below(bytes.len() + 1));
        Self::Write { offset: offset + a.min(b), bytes: bytes[a.min(b)..a.max(b)].to_vec() }
    }
}

impl Contents {
    fn change(&mut self, change: Change) {
        change.apply(&mut self.visible);
        self.peak_len = self.peak_len.max(self.visible.len());
        self.unsynced.push(change);
    }

    fn lose_some_unsynced(&mut self, dice: &mut Dice) {
        // One loss in five takes everything and one takes nothing, which even odds would never do.
        let quarters_kept = dice.below(5);
        for change in self.unsynced.drain(..) {
            if dice.below(4) < quarters_kept {
                change.apply(&mut self.durable);
            } else if quarters_kept > 0 && dice.below(2) == 0 {
                change.torn(dice).apply(&mut self.durable);
            }
        }
        self.visible.clone_from(&self.durable);
    }
}

impl State {
    fn burn_fuse(&mut self) -> io::Result<()> {
        if let Some(left) = &mut self.fuse {
            *left = left.checked_sub(1).ok_or_else(|| io::Error::other("simulated dead disk"))?;
        }
        Ok(())
    }

    fn room_bytes(&self) -> usize {
        let used = self.header.len() + self.files.iter().map(|file| file.visible.len()).sum::<usize>();
        self.capacity_bytes.map_or(isize::MAX as usize, |capacity| (capacity as usize).saturating_sub(used))
    }

    fn may_write(&mut self, growth_bytes: usize) -> io::Result<()> {
        if self.writes_fail {
            Err(io::Error::other("simulated write failure"))
        } else if growth_bytes > self.room_bytes() {
            Err(io::ErrorKind::StorageFull.into())
        } else {
            Ok(())
        }
    }
}

impl MemoryDisk {
    pub fn new() -> Self {
        Self::default()
    }

    /// Cuts the power: each unsynced change is kept, lost or torn, as the seed decides.
    pub fn crash(&self, seed: u64) {
        let state = &mut *self.state();
        state.dice = Dice(seed);
        state.fuse = None;
        state.files.iter_mut().for_each(|file| file.lose_some_unsynced(&mut state.dice));
    }

    /// After this many more writes and syncs the disk takes no more until [`crash`](Self::crash), which
    /// puts that crash in the middle of one of the store's calls.
    pub fn die_after(&self, operations: u64) {
        self.state().fuse = Some(operations);
    }

    /// Whether the data file has ever given back room that held anything but zeros.
    pub fn has_cut_off_data(&self) -> bool {
        self.state().has_cut_off_data
    }

    pub fn snapshot(&self) -> Snapshot {
        let state = self.state();
        let [data, index] = state.files.each_ref().map(|file| file.durable.clone());
        Snapshot { data, index, header: state.header.clone() }
    }

    /// Whether a snapshot would have the same data and index as this one.
    pub fn has_durable_files_of(&self, snapshot: &Snapshot) -> bool {
        self.state().files.each_ref().map(|file| &file.durable) == [&snapshot.data, &snapshot.index]
    }

    /// Replaces the contents. Failures and the capacity stay as they were set.
    pub fn restore(&self, snapshot: &Snapshot) {
        let mut state = self.state();
        state.header.clone_from(&snapshot.header);
        state.files = [&snapshot.data, &snapshot.index].map(|bytes| Contents {
            visible: bytes.clone(),
            durable: bytes.clone(),
            unsynced: Vec::new(),
            peak_len: bytes.len(),
        });
    }

    /// Damages the byte at `offset` modulo the file's length, if the file has any.
    pub fn flip_byte(&self, file: File, offset: u64) {
        let contents = &mut self.state().files[file as usize];
        let Some(at) = (offset as usize).checked_rem(contents.visible.len()) else { return };
        let damaged = !contents.visible[at];
        if let Some(byte) = contents.durable.get_mut(at) {
            *byte = damaged;
        }
        if contents.unsynced.is_empty() {
            contents.visible[at] = damaged;
        } else {
            // Or the writes still to be synced would mend it.
            contents.change(Change::Write { offset: at, bytes: vec![damaged] });
        }
    }

    /// Damages a synced byte of the data file on the device alone. Cached reads see it only after a crash.
    pub fn flip_byte_beneath_the_cache(&self, offset: u64) {
        let byte = &mut self.state().files[File::Data as usize].durable[offset as usize];
        *byte = !*byte;
    }

    /// While set, the store's reads of its data and index fail.
    pub fn fail_reads(&self, fail: bool) {
        self.state().reads_fail = fail;
    }

    /// The whole file as a reader sees it, whatever faults the disk has.
    pub fn visible(&self, file: File) -> Vec<u8> {
        self.state().files[file as usize].visible.clone()
    }

    /// While set, each write fails after doing part of its work.
    pub fn fail_writes(&self, fail: bool) {
        self.state().writes_fail = fail;
    }

    /// While set, each write that begins at or past this offset fails, and does nothing.
    pub fn fail_writes_from(&self, offset: Option<u64>) {
        self.state().writes_fail_from = offset;
    }

    /// While set, whole sectors of zeros past this offset of the data file are holes, and there is no room to fill them.
    pub fn have_holes_from(&self, offset: Option<u64>) {
        self.state().holes_from = offset;
    }

    /// While set, each sync that has work to do fails and loses some of it for good.
    pub fn fail_syncs(&self, fail: bool) {
        self.state().syncs_fail = fail;
    }

    /// Writes that would take all files together beyond this fail with `StorageFull`.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.state().capacity_bytes = bytes;
    }

    /// Reads the data file as a trainer would. Absent if an extent reaches beyond its end.
    pub fn read_extents(&self, extents: &[(u64, u64)]) -> Option<Vec<u8>> {
        let state = self.state();
        let data = &state.files[File::Data as usize].visible;
        let piece = |&(offset, len): &(u64, u64)| data.get(offset as usize..)?.get(..len as usize);
        Some(extents.iter().map(piece).collect::<Option<Vec<_>>>()?.concat())
    }

    pub fn file_len(&self, file: File) -> u64 {
        self.state().files[file as usize].visible.len() as u64
    }

    /// The file's greatest length since the last call or restore.
    pub fn take_peak_len(&self, file: File) -> u64 {
        let contents = &mut self.state().files[file as usize];
        std::mem::replace(&mut contents.peak_len, contents.visible.len()) as u64
    }

    /// All but the data file.
    pub fn bookkeeping_bytes(&self) -> u64 {
        let state = self.state();
        (state.header.len() + state.files[File::Index as usize].visible.len()) as u64
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Disk for MemoryDisk {
    fn len(&self, file: File) -> io::Result<u64> {
        Ok(self.file_len(file))
    }

    fn read_at(&self, file: File, offset: u64, into: &mut [u8]) -> io::Result<()> {
        let state = self.state();
        if state.reads_fail {
            return Err(io::Error::other("simulated read failure"));
        }
        let rest = state.files[file as usize].visible.get(offset as usize..).unwrap_or_default();
        into.copy_from_slice(rest.get(..into.len()).ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn read_from_device(&self, offset: u64, into: &mut [u8]) -> io::Result<usize> {
        let len = read_present(self, File::Data, offset, into)?;
        // As on Linux, what is not yet synced is written out first.
        let data = &self.state().files[File::Data as usize];
        if let (true, Some(durable)) = (data.unsynced.is_empty(), data.durable.get(offset as usize..)) {
            let len = len.min(durable.len());
            into[..len].copy_from_slice(&durable[..len]);
        }
        Ok(len)
    }

    fn write_at(&self, file: File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.state();
        state.burn_fuse()?;
        if state.writes_fail_from.is_some_and(|first| offset >= first) {
            return Err(io::Error::other("simulated write failure"));
        }
        if file == File::Data && state.holes_from.is_some_and(|first| offset >= first) {
            let old = state.files[file as usize].visible.get(offset as usize..).unwrap_or_default();
            if old[..bytes.len().min(old.len())].chunks(512).any(|sector| sector == [0; 512]) {
                return Err(io::ErrorKind::StorageFull.into());
            }
        }
        let (offset, len) = (offset as usize, state.files[file as usize].visible.len());
        let outcome = state.may_write(offset.saturating_add(bytes.len()).saturating_sub(len));
        let fits = bytes.len().min(len.saturating_add(state.room_bytes()).saturating_sub(offset));
        let written = if state.writes_fail { state.dice.below(fits + 1) } else { fits };
        if written > 0 {
            state.files[file as usize].change(Change::Write { offset, bytes: bytes[..written].to_vec() });
        }
        outcome
    }

    fn set_len(&self, file: File, len: u64) -> io::Result<()> {
        let mut state = self.state();
        state.burn_fuse()?;
        let growth_bytes = (len as usize).saturating_sub(state.files[file as usize].visible.len());
        state.may_write(growth_bytes)?;
        state.has_cut_off_data |= file == File::Data
            && state.files[file as usize].durable.iter().skip(len as usize).any(|&byte| byte != 0);
        state.files[file as usize].change(Change::SetLen(len as usize));
        Ok(())
    }

    fn sync(&self, file: File) -> io::Result<()> {
        let state = &mut *self.state();
        state.burn_fuse()?;
        let contents = &mut state.files[file as usize];
        if state.syncs_fail && !contents.unsynced.is_empty() {
            contents.lose_some_unsynced(&mut state.dice);
            return Err(io::Error::other("simulated sync failure"));
        }
        contents.unsynced.drain(..).for_each(|change| change.apply(&mut contents.durable));
        Ok(())
    }

    fn free_bytes(&self) -> Option<u64> {
        Some(self.state().room_bytes() as u64)
    }

    fn read_header(&self, limit: usize) -> io::Result<Vec<u8>> {
        Ok(self.state().header.iter().copied().take(limit).collect())
    }

    fn replace_header(&self, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.state();
        state.burn_fuse()?;
        state.may_write(bytes.len())?;
        // A sync can fail before or after the rename.
        if !state.syncs_fail || state.dice.below(2) == 0 {
            state.header = bytes.to_vec();
        }
        if state.syncs_fail { Err(io::Error::other("simulated sync failure")) } else { Ok(()) }
    }
}
