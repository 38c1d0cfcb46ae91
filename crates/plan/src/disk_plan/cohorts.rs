//! Which of the samples that are on their way will leave the disk together.
//!
//! A disk that is nearly full can be written in long runs only if it is freed in long runs, so such
//! samples should lie side by side. The scheme knows when each will go before it has come.

use rustc_hash::FxHashMap;

use crate::{Holding, LastUse, SEGMENTS};

/// Side information goes bit by bit during a stream, and a cohort's room is whole only once its last
/// member has gone. Room gets scarcer towards the stream's end, so the cohorts there are shorter.
const ENDS_PERCENT: [u32; 3] = [45, 72, 88];

/// When a cohort leaves, counted from the epoch that it comes for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Departure {
    /// On the way to the epoch that is this much later.
    pub epochs: u16,
    /// 0 is before that epoch's stream, and the others are parts of the stream.
    pub part: u8,
    /// The sample's [tile](Self::tile_at), if the slice is laid out in tiles. Otherwise 0.
    pub tile: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cohort {
    pub departure: Departure,
    /// About how much more of it will come after this sample.
    pub bytes_to_come: u64,
    /// For a tile: how many more samples will come for all bands of its column. Otherwise 0.
    pub column_to_come: u32,
}

impl Cohort {
    /// For a sample that nobody foresaw. No other cohort leaves before its own epoch.
    pub const OF_ONE: Self =
        Self { departure: Departure { epochs: 0, part: 0, tile: 0 }, bytes_to_come: 0, column_to_come: 0 };
}

pub(super) struct Cohorts {
    /// By [`Departure::of_its_column`].
    to_come: FxHashMap<Departure, Column>,
    ends_passed: usize,
}

#[derive(Default)]
struct Column {
    bytes_by_band: [u64; Departure::BANDS],
    samples: u32,
}

fn ends_before(segment: u32) -> usize {
    ENDS_PERCENT.partition_point(|end| end * SEGMENTS <= segment * 100)
}

impl Departure {
    /// Trainers read ahead by so many equal bands of a slice's positions.
    pub const BANDS: usize = 16;

    /// The tile of the samples in one band that go to the workers of one column. Samples that stay have columns of their own.
    pub fn tile_at(column: usize, band: usize) -> u16 {
        (1 + column * Self::BANDS + band) as u16
    }

    /// The departure that is the same for all bands of a column.
    pub fn of_its_column(self) -> Self {
        Self { tile: self.tile - self.band() as u16, ..self }
    }

    fn band(self) -> usize {
        usize::from(self.tile.saturating_sub(1)) % Self::BANDS
    }

    /// For one that goes once it has been trained on.
    pub(super) fn after(holding: Holding) -> Self {
        Self::new(holding.due.map_or(u32::MAX, |due| due + 1), 0)
    }

    pub(super) fn at(last_use: LastUse) -> Self {
        Self::new(last_use.epochs, 1 + ends_before(last_use.segment))
    }

    fn new(epochs: u32, part: usize) -> Self {
        Self { epochs: epochs.try_into().unwrap_or(u16::MAX), part: part as u8, tile: 0 }
    }
}

impl Column {
    fn after(&self, departure: Departure, estimated_bytes: u64) -> Cohort {
        let bytes_to_come = self.bytes_by_band[departure.band()].saturating_sub(estimated_bytes);
        Cohort { departure, bytes_to_come, column_to_come: self.samples.saturating_sub(1) }
    }
}

impl Cohorts {
    /// From the departure and the estimated size of each sample that is to come.
    pub fn of(samples: impl Iterator<Item = (Departure, u64)>) -> Self {
        let mut to_come = FxHashMap::<_, Column>::default();
        for (departure, bytes) in samples {
            let column = to_come.entry(departure.of_its_column()).or_default();
            column.bytes_by_band[departure.band()] += bytes;
            column.samples += u32::from(departure.tile > 0);
        }
        Self { to_come, ends_passed: 0 }
    }

    pub fn join(&mut self, departure: Departure, estimated_bytes: u64) -> Cohort {
        let column = self.to_come.entry(departure.of_its_column()).or_default();
        let cohort = column.after(departure, estimated_bytes);
        (column.bytes_by_band[departure.band()], column.samples) =
            (cohort.bytes_to_come, cohort.column_to_come);
        cohort
    }

    /// What [`Self::join`] would return.
    pub fn peek(&self, departure: Departure, estimated_bytes: u64) -> Cohort {
        self.to_come
            .get(&departure.of_its_column())
            .unwrap_or(&Column::default())
            .after(departure, estimated_bytes)
    }

    /// Returns whether that passes the end of a cohort.
    pub fn pass_to(&mut self, segment: u32) -> bool {
        let before = self.ends_passed;
        self.ends_passed = before.max(ends_before(segment));
        self.ends_passed > before
    }
}
