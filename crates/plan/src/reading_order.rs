//! A plain stream in the order in which trainers read: segment `k` carries the `k`-th part of every slice.
//!
//! A plain stream lays the same layout in any order. This one lets trainers begin while it runs.

use std::{mem, ops::Range};

use smallvec::SmallVec;

use crate::{
    Epoch, JobSpec, Membership, NarrowId, SEGMENTS, SampleId, SchemeKind, WorkerIx, in_training_order,
    threads::{in_parallel, threads_for},
};

const SAMPLES_A_THREAD: u64 = 1 << 20;

/// The layout of one epoch, sorted by owner and by position in the owner's slice.
pub struct ReadingOrder {
    slices: Vec<OwnedSamples>,
}

/// One worker's slice, with the other holders of each sample.
#[derive(Clone, Default)]
struct OwnedSamples {
    /// In training order, each with the start of its list in `copies`.
    samples: Vec<(NarrowId, u32)>,
    /// For each sample, the number of its other holders and then those.
    copies: Vec<u16>,
}

/// One worker's slice in such a stream. The slices take turns, so short ones do not all fall into the same few segments.
#[derive(Clone, Copy)]
pub struct InterleavedSlice {
    pub worker: usize,
    pub workers: usize,
    pub samples: usize,
}

impl InterleavedSlice {
    /// The positions that these segments carry.
    pub fn positions(self, segments: Range<u32>) -> Range<usize> {
        let turns = ReadingOrder::positions(segments, self.samples * self.workers);
        let position = |turn: usize| turn.saturating_sub(self.worker).div_ceil(self.workers);
        position(turns.start)..position(turns.end)
    }

    /// The segment that carries this position. Absent if the slice has no such position.
    pub fn segment(self, position: usize) -> Option<u32> {
        ReadingOrder::segment(position * self.workers + self.worker, self.samples * self.workers)
    }
}

impl OwnedSamples {
    fn push(&mut self, sample: SampleId, others: &[WorkerIx]) {
        self.samples.push((sample.0 as NarrowId, self.next_start()));
        self.copies.push(others.len() as u16);
        self.copies.extend(others.iter().map(|&worker| worker as u16));
    }

    fn append(&mut self, other: Self) {
        let offset = self.next_start();
        self.samples.reserve_exact(other.samples.len());
        self.samples.extend(other.samples.iter().map(|&(sample, start)| (sample, offset + start)));
        self.copies.reserve_exact(other.copies.len());
        self.copies.extend(other.copies);
    }

    fn next_start(&self) -> u32 {
        self.copies.len().try_into().expect("such a slice would not fit a worker")
    }
}

impl ReadingOrder {
    /// Takes one pass over the layout. Nothing can be sent until it ends, so a large corpus gets several threads.
    pub fn new(spec: &JobSpec, members: &Membership, epoch: Epoch) -> Self {
        // Each thread has a scheme of its own, and that of `structured` is as large as the corpus.
        let most = if spec.scheme == SchemeKind::Structured { 1 } else { u64::MAX };
        let threads = threads_for(spec.sizes.samples().div_ceil(SAMPLES_A_THREAD).min(most));
        Self::on_threads(spec, members, epoch, 1 << threads.ilog2())
    }

    fn on_threads(spec: &JobSpec, members: &Membership, epoch: Epoch, threads: usize) -> Self {
        // Segments that are a power of two apart lie side by side in the corpus, so few lanes are planned twice.
        let mut parts = in_parallel((0..threads as u32).collect(), |first| {
            let mut scheme = crate::scheme(spec, members);
            let mut slices = vec![OwnedSamples::default(); members.count() as usize];
            for segment in (first..SEGMENTS).step_by(threads) {
                scheme.holders(epoch, segment, &mut |sample, holders| {
                    slices[holders[0] as usize].push(sample, &holders[1..]);
                });
            }
            slices
        });
        let mut slices = vec![OwnedSamples::default(); members.count() as usize];
        for (worker, slice) in slices.iter_mut().enumerate() {
            for part in &mut parts {
                slice.append(mem::take(&mut part[worker]));
            }
        }
        let each = slices.len().div_ceil(threads);
        in_parallel(
            slices.chunks_mut(each).zip(members.names().chunks(each)).collect(),
            |(slices, names)| {
                for (slice, name) in slices.iter_mut().zip(names) {
                    slice.samples = in_training_order(mem::take(&mut slice.samples), spec, epoch, name);
                }
            },
        );
        Self { slices }
    }

    /// As [`Scheme::holders`](crate::Scheme::holders). Within the segment too, every slice's earlier samples come before any's later ones.
    pub fn holders(&self, segment: u32, emit: &mut dyn FnMut(SampleId, &[WorkerIx])) {
        let workers = self.slices.len();
        let parts =
            Vec::from_iter(self.slices.iter().enumerate().map(|(worker, OwnedSamples { samples, .. })| {
                &samples[InterleavedSlice { worker, workers, samples: samples.len() }
                    .positions(segment..segment + 1)]
            }));
        for turn in 0..parts.iter().map(|part| part.len()).max().unwrap_or(0) {
            for (owner, (part, slice)) in (0..).zip(parts.iter().zip(&self.slices)) {
                let Some(&(sample, start)) = part.get(turn) else { continue };
                let list = &slice.copies[start as usize..];
                let others = list[1..=usize::from(list[0])].iter().map(|&worker| worker.into());
                emit(sample.into(), &[owner].into_iter().chain(others).collect::<SmallVec<[WorkerIx; 8]>>());
            }
        }
    }

    /// The positions that these segments carry, of a slice with so many samples.
    pub fn positions(segments: Range<u32>, slice_samples: usize) -> Range<usize> {
        let first =
            |segment: u32| (segment.min(SEGMENTS) as usize * slice_samples).div_ceil(SEGMENTS as usize);
        first(segments.start)..first(segments.end.max(segments.start))
    }

    /// The segment that carries this position. Absent if the slice has no such position.
    pub fn segment(position: usize, slice_samples: usize) -> Option<u32> {
        (position < slice_samples).then(|| (position * SEGMENTS as usize / slice_samples) as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SizeProfile;

    #[test]
    fn the_number_of_threads_has_no_say() {
        let spec = JobSpec::of_sizes(SchemeKind::Ring, 2.0, SizeProfile::of(5000, |sample| sample));
        let [one, four] = [1, 4].map(|threads| {
            let order = ReadingOrder::on_threads(&spec, &Membership::numbered(7).unwrap(), 9, threads);
            let mut stream = Vec::new();
            for segment in 0..SEGMENTS {
                order.holders(segment, &mut |sample, holders| stream.push((sample, holders.to_vec())));
            }
            stream
        });
        assert_eq!((one.len(), one), (5000, four));
    }
}
