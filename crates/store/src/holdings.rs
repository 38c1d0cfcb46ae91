//! Where each held sample lies, and how far it can be trusted. Keys and hashes stay on disk, so most samples
//! take about 50 bytes here.

use std::{hash::BuildHasher, num::NonZeroU32, sync::mpsc};

use hashbrown::HashTable;
use reshuffle_plan::{Label, RecordId};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::{
    record::Slot,
    space::{Extents, total_len},
};

/// Numbers the copies that one process has held, in the order in which they were placed. A sample that is
/// moved, or removed and stored again, gets a new one.
pub(crate) type CopyId = u64;

/// The caller's count of time, by which it can tell whether a sample has been hashed recently enough.
pub type Round = NonZeroU32;

/// One copy of a sample on the disk.
#[derive(Clone, Debug)]
pub(crate) struct Held {
    pub sample: RecordId,
    pub copy: CopyId,
    pub slot: Slot,
    pub extents: Extents,
    /// So that a move can size its new record without reading the old one.
    pub key_bytes: u16,
    /// It was on the disk when the store was opened, or was moved from such a copy.
    pub is_recovered: bool,
    /// When its bytes were last hashed. Absent if this process never has.
    pub verified_in: Option<Round>,
}

/// A [`Held`] with only what is asked of it most often.
#[derive(Clone, Copy)]
pub(crate) struct Summary {
    pub copy: CopyId,
    pub offset: u64,
    pub size: u64,
    pub verified_in: Option<Round>,
}

#[derive(Debug, Default)]
pub(crate) struct Holdings {
    /// In no order, and with no gaps.
    rows: Vec<Row>,
    /// The number of each sample's row. A table of the rows themselves would be half empty.
    row_numbers: HashTable<u32>,
    /// The extents of the samples that do not lie in one piece, or are too long for a row.
    split: FxHashMap<RecordId, Box<[(u64, u64)]>>,
    key_bytes: u64,
    extents: u64,
    unverified: usize,
    watchers: Vec<mpsc::Sender<RecordId>>,
}

#[derive(Clone, Copy, Debug)]
struct Row {
    sample: RecordId,
    /// From the highest bits down: the copy, the length of the key, [`IS_RECOVERED`] and [`IS_SPLIT`].
    bits: u64,
    slot: Slot,
    offset: u64,
    /// Unless it is split.
    size: u32,
    verified_in: Option<Round>,
}

const IS_SPLIT: u64 = 1;
const IS_RECOVERED: u64 = 2;
const KEY_SHIFT: u32 = 2;
const COPY_SHIFT: u32 = KEY_SHIFT + Label::MAX_KEY_BYTES.ilog2() + 1;

fn hash_of(sample: RecordId) -> u64 {
    // An id's low bits are mostly zeros, which one round of this hash would not mend.
    FxBuildHasher.hash_one(FxBuildHasher.hash_one(sample))
}

impl Holdings {
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn has_unverified(&self) -> bool {
        self.unverified > 0
    }

    pub fn mean_key_bytes(&self) -> u64 {
        self.key_bytes.checked_div(self.len() as u64).unwrap_or(0)
    }

    /// How many more pieces there are than samples.
    pub fn cuts(&self) -> u64 {
        self.extents.saturating_sub(self.len() as u64)
    }

    pub fn mean_extents(&self) -> u64 {
        self.extents.checked_div(self.len() as u64).unwrap_or(0)
    }

    /// Makes room for so many more, and gives back what is beyond that.
    pub fn expect(&mut self, more: usize) {
        self.rows.shrink_to_fit();
        self.rows.reserve_exact(more);
        if self.row_numbers.capacity() < self.rows.len() + more {
            // The table's own way to grow would take the rows in no order, and miss the cache for each.
            self.row_numbers = HashTable::new();
            self.row_numbers = HashTable::with_capacity(self.rows.len() + more);
            (0..self.rows.len()).for_each(|number| self.list_row(number));
        }
    }

    /// In ascending order.
    pub fn samples(&self) -> impl Iterator<Item = (RecordId, u64)> + use<> {
        let mut samples = Vec::from_iter(self.rows.iter().map(|row| (row.sample, self.size_of(row))));
        samples.sort_unstable_by_key(|&(sample, _)| sample);
        samples.into_iter()
    }

    /// In the order of their insertion, if none has been removed.
    pub fn iter(&self) -> impl Iterator<Item = Held> {
        self.rows.iter().map(|row| self.unpack(row))
    }

    /// In ascending order of sample.
    pub fn select(&self, test: impl Fn(&Held) -> bool) -> Vec<Held> {
        let mut selected: Vec<_> = self.iter().filter(test).collect();
        selected.sort_unstable_by_key(|held| held.sample);
        selected
    }

