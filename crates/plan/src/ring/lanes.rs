//! Divides the corpus into lanes, from the seed, the sizes before compression and the spare alone.
//!
//! Two neighbouring shapes share the corpus so as to fill the spare. Each part is cut into size bands,
//! each band into one share for every phase, and each share into lanes of bounded length.

use std::{collections::BTreeMap, ops::Range};

use super::{
    bands::{self, Band, equal_pieces},
    lane::{Lane, MAX_LANE_LEN, Mix, era_periods},
    shape::{Shape, Step},
    strata::strata,
};
use crate::{
    Epoch, JobSpec, Key, Permutation, SampleId, SizeProfile,
    seats::{Seat, Stratum},
    segments::{Segments, link_bytes},
};

/// Workers' holdings are not exactly equal, and a copy that does not fit costs a whole plain send.
/// What is left over also lets a worker write a few samples before it frees those that decoded them.
const USABLE_SPARE: f64 = 0.975;

/// A shape is mixed in only if it gets so many samples. Its lanes would otherwise be thin for little gain.
const LEAST_SAMPLES_A_PHASE: u32 = 64;

pub(super) struct Lanes {
    key: Key,
    sizes: SizeProfile,
    era_periods: u64,
    parts: Vec<Part>,
    /// In the order of their seats.
    lanes: Vec<Outline>,
    strata: Vec<Stratum>,
}

/// The samples that have one shape.
struct Part {
    samples: Range<SampleId>,
    shape: Shape,
    route: Vec<Step>,
}

/// What tells one lane from the others of its part.
struct Outline {
    seats: Range<Seat>,
    part: usize,
    phase: u32,
    mix: Option<Mix>,
    /// What it would cost to send each of its samples once.
    link_bytes: f64,
}

impl Lanes {
    pub fn new(spec: &JobSpec) -> Self {
        let (sizes, key) = (&spec.sizes.uncompressed(), Key::new(spec.seed, "ring"));
        let parts = mix_shapes(sizes, 1.0 + USABLE_SPARE * spec.spare);
        let whole = |part: &Part| Band::new(sizes, part.samples.clone(), part.shape.period());
        let bands = bands::cut(sizes, parts.iter().map(whole).collect());
        let mut lanes = Vec::new();
        for (number, band) in (0..).zip(&bands) {
            let part = parts.partition_point(|part| part.samples.end <= band.samples.start);
            let order = Permutation::new(key.named("mix").with(number.into()), band.samples.len() as u32);
            let mix = (!band.is_sorted).then_some(Mix { first: band.samples.start, order });
            let phases = band.shares.len() as u32;
            for (index, share) in (0..).zip(&band.shares) {
                // Each band's widest share, which pads most, falls in another phase than the last band's.
                let phase = (index + number) % phases * band.period / phases;
                for seats in equal_pieces(share.clone(), (share.len() as u32).div_ceil(MAX_LANE_LEN)) {
                    let like = if band.is_sorted { &seats } else { &band.samples };
                    let link_bytes = link_bytes(sizes, like.clone()) / like.len() as f64 * seats.len() as f64;
                    lanes.push(Outline { seats, part, phase, mix, link_bytes });
                }
            }
        }
        Self {
            key,
            era_periods: era_periods(sizes.samples()),
            parts,
            lanes,
            strata: strata(sizes, &bands),
            sizes: sizes.clone(),
        }
    }

    pub fn strata(&self) -> Vec<Stratum> {
        self.strata.clone()
    }

    pub fn of(&self, seat: Seat) -> Lane<'_> {
        self.lane(&self.lanes[self.index(seat)])
    }

    /// Every lane that has some of `seats`.
    pub fn within(&self, seats: Range<Seat>) -> impl Iterator<Item = Lane<'_>> {
        let from_first = self.lanes[self.index(seats.start)..].iter();
        from_first
            .take_while(move |outline| outline.seats.start.max(seats.start) < seats.end)
            .map(|outline| self.lane(outline))
    }

    /// For filling empty disks. A sample counts as the seat with its slot.
    pub fn layout_segments(&self) -> Segments {
        self.segments(|_| 1.0)
    }

    /// For the step to `epoch`. A ring counts as the seat whose slot is its first position.
    ///
    /// The richer shape gives disks most to write for a byte on the link, so it comes early, while a
    /// slow disk still has time to catch up.
    fn step_segments(&self, epoch: Epoch) -> Segments {
        let segments = self.segments(|lane| match lane.clock(epoch) {
            (_, 0) => f64::from(lane.shape.period()) / f64::from(lane.shape.gain()),
            _ => 0.0,
        });
        segments.hastening(self.parts[self.parts.len() - 1].samples.start)
    }

    /// A lane's bytes are spread evenly over its seats, since its samples come in random order.
    fn segments(&self, share_sent: impl Fn(&Lane) -> f64) -> Segments {
        let mut totals = vec![0.0];
        for outline in &self.lanes {
            totals.push(totals[totals.len() - 1] + outline.link_bytes * share_sent(&self.lane(outline)));
        }
        Segments::weighted(&self.sizes, |end| {
            let index = self.index(end);
            let Some(Outline { seats, .. }) = self.lanes.get(index) else { return totals[index] };
            let share = f64::from(end - seats.start) / seats.len() as f64;
            totals[index] + share * (totals[index + 1] - totals[index])
        })
    }

    fn index(&self, seat: Seat) -> usize {
        self.lanes.partition_point(|outline| outline.seats.end <= seat)
    }

    fn lane<'a>(&'a self, outline: &'a Outline) -> Lane<'a> {
        let Part { shape, route, .. } = &self.parts[outline.part];
        let (first, len) = (outline.seats.start, outline.seats.len() as u32);
        let (key, mix) = (self.key.with(first.into()), outline.mix.as_ref());
        Lane {
            key,
            first,
            len,
            mix,
            phase: outline.phase,
            era_periods: self.era_periods,
            shape: *shape,
            route,
        }
    }
}

/// The segments of the steps that were lately asked for.
#[derive(Default)]
pub(super) struct Steps(BTreeMap<Epoch, Segments>);

impl Steps {
    pub fn to(&mut self, lanes: &Lanes, epoch: Epoch) -> &Segments {
        if !self.0.contains_key(&epoch) {
            let longest = lanes.parts.iter().map(|part| part.shape.period()).max().unwrap_or(0);
            self.0.retain(|kept, _| kept.abs_diff(epoch) <= longest.into());
        }
        self.0.entry(epoch).or_insert_with(|| lanes.step_segments(epoch))
    }
}

/// The one or two shapes that fill `disk` slices. The smallest samples get the shape with more copies:
/// for the same bytes they are more numerous, so they spread more evenly over the workers.
fn mix_shapes(sizes: &SizeProfile, disk: f64) -> Vec<Part> {
    let samples = sizes.samples();
    let least_samples = |shape: Shape| LEAST_SAMPLES_A_PHASE * shape.period();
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
