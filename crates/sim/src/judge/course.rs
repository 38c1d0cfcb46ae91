//! A worker is turned to no goal that a new master would not know of.
//!
//! Masters set a goal without waiting for their ledgers, so it is the workers that must tell the next master: at once
//! if they have run throughout, and after a restart if they have had time to save it.

use std::time::Duration;

use reshuffle_plan::Portion;
use reshuffle_wire::control::{Course, Release};

use super::{Verdict, ensure};

const SAVED_WITHIN: Duration = Duration::from_secs(1);

/// The serial of the last release, and what comes after it unless that is the next epoch.
type Heading = (u64, Option<Portion>);

#[derive(Default)]
pub struct CourseWatch {
    told: Option<Heading>,
    /// The worker's running time when it first reported after being told.
    since: Option<Duration>,
    is_saved: bool,
}

impl CourseWatch {
    pub fn turned(&mut self, release: Option<&Release>, coming: &Portion) {
        let next = release.and_then(|it| it.epoch.checked_add(1)).map(Portion::from);
        let jump = Some(coming.clone()).filter(|coming| Some(coming) != next.as_ref());
        let told = Some((release.map_or(0, |it| it.serial), jump));
        if told != self.told {
            *self = Self { told, ..Self::default() };
        }
    }

    /// The worker has run for so long with a healthy disk.
    pub fn reported(&mut self, running_for: Duration) {
        self.is_saved |= running_for >= *self.since.get_or_insert(running_for) + SAVED_WITHIN;
    }

    pub fn restarted(&mut self) {
        self.told.take_if(|_| !self.is_saved);
    }

    pub fn greets(&self, worker: &str, course: &Course) -> Verdict {
        let Some(told) = &self.told else { return Ok(()) };
        ensure!(
            *told == (course.serial, course.jump.clone()),
            "promise 4: {worker} is turned to {told:?}, which a new master would not know of: it names {course:?}"
        );
        Ok(())
    }
}
