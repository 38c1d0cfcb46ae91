//! Writing samples, and making them durable.

use std::{io, ops::Range};

use bytes::Bytes;

use crate::{
    data,
    disk::{DEVICE_BLOCK_BYTES, Disk, File, Stretch},
    holdings::CopyId,
    index_file,
    record::{IndexRecord, Slot},
    space::Extents,
};

pub(crate) static ZEROS: [u8; DEVICE_BLOCK_BYTES as usize] = [0; _];

/// Writes a batch of samples and their records.
#[derive(Debug, Default)]
pub struct WriteTask {
    /// In the order in which they were placed, since a later one may have taken an earlier one's room.
    pub(crate) chunks: Vec<Chunk>,
    /// Unused room from the end of a run's samples to the end of that page, in ascending order. A write that ends there
    /// goes on with zeros, or else the kernel would first read the page.
    pub(crate) padding: Vec<Range<u64>>,
    pub(crate) records: Vec<(Slot, IndexRecord)>,
    pub(crate) to_erase: Vec<Slot>,
    /// Stretches of the data file, as offset and length.
    pub(crate) to_zero: Vec<(u64, u64)>,
    /// The stretches of the data file that are worth writing out once the chunks are in the page cache.
    pub(crate) writeback: Vec<Range<u64>>,
    pub(crate) extend_index_to: Option<u64>,
}

/// A sample's bytes from `offset` on.
#[derive(Debug)]
pub(crate) struct Chunk {
    pub extents: Extents,
    pub offset: u64,
    pub bytes: Bytes,
}

impl Chunk {
    fn pieces(&self) -> impl Iterator<Item = (u64, &[u8])> {
        data::pieces(&self.extents, self.offset, self.bytes.len()).map(|(at, range)| (at, &self.bytes[range]))
    }
}

#[derive(Debug)]
pub struct Written {
    pub(crate) outcome: io::Result<()>,
    pub(crate) records: Vec<(Slot, IndexRecord)>,
    pub(crate) to_erase: Vec<Slot>,
    /// Looked up only after a failure.
    pub(crate) index_bytes: u64,
}

impl WriteTask {
    pub fn run(self, disk: &dyn Disk) -> Written {
        let outcome = self.write(disk);
        let index_bytes = if outcome.is_ok() { 0 } else { disk.len(File::Index).unwrap_or(0) };
        Written { outcome, records: self.records, to_erase: self.to_erase, index_bytes }
    }

    /// Pieces that lie end to end are written together.
    fn write_data(&self, disk: &dyn Disk) -> io::Result<()> {
        let as_placed = || self.chunks.iter().flat_map(Chunk::pieces);
        let end_of = |&(offset, bytes): &(u64, &[u8])| offset + bytes.len() as u64;
        let mut pieces = Vec::from_iter(as_placed());
        pieces.sort_by_key(|&(offset, _)| offset);
        if pieces.windows(2).any(|pair| end_of(&pair[0]) > pair[1].0) {
            return as_placed().try_for_each(|(offset, bytes)| disk.write_at(File::Data, offset, bytes));
        }
        let mut stretches = Stretch::of_sorted(&pieces);
        for stretch in &mut stretches {
            let end = stretch.end();
            if let Ok(at) = self.padding.binary_search_by_key(&end, |padding| padding.start) {
                stretch.pieces.push(&ZEROS[..(self.padding[at].end - end) as usize]);
            }
        }
        disk.write_stretches(&stretches)
    }

    fn write(&self, disk: &dyn Disk) -> io::Result<()> {
        if !self.to_zero.is_empty() {
            index_file::zero(disk, File::Data, self.to_zero.iter().copied())?;
            disk.sync(File::Data)?;
        }
        self.write_data(disk)?;
        for stretch in &self.writeback {
            disk.start_writeback(File::Data, stretch.clone());
        }
        if let Some(bytes) = self.extend_index_to {
            // If the records themselves do not fit, their write says so.
            _ = disk.set_len(File::Index, bytes);
        }
        // Records come last, or a worker that is merely killed would leave some without their bytes.
        index_file::write(disk, &self.to_erase, &self.records)
    }
}

/// Makes durable all that had been written when it was handed out.
#[derive(Debug)]
pub struct SyncTask {
    pub(crate) covers_before: CopyId,
}

#[derive(Debug)]
pub struct Synced {
    pub(crate) covers_before: CopyId,
    pub(crate) outcome: io::Result<()>,
}

impl SyncTask {
    pub fn run(self, disk: &dyn Disk) -> Synced {
        Synced { covers_before: self.covers_before, outcome: disk.sync_all() }
    }
}