    /// Brings the rows into the processor's cache. In so tight a loop, many loads are under way at once.
    pub fn prefetch(&self, samples: &[RecordId]) {
        let likely =
            Vec::from_iter(samples.iter().filter_map(|&it| self.row_numbers.find(hash_of(it), |_| true)));
        let rows = likely.into_iter().map(|&number| &self.rows[number as usize]);
        std::hint::black_box(
            rows.fold(0, |all, row| all ^ row.sample.greatest_sample().0 ^ u64::from(row.size)),
        );
    }

    pub fn peek(&self, sample: RecordId) -> Option<Summary> {
        let row @ &Row { bits, offset, verified_in, .. } = &self.rows[self.row_number(sample)?];
        Some(Summary { copy: bits >> COPY_SHIFT, offset, size: self.size_of(row), verified_in })
    }

    pub fn get(&self, sample: RecordId) -> Option<Held> {
        Some(self.unpack(&self.rows[self.row_number(sample)?]))
    }

    /// Whether this very copy is still held.
    pub fn has(&self, held: &Held) -> bool {
        self.peek(held.sample).is_some_and(|found| found.copy == held.copy)
    }

    pub fn mark_verified(&mut self, sample: RecordId, round: Round) {
        let number = self.row_number(sample).expect("only held samples are verified");
        let verified_in = &mut self.rows[number].verified_in;
        self.unverified -= usize::from(verified_in.is_none());
        *verified_in = Some(round).max(*verified_in);
    }

    pub fn insert(&mut self, held: Held) {
        let Held { sample, copy, slot, extents, key_bytes, is_recovered, verified_in } = held;
        assert!(self.row_number(sample).is_none(), "sample {sample} is held twice");
        let size = u32::try_from(total_len(&extents)).ok().filter(|_| extents.len() <= 1);
        if size.is_none() {
            self.split.insert(sample, extents[..].into());
        }
        let flags = u64::from(is_recovered) * IS_RECOVERED + u64::from(size.is_none()) * IS_SPLIT;
        let bits = copy << COPY_SHIFT | u64::from(key_bytes) << KEY_SHIFT | flags;
        let offset = extents.first().map_or(0, |&(offset, _)| offset);
        self.rows.push(Row { sample, bits, slot, offset, size: size.unwrap_or(0), verified_in });
        self.list_row(self.rows.len() - 1);
        self.unverified += usize::from(verified_in.is_none());
        self.key_bytes += u64::from(key_bytes);
        self.extents += extents.len() as u64;
    }

    pub fn watch_removals(&mut self) -> mpsc::Receiver<RecordId> {
        let (watcher, removals) = mpsc::channel();
        self.watchers.push(watcher);
        removals
    }

    pub fn remove(&mut self, sample: RecordId) -> Option<Held> {
        let is_its_row = |&number: &u32| self.rows[number as usize].sample == sample;
        let (number, _) = self.row_numbers.find_entry(hash_of(sample), is_its_row).ok()?.remove();
        let row = self.rows.swap_remove(number as usize);
        if let Some(moved) = self.rows.get(number as usize) {
            let listed =
                self.row_numbers.find_mut(hash_of(moved.sample), |&it| it as usize == self.rows.len());
            *listed.expect("every row is listed") = number;
        }
        let held = self.unpack(&row);
        if row.bits & IS_SPLIT != 0 {
            self.split.remove(&sample);
        }
        self.unverified -= usize::from(held.verified_in.is_none());
        self.watchers.retain(|watcher| watcher.send(sample).is_ok());
        self.key_bytes -= u64::from(held.key_bytes);
        self.extents -= held.extents.len() as u64;
        Some(held)
    }

    fn row_number(&self, sample: RecordId) -> Option<usize> {
        let is_its_row = |&number: &u32| self.rows[number as usize].sample == sample;
        Some(*self.row_numbers.find(hash_of(sample), is_its_row)? as usize)
    }

    fn list_row(&mut self, number: usize) {
        let number = u32::try_from(number).expect("no memory holds so many rows");
        let hash = |&number: &u32| hash_of(self.rows[number as usize].sample);
        self.row_numbers.insert_unique(hash(&number), number, hash);
    }

    fn size_of(&self, row: &Row) -> u64 {
        if row.bits & IS_SPLIT == 0 { row.size.into() } else { total_len(&self.split[&row.sample]) }
    }

    fn unpack(&self, &Row { sample, bits, slot, offset, size, verified_in }: &Row) -> Held {
        let extents = match size {
            _ if bits & IS_SPLIT != 0 => self.split[&sample][..].into(),
            0 => Extents::new(),
            _ => [(offset, size.into())].into(),
        };
        let (copy, key_bytes) = (bits >> COPY_SHIFT, ((bits % (1 << COPY_SHIFT)) >> KEY_SHIFT) as u16);
        Held { sample, copy, slot, extents, key_bytes, is_recovered: bits & IS_RECOVERED != 0, verified_in }
    }
}
