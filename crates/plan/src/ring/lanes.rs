//! Divides the corpus into lanes, from the seed, the sizes before compression and the spare alone.
//!
//! Two neighbouring shapes divide the corpus so as to fill the spare. Each part is cut into size bands,
//! each band into one range for every phase, and each range into lanes of bounded length.

use std::{collections::BTreeMap, ops::Range};

use super::{
    bands::{self, Band, equal_pieces},
    lane::{BandOrder, Lane, MAX_LANE_LEN, era_rotations},
    shape::{Move, Shape},
    strata::strata,
};
use crate::{
    Epoch, JobSpec, NarrowId, Permutation, RandomKey, SchemeKind, SizeProfile,
    seats::{Seat, Stratum},
    segments::{HEADER_BYTES, Segments, link_bytes},
};

/// The fraction of the spare that the layout fills. Workers' holdings are not exactly equal, and
/// a copy that does not fit costs a whole plain send.
/// What is left over also lets a worker write a few samples before it frees those that decoded them.
const USABLE_SPARE: f64 = 0.975;

/// A shape is mixed in only if it gets so many samples. Its lanes would otherwise be thin for little gain.
const LEAST_SAMPLES_A_PHASE: u32 = 64;

pub(super) struct Lanes {
    key: RandomKey,
    sizes: SizeProfile,
    era_rotations: u64,
    parts: Vec<Part>,
    /// In the order of their seats.
    lanes: Vec<LaneSpec>,
    strata: Vec<Stratum>,
}

/// The samples that have one shape.
struct Part {
    samples: Range<NarrowId>,
    shape: Shape,
    route: Vec<Move>,
}

/// What tells one lane from the others of its part.
struct LaneSpec {
    seats: Range<Seat>,
    /// The samples from which its own are drawn.
    like: Range<NarrowId>,
    part: usize,
    first_phase: u32,
    mix: Option<BandOrder>,
    /// What it would cost to send each of its samples once.
    link_bytes: f64,
}

/// The lanes that one step sends plain.
#[derive(Clone, Copy, Debug, Default)]
pub struct Restart {
    /// Their share of the corpus.
    pub of_corpus: f64,
    /// About the share that they would have had of a usual step.
    pub of_step: f64,
}

impl Lanes {
    pub fn new(spec: &JobSpec) -> Self {
        let (sizes, key) = (&spec.sizes.uncompressed(), RandomKey::new(spec.seed, "ring"));
        let parts = mix_shapes(sizes, 1.0 + USABLE_SPARE * spec.spare);
        let whole = |part: &Part| Band::new(sizes, part.samples.clone(), part.shape.rotation_epochs());
        let bands = bands::cut(sizes, parts.iter().map(whole).collect());
        let mut lanes = Vec::new();
        for (number, band) in (0..).zip(&bands) {
            let part = parts.partition_point(|part| part.samples.end <= band.samples.start);
            let order = Permutation::new(key.named("mix").with(number.into()), band.samples.len() as u32);
            let mix = (!band.is_sorted).then_some(BandOrder { first: band.samples.start, order });
            let count = band.phases.len() as u32;
            for (index, range) in (0..).zip(&band.phases) {
                // Each band's widest range, which pads most, falls in another phase than the last band's.
                let first_phase = (index + number) % count * band.rotation_epochs / count;
                for seats in equal_pieces(range.clone(), (range.len() as u32).div_ceil(MAX_LANE_LEN)) {
                    let like = if band.is_sorted { &seats } else { &band.samples };
                    let link_bytes = link_bytes(sizes, like.clone()) / like.len() as f64 * seats.len() as f64;
                    lanes.push(LaneSpec { like: like.clone(), seats, part, first_phase, mix, link_bytes });
                }
            }
        }
        Self {
            key,
            era_rotations: era_rotations(sizes.narrow_samples()),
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

    pub fn all(&self) -> impl Iterator<Item = Lane<'_>> {
        self.lanes.iter().map(|spec| self.lane(spec))
    }

    /// Every lane that has some of `seats`.
    pub fn within(&self, seats: Range<Seat>) -> impl Iterator<Item = Lane<'_>> {
        let from_first = self.lanes[self.index(seats.start)..].iter();
        from_first
            .take_while(move |spec| spec.seats.start.max(seats.start) < seats.end)
            .map(|spec| self.lane(spec))
    }

    pub fn longest_rotation(&self) -> u32 {
        self.parts.iter().map(|part| part.shape.rotation_epochs()).max().unwrap_or(0)
    }

    /// Later eras repeat the first restarts.
    pub fn heaviest_restart(&self) -> Restart {
        let all_bytes: f64 = self.lanes.iter().map(|spec| spec.link_bytes).sum();
        let mut by_epoch = BTreeMap::<Epoch, Restart>::new();
        for (spec, lane) in self.lanes.iter().zip(self.all()) {
            let (restart, share) =
                (by_epoch.entry(lane.first_restart()).or_default(), spec.link_bytes / all_bytes);
            restart.of_corpus += share;
            restart.of_step += share * f64::from(lane.shape.rotation_epochs());
        }
        by_epoch.into_values().max_by(|a, b| a.of_corpus.total_cmp(&b.of_corpus)).unwrap_or_default()
    }

    /// The segments of a stream that fills empty disks. A sample counts as the seat with its slot.
    pub fn layout_segments(&self) -> Segments {
        self.segments(|_| 1.0)
    }

    /// The segments of the step to `epoch`. A ring counts as the seat whose slot is its first position.
    ///
    /// The richer shape gives disks most to write for a byte on the link, so it comes early, while a
    /// slow disk still has time to catch up.
    fn step_segments(&self, epoch: Epoch) -> Segments {
        let segments = self.segments(|lane| match lane.clock(epoch) {
            (_, 0) => f64::from(lane.shape.rotation_epochs()) / f64::from(lane.shape.gain()),
            _ => 0.0,
        });
        segments.bringing_forward(self.parts[self.parts.len() - 1].samples.start)
    }

