//! The `RUN` argument: the folder of `reshuffle up`, a master's own folder, or masters' addresses.

use std::{
    convert::Infallible,
    path::{Path, PathBuf},
    str::FromStr,
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use reshuffle_shell::{
    ledger::FileLedger,
    operator::{self, OperatorError},
};
use reshuffle_wire::{control::ToMaster, status::Status};

use crate::{cluster::RunFolder, flags};

/// Enough for a master that has just started to hear from its workers first.
const ANSWER_WITHIN: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub struct Run(String);

impl FromStr for Run {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Self, Infallible> {
        Ok(Self(text.to_owned()))
    }
}

impl Run {
    /// Asks whichever master leads.
    pub fn ask(&self, request: &ToMaster) -> Result<Status> {
        operator::ask(&self.addresses()?, request, ANSWER_WITHIN).map_err(|error| match error {
            OperatorError::Refused(line) => anyhow!(line),
            OperatorError::Unreachable(cause) => {
                anyhow!("no master of {} answers ({cause}); start one", self.0)
            }
        })
    }

    /// From the master if it answers, and else from the record that it left.
    pub fn status(&self) -> Result<Status> {
        let recorded = self.recorded_status();
        // The port of a job that has stopped may since have gone to another.
        let is_ours = |live: &Status| recorded.as_ref().is_none_or(|recorded| recorded.spec == live.spec);
        match self.ask(&ToMaster::AskStatus) {
            Ok(live) if is_ours(&live) => Ok(live),
            outcome => recorded.map_or(outcome, Ok),
        }
    }

    pub fn recorded_status(&self) -> Option<Status> {
        let records = self.master_dirs().into_iter().filter_map(|dir| FileLedger::read(&dir).ok()?);
        records
            .max_by_key(|record| (record.state.serial(), record.state.roster.version, record.term))
            .map(|record| record.status())
    }

    fn master_dirs(&self) -> Vec<PathBuf> {
        let path = Path::new(&self.0);
        RunFolder::master_dirs(path).into_iter().chain([path.to_owned()]).collect()
    }

    fn addresses(&self) -> Result<Vec<String>> {
        if Path::new(&self.0).is_dir() {
            return Ok(self.master_dirs().iter().filter_map(|dir| FileLedger::posted_address(dir)).collect());
        }
        let addresses: Result<_, _> = self.0.split(',').map(flags::address).collect();
        addresses.ok().with_context(|| {
            format!("{} is no job's folder and no HOST:PORT; give the --dir of `reshuffle up`", self.0)
        })
    }
}
