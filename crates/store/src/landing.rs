//! Room that the store lends, so that the thread which has received a sample can write it at once.
//!
//! The sample then never waits in memory, where it would leave the processor's cache. See `journal/lanes.md`.
//!
//! ```text
//! loop:  expect ─> Store::lend_room ─────────────────> Store::put_landed ─> write task ─> sync task
//! lane:                              Landing::write ─> Landed               (the record)
//! ```
//!
//! Landed bytes are no sample until they are put: they have no record, and nobody reads them. Whenever landing is not
//! possible, the sample stays in memory and goes the usual way.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use reshuffle_plan::{Cohort, Departure, RecordId, RecordLabel};
use rustc_hash::FxHashMap;

use crate::{
    checksums::Checksum,
    data,
    disk::{DEVICE_BLOCK_BYTES, Disk, File, Stretch, whole_pages},
    error::Rejected,
    holdings::Round,
    original_size::OriginalSize,
    space::{Extents, total_len},
    store::Store,
    tasks::ZEROS,
    verified::Verified,
    writeback,
};

/// Clones share the room, across threads too.
#[derive(Clone, Debug, Default)]
pub struct Landing {
    ground: Arc<Mutex<Ground>>,
    /// Held during a write with padding, since the next sample begins where that padding does. The file's own lock would
    /// admit only one write at a time anyway.
    turn: Arc<Mutex<()>>,
}

#[derive(Debug, Default)]
struct Ground {
    /// Each sample that may land, with its cohort and the most that it can weigh.
    expected: FxHashMap<RecordId, (Departure, u64)>,
    stocks: BTreeMap<Departure, Stock>,
    /// The room that samples have taken, by their tickets.
    taken: BTreeMap<u64, Taken>,
    tickets: u64,
    /// Samples with earlier tickets can no longer be put.
    first_valid_ticket: u64,
    /// As of the last [`Store::lend_room`], and so no later than any write from now on.
    round: Option<Round>,
    /// Room that samples have given back.
    returned: Vec<(u64, u64)>,
}

/// The unused room of one cohort. Its samples take that from the front, so they lie end to end whatever their sizes.
#[derive(Debug, Default)]
struct Stock {
    room: VecDeque<(u64, u64)>,
    room_bytes: u64,
    expected_bytes: u64,
    /// As [`Cohort::bytes_to_come`], for the last sample that was expected.
    bytes_to_come: u64,
}

#[derive(Debug)]
struct Taken {
    extents: Extents,
    is_written: bool,
    /// The sample's hash dates from then, however long its bytes lie on the disk before it is put.
    round: Option<Round>,
}

/// A verified sample whose bytes are in the data file. Dropping it gives its room back.
#[derive(Debug)]
pub struct Landed {
    label: RecordLabel,
    original_size: OriginalSize,
    checksum: Option<Box<Checksum>>,
    ticket: u64,
    landing: Landing,
}

impl Landing {
    /// Lets these samples land, from the store's next [`Store::lend_room`] on. Each comes with the most that it can weigh.
    pub fn expect(&self, samples: impl IntoIterator<Item = (RecordId, Cohort, u64)>) {
        let mut ground = self.ground();
        for (sample, cohort, most_bytes) in samples {
            ground.forget(sample);
            ground.expected.insert(sample, (cohort.departure, most_bytes));
            let stock = ground.stocks.entry(cohort.departure).or_default();
            stock.expected_bytes += most_bytes;
            stock.bytes_to_come = cohort.bytes_to_come;
        }
    }

    /// These samples will not land, unless they have.
    pub fn forget(&self, samples: impl IntoIterator<Item = RecordId>) {
        let mut ground = self.ground();
        if !ground.expected.is_empty() {
            samples.into_iter().for_each(|sample| _ = ground.forget(sample));
        }
    }

    /// A number for the longest that any thread has been in [`Self::write`]. Absent if none is.
    pub fn oldest_write(&self) -> Option<u64> {
        self.ground().taken.iter().find(|(_, taken)| !taken.is_written).map(|(&ticket, _)| ticket)
    }

