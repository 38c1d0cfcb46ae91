//! What each worker's slice must be, from a planner that has seen no other epoch and no fault.

use std::{
    collections::{BTreeMap, BTreeSet, BinaryHeap},
    sync::Arc,
};

use reshuffle_plan::{
    Arrival, Epoch, JobSpec, Membership, Portion, PortionId, SampleId, Scheme, Stream, WorkerIx,
};
use reshuffle_plan::{
    Itinerary, Leg, RecordId, Route, Share,
    grid::{Dealing, Grid, StepTable},
};
use reshuffle_wire::{
    control::{EarlyStart, Goal},
    local::SliceHeader,
};

use super::{
    Verdict, ensure, mixes,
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
        Self::of_spec(scenario.spec.clone(), scenario.corpus.clone())
    }

    pub fn of_spec(spec: JobSpec, corpus: Arc<MemoryCorpus>) -> Self {
        Self { spec, corpus, known: BTreeMap::new(), planner: None }
    }

    /// Turns to the settings that a release has, by a worker's latest. They differ only once the corpus has changed.
    pub fn go_by(&mut self, latest: Option<&JobSpec>, serial: u64) -> &mut Self {
        if let Some(spec) = latest.map(|it| it.as_of(serial)).filter(|spec| **spec != self.spec) {
            (self.spec, self.known) = (spec.into_owned(), BTreeMap::new());
        }
        self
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
                _ if self.spec.grid.is_some() => self.deal_to_readers(portion, members)?,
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

    /// What the worker is to hold and to be sent, if its disk has just these records. Only for a job with readers.
    pub fn share(&self, goal: Goal, members: &Membership, worker: WorkerIx, held: &[RecordId]) -> Share {
        let route = Route { stream: goal.stream, epoch: goal.epoch, leg: goal.leg };
        reshuffle_plan::layout(&self.spec, members).share(route, worker, held)
    }

    /// The worker's samples in each round, sorted. A job without readers has one.
    pub fn rounds(
        &mut self,
        portion: &Portion,
        members: &Membership,
        worker: &str,
    ) -> Result<Vec<Slice>, String> {
        let (slice, index) = (self.of(portion, members, worker)?, members.index_of(worker));
        let sorted = |samples: BinaryHeap<_>| samples.into_sorted_vec().into();
        let Some(index) = index.filter(|_| self.spec.rounds() > 1) else {
            return Ok(vec![sorted(slice.iter().copied().collect())]);
        };
        let (grid, dealing) = (Grid::new(&self.spec), Dealing::new(&self.spec, members));
        let order = grid.order(portion.epoch);
        let mut rounds = vec![BinaryHeap::new(); order.rounds().len()];
        for drawn in order.slice(dealing.readers(index), 0) {
            rounds[drawn.round as usize].push(drawn.sample);
        }
        Ok(rounds.into_iter().map(sorted).collect())
    }

    /// The most of its slice that the worker must hold at once.
    pub fn bytes_in_hand(
        &mut self,
        portion: &Portion,
        members: &Membership,
        worker: &str,
    ) -> Result<u64, String> {
        let rounds = self.rounds(portion, members, worker)?;
        Ok(rounds.iter().map(|round| self.corpus.bytes_of(&**round)).max().unwrap_or(0))
    }

    /// What a worker vouches for when it acknowledges the goal. Of a later round than the first, trainers may have
    /// discarded any by then, so its samples are judged as they are handed over.
    pub fn acknowledged(
        &mut self,
        portion: &Portion,
        goal: Goal,
        members: &Membership,
        worker: &str,
    ) -> Result<Slice, String> {
        let (slice, Leg { round, .. }) = (self.of(portion, members, worker)?, goal.leg);
        let is_being_read = self.spec.rounds() > 1 && goal.early_start == Some(EarlyStart::Released);
        if is_being_read || goal.leg < Itinerary::new(&self.spec, goal.epoch).end_of(round) {
            return Ok(Slice::default());
        }
        let of_round =
            self.rounds(portion, members, worker)?.into_iter().nth(round as usize).unwrap_or_default();
        Ok(slice.iter().copied().filter(|sample| of_round.binary_search(sample).is_ok()).collect())
    }

    /// A slice as the unit of this worker's disk.
    pub fn unit_bytes(&self, members: &Membership, worker: &str) -> f64 {
        match self.spec.grid.as_ref().zip(members.index_of(worker)) {
            Some((grid, worker)) => {
                let readers = Dealing::new(&self.spec, members).readers(worker).len();
                self.spec.epoch_bytes() as f64 * readers as f64 / f64::from(grid.readers)
            }
            None => self.spec.epoch_bytes() as f64 / f64::from(members.count()),
        }
    }

    /// Trainers must find each sample of the slice at the step and the reader that draw it.
    pub fn check_steps(&self, epoch: Epoch, table: Option<&StepTable>, slice: &Slice) -> Verdict {
        ensure!(
            table.is_some() == self.spec.grid.is_some(),
            "promise 1: just the jobs with readers have steps"
        );
        let Some(StepTable { readers, steps, holes, .. }) = table else { return Ok(()) };
        let (grid, width) = (Grid::new(&self.spec), readers.len() as u64);
        let (order, cells) =
            (grid.order(epoch), u64::from(steps.start) * width..u64::from(steps.end) * width);
        let columns = order.of(readers);
        let draw = |cell: u64| columns.draw((cell % width) as usize, (cell / width) as u32);
        let listed = cells.filter(|cell| !holes.contains(cell)).map(|cell| draw(cell).map(|it| it.sample));
        ensure!(
            listed.eq(slice.iter().copied().map(Some)),
            "promise 1: the steps {table:?} are not the slice's"
        );
        Ok(())
    }

    /// Trainers must be told to leave out just those samples of the slice that its worker knows to be dropped.
    pub fn check_drops(&self, header: &SliceHeader, slice: &Slice, latest: Option<&JobSpec>) -> Verdict {
        let Some((table, grid)) = header.steps.as_ref().zip(latest.and_then(|it| it.grid.as_ref())) else {
            return Ok(());
        };
        let dropped = BTreeSet::from_iter(grid.dropped());
        let expected = Vec::from_iter((0..slice.len()).filter(|&it| dropped.contains(&slice[it])));
        let withdrawn = header.dropped.withdrawn_positions(table);
        ensure!(
            withdrawn == expected,
            "promise 1: trainers leave out {withdrawn:?}, but {expected:?} were dropped"
        );
        Ok(())
    }

    /// Goes through the whole job's draws, which know no membership, and hands each to its reader's worker.
    fn deal_to_readers(&self, portion: &Portion, members: &Membership) -> Result<Dealt, String> {
        let (grid, dealing) = (Grid::new(&self.spec), Dealing::new(&self.spec, members));
        let (order, readers) = (grid.order(portion.epoch), Vec::from_iter(0..grid.readers()));
        let (mut slices, mut uses) = (vec![Vec::new(); members.names().len()], BTreeSet::new());
        for drawn in order.slice(&readers, 0) {
            ensure!(uses.insert((drawn.sample, drawn.tick)), "promise 1: {drawn:?} is drawn twice in a pass");
            mixes::check_draw(&self.spec, &grid, portion.epoch, &drawn)?;
            if drawn.step >= portion.first_step() {
                slices[dealing.worker(drawn.reader) as usize].push(drawn.sample);
            }
        }
        let dropped = BTreeSet::from_iter(self.spec.grid.iter().flat_map(|grid| grid.dropped()));
        let is_one_pass = self.spec.grid.as_ref().is_some_and(|grid| grid.sources.is_empty());
        ensure!(
            uses.iter().all(|it| !dropped.contains(&it.0))
                && (!is_one_pass
                    || uses
                        .iter()
                        .map(|it| it.0)
                        .eq((0..self.spec.sizes.samples()).map(SampleId).filter(|it| !dropped.contains(it)))),
            "promise 1: epoch {} does not draw just what the corpus has",
            portion.epoch
        );
        let samples = grid.readers() * order.steps().saturating_sub(portion.first_step());
        Ok(Dealt { slices: slices.into_iter().map(Slice::from).collect(), samples, padded: Vec::new() })
    }

    fn deal(&self, epoch: Epoch, members: &Membership) -> Result<Vec<Slice>, String> {
        let mut scheme = reshuffle_plan::scheme(&self.spec, members);
        let slice = |worker| reshuffle_plan::slice(&mut *scheme, &self.spec, members, epoch, worker).into();
        let slices: Vec<Slice> = (0..members.count()).map(slice).collect();
        let mut all = slices.concat();
        all.sort_unstable();
        let least = all.len() / slices.len();
        ensure!(
            all.into_iter().eq((0..self.spec.sizes.samples()).map(SampleId))
                && slices.iter().all(|slice| (least..=least + 1).contains(&slice.len())),
            "promise 1: the slices of epoch {epoch} do not share out the corpus evenly: {slices:?}"
        );
        Ok(slices)
    }
}
