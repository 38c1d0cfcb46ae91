//! How big a ring is, how much side information it uses, and the route of its samples.

use crate::Key;

/// Each source adds 3 to the gain. Past this there is almost nothing left to save.
const MAX_SOURCES: u32 = 24;
// Workers keep a bit for each step of a period.
const _: () = assert!(2 * MAX_SOURCES <= u64::BITS);

/// Rings of `ring_len` samples, decoded with the slices of the last `sources` epochs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Shape {
    pub ring_len: u32,
    pub sources: u32,
}

/// One epoch of a period: each sample takes the seat that the ring-mate `mate` places further on had in
/// the `source`-th of the epochs just before the period.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Step {
    pub source: u32,
    pub mate: u32,
}

impl Shape {
    /// The shapes worth having, by rising disk and gain. Rings longer than three need more disk for the
    /// same gain (but for 4 x 2, by under 1%) and waste more on padding.
    pub fn ladder() -> impl Iterator<Item = Self> {
        let lean = [(2, 1), (3, 1), (2, 2)].into_iter();
        lean.chain((2..=MAX_SOURCES).map(|sources| (3, sources)))
            .map(|(ring_len, sources)| Self { ring_len, sources })
    }

    /// In epochs.
    pub fn period(self) -> u32 {
        (self.ring_len - 1) * self.sources
    }

    pub fn gain(self) -> u32 {
        self.ring_len * self.sources
    }

    /// The first step whose owner still holds a sample during `step`. Owners of the period's last steps
    /// keep it to the end, as side information for the next period.
    pub fn first_holder(self, step: u32) -> u32 {
        step.min(self.period() - self.sources)
    }

    /// The mean number of copies of a sample, which is the disk in slices.
    pub fn disk(self) -> f64 {
        let copies: u32 = (0..self.period()).map(|step| self.period() - self.first_holder(step)).sum();
        f64::from(copies) / f64::from(self.period())
    }

    /// Every step once, ending on one step of each source in order, so that those become the next
    /// period's sources. Of such orders, one that least often repeats a move between two seats:
    /// a repeat shows as a correlation between epochs in who passes samples to whom.
    pub fn route(self) -> Vec<Step> {
        let key = Key::new(0, "route");
        let routes = (0..64).map(|attempt| self.random_route(key.with(attempt)));
        routes.min_by_key(|route| self.repeated_moves(route)).expect("there are attempts")
    }

    fn random_route(self, key: Key) -> Vec<Step> {
        let last_mate = |source: u32| 1 + key.draw_below(source.into(), self.ring_len - 1);
        let steps =
            (0..self.sources).flat_map(|source| (1..self.ring_len).map(move |mate| Step { source, mate }));
        let (last, mut route): (Vec<_>, Vec<_>) = steps.partition(|step| step.mate == last_mate(step.source));
        key.with(u64::MAX).shuffle(&mut route);
        route.extend(last);
        route
    }

    fn repeated_moves(self, route: &[Step]) -> usize {
        let own_seats = (0..self.sources).map(|source| Step { source, mate: 0 });
        let path: Vec<Step> = own_seats.chain(route.iter().copied()).collect();
        let describe = |from: Step, to: Step| {
            (from.source, to.source, (self.ring_len + to.mate - from.mate) % self.ring_len)
        };
        let mut moves: Vec<_> =
            path.windows(2).map(|pair| describe(pair[0], pair[1]).min(describe(pair[1], pair[0]))).collect();
        moves.sort_unstable();
        moves.windows(2).filter(|pair| pair[0] == pair[1]).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_rung_buys_gain_with_disk() {
        let rungs: Vec<_> = Shape::ladder().map(|shape| (shape.disk(), shape.gain())).collect();
        assert_eq!(rungs[..5], [(1.0, 2), (1.5, 3), (2.0, 4), (2.75, 6), (4.0, 9)]);
        assert!(rungs.windows(2).all(|pair| pair[0].0 < pair[1].0 && pair[0].1 < pair[1].1));
    }

    #[test]
    fn the_default_shapes_never_repeat_a_move() {
        for sources in [2, 3] {
            let shape = Shape { ring_len: 3, sources };
            assert_eq!(shape.repeated_moves(&shape.route()), 0);
        }
    }
}
