//! What the head knows of each machine that has called it.

use reshuffle_node::{LinkId, Time};
use reshuffle_wire::control::LaunchId;

use super::protocol::{Arrival, FromHead, Job, Stage};

/// A machine that is connected.
pub struct Caller {
    pub arrival: Arrival,
    /// The launch that it was in when it called.
    pub launch: Option<LaunchId>,
    pub stage: Stage,
    /// It has at some time reported [`Stage::LacksManifest`].
    pub lacks_manifest: bool,
    /// It has the manifests of its last job, and has found that the line gives that up.
    pub gave_up: Option<Job>,
    pub arrived_at: Time,
    pub heard_at: Time,
    /// The last thing that its link carried, heartbeats aside.
    pub told: Option<FromHead>,
}

impl Caller {
    /// Whether it has been told to start, on this link or an earlier one.
    pub fn has_started(&self) -> bool {
        self.launch.is_some() || !matches!(self.told, None | Some(FromHead::Wait(_) | FromHead::Prepare(_)))
    }
}

/// What to tell which callers.
pub type Answers = Vec<(LinkId, FromHead)>;
