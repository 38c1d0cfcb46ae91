//! The least link traffic that any scheme with uncoded storage can reach, when workers are very many.
//!
//! By the acyclic-set bound of index coding, bringing a sample that has `h` holders to `r` more costs at
//! least `r / (r + h)` of its size. The cheapest life for a sample is then a cycle: every `L` epochs it is
//! sent to its next `L` owners, while its last `h` owners still hold it. The test below searches all
//! lives over a finite segment limit and finds none cheaper, which is numerical evidence and not a proof.

/// The least link traffic, in passes an epoch, with `disk_slices` of disk on each worker. With few workers a
/// scheme can do better, because a sample's next owner often holds it already.
pub fn least_passes(disk_slices: f64) -> f64 {
    let (mut lean, mut rich) = (Cycle { epochs: 1.0, holders: 1.0 }, Cycle { epochs: 2.0, holders: 1.0 });
    while rich.disk() < disk_slices {
        (lean, rich) = (rich, rich.next());
    }
    let fraction = ((disk_slices - lean.disk()) / (rich.disk() - lean.disk())).max(0.0);
    (1.0 - fraction) / lean.gain() + fraction / rich.gain()
}

/// A sample's life: sent every so many `epochs`, while so many `holders` still have it.
#[derive(Clone, Copy)]
struct Cycle {
    epochs: f64,
    holders: f64,
}

impl Cycle {
    fn gain(self) -> f64 {
        self.epochs + self.holders
    }

    fn disk(self) -> f64 {
        (self.epochs + 1.0) / 2.0 + self.holders * (self.holders - 1.0) / (2.0 * self.epochs)
    }

    /// The cycle that gains one more for the least disk.
    fn next(self) -> Self {
        let (longer, wider) =
            (Self { epochs: self.epochs + 1.0, ..self }, Self { holders: self.holders + 1.0, ..self });
        if longer.disk() <= wider.disk() { longer } else { wider }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Future owners that may hold a sample, and the most other holders.
    const HORIZON: u32 = 7;
    const EXTRAS: u32 = 4;

    /// Value iteration over the ways in which one sample's holders can change. Returns a lower bound on
    /// the mean of link cost plus `disk_price` for each holder.
    fn least_mean_cost(disk_price: f64) -> f64 {
        let state = |future: u32, extras: u32| (future * (EXTRAS + 1) + extras) as usize;
        let mut value = vec![0.0; state(1 << HORIZON, 0)];
        let best_step = |value: &[f64], future: u32, extras: u32| {
            let holders = f64::from(1 + future.count_ones() + extras);
            let additions =
                (0..1 << HORIZON).filter(|added| added & future == 0 && (added | future) & 1 == 1);
            let moves = additions.flat_map(|added| (0..=EXTRAS).map(move |next_extras| (added, next_extras)));
            let cost = |(added, next_extras): (u32, u32)| {
                let receivers = f64::from(added.count_ones() + next_extras.saturating_sub(extras + 1));
                receivers / (receivers + holders) + value[state((future | added) >> 1, next_extras)]
            };
            disk_price * holders + moves.map(cost).fold(f64::MAX, f64::min) - value[state(future, extras)]
        };
        let mut steps = Vec::new();
        for _ in 0..300 {
            let states =
                (0..1 << HORIZON).flat_map(|future| (0..=EXTRAS).map(move |extras| (future, extras)));
            steps = states.map(|(future, extras)| best_step(&value, future, extras)).collect();
            for (value, step) in value.iter_mut().zip(&steps) {
                *value += step / 2.0;
            }
        }
        steps.into_iter().fold(f64::MAX, f64::min)
    }

    #[test]
    fn a_search_of_all_lives_finds_none_cheaper() {
        for disk in [1.2, 1.8, 2.2, 3.0, 3.5] {
            let price = (least_passes(disk) - least_passes(disk + 0.01)) / 0.01;
            let searched = least_mean_cost(price) - price * disk;
            assert!((searched / least_passes(disk) - 1.0).abs() < 0.002, "{disk} slices: {searched}");
        }
    }
}
