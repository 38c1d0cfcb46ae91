//! How big a ring is, how much side information it uses, and the route of its samples.

use crate::RandomKey;

/// The most sources that a shape has. Each adds 3 to the gain, and past this almost nothing is left to save.
const MAX_SOURCES: u32 = 24;
// Workers keep a bit for each phase of a rotation.
const _: () = assert!(2 * MAX_SOURCES <= u64::BITS);

/// Rings of `ring_len` samples, decoded with the slices of the last `sources` epochs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Shape {
    pub ring_len: u32,
    pub sources: u32,
}

/// What happens in one phase: each sample takes the seat that the ring-mate `mate` places further on had in
/// the `source`-th of the epochs just before the rotation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Move {
    pub source: u32,
    pub mate: u32,
}

impl Shape {
    /// The shapes worth having, by rising disk and gain. Rings longer than three need more disk for the
    /// same gain (but for 4 x 2, by under 1%) and waste more on padding.
    pub fn candidates() -> impl Iterator<Item = Self> {
        let lean = [(2, 1), (3, 1), (2, 2)].into_iter();
        lean.chain((2..=MAX_SOURCES).map(|sources| (3, sources)))
            .map(|(ring_len, sources)| Self { ring_len, sources })
    }

    pub fn rotation_epochs(self) -> u32 {
        (self.ring_len - 1) * self.sources
    }

    /// Deliveries for each packet sent.
    pub fn gain(self) -> u32 {
        self.ring_len * self.sources
    }

    /// The first phase whose owner still holds a sample during `phase`. Owners in the rotation's last phases
    /// keep it to the end, as side information for the next rotation.
    pub fn first_holder(self, phase: u32) -> u32 {
        phase.min(self.rotation_epochs() - self.sources)
    }

    /// The mean number of copies of a sample, which is the disk in slices.
    pub fn disk(self) -> f64 {
        let copies: u32 =
            (0..self.rotation_epochs()).map(|phase| self.rotation_epochs() - self.first_holder(phase)).sum();
        f64::from(copies) / f64::from(self.rotation_epochs())
    }

    /// The move of each phase. Every move comes once, ending on one of each source in order, so that those
    /// become the next rotation's sources. Of such orders, one that least often repeats a move between two
    /// seats: a repeat shows as a correlation between epochs in who passes samples to whom.
    pub fn route(self) -> Vec<Move> {
        let key = RandomKey::new(0, "route");
        let routes = (0..64).map(|attempt| self.random_route(key.with(attempt)));
        routes.min_by_key(|route| self.repeated_moves(route)).expect("there are attempts")
    }

    fn random_route(self, key: RandomKey) -> Vec<Move> {
        let last_mate = |source: u32| 1 + key.draw_below(source.into(), self.ring_len - 1);
        let moves =
            (0..self.sources).flat_map(|source| (1..self.ring_len).map(move |mate| Move { source, mate }));
        let (last, mut route): (Vec<_>, Vec<_>) = moves.partition(|it| it.mate == last_mate(it.source));
        key.with(u64::MAX).shuffle(&mut route);
        route.extend(last);
        route
    }

    fn repeated_moves(self, route: &[Move]) -> usize {
        let own_seats = (0..self.sources).map(|source| Move { source, mate: 0 });
        let path: Vec<Move> = own_seats.chain(route.iter().copied()).collect();
        let describe = |from: Move, to: Move| {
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
    fn each_shape_gains_more_than_the_last_and_takes_more_disk() {
        let shapes: Vec<_> = Shape::candidates().map(|shape| (shape.disk(), shape.gain())).collect();
        assert_eq!(shapes[..5], [(1.0, 2), (1.5, 3), (2.0, 4), (2.75, 6), (4.0, 9)]);
        assert!(shapes.windows(2).all(|pair| pair[0].0 < pair[1].0 && pair[0].1 < pair[1].1));
    }

    #[test]
    fn the_default_shapes_never_repeat_a_move() {
        for sources in [2, 3] {
            let shape = Shape { ring_len: 3, sources };
            assert_eq!(shape.repeated_moves(&shape.route()), 0);
        }
    }
}
