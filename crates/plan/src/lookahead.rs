//! Sends each sample once, plain, to all its owners of the next few epochs.
//!
//! A window of `w` epochs gains `w` and needs `(w + 1) / 2` slices of disk. Windows are staggered by
//! sample id, so every epoch sends a different `1 / w` of the corpus. The shuffle is the independent one.

use smallvec::SmallVec;

use crate::{
    Arrival, Epoch, Group, Holding, JobSpec, Membership, NarrowId, SampleId, Scheme, WorkerIx,
    independent::IndependentShuffle,
    scheme::{distinct, merge_holdings},
    segments::{Segments, link_bytes},
};

/// The longest window. Planning takes time in proportion to it, and more would save almost nothing.
const MAX_WINDOW: u32 = 64;

pub(crate) struct Lookahead {
    shuffle: IndependentShuffle,
    window: u32,
    /// Samples before this one have a window one epoch longer, which uses up a fraction of spare.
    longer_before: NarrowId,
    step_segments: Segments,
    layout_segments: Segments,
}

impl Lookahead {
    pub fn new(spec: &JobSpec, members: &Membership) -> Self {
        let sizes = &spec.sizes;
        let mean_window = (1.0 + 2.0 * usable_spare(spec, members)).min(MAX_WINDOW.into());
        let (window, longer_before) = (mean_window.floor(), sizes.smallest_making_up(mean_window.fract()));
        let step_segments = Segments::weighted(sizes, |end| {
            let cut = end.min(longer_before);
            link_bytes(sizes, 0..cut) / (window + 1.0) + link_bytes(sizes, cut..end) / window
        });
        let (shuffle, layout_segments) = (IndependentShuffle::new(spec, members), Segments::new(sizes));
        Self { shuffle, window: window as u32, longer_before, step_segments, layout_segments }
    }

    pub fn longest_window(&self) -> u32 {
        self.window(0)
    }

    fn window(&self, sample: NarrowId) -> u32 {
        self.window + u32::from(sample < self.longer_before)
    }

    /// The epochs left of the sample's window, counting `epoch` itself.
    fn epochs_left(&self, epoch: Epoch, sample: NarrowId) -> u32 {
        let window = self.window(sample);
        window - ((epoch % u64::from(window)) as u32 + sample % window) % window
    }

    fn window_opens(&self, epoch: Epoch, sample: NarrowId) -> bool {
        self.epochs_left(epoch, sample) == self.window(sample)
    }

    fn holders_of(&self, epoch: Epoch, sample: NarrowId) -> SmallVec<[WorkerIx; 8]> {
        let epochs = (0..self.epochs_left(epoch, sample)).map(|due| epoch.wrapping_add(due.into()));
        distinct(epochs.map(|epoch| self.shuffle.owner(epoch, sample)))
    }
}

/// The spare, less a margin. What a worker holds varies by chance, and a copy that does not fit costs a whole
/// plain send. The window has no say in the slices, so the margin for this can be fitted to the number of
/// workers.
fn usable_spare(spec: &JobSpec, members: &Membership) -> f64 {
    let slice_samples = f64::from(spec.sizes.narrow_samples()) / f64::from(members.count());
    let deviation = (spec.spare * spec.sizes.unevenness() / slice_samples).sqrt();
    spec.spare - (0.6 * deviation).min(spec.spare / 4.0)
}

impl Scheme for Lookahead {
    fn slice_lengths(&self) -> Vec<u32> {
        self.shuffle.slice_lengths()
    }

    fn slice(&mut self, epoch: Epoch, worker: WorkerIx) -> Vec<SampleId> {
        self.shuffle.samples(epoch, worker).map(SampleId::from).collect()
    }

    fn owners(&mut self, epoch: Epoch, samples: &[SampleId]) -> Vec<WorkerIx> {
        self.shuffle.owners(epoch, samples)
    }

    fn holdings(&mut self, epoch: Epoch, worker: WorkerIx) -> Vec<Holding> {
        let mut holdings = Vec::new();
        for due in 0..=self.window {
            let slice = self.shuffle.samples(epoch.wrapping_add(due.into()), worker);
            let sent = slice.filter(|&sample| due < self.epochs_left(epoch, sample));
            holdings.extend(sent.map(|sample| Holding::of(sample, Some(due))));
        }
        merge_holdings(holdings)
    }

    fn arrivals(&mut self, epoch: Epoch, worker: WorkerIx) -> Vec<Arrival> {
        let Some(before) = epoch.checked_sub(1) else { return Vec::new() };
        let held = self
            .holdings(epoch, worker)
            .into_iter()
            .map(|holding| holding.record.greatest_sample().0 as NarrowId);
        held.filter(|&sample| {
            self.window_opens(epoch, sample) && self.shuffle.owner(before, sample) != worker
        })
        .map(|sample| Arrival::plain(self.step_segments.of(sample), sample.into()))
        .collect()
    }

    fn groups(&mut self, epoch: Epoch, segment: u32, emit: &mut dyn FnMut(&Group)) {
        let Some(before) = epoch.checked_sub(1) else { return };
        for sample in self.step_segments.samples(segment).filter(|&sample| self.window_opens(epoch, sample)) {
            let (mut receivers, last_owner) =
                (self.holders_of(epoch, sample), self.shuffle.owner(before, sample));
            receivers.retain(|worker| *worker != last_owner);
            if !receivers.is_empty() {
                emit(&Group::plain(sample.into(), receivers));
            }
        }
    }

    fn holders(&mut self, epoch: Epoch, segment: u32, emit: &mut dyn FnMut(SampleId, &[WorkerIx])) {
        for sample in self.layout_segments.samples(segment) {
            emit(sample.into(), &self.holders_of(epoch, sample));
        }
    }
}
