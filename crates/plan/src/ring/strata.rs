//! Chooses the ranges of seats of which every worker gets an equal share.
//!
//! An even share of every lane keeps disks from overflowing, and keeps a sample from returning to the
//! workers that have most seats in its lane. Exact shares move many seats when the membership changes,
//! so they are spent on the largest samples, which decide how full a disk is.

use super::bands::Band;
use crate::seats::Stratum;

/// The last band is shared exactly, and the one before too if both hold at most one seat in so many.
const FEW_SEATS_DIVISOR: u32 = 16;

pub(super) fn strata(bands: &[Band]) -> Vec<Stratum> {
    let seats = bands[bands.len() - 1].samples.end;
    let has_few_seats = |band: &&Band| seats - band.samples.start <= seats / FEW_SEATS_DIVISOR;
    let exact = bands.iter().rev().take(2).filter(has_few_seats).count().max(1);
    let (others, largest) = bands.split_at(bands.len() - exact);
    let mut strata = match others {
        [] => Vec::new(),
        [band] if !band.is_sorted => vec![one_seat_of_each_phase(band)],
        _ => vec![rationed_by_phase(others)],
    };
    for band in largest {
        if band.is_sorted {
            strata.extend(band.shares.iter().map(|share| Stratum::uncut(share.clone(), 1)));
        } else {
            strata.push(one_seat_of_each_phase(band));
        }
    }
    strata
}

/// A cell spans its stratum, and the shares of a band that is not sorted are equally long.
fn one_seat_of_each_phase(band: &Band) -> Stratum {
    Stratum::uncut(band.samples.clone(), band.period)
}

fn rationed_by_phase(bands: &[Band]) -> Stratum {
    let cuts = bands.iter().flat_map(|band| &band.shares).map(|share| share.end).collect();
    Stratum { seats: 0..bands[bands.len() - 1].samples.end, cell_len: 1, cuts }
}
