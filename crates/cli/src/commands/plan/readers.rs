//! How many readers to take, and whether `ring` would be cheaper.

use std::{fmt, iter::successors};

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
        let (readers, workers) = (job.spec.grid.as_ref().map(|it| it.readers), job.members.count());
        let as_grid = |readers| {
            let mut job = job.with(SchemeKind::Grid, job.spec.spare);
            job.spec.grid.get_or_insert(GridSpec::new(readers, job.spec.seed)).readers = readers;
            job
        };
        let under = |is_the_job: bool, forecast: &dyn Fn() -> Option<u64>| match job.transport {
            Transport::Peers => None,
            _ if is_the_job => Some(link_bytes),
            _ => forecast(),
        };
        let grid_bytes = |with| {
            under(job.spec.scheme == SchemeKind::Grid && readers == Some(with), &|| {
                let job = Some(as_grid(with)).filter(|it| it.spec.is_valid())?;
                Some(forecast(&job, EPOCHS).ok()?.steady.link_bytes)
            })
        };
        let most = GridSpec::advised_readers(job.spec.sizes.samples(), workers);
        let ring_link_bytes = under(job.spec.scheme == SchemeKind::Ring, &|| ring_link_bytes(&as_grid(most)));
        // With fewer readers a band spans fewer sizes, so that its XORs pad less.
        let mut fewer = successors(Some(most), |it| it.is_multiple_of(2 * workers).then_some(it / 2));
        let cheaper =
            ring_link_bytes.and_then(|ring| fewer.find(|&it| grid_bytes(it).is_some_and(|grid| grid < ring)));
        let advised_readers = cheaper.unwrap_or(most);
        let taken = readers.unwrap_or(advised_readers);
        Self {
            advised_readers,
            readers,
            steps: Grid::new(&as_grid(taken).spec).stretches(0).iter().map(|it| it.rows.len() as u32).sum(),
            grid_link_bytes: grid_bytes(taken),
            ring_link_bytes,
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