    /// Blocks. Writes those of the samples that are expected and have room. After a failure none has landed. The
    /// list has an entry for each sample, or is empty.
    pub fn write(&self, disk: &dyn Disk, samples: &[&Verified]) -> Vec<Option<Landed>> {
        if self.ground().expected.is_empty() {
            return Vec::new();
        }
        let pads = !disk.is_memory();
        let turn = pads.then(|| self.turn.lock().unwrap_or_else(PoisonError::into_inner));
        let mut ground = self.ground();
        let places = Vec::from_iter(samples.iter().map(|sample| ground.take(sample.label())));
        let ends =
            places.iter().flatten().filter_map(|(_, extents)| extents.last()).map(|(at, len)| at + len);
        let padding = Vec::from_iter(ends.filter(|_| pads).filter_map(|end| ground.take_padding(end)));
        drop(ground);
        let mut pieces = Vec::from_iter(padding.iter().map(|&(_, (at, len))| (at, &ZEROS[..len as usize])));
        for (sample, (_, extents)) in
            samples.iter().zip(&places).filter_map(|(it, at)| Some((it, at.as_ref()?)))
        {
            let bytes = sample.bytes();
            pieces.extend(data::pieces(extents, 0, bytes.len()).map(|(at, range)| (at, &bytes[range])));
        }
        pieces.sort_unstable_by_key(|&(offset, _)| offset);
        let mut stretches = Stretch::of_sorted(&pieces);
        let split = |page_bytes| split_off_whole_pages(&mut stretches, &padding, page_bytes);
        let direct = disk.direct_page_bytes().map(split).unwrap_or_default();
        let is_cached = disk.write_stretches(&stretches).is_ok();
        padding.into_iter().for_each(|(departure, room)| self.ground().return_padding(departure, room));
        // No other sample has a byte in these pages, so lanes wait for the device side by side.
        drop(turn);
        let is_written = is_cached && (direct.is_empty() || disk.write_stretches(&direct).is_ok());
        for stretch in stretches.iter().filter(|it| it.end() - it.offset >= writeback::LEAST_BYTES) {
            // The next sample will change the last page.
            let last_page = (stretch.end() - 1) / DEVICE_BLOCK_BYTES * DEVICE_BLOCK_BYTES;
            disk.start_writeback(File::Data, stretch.offset..last_page);
        }
        let landed = |(sample, place): (&&Verified, Option<(u64, Extents)>)| {
            let (label, ticket) = (sample.label().clone(), place?.0);
            self.ground().taken.entry(ticket).and_modify(|taken| taken.is_written = true);
            Some(Landed {
                label,
                original_size: sample.original_size,
                checksum: sample.checksum().map(Box::new),
                ticket,
                landing: self.clone(),
            })
            .filter(|_| is_written)
        };
        samples.iter().zip(places).map(landed).collect()
    }

    /// No sample that has taken its room by now can be put.
    pub(crate) fn void(&self) {
        let mut ground = self.ground();
        ground.first_valid_ticket = ground.tickets;
    }

    fn ground(&self) -> MutexGuard<'_, Ground> {
        self.ground.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Leaves of the stretches what is not worth a direct write, and the pages that they share with other samples, or will.
fn split_off_whole_pages<'a>(
    stretches: &mut Vec<Stretch<'a>>,
    padding: &[(Departure, (u64, u64))],
    page_bytes: u64,
) -> Vec<Stretch<'a>> {
    let mut whole = Vec::new();
    for stretch in mem::take(stretches) {
        let padded_from = padding.iter().map(|&(_, room)| room).find(|(at, len)| at + len == stretch.end());
        let Some(pages) = whole_pages(
            &stretch.part(stretch.offset..padded_from.map_or(stretch.end(), |it| it.0)),
            page_bytes,
        ) else {
            stretches.push(stretch);
            continue;
        };
        let edges = [stretch.offset..pages.start, pages.end..stretch.end()];
        stretches.extend(edges.into_iter().filter(|it| !it.is_empty()).map(|edge| stretch.part(edge)));
        whole.push(stretch.part(pages));
    }
    whole
}

impl Ground {
    fn forget(&mut self, sample: RecordId) -> Option<(&mut Stock, u64)> {
        let (departure, most_bytes) = self.expected.remove(&sample)?;
        let stock = self.stocks.get_mut(&departure).expect("each expected sample has a stock");
        stock.expected_bytes -= most_bytes;
        Some((stock, most_bytes))
    }

    /// Returns the sample's ticket and its room.
    fn take(&mut self, label: &RecordLabel) -> Option<(u64, Extents)> {
        let (stock, most_bytes) = self.forget(label.record)?;
        if label.size > most_bytes.min(stock.room_bytes) {
            return None;
        }
        let (mut extents, mut left) = (Extents::new(), label.size);
        while left > 0 {
            let (offset, len) = stock.room.pop_front().expect("the stock has so many bytes");
            extents.push((offset, len.min(left)));
            if len > left {
                stock.room.push_front((offset + left, len - left));
            }
            left -= len.min(left);
        }
        stock.room_bytes -= label.size;
        self.taken
            .insert(self.tickets, Taken { extents: extents.clone(), is_written: false, round: self.round });
        self.tickets += 1;
        Some((self.tickets - 1, extents))
    }

