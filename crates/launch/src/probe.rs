//! Finds out whether this machine can read the corpus's store, which a new automatic sender must. A store may be
//! throttling or down, so a failure is no verdict: the probe is repeated until the shares are dealt.

use std::{
    sync::mpsc::{self, Receiver, Sender},
    time::{Duration, Instant},
};

use reshuffle_corpus::Location;
use reshuffle_program::pinning::ManifestPlace;

use super::{keeper::Signals, rendezvous::STORE_ANSWERS_WITHIN};

const LEAST_PAUSE: Duration = Duration::from_secs(1);
/// The pause is this part of the time so far, since a thousand machines with no access may wait for long.
const PAUSES_IN_THE_WAIT: u32 = 4;

pub struct Probe {
    location: Location,
    /// A sender must see the takedowns beside it, to erase those samples.
    manifest: Option<ManifestPlace>,
    answers: (Sender<bool>, Receiver<bool>),
    began_at: Instant,
    due_at: Instant,
    pub has_passed: bool,
}

impl Probe {
    /// Waits a while for the first answer.
    pub fn make(location: Location, manifest: Option<ManifestPlace>) -> Self {
        let now = Instant::now();
        let mut probe = Self {
            location,
            manifest,
            answers: mpsc::channel(),
            began_at: now,
            due_at: now,
            has_passed: false,
        };
        probe.repeat();
        probe.has_passed = probe.answers.1.recv_timeout(STORE_ANSWERS_WITHIN).unwrap_or(false);
        probe
    }

    /// The next [repeat](Self::has_just_passed) is made at once.
    pub fn hurry(&mut self) {
        self.due_at = Instant::now();
    }

    /// Repeats a failed probe when that is due. True once.
    pub fn has_just_passed(&mut self) -> bool {
        if self.has_passed {
            return false;
        }
        self.has_passed = self.answers.1.try_iter().any(|has_read| has_read);
        if !self.has_passed && Instant::now() >= self.due_at {
            self.repeat();
        }
        self.has_passed
    }

    fn repeat(&mut self) {
        let (location, manifest, send) =
            (self.location.clone(), self.manifest.clone(), self.answers.0.clone());
        let sees_the_manifest = move || manifest.is_none_or(|it| it.exists().unwrap_or(false));
        let read = move || _ = send.send(location.can_be_read_from_stores() && sees_the_manifest());
        Signals::kept_from_threads(|| reshuffle_threads::spawn(read));
        self.due_at = Instant::now() + LEAST_PAUSE.max(self.began_at.elapsed() / PAUSES_IN_THE_WAIT);
    }
}
