//! Runs a master's errands to the change files beside its manifest, on a thread, since a store may be slow.

use std::{
    collections::HashMap,
    sync::mpsc::{self, Receiver, Sender},
};

use anyhow::{Result, anyhow, ensure};
use reshuffle_master::{Errand, Master};
use reshuffle_node::{Outbox, Time};
use reshuffle_plan::JobSpec;
use reshuffle_program::{
    course::Course,
    kept_changes::{self, KeptChanges},
    pinning::ManifestPlace,
    reached::Reached,
};
use reshuffle_wire::status::CorpusPaths;

use super::epoch_keeper::EpochKeeper;

pub struct ChangeKeeper {
    pub epochs: EpochKeeper,
    errands: Sender<Errand>,
    outcomes: Receiver<Outcome>,
    is_busy: bool,
}

struct Outcome {
    errand: Errand,
    kept: Result<Option<JobSpec>, String>,
}

impl ChangeKeeper {
    pub fn start(paths: CorpusPaths, wake: impl Fn() + Send + 'static) -> Self {
        let ((errands, to_do), (done, outcomes)) = (mpsc::channel::<Errand>(), mpsc::channel());
        let (epochs, span) = (EpochKeeper::start(paths.clone(), wake), tracing::Span::current());
        reshuffle_threads::spawn(move || {
            let _span = span.enter();
            let (mut logged, mut files) = (None, HashMap::new());
            for errand in to_do {
                let name = errand.name.as_ref();
                let may_write = kept_changes::copy_mark_of(&paths).is_none();
                let Some(place) = ManifestPlace::recorded_as(&errand.place) else {
                    let kept = log_once(Err(anyhow!("it is no path or URL; give --manifest")), &mut logged);
                    _ = done.send(Outcome { errand, kept });
                    continue;
                };
                let course = Course::of_job(&place, &errand.trail, &paths.manifest, errand.spec.corpus);
                let kept =
                    files.entry(errand.place.clone()).or_insert_with(|| KeptChanges::beside(course.clone()));
                kept.remember(&errand.trail);
                let outcome =
                    course.way_home().rule_out_absence().and_then(|()| match errand.writes && may_write {
                        true => rule_out_a_mount_point(&errand, &course, kept, &paths)
                            .and_then(|()| kept.keep(name, &errand.spec)),
                        false => kept.look_up(name, &errand.spec).map_err(Into::into),
                    });
                if may_write
                    && errand.is_recorded
                    && matches!(outcome, Ok(None))
                    && let Err(error) = kept.enter(name, &errand.spec)
                {
                    tracing::warn!("machines that are all new will need --new-job: {error:#}");
                }
                let seen = outcome.and_then(|it| kept_changes::as_seen_from(&paths, &errand.spec, it));
                _ = done.send(Outcome { errand, kept: log_once(seen, &mut logged) });
            }
        });
        Self { epochs, errands, outcomes, is_busy: false }
    }

    /// Tells the master how the last errand has ended, and begins the next if one is due. It never blocks.
    /// Returns whether one has been under way.
    pub fn follow(&mut self, now: Time, master: &mut Master, out: &mut Outbox) -> bool {
        self.epochs.follow(master);
        let was_busy = self.is_busy;
        if let Ok(Outcome { errand, kept }) = self.outcomes.try_recv() {
            self.is_busy = false;
            self.epochs.was_unnamed |= errand.name.is_none();
            master.finish_errand(now, errand, kept, out);
        }
        if !self.is_busy {
            self.is_busy = master.next_errand(now).is_some_and(|errand| self.errands.send(errand).is_ok());
        }
        was_busy || self.is_busy
    }
}

/// Fails if a change would be written at a path that lacks the job's note. The command checks that too, but its machine
/// may not see this path.
fn rule_out_a_mount_point(
    errand: &Errand,
    course: &Course,
    kept: &mut KeptChanges,
    paths: &CorpusPaths,
) -> Result<()> {
    let place = &course.given;
    if !errand.needs_a_note || matches!(place, ManifestPlace::Url(_)) || kept_changes::is_or_was_a_copy(paths)
    {
        return Ok(());
    }
    let (name, spec) = (errand.name.as_ref(), &errand.spec);
    let note = Reached::of(place, name, spec).along(&course.places()?);
    ensure!(
        note.exists()? || spec.changes_beyond(kept.look_up(name, spec)?.as_ref()).is_none(),
        "the job's earlier epochs are not noted beside {place}; mount that share on the master's machine. If it is the \
         right place, write 0 into {}",
        note.file()
    );
    Ok(())
}

/// Warns of a failure, unless it is the one that was `logged` last.
fn log_once<T>(outcome: Result<T>, logged: &mut Option<String>) -> Result<T, String> {
    let outcome = outcome.map_err(|error| format!("{error:#}"));
    if let Some(line) = outcome.as_ref().err().filter(|&line| Some(line) != logged.as_ref()) {
        tracing::warn!("cannot keep the corpus's changes beside --manifest: {line}");
    }
    *logged = outcome.as_ref().err().cloned();
    outcome
}
