//! The constants of a job.

use std::{fmt, ops::Range, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{
    NarrowId, SizeProfile,
    grid::{Band, Grid, GridSpec, Source, Weight, heaviest_round_of_rows},
};

/// Advice may fail in one epoch of a million.
const FREAK_EPOCH_CHANCE: f64 = 1e-6;

/// Chernoff's bound on the chance that `count` random samples weigh over `bytes`. `drawn` has how often each size comes.
fn chance_of_outweighing(drawn: &[(f64, f64)], count: f64, bytes: f64) -> f64 {
    // Each size is the mean of a run, whose samples may be a sixteenth larger.
    let bytes = bytes * 16.0 / 17.0;
    let (samples, largest) =
        drawn.iter().fold((0.0, 1.0), |(sum, most), &(times, size)| (sum + times, size.max(most)));
    let log_bound = |tilt: f64| {
        let tilted = drawn.iter().map(|(times, size)| times * (tilt * (size / largest - 1.0)).exp());
        count * ((tilted.sum::<f64>() / samples).ln() + tilt) - tilt * bytes / largest
    };
    (-40..16).map(|power| log_bound(1.5_f64.powi(power))).fold(0.0, f64::min).exp()
}

/// All that fixes a job's slices, apart from the epoch and the membership.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobSpec {
    pub seed: u64,
    pub scheme: SchemeKind,
    /// Disk beyond the slice that the layout may use, in slices.
    pub spare: f64,
    pub sizes: SizeProfile,
    /// The manifest's digest, which covers every key, size and hash.
    pub corpus: [u8; 32],
    /// For trainers. They follow from the keys, but no worker sees all of those.
    #[serde(default)]
    pub classes: Classes,
    /// Present if the job has readers. Its scheme is then `grid`, or `uncoded` with independent passes.
    #[serde(default)]
    pub grid: Option<GridSpec>,
}

/// The classes of a tree of files.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Classes {
    /// The folders' names, sorted and joined by slashes.
    pub names: String,
    /// How many folders come before the class's in the key of a training sample.
    pub depth: u32,
    /// The depth for a validation sample.
    pub validation_depth: u32,
}

/// Tells one job from another. It is derived from the spec, so it survives the loss of the job record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobId(pub [u8; 16]);

impl JobSpec {
    pub const MAX_SPARE: f64 = 1e6;

    /// A job with seed 0 on no corpus in particular, for planning with no payload.
    pub fn of_sizes(scheme: SchemeKind, spare: f64, sizes: SizeProfile) -> Self {
        Self { seed: 0, scheme, spare, sizes, corpus: [0; 32], classes: Default::default(), grid: None }
    }

    /// This job with so many readers, and all else that goes with them left at its default.
    pub fn with_readers(self, readers: u32) -> Self {
        Self { grid: Some(GridSpec::new(readers, self.seed)), ..self }
    }

    /// In how many parts each epoch is delivered.
    pub fn rounds(&self) -> u32 {
        self.grid.as_ref().map_or(1, |grid| grid.rounds)
    }

    /// Whether each epoch reads every sample once, and is delivered whole.
    pub fn has_plain_epochs(&self) -> bool {
        let is_plain = |source: &Source| source.weight == Weight::ONE;
        self.grid.as_ref().is_none_or(|grid| {
            grid.rounds == 1 && grid.schedule.is_none() && grid.sources.iter().all(is_plain)
        })
    }

    /// In so many epochs every sample is read. Under mixes, if the first were to last.
    pub fn epochs_a_pass(&self) -> u64 {
        let weights = self.grid.iter().flat_map(|grid| grid.sources.iter().map(|it| grid.weight_in(0, it)));
        weights.map(|it| Weight::ONE.millionths().div_ceil(it.millionths()).into()).max().unwrap_or(1)
    }

    /// Whether one delivery brings every sample to some worker.
    pub fn delivers_all_at_once(&self) -> bool {
        self.rounds() == 1 && self.schedule().is_none() && self.epochs_a_pass() == 1
    }

    /// What trainers read in an average epoch. Under mixes, in one of the heaviest.
    pub fn epoch_bytes(&self) -> u64 {
        let Some(grid) = &self.grid else { return self.sizes.bytes() };
        if let Some(heaviest) = self.epoch_bytes_by_mix().into_iter().max() {
            return heaviest;
        }
        let sources = grid.sources_of(&self.sizes).into_iter();
        sources.map(|(it, ids)| it.weight.times(self.sizes.estimate_range(ids))).fold(0, u64::saturating_add)
    }

