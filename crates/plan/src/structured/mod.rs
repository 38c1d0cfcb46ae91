//! The `structured` scheme: the published layout, with whole samples as its pieces.
//!
//! Each sample lives on its owner and on `spare` helpers. A step XORs samples whose receivers hold each
//! other's. It does not look ahead, and its slices are those of `uncoded`. Unlike the other schemes it
//! keeps tables of the whole corpus, because partners have to be searched for.

mod cliques;
mod cover;
mod cycles;
mod layout;
mod queues;
mod step;
mod transfer;

use std::{collections::VecDeque, sync::Arc};

use self::layout::{ERA_EPOCHS, Layout, Rules};
use self::step::Step;
use crate::{
    Arrival, Epoch, Group, Holding, JobSpec, Membership, NarrowId, SEGMENTS, SampleId, Scheme, WorkerIx, bits,
};

/// Enough for the epoch in training, the one being delivered and the one being fetched early.
const CACHED_LAYOUTS: usize = 4;
const CACHED_STEPS: usize = 2;

pub(crate) struct Structured {
    rules: Rules,
    layouts: VecDeque<Arc<Layout>>,
    steps: VecDeque<Step>,
}

impl Structured {
    pub fn new(spec: &JobSpec, members: &Membership) -> Self {
        Self { rules: Rules::new(spec, members), layouts: VecDeque::new(), steps: VecDeque::new() }
    }

    fn layout(&mut self, epoch: Epoch) -> Arc<Layout> {
        let era_so_far = epoch - epoch % ERA_EPOCHS..=epoch;
        let usable = self.layouts.iter().filter(|layout| era_so_far.contains(&layout.epoch));
        let mut layout = match usable.max_by_key(|layout| layout.epoch) {
            Some(layout) if layout.epoch == epoch => return Arc::clone(layout),
            Some(layout) => Layout::clone(layout),
            None => Layout::opening(&self.rules, epoch),
        };
        while layout.epoch < epoch {
            layout.advance(&self.rules);
        }
        self.layouts.truncate(CACHED_LAYOUTS - 1);
        self.layouts.push_front(Arc::new(layout));
        Arc::clone(&self.layouts[0])
    }

    fn step(&mut self, epoch: Epoch) -> &Step {
        let cached = self.steps.iter().position(|step| step.after.epoch == epoch);
        if cached.is_none() {
            self.steps.truncate(CACHED_STEPS - 1);
            let (before, after) = (self.layout(epoch.saturating_sub(1)), self.layout(epoch));
            self.steps.push_front(Step::new(&self.rules.sizes, before, after));
        }
        &self.steps[cached.unwrap_or(0)]
    }
}

impl Scheme for Structured {
    fn slice_lengths(&self) -> Vec<u32> {
        self.rules.shuffle.slice_lengths()
    }

    /// One pass over the layout, which a single slice would take too.
    fn slices(&mut self, epoch: Epoch, workers: &[WorkerIx]) -> Vec<SampleId> {
        let (layout, mut slices) = (self.layout(epoch), vec![Vec::new(); self.slice_lengths().len()]);
        for sample in 0..layout.samples() {
            slices[layout.owner(sample) as usize].push(SampleId::from(sample));
        }
        workers.iter().flat_map(|&worker| &slices[worker as usize]).copied().collect()
    }

    fn owners(&mut self, epoch: Epoch, samples: &[SampleId]) -> Vec<WorkerIx> {
        let layout = self.layout(epoch);
        samples.iter().map(|&sample| layout.owner(sample.0 as NarrowId)).collect()
    }

    fn holdings(&mut self, epoch: Epoch, worker: WorkerIx) -> Vec<Holding> {
        self.layout(epoch).holdings(worker)
    }

    fn arrivals(&mut self, epoch: Epoch, worker: WorkerIx) -> Vec<Arrival> {
        let step = self.step(epoch);
        let mut arrivals = Vec::new();
        for segment in 0..SEGMENTS {
            for &entry in step.segment(segment) {
                if step.cover.may_concern(entry, worker) {
                    let group = step.group(entry);
                    let pick = |mask| bits(mask).map(|bit| group.samples[bit].into()).collect();
                    let own = group.receivers.iter().filter(|receiver| receiver.worker == worker);
                    arrivals.extend(own.map(|receiver| Arrival {
                        segment,
                        wants: pick(receiver.wants),
                        uses: pick(receiver.holds),
                    }));
                }
            }
        }
        arrivals
    }

    fn groups(&mut self, epoch: Epoch, segment: u32, emit: &mut dyn FnMut(&Group)) {
        let step = self.step(epoch);
        for &entry in step.segment(segment) {
            emit(&step.group(entry));
        }
    }

    fn holders(&mut self, epoch: Epoch, segment: u32, emit: &mut dyn FnMut(SampleId, &[WorkerIx])) {
        let layout = self.layout(epoch);
        let mut holders = Vec::new();
        for sample in (segment..layout.samples()).step_by(SEGMENTS as usize) {
            holders.clear();
            holders.extend(layout.holders(sample));
            emit(sample.into(), &holders);
        }
    }
}