    /// The rest of the page in which a sample ends, if a stock goes on beyond that, so that the padding ends its stretch.
    /// A write that left it out would
    /// first read the page from the disk, with the file locked. It leaves the stock, so that it cannot be recalled meanwhile.
    fn take_padding(&mut self, end: u64) -> Option<(Departure, (u64, u64))> {
        let len = Some(end.next_multiple_of(DEVICE_BLOCK_BYTES) - end).filter(|&len| len > 0)?;
        self.stocks.iter_mut().find_map(|(&departure, stock)| {
            let (_, front_len) = stock.room.pop_front_if(|front| front.0 == end && front.1 > len)?;
            stock.room.push_front((end + len, front_len - len));
            stock.room_bytes -= len;
            Some((departure, (end, len)))
        })
    }

    fn return_padding(&mut self, departure: Departure, (offset, len): (u64, u64)) {
        let Some(stock) = self.stocks.get_mut(&departure) else { return self.returned.push((offset, len)) };
        let rest = stock.room.pop_front_if(|front| front.0 == offset + len);
        stock.room.push_front((offset, len + rest.map_or(0, |it| it.1)));
        stock.room_bytes += len;
    }
}

impl Landed {
    pub fn label(&self) -> &RecordLabel {
        &self.label
    }
}

impl Drop for Landed {
    fn drop(&mut self) {
        let mut ground = self.landing.ground();
        let extents = ground.taken.remove(&self.ticket).into_iter().flat_map(|taken| taken.extents);
        ground.returned.extend(extents);
    }
}

impl Store {
    pub fn landing(&self) -> &Landing {
        &self.landing
    }

    /// The room that is lent and that no held sample has yet. It is neither used nor free.
    pub fn lent_bytes(&self) -> u64 {
        self.lent_bytes
    }

    pub fn free_bytes(&self) -> u64 {
        self.capacity_bytes() - self.used_bytes() - self.lent_bytes
    }

    /// Lends what the expected samples lack, if that much is free. A write may still be bound for room that is free, so
    /// none may be under way or begun.
    pub fn lend_room(&mut self, round: Round) {
        assert!(!self.is_writing && self.batch.chunks.is_empty(), "room is lent only between writes");
        let landing = self.landing.clone();
        let mut ground = landing.ground();
        ground.round = Some(round);
        self.take_back(mem::take(&mut ground.returned));
        for (&departure, stock) in &mut ground.stocks {
            let lacking = stock.expected_bytes.saturating_sub(stock.room_bytes);
            if lacking == 0 || lacking > self.free_bytes() {
                continue;
            }
            let cohort = Cohort { departure, bytes_to_come: stock.bytes_to_come, ..Cohort::OF_ONE };
            for (offset, len) in self.runs.take(&mut self.space, lacking, cohort) {
                match stock.room.back_mut() {
                    Some((last, last_len)) if *last + *last_len == offset => *last_len += len,
                    _ => stock.room.push_back((offset, len)),
                }
            }
            (stock.room_bytes, self.lent_bytes) = (stock.expected_bytes, self.lent_bytes + lacking);
        }
    }

    /// Takes back the lent room that no sample has taken. Nothing lands until samples are expected anew.
    pub fn recall_unused_room(&mut self) {
        let mut ground = self.landing.ground();
        ground.expected.clear();
        let mut extents = mem::take(&mut ground.returned);
        extents.extend(mem::take(&mut ground.stocks).into_values().flat_map(|stock| stock.room));
        drop(ground);
        self.take_back(extents);
    }

    /// Takes back all lent room that is not being written, which costs the samples that have landed there. Returns
    /// whether none is left, as a shrink and a scrub need.
    pub fn recall_all_room(&mut self) -> bool {
        self.recall_unused_room();
        let mut ground = self.landing.ground();
        let written = ground.taken.extract_if(.., |_, taken| taken.is_written);
        let mut extents = Vec::from_iter(written.flat_map(|(_, taken)| taken.extents));
        extents.append(&mut ground.returned);
        drop(ground);
        self.take_back(extents);
        self.lent_bytes == 0
    }

    /// As [`Self::put`]. The next write has only the sample's record to add.
    pub fn put_landed(&mut self, sample: Landed, cohort: Cohort) -> Result<(), Rejected> {
        assert!(!self.is_writing, "samples are placed only between writes");
        let mut ground = self.landing.ground();
        let is_valid = sample.ticket >= ground.first_valid_ticket;
        let taken = is_valid.then(|| ground.taken.remove(&sample.ticket)).flatten();
        drop(ground);
        let Taken { extents, round, .. } = taken.ok_or(Rejected::NoRoom)?;
        self.lent_bytes -= total_len(&extents);
        self.remove_any_copy_of(sample.label.record);
        self.keep_checksum(sample.label.record, sample.checksum.as_deref().copied());
        self.hold(sample.label.clone(), extents, sample.original_size, cohort, round)
    }

    fn take_back(&mut self, extents: Vec<(u64, u64)>) {
        self.lent_bytes -= total_len(&extents);
        self.space.free_each(extents);
    }
}
