//! When a release waits for the note of the job's highest epoch, which the master's shell writes beside `--manifest`.
//!
//! The note comes first, so a job that is stopped at any moment has noted every epoch that it has released. But a job need
//! not be able to write there. Once a note has failed, or a release has passed without one, none waits until one is written.

use std::time::Duration;

use reshuffle_node::{Time, machine::ms};
use reshuffle_plan::Epoch;
use reshuffle_wire::control::Release;

use crate::Master;

/// For a store that answers reads and leaves writes hanging. The looks for takedowns show any other outage sooner.
const GIVE_UP_AFTER: Duration = ms(30_000);
const EXPLAIN_AFTER: Duration = ms(5000);

/// The release that a note is written for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct NotedRelease {
    pub serial: u64,
    pub epoch: Epoch,
}

impl From<&Release> for NotedRelease {
    fn from(release: &Release) -> Self {
        Self { serial: release.serial, epoch: release.epoch }
    }
}

#[derive(Default)]
pub struct EpochNotes {
    are_awaited: bool,
    /// The release that all members have confirmed, and since when.
    coming: Option<(NotedRelease, Time)>,
    written: Option<NotedRelease>,
}

impl Master {
    /// Says that the shell gives [`Self::finish_note`] the outcome for each [`Self::release_to_note`].
    pub fn await_notes(&mut self) {
        self.notes.are_awaited = true;
    }

    /// The release that is about to be made, or else the last.
    pub fn release_to_note(&self) -> Option<NotedRelease> {
        let job = self.committed()?;
        let coming = self.notes.coming.map(|it| it.0).filter(|it| it.serial > job.serial());
        coming.or(job.release.as_ref().map(NotedRelease::from))
    }

    /// Takes the outcome of an attempt. The job's first note is for no release.
    pub fn finish_note(&mut self, release: Option<NotedRelease>, is_written: bool) {
        (self.notes.are_awaited, self.notes.written, self.has_news) = (is_written, release, true);
    }

    /// Asks for the note of the release that all members have confirmed, if any. Returns whether that may be made.
    pub(crate) fn may_release_past_the_note(&mut self, now: Time, release: Option<&Release>) -> bool {
        let Some(release) = release.map(NotedRelease::from).filter(|_| self.has_change_files()) else {
            self.notes.coming = None;
            return true;
        };
        let since = self.notes.coming.filter(|it| it.0 == release).map_or(now, |it| it.1);
        self.notes.coming = Some((release, since));
        if self.notes.written == Some(release) {
            return true;
        }
        if self.outage(now).is_some() || now >= since.max(self.woke_at) + GIVE_UP_AFTER {
            self.notes.are_awaited = false;
        }
        !self.notes.are_awaited
    }

    /// Completes "waits for ...", if a note takes long.
    pub(crate) fn awaited_note(&self) -> Option<String> {
        let (release, since) = self.notes.coming.filter(|_| self.notes.are_awaited)?;
        let place = self.place_of_the_manifest()?;
        (self.notes.written != Some(release) && self.decided_at >= since + EXPLAIN_AFTER)
            .then(|| format!("the note of its next epoch beside {place}: the store has yet to take it"))
    }
}
