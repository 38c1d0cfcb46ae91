//! The constants of a job that has readers.

use std::{collections::BTreeMap, fmt, ops::Range, str::FromStr};

use serde::{Deserialize, Serialize};

use super::{Addition, MixError, Removal, SampleSet, Schedule};
use crate::{Epoch, SampleId, SizeProfile};

/// A source with more is cut into equal lots, so that a place within a lot has 32 bits.
pub(super) const MAX_LOT_SAMPLES: u64 = 1 << 26;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GridSpec {
    /// The version of the shapes and of all arithmetic that decides slices.
    pub version: u32,
    pub readers: u32,
    /// Each epoch is delivered in so many parts.
    pub rounds: u32,
    /// Fixes the reading order, and so the global batches. It has no say in the slices.
    pub order_seed: u64,
    /// What trainers call epoch t is the epoch `epoch_offset + t` to the planner and to the nodes.
    pub epoch_offset: Epoch,
    /// In the order of their ids. Empty if the corpus is one source that is read once an epoch.
    pub sources: Vec<Source>,
    /// One for each source that was added.
    pub additions: Vec<Addition>,
    pub removals: Vec<Removal>,
    /// `--epoch-samples` and `--mix`. Only the first mix is part of the job's id, and a launch may bring other later ones.
    #[serde(default)]
    pub schedule: Option<Schedule>,
}

/// Consecutive ids, in rising order of size, that have one weight.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    pub name: String,
    pub samples: u64,
    pub weight: Weight,
    /// The epoch from which it is read, if it was added to a running job.
    pub added_at: Option<Epoch>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GridError {
    #[error("this job has version {0} of the grid; install the version of reshuffle that began it")]
    Version(u32),
    #[error("a job has from 1 to {} readers", GridSpec::MAX_READERS)]
    Readers,
    #[error("an epoch has from 1 to {} rounds", GridSpec::MAX_ROUNDS)]
    Rounds,
    #[error("{0} samples are more than the 16 billion that a job can have; pack several into each sample")]
    TooManySamples(u64),
    #[error(
        "each reader would read over {} samples an epoch; give at least --readers {least}",
        GridSpec::MAX_STEPS
    )]
    TooFewReaders { least: u64 },
    #[error("some epochs would have no sample at all; raise --repeat, or give fewer --readers")]
    EmptyEpochs,
    #[error(
        "a job has at most {} sources, additions included, which must add up to its corpus",
        GridSpec::MAX_SOURCES
    )]
    Sources,
    #[error("only a job with --readers can change its corpus; begin a new job")]
    NoReaders,
    #[error("a job's validation split cannot grow; leave out --validation")]
    GrowthWithValidation,
    #[error("another addition has come first; repeat this")]
    Overtaken,
    #[error("a job can drop some of its samples, and not all that it has; begin a new job")]
    AllDropped,
    #[error(
        "the list of dropped samples would take {bytes} bytes, and this job's record has room for {most_bytes}; \
         begin a new job on the corpus without them"
    )]
    TooManyDropped { bytes: usize, most_bytes: usize },
    #[error(
        "each worker needs a reader, and --readers {readers} is fewer than {workers} workers; use fewer workers, or \
             begin a job with more readers"
    )]
    TooManyWorkers { readers: u32, workers: u32 },
    #[error(transparent)]
    Mix(#[from] MixError),
}

impl GridSpec {
    pub const VERSION: u32 = 1;
    pub const MAX_READERS: u32 = 1 << 20;
    pub const MAX_ROUNDS: u32 = 1024;
    pub const MAX_SOURCES: usize = 64;
    pub const MAX_SAMPLES: u64 = 16_000_000_000;
    /// Bounds the tables of bands and steps.
    pub const MAX_STEPS: u64 = 1 << 27;
    /// With fewer steps in an epoch, much of a lot is left over for lean shapes.
    pub const AMPLE_STEPS: u64 = 120;
    /// So many divide among a machine's ranks, and keep a step nearly even when a machine is lost.
    const READERS_A_WORKER: u64 = 8;

    /// The same number for each worker: eight, unless that leaves an epoch too few steps.
    pub fn advised_readers(samples: u64, workers: u32) -> u32 {
        let each = (samples / Self::AMPLE_STEPS / u64::from(workers)).clamp(1, Self::READERS_A_WORKER);
        (workers << each.ilog2()).max((samples.div_ceil(Self::MAX_STEPS) as u32).next_multiple_of(workers))
    }

    /// The corpus as one source, in whole slices.
    pub fn new(readers: u32, order_seed: u64) -> Self {
        let (sources, additions, removals) = Default::default();
        Self {
            version: Self::VERSION,
            readers,
            rounds: 1,
            order_seed,
            epoch_offset: 0,
            sources,
            additions,
            removals,
            schedule: None,
        }
    }

