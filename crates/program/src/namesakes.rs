//! The drops that other machines make under a running job's name, as when a trial runs beside the job itself.

use std::{
    sync::{Arc, Mutex, mpsc},
    time::{Duration, Instant},
};

use reshuffle_plan::{JobSpec, grid::TakenDrops};
use reshuffle_wire::record::JobName;

use crate::{
    kept_changes::{KeptChanges, filed_as},
    pinning::ManifestPlace,
};

/// A job that runs has its own changes, so the change files hold none of its releases up for longer.
const AWAIT_THE_FILES_FOR: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Namesakes {
    /// With the place that they lie beside. It is locked for as long as they are read.
    files: Arc<Mutex<Option<(String, KeptChanges)>>>,
    /// By the last reading, which may have ended after its look did.
    found: Arc<Mutex<Option<(JobSpec, TakenDrops)>>>,
}

impl Namesakes {
    /// Begins to read the change files. The result waits for that, and gives the drops that this job lacks. This
    /// machine may have the job's manifest or view at `own`.
    pub fn begin_a_look(
        &self,
        place: &ManifestPlace,
        trail: &[String],
        own: &str,
        (name, spec): (JobName, JobSpec),
    ) -> impl FnOnce() -> TakenDrops + use<> {
        let (began, (done, is_done)) = (Instant::now(), mpsc::channel::<()>());
        let (files, found, ours) = (self.files.clone(), self.found.clone(), spec.clone());
        let (place, trail, own) = (place.clone(), trail.to_vec(), own.to_owned());
        let read = move || {
            let _done = done;
            let Some((name, mut files)) = filed_as(Some(&name)).zip(files.try_lock().ok()) else { return };
            files.take_if(|it| it.0 != place.to_string());
            let open = || KeptChanges::beside(&place).of_the_job_on(&own, ours.corpus).only_to_read();
            let kept = &mut files.get_or_insert_with(|| (place.to_string(), open())).1;
            kept.remember(&trail);
            match kept.drops_beyond(name, &ours) {
                Ok(drops) => *found.lock().expect("no holder panics") = Some((ours, drops)),
                Err(error) => tracing::debug!("cannot look for drops under this job's name: {error}"),
            }
        };
        reshuffle_threads::spawn(read);
        let found = self.found.clone();
        move || {
            _ = is_done.recv_timeout(AWAIT_THE_FILES_FOR.saturating_sub(began.elapsed()));
            let found = found.lock().expect("no holder panics").take();
            found.filter(|it| it.0.is_same_job(&spec)).map(|it| it.1).unwrap_or_default()
        }
    }
}
