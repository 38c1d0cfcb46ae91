//! Keeps a pinned job's changes of its corpus beside its manifest, on a thread, since a store may be slow.

use std::{
    sync::mpsc::{self, Receiver, Sender},
    thread,
    time::{Duration, Instant},
};

use reshuffle_master::Master;
use reshuffle_plan::JobSpec;
use reshuffle_program::{kept_changes::KeptChanges, pinning::ManifestPlace};
use reshuffle_wire::record::JobName;

const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// The changed samples of the settings that were kept, or why they were not.
type Outcome = Result<u64, String>;

pub struct ChangeKeeper {
    to_keep: Sender<(Option<JobName>, JobSpec)>,
    outcomes: Receiver<Outcome>,
    state: State,
}

enum State {
    Kept { changed_samples: u64 },
    Writing,
    Failed { at: Instant },
}

impl ChangeKeeper {
    pub fn start(manifest: ManifestPlace) -> Self {
        let ((to_keep, jobs), (done, outcomes)) = (mpsc::channel::<(Option<_>, JobSpec)>(), mpsc::channel());
        let (mut kept, span) = (KeptChanges::beside(&manifest), tracing::Span::current());
        thread::spawn(move || {
            let (_span, mut logged) = (span.enter(), None);
            for (name, spec) in jobs {
                let outcome = kept.keep(name.as_ref(), &spec).map_err(|error| format!("{error:#}"));
                if let Some(line) = outcome.as_ref().err().filter(|&line| Some(line) != logged.as_ref()) {
                    tracing::warn!("cannot keep the corpus's changes beside --manifest: {line}");
                }
                logged = outcome.clone().err();
                _ = done.send(outcome.map(|_| spec.changed_samples()));
            }
        });
        Self { to_keep, outcomes, state: State::Kept { changed_samples: 0 } }
    }

    /// Tells the master how the last write has ended, and begins the next if one is due. It never blocks.
    pub fn follow(&mut self, master: &mut Master) {
        if let Ok(outcome) = self.outcomes.try_recv() {
            self.state = match outcome {
                Ok(changed_samples) => State::Kept { changed_samples },
                Err(_) => State::Failed { at: Instant::now() },
            };
            master.note_changes_kept(outcome);
        }
        let Some(decided) = master.settled_decisions() else { return };
        let is_due = match self.state {
            State::Kept { changed_samples } => changed_samples != decided.spec.changed_samples(),
            State::Writing => false,
            State::Failed { at } => at.elapsed() >= TRY_AGAIN_AFTER,
        };
        if is_due && self.to_keep.send((decided.name.clone(), decided.spec.clone())).is_ok() {
            self.state = State::Writing;
        }
    }
}