    /// Fails unless it is safe to plan with.
    pub fn check(&self, sizes: &SizeProfile) -> Result<(), GridError> {
        let require = |holds: bool, error| if holds { Ok(()) } else { Err(error) };
        require(self.version == Self::VERSION, GridError::Version(self.version))?;
        require((1..=Self::MAX_READERS).contains(&self.readers), GridError::Readers)?;
        require((1..=Self::MAX_ROUNDS).contains(&self.rounds), GridError::Rounds)?;
        require(sizes.samples() <= Self::MAX_SAMPLES, GridError::TooManySamples(sizes.samples()))?;
        let (sources, readers) = (self.sources_of(sizes), u64::from(self.readers));
        let total = |count: &dyn Fn(&Source) -> u64| sources.iter().map(|(it, _)| count(it)).sum::<u64>();
        let is_sound = sources.len() <= Self::MAX_SOURCES
            && sources.iter().all(|(it, _)| (1..=sizes.samples()).contains(&it.samples))
            && total(&|it| it.samples) == sizes.samples();
        require(is_sound, GridError::Sources)?;
        self.check_known_sources()?;
        let are_ours = self.removals.iter().all(|it| it.samples.last() < Some(&SampleId(sizes.samples())));
        require(are_ours && self.dropped_count() <= sizes.samples(), GridError::AllDropped)?;
        self.check_dropped_bytes(SampleSet::MAX_CODE_BYTES)?;
        let least = total(&|it| it.weight.times(it.samples).max(it.samples)).div_ceil(Self::MAX_STEPS);
        require(readers >= least, GridError::TooFewReaders { least })?;
        let is_always_read = |(source, ids): &(Source, Range<u64>)| {
            let has_a_row =
                |Range { start, end }| source.weight.times(end - start) >= readers.min(end - start);
            source.added_at.is_none() && cut_into_lots(ids.clone()).any(has_a_row)
        };
        require(sources.iter().any(is_always_read), GridError::EmptyEpochs)
    }

    /// The room that a worker has for unread samples, in slices: two rounds, or one whole slice.
    pub fn unread_slices(&self) -> f64 {
        f64::min(1.0, 2.0 / f64::from(self.rounds))
    }

    pub fn check_workers(&self, workers: u32) -> Result<(), GridError> {
        let readers = self.readers;
        if workers <= readers { Ok(()) } else { Err(GridError::TooManyWorkers { readers, workers }) }
    }

    /// No epoch has more steps. One has fewer, by up to three for each lot, if a weight's share of its rows is not whole.
    pub fn most_steps(&self, sizes: &SizeProfile) -> u64 {
        let by_weights = || self.most_steps_by_lot(sizes).iter().map(|(_, steps)| steps).sum();
        self.schedule.as_ref().map_or_else(by_weights, |schedule| schedule.steps().into())
    }

    /// Each lot's ids, with its part of those. Only for a job without mixes.
    pub(crate) fn most_steps_by_lot(&self, sizes: &SizeProfile) -> Vec<(Range<u64>, u64)> {
        let steps = |weight: Weight, lot: Range<u64>| {
            let (samples, readers, one) = (lot.end - lot.start, self.readers.into(), Weight::ONE.0.into());
            let millionths = samples.div_ceil(readers) * u64::from(weight.0);
            let makes_up_for_holes = !samples.is_multiple_of(readers) && !millionths.is_multiple_of(one);
            millionths.div_ceil(one) + u64::from(makes_up_for_holes)
        };
        let sources = self.sources_of(sizes).into_iter();
        sources
            .flat_map(|(it, ids)| cut_into_lots(ids).map(move |lot| (lot.clone(), steps(it.weight, lot))))
            .collect()
    }

    /// Each source with its ids. There is at least one.
    pub fn sources_of(&self, sizes: &SizeProfile) -> Vec<(Source, Range<u64>)> {
        let whole =
            Source { name: String::new(), samples: sizes.samples(), weight: Weight::ONE, added_at: None };
        let (sources, mut end) =
            (if self.sources.is_empty() { vec![whole] } else { self.sources.clone() }, 0);
        let with_ids = |source: Source| {
            let first = end;
            end = source.samples.saturating_add(first);
            (source, first..end)
        };
        sources.into_iter().map(with_ids).collect()
    }

    pub fn key(&self) -> GridKey {
        let first = self.sources.iter().filter(|it| it.added_at.is_none());
        GridKey::new(self.readers, self.rounds, first.map(|it| (it.name.as_str(), it.weight)))
            .with_mixes(self.schedule.as_ref())
    }

    /// Adds all that decides what lies on the disks of a job that has just begun.
    pub(crate) fn hash_layout(&self, hasher: &mut blake3::Hasher) {
        for number in [self.version, self.readers, self.rounds] {
            hasher.update(&number.to_le_bytes());
        }
        // A corpus of one source is listed, with no name, only once another is added.
        for source in self.sources.iter().filter(|it| it.added_at.is_none() && !it.name.is_empty()) {
            hasher.update(&source.samples.to_le_bytes()).update(&source.weight.0.to_le_bytes());
        }
        if let Some(schedule) = &self.schedule {
            hasher.update(&schedule.digest_up_to(0));
        }
    }
}

