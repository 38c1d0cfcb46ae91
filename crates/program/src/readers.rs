//! The flags of a job that has readers.

use reshuffle_plan::grid::{GridKey, GridSpec};

use crate::flags::to_args;

#[derive(clap::Args, Clone, Debug)]
#[command(next_help_heading = "Readers")]
pub struct ReaderFlags {
    /// Deal the samples to so many virtual ranks, and those to the workers. Global batches are then the same on any
    /// machines, and the scheme is grid. `reshuffle plan` says how many to take
    // On the scaled job `grid` sends 7% fewer bytes than `ring`. Off, since the number must divide the global
    // batch, which only the user knows. Give it for large jobs, and for any that may resume on other machines. See
    // journal/the-grid-planner.md.
    #[arg(long, value_name = "V", allow_negative_numbers = true)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(GridSpec::MAX_READERS)))]
    pub readers: Option<u32>,
}

impl ReaderFlags {
    pub fn spec(&self, seed: u64) -> Option<GridSpec> {
        Some(GridSpec::new(self.readers?, seed))
    }

    pub fn key(&self) -> Option<GridKey> {
        Some(GridKey::new(self.readers?, 1, []))
    }

    /// The same flags again, for a master's command line.
    pub fn to_args(&self) -> Vec<String> {
        to_args([("--readers", self.readers.map(|it| it.to_string()))])
    }
}
