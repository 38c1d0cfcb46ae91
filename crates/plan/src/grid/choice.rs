//! Which shapes a disk can afford. This decides slices, so it is all in integers: shares are fixed-point numbers.

use std::{cmp::Ordering, ops::Range};

use super::{Shape, Weight};

/// The fixed-point number 1.
const ONE: u128 = 1 << 40;
/// Disk that the layout leaves for writes that await a sync, in slices.
const MARGIN: u128 = ONE / 50;
/// Far more than any shape can use. It keeps products within 128 bits.
const MOST_SPARE: f64 = 65_536.0;
/// The padding of a scattered lot is worked out from so many ranges of its sizes.
const QUANTILES: u64 = 256;
/// One choice holds for a band more with each so many bands that lie between it and the nearer end of the lot.
const BANDS_A_REPEAT: u32 = 64;

/// The share of a lot that one round reads.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    share: u128,
    /// Rounds end in the middle of passes.
    pub cuts_passes: bool,
}

impl Reading {
    pub fn new(weight: Weight, rounds: u32) -> Self {
        let (read, whole) = (weight.millionths(), Weight::ONE.millionths() * rounds);
        Self { share: u128::from(read) * ONE / u128::from(whole), cuts_passes: !read.is_multiple_of(whole) }
    }
}

/// The disk that a lot may use, on all workers together, for each of its bytes.
#[derive(Clone, Copy)]
pub(super) struct Copies(u128);

/// What a shape costs for each byte of a band.
#[derive(Clone, Copy)]
struct Cost {
    disk: u128,
    /// In each round.
    link: u128,
    shape: &'static Shape,
}

impl Cost {
    fn of(shape: &'static Shape, Reading { share, .. }: Reading, padding: impl FnOnce() -> u128) -> Self {
        let for_each_row = |count: u32| u128::from(count) * ONE / u128::from(shape.rows());
        let (full, idle) = (for_each_row(shape.disk().full), for_each_row(shape.disk().idle));
        let padding = if shape.roles() > 1 { padding() } else { 0 };
        let disk = if share > ONE { full + share - ONE } else { idle + share * (full - idle) / ONE };
        Self {
            disk: disk + padding * for_each_row(shape.disk().xors) / ONE,
            link: share * (ONE + padding) / ONE * for_each_row(shape.packets().len() as u32) / ONE,
            shape,
        }
    }
}

/// Orders two steps from a leaner shape to a richer one. The one that saves more for its disk comes first.
fn by_saving([lean, rich]: [Cost; 2], [other_lean, other_rich]: [Cost; 2]) -> Ordering {
    let saving = (lean.link - rich.link) * (other_rich.disk - other_lean.disk);
    ((other_lean.link - other_rich.link) * (rich.disk - lean.disk)).cmp(&saving)
}

/// The lower convex hull: the shapes that no mix of others beats, leanest first.
fn hull(costs: impl Iterator<Item = Cost>) -> Vec<Cost> {
    let (mut costs, mut hull) = (Vec::from_iter(costs), Vec::<Cost>::new());
    costs.sort_by_key(|cost| (cost.disk, cost.link));
    for cost in costs {
        if hull.last().is_none_or(|last| cost.link < last.link) {
            while matches!(hull[..], [.., lean, last] if by_saving([lean, cost], [lean, last]).is_lt()) {
                hull.pop();
            }
            hull.push(cost);
        }
    }
    hull
}

/// By how much the longer of two samples exceeds the mean, given the bytes of equally long ranges in rising order.
fn padding(range_bytes: &[u64]) -> u128 {
    let longer: u128 = (0..).zip(range_bytes).map(|(rank, &bytes)| (2 * rank + 1) * u128::from(bytes)).sum();
    let mean = range_bytes.len() as u128 * u128::from(range_bytes.iter().sum::<u64>());
    (longer * ONE / mean.max(1)).saturating_sub(ONE)
}

