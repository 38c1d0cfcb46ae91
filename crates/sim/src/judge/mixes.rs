//! Trainers get the mixes of their own launch, and each source goes on where the earlier epochs have left it.

use std::collections::BTreeMap;

use reshuffle_plan::{
    Epoch, JobSpec,
    grid::{Drawn, Grid, Schedule},
};
use reshuffle_wire::{control::LaunchId, local::Response};

use super::{Verdict, ensure};

pub struct MixWatch {
    first: Option<Schedule>,
    of_launches: BTreeMap<LaunchId, Schedule>,
}

impl MixWatch {
    pub fn new(spec: &JobSpec) -> Self {
        Self { first: spec.schedule().cloned(), of_launches: BTreeMap::new() }
    }

    pub fn launched(&mut self, launch: LaunchId, schedule: Option<&Schedule>) {
        self.of_launches.extend(schedule.map(|it| (launch, it.clone())));
    }

    /// `launch` is that of the worker which has answered.
    pub fn answered(&self, launch: Option<LaunchId>, response: &Response) -> Verdict {
        let Response::Slice(header) = response else { return Ok(()) };
        let due = launch.and_then(|it| self.of_launches.get(&it)).or(self.first.as_ref());
        let [told, due] = [header.schedule.as_ref(), due].map(|it| it.map(Schedule::canonical));
        ensure!(told == due, "mixes: trainers are told of {told:?}, and their launch has {due:?}");
        Ok(())
    }
}

/// Each draw must lie in its source's rows of that epoch, counted from the job's start. A source here has one lot.
pub fn check_draw(spec: &JobSpec, grid: &Grid, epoch: Epoch, drawn: &Drawn) -> Verdict {
    let Some((settings, schedule)) = spec.grid.as_ref().zip(spec.schedule()) else { return Ok(()) };
    let band = grid.band(drawn.band);
    let name = &settings.sources[band.lot().content().source].name;
    let rows_before = |mut end: Epoch| {
        let mut read = 0;
        for (mix, rows) in schedule.mixes().iter().rev() {
            let first = mix.first_epoch().min(end);
            (read, end) =
                (read + u128::from(end - first) * u128::from(rows.get(name).copied().unwrap_or(0)), first);
        }
        read
    };
    let row =
        u128::from(drawn.tick) * u128::from(band.lot().rows()) + u128::from(band.first_row() + drawn.row);
    let due = rows_before(epoch)..rows_before(epoch + 1);
    ensure!(due.contains(&row), "mixes: epoch {epoch} reads row {row} of {name}, and is due {due:?}");
    Ok(())
}
