//! Which worker has which seat.
//!
//! A shuffle assigns samples to seats, and the membership assigns seats to workers. The second map is
//! balanced to one seat, depends on the set of names and not on its history, and changes little when
//! one name comes or goes.
//!
//! Seats are grouped into cells. In each round, every worker that still lacks seats picks a cell by a
//! hash of its name and the round, and takes what is left of it. A change of membership leaves
//! everyone's picks as they were, so most cells go to the same worker as before.

mod quotas;
mod rations;

use std::ops::Range;

use self::{quotas::quotas, rations::Rations};
use crate::{Key, Membership, WorkerIx};

/// There are as many seats as samples.
pub(crate) type Seat = u32;

/// Bounds the time and memory that a stratum takes, however many seats it has.
const MAX_CELLS: u32 = 1 << 16;

/// A range of seats of which every worker gets an equal share.
#[derive(Clone, Debug)]
pub(crate) struct Stratum {
    pub seats: Range<Seat>,
    /// Seats go to workers so many at a time, evenly spaced over the stratum. Longer cells even out what
    /// lies within the stratum too, and move more seats when the membership changes.
    pub cell_len: u32,
    /// The ends of ranges within the stratum, of which every worker gets a nearly equal share.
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

pub(crate) struct Seats {
    strata: Vec<Shares>,
}

impl Seats {
    /// The strata are consecutive and not empty.
    pub fn new(seed: u64, members: &Membership, strata: impl IntoIterator<Item = Stratum>) -> Self {
        let root = Key::new(seed, "seats");
        let mut claimants: Vec<_> = (0..)
            .zip(members.names())
            .map(|(worker, name)| Claimant { worker, key: root.named(name), lacks: 0 })
            .collect();
        claimants.sort_by_key(|claimant| claimant.key.draw(u64::MAX));

        let mut strata: Vec<_> = strata.into_iter().collect();
        let quotas = quotas(&mut strata, claimants.len());
        let share = |(index, (stratum, quotas)): (u64, (Stratum, Vec<u32>))| {
            let claim = |(claimant, lacks): (&Claimant, u32)| Claimant {
                key: claimant.key.with(index),
                lacks,
                ..*claimant
            };
            Shares::new(stratum, claimants.iter().zip(quotas).map(claim).collect())
        };
        let mut strata: Vec<Shares> = (0..).zip(strata.into_iter().zip(quotas)).map(share).collect();
        strata.sort_by_key(|shares| shares.cells.seats.start);
        Self { strata }
    }

    pub fn worker(&self, seat: Seat) -> WorkerIx {
        self.strata[self.strata.partition_point(|shares| shares.cells.seats.end <= seat)].worker(seat)
    }

    /// In no particular order.
    pub fn of(&self, worker: WorkerIx) -> impl Iterator<Item = Seat> {
        self.strata.iter().flat_map(move |shares| shares.of(worker))
    }
}

#[derive(Clone, Copy)]
struct Claimant {
    worker: WorkerIx,
    key: Key,
    lacks: u32,
}

/// A stratum's seats, dealt round its cells like cards, so that each cell spans the whole range of sizes.
struct Cells {
    seats: Range<Seat>,
    count: u32,
}

impl Cells {
    fn new(Stratum { seats, cell_len, .. }: &Stratum) -> Self {
        Self { seats: seats.clone(), count: (seats.len() as u32).div_ceil(*cell_len).min(MAX_CELLS) }
    }

    fn len(&self, cell: u32) -> u32 {
        (self.seats.len() as u32).saturating_sub(cell).div_ceil(self.count)
    }

    /// Cells start at different points of the stratum, so that what is left of half-taken ones differs.
    fn seat(&self, cell: u32, place: u32) -> Seat {
        self.seats.start + (place + cell) % self.len(cell) * self.count + cell
    }

    /// The inverse of `seat`.
    fn locate(&self, seat: Seat) -> (u32, u32) {
        let offset = seat - self.seats.start;
        let (cell, row) = (offset % self.count, offset / self.count);
        let len = self.len(cell);
        (cell, (row + len - cell % len) % len)
    }
}

/// What one worker took of one cell.
struct Claim {
    cell: u16,
    worker: u16,
    places: Range<u32>,
}

/// One stratum, shared out.
struct Shares {
    cells: Cells,
    /// Sorted by cell, then place.
    claims: Vec<Claim>,
    first_claim_of_cell: Vec<u32>,
    claims_by_worker: Vec<u32>,
}

impl Shares {
    fn new(stratum: Stratum, claimants: Vec<Claimant>) -> Self {
        let cells = Cells::new(&stratum);
        let rations = Rations::new(&cells, &stratum.cuts, claimants.len() as u32);
        let mut claims = claim_in_rounds(&cells, claimants, rations);
        claims.sort_unstable_by_key(|claim| (claim.cell, claim.places.start));
        let indices = 0..claims.len() as u32;
        let opens_cell = |&index: &u32| claims[index as usize].places.start == 0;
        let first_claim_of_cell = indices.clone().filter(opens_cell).collect();
        let mut claims_by_worker: Vec<u32> = indices.collect();
        claims_by_worker.sort_by_key(|&index| claims[index as usize].worker);
        Self { cells, claims, first_claim_of_cell, claims_by_worker }
    }

