//! Laying out a slice of short samples in tiles, so that both trainers and peers read it in long runs.
//!
//! Trainers read the slice in the order of its positions, and peers come for their samples in a known rotation. A *tile*
//! has the samples of one *band* of positions that go to one *column* of consecutive callers. So trainers can read a band
//! ahead, and callers that come at the same time share their pages. See `journal/tiles.md`.
//!
//! A sample that stays for further epochs lies with those that stay just as long. So a tile is always freed whole.

use reshuffle_plan::{Departure, SampleId, WorkerIx};

use crate::sample_table::Positions;

/// Samples that stay are told apart for as long as they are more than this part of the slice, and for so many epochs.
const FEW_STAYING_DIVISOR: usize = 256;
const LONGEST_STAY: usize = 8;

#[derive(Clone, Copy)]
pub struct Tiling {
    bands: usize,
    columns: usize,
}

impl Tiling {
    /// With more tiles, a write would have too few samples for each.
    pub const ON_A_DISK: Self = Self { bands: Departure::BANDS, columns: 16 };
    /// Trainers gain nothing from bands there, but a caller with a column of its own is served by fewer system calls.
    pub const IN_MEMORY: Self = Self { bands: 1, columns: 32 };

    /// In ascending order of sample. `owners_after` tells which of so many `workers` has each of some samples once
    /// they have stayed for so many epochs.
    pub fn tiles(
        self,
        slice: &Positions,
        us: WorkerIx,
        workers: u32,
        mut owners_after: impl FnMut(u64, &[SampleId]) -> Vec<Option<WorkerIx>>,
    ) -> Vec<(SampleId, u16)> {
        // Each worker visits the next in the membership first, so our first caller is the one before us.
        let others = (workers as usize - 1).max(self.columns - 1);
        let column_of = |owner| (((us + workers - owner) % workers) as usize * (self.columns - 1)).div_ceil(others);
        let columns = Vec::from_iter((0..workers).map(column_of));
        let (mut samples, mut staying, mut tiles) = (Vec::new(), Vec::new(), Vec::with_capacity(slice.len()));
        slice.iter().enumerate().for_each(|(nth, (sample, position))| {
            samples.push(sample);
            staying.push((nth as u32, self.band(position, slice.len()) as u8));
            tiles.push((sample, 0));
        });
        for stay in 0..LONGEST_STAY {
            let mut owners = owners_after(stay as u64, &samples).into_iter();
            staying.retain(|&(nth, band)| {
                let Some(owner) = owners.next().flatten() else { return false };
                // Bands leave no tiles over for the columns of those that stay.
                let column = if stay == 0 || self.bands == 1 { columns[owner as usize] } else { 0 };
                let stay = stay + usize::from(owner == us && stay > 0);
                tiles[nth as usize].1 = Departure::tile_at(stay * self.columns + column, band.into());
                owner == us
            });
            if staying.len() <= slice.len() / FEW_STAYING_DIVISOR {
                break;
            }
            samples = staying.iter().map(|&(nth, _)| tiles[nth as usize].0).collect();
        }
        tiles
    }

    /// Puts the samples that one owner will be asked for in the order of their bands, so that a write has few tiles.
    pub fn sort_by_band(self, samples: &mut Vec<SampleId>, slice: &Positions, slice_samples: usize) {
        if self.bands > 1 {
            let mut bands = vec![Vec::new(); self.bands];
            for sample in samples.drain(..) {
                bands[self.band(slice.get(sample).next().unwrap_or(0), slice_samples)].push(sample);
            }
            samples.extend(bands.into_iter().flatten());
        }
    }

    fn band(self, position: u32, slice_samples: usize) -> usize {
        position as usize * self.bands / slice_samples
    }
}
