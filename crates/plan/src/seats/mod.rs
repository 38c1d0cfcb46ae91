//! Which worker has which seat.
//!
//! A shuffle assigns samples to seats, and the membership assigns seats to workers. The second map is
//! balanced to one seat, depends on the set of names and not on its history, and changes little when
//! one name comes or goes.
//!
//! Seats are grouped into cells. In each round, every worker that still lacks seats picks a cell by a
//! hash of its name and the round, and takes what is left of it. A change of membership leaves
//! everyone's picks as they were, so most cells go to the same worker as before.

mod allocation;
mod caps;
mod quotas;
mod stratum;

pub(crate) use self::stratum::{Seat, Stratum};
use self::{
    allocation::{Allocation, Claimant},
    quotas::quotas,
};
use crate::{Membership, RandomKey, WorkerIx};

/// The map between seats and workers, in both directions.
pub(crate) struct Seats {
    /// One for each stratum, in the order of their seats.
    allocations: Vec<Allocation>,
    counts: Vec<u32>,
}

impl Seats {
    /// Deals the seats of `strata`, which must be consecutive and not empty, to the members.
    pub fn new(seed: u64, members: &Membership, strata: impl IntoIterator<Item = Stratum>) -> Self {
        let root = RandomKey::new(seed, "seats");
        let mut claimants: Vec<_> = (0..)
            .zip(members.names())
            .map(|(worker, name)| Claimant { worker, key: root.named(name), lacks: 0 })
            .collect();
        claimants.sort_by_key(|claimant| claimant.key.draw(u64::MAX));

        let mut strata: Vec<_> = strata.into_iter().collect();
        let quotas = quotas(&mut strata, claimants.len());
        let (mut allocations, mut counts) = (Vec::new(), vec![0; claimants.len()]);
        for (index, (stratum, quotas)) in (0..).zip(strata.into_iter().zip(quotas)) {
            for (claimant, quota) in claimants.iter().zip(&quotas) {
                counts[claimant.worker as usize] += quota;
            }
            let with_quota = |(claimant, lacks): (&Claimant, u32)| Claimant {
                key: claimant.key.with(index),
                lacks,
                ..*claimant
            };
            allocations
                .push(Allocation::new(stratum, claimants.iter().zip(quotas).map(with_quota).collect()));
        }
        allocations.sort_by_key(|allocation| allocation.seats().start);
        Self { allocations, counts }
    }

    /// How many seats each worker has.
    pub fn counts(&self) -> &[u32] {
        &self.counts
    }

    pub fn worker(&self, seat: Seat) -> WorkerIx {
        let index = self.allocations.partition_point(|allocation| allocation.seats().end <= seat);
        self.allocations[index].worker(seat)
    }

    /// The worker's seats, in no particular order.
    pub fn of(&self, worker: WorkerIx) -> impl Iterator<Item = Seat> {
        self.allocations.iter().flat_map(move |allocation| allocation.of(worker))
    }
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
                let count = |worker| seats.of(worker).filter(|seat| range.contains(seat)).count() as f64;
                let squares: f64 = (0..workers).map(|worker| (count(worker) - mean).powi(2)).sum();
                // By chance the two would be about equal.
                assert!(squares * 4.0 < range.len() as f64, "{workers} workers, {range:?}: {squares}");
            }
        }
    }
}
