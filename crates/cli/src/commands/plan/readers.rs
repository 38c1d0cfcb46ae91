//! How many readers to take, and whether `ring` would be cheaper.

use std::fmt;

use reshuffle_forecast::{Job, Transport, forecast, ring_link_bytes};
use reshuffle_plan::{
    SchemeKind,
    grid::{Grid, GridSpec},
};
use reshuffle_program::units::show_bytes;
use serde::Serialize;

/// Enough, since all epochs of `grid` cost nearly the same.
const EPOCHS: u32 = 2;

#[derive(Serialize)]
pub struct ReaderAdvice {
    advised_readers: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    readers: Option<u32>,
    /// In an epoch, with the readers given or else those advised.
    steps: u32,
    /// Likewise, in a steady epoch.
    #[serde(skip_serializing_if = "Option::is_none")]
    grid_link_bytes: Option<u64>,
    /// Absent where nothing is coded, and if `ring` cannot run the job.
    #[serde(skip_serializing_if = "Option::is_none")]
    ring_link_bytes: Option<u64>,
}

impl ReaderAdvice {
    /// `link_bytes` are those of the job as it is.
    pub fn of(job: &Job, link_bytes: u64) -> Self {
        let advised_readers = GridSpec::advised_readers(job.spec.sizes.samples(), job.members.count());
        let (readers, mut as_grid) =
            (job.spec.grid.as_ref().map(|it| it.readers), job.with(SchemeKind::Grid, job.spec.spare));
        if readers.is_none() {
            as_grid.spec = as_grid.spec.with_readers(advised_readers);
        }
        let under = |scheme, forecast: &dyn Fn() -> Option<u64>| match job.transport {
            Transport::Peers => None,
            _ if scheme == job.spec.scheme => Some(link_bytes),
            _ => forecast(),
        };
        Self {
            advised_readers,
            readers,
            steps: Grid::new(&as_grid.spec).stretches(0).iter().map(|it| it.rows.len() as u32).sum(),
            grid_link_bytes: under(SchemeKind::Grid, &|| {
                Some(forecast(&as_grid, EPOCHS).ok()?.steady.link_bytes)
            }),
            ring_link_bytes: under(SchemeKind::Ring, &|| ring_link_bytes(&as_grid)),
        }
    }
}

impl fmt::Display for ReaderAdvice {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { advised_readers: advised, readers, steps, .. } = *self;
        match readers {
            None => write!(f, "For the same global batches on any machines, take --readers {advised}.")?,
            Some(readers) if readers == advised => write!(f, "--readers {readers} suits this job.")?,
            Some(_) => {
                write!(f, "We would take --readers {advised}: up to 8 a worker, with 120 steps or more.")?
            }
        }
        let readers = readers.unwrap_or(advised);
        write!(
            f,
            "\nWith {readers} readers an epoch has {steps} steps, and a global batch is a multiple of {readers}."
        )?;
        if let Some((grid, ring)) = self.grid_link_bytes.zip(self.ring_link_bytes) {
            let (cheaper, [grid, ring]) =
                (if ring < grid { "ring" } else { "grid" }, [grid, ring].map(show_bytes));
            write!(
                f,
                "\nIt then costs {grid} under grid, and about {ring} with no readers: {cheaper} is cheaper."
            )?;
        }
        Ok(())
    }
}
