//! What the head knows of each machine that has called it.

use std::collections::BTreeSet;

use reshuffle_corpus::{Edition, StorePace};
use reshuffle_node::{LinkId, Time};
use reshuffle_wire::{
    bounds::{Bounded, SHORT_BYTES},
    control::LaunchId,
};

use super::{
    parcel::ParcelId,
    protocol::{Arrival, FromHead, Job, Share, Stage, ToHead},
};

/// For a long line, a survey, or a caller's lists. The head keeps only so many [long](Caller::is_long) callers.
pub const LONG_BYTES: usize = 1 << 20;

impl Bounded for ToHead {
    fn exempt_bytes(&self, bytes: usize) -> usize {
        // A parcel is kept only if it was asked for.
        if let Self::Parcel(_) = self { bytes } else { LONG_BYTES }
    }
}

/// A machine that is connected.
pub struct Caller {
    pub arrival: Arrival,
    /// The lists that its arrival named, and the records that it has or was sent.
    pub lists: Option<ParcelId>,
    pub records: BTreeSet<ParcelId>,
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
    /// As in [`ToHead::HasReadTheStore`].
    pub has_read_the_store: bool,
    /// As in [`ToHead::Edition`].
    pub edition: Option<Edition>,
    /// The caller has the manifests of its last job, and has found that the line gives that up.
    pub gave_up: Option<Job>,
    /// The sizes of its arrival with its lists, and of its last report.
    pub bytes: [usize; 2],
    pub arrived_at: Time,
    pub heard_at: Time,
    /// The last thing that its link carried, heartbeats aside.
    pub told: Option<FromHead>,
}

impl Caller {
    pub fn new(now: Time, mut arrival: Arrival, launch: Option<LaunchId>, bytes: usize) -> Self {
        arrival.last.take_if(|last| !last.is_sound());
        // Only a machine that has yet to get a place is judged by its past.
        arrival.lists.take_if(|_| launch.is_some());
        Self {
            lists: arrival.lists,
            records: arrival.record.iter().map(|it| it.parcel).collect(),
            launch,
            stage: Stage::Waiting,
            stage_since: now,
            lacks_manifest: false,
            asks_to_leave: false,
            has_finished: false,
            has_shown_drops_to: None,
            pace: Default::default(),
            has_read_the_store: false,
            edition: None,
            gave_up: None,
            bytes: [bytes.saturating_add(arrival.lists.map_or(0, |it| it.bytes)), 0],
            arrived_at: now,
            heard_at: now,
            told: None,
            arrival,
        }
    }

    pub fn holds(&self, edition: Option<Edition>, share: Option<Share>) -> bool {
        edition.zip(share).is_some_and(|(edition, share)| self.stage == Stage::Holds(edition, share))
    }

    /// Whether the head has its lists.
    pub fn is_complete(&self) -> bool {
        self.arrival.lists.is_none()
    }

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
