//! Reading and writing records in the index file, many to a system call.

use std::{borrow::Cow, io, ops::Range};

use crate::{
    disk::{Disk, File, read_padded},
    holdings::Held,
    record::{CELL_BYTES, IndexRecord, Slot},
};

const PAGE_BYTES: u64 = 4096;
const RUN_BYTES: u64 = 64 << 10;
/// Records that lie closer are read together, since to copy so much costs less than a system call.
const NEAR_BYTES: u64 = 2 << 10;

/// Reads records through a window on the file, so it is quickest for slots in ascending order.
pub(crate) struct Reader<'a> {
    disk: &'a dyn Disk,
    start: u64,
    window: Vec<u8>,
    /// The stretches in which the next records lie, the last first.
    ahead: Vec<Range<u64>>,
    /// The error of the last read that failed.
    pub error: Option<io::Error>,
}

impl<'a> Reader<'a> {
    pub fn new(disk: &'a dyn Disk) -> Self {
        Self { disk, start: 0, window: Vec::new(), ahead: Vec::new(), error: None }
    }

    /// For these slots, which ascend and will be read in that order.
    pub fn expecting(disk: &'a dyn Disk, slots: impl DoubleEndedIterator<Item = Slot>) -> Self {
        let mut ahead = Vec::<Range<u64>>::new();
        for slot in slots.rev() {
            match ahead.last_mut() {
                Some(next) if next.start <= slot.end() + NEAR_BYTES => next.start = slot.offset(),
                _ => ahead.push(slot.offset()..slot.end()),
            }
        }
        Self { ahead, ..Self::new(disk) }
    }

    /// Absent if the slot no longer holds this copy's record.
    pub fn record_of(&mut self, held: &Held) -> io::Result<Option<IndexRecord<Cow<'_, [u8]>>>> {
        let len = self.bytes(held.slot.offset(), held.slot.len()).len();
        if let Some(error) = self.error.take() {
            self.window.clear();
            return Err(error);
        }
        let bytes = &self.window[(held.slot.offset() - self.start) as usize..][..len];
        let record = IndexRecord::decode(bytes, held.slot).ok();
        let expected = (held.sample, &held.extents, usize::from(held.key_bytes));
        Ok(record.filter(|record| (record.sample, &record.extents, record.key.len()) == expected))
    }

    /// For reading all of this stretch, from front to back.
    pub fn of_stretch(disk: &'a dyn Disk, stretch: Range<u64>) -> Self {
        Self { ahead: vec![stretch], ..Self::new(disk) }
    }

    /// An unreadable page reads as damage, and sets [`Self::error`].
    pub fn bytes(&mut self, offset: u64, len: u64) -> &[u8] {
        if offset < self.start || offset + len > self.start + self.window.len() as u64 {
            while self.ahead.pop_if(|next| next.end <= offset).is_some() {}
            let next = self.ahead.last().filter(|next| next.start <= offset);
            let end = next.map(|next| next.end.min(offset + RUN_BYTES).max(offset + len));
            let has_read_ahead = end.is_some_and(|end| self.load(offset..end).is_ok());
            // The bad sector may lie further on, so a failure counts only if it recurs here.
            if !has_read_ahead
                && let Err(error) = self.load(offset..(offset + len).next_multiple_of(PAGE_BYTES))
            {
                self.error = Some(error);
                self.window.fill(0xff);
            }
            if let Some((next, end)) = self.ahead.last_mut().zip(end).filter(|_| !has_read_ahead) {
                next.start = end;
            }
        }
        &self.window[(offset - self.start) as usize..][..len as usize]
    }

    fn load(&mut self, bytes: Range<u64>) -> io::Result<()> {
        self.start = bytes.start;
        self.window.resize((bytes.end - bytes.start) as usize, 0);
        read_padded(self.disk, File::Index, bytes.start, &mut self.window)
    }
}

