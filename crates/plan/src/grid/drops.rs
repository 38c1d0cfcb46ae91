//! Where in a worker's slice the dropped samples are.
//!
//! A release keeps its slices whatever is dropped afterwards, so nodes need redo nothing. A trainer that asks for its
//! slice after such a drop gets an *edition* of it, in which those samples are holes too.

use serde::{Deserialize, Serialize};

use super::{Grid, Removal, SampleSet, StepTable};
use crate::{Epoch, JobSpec, SampleId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DroppedCells {
    /// For each removal that the release was made with, in order: the holes of the [`StepTable`] that it has made.
    pub released: Vec<Vec<u64>>,
    /// For each removal since: the cells whose samples it has dropped, also those before the slice's first step.
    pub later: Vec<Vec<u64>>,
    /// What [`StepTable::most_holes`] was before each of the `released`.
    pub most_holes_before: Vec<u32>,
    /// The sample of each of those cells, in their order, by [the id that checkpoints know](JobSpec::ids_in_slots).
    samples: Vec<SampleId>,
}

impl DroppedCells {
    /// The dropped cells of a slice that was planned with these settings.
    pub fn of(spec: &JobSpec, epoch: Epoch, table: &StepTable) -> Self {
        let removals = spec.removals();
        if removals.is_empty() {
            return Self::default();
        }
        let (whole, mut samples) = (Grid::new(&spec.as_of(0)), Vec::new());
        let holes = dropped_among(&whole, epoch, table, removals, table.holes.iter().copied());
        Self {
            released: by_removal(spec, removals, holes.into_iter(), &mut samples),
            later: Vec::new(),
            most_holes_before: whole.most_holes_before(epoch, removals),
            samples,
        }
    }

    /// With the removals that the job has had since that slice was planned.
    pub fn up_to(&self, latest: &JobSpec, epoch: Epoch, table: &StepTable, slice: &[SampleId]) -> Self {
        let mut cells = self.clone();
        if let Some(removals @ [_, ..]) = latest.removals().get(self.released.len()..) {
            // A resumed epoch may have filled these with its last samples, if the job is repeating a lost drop.
            let passed = match table.first_cell() {
                0 => Vec::new(),
                first => dropped_among(&Grid::new(&latest.as_of(0)), epoch, table, removals, 0..first),
            };
            let all = passed.into_iter().chain(table.filled_cells().zip(slice.iter().copied()));
            cells.later = by_removal(latest, removals, all, &mut cells.samples);
        }
        cells
    }

    /// The cells that held any of these samples.
    pub fn of_samples(&self, set: &SampleSet) -> Vec<u64> {
        let cells = self.released.iter().chain(&self.later).flatten();
        cells.zip(&self.samples).filter(|&(_, &sample)| set.has(sample)).map(|(&cell, _)| cell).collect()
    }

    /// The positions in the released slice that the later removals have emptied, in order.
    pub fn withdrawn_positions(&self, table: &StepTable) -> Vec<usize> {
        let cells = self.later.iter().flatten().filter(|&&cell| cell >= table.first_cell());
        let mut positions = Vec::from_iter(cells.map(|&cell| table.position_of(cell)));
        positions.sort_unstable();
        positions
    }
}

/// The subset of the cells that the removals have emptied, each with the sample that it has in the `whole` grid.
fn dropped_among(
    whole: &Grid,
    epoch: Epoch,
    table: &StepTable,
    removals: &[Removal],
    cells: impl Iterator<Item = u64>,
) -> Vec<(u64, SampleId)> {
    let (order, width) = (whole.order(epoch), table.readers.len() as u64);
    let columns = order.of(&table.readers);
    let with_sample =
        |cell: u64| Some((cell, columns.draw((cell % width) as usize, (cell / width) as u32)?.sample));
    cells
        .filter_map(with_sample)
        .filter(|&(_, sample)| removals.iter().any(|it| it.samples.has(sample)))
        .collect()
}

/// Also adds their samples to `samples`.
fn by_removal(
    spec: &JobSpec,
    removals: &[Removal],
    cells: impl Iterator<Item = (u64, SampleId)>,
    samples: &mut Vec<SampleId>,
) -> Vec<Vec<u64>> {
    let mut lists = vec![Vec::new(); removals.len()];
    for (cell, sample) in cells {
        if let Some(number) = removals.iter().position(|it| it.samples.has(sample)) {
            lists[number].push((cell, sample));
        }
    }
    samples.extend(lists.iter().flatten().map(|it| it.1).map(spec.ids_in_slots()));
    lists.iter().map(|list| list.iter().map(|it| it.0).collect()).collect()
}

impl StepTable {
    fn first_cell(&self) -> u64 {
        u64::from(self.steps.start) * self.readers.len() as u64
    }

    /// The cell of each position of the slice.
    fn filled_cells(&self) -> impl Iterator<Item = u64> {
        let cells = self.first_cell()..u64::from(self.steps.end) * self.readers.len() as u64;
        cells.filter(|cell| self.holes.binary_search(cell).is_err())
    }

    fn position_of(&self, cell: u64) -> usize {
        let samples_before = |cell: u64| cell as usize - self.holes.partition_point(|&hole| hole < cell);
        samples_before(cell) - samples_before(self.first_cell())
    }
}
