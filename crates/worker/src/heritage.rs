//! Handing a worker's disk on to a new job on the same corpus. Between peers, its first epoch is then an exchange.

use reshuffle_plan::{JobId, JobSpec};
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

/// Gives the samples of a worker that does not run to `job`, whose manifest has the digest `corpus`. All else that the
/// worker knew is deleted. Returns false, and changes nothing, unless they are samples of that corpus.
pub fn bequeath(disk: &dyn Disk, job: JobId, corpus: [u8; 32]) -> Result<bool, OpenError> {
    let heritage = heritage_on(disk)?.filter(|heritage| heritage.spec.corpus == corpus);
    if heritage.is_none() {
        return Ok(false);
    }
    let has_lost_additions = heritage.as_ref().is_some_and(|it| !it.spec.additions().is_empty());
    Store::give_to(
        disk,
        job,
        WorkerRecord { heritage, has_lost_additions, ..WorkerRecord::default() }.encode(),
    )
    .map(|()| true)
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
