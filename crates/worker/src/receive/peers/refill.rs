//! Refilling: asking other peers for a sample that the exchange will not bring, before a sender is asked.
//!
//! The fetcher hands such a sample over, and gets it back once it is on the disk or has no holder left. That happens once
//! in a plan, so a peer that keeps sending a damaged copy cannot keep the sample from a sender.

use std::{collections::VecDeque, mem, sync::Arc};

use reshuffle_marks::mark;
use reshuffle_plan::{Layout, Membership, SampleId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::quarantine::{AnswerNumber, Quarantine};
use crate::{
    cache::{Mark, SampleCache},
    tasks::{Candidates, HoldersTask, RefillPlan},
};

/// So many samples take the loop and a task some milliseconds. A read waits for about ten such turns.
const SAMPLES_A_TASK: usize = 1 << 11;

pub struct Refill {
    plan: Arc<RefillPlan>,
    /// Empty while a task has them.
    layouts: Vec<(Membership, Box<dyn Layout>)>,
    /// All samples that have been handed over under this plan.
    seen: FxHashSet<SampleId>,
    /// The samples that the fetcher has yet to get back.
    open: FxHashMap<SampleId, OpenSample>,
    /// The open samples whose holders have yet to be found, in the order of their need.
    unplaced: VecDeque<SampleId>,
    /// The open samples that are due to go to their next holder.
    to_pass_on: Vec<SampleId>,
    /// The open samples that have had an answer, oldest first.
    answered: VecDeque<Answered>,
    /// The sum of [`OpenSample::room_bytes`].
    pub room_bytes: u64,
}

struct OpenSample {
    candidates: Option<Candidates>,
    /// The room that is promised to it. Trainers' samples take room whether or not there is any to spare.
    room_bytes: u64,
}

struct Answered {
    number: AnswerNumber,
    /// What the cache must get through before the result shows. Absent while the answer is in quarantine.
    mark: Option<Mark>,
    samples: Vec<SampleId>,
}

impl Refill {
    pub fn new(plan: Arc<RefillPlan>) -> Self {
        let (layouts, seen, open, unplaced, to_pass_on, answered) = Default::default();
        Self { plan, layouts, seen, open, unplaced, to_pass_on, answered, room_bytes: 0 }
    }

    /// Nobody else holds a worker's part of the validation split, whose ids follow the training samples'.
    pub fn would_take(&self, sample: SampleId) -> bool {
        sample.0 < self.plan.spec.sizes.samples() && !self.seen.contains(&sample)
    }

    /// The next task's worth is enough. Any more stay with the fetcher, where a sample that a read waits for can pass them.
    pub fn can_take_more(&self) -> bool {
        self.unplaced.len() < SAMPLES_A_TASK
    }

    pub fn take(&mut self, sample: SampleId, room_bytes: u64) {
        self.seen.insert(sample);
        self.open.insert(sample, OpenSample { candidates: None, room_bytes });
        self.unplaced.push_back(sample);
        self.room_bytes += room_bytes;
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    pub fn into_open_samples(self) -> impl Iterator<Item = SampleId> {
        self.open.into_keys()
    }

    /// Only one may be under way at a time.
    pub fn next_task(&mut self) -> Option<HoldersTask> {
        self.unplaced.front()?;
        let samples = self.unplaced.drain(..self.unplaced.len().min(SAMPLES_A_TASK)).collect();
        let (plan, layouts) = (self.plan.clone(), mem::take(&mut self.layouts));
        Some(HoldersTask { plan, layouts, samples, found: Vec::new() })
    }

    /// Ignores the task of an earlier refill.
    pub fn finish_task(&mut self, task: HoldersTask) {
        if !Arc::ptr_eq(&task.plan, &self.plan) {
            return;
        }
        self.layouts = task.layouts;
        for (sample, candidates) in task.samples.into_iter().zip(task.found) {
            if let Some(open) = self.open.get_mut(&sample).filter(|it| it.candidates.is_none()) {
                open.candidates = Some(candidates);
                self.to_pass_on.push(sample);
            }
        }
    }

    /// A holder has answered for these `samples`. Those that it `lacked`, which are sorted, need not wait for the cache.
    pub fn note_answer(&mut self, number: AnswerNumber, mut samples: Vec<SampleId>, lacked: &[SampleId]) {
        self.to_pass_on.extend(samples.extract_if(.., |sample| lacked.binary_search(sample).is_ok()));
        self.answered.push_back(Answered { number, mark: None, samples });
    }

    /// The holder of these samples has been given up.
    pub fn pass_on(&mut self, samples: impl Iterator<Item = SampleId>) {
        self.to_pass_on.extend(samples);
    }

    pub fn has_samples_to_pass_on(&self) -> bool {
        !self.to_pass_on.is_empty()
    }

    /// Returns the samples to ask for next, each with its holder and round. Adds to `returned` those that are over.
    pub fn poll(
        &mut self,
        quarantine: &Quarantine,
        cache: &SampleCache,
        returned: &mut Vec<SampleId>,
    ) -> Vec<(&str, usize, SampleId)> {
        for answered in self.answered.iter_mut().take_while(|it| quarantine.has_released(it.number)) {
            answered.mark.get_or_insert(cache.pipeline.mark());
        }
        let is_written = |it: &mut Answered| it.mark.is_some_and(|mark| cache.pipeline.has_written(mark));
        while let Some(answered) = self.answered.pop_front_if(is_written) {
            mark!("a peer refills a sample", answered.samples.iter().any(|&it| cache.plan().holds(it)));
            self.to_pass_on.extend(answered.samples);
        }
        let mut to_ask = Vec::new();
        for sample in mem::take(&mut self.to_pass_on) {
            let Some(OpenSample { candidates: Some(candidates), room_bytes }) = self.open.get_mut(&sample)
            else {
                continue;
            };
            if let Some(holder) = candidates.holders.pop().filter(|_| cache.plan().wants(sample)) {
                to_ask.push((&*self.plan.members.names()[holder as usize], candidates.round, sample));
            } else {
                self.room_bytes -= *room_bytes;
                self.open.remove(&sample);
                returned.push(sample);
            }
        }
        to_ask
    }
}
