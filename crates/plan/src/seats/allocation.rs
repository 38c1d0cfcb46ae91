//! Hands out one stratum's seats, by picks that a change of membership leaves as they were.

use std::ops::Range;

use super::{
    caps::Caps,
    stratum::{Cells, Seat, Stratum},
};
use crate::{RandomKey, WorkerIx};

const SHARED: u16 = u16::MAX;

/// A worker that is picking seats.
#[derive(Clone, Copy)]
pub(super) struct Claimant {
    pub worker: WorkerIx,
    pub key: RandomKey,
    /// How many seats it is short of its quota.
    pub lacks: u32,
}

/// What one worker took of one cell.
struct Claim {
    cell: u16,
    worker: u16,
    places: Range<u32>,
}

/// Who has which seat of one stratum.
pub(super) struct Allocation {
    cells: Cells,
    /// Sorted by cell, then place.
    claims: Vec<Claim>,
    first_claim_of_cell: Vec<u32>,
    claims_by_worker: Vec<u32>,
    /// By cell, the worker that has all of it, or [`SHARED`]. Unlike the claims, this stays in a core's cache.
    sole_workers: Vec<u16>,
}

impl Allocation {
    pub fn new(stratum: Stratum, claimants: Vec<Claimant>) -> Self {
        let cells = Cells::new(&stratum);
        let caps = Caps::new(&cells, &stratum.cuts, claimants.len() as u32);
        let mut claims = claim_in_rounds(&cells, claimants, caps);
        claims.sort_unstable_by_key(|claim| (claim.cell, claim.places.start));
        let indices = 0..claims.len() as u32;
        let opens_cell = |&index: &u32| claims[index as usize].places.start == 0;
        let first_claim_of_cell = indices.clone().filter(opens_cell).collect();
        let mut claims_by_worker: Vec<u32> = indices.collect();
        claims_by_worker.sort_by_key(|&index| claims[index as usize].worker);
        let sole_worker = |claims: &[Claim]| if let [claim] = claims { claim.worker } else { SHARED };
        let sole_workers = claims.chunk_by(|one, next| one.cell == next.cell).map(sole_worker).collect();
        Self { cells, claims, first_claim_of_cell, claims_by_worker, sole_workers }
    }

    pub fn seats(&self) -> &Range<Seat> {
        &self.cells.seats
    }

    pub fn worker(&self, seat: Seat) -> WorkerIx {
        let worker = self.sole_workers[self.cells.cell_of(seat) as usize];
        if worker != SHARED {
            return worker.into();
        }
        let (cell, place) = self.cells.locate(seat);
        let claims = &self.claims[self.first_claim_of_cell[cell as usize] as usize..];
        claims.iter().find(|claim| place < claim.places.end).expect("every seat is claimed").worker.into()
    }

    pub fn of(&self, worker: WorkerIx) -> impl Iterator<Item = Seat> {
        let claim = |&index: &u32| &self.claims[index as usize];
        let first = self.claims_by_worker.partition_point(|index| u32::from(claim(index).worker) < worker);
        let claims = self.claims_by_worker[first..].iter().map(claim);
        claims
            .take_while(move |claim| u32::from(claim.worker) == worker)
            .flat_map(|claim| claim.places.clone().map(|place| self.cells.seat(claim.cell.into(), place)))
    }
}

/// Lets the claimants pick cells, round by round, until all have their quotas.
///
/// Takes about `cells * ln(cells)` picks: the last free cells are found by chance, like any other.
fn claim_in_rounds(cells: &Cells, mut claimants: Vec<Claimant>, mut caps: Caps) -> Vec<Claim> {
    let mut free: Vec<Range<u32>> = (0..cells.count).map(|cell| 0..cells.len(cell)).collect();
    let (mut claims, mut round) = (Vec::new(), 0);
    while !claimants.is_empty() {
        claimants.retain_mut(|claimant| {
            let cell = claimant.key.draw_below(round, cells.count);
            let free = &mut free[cell as usize];
            let taken = claimant.lacks.min(free.end - free.start);
            if taken > 0 && caps.try_take(claimant.worker, claimant.key, cell, round) {
                let places = free.start..free.start + taken;
                claims.push(Claim { cell: cell as u16, worker: claimant.worker as u16, places });
                free.start += taken;
                claimant.lacks -= taken;
            }
            claimant.lacks > 0
        });
        round += 1;
    }
    assert!(free.iter().all(Range::is_empty), "the quotas add up to the stratum");
    claims
}
