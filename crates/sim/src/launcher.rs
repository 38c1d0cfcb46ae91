//! What an elastic job's launcher would know and decide: which epoch its trainers should be in.

use std::collections::BTreeMap;

use reshuffle_plan::{Epoch, Membership};
use reshuffle_wire::control::{JobState, Release};

use crate::{network::Host, random::Random, scenario::Scenario};

/// An epoch, and the membership if one is named.
pub type Wish = (Epoch, Option<Membership>);

pub struct Launcher {
    pub release: Option<Release>,
    pub roster: Membership,
    pub releases: u64,
    /// Whether it now and then jumps, goes back, or redoes an epoch after a change of membership.
    pub restless: bool,
    /// While set, trainers that have read their slice ask for nothing more.
    pub resting: bool,
    next_epoch: Epoch,
    redoing: bool,
    /// The last release that each trainer has read to the end.
    finished: BTreeMap<Host, Release>,
    random: Random,
}

impl Launcher {
    pub fn new(scenario: &Scenario, restless: bool, random: Random) -> Self {
        let (roster, next_epoch) = (scenario.first_members(), scenario.first_epoch);
        let (release, releases, resting, redoing, finished) = Default::default();
        Self { release, roster, releases, restless, resting, next_epoch, redoing, finished, random }
    }

    pub fn follow(&mut self, state: &JobState) {
        if self.release != state.release {
            (self.release, self.redoing) = (state.release.clone(), false);
            if let Some(Release { epoch, .. }) = self.release {
                self.releases += 1;
                let far = self.random.within(2..40);
                self.next_epoch = match self.random.below(12) {
                    0 if self.restless => epoch + far,
                    1 if self.restless && epoch > 0 => epoch.saturating_sub(self.random.pick(&[1, 2, far])),
                    _ => epoch + 1,
                };
            }
        }
        if self.roster != state.roster.members {
            self.roster = state.roster.members.clone();
            let has_changed = self.release.as_ref().is_some_and(|release| release.members != self.roster);
            self.redoing = has_changed && self.restless && self.random.one_in(2);
        }
    }

    /// The release that the trainer should be reading, if there is one.
    pub fn unread(&self, trainer: Host, worker: &str) -> Option<&Release> {
        let ours = self.release.as_ref().filter(|release| release.members.contains(worker) && !self.redoing);
        ours.filter(|&release| self.finished.get(&trainer) != Some(release))
    }

    pub fn next(&self) -> Wish {
        match &self.release {
            Some(release) if self.redoing => (release.epoch, Some(self.roster.clone())),
            _ => (self.next_epoch, None),
        }
    }

    pub fn finish(&mut self, trainer: Host, release: Release) {
        self.finished.insert(trainer, release);
    }

    /// A restarted trainer goes back to the start of the epoch.
    pub fn forget(&mut self, trainer: Host) {
        self.finished.remove(&trainer);
    }
}
