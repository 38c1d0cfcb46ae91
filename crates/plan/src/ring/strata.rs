//! Chooses the ranges of seats of which every worker gets an equal share.
//!
//! Balance keeps disks from overflowing, but moves more seats when the membership changes, and makes
//! slices more alike than chance. So it is spent on the large samples, which decide how full a disk is.

use super::bands::Band;
use crate::{SizeProfile, seats::Stratum};

/// So many of the last bands each have a stratum of their own. The others share one for each shape.
const BANDS_APART: usize = 4;

/// So many of the last bands, if sorted, have one for each phase.
const PHASES_APART: usize = 2;

pub(super) fn strata(sizes: &SizeProfile, bands: &[Band]) -> Vec<Stratum> {
    let mean_bytes = sizes.bytes() / u64::from(sizes.samples());
    let mut strata: Vec<Stratum> = Vec::new();
    for (index, band) in bands.iter().enumerate() {
        let (seats, from_last) = (band.samples.clone(), bands.len() - 1 - index);
        let is_light = sizes.estimate_range(seats.clone()) / (seats.len() as u64) < mean_bytes;
        if band.is_sorted && !is_light && from_last < PHASES_APART {
            strata.extend(band.shares.iter().map(|share| Stratum { seats: share.clone(), cell_len: 1 }));
        } else if let Some(last) = strata.last_mut()
            && from_last >= BANDS_APART
            && bands[index - 1].period == band.period
        {
            last.seats.end = seats.end;
        } else {
            // A cell spans its stratum, so one as long as the period has about one seat of each phase.
            let cell_len = if band.is_sorted && is_light { 1 } else { band.period };
            strata.push(Stratum { seats, cell_len });
        }
    }
    strata
}
