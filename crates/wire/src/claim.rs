//! With etcd, the one value that says whose commands may run. It is stored as JSON, so a new field has a default.

use std::collections::BTreeMap;

use reshuffle_agreement::LaunchId;
use serde::{Deserialize, Serialize};

/// How often each worker's name has been taken from a machine in one launch. A name that is not listed never was.
pub type Handovers = BTreeMap<String, u32>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LaunchClaim {
    pub launch: LaunchId,
    /// The incarnation of its head. Launches that know nothing of each other may have one id, but not one head.
    /// It is zero once the job has gone on under another name.
    pub head: u64,
    /// The size of the largest launch whose commands may still run. Its permits last longest.
    pub machines: u32,
    pub handovers: Handovers,
    /// The workers that are no longer members, as the launch's leader last said.
    pub outsiders: Vec<String>,
    /// Every command of this launch is known to have ended, and every permit of an earlier one to have run out.
    pub is_clean: bool,
}
