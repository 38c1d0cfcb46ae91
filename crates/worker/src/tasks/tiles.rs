//! Laying out a slice of short samples in tiles, so that both trainers and peers read it in long runs.
//!
//! Trainers read the slice in the order of its positions, and peers come for their samples in a known rotation. A *tile*
//! has the samples of one *band* of positions that go to one *column* of consecutive callers. So trainers can read a band
//! ahead, and callers that come at the same time share their pages. See `journal/tiles.md`.

use reshuffle_plan::{Departure, SampleId, WorkerIx};

use crate::sample_table::Positions;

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

    /// `next_owners` are those of the slice's samples in ascending order, among so many `workers`.
    pub fn tiles(
        self,
        slice: &Positions,
        next_owners: &[Option<WorkerIx>],
        us: WorkerIx,
        workers: u32,
    ) -> Vec<(SampleId, u16)> {
        let tile = |((sample, position), &owner): ((_, u32), &Option<WorkerIx>)| {
            // Each worker visits the next in the membership first, so our first caller is the one before us.
            let turn = ((us + workers - owner?) % workers) as usize;
            let others = (workers as usize - 1).max(self.columns - 1);
            let column = (turn * (self.columns - 1)).div_ceil(others);
            Some((sample, Departure::tile_at(column, self.band(position, next_owners.len()))))
        };
        slice.iter().zip(next_owners).filter_map(tile).collect()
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
        position as usize * self.bands / slice_samples.max(1)
    }
}