/// Divides the disk of a round and the spare among sources of so many bytes, always where it saves the link most.
pub(super) fn share_disk(sources: &[(u64, Weight)], rounds: u32, spare: f64) -> Vec<Copies> {
    let bytes = |source: usize| u128::from(sources[source].0.max(1));
    let costs = |weight| Shape::all().iter().map(move |it| Cost::of(it, Reading::new(weight, rounds), || 0));
    let hulls = Vec::from_iter(sources.iter().map(|&(_, weight)| hull(costs(weight))));
    let epoch_bytes: u128 = sources.iter().map(|&(bytes, weight)| u128::from(weight.times(bytes))).sum();
    let slices = ONE / u128::from(rounds) + (spare.min(MOST_SPARE) * ONE as f64) as u128;

    let mut given = Vec::from_iter(hulls.iter().map(|hull| hull[0].disk));
    let least = given.iter().enumerate().map(|(source, disk)| disk * bytes(source)).sum();
    let mut room = (slices.saturating_sub(MARGIN) * epoch_bytes).saturating_sub(least);
    let mut steps = Vec::new();
    for (source, hull) in hulls.iter().enumerate() {
        steps.extend(hull.windows(2).map(|pair| ([pair[0], pair[1]], source)));
    }
    steps.sort_by(|&(one, _), &(other, _)| by_saving(one, other));
    for ([lean, rich], source) in steps {
        let more = (rich.disk - lean.disk).min(room / bytes(source));
        given[source] += more;
        room -= more * bytes(source);
    }
    let left_over = room / (0..sources.len()).map(bytes).sum::<u128>();
    given.into_iter().map(|disk| Copies(disk + left_over)).collect()
}

/// A lot that is yet to be divided into bands.
pub(super) struct Rows<'a> {
    pub count: u32,
    pub readers: u32,
    /// The bytes of a range of places, if they are in the order of size.
    pub bytes: &'a dyn Fn(Range<u64>) -> u64,
}

impl Rows<'_> {
    /// Shapes, each with a number of bands, from the last row down. Each is the richest that all the remaining rows
    /// could afford too. A lot whose passes are cut is scattered, so that all its rows weigh the same.
    pub fn choose_shapes(&self, reading: Reading, Copies(copies): Copies) -> Vec<(&'static Shape, u32)> {
        let weight_below = |row: u32| match reading.cuts_passes {
            true => u128::from(row),
            false => self.bytes_of(0..row).into(),
        };
        let scattered_padding = reading.cuts_passes.then(|| self.padding_of_all());
        let widest = Shape::all().iter().map(Shape::rows).max().unwrap_or(1);
        let (mut left, mut room, mut held_back) = (self.count, copies * weight_below(self.count), 0);
        let mut chosen = Vec::new();
        while left > 0 {
            let next = (left.saturating_sub(widest)..left).map(|row| self.bytes_of(row..row + 1));
            let (next, remaining) = (Vec::from_iter(next), weight_below(left));
            let hull = hull(Shape::all().iter().filter(|it| it.rows() <= left).map(|shape| {
                let own_padding = || padding(&next[next.len() - shape.rows() as usize..]);
                Cost::of(shape, reading, || scattered_padding.unwrap_or_else(own_padding))
            }));
            // A band ticks as a whole, so one that a round cuts has samples on the disk that the round does not read.
            let reserve = |shape: &Shape| {
                let unread = if reading.cuts_passes { shape.disk().full - shape.disk().idle } else { 0 };
                u128::max(held_back, u128::from(unread) * ONE)
            };
            let affordable = hull.iter().rfind(|it| it.disk * remaining + reserve(it.shape) <= room);
            let &Cost { disk, shape, .. } = affordable.unwrap_or(&hull[0]);
            let bands = 1 + left.min(self.count - left) / (BANDS_A_REPEAT * shape.rows());
            left -= bands * shape.rows();
            room = room.saturating_sub(disk * (remaining - weight_below(left)));
            held_back = reserve(shape);
            chosen.push((shape, bands));
        }
        chosen
    }

    fn bytes_of(&self, rows: Range<u32>) -> u64 {
        let place = |row| u64::from(row) * u64::from(self.readers);
        (self.bytes)(place(rows.start)..place(rows.end))
    }

    fn padding_of_all(&self) -> u128 {
        let places = u64::from(self.count) * u64::from(self.readers);
        let ranges = QUANTILES.min(places);
        let edge = |range| places * range / ranges;
        padding(&Vec::from_iter((0..ranges).map(|range| (self.bytes)(edge(range)..edge(range + 1)))))
    }
}
