//! Notes beside the manifest how far the job has come. No release waits for that, so a store cannot stop the job.

use std::{
    sync::mpsc::{self, Receiver, Sender, TryRecvError},
    thread,
    time::Duration,
};

use reshuffle_plan::Epoch;
use reshuffle_program::{kept_changes::copy_mark_of, pinning::ManifestPlace, reached::Reached};
use reshuffle_wire::{record::Decisions, status::CorpusPaths};

const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(300);

pub struct EpochKeeper {
    paths: CorpusPaths,
    notes: Sender<(Reached, Epoch)>,
    /// Of the last release that it has seen.
    serial: u64,
}

impl EpochKeeper {
    pub fn start(paths: CorpusPaths) -> Self {
        let (notes, to_write) = mpsc::channel();
        thread::spawn(move || write_all(&to_write));
        Self { paths, notes, serial: 0 }
    }

    pub fn follow(&mut self, job: &Decisions) {
        let (name, epoch) = (job.name.as_ref(), job.first_unreleased());
        if std::mem::replace(&mut self.serial, job.serial()) != self.serial
            && job.spec.grid.is_some()
            && copy_mark_of(&self.paths).is_none()
            && let Some(place) = ManifestPlace::pinned_in(&self.paths)
        {
            _ = self.notes.send((Reached::of(&place, name, &job.spec), epoch));
        }
    }
}

/// Tries the latest note until it is written. A job that never changes need not be able to write there.
fn write_all(notes: &Receiver<(Reached, Epoch)>) -> Option<()> {
    let (mut note, mut pause) = (notes.recv().ok()?, SHORTEST_PAUSE);
    loop {
        match notes.try_recv() {
            Ok(later) => note = later,
            Err(TryRecvError::Disconnected) => return None,
            Err(TryRecvError::Empty) => match note.0.raise_to(note.1) {
                Ok(()) => {
                    thread::sleep(SHORTEST_PAUSE);
                    (note, pause) = (notes.recv().ok()?, SHORTEST_PAUSE);
                }
                Err(error) => {
                    tracing::debug!("cannot note the job's epoch beside --manifest: {error:#}");
                    thread::sleep(pause);
                    pause = LONGEST_PAUSE.min(2 * pause);
                }
            },
        }
    }
}
