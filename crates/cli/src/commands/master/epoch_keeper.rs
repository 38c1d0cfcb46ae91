//! Notes beside the manifest how far the job has come. No release waits for that, so a store cannot stop the job.

use std::{
    sync::mpsc::{self, Receiver, Sender, TryRecvError},
    thread,
    time::Duration,
};

use reshuffle_master::Master;
use reshuffle_plan::Epoch;
use reshuffle_program::{kept_changes::copy_mark_of, pinning::ManifestPlace, reached::Reached};
use reshuffle_wire::{record::Decisions, status::CorpusPaths};

const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(300);

pub struct EpochKeeper {
    paths: CorpusPaths,
    notes: Sender<Note>,
    /// The serial of the last release that it has seen, whether the job had a name, and its order seed and epoch offset.
    seen: (u64, bool, Option<(u64, Epoch)>),
    /// The record's place when it last looked.
    home: Option<String>,
    /// As in [`Note`].
    start: Option<Epoch>,
    /// The job has had no name under this master, so what was noted of it then counts.
    pub was_unnamed: bool,
}

struct Note {
    place: ManifestPlace,
    own: Reached,
    /// The note of the job before it had a name. Its epochs count.
    former: Option<Reached>,
    epoch: Epoch,
    /// The epoch of the record's first release, if only a job that resumes would begin there.
    start: Option<Epoch>,
    /// If an earlier master must have left a note at this path: the notes of which one shows that the path is the job's.
    proofs: Option<Vec<Reached>>,
}

impl Note {
    fn write(&self) -> anyhow::Result<()> {
        if let ManifestPlace::Path(_) = self.place {
            self.place.rule_out_absence()?;
        }
        let epoch = self.former.as_ref().map_or(Ok(0), Reached::read)?.max(self.epoch);
        let has_any =
            |notes: &Vec<Reached>| notes.iter().try_fold(false, |has, it| anyhow::Ok(has || it.exists()?));
        if self.proofs.as_ref().map_or(Ok(true), has_any)? {
            self.start.map_or(Ok(()), |start| self.own.note_a_start_at(start))?;
            self.own.raise_to(epoch)
        } else {
            self.own.away_from_home().raise_to(epoch)
        }
    }
}

impl EpochKeeper {
    pub fn start(paths: CorpusPaths) -> Self {
        let (notes, to_write) = mpsc::channel();
        reshuffle_threads::spawn(move || write_all(&to_write));
        Self { paths, notes, seen: (0, false, None), home: None, start: None, was_unnamed: false }
    }

    pub fn follow(&mut self, job: &Decisions, master: &Master) {
        let (name, epoch) = (job.name.as_ref(), job.first_unreleased());
        let order = job.spec.grid.as_ref().map(|grid| (grid.order_seed, grid.epoch_offset));
        let seen = (job.serial(), name.is_some(), order);
        if (seen, &job.home) == (self.seen, &self.home) {
            return;
        }
        (self.seen, self.home) = (seen, job.home.clone());
        if let Some(first) = job.release.as_ref().filter(|it| it.serial == 1) {
            // Some programs count their epochs from 1.
            self.start = Some(first.epoch).filter(|&it| it > job.spec.epoch_offset() + 1);
        }
        // The note is begun before the first release, so that a master which dies just after that has left one.
        if job.spec.grid.is_some()
            && copy_mark_of(&self.paths).is_none()
            && let Some(place) = job.home.as_deref().and_then(ManifestPlace::recorded_as)
        {
            let own = Reached::of(&place, name, &job.spec);
            let former = (self.was_unnamed && name.is_some()).then(|| Reached::of(&place, None, &job.spec));
            // A URL means the same on every machine.
            let needs_proof = matches!(place, ManifestPlace::Path(_)) && !master.may_be_first_at_home();
            let as_found =
                master.job_as_found().map(|(name, order)| Reached::of_order(&place, name.as_ref(), *order));
            let proofs = needs_proof.then(|| as_found.into_iter().chain([own.clone()]).collect());
            _ = self.notes.send(Note { place, own, former, epoch, start: self.start, proofs });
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
