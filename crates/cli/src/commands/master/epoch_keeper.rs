//! Notes beside the manifest how far the job has come. The master says which release a note is for, and waits for it.

use std::{
    sync::mpsc::{self, Receiver, RecvTimeoutError, Sender},
    time::Duration,
};

use reshuffle_master::{Master, NotedRelease};
use reshuffle_plan::Epoch;
use reshuffle_program::{
    course::Course, kept_changes::copy_mark_of, pinning::ManifestPlace, reached::Reached,
};
use reshuffle_wire::{record::Decisions, status::CorpusPaths};

const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(300);

pub struct EpochKeeper {
    paths: CorpusPaths,
    notes: Sender<Note>,
    /// For each attempt, the note's release and whether it was written.
    outcomes: Receiver<(Option<NotedRelease>, bool)>,
    /// The last release that it has seen, whether the job had a name, and its order seed and epoch offset.
    seen: (Option<NotedRelease>, bool, Option<(u64, Epoch)>),
    /// The record's place when it last looked, and the job's trail.
    home: (Option<String>, Vec<String>),
    /// As in [`Note`].
    start: Option<Epoch>,
    /// The job has had no name under this master, so what was noted of it then counts.
    pub was_unnamed: bool,
}

struct Note {
    release: Option<NotedRelease>,
    course: Course,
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
        let places = self.course.places()?;
        if let home @ ManifestPlace::Path(_) = places.home() {
            home.rule_out_absence()?;
        }
        let own = self.own.along(&places);
        let epoch = self.former.as_ref().map_or(Ok(0), |it| it.along(&places).read())?.max(self.epoch);
        let has_any = |notes: &Vec<Reached>| {
            notes.iter().try_fold(false, |has, it| anyhow::Ok(has || it.along(&places).exists()?))
        };
        if self.proofs.as_ref().map_or(Ok(true), has_any)? {
            self.start.map_or(Ok(()), |start| own.note_a_start_at(start))?;
            own.raise_to(epoch)
        } else {
            own.away_from_home().raise_to(epoch)
        }
    }
}

impl EpochKeeper {
    /// `wake` is called when there is an outcome to deliver.
    pub fn start(paths: CorpusPaths, wake: impl Fn() + Send + 'static) -> Self {
        let ((notes, to_write), (done, outcomes)) = (mpsc::channel(), mpsc::channel());
        reshuffle_threads::spawn(move || {
            write_all(&to_write, |release, is_written| {
                _ = done.send((release, is_written));
                wake();
            })
        });
        let seen = (None, false, None);
        Self { paths, notes, outcomes, seen, home: Default::default(), start: None, was_unnamed: false }
    }

    pub fn deliver(&self, master: &mut Master) {
        self.outcomes.try_iter().for_each(|(release, is_written)| master.finish_note(release, is_written));
    }

    pub fn follow(&mut self, master: &mut Master) {
        let (Some(job), release) = (master.committed(), master.release_to_note()) else { return };
        let order = job.spec.grid.as_ref().map(|grid| (grid.order_seed, grid.epoch_offset));
        let seen = (release, job.name.is_some(), order);
        if (seen, &job.home, master.trail()) == (self.seen, &self.home.0, &self.home.1[..]) {
            return;
        }
        (self.seen, self.home) = (seen, (job.home.clone(), master.trail().into()));
        if release.is_none_or(|it| it.serial == 1) {
            // Some programs count their epochs from 1.
            self.start = release.map(|it| it.epoch).filter(|&it| it > job.spec.epoch_offset() + 1);
        }
        match self.note_for(job, release, master) {
            Some(note) => _ = self.notes.send(note),
            None => master.finish_note(release, true),
        }
    }

    /// A job has one before its first release too, since the note also shows that the place is its own.
    fn note_for(&self, job: &Decisions, release: Option<NotedRelease>, master: &Master) -> Option<Note> {
        let keeps_notes = job.spec.grid.is_some() && copy_mark_of(&self.paths).is_none();
        let place = job.home.as_deref().filter(|_| keeps_notes).and_then(ManifestPlace::recorded_as)?;
        let name = job.name.as_ref();
        let own = Reached::of(&place, name, &job.spec);
        let former = (self.was_unnamed && name.is_some()).then(|| Reached::of(&place, None, &job.spec));
        let epoch = job.first_unreleased().max(release.map_or(0, |it| it.epoch.saturating_add(1)));
        // A URL means the same on every machine.
        let needs_proof = matches!(place, ManifestPlace::Path(_)) && !master.may_be_first_at_home();
        let as_found =
            master.job_as_found().map(|(name, order)| Reached::of_order(&place, name.as_ref(), *order));
        let proofs = needs_proof.then(|| as_found.into_iter().chain([own.clone()]).collect());
        let course = Course::of_job(&place, master.trail(), &self.paths.manifest, job.spec.corpus);
        Some(Note { release, course, own, former, epoch, start: self.start, proofs })
    }
}

/// Tries the latest note until it is written. A job that never changes need not be able to write there.
fn write_all(notes: &Receiver<Note>, report: impl Fn(Option<NotedRelease>, bool)) -> Option<()> {
    let (mut note, mut pause) = (notes.recv().ok()?, SHORTEST_PAUSE);
    loop {
        note = notes.try_iter().last().unwrap_or(note);
        let outcome = note.write();
        report(note.release, outcome.is_ok());
        if let Err(error) = outcome {
            tracing::debug!("cannot note the job's epoch beside --manifest: {error:#}");
            match notes.recv_timeout(pause) {
                Ok(later) => note = later,
                Err(RecvTimeoutError::Timeout) => pause = LONGEST_PAUSE.min(2 * pause),
                Err(RecvTimeoutError::Disconnected) => return None,
            }
        } else {
            (note, pause) = (notes.recv().ok()?, SHORTEST_PAUSE);
        }
    }
}
