//! Heavy samples that the layout is done with stay for as long as there is room.
//!
//! A few of them can make one lane outweigh the others, and so take its epoch over half of uncoded delivery. Among few
//! workers the layout leaves room, since it often gives one worker the same sample twice. So all soon have the heaviest,
//! which then never cross the link again. See journal/bugs/forecasts/heavy-tails-over-half.md.

use super::{entry::Place, plan::DiskPlan};

/// A heavy sample is larger than so many mean ones, and than the mean slice over this divisor.
const HEAVY_MEAN_SAMPLES: f64 = 1.5;
const HEAVY_SLICE_DIVISOR: f64 = 128.0;

impl DiskPlan {
    pub(super) fn choose_keepsakes(&mut self) {
        let mean_bytes = self.sizes.bytes() as f64 / self.sizes.samples() as f64;
        let heavy =
            mean_bytes * HEAVY_MEAN_SAMPLES.max(f64::from(self.totals().slice_samples) / HEAVY_SLICE_DIVISOR);
        for record in self
            .accounts
            .sorted(|entry| entry.held && entry.place == Place::None && entry.size as f64 > heavy)
        {
            self.accounts.update(record, |entry| entry.place = Place::Keepsake);
        }
    }
}
