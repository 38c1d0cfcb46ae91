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
    known: BTreeMap<(PortionId, Vec<String>), Dealt>,
    /// Only for arrivals; slices come from a fresh one each time.
    planner: Option<(Membership, Box<dyn Scheme>)>,
}

impl Slices {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            spec: scenario.spec.clone(),
            corpus: scenario.corpus.clone(),
            known: BTreeMap::new(),
            planner: None,
        }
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
                    Dealt { slices, samples: samples as u32, padded: Vec::new() }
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