    /// Cuts a stream that sends this fraction of each lane's bytes. They are spread evenly over the lane's
    /// seats, since its samples come in random order.
    fn segments(&self, fraction_sent: impl Fn(&Lane) -> f64) -> Segments {
        let mut totals = vec![0.0];
        for spec in &self.lanes {
            totals.push(totals[totals.len() - 1] + spec.link_bytes * fraction_sent(&self.lane(spec)));
        }
        Segments::weighted(&self.sizes, |end| {
            let index = self.index(end);
            let Some(LaneSpec { seats, .. }) = self.lanes.get(index) else { return totals[index] };
            let fraction = f64::from(end - seats.start) / seats.len() as f64;
            totals[index] + fraction * (totals[index + 1] - totals[index])
        })
    }

    /// The place of the seat's lane among [`Self::all`].
    pub fn index(&self, seat: Seat) -> usize {
        self.lanes.partition_point(|spec| spec.seats.end <= seat)
    }

    fn lane<'a>(&'a self, spec: &'a LaneSpec) -> Lane<'a> {
        let Part { shape, route, .. } = &self.parts[spec.part];
        let (first, len) = (spec.seats.start, spec.seats.len() as u32);
        let (key, mix) = (self.key.with(first.into()), spec.mix.as_ref());
        Lane {
            key,
            first,
            len,
            mix,
            first_phase: spec.first_phase,
            era_rotations: self.era_rotations,
            shape: *shape,
            route,
        }
    }
}

/// Whether the default ring, whose phases hold equal bytes before compression, has one that holds over twice its share
/// of the stored bytes. Its epochs would come near to half of uncoded delivery, or exceed it.
///
/// Slices depend on the answer, so it must never change. `stored_sizes` go by id. A corpus too large for a ring has no phases.
pub fn is_unbalanced_by_compression(
    uncompressed: &SizeProfile,
    stored_sizes: impl Iterator<Item = u64>,
) -> bool {
    let Ok(samples) = NarrowId::try_from(uncompressed.samples()) else { return false };
    let lanes = Lanes::new(&JobSpec::of_sizes(SchemeKind::Ring, 2.0, uncompressed.clone()));
    // Exact, since a profile's runs would hide what differs within them.
    let edges = lanes.lanes.iter().flat_map(|lane| [lane.like.start, lane.like.end]).chain([0, samples]);
    let mut stored_before = BTreeMap::from_iter(edges.map(|edge| (edge, 0)));
    let (mut sizes, mut counted, mut sum) = (stored_sizes.map(|size| HEADER_BYTES + size), 0, 0);
    for (&edge, bytes) in &mut stored_before {
        sum += sizes.by_ref().take((edge - counted) as usize).sum::<u64>();
        (*bytes, counted) = (sum, edge);
    }
    let excess = |bytes: &dyn Fn(Range<NarrowId>) -> f64| {
        let mut phases =
            Vec::from_iter(lanes.parts.iter().map(|it| vec![0.0; it.shape.rotation_epochs() as usize]));
        for LaneSpec { seats, like, part, first_phase, .. } in &lanes.lanes {
            phases[*part][*first_phase as usize] +=
                bytes(like.clone()) / like.len() as f64 * seats.len() as f64;
        }
        let if_all_were_heaviest =
            |part: &Vec<f64>| part.iter().copied().fold(0.0, f64::max) * part.len() as f64;
        phases.iter().map(if_all_were_heaviest).sum::<f64>() / bytes(0..uncompressed.narrow_samples())
    };
    excess(&|ids| (stored_before[&ids.end] - stored_before[&ids.start]) as f64)
        > 2.0 * excess(&|ids| link_bytes(uncompressed, ids))
}

/// The segments of the steps that were lately asked for.
#[derive(Default)]
pub(super) struct StepSegments(BTreeMap<Epoch, Segments>);

impl StepSegments {
    pub fn to(&mut self, lanes: &Lanes, epoch: Epoch) -> &Segments {
        if !self.0.contains_key(&epoch) {
            let longest = lanes.longest_rotation();
            self.0.retain(|kept, _| kept.abs_diff(epoch) <= longest.into());
        }
        self.0.entry(epoch).or_insert_with(|| lanes.step_segments(epoch))
    }
}

/// The one or two shapes that fill `disk` slices. The smallest samples get the shape with more copies:
/// for the same bytes they are more numerous, so they spread more evenly over the workers.
fn mix_shapes(sizes: &SizeProfile, disk: f64) -> Vec<Part> {
    let samples = sizes.narrow_samples();
    let least_samples = |shape: Shape| LEAST_SAMPLES_A_PHASE * shape.rotation_epochs();
    // Shapes of up to two sources are always allowed, as even a tiny corpus should halve its bytes.
    let candidates =
        Shape::candidates().take_while(|&shape| shape.sources <= 2 || least_samples(shape) <= samples);
    let (fitting, beyond): (Vec<_>, Vec<_>) = candidates.partition(|shape| shape.disk() <= disk);
    let lean = *fitting.last().expect("the first shape needs no spare");
    let part = |samples, shape: Shape| Part { samples, shape, route: shape.route() };
    if let Some(&rich) = beyond.first() {
        let cut = sizes.smallest_making_up((disk - lean.disk()) / (rich.disk() - lean.disk()));
        let cut = cut.min(samples.saturating_sub(least_samples(lean)));
        if cut >= least_samples(rich) {
            return vec![part(0..cut, rich), part(cut..samples, lean)];
        }
    }
    vec![part(0..samples, lean)]
}
