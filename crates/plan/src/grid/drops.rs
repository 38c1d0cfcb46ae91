//! Where in a worker's slice the dropped samples are.
//!
//! A release keeps its slices whatever is dropped afterwards, so nodes need redo nothing. A trainer that asks for its
//! slice after such a drop gets an *edition* of it, in which those samples are holes too.

use serde::{Deserialize, Serialize};

use super::{Grid, Removal, StepTable};
use crate::{Epoch, JobSpec, SampleId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DroppedCells {
    /// For each removal that the release was made with, in order: the holes of the [`StepTable`] that it has made.
    pub released: Vec<Vec<u64>>,
    /// For each removal since: the cells of the slice whose samples it has dropped.
    pub later: Vec<Vec<u64>>,
    /// What [`StepTable::most_holes`] was before each of the `released`.
    pub most_holes_before: Vec<u32>,
}

impl DroppedCells {
    /// Of a slice that was planned with these settings.
    pub fn of(spec: &JobSpec, epoch: Epoch, table: &StepTable) -> Self {
        let removals = spec.removals();
        if removals.is_empty() {
            return Self::default();
        }
        let (whole, width) = (Grid::new(&spec.as_of(0)), table.readers.len() as u64);
        let order = whole.order(epoch);
        let columns = order.of(&table.readers);
        let with_sample =
            |&cell: &u64| Some((cell, columns.draw((cell % width) as usize, (cell / width) as u32)?.sample));
        Self {
            released: by_removal(removals, table.holes.iter().filter_map(with_sample)),
            later: Vec::new(),
            most_holes_before: whole.most_holes_before(epoch, removals),
        }
    }

    /// With the removals that the job has had since that slice was planned.
    pub fn up_to(&self, latest: &JobSpec, table: &StepTable, slice: &[SampleId]) -> Self {
        let later = match latest.removals().get(self.released.len()..) {
            None | Some([]) => Vec::new(),
            Some(removals) => by_removal(removals, table.filled_cells().zip(slice.iter().copied())),
        };
        Self { later, ..self.clone() }
    }

    /// The positions in the released slice that the later removals have emptied, in order.
    pub fn withdrawn_positions(&self, table: &StepTable) -> Vec<usize> {
        let mut positions = Vec::from_iter(self.later.iter().flatten().map(|&cell| table.position_of(cell)));
        positions.sort_unstable();
        positions
    }
}

fn by_removal(removals: &[Removal], cells: impl Iterator<Item = (u64, SampleId)>) -> Vec<Vec<u64>> {
    let mut lists = vec![Vec::new(); removals.len()];
    for (cell, sample) in cells {
        if let Some(number) = removals.iter().position(|it| it.samples.has(sample)) {
            lists[number].push(cell);
        }
    }
    lists
}

impl StepTable {
    /// The cell of each position of the slice.
    fn filled_cells(&self) -> impl Iterator<Item = u64> {
        let width = self.readers.len() as u64;
        let cells = u64::from(self.steps.start) * width..u64::from(self.steps.end) * width;
        cells.filter(|cell| self.holes.binary_search(cell).is_err())
    }

    fn position_of(&self, cell: u64) -> usize {
        let samples_before = |cell: u64| cell as usize - self.holes.partition_point(|&hole| hole < cell);
        samples_before(cell) - samples_before(u64::from(self.steps.start) * self.readers.len() as u64)
    }
}
