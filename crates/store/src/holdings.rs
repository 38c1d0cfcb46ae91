//! Where each held sample lies, and how far it can be trusted. Keys and hashes stay on disk, so most samples
//! take about 40 bytes here.

use std::{hash::BuildHasher, num::NonZeroU32, sync::mpsc};

use hashbrown::{HashTable, hash_table::Entry};
use reshuffle_plan::{RecordId, sort_long_by_key};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::{
    key_packing::Saving,
    record::{CELL_BYTES, Slot},
    space::{Extents, total_len},
    store::PREFETCHED,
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
    pub saving: Saving,
    /// The sample was on the disk when the store was opened, or was moved from such a copy.
    pub is_recovered: bool,
    /// When its bytes were last hashed. Absent if this process never has.
    pub verified_in: Option<Round>,
    /// Where its row was when it was looked up. Rows seldom move, so that mostly spares a search.
    pub row_hint: u32,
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
    /// For the samples whose rows have no room for their shapes.
    irregular: FxHashMap<RecordId, Shape>,
    key_bytes: u64,
    stored_key_bytes: u64,
    /// How many keys there are of each stored length, modulo a cell's.
    keys_by_remainder: [u64; CELL_BYTES as usize],
    extents: u64,
    unverified: usize,
    latest_removed: CopyId,
    watchers: Vec<mpsc::Sender<RecordId>>,
}

/// Half of a cache line.
#[derive(Clone, Copy, Debug)]
struct Row {
    sample: RecordId,
    /// From the highest bits down: the copy, the key's saving and length, the record's cells, [`IS_RECOVERED`] and
    /// [`IS_IRREGULAR`].
    bits: u64,
    /// The offset, and below it the size.
    extent: u64,
    first_cell: u32,
    verified_in: Option<Round>,
}

/// The shape of a sample that lies in pieces, is large, or has a long key.
#[derive(Debug)]
struct Shape {
    extents: Box<[(u64, u64)]>,
    cells: u32,
    key_bytes: u16,
}