    /// Whether sources are repeated so often, and coded so little, that an epoch's steps would send over a pass. Each
    /// epoch then comes as a jump does, with every sample once.
    pub fn fills_every_epoch(&self) -> bool {
        if self.rounds() > 1 || self.epoch_bytes() <= self.sizes.bytes() {
            return false;
        }
        // Nothing is coded, so all that is read would be sent.
        if self.schedule().is_some() {
            return true;
        }
        self.step_bytes() > self.sizes.bytes() as f64
    }

    /// What an epoch's steps send in a job with readers, if disks keep all that they are dealt.
    pub fn step_bytes(&self) -> f64 {
        let grid = Grid::new(self);
        let sent_bytes = |band: Band| {
            let for_each_row = band.shape().packets().len() as f64 / f64::from(band.shape().rows());
            for_each_row * band.lot().content().weight.times(grid.bytes_of(band)) as f64
        };
        grid.bands().map(sent_bytes).sum()
    }

    /// About how many samples all readers draw in an epoch.
    pub fn epoch_samples(&self) -> u64 {
        let Some(grid) = &self.grid else { return self.sizes.samples() };
        if let Some(schedule) = &grid.schedule {
            return u64::from(schedule.steps()) * u64::from(grid.readers);
        }
        grid.sources_of(&self.sizes).into_iter().map(|(it, _)| it.weight.times(it.samples)).sum()
    }

    /// The least disk that every one of so many workers needs, for one slice or round and its part of the validation
    /// split.
    pub fn least_disk(&self, workers: u32) -> u64 {
        let Some(grid) = &self.grid else { return self.sizes.least_disk(workers) };
        let of_a_reader = self.epoch_bytes() / u64::from(grid.readers) / u64::from(grid.rounds);
        let read_bytes = of_a_reader * u64::from(grid.readers.div_ceil(workers));
        let reread_bytes = self.like_the_heaviest_mix().reread_bytes(workers);
        let round_bytes = read_bytes.saturating_sub(reread_bytes).max(self.sizes.largest());
        round_bytes.saturating_add(self.sizes.validation_bytes() / u64::from(workers))
    }

    /// How much of an average round a worker with the most readers has read already in that round, and so stores once.
    fn reread_bytes(&self, workers: u32) -> u64 {
        let Some(grid) = &self.grid else { return 0 };
        let share = f64::from(grid.readers.div_ceil(workers)) / f64::from(grid.readers);
        let of_source = |(source, ids): (Source, Range<u64>)| {
            let passes = source.weight.as_f64() / f64::from(grid.rounds);
            let never = (1.0 - share).powf(passes.floor()) * (1.0 - share * passes.fract());
            ((passes * share - (1.0 - never)) * self.sizes.estimate_range(ids) as f64) as u64
        };
        grid.sources_of(&self.sizes).into_iter().map(of_source).sum()
    }

    /// A disk on which any one of so many workers holds its slice or round in all but freak epochs, and its part of the
    /// validation split. With readers, that is four standard deviations and the largest sample above the mean.
    pub fn ample_disk(&self, workers: u32) -> u64 {
        let Some(grid) = &self.grid else { return self.sizes.ample_disk(workers) };
        if let Some(most) = self.like_each_mix().map(|it| it.ample_disk(workers)).max() {
            return most;
        }
        let (mut count, mut bytes, mut variance) = (0.0, 0.0, 0.0);
        let (own_readers, mut most_samples) = (f64::from(grid.readers.div_ceil(workers)), 0.0);
        let own_share = own_readers / f64::from(grid.readers);
        for (lot, steps) in grid.most_steps_by_lot(&self.sizes) {
            let (steps, samples) = (steps.div_ceil(grid.rounds.into()) as f64, lot.end - lot.start);
            let (drawn, passes) = (steps * own_readers, steps / samples.div_ceil(grid.readers.into()) as f64);
            let (mut mean, mut square) = (0.0, 0.0);
            for (run, size) in self.sizes.runs(lot.clone()) {
                let share = (run.end - run.start).saturating_sub(grid.dropped_among(&run)) as f64
                    / (lot.end - lot.start) as f64;
                (mean, square) = (mean + share * size, square + share * size * size);
            }
            let held = match passes > 1.0 {
                true => ample_distinct_samples(samples as f64, own_share, passes).min(drawn),
                false => drawn,
            };
            most_samples += drawn.min(samples as f64);
            (count, bytes) = (count + held, bytes + held * mean);
            variance += held * f64::max(square - mean * mean, 0.0);
        }
        let likely = (bytes - bytes / f64::max(count, 1.0) + 4.0 * f64::sqrt(variance)).round() as u64;
        let heaviest = self.sizes.largest().saturating_mul(most_samples as u64).min(self.sizes.bytes());
        let slice = likely.saturating_add(self.sizes.largest()).min(heaviest);
        slice.saturating_add(self.sizes.ample_validation_part(workers))
    }

