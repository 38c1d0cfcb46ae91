//! Ranges of seats that are divided evenly, and the cells in which they are handed out.

use std::ops::Range;

/// A place for one sample in one slice. There are as many seats as samples.
pub(crate) type Seat = u32;

/// Bounds the time and memory that a stratum takes, however many seats it has.
const MAX_CELLS: u32 = 1 << 16;

/// A range of seats of which every worker gets equally many.
#[derive(Clone, Debug)]
pub(crate) struct Stratum {
    pub seats: Range<Seat>,
    /// Seats go to workers so many at a time, evenly spaced over the stratum. Longer cells even out what
    /// lies within the stratum too, and move more seats when the membership changes.
    pub cell_len: u32,
    /// The ends of ranges within the stratum, of which every worker gets nearly equally many seats.
    pub cuts: Vec<Seat>,
    /// The mean size of the samples that take these seats.
    pub seat_bytes: u64,
    /// Whether the remainder goes to the workers with the fewest bytes so far, and not the fewest seats.
    pub evens_bytes: bool,
}

impl Stratum {
    pub fn uncut(seats: Range<Seat>, cell_len: u32) -> Self {
        Self { seats, cell_len, cuts: Vec::new(), seat_bytes: 0, evens_bytes: false }
    }
}

/// A stratum's seats, dealt round its cells like cards, so that each cell spans the whole range of sizes.
pub(super) struct Cells {
    pub seats: Range<Seat>,
    pub count: u32,
}

impl Cells {
    pub fn new(Stratum { seats, cell_len, .. }: &Stratum) -> Self {
        Self { seats: seats.clone(), count: (seats.len() as u32).div_ceil(*cell_len).min(MAX_CELLS) }
    }

    pub fn len(&self, cell: u32) -> u32 {
        (self.seats.len() as u32).saturating_sub(cell).div_ceil(self.count)
    }

    /// The seat at a place in a cell. Cells start at different points of the stratum, so that what is left of
    /// half-taken ones differs.
    pub fn seat(&self, cell: u32, place: u32) -> Seat {
        self.seats.start + (place + cell) % self.len(cell) * self.count + cell
    }

    pub fn cell_of(&self, seat: Seat) -> u32 {
        (seat - self.seats.start) % self.count
    }

    /// The inverse of `seat`.
    pub fn locate(&self, seat: Seat) -> (u32, u32) {
        let (cell, row) = (self.cell_of(seat), (seat - self.seats.start) / self.count);
        let len = self.len(cell);
        (cell, (row + len - cell % len) % len)
    }
}