/// The flags that decide the layout, in a size that does not grow with the sources.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GridKey {
    readers: u32,
    rounds: u32,
    /// A hash of the weights, unless all are 1.
    weights: Option<[u8; 8]>,
    /// A hash of the first mix's rows, and so of `--epoch-samples` too.
    #[serde(default)]
    first_mix: Option<[u8; 8]>,
    /// In what a master expects: the flag was left out, and the job's record decides.
    #[serde(skip)]
    takes_any_rounds: bool,
    #[serde(skip)]
    takes_any_weights: bool,
}

impl GridKey {
    pub fn new<'a>(readers: u32, rounds: u32, weights: impl IntoIterator<Item = (&'a str, Weight)>) -> Self {
        let weights = BTreeMap::from_iter(weights.into_iter().filter(|&(_, weight)| weight != Weight::ONE));
        let text = String::from_iter(weights.iter().map(|(name, weight)| format!("{name}={} ", weight.0)));
        let hash = blake3::hash(text.as_bytes()).as_bytes().first_chunk().copied();
        Self {
            readers,
            rounds,
            weights: hash.filter(|_| !weights.is_empty()),
            first_mix: None,
            takes_any_rounds: false,
            takes_any_weights: false,
        }
    }

    pub fn with_mixes(self, schedule: Option<&Schedule>) -> Self {
        Self { first_mix: schedule.and_then(|it| it.digest_up_to(0).first_chunk().copied()), ..self }
    }

    pub fn with_any_rounds(self) -> Self {
        Self { takes_any_rounds: true, ..self }
    }

    /// Or any mixes.
    pub fn with_any_weights(self) -> Self {
        Self { takes_any_weights: true, ..self }
    }

    /// Whether a job with this key is one that these flags may mean.
    pub fn admits(self, job: Self) -> bool {
        self.readers == job.readers
            && (self.takes_any_rounds || self.rounds == job.rounds)
            && (self.takes_any_weights || (self.weights, self.first_mix) == (job.weights, job.first_mix))
    }

    /// Ends a list of a job's flags.
    pub fn as_last_flags(key: Option<Self>) -> String {
        let Some(Self { readers, rounds, weights, first_mix, .. }) = key else { return String::new() };
        let rounds = if rounds > 1 { format!(" --rounds {rounds}") } else { String::new() };
        let own = match (weights, first_mix) {
            (_, Some(_)) => ", and its own --epoch-samples and first --mix",
            (Some(_), None) => ", and its own --repeat",
            (None, None) => "",
        };
        format!(" --readers {readers}{rounds}{own}")
    }
}

/// The ids of a source's lots. Only the number of its samples has a say.
pub(super) fn cut_into_lots(ids: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    cut_into(ids, MAX_LOT_SAMPLES)
}

pub(super) fn cut_into(ids: Range<u64>, most_samples: u64) -> impl Iterator<Item = Range<u64>> {
    let samples = ids.end - ids.start;
    let lots = samples.div_ceil(most_samples);
    let edge = move |lot| ids.start + samples * lot / lots;
    (0..lots).map(move |lot| edge(lot)..edge(lot + 1))
}

/// How often a source is read in an epoch, in millionths.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u32")]
pub struct Weight(u32);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a weight is a number above 0 and up to 100, with at most six decimals, such as 0.3 or 2.5")]
pub struct BadWeight;

impl Weight {
    pub const ONE: Self = Self(1_000_000);

    /// The least weight that reads so many rows of a pass, as far as weights go.
    pub(super) fn at_least(rows: u64, pass_rows: u64) -> Self {
        let one = u64::from(Self::ONE.0);
        Self((rows * one).div_ceil(pass_rows).clamp(1, Schedule::MAX_PASSES * one) as u32)
    }

    pub fn millionths(self) -> u32 {
        self.0
    }

    /// Rounds down.
    pub fn times(self, count: u64) -> u64 {
        (u128::from(count) * u128::from(self.0) / u128::from(Self::ONE.0)).try_into().unwrap_or(u64::MAX)
    }

    pub fn as_f64(self) -> f64 {
        f64::from(self.0) / f64::from(Self::ONE.0)
    }
}

impl TryFrom<u32> for Weight {
    type Error = BadWeight;

    fn try_from(millionths: u32) -> Result<Self, BadWeight> {
        (1..=100 * Self::ONE.0).contains(&millionths).then_some(Self(millionths)).ok_or(BadWeight)
    }
}

impl FromStr for Weight {
    type Err = BadWeight;

    fn from_str(text: &str) -> Result<Self, BadWeight> {
        let number: f64 = text.parse().map_err(|_| BadWeight)?;
        let weight = Self::try_from((number * f64::from(Self::ONE.0)).round() as u32)?;
        if weight.as_f64() == number { Ok(weight) } else { Err(BadWeight) }
    }
}

impl fmt::Display for Weight {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_f64().fmt(f)
    }
}
