//! A few kilobytes that stand in for the sizes of a whole corpus.

use std::ops::Range;

use serde::{Deserialize, Serialize, Serializer};

use crate::{
    NarrowId, RecordId, SAMPLE_ID_LIMIT, SampleId, VALIDATION_IDS_WITH_READERS, search::first_where,
};

/// The most runs in a valid profile. Each starts a sixteenth above the last, so under 1,024 of one source reach any size.
const MAX_RUNS: usize = 16 * 1024;

/// Runs of consecutive samples whose sizes are within a few percent of each other.
///
/// If samples are stored compressed, that holds only for their sizes before compression. The methods tell of
/// the stored sizes, so bounds may then be wide, and sizes need not grow with the id.
///
/// The ids of a validation split follow those of the training samples. Methods that take one sample know both
/// kinds. Totals are of the training samples unless they say otherwise, so no scheme sees the split.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SizeProfile {
    runs: Vec<Run>,
    /// The same runs before compression. Empty if that made no difference.
    #[serde(default)]
    uncompressed: Vec<Run>,
    /// The runs of the validation split as it is stored, counted from its own first sample.
    #[serde(default)]
    validation: Vec<Run>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
struct Run {
    /// One past the run's last sample.
    end: u64,
    /// The bytes of all samples before `end`.
    bytes_to_end: u64,
    smallest: u64,
    largest: u64,
}

/// A profile may have thousands of runs, and their fields' names would triple its size. So only JSON has the names.
impl Serialize for Run {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Named {
            end: u64,
            bytes_to_end: u64,
            smallest: u64,
            largest: u64,
        }
        let Self { end, bytes_to_end, smallest, largest } = *self;
        match serializer.is_human_readable() {
            true => Named { end, bytes_to_end, smallest, largest }.serialize(serializer),
            false => (end, bytes_to_end, smallest, largest).serialize(serializer),
        }
    }
}

/// Makes a profile of one sample after another.
#[derive(Default)]
pub struct SizeProfileBuilder {
    stored: Vec<Run>,
    uncompressed: Vec<Run>,
}

impl SizeProfileBuilder {
    /// `size` is that before compression, and must not decrease.
    pub fn push(&mut self, size: u64, stored_size: u64) {
        let goes_on = self.uncompressed.last().is_some_and(|last| size <= last.smallest + last.smallest / 16);
        for (runs, size) in [(&mut self.uncompressed, size), (&mut self.stored, stored_size)] {
            if !goes_on {
                runs.push(Run { smallest: size, largest: size, ..run_before(runs, runs.len()) });
            }
            let run = runs.last_mut().expect("one has begun");
            (run.end, run.bytes_to_end) = (run.end + 1, run.bytes_to_end + size);
            (run.smallest, run.largest) = (run.smallest.min(size), run.largest.max(size));
        }
    }

    pub fn finish(self) -> SizeProfile {
        let uncompressed = if self.uncompressed == self.stored { Vec::new() } else { self.uncompressed };
        SizeProfile { uncompressed, ..SizeProfile::of_runs(self.stored) }
    }
}

impl SizeProfile {
    /// `size` must not decrease as the id grows.
    pub fn of(samples: u64, size: impl Fn(u64) -> u64) -> Self {
        let mut builder = SizeProfileBuilder::default();
        (0..samples).map(size).for_each(|size| builder.push(size, size));
        builder.finish()
    }

    /// As [`of`](Self::of), in a time that does not grow with the samples. A long run's bytes are estimated.
    pub fn of_rising(samples: u64, size: impl Fn(u64) -> u64) -> Self {
        const PROBES: u64 = 4096;
        let (mut runs, mut before) = (Vec::new(), Run::default());
        while before.end < samples {
            let (smallest, mut last) = (size(before.end), before.end);
            for stride in (0..u64::BITS - 1).rev().map(|bit| 1 << bit) {
                if stride < samples - last && size(last + stride) <= smallest + smallest / 16 {
                    last += stride;
                }
            }
            let count = last + 1 - before.end;
            let probes = count.min(PROBES);
            let probe = |probe| u128::from(size(before.end + (2 * probe + 1) * count / (2 * probes)));
            let bytes = (0..probes).map(probe).sum::<u128>() * u128::from(count) / u128::from(probes);
            let bytes_to_end = before.bytes_to_end + bytes as u64;
            before = Run { end: last + 1, bytes_to_end, smallest, largest: size(last) };
            runs.push(before);
        }
        Self::of_runs(runs)
    }

    fn of_runs(runs: Vec<Run>) -> Self {
        Self { runs, uncompressed: Vec::new(), validation: Vec::new() }
    }

