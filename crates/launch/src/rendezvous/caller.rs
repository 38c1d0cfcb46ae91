//! What the head knows of each machine that has called it.

use reshuffle_corpus::StorePace;
use reshuffle_node::{LinkId, Time};
use reshuffle_wire::{
    bounds::{Bounded, SHORT_BYTES},
    control::LaunchId,
    message::write_control,
};

use super::protocol::{Arrival, FromHead, Job, Stage, ToHead};

/// For the lists of workers and of launches. The head keeps only so many [long](Caller::is_long) callers.
const LISTS_BYTES: usize = 1 << 20;

impl Bounded for ToHead {
    fn exempt_bytes(&self, _: usize) -> usize {
        let mut record = Vec::new();
        if let Self::Arrive(arrival, _) = self {
            write_control(&arrival.record, &mut record);
        }
        record.len() + LISTS_BYTES
    }
}

/// A machine that is connected.
pub struct Caller {
    pub arrival: Arrival,
    /// The launch that it was in when it called.
    pub launch: Option<LaunchId>,
    pub stage: Stage,
    /// When it last reported another stage, or more progress.
    pub stage_since: Time,
    /// The caller has at some time reported [`Stage::LacksManifest`].
    pub lacks_manifest: bool,
    /// As in [`ToHead::AsksToLeave`].
    pub asks_to_leave: bool,
    /// As in [`ToHead::Finished`].
    pub has_finished: bool,
    /// As in [`ToHead::HasShownDrops`].
    pub has_shown_drops_to: Option<LaunchId>,
    /// As in [`ToHead::Pace`].
    pub pace: StorePace,
    /// The caller has the manifests of its last job, and has found that the line gives that up.
    pub gave_up: Option<Job>,
    /// The sizes of its arrival, and of its last report.
    pub bytes: [usize; 2],
    pub arrived_at: Time,
    pub heard_at: Time,
    /// The last thing that its link carried, heartbeats aside.
    pub told: Option<FromHead>,
}

impl Caller {
    pub fn is_long(&self) -> bool {
        self.bytes.iter().any(|&bytes| bytes > SHORT_BYTES)
    }

    /// Whether it has been told that it is a spare, on this link or an earlier one, and has not started since.
    pub fn is_a_spare(&self) -> bool {
        !self.has_started() && (self.stage == Stage::Spare || matches!(self.told, Some(FromHead::Spare(_))))
    }

    /// Whether it has been told to start, on this link or an earlier one.
    pub fn has_started(&self) -> bool {
        self.launch.is_some()
            || !matches!(
                self.told,
                None | Some(
                    FromHead::Wait(_) | FromHead::Spare(_) | FromHead::ShowDrops(..) | FromHead::Prepare(_)
                )
            )
    }
}

/// What to tell which callers.
pub type Answers = Vec<(LinkId, FromHead)>;
