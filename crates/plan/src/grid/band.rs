//! A band: rows that follow one shape. In every tick it starts one braid for each reader.
//!
//! A *cast* is a keyed permutation from the braids of one start to the slots of one role's row. A seat's reader is the
//! one that had its source, in an earlier braid. That trail ends after a few steps at the shape's anchor: the anchor of
//! braid j is reader j, and its source keeps the braid number that it had. So any tick is found without a replay.

use std::ops::Range;

use smallvec::SmallVec;

use super::{BandIx, Lot, Phase, Reader, Role, Shape, Tick, lot::Purpose};
use crate::{Permutation, Place, RandomKey, SampleId};

/// Keys of casts are numbered by role, and from here on come those of seats that are drawn afresh.
const FIRST_SEAT_KEY: usize = 32;

#[derive(Clone, Copy)]
pub struct Band<'a> {
    lot: &'a Lot,
    shape: &'static Shape,
    key: RandomKey,
    number: u32,
    first_row: u32,
}

impl<'a> Band<'a> {
    pub(super) fn new(lot: &'a Lot, shape: &'static Shape, number: u32, first_row: u32) -> Self {
        Self { lot, shape, key: lot.key.with(Purpose::Band as u64).with(first_row.into()), number, first_row }
    }

    pub fn index(&self) -> BandIx {
        self.lot.first_band + self.number
    }

    /// Within its lot.
    pub fn number(&self) -> u32 {
        self.number
    }

    pub fn lot(&self) -> &'a Lot {
        self.lot
    }

    pub fn shape(&self) -> &'static Shape {
        self.shape
    }

    /// Within its lot.
    pub fn first_row(&self) -> u32 {
        self.first_row
    }

    /// Within its lot. Slot j of row r is place `j * rows + r` of these, so that all its rows weigh the same.
    pub fn places(&self) -> Range<u32> {
        self.first_row * self.lot.readers..(self.first_row + self.shape.rows()) * self.lot.readers
    }

    /// The braids whose time is 0 at the tick `start`. The first ticks end braids that have a negative one.
    pub fn braids(self, start: i64) -> Braids<'a> {
        Braids { band: self, start }
    }

    /// What the reader gets of this row in this tick. `None` for a hole.
    pub fn sample(&self, tick: Tick, row: u32, reader: Reader) -> Option<SampleId> {
        let (braids, Phase { role, seat, .. }) = self.delivering(tick, row);
        braids.member(role, braids.braids(seat, &[reader])[0])
    }

    /// As [`Self::sample`], for each of these readers.
    pub fn samples(
        &self,
        tick: Tick,
        row: u32,
        readers: &[Reader],
    ) -> impl Iterator<Item = Option<SampleId>> {
        let (braids, Phase { role, seat, .. }) = self.delivering(tick, row);
        braids.members(role, braids.braids(seat, readers))
    }

    /// Who gets this place of the lot in this tick.
    pub(super) fn reader_at(&self, tick: Tick, Place(place): Place) -> Reader {
        let (within, rows) = (place - self.places().start, self.shape.rows());
        let (braids, Phase { role, seat, .. }) = self.delivering(tick, within % rows);
        braids.reader(seat, braids.cast(role).inverse(within / rows))
    }

    fn delivering(&self, tick: Tick, row: u32) -> (Braids<'a>, Phase) {
        let phase = self.shape.phases()[((tick + u64::from(row)) % u64::from(self.shape.rows())) as usize];
        (self.braids(tick as i64 - i64::from(phase.time)), phase)
    }
}

/// The braids of one band that start in the same tick. They are numbered like the readers.
#[derive(Clone, Copy)]
pub struct Braids<'a> {
    band: Band<'a>,
    start: i64,
}

/// A number for each of a worker's readers.
type Numbers = SmallVec<[u32; 16]>;

impl<'a> Braids<'a> {
    pub(super) fn shape(&self) -> &'static Shape {
        self.band.shape
    }

    /// From the braids to the slots of the role's row.
    pub fn cast(&self, role: Role) -> Permutation {
        let shape = self.band.shape;
        match shape.anchor().and_then(|anchor| shape.parent(anchor)) {
            Some(kept) if kept.role == role => self.earlier(kept.ticks).permutation(kept.old_role),
            _ => self.permutation(role),
        }
    }

    /// The row of the band whose samples have this role.
    pub fn row(&self, role: Role) -> u32 {
        let shape = self.band.shape;
        (shape.offset(role) - self.start).rem_euclid(shape.rows().into()) as u32
    }

    /// The sample that has this role in the braid. `None` for a hole.
    pub fn member(&self, role: Role, braid: u32) -> Option<SampleId> {
        self.in_slot(self.row(role), self.cast(role).forward(braid))
    }

    /// As [`Self::member`], for each of these braids.
    pub fn members(
        self,
        role: Role,
        mut braids: Numbers,
    ) -> impl Iterator<Item = Option<SampleId>> + use<'a> {
        self.cast(role).forward_each(&mut braids);
        let row = self.row(role);
        braids.into_iter().map(move |slot| self.in_slot(row, slot))
    }

    /// The sample in this slot of a row. `None` for a hole.
    fn in_slot(&self, row: u32, slot: u32) -> Option<SampleId> {
        let place = self.band.places().start + slot * self.band.shape.rows() + row;
        self.band.lot.sample_at(self.start as Tick, Place(place))
    }

    /// Who has this seat of the braid.
    pub fn reader(&self, seat: usize, braid: u32) -> Reader {
        match self.band.shape.parent(seat) {
            None => self.permutation(FIRST_SEAT_KEY + seat).forward(braid),
            Some(parent) if parent.old_seat == seat => braid,
            Some(parent) => {
                let (earlier, slot) = (self.earlier(parent.ticks), self.cast(parent.role).forward(braid));
                earlier.reader(parent.old_seat, earlier.cast(parent.old_role).inverse(slot))
            }
        }
    }

    /// For each reader, the braid in which it has this seat.
    pub fn braids(&self, seat: usize, readers: &[Reader]) -> Numbers {
        let mut numbers = Numbers::from_slice(readers);
        self.find_braids(seat, &mut numbers);
        numbers
    }

    fn find_braids(&self, seat: usize, numbers: &mut [u32]) {
        match self.band.shape.parent(seat) {
            None => self.permutation(FIRST_SEAT_KEY + seat).inverse_each(numbers),
            Some(parent) if parent.old_seat == seat => {}
            Some(parent) => {
                let earlier = self.earlier(parent.ticks);
                earlier.find_braids(parent.old_seat, numbers);
                earlier.cast(parent.old_role).forward_each(numbers);
                self.cast(parent.role).inverse_each(numbers);
            }
        }
    }

    fn earlier(&self, ticks: i64) -> Self {
        Self { start: self.start - ticks, ..*self }
    }

    fn permutation(&self, number: usize) -> Permutation {
        self.band.lot.of_readers.with_key(self.band.key.with(self.start as u64).with(number as u64))
    }
}
