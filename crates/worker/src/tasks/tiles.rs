//! Laying out a slice of short samples in tiles, so that both trainers and peers read it in long runs.
//!
//! Trainers read the slice in the order of its positions, and peers come for their samples in a known rotation. A *tile*
//! has the samples of one *band* of positions that go to one *column* of consecutive callers. So trainers can read a band
//! ahead, and callers that come at the same time share their pages. See `journal/tiles.md`.
//!
//! A sample *stays* on the disk if one of the next two slices has it again, since the last slice is freed only as the next
//! but one is planned. It lies with those that stay just as long, so that a tile is always freed whole.

use reshuffle_plan::{Departure, SampleId, WorkerIx};

use crate::sample_table::Positions;

/// Samples that stay are told apart for as long as they are more than this part of the slice, and for so many epochs.
const FEW_STAYING_DIVISOR: usize = 256;
/// Among more workers so few samples come back that they are not worth a second pass over the slice.
const MOST_WORKERS_WITH_RETURNS: u32 = 128;
/// The samples that stay are then so few that they are best kept in one piece, which trainers and callers keep cached.
const LEAST_WORKERS_FOR_FEW_STAYS: u32 = 32;
const LONGEST_STAY: u8 = 7;

#[derive(Clone, Copy)]
pub struct Tiling {
    bands: usize,
    columns: usize,
}

/// What is known so far of a sample that may stay.
#[derive(Clone, Copy)]
struct Fate {
    /// The sample's place among the slice's samples in ascending order.
    nth: u32,
    band: u8,
    /// That of the first worker to come for it, or 0.
    column: u8,
    /// From the lowest bit up, whether our slice has it in each further epoch.
    ours: u8,
}

impl Fate {
    /// So many epochs on, our slice has it for the last time.
    fn stay(self) -> u8 {
        (u8::BITS - self.ours.leading_zeros()) as u8
    }
}

impl Tiling {
    /// With more tiles, a write would have too few samples for each.
    pub const ON_A_DISK: Self = Self { bands: Departure::BANDS, columns: 16 };
    /// Trainers gain nothing from bands there, but a caller with a column of its own is served by fewer system calls.
    pub const IN_MEMORY: Self = Self { bands: 1, columns: 32 };

    /// For the slice's samples in ascending order. `owners_after` tells which of so many `workers` has each of some
    /// samples so many epochs on.
    pub fn tiles(
        self,
        slice: &Positions,
        us: WorkerIx,
        workers: u32,
        mut owners_after: impl FnMut(u64, &[SampleId]) -> Vec<Option<WorkerIx>>,
    ) -> Vec<u16> {
        // Each worker visits the next in the membership first, so our first caller is the one before us.
        let others = (workers as usize - 1).max(self.columns - 1);
        let turn_of = |owner| ((us + workers - owner) % workers) as usize;
        let columns =
            Vec::from_iter((0..workers).map(|it| (turn_of(it) * (self.columns - 1)).div_ceil(others) as u8));
        let (mut samples, mut open) = (Vec::with_capacity(slice.len()), Vec::with_capacity(slice.len()));
        slice.iter().enumerate().for_each(|(nth, (sample, position))| {
            samples.push(sample);
            open.push(Fate {
                nth: nth as u32,
                band: self.band(position, slice.len()) as u8,
                column: 0,
                ours: 0,
            });
        });
        let mut tiles = vec![0; slice.len()];
        for after in 1..=LONGEST_STAY {
            let (owners, mut left) = (owners_after(after.into(), &samples), 0);
            for (at, owner) in owners.into_iter().enumerate() {
                let mut fate = open[at];
                fate.ours |= u8::from(owner == Some(us)) << (after - 1);
                fate.column =
                    if fate.column == 0 { owner.map_or(0, |it| columns[it as usize]) } else { fate.column };
                tiles[fate.nth as usize] = self.tile(fate, workers);
                (open[left], samples[left]) = (fate, samples[at]);
                left += usize::from(after - fate.stay() < 2);
            }
            open.truncate(left);
            samples.truncate(left);
            if left <= slice.len() / FEW_STAYING_DIVISOR || workers > MOST_WORKERS_WITH_RETURNS {
                break;
            }
        }
        tiles
    }

    pub fn has_bands(self) -> bool {
        self.bands > 1
    }

    fn tile(self, fate @ Fate { band, column, ours, .. }: Fate, workers: u32) -> u16 {
        // Bands leave few tiles over for the samples that stay.
        let (kind, column, band) = match ours {
            1.. if self.has_bands() && workers < LEAST_WORKERS_FOR_FEW_STAYS => (fate.stay(), 0, band),
            1.. if self.has_bands() => (fate.stay(), 0, 0),
            _ => (ours, column, band),
        };
        Departure::tile_at(usize::from(kind) * self.columns + usize::from(column), band.into())
    }

    /// Puts the samples that one owner will be asked for in the order of their bands, so that a write has few tiles.
    pub fn sort_by_band(self, samples: &mut Vec<SampleId>, slice: &Positions, slice_samples: usize) {
        if self.has_bands() {
            let mut bands = vec![Vec::new(); self.bands];
            for sample in samples.drain(..) {
                bands[self.band(slice.get(sample).next().unwrap_or(0), slice_samples)].push(sample);
            }
            samples.extend(bands.into_iter().flatten());
        }
    }

    fn band(self, position: u32, slice_samples: usize) -> usize {
        position as usize * self.bands / slice_samples.max(1)
    }
}
