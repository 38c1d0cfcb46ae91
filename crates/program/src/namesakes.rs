//! The drops that other machines make under a running job's name, or without one under its settings, as when a trial runs beside the job itself.

use std::{
    sync::{Arc, Mutex, mpsc},
    time::{Duration, Instant},
};

use reshuffle_plan::{JobSpec, grid::TakenDrops};
use reshuffle_wire::record::JobName;

use crate::{
    course::Course,
    kept_changes::{KeptChanges, filed_as},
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
    /// Begins to read the change files. The result waits for that, and gives the drops that this job lacks.
    pub fn begin_a_look(
        &self,
        course: Course,
        (name, spec): (Option<JobName>, JobSpec),
    ) -> impl FnOnce() -> TakenDrops + use<> {
        let (began, (done, is_done)) = (Instant::now(), mpsc::channel::<()>());
        let (files, found, ours) = (self.files.clone(), self.found.clone(), spec.clone());
        let place = course.given.to_string();
        let read = move || {
            let _done = done;
            let Ok(mut files) = files.try_lock() else { return };
            files.take_if(|it| it.0 != place);
            let open = || KeptChanges::beside(course.clone()).only_to_read();
            let kept = &mut files.get_or_insert_with(|| (place, open())).1;
            kept.remember(&course.trail);
            match kept.drops_beyond(filed_as(name.as_ref()), &ours) {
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
