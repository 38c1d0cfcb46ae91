//! A plain stream in the order in which trainers read: segment `k` carries the `k`-th part of every slice.
//!
//! A plain stream lays the same layout in any order. This one lets trainers begin while it runs.

use std::{mem, ops::Range};

use smallvec::SmallVec;

use crate::{Epoch, JobSpec, Membership, SEGMENTS, SampleId, Scheme, WorkerIx, in_training_order};

/// The layout of one epoch, sorted by owner and by position in the owner's slice.
pub struct ReadingOrder {
    slices: Vec<OwnedSamples>,
}

/// One worker's slice, with the other holders of each sample.
#[derive(Clone, Default)]
struct OwnedSamples {
    /// In training order, each with the start of its list in `copies`.
    samples: Vec<(SampleId, u32)>,
    /// For each sample, the number of its other holders and then those.
    copies: Vec<u16>,
}

impl ReadingOrder {
    /// Takes one pass over the layout: the planning that the stream would otherwise do as it goes.
    pub fn new(scheme: &mut dyn Scheme, spec: &JobSpec, members: &Membership, epoch: Epoch) -> Self {
        let mut slices = vec![OwnedSamples::default(); members.count() as usize];
        for slice in &mut slices {
            slice.samples.reserve_exact(spec.sizes.samples().div_ceil(members.count()) as usize);
        }
        for segment in 0..SEGMENTS {
            scheme.holders(epoch, segment, &mut |sample, holders| {
                let (&owner, others) = holders.split_first().expect("a sample has an owner");
                let OwnedSamples { samples, copies } = &mut slices[owner as usize];
                samples.push((sample, copies.len().try_into().expect("such a slice would not fit a worker")));
                copies.push(others.len() as u16);
                copies.extend(others.iter().map(|&worker| worker as u16));
            });
        }
        for (slice, name) in slices.iter_mut().zip(members.names()) {
            slice.copies.shrink_to_fit();
            slice.samples = in_training_order(mem::take(&mut slice.samples), spec, epoch, name);
        }
        Self { slices }
    }

    /// As [`Scheme::holders`]. Within the segment too, every slice's earlier samples come before any's later ones.
    pub fn holders(&self, segment: u32, emit: &mut dyn FnMut(SampleId, &[WorkerIx])) {
        let parts: Vec<_> = (self.slices.iter())
            .map(|slice| &slice.samples[Self::positions(segment..segment + 1, slice.samples.len())])
            .collect();
        for turn in 0..parts.iter().map(|part| part.len()).max().unwrap_or(0) {
            for (owner, (part, slice)) in (0..).zip(parts.iter().zip(&self.slices)) {
                let Some(&(sample, start)) = part.get(turn) else { continue };
                let list = &slice.copies[start as usize..];
                let others = list[1..=usize::from(list[0])].iter().map(|&worker| worker.into());
                emit(sample, &[owner].into_iter().chain(others).collect::<SmallVec<[WorkerIx; 8]>>());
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