    /// How often an epoch reads samples of each size.
    fn drawn_sizes(&self) -> Vec<(f64, f64)> {
        let sources = match &self.grid {
            Some(grid) => {
                grid.sources_of(&self.sizes).into_iter().map(|(it, ids)| (it.weight.as_f64(), ids)).collect()
            }
            None => vec![(1.0, 0..self.sizes.samples())],
        };
        let mut drawn = Vec::new();
        for (weight, ids) in sources {
            drawn.extend(
                self.sizes.runs(ids).map(|(run, size)| (weight * (run.end - run.start) as f64, size)),
            );
        }
        drawn
    }

    /// How often so many readers read samples of each size in the heaviest round, if each lot's rows are rounded up.
    fn drawn_in_whole_rows(&self, rounds: u64, readers: u32) -> Vec<(f64, f64)> {
        let mut drawn = Vec::new();
        for (lot, steps) in self.grid.iter().flat_map(|grid| grid.most_steps_by_lot(&self.sizes)) {
            let share = steps.div_ceil(rounds) as f64 * f64::from(readers) / (lot.end - lot.start) as f64;
            drawn
                .extend(self.sizes.runs(lot).map(|(run, size)| (share * (run.end - run.start) as f64, size)));
        }
        drawn
    }

    /// Ends the error for a disk that is too small, with the flags of a job in rounds that would fit. Empty if none would.
    pub fn flags_that_fit(&self, disk_bytes: u64, workers: u32) -> String {
        if self.schedule().is_some() {
            return "; or begin a job with a lower --epoch-samples".into();
        }
        let samples = self.sizes.samples();
        let readers = self.grid.as_ref().map_or(GridSpec::advised_readers(samples, workers), |it| it.readers);
        let (own, steps) = (readers.div_ceil(workers), samples.div_ceil(readers.into()));
        let room = disk_bytes.saturating_sub(self.sizes.ample_validation_part(workers));
        let slices = room as f64 / self.epoch_bytes().max(1) as f64 * f64::from(readers) / f64::from(own);
        // A round of few samples can weigh far over the mean, and one that outweighs the disk stops the job.
        let drawn = self.drawn_sizes();
        let of_a_reader = self.grid.as_ref().map_or(steps, |grid| grid.most_steps(&self.sizes)) as f64;
        let fits = |drawn: &[(f64, f64)], count: f64, rounds: u64| {
            let is_sure = count * self.sizes.largest() as f64 <= room as f64;
            let chance = if is_sure { 0.0 } else { chance_of_outweighing(drawn, count, room as f64) };
            chance * rounds as f64 * f64::from(workers) <= FREAK_EPOCH_CHANCE
        };
        let all_fit = |&rounds: &u64| {
            let rows = self.drawn_in_whole_rows(rounds, own);
            let (count, bytes) = rows
                .iter()
                .fold((0.0, 0.0), |(count, bytes), (times, size)| (count + times, bytes + times * size));
            let most_bytes = heaviest_round_of_rows(room as f64 / slices / rounds as f64, room as f64);
            fits(&drawn, (of_a_reader / rounds as f64).ceil() * f64::from(own), rounds)
                && fits(&rows, count * f64::min(1.0, most_bytes / bytes), rounds)
        };
        let least = ((2.0 / slices).ceil() as u64).max(3).max(u64::from(self.rounds()) + 1);
        let Some(rounds) = (least..=steps.min(GridSpec::MAX_ROUNDS.into())).find(all_fit) else {
            return String::new();
        };
        let spare = ((slices - 2.0 / rounds as f64) * 100.0).floor().max(0.0) / 100.0;
        format!("; or begin a job with --readers {readers} --rounds {rounds} --spare {spare}")
    }

