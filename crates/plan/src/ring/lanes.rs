//! Divides the corpus into lanes, from the seed, the sizes and the spare alone.
//!
//! Two neighbouring shapes share the corpus so as to fill the spare. Each part is cut into size bands,
//! each band into blocks of bounded length, and each block is dealt into one lane for every phase.

use std::ops::Range;

use super::{
    bands,
    lane::{Lane, MAX_LANE_LEN},
    shape::{Shape, Step},
};
use crate::{
    JobSpec, Key, SampleId, SizeProfile,
    seats::Stratum,
    segments::{Segments, link_bytes},
};

/// Workers' holdings are not exactly equal, and a copy that does not fit costs a whole plain send.
/// What is left over also lets a worker write a few samples before it frees those that decoded them.
const USABLE_SPARE: f64 = 0.975;

/// A sample only ever visits the seats of its lane, so no saving may make a lane thinner than this.
const THIN_LANE: u32 = 64;

/// A corpus too small even for lanes of this length does without some phases.
const SHORTEST_LANE: u32 = 4;

/// Of the cuts between bands, so many also divide the seats into strata. More would balance bytes
/// better, but move more seats when the membership changes.
const STRATUM_CUTS: usize = 3;

pub(super) struct Lanes {
    key: Key,
    parts: Vec<Part>,
    blocks: Vec<Block>,
    strata: Vec<Stratum>,
}

/// The samples that have one shape.
struct Part {
    samples: Range<SampleId>,
    shape: Shape,
    route: Vec<Step>,
}

struct Block {
    samples: Range<SampleId>,
    part: usize,
}

impl Lanes {
    pub fn new(spec: &JobSpec) -> Self {
        let parts = mix_shapes(&spec.sizes, 1.0 + USABLE_SPARE * spec.spare);
        let ranges: Vec<_> = parts.iter().map(|part| part.samples.clone()).collect();
        let min_band = THIN_LANE * parts[0].shape.period();
        let cuts = bands::cuts(&spec.sizes, &ranges, min_band, most_cuts(spec.sizes.samples()));
        let (mut blocks, mut strata) = (Vec::new(), Vec::new());
        for (index, part) in parts.iter().enumerate() {
            let phases = part.shape.period();
            let pieces =
                split(&part.samples, &cuts).into_iter().flat_map(|band| divide(band, phases * MAX_LANE_LEN));
            blocks.extend(pieces.map(|samples| Block { samples, part: index }));
            let seats = split(&part.samples, &cuts[..cuts.len().min(STRATUM_CUTS)]);
            strata.extend(seats.into_iter().map(|seats| Stratum { seats, phases }));
        }
        Self { key: Key::new(spec.seed, "ring"), parts, blocks, strata }
    }

    pub fn strata(&self) -> Vec<Stratum> {
        self.strata.clone()
    }

    /// The lane of a sample, or of a seat.
    pub fn of(&self, id: SampleId) -> Lane<'_> {
        let block = &self.blocks[self.block_index(id)];
        self.lane(block, (id - block.samples.start) % self.stride(block))
    }

    /// Every lane of the blocks that `ids` reaches into.
    pub fn near(&self, ids: Range<SampleId>) -> impl Iterator<Item = Lane<'_>> {
        let blocks = if ids.is_empty() {
            &[]
        } else {
            &self.blocks[self.block_index(ids.start)..=self.block_index(ids.end - 1)]
        };
        blocks
            .iter()
            .rev()
            .flat_map(move |block| (0..self.stride(block)).map(move |offset| self.lane(block, offset)))
    }

    /// The segments of a step. A ring counts as the id with the number of its first position, and all
    /// rings of a block cost about the same, whichever samples they draw.
    pub fn segments(&self, sizes: &SizeProfile) -> Segments {
        let mut totals = vec![0.0];
        for block in &self.blocks {
            let cost =
                link_bytes(sizes, block.samples.clone()) / f64::from(self.parts[block.part].shape.gain());
            totals.push(totals[totals.len() - 1] + cost);
        }
        Segments::weighted(sizes, |end| {
            let index = self.block_index(end);
            let Some(Block { samples, .. }) = self.blocks.get(index) else { return totals[index] };
            let share = f64::from(end - samples.start) / samples.len() as f64;
            totals[index] + share * (totals[index + 1] - totals[index])
        })
    }

    fn block_index(&self, id: SampleId) -> usize {
        self.blocks.partition_point(|block| block.samples.end <= id)
    }

    fn stride(&self, block: &Block) -> u32 {
        (block.samples.len() as u32 / SHORTEST_LANE).clamp(1, self.parts[block.part].shape.period())
    }

    fn lane(&self, block: &Block, offset: u32) -> Lane<'_> {
        let (Part { shape, route, .. }, stride) = (&self.parts[block.part], self.stride(block));
        let first = block.samples.start + offset;
        let len = (block.samples.end - first).div_ceil(stride);
        let phase = first % stride * shape.period() / stride;
        Lane { key: self.key.with(first.into()), first, stride, len, phase, shape: *shape, route }
    }
}

/// The one or two shapes that fill `disk` slices. The smallest samples get the shape with more copies:
/// for the same bytes they are more numerous, so they spread more evenly over the workers.
fn mix_shapes(sizes: &SizeProfile, disk: f64) -> Vec<Part> {
    let samples = sizes.samples();
    let least_samples = |shape: Shape| THIN_LANE * shape.period();
    // Shapes of up to two sources are always allowed, as even a tiny corpus should halve its bytes.
    let ladder = Shape::ladder().take_while(|&shape| shape.sources <= 2 || least_samples(shape) <= samples);
    let (fitting, beyond): (Vec<_>, Vec<_>) = ladder.partition(|shape| shape.disk() <= disk);
    let lean = *fitting.last().expect("the first shape needs no spare");
    let part = |samples, shape: Shape| Part { samples, shape, route: shape.route() };
    if let Some(&rich) = beyond.first() {
        let cut = sizes.smallest_share((disk - lean.disk()) / (rich.disk() - lean.disk()));
        let cut = cut.min(samples.saturating_sub(least_samples(lean)));
        if cut >= least_samples(rich) {
            return vec![part(0..cut, rich), part(cut..samples, lean)];
        }
    }
    vec![part(0..samples, lean)]
}

/// More bands mean less padding but thinner lanes; a larger corpus can improve on both.
fn most_cuts(samples: u32) -> usize {
    (samples.isqrt() as usize / 64).max(STRATUM_CUTS)
}

/// The pieces into which those of `cuts` that fall inside it divide `range`.
fn split(range: &Range<SampleId>, cuts: &[SampleId]) -> Vec<Range<SampleId>> {
    let mut bounds = vec![range.start, range.end];
    bounds.extend(cuts.iter().filter(|cut| range.contains(cut)));
    bounds.sort_unstable();
    bounds.windows(2).map(|pair| pair[0]..pair[1]).collect()
}

/// The fewest equal pieces of at most `max_len`.
fn divide(range: Range<SampleId>, max_len: u32) -> impl Iterator<Item = Range<SampleId>> {
    let len = range.len() as u64;
    let count = len.div_ceil(max_len.into());
    let bound = move |index: u64| range.start + (len * index / count) as u32;
    (0..count).map(move |index| bound(index)..bound(index + 1))
}
