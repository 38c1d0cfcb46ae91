//! Staged copies and mirrors are of whole files. So a job on a view has taken-down samples on its senders' disks that it
//! has not chosen, and never drops. So has a job that began before `reshuffle index` staged newer files there. This thread
//! erases those. No release waits for it.

use std::{path::PathBuf, thread, time::Duration};

use reshuffle_corpus::{CorpusError, Erasure, Manifest};
use reshuffle_plan::grid::SampleSet;

use crate::{
    course::Course, eraser::staging_roots, job_corpus::JobManifests, pinning::ManifestPlace,
    takedowns::Takedowns,
};

const VIEW_IN_A_FOLDER_EVERY: Duration = Duration::from_secs(1);
/// Every sender of a job asks, and in a shared home every machine.
const OTHERWISE_EVERY: Duration = Duration::from_secs(30);

pub fn start(place: ManifestPlace, view: Manifest, staging_root: Option<PathBuf>, is_a_sender: bool) {
    let (roots, span) = (staging_roots(staging_root), tracing::Span::current());
    let pause = if is_a_sender && view.is_view() && matches!(place, ManifestPlace::Path(_)) {
        VIEW_IN_A_FOLDER_EVERY
    } else {
        OTHERWISE_EVERY
    };
    reshuffle_threads::spawn(move || {
        let course = Course::of_job(&place, &[], &view.path().to_string_lossy(), view.digest());
        let (_span, mut takedowns) = (span.enter(), Takedowns::beside(course));
        let (mut erasure, mut located, mut logged) = (Erasure::default(), 0, None);
        loop {
            // It is the master that must be able to read them, and that says if it cannot.
            _ = takedowns.catch_up();
            let mut error = None;
            if located != takedowns.version() {
                error = locate(&takedowns, &view, &mut erasure).err();
                located = if error.is_none() { takedowns.version() } else { 0 };
            }
            let problem =
                erasure.sweep(&roots, &|| ()).into_iter().chain(error).next().map(|it| it.to_string());
            if let Some(line) = problem.as_ref().filter(|_| problem != logged) {
                tracing::warn!("cannot erase samples that are taken down: {line}");
            }
            logged = problem;
            thread::sleep(pause);
        }
    });
}

fn locate(takedowns: &Takedowns, view: &Manifest, erasure: &mut Erasure) -> Result<(), CorpusError> {
    let down = SampleSet::union(&takedowns.apply_to(view)?);
    let chosen = view.ids_if_chosen(&down)?;
    let chosen: SampleSet = chosen.iter().map(|&id| view.id_in_whole(id)).collect::<Result<_, _>>()?;
    erasure.clear();
    down.iter().filter(|&&id| !chosen.has(id)).try_for_each(|&id| erasure.add(view.whole(), id))?;
    let own = JobManifests::new(view.whole().clone(), None, None);
    takedowns.on_other_manifests(view.whole(), |other, samples| {
        let keys =
            samples.iter().map(|&id| Ok(other.label(id)?.key)).collect::<Result<Vec<_>, CorpusError>>()?;
        let mut newer = samples.iter().zip(own.find_keys(&keys)?).filter(|it| it.1.is_none());
        newer.try_for_each(|(&id, _)| erasure.add(other, id))
    })
}