/// Zeroes some slots and then writes records, which may reuse their cells. Does not sync.
pub(crate) fn write(disk: &dyn Disk, to_erase: &[Slot], records: &[(Slot, IndexRecord)]) -> io::Result<()> {
    // Zeroing a slot whose record never reached the file would only make the file longer.
    let file_bytes = if to_erase.is_empty() { 0 } else { disk.len(File::Index)? };
    let clipped = |slot: &Slot| {
        let len = file_bytes.saturating_sub(slot.offset()).min(slot.len());
        (len >= CELL_BYTES).then(|| (Slot::at(slot.offset(), len), None))
    };
    let writes = records.iter().map(|(slot, record)| (*slot, Some(record)));
    let mut edits: Vec<Edit> = to_erase.iter().filter_map(clipped).chain(writes).collect();
    edits.sort_unstable_by_key(|&(slot, _)| slot.start);
    let mut rest = &edits[..];
    while !rest.is_empty() {
        let (run, later) = rest.split_at(run_len(rest));
        write_run(disk, run)?;
        rest = later;
    }
    Ok(())
}

/// Zeroes these (offset, length) stretches. Does not sync.
pub(crate) fn erase(disk: &dyn Disk, stretches: impl Iterator<Item = (u64, u64)>) -> io::Result<()> {
    zero(disk, File::Index, stretches)
}

pub(crate) fn zero(
    disk: &dyn Disk,
    file: File,
    stretches: impl Iterator<Item = (u64, u64)>,
) -> io::Result<()> {
    let zeros = vec![0; RUN_BYTES as usize];
    for (start, len) in stretches {
        for offset in (start..start + len).step_by(zeros.len()) {
            disk.write_at(file, offset, &zeros[..RUN_BYTES.min(start + len - offset) as usize])?;
        }
    }
    Ok(())
}

/// The record for a slot, or none to zero it.
type Edit<'a> = (Slot, Option<&'a IndexRecord>);

/// How many of the sorted edits to write as one. A run dirties no page that its edits would not, and
/// overlapping edits are never parted.
fn run_len(edits: &[Edit]) -> usize {
    let (start, mut end) = (edits[0].0.offset(), edits[0].0.end());
    let joins = |(slot, _): &&Edit| {
        let near = slot.offset() / PAGE_BYTES <= end.div_ceil(PAGE_BYTES) && end - start < RUN_BYTES;
        let joins = slot.offset() < end || near;
        end = end.max(slot.end());
        joins
    };
    edits.iter().take_while(joins).count()
}

/// The records between the edits are rewritten with the bytes they have, so a torn write cannot hurt them.
fn write_run(disk: &dyn Disk, run: &[Edit]) -> io::Result<()> {
    let start = run[0].0.offset();
    let further = |(end, has_gaps), (slot, _): &Edit| (slot.end().max(end), has_gaps || slot.offset() > end);
    let (end, has_gaps) = run.iter().fold((start, false), further);
    let mut bytes = vec![0; (end - start) as usize];
    if has_gaps && read_padded(disk, File::Index, start, &mut bytes).is_err() {
        // One by one they need no read. Erasures go first, since a record may have taken an erased one's place.
        let (erasures, records): (Vec<_>, Vec<_>) = run.iter().partition(|(_, record)| record.is_none());
        return erasures.into_iter().chain(records).try_for_each(|&edit| write_run(disk, &[edit]));
    }
    let range = |slot: &Slot| (slot.offset() - start) as usize..(slot.end() - start) as usize;
    for (slot, _) in run.iter().filter(|_| has_gaps) {
        bytes[range(slot)].fill(0);
    }
    // Records lie in the order of their placing. In so tight a loop, many are brought into the processor's cache at once.
    let records = run.iter().filter_map(|&(_, record)| record);
    std::hint::black_box(records.fold(0, |all, it| {
        all ^ it.sequence ^ u64::from(it.hash[16]) ^ (it.key.len() + it.extents.len()) as u64
    }));
    for (slot, record) in run {
        if let Some(record) = record {
            record.encode_into(&mut bytes[range(slot)], *slot);
        }
    }
    disk.write_at(File::Index, start, &bytes)
}