const IS_IRREGULAR: u64 = 1;
const IS_RECOVERED: u64 = 2;
const CELLS_AT: u32 = 2;
const CELL_BITS: u32 = 6;
const KEY_AT: u32 = CELLS_AT + CELL_BITS;
const SAVING_AT: u32 = KEY_AT + u8::BITS;
const COPY_AT: u32 = SAVING_AT + Saving::BITS;
const SIZE_BITS: u32 = 20;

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

    /// Whether this copy or a later one has been removed.
    pub fn has_removed_any_from(&self, first: CopyId) -> bool {
        self.latest_removed >= first
    }

    pub fn mean_key_bytes(&self) -> f64 {
        self.key_bytes as f64 / self.len().max(1) as f64
    }

    /// The mean slot, if each record had so many bytes beside its key.
    pub fn mean_slot_bytes(&self, beside_key: u64) -> f64 {
        let padding = |key_bytes: u64| (beside_key + key_bytes).wrapping_neg() % CELL_BYTES;
        let padding: u64 = (0..).zip(self.keys_by_remainder).map(|(bytes, keys)| keys * padding(bytes)).sum();
        beside_key as f64 + (self.stored_key_bytes + padding) as f64 / self.len().max(1) as f64
    }

    /// How many more pieces there are than samples.
    pub fn cuts(&self) -> u64 {
        self.extents.saturating_sub(self.len() as u64)
    }

    pub fn mean_extents(&self) -> u64 {
        self.extents.checked_div(self.len() as u64).unwrap_or(0)
    }

    /// How many more fit before memory must grow.
    pub fn room(&self) -> usize {
        self.rows.capacity().min(self.row_numbers.capacity()) - self.rows.len()
    }

    /// Makes room for so many more, and gives back what is beyond that.
    pub fn expect(&mut self, more: usize) {
        self.rows.shrink_to(self.rows.len() + more);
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
        let mut samples = Vec::from_iter(self.rows.iter().map(|row| (row.sample, self.place_of(row).1)));
        sort_long_by_key(&mut samples, |&(sample, _)| sample);
        samples.into_iter()
    }

    /// In the order of their insertion, if none has been removed.
    pub fn iter(&self) -> impl Iterator<Item = Held> {
        (0..self.rows.len()).map(|number| self.unpack(number))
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
        let numbers = Vec::from_iter(likely.into_iter().copied());
        touch(numbers.iter().map(|&number| &self.rows[number as usize]));
    }

    /// As [`Self::prefetch`], for [`Self::has`] and [`Self::mark_verified`].
    pub fn prefetch_copies<'a>(&self, copies: impl Iterator<Item = &'a Held>) {
        touch(copies.filter_map(|held| self.rows.get(held.row_hint as usize)));
    }

    /// The last rows take the place of the next that are removed.
    pub fn prefetch_last(&self, count: usize) {
        self.prefetch(&Vec::from_iter(self.rows.iter().rev().take(count).map(|row| row.sample)));
    }

    pub fn sample_in_row(&self, number: usize) -> Option<RecordId> {
        Some(self.rows.get(number)?.sample)
    }

    pub fn peek(&self, sample: RecordId) -> Option<Summary> {
        let row = &self.rows[self.row_number(sample)?];
        let (offset, size) = self.place_of(row);
        Some(Summary { copy: row.bits >> COPY_AT, offset, size, verified_in: row.verified_in })
    }

    pub fn get(&self, sample: RecordId) -> Option<Held> {
        Some(self.unpack(self.row_number(sample)?))
    }

    /// Whether this very copy is still held.
    pub fn has(&self, held: &Held) -> bool {
        self.row_number_again(held).is_some_and(|number| self.rows[number].bits >> COPY_AT == held.copy)
    }

    pub fn mark_verified(&mut self, held: &Held, round: Round) {
        let number = self.row_number_again(held).expect("only held samples are verified");
        let verified_in = &mut self.rows[number].verified_in;
        self.unverified -= usize::from(verified_in.is_none());
        *verified_in = Some(round).max(*verified_in);
    }

    pub fn insert(&mut self, held: Held) {
        let Held { sample, copy, slot, extents, key_bytes, saving, is_recovered, verified_in, .. } = held;
        let (offset, size) = extents.first().copied().unwrap_or_default();
        let is_regular = extents.len() <= 1
            && size >> SIZE_BITS == 0
            && offset.leading_zeros() >= SIZE_BITS
            && slot.cells >> CELL_BITS == 0
            && key_bytes <= u8::MAX.into();
        let shape = if is_regular {
            u64::from(key_bytes) << KEY_AT | u64::from(slot.cells) << CELLS_AT
        } else {
            self.irregular
                .insert(sample, Shape { extents: extents[..].into(), cells: slot.cells, key_bytes });
            IS_IRREGULAR
        };
        let bits = copy << COPY_AT
            | u64::from(saving.0) << SAVING_AT
            | shape
            | if is_recovered { IS_RECOVERED } else { 0 };
        let extent = offset << SIZE_BITS | size;
        self.rows.push(Row { sample, bits, extent, first_cell: slot.start, verified_in });
        let (rows, number) =
            (&self.rows, u32::try_from(self.rows.len() - 1).expect("no memory holds so many rows"));
        let sample_in = |&number: &u32| rows[number as usize].sample;
        match self.row_numbers.entry(
            hash_of(sample),
            |it| sample_in(it) == sample,
            |it| hash_of(sample_in(it)),
        ) {
            Entry::Vacant(vacant) => _ = vacant.insert(number),
            Entry::Occupied(_) => panic!("sample {sample} is held twice"),
        }
        self.unverified += usize::from(verified_in.is_none());
        self.key_bytes += u64::from(key_bytes);
        let stored_bytes = u64::from(key_bytes) - saving.bytes();
        self.stored_key_bytes += stored_bytes;
        self.keys_by_remainder[(stored_bytes % CELL_BYTES) as usize] += 1;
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
        let held = self.forget(number as usize);
        self.rows.swap_remove(number as usize);
        if let Some(moved) = self.rows.get(number as usize) {
            let listed =
                self.row_numbers.find_mut(hash_of(moved.sample), |&it| it as usize == self.rows.len());
            *listed.expect("every row is listed") = number;
        }
        Some(held)
    }

    /// As [`Self::remove`] of each, by one pass over all rows. The others keep their order.
    pub fn remove_many(&mut self, samples: &[RecordId], mut removed: impl FnMut(Held)) {
        let mut goes = vec![false; self.rows.len()];
        for some in samples.chunks(PREFETCHED) {
            self.prefetch(some);
            some.iter().filter_map(|&sample| self.row_number(sample)).for_each(|number| goes[number] = true);
        }
        (0..goes.len()).filter(|&number| goes[number]).for_each(|number| removed(self.forget(number)));
        let mut goes = goes.into_iter();
        self.rows.retain(|_| goes.next() == Some(false));
        self.row_numbers.clear();
        (0..self.rows.len()).for_each(|number| self.list_row(number));
    }

    /// Takes a row's sample out of all but the rows and their numbers.
    fn forget(&mut self, number: usize) -> Held {
        let held = self.unpack(number);
        let sample = held.sample;
        if self.rows[number].bits & IS_IRREGULAR != 0 {
            self.irregular.remove(&sample);
        }
        self.unverified -= usize::from(held.verified_in.is_none());
        self.latest_removed = self.latest_removed.max(held.copy);
        self.watchers.retain(|watcher| watcher.send(sample).is_ok());
        self.key_bytes -= u64::from(held.key_bytes);
        let stored_bytes = u64::from(held.key_bytes) - held.saving.bytes();
        self.stored_key_bytes -= stored_bytes;
        self.keys_by_remainder[(stored_bytes % CELL_BYTES) as usize] -= 1;
        self.extents -= held.extents.len() as u64;
        held
    }

    pub fn row_number(&self, sample: RecordId) -> Option<usize> {
        let is_its_row = |&number: &u32| self.rows[number as usize].sample == sample;
        Some(*self.row_numbers.find(hash_of(sample), is_its_row)? as usize)
    }

    fn list_row(&mut self, number: usize) {
        let number = u32::try_from(number).expect("no memory holds so many rows");
        let hash = |&number: &u32| hash_of(self.rows[number as usize].sample);
        self.row_numbers.insert_unique(hash(&number), number, hash);
    }

    fn row_number_again(&self, held: &Held) -> Option<usize> {
        let is_there = self.rows.get(held.row_hint as usize).is_some_and(|row| row.sample == held.sample);
        if is_there { Some(held.row_hint as usize) } else { self.row_number(held.sample) }
    }

    /// Where the sample begins, and its size.
    fn place_of(&self, row: &Row) -> (u64, u64) {
        if row.bits & IS_IRREGULAR == 0 {
            return (row.extent >> SIZE_BITS, row.extent % (1 << SIZE_BITS));
        }
        let extents = &self.irregular[&row.sample].extents;
        (extents.first().map_or(0, |&(offset, _)| offset), total_len(extents))
    }

    pub fn unpack(&self, number: usize) -> Held {
        let row @ &Row { sample, bits, first_cell, verified_in, .. } = &self.rows[number];
        let (extents, cells, key_bytes) = if bits & IS_IRREGULAR == 0 {
            let extent = self.place_of(row);
            let extents = if extent.1 == 0 { Extents::new() } else { [extent].into() };
            (extents, (bits >> CELLS_AT) as u32 % (1 << CELL_BITS), u16::from((bits >> KEY_AT) as u8))
        } else {
            let Shape { extents, cells, key_bytes } = &self.irregular[&sample];
            (extents[..].into(), *cells, *key_bytes)
        };
        Held {
            sample,
            copy: bits >> COPY_AT,
            slot: Slot { start: first_cell, cells },
            extents,
            key_bytes,
            saving: Saving((bits >> SAVING_AT) as u8 % (1 << Saving::BITS)),
            is_recovered: bits & IS_RECOVERED != 0,
            verified_in,
            row_hint: number as u32,
        }
    }
}

/// A row may straddle two cache lines.
fn touch<'a>(rows: impl Iterator<Item = &'a Row>) {
    std::hint::black_box(
        rows.fold(0, |all, row| all ^ u64::from(row.sample.is_xor()) ^ u64::from(row.first_cell)),
    );
}
