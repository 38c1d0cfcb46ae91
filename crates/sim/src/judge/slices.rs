//! What each worker's slice must be, from a planner that has seen no other epoch and no fault.

use std::{collections::BTreeMap, sync::Arc};

use reshuffle_plan::{Arrival, Epoch, JobSpec, Membership, Portion, PortionId, Scheme, Stream, WorkerIx};
use reshuffle_wire::control::Goal;

use super::{
    ensure,
    rest::{self, Dealt, Slice},
};
use crate::{corpus::MemoryCorpus, scenario::Scenario};

pub struct Slices {
    pub spec: JobSpec,
    pub corpus: Arc<MemoryCorpus>,
    has_peers: bool,
    known: BTreeMap<(PortionId, Vec<String>), Dealt>,
    /// Only for arrivals; slices come from a fresh one each time.
    planner: Option<(Membership, Box<dyn Scheme>)>,
}

impl Slices {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            spec: scenario.spec.clone(),
            corpus: scenario.corpus.clone(),
            has_peers: scenario.link.peers.is_some(),
            known: BTreeMap::new(),
            planner: None,
        }
    }

    /// The one exception that docs/promises.md makes to the default budget, from the samples' true sizes. Else 0.
    pub fn budget_for_heavy_tails(&self, workers: u32) -> u64 {
        let JobSpec { scheme, spare, sizes, .. } = &self.spec;
        if *scheme != reshuffle_plan::SchemeKind::Ring || *spare < 2.0 || self.has_peers {
            return 0;
        }
        let each = || (0..sizes.samples()).map(|sample| self.corpus.label_of(sample).size as f64);
        let (samples, workers, total) = (f64::from(sizes.samples()), f64::from(workers), each().sum::<f64>());
        let unevenness = samples * each().map(|size| (size / total).powi(2)).sum::<f64>();
        let is_heavy = unevenness > 6.0 && (unevenness - 1.0) * workers / samples > 0.25;
        let bytes = total.min((1.0 + spare) * (total / workers + each().fold(0.0, f64::max)));
        if is_heavy { bytes as u64 + sizes.validation_bytes() } else { 0 }
    }

    /// In training order, and empty for a worker that is no member.
    pub fn of(&mut self, portion: &Portion, members: &Membership, worker: &str) -> Result<Slice, String> {
        let slices = &self.dealt(portion, members)?.slices;
        Ok(members.index_of(worker).map(|index| slices[index as usize].clone()).unwrap_or_default())
    }

    pub fn dealt(&mut self, portion: &Portion, members: &Membership) -> Result<&Dealt, String> {
        let key = (portion.id(), members.names().to_vec());
        if !self.known.contains_key(&key) {
            let dealt = match &portion.checkpoint {
                Some(checkpoint) => {
                    rest::deal(&self.deal(portion.epoch, &checkpoint.first_members())?, checkpoint, members)
                }
                None => {
                    let (slices, samples) = (self.deal(portion.epoch, members)?, self.spec.sizes.samples());
                    Dealt { slices, samples, padded: Vec::new() }
                }
            };
            self.known.insert(key.clone(), dealt);
        }
        Ok(&self.known[&key])
    }

    pub fn arrivals(&mut self, goal: Goal, members: &Membership, worker: WorkerIx) -> Vec<Arrival> {
        self.planner.take_if(|(built_for, _)| built_for != members);
        let build = || (members.clone(), reshuffle_plan::scheme(&self.spec, members));
        let (_, planner) = self.planner.get_or_insert_with(build);
        if goal.stream == Stream::Step { planner.arrivals(goal.epoch, worker) } else { Vec::new() }
    }

    fn deal(&self, epoch: Epoch, members: &Membership) -> Result<Vec<Slice>, String> {
        let mut scheme = reshuffle_plan::scheme(&self.spec, members);
        let slice = |worker| reshuffle_plan::slice(&mut *scheme, &self.spec, members, epoch, worker).into();
        let slices: Vec<Slice> = (0..members.count()).map(slice).collect();
        let mut all = slices.concat();
        all.sort_unstable();
        let least = all.len() / slices.len();
        ensure!(
            all.into_iter().eq(0..self.spec.sizes.samples())
                && slices.iter().all(|slice| (least..=least + 1).contains(&slice.len())),
            "promise 1: the slices of epoch {epoch} do not share out the corpus evenly: {slices:?}"
        );
        Ok(slices)
    }
}