    /// One worker's spare. The layouts and the budget that they must fit both go by this.
    pub(crate) fn spare_bytes(&self, workers: u32) -> u64 {
        (self.spare * self.epoch_bytes() as f64 / f64::from(workers)) as u64
    }

    /// Hashes the spec. The number in the hash's context rises whenever a seed comes to mean other slices, so
    /// that no disk or checkpoint from before passes for this job's.
    pub fn id(&self) -> JobId {
        let mut hasher = blake3::Hasher::new_derive_key("reshuffle job id 5");
        hasher.update(&self.corpus).update(&self.seed.to_le_bytes()).update(&self.spare.to_le_bytes());
        hasher.update(self.scheme.name().as_bytes());
        if let Some(grid) = &self.grid {
            grid.hash_layout(&mut hasher);
        }
        JobId::of(&hasher)
    }

    /// What a trainer's checkpoint is tied to. Jobs that share their disks, and so their [`id`](Self::id), have
    /// another if they read in another order.
    pub fn order_id(&self) -> JobId {
        let order = self.grid.as_ref().map(|grid| [grid.order_seed, grid.epoch_offset]);
        let Some(order) = order.filter(|&order| order != [self.seed, 0]) else { return self.id() };
        let mut hasher = blake3::Hasher::new_derive_key("reshuffle order id 1");
        JobId::of(hasher.update(&self.id().0).update(order.map(u64::to_le_bytes).as_flattened()))
    }

    /// Whether a spec that came from a peer or a file is safe to plan with.
    pub fn is_valid(&self) -> bool {
        (0.0..=Self::MAX_SPARE).contains(&self.spare) && self.sizes.is_valid() && self.suits_its_scheme()
    }

    fn suits_its_scheme(&self) -> bool {
        match &self.grid {
            Some(grid) if grid.schedule.is_some() && self.scheme != SchemeKind::Uncoded => false,
            Some(grid) => SchemeKind::WITH_READERS.contains(&self.scheme) && grid.check(&self.sizes).is_ok(),
            None => self.scheme != SchemeKind::Grid && self.sizes.all_samples() <= NarrowId::MAX.into(),
        }
    }
}

impl JobId {
    fn of(hasher: &blake3::Hasher) -> Self {
        let mut id = [0; 16];
        hasher.finalize_xof().fill(&mut id);
        Self(id)
    }
}

impl fmt::Display for JobId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum SchemeKind {
    Uncoded,
    Structured,
    Lookahead,
    Ring,
    Grid,
}

impl SchemeKind {
    /// All that a job with no readers may have.
    pub const ALL: [Self; 4] = [Self::Uncoded, Self::Structured, Self::Lookahead, Self::Ring];
    pub const WITH_READERS: [Self; 2] = [Self::Uncoded, Self::Grid];

    pub fn name(self) -> &'static str {
        match self {
            Self::Uncoded => "uncoded",
            Self::Structured => "structured",
            Self::Lookahead => "lookahead",
            Self::Ring => "ring",
            Self::Grid => "grid",
        }
    }
}

impl fmt::Display for SchemeKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

impl FromStr for SchemeKind {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let known = Self::ALL.into_iter().chain([Self::Grid]).find(|kind| kind.name() == name);
        known.ok_or("use ring, grid, lookahead, structured or uncoded")
    }
}

/// The most different samples that a worker has in all but freak epochs, if each pass gives it this share of them afresh.
fn ample_distinct_samples(samples: f64, share: f64, passes: f64) -> f64 {
    // The deviation is that of independent samples. Those of a braid move together, which about doubles it.
    const DEVIATIONS: f64 = 10.0;
    let of_whole_passes = |samples: f64, passes: f64| {
        let (never, in_no_other) = ((1.0 - share).powf(passes), (1.0 - share).powf(passes - 1.0));
        // The last term is there since a pass gives it a fixed number.
        (samples * (1.0 - never), samples * never * (1.0 - never - passes * share * in_no_other).max(0.0))
    };
    let fewer = of_whole_passes(samples * (1.0 - passes.fract()), passes.floor());
    let more = of_whole_passes(samples * passes.fract(), passes.ceil());
    (fewer.0 + more.0 + DEVIATIONS * f64::sqrt(fewer.1 + more.1)).min(samples)
}