    fn worker(&self, seat: Seat) -> WorkerIx {
        let (cell, place) = self.cells.locate(seat);
        let claims = &self.claims[self.first_claim_of_cell[cell as usize] as usize..];
        claims.iter().find(|claim| place < claim.places.end).expect("every seat is claimed").worker.into()
    }

    fn of(&self, worker: WorkerIx) -> impl Iterator<Item = Seat> {
        let claim = |&index: &u32| &self.claims[index as usize];
        let first = self.claims_by_worker.partition_point(|index| u32::from(claim(index).worker) < worker);
        let claims = self.claims_by_worker[first..].iter().map(claim);
        claims
            .take_while(move |claim| u32::from(claim.worker) == worker)
            .flat_map(|claim| claim.places.clone().map(|place| self.cells.seat(claim.cell.into(), place)))
    }
}

/// Takes about `cells * ln(cells)` picks: the last free cells are found by chance, like any other.
fn claim_in_rounds(cells: &Cells, mut claimants: Vec<Claimant>, mut rations: Rations) -> Vec<Claim> {
    let mut free: Vec<Range<u32>> = (0..cells.count).map(|cell| 0..cells.len(cell)).collect();
    let (mut claims, mut round) = (Vec::new(), 0);
    while !claimants.is_empty() {
        claimants.retain_mut(|claimant| {
            let cell = claimant.key.draw_below(round, cells.count);
            let free = &mut free[cell as usize];
            let taken = claimant.lacks.min(free.end - free.start);
            if taken > 0 && rations.allow(claimant, cell, round) {
                let places = free.start..free.start + taken;
                claims.push(Claim { cell: cell as u16, worker: claimant.worker as u16, places });
                free.start += taken;
                claimant.lacks -= taken;
            }
            claimant.lacks > 0
        });
        round += 1;
    }
    claims
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_directions_agree_and_every_stratum_is_balanced() {
        let mut strata = [(0..5, 4), (5..1_000, 6), (1_000..1_001, 1), (1_001..300_000, 4)]
            .map(|(seats, cell_len)| Stratum::uncut(seats, cell_len));
        strata[3].cuts = vec![1_002, 50_000, 200_000];
        for workers in [1, 2, 7, 240, 2_000] {
            let seats = Seats::new(1, &Membership::numbered(workers).unwrap(), strata.clone());
            let mut total = 0;
            for worker in 0..workers as u32 {
                let mut own: Vec<Seat> = seats.of(worker).collect();
                own.sort_unstable();
                own.dedup();
                assert!(own.iter().all(|&seat| seats.worker(seat) == worker));
                for range in strata.iter().map(|stratum| &stratum.seats).chain([&(0..300_000)]) {
                    let count = own.iter().filter(|seat| range.contains(seat)).count();
                    assert!((range.len() / workers..=range.len().div_ceil(workers)).contains(&count));
                }
                total += own.len();
            }
            assert_eq!(total, 300_000);
        }
    }

    #[test]
    fn ranges_between_cuts_are_shared_far_more_evenly_than_by_chance() {
        // The second job has more seats than there are cells.
        for workers in [240, 1_000] {
            let ends = (1..=12).map(|range| workers * range * (range + 8) / 2 + range);
            let cuts: Vec<Seat> = ends.collect();
            let stratum = Stratum { cuts: cuts.clone(), ..Stratum::uncut(0..cuts[11], 1) };
            let seats = Seats::new(1, &Membership::numbered(workers as usize).unwrap(), [stratum]);
            for range in cuts.windows(2).map(|pair| pair[0]..pair[1]) {
                let mean = range.len() as f64 / f64::from(workers);
                let share = |worker| seats.of(worker).filter(|seat| range.contains(seat)).count() as f64;
                let squares: f64 = (0..workers).map(|worker| (share(worker) - mean).powi(2)).sum();
                // By chance the two would be about equal.
                assert!(squares * 4.0 < range.len() as f64, "{workers} workers, {range:?}: {squares}");
            }
        }
    }
}
