//! Chooses the ranges of seats of which every worker gets equally many.
//!
//! An even split of every lane keeps disks from overflowing, and keeps a sample from returning to the
//! workers that have most seats in its lane. Exact splits move many seats when the membership changes,
//! so they are spent on the largest samples, which decide how full a disk is.

use super::bands::Band;
use crate::{SizeProfile, seats::Stratum};

/// The last band is split exactly, and the one before too if both hold at most one seat in so many.
const FEW_SEATS_DIVISOR: u32 = 16;

/// The epochs in a rotation of the shape in which lighter bands make up for the last. Leaner shapes gain
/// nothing by that, and richer ones have so many strata that it moves more seats.
const EVENED_ROTATION_EPOCHS: u32 = 4;

/// In that shape more bands are exact, while together they hold at most one seat in so many.
const VERY_FEW_SEATS_DIVISOR: u32 = 64;
/// Bounds the time and memory that their strata take.
const MOST_VERY_FEW_SEATS: u32 = 1 << 16;

pub(super) fn strata(sizes: &SizeProfile, bands: &[Band]) -> Vec<Stratum> {
    let last = &bands[bands.len() - 1];
    let (seats, is_evened) = (last.samples.end, last.rotation_epochs == EVENED_ROTATION_EPOCHS);
    let bands_within = |most: u32| bands.iter().filter(|band| seats - band.samples.start <= most).count();
    let very_few = if is_evened { (seats / VERY_FEW_SEATS_DIVISOR).min(MOST_VERY_FEW_SEATS) } else { 0 };
    let exact = bands_within(seats / FEW_SEATS_DIVISOR).clamp(1, 2).max(bands_within(very_few));
    let (others, largest) = bands.split_at(bands.len() - exact);
    let mut strata = match others {
        [] => Vec::new(),
        [band] if !band.is_sorted => vec![one_seat_of_each_phase(band)],
        _ => vec![capped_by_phase(others)],
    };
    for band in largest {
        if band.is_sorted {
            strata.extend(band.phases.iter().map(|phase| Stratum::uncut(phase.clone(), 1)));
        } else {
            strata.push(one_seat_of_each_phase(band));
        }
    }
    // Within the last band, going by bytes loses as often as it wins.
    let evened_end = if is_evened && exact > 1 { last.samples.start } else { 0 };
    for stratum in &mut strata {
        stratum.seat_bytes = sizes.estimate_range(stratum.seats.clone()) / stratum.seats.len() as u64;
        stratum.evens_bytes = stratum.seats.end <= evened_end;
    }
    strata
}

/// A stratum whose cells have one seat of each phase. That follows because a cell spans its stratum, and the
/// phases of a band that is not sorted are equally long.
fn one_seat_of_each_phase(band: &Band) -> Stratum {
    Stratum::uncut(band.samples.clone(), band.rotation_epochs)
}

/// One stratum of several bands, in which each phase of each is split only nearly evenly.
fn capped_by_phase(bands: &[Band]) -> Stratum {
    let cuts = bands.iter().flat_map(|band| &band.phases).map(|phase| phase.end).collect();
    Stratum { cuts, ..Stratum::uncut(0..bands[bands.len() - 1].samples.end, 1) }
}
