//! Whether machines that are all new would find a change of the corpus. It is confirmed only if they would.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use reshuffle_plan::{Epoch, JobSpec, grid::Addition};
use reshuffle_program::{
    course::Course,
    kept_changes::{self, KeptChanges},
    pinning::ManifestPlace,
    reached::Reached,
};
use reshuffle_shell::ledger::etcd::Etcd;
use reshuffle_wire::status::Status;

/// A mount may remember for a few seconds that a file was missing.
const AWAIT_A_FILE_FOR: Duration = Duration::from_secs(6);
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// The `--manifest` beside which this job writes its changes, or where that led before it moved on.
pub fn own_place(status: &Status) -> Option<ManifestPlace> {
    own_course(status).map(|it| it.way_home())
}

fn own_course(status: &Status) -> Option<Course> {
    let is_the_originals = kept_changes::copy_mark_of(&status.corpus).is_some();
    ManifestPlace::pinned_in(&status.corpus)
        .filter(|_| !is_the_originals)
        .map(|it| Course::in_status(&it, status))
}

fn own_note(status: &Status, spec: &JobSpec) -> Result<Option<(ManifestPlace, Reached)>> {
    let Some(places) = own_course(status).map(|it| it.places()).transpose()? else { return Ok(None) };
    let note = Reached::of(&places.way_home, status.job.as_ref(), spec).along(&places);
    Ok(Some((places.way_home, note)))
}

/// What the job needs before its changes outlast its disks, if anything. `spec` has the change that is being made.
pub fn need_for_a_place(status: &Status, spec: &JobSpec) -> Option<&'static str> {
    let first_sources = spec.grid.as_ref().map_or(0, |grid| grid.sources.len() - grid.additions.len());
    let grows_the_corpus = |it: &Addition| it.extends.iter().any(|&source| source < first_sources);
    let key = &status.corpus.etcd_name;
    if own_place(status).is_some() {
        None
    } else if !status.corpus.pinned.is_empty() {
        Some(
            "make the change in the folder that this job is a copy of; or, if the copy has a --manifest of its own or \
             takes the original's place, delete the file `is-a-copy` in its folder",
        )
    } else if !status.has_etcd {
        Some("launch the job with --manifest, and give that to every master")
    } else if kept_changes::is_made_up(key) {
        Some("launch the job with --manifest, since only the folder of `up` knows its name in etcd")
    } else if *key == Etcd::default_name(spec.id()) {
        Some(
            "launch the job with --job or --manifest, since etcd knows it only by a corpus and a scheme that may change",
        )
    } else if status.job.is_none() && spec.additions().iter().any(grows_the_corpus) {
        Some(
            "launch the job with --job or --manifest, since a corpus that has grown is otherwise another job's",
        )
    } else {
        None
    }
}

/// Fails if the job has run, but its own note is not beside the manifest. A copy of `up`'s folder may have noted nothing.
pub fn rule_out_a_missing_mount(status: &Status, spec: &JobSpec) -> Result<()> {
    let has_noted = status.epoch.is_some() && !kept_changes::is_or_was_a_copy(&status.corpus);
    let own = own_note(status, spec).ok().flatten();
    let Some((place, note)) = own.filter(|it| has_noted && is_a_file_here(&it.0)) else { return Ok(()) };
    ensure!(
        !lasts(|| !note.exists().unwrap_or(false)),
        "the job's earlier epochs are not noted beside {place}; mount that share here and on the master's machine, and \
         repeat this. If it is the right place, write 0 into {}",
        note.file()
    );
    Ok(())
}

/// The first epoch that no machines have released, as far as the note or else the user says. Fails if some machines have
/// evidently run the job without raising the note. Under `--mix` an addition changes no epoch.
pub fn first_unreleased(status: &Status, spec: &JobSpec, highest: Option<Epoch>) -> Result<Epoch> {
    let Some((place, note)) = own_note(status, spec)? else { return Ok(0) };
    let offset = spec.epoch_offset();
    if let Some(next) = highest.map(|it| it.saturating_add(offset).saturating_add(1)) {
        // It only spares later additions the flag.
        _ = note.close_the_gap_at(next);
        return Ok(note.read()?.max(next));
    }
    if let Some(epoch) =
        status.epoch.filter(|_| spec.schedule().is_none() && !kept_changes::is_or_was_a_copy(&status.corpus))
    {
        ensure!(
            !lasts(|| note.read().is_ok_and(|it| it <= epoch + offset)) && !note.has_a_gap()?,
            "the job has reached epoch {epoch} without noting all of its epochs beside {place}, and an addition must not \
             change any that was trained on; give --highest-epoch N, the highest that it has begun on any machines"
        );
    }
    note.read()
}

fn is_a_file_here(place: &ManifestPlace) -> bool {
    matches!(place, ManifestPlace::Path(path) if path.is_file())
}

fn lasts(lack: impl Fn() -> bool) -> bool {
    let began = Instant::now();
    while lack() {
        if began.elapsed() > AWAIT_A_FILE_FOR {
            return true;
        }
        thread::sleep(LOOK_EVERY);
    }
    false
}

/// Fails if another job has made an addition under this one's name, since the files could not take a second.
pub fn rule_out_a_twin(status: &Status, spec: &JobSpec) -> Result<()> {
    let Some(course) = own_course(status) else { return Ok(()) };
    let place = course.way_home();
    let kept = KeptChanges::beside(course).look_up(status.job.as_ref(), spec)?;
    ensure!(
        !kept.is_some_and(|it| it.has_other_additions_than(spec)),
        "the change files of {place} have an addition that this job lacked just now; repeat this, and if another \
         job has the same name and settings, give this one its own copy of the manifest and its takedowns, with --moved-from"
    );
    Ok(())
}

/// The job's `--manifest`, if this machine has a file at that path, but not the changes that the master has put beside
/// its own. New machines might then lack them too.
pub fn place_that_lacks_changes(status: &Status) -> Option<ManifestPlace> {
    let spec = status.spec.as_ref()?;
    own_place(status).filter(|place| {
        is_a_file_here(place)
            && lasts(|| {
                KeptChanges::beside(place)
                    .look_up(status.job.as_ref(), spec)
                    .is_ok_and(|kept| spec.changes_beyond(kept.as_ref()).is_some())
            })
    })
}
