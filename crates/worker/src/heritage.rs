//! Handing a worker's disk on to a new job on the same corpus. Between peers, its first epoch is then an exchange.

use reshuffle_plan::{JobId, JobSpec, VALIDATION_IDS_WITH_READERS};
use reshuffle_store::{Disk, OpenError, Store};
use reshuffle_wire::control::Release;
use serde::{Deserialize, Serialize};

use crate::WorkerRecord;

/// Says which worker was left with which samples.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Heritage {
    /// The settings of the earlier job.
    pub spec: JobSpec,
    /// The earlier job's last release.
    pub release: Release,
}

/// Gives the samples of a worker that does not run to `job`, whose manifest has the digest `corpus`, as far as their ids
/// mean the same in any job. All else that the worker knew is deleted. Returns false, and changes nothing, unless they are samples of that corpus.
pub fn bequeath(disk: &dyn Disk, job: JobId, corpus: [u8; 32]) -> Result<bool, OpenError> {
    let Some(heritage) = heritage_on(disk)?.filter(|heritage| heritage.spec.corpus == corpus) else {
        return Ok(false);
    };
    // These ids are the validation split's in a job without readers, and in one with readers those of whatever it adds.
    let ambiguous = heritage.spec.first_samples()..VALIDATION_IDS_WITH_READERS;
    let record = WorkerRecord { heritage: Some(heritage), ..WorkerRecord::default() };
    Store::give_to(disk, job, record.encode(), |it| !ambiguous.contains(&it.greatest_sample().0))?;
    Ok(true)
}

/// The settings of the job whose samples [`bequeath`] would hand on, if it can.
pub fn settings_to_bequeath(disk: &dyn Disk) -> Result<Option<JobSpec>, OpenError> {
    Ok(heritage_on(disk)?.map(|heritage| heritage.spec))
}

fn heritage_on(disk: &dyn Disk) -> Result<Option<Heritage>, OpenError> {
    let Some(WorkerRecord { holder, heritage, .. }) = WorkerRecord::read(disk)? else { return Ok(None) };
    let decided = holder.record().map(|record| record.payload.clone());
    Ok(decided.and_then(|it| Some(Heritage { release: it.release?, spec: it.spec })).or(heritage))
}
