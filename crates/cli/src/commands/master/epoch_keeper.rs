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
    notes: Sender<Note>,
    /// For this master's `--manifest`, if the record has another. Either place may be out of reach.
    notes_away: Sender<Note>,
    /// The serial of the last release that it has seen, and whether the job had a name then.
    seen: (u64, bool),
    /// The job has had no name under this master, so what was noted of it then counts.
    pub was_unnamed: bool,
}

struct Note {
    own: Reached,
    former: Option<Reached>,
    epoch: Epoch,
    /// The place, if an earlier master must have left a note there.
    used_place: Option<ManifestPlace>,
}

impl Note {
    fn write(&self) -> anyhow::Result<()> {
        anyhow::ensure!(
            !self.used_place.as_ref().is_some_and(Reached::is_bare) || self.own.exists()?,
            "its share may not be mounted"
        );
        self.own.raise_to(self.former.as_ref().map_or(Ok(0), Reached::read)?.max(self.epoch))
    }
}

impl EpochKeeper {
    pub fn start(paths: CorpusPaths) -> Self {
        let start_a_writer = || {
            let (notes, to_write) = mpsc::channel();
            thread::spawn(move || write_all(&to_write));
            notes
        };
        Self {
            paths,
            notes: start_a_writer(),
            notes_away: start_a_writer(),
            seen: (0, false),
            was_unnamed: false,
        }
    }

    pub fn follow(&mut self, job: &Decisions, may_be_first: bool) {
        let (name, epoch) = (job.name.as_ref(), job.first_unreleased());
        if std::mem::replace(&mut self.seen, (job.serial(), name.is_some())) != self.seen
            && job.serial() > 0
            && job.spec.grid.is_some()
            && copy_mark_of(&self.paths).is_none()
            && let Some(place) = job.home.as_deref().and_then(ManifestPlace::recorded_as)
        {
            let former_at = |place: &ManifestPlace| {
                (self.was_unnamed && name.is_some()).then(|| Reached::of(place, None, &job.spec))
            };
            if job.home.as_ref() != Some(&self.paths.pinned)
                && let Some(given) = ManifestPlace::pinned_in(&self.paths)
            {
                let own = Reached::of(&given, name, &job.spec).away_from_home();
                _ = self.notes_away.send(Note { own, former: former_at(&given), epoch, used_place: None });
            }
            let (own, former) = (Reached::of(&place, name, &job.spec), former_at(&place));
            _ = self.notes.send(Note { own, former, epoch, used_place: (!may_be_first).then_some(place) });
        }
    }
}

/// Tries the latest note until it is written. A job that never changes need not be able to write there.
fn write_all(notes: &Receiver<Note>) -> Option<()> {
    let (mut note, mut pause) = (notes.recv().ok()?, SHORTEST_PAUSE);
    loop {
        match notes.try_recv() {
            Ok(later) => note = later,
            Err(TryRecvError::Disconnected) => return None,
            Err(TryRecvError::Empty) => match note.write() {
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