    /// The training samples of one profile after another, and likewise their validation splits.
    pub fn joined<'a>(profiles: impl IntoIterator<Item = &'a Self>) -> Self {
        let append = |runs: &mut Vec<Run>, more: &[Run]| {
            let last = run_before(runs, runs.len());
            runs.extend(more.iter().map(|run| Run {
                end: last.end.saturating_add(run.end),
                bytes_to_end: last.bytes_to_end.saturating_add(run.bytes_to_end),
                ..*run
            }));
        };
        let mut all = Self::of_runs(Vec::new());
        for profile in profiles {
            append(&mut all.runs, &profile.runs);
            append(&mut all.uncompressed, &profile.uncompressed().runs);
            append(&mut all.validation, &profile.validation);
        }
        if all.uncompressed == all.runs {
            all.uncompressed.clear();
        }
        all
    }

    /// These training samples, followed by those of `split`.
    pub fn with_validation(self, split: Self) -> Self {
        Self { validation: split.runs, ..self }
    }

    pub fn without_validation(self) -> Self {
        Self { validation: Vec::new(), ..self }
    }

    /// The ids of the validation split in a manifest. For a job's, see [`JobSpec::validation_ids`](crate::JobSpec).
    pub fn validation_ids(&self) -> Range<u64> {
        self.samples()..self.samples().saturating_add(self.validation.last().map_or(0, |run| run.end))
    }

    /// A sample's id in a manifest of these sizes, given its id in any job.
    pub fn in_manifest(&self, sample: SampleId) -> SampleId {
        let in_split = sample.0.checked_sub(VALIDATION_IDS_WITH_READERS);
        in_split.map_or(sample, |number| SampleId(self.samples() + number))
    }

    pub fn validation_bytes(&self) -> u64 {
        self.validation.last().map_or(0, |run| run.bytes_to_end)
    }

    /// The count of the training samples and the validation split.
    pub fn all_samples(&self) -> u64 {
        self.validation_ids().end
    }

    /// The bytes of the training samples and the validation split.
    pub fn all_bytes(&self) -> u64 {
        self.bytes() + self.validation_bytes()
    }

    /// The profile of these samples once each is compressed to its `stored_size`.
    pub fn compressed(self, stored_size: impl Fn(u64) -> u64) -> Self {
        let (mut runs, mut before) = (Vec::new(), Run::default());
        for &Run { end, .. } in &self.runs {
            let mut run = Run { end, bytes_to_end: before.bytes_to_end, smallest: u64::MAX, largest: 0 };
            for size in (before.end..end).map(&stored_size) {
                run.bytes_to_end += size;
                (run.smallest, run.largest) = (run.smallest.min(size), run.largest.max(size));
            }
            runs.push(run);
            before = run;
        }
        if runs == self.runs { self } else { Self { runs, uncompressed: self.runs, ..self } }
    }

    /// The profile before compression. Slices depend only on this one. A corpus that is ranked by its stored sizes
    /// has no other.
    pub fn uncompressed(&self) -> Self {
        let runs = if self.uncompressed.is_empty() { &self.runs } else { &self.uncompressed };
        Self::of_runs(runs.clone())
    }

    /// For a scheme without readers.
    pub(crate) fn narrow_samples(&self) -> NarrowId {
        self.samples().try_into().expect("a valid job without readers has fewer than 2^32 samples")
    }

    pub fn samples(&self) -> u64 {
        self.runs.last().map_or(0, |run| run.end)
    }

    pub fn bytes(&self) -> u64 {
        self.runs.last().map_or(0, |run| run.bytes_to_end)
    }

    pub fn largest(&self) -> u64 {
        self.runs.iter().map(|run| run.largest).max().unwrap_or(0)
    }

    /// The least disk that every one of so many workers needs, since any may be dealt the heaviest slice. It
    /// includes a part of the validation split.
    pub fn least_disk(&self, workers: u32) -> u64 {
        self.least_slice(workers).saturating_add(self.validation_bytes() / u64::from(workers))
    }

    fn least_slice(&self, workers: u32) -> u64 {
        let smallest = self.runs.iter().map(|run| run.smallest).min().unwrap_or(0);
        let fullest = smallest.saturating_mul(self.samples().div_ceil(workers.into()));
        self.bytes().div_ceil(workers.into()).max(self.largest()).max(fullest)
    }

    /// A disk that holds a slice of so many workers' in all but freak epochs, and a part of the validation split.
    pub fn ample_disk(&self, workers: u32) -> u64 {
        self.ample_slice(workers).saturating_add(self.ample_validation_part(workers))
    }

    pub fn ample_validation_part(&self, workers: u32) -> u64 {
        Self::of_runs(self.validation.clone()).ample_slice(workers)
    }

    /// Four standard deviations and the largest sample above the mean, unless even the largest samples together
    /// take less.
    fn ample_slice(&self, workers: u32) -> u64 {
        let (samples, count) = (self.samples(), self.samples().div_ceil(workers.into()));
        let mean = self.bytes() as f64 / samples.max(1) as f64;
        let deviation = mean * (count as f64 * (self.unevenness() - 1.0)).sqrt();
        let likely = (mean * count.saturating_sub(1) as f64 + 4.0 * deviation) as u64;
        let heaviest = self.estimate_range(samples - count..samples);
        likely.saturating_add(self.largest()).min(heaviest).max(self.least_slice(workers))
    }

    /// The least and the most that a sample's size can be. An XOR goes by its greatest sample, and can be longer only
    /// where samples are compressed.
    pub fn bounds(&self, record: impl Into<RecordId>) -> (u64, u64) {
        let (runs, sample) = self.split_of(record.into().greatest_sample());
        let run = runs.get(runs.partition_point(|run| run.end <= sample));
        run.map_or((0, 0), |run| (run.smallest, run.largest))
    }

    /// The mean size of the sample's run, which without compression is within a sixteenth of its own.
    pub fn estimate(&self, record: impl Into<RecordId>) -> u64 {
        let (runs, sample) = self.split_of(record.into().greatest_sample());
        let index = runs.partition_point(|run| run.end <= sample);
        match runs.get(index) {
            Some(run) if run.smallest == run.largest => run.largest,
            _ => {
                bytes_before_in(runs, index, sample.saturating_add(1)) - bytes_before_in(runs, index, sample)
            }
        }
    }

    /// The runs of the sample's split, and its number there.
    fn split_of(&self, sample: SampleId) -> (&[Run], u64) {
        let SampleId(sample) = self.in_manifest(sample);
        sample.checked_sub(self.samples()).map_or((&self.runs, sample), |number| (&self.validation, number))
    }

    pub fn estimate_range(&self, samples: Range<impl Into<u64>>) -> u64 {
        bytes_before(&self.runs, samples.end.into()) - bytes_before(&self.runs, samples.start.into())
    }

    /// How many of the smallest samples it takes to make up `fraction` of all bytes.
    pub(crate) fn smallest_making_up(&self, fraction: f64) -> NarrowId {
        first_where(0..self.narrow_samples(), |end| {
            bytes_before(&self.runs, end.into()) as f64 >= fraction * self.bytes() as f64
        })
    }

    /// The runs that overlap `within`, cut to fit, each with its mean size.
    pub fn runs(&self, within: Range<u64>) -> impl Iterator<Item = (Range<u64>, f64)> {
        let first = self.runs.partition_point(|run| run.end <= within.start);
        (first..self.runs.len()).map_while(move |index| {
            let (before, run) = (run_before(&self.runs, index), self.runs[index]);
            let mean = (run.bytes_to_end - before.bytes_to_end) as f64 / (run.end - before.end) as f64;
            let samples = before.end.max(within.start)..run.end.min(within.end);
            (!samples.is_empty()).then_some((samples, mean))
        })
    }

    /// As [`Self::runs`], for a scheme without readers.
    pub(crate) fn narrow_runs(
        &self,
        within: Range<NarrowId>,
    ) -> impl Iterator<Item = (Range<NarrowId>, f64)> {
        let runs = self.runs(within.start.into()..within.end.into());
        runs.map(|(run, size)| (run.start as NarrowId..run.end as NarrowId, size))
    }

    /// The mean squared size over the squared mean size: 1 for equal sizes, and more the more they vary.
    pub(crate) fn unevenness(&self) -> f64 {
        let squares: f64 =
            self.runs(0..self.samples()).map(|(run, size)| (run.end - run.start) as f64 * size * size).sum();
        let bytes = self.bytes().max(1) as f64;
        (squares * self.samples() as f64 / (bytes * bytes)).max(1.0)
    }

    /// The standard deviation of the weight of a slice that is drawn at random, as a share of its mean.
    pub fn slice_deviation(&self, workers: u32) -> f64 {
        ((self.unevenness() - 1.0) * f64::from(workers) / self.samples() as f64).sqrt()
    }

    /// Whether a profile that came from a peer or a file is safe to use.
    pub fn is_valid(&self) -> bool {
        let (uncompressed, split) = (self.uncompressed(), Self::of_runs(self.validation.clone()));
        self.has_valid_runs()
            && uncompressed.has_valid_runs()
            && uncompressed.samples() == self.samples()
            && split.samples() <= NarrowId::MAX.into()
            && (split.runs.is_empty() || split.has_valid_runs())
            && self.samples().checked_add(split.samples()).is_some_and(|all| all < SAMPLE_ID_LIMIT)
    }

    fn has_valid_runs(&self) -> bool {
        let ordered =
            |pair: &[Run]| pair[0].end < pair[1].end && pair[0].bytes_to_end <= pair[1].bytes_to_end;
        self.runs.first().is_some_and(|run| run.end > 0)
            && self.runs.len() <= MAX_RUNS
            && self.runs.windows(2).all(ordered)
            && self.runs.iter().all(|run| run.smallest <= run.largest && run.largest <= self.bytes())
            && self.bytes() < 1 << 60
    }
}

fn run_before(runs: &[Run], index: usize) -> Run {
    index.checked_sub(1).map_or(Run::default(), |index| runs[index])
}

fn bytes_before(runs: &[Run], sample: u64) -> u64 {
    bytes_before_in(runs, runs.partition_point(|run| run.end <= sample), sample)
}

/// The sample is in the run with this index, or just behind it.
fn bytes_before_in(runs: &[Run], index: usize, sample: u64) -> u64 {
    let before = run_before(runs, index);
    let Some(run) = runs.get(index) else { return before.bytes_to_end };
    let bytes = u128::from(run.bytes_to_end - before.bytes_to_end) * u128::from(sample - before.end);
    before.bytes_to_end + (bytes / u128::from(run.end - before.end)) as u64
}
