//! A thread that keeps a job's dropped samples out of this machine's staging folders.

use std::{
    cell::RefCell,
    path::PathBuf,
    sync::{
        Arc, Mutex,
        mpsc::{self, Receiver, RecvTimeoutError},
    },
    time::{Duration, Instant},
};

use reshuffle_corpus::{CorpusError, Erasure, Manifest, default_staging_root};
use reshuffle_plan::{
    JobSpec, SampleId,
    grid::{Addition, Removal},
};
use reshuffle_wire::erasure::{Eraser, ErasureReport, removals_due_by};

use crate::job_corpus::JobManifests;

/// Anybody may make a copy again, at any time.
const SWEEP_EVERY: Duration = Duration::from_millis(500);
/// Sweeps that nobody waits for take at most one part in so many of the time.
const RESTS_A_SWEEP: u32 = 10;
const LONGEST_REST: Duration = Duration::from_secs(30);
const STUCK_AFTER: Duration = Duration::from_secs(60);

/// What is to be erased before the release with this serial.
struct Task {
    /// Rises with each task.
    number: u64,
    corpus: [u8; 32],
    serial: u64,
    removals: Vec<Removal>,
    /// Each with its number of training samples.
    additions: Vec<(u64, Addition)>,
}

struct Progress {
    task_done: u64,
    report: ErasureReport,
    /// Absent between sweeps.
    moved_at: Option<Instant>,
}

/// `open` gives the manifests of the job with this corpus, once something is to be erased.
/// `beforehand` is told all the samples, sorted, before any new one is overwritten.
pub fn start(
    open: impl Fn([u8; 32]) -> Option<Arc<JobManifests>> + Send + 'static,
    staging_root: Option<PathBuf>,
    beforehand: impl Fn(&[SampleId]) + Send + 'static,
) -> Eraser {
    let progress =
        Arc::new(Mutex::new(Progress { task_done: 0, report: Default::default(), moved_at: None }));
    let roots = staging_roots(staging_root);
    let sweeper = Sweeper { roots, progress: progress.clone(), beforehand: Box::new(beforehand) };
    let ((tell, tasks), span) = (mpsc::channel(), tracing::Span::current());
    reshuffle_threads::spawn(move || span.in_scope(|| sweeper.run(&tasks, open)));
    let last = RefCell::new((0, None));
    Box::new(move |spec: &JobSpec, serial| {
        let (due, (number, told)) = (|| removals_due_by(spec, serial), &mut *last.borrow_mut());
        let outline =
            Some((spec.corpus, serial, Vec::from_iter(due().map(|it| (it.after_serial, it.samples.len())))));
        if *told != outline {
            (*number, *told) = (*number + 1, outline);
            let added = spec.grid.iter().flat_map(|grid| grid.added());
            let additions = added.map(|(source, it)| (source.samples, it.clone())).collect();
            _ = tell.send(Task {
                number: *number,
                corpus: spec.corpus,
                serial,
                removals: due().cloned().collect(),
                additions,
            });
        }
        let progress = progress.lock().expect("no holder panics");
        if progress.moved_at.is_some_and(|at| at.elapsed() >= STUCK_AFTER) {
            let line = "cannot erase dropped samples, since its staging folder hangs; check that disk";
            ErasureReport { serial, problem: Some(line.into()) }
        } else if progress.task_done == *number {
            progress.report.clone()
        } else {
            ErasureReport { serial: 0, ..progress.report.clone() }
        }
    })
}

/// `reshuffle index` stages in the cache, whatever the job is given.
pub(crate) fn staging_roots(given: Option<PathBuf>) -> Vec<PathBuf> {
    let mut roots = Vec::from_iter(given.into_iter().chain([default_staging_root()]));
    roots.dedup();
    roots
}

type Beforehand = Box<dyn Fn(&[SampleId]) + Send>;

struct Sweeper {
    roots: Vec<PathBuf>,
    progress: Arc<Mutex<Progress>>,
    beforehand: Beforehand,
}

impl Sweeper {
    fn run(self, tasks: &Receiver<Task>, open: impl Fn([u8; 32]) -> Option<Arc<JobManifests>>) {
        let Ok(mut task) = tasks.recv() else { return };
        let (mut erasure, mut added, mut located) = (Erasure::default(), Vec::<Manifest>::new(), None);
        let (mut manifests, mut begun) = (None::<Arc<JobManifests>>, 0);
        loop {
            self.note_progress();
            let is_new = std::mem::replace(&mut begun, task.number) != task.number;
            if is_new && manifests.as_ref().is_none_or(|it| it.first().digest() != task.corpus) {
                (manifests, located) = (open(task.corpus), None);
            }
            let mut errors = Vec::new();
            if let Some(manifests) = &manifests {
                // A source whose manifest is not to be had yet has not been staged here by this job.
                for (_, addition) in &task.additions {
                    if !added.iter().any(|it| it.digest() == addition.digest) {
                        let found = manifests
                            .on_this_machine(addition)
                            .or_else(|| is_new.then(|| manifests.kept(addition))?);
                        added.extend(found.inspect(|_| located = None));
                    }
                }
                if located.as_ref() != Some(&task.removals) {
                    errors.extend(self.locate(&task, manifests.first(), &added, &mut erasure));
                    located = errors.is_empty().then(|| task.removals.clone());
                }
            }
            let began = Instant::now();
            errors.extend(erasure.sweep(&self.roots, &|| self.note_progress()));
            let was_awaited = self.finish(&task, errors.first());
            let rest = if was_awaited { SWEEP_EVERY } else { began.elapsed() * RESTS_A_SWEEP };
            match tasks.recv_timeout(rest.clamp(SWEEP_EVERY, LONGEST_REST)) {
                Ok(next) => task = tasks.try_iter().last().unwrap_or(next),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    /// Tells the erasure of every sample that it can. Returns the first error.
    fn locate(
        &self,
        task: &Task,
        first: &Manifest,
        added: &[Manifest],
        erasure: &mut Erasure,
    ) -> Option<CorpusError> {
        let mut dropped = Vec::from_iter(task.removals.iter().flat_map(|it| it.samples.iter().copied()));
        dropped.sort_unstable();
        (self.beforehand)(&dropped);
        erasure.clear();
        let of = |addition: &Addition| added.iter().find(|it| it.digest() == addition.digest);
        let sources = task.additions.iter().map(|(samples, addition)| (*samples, of(addition)));
        let (mut first_id, mut rest, mut error) = (0, &dropped[..], None);
        for (samples, manifest) in [(first.sizes().samples(), Some(first))].into_iter().chain(sources) {
            let own;
            (own, rest) = rest.split_at(rest.partition_point(|it| it.0 < first_id + samples));
            for (manifest, sample) in manifest.into_iter().cycle().zip(own) {
                error = error.or(erasure.add(manifest, SampleId(sample.0 - first_id)).err());
                self.note_progress();
            }
            first_id += samples;
        }
        error
    }

    fn note_progress(&self) {
        self.progress.lock().expect("no holder panics").moved_at = Some(Instant::now());
    }

    /// Returns whether this was the task's first sweep.
    fn finish(&self, task: &Task, error: Option<&CorpusError>) -> bool {
        let problem = error.map(|error| format!("cannot erase dropped samples: {error}"));
        let done = Progress {
            task_done: task.number,
            report: ErasureReport { serial: task.serial, problem: problem.clone() },
            moved_at: None,
        };
        let before = std::mem::replace(&mut *self.progress.lock().expect("no holder panics"), done);
        if let Some(line) = problem.filter(|it| Some(it) != before.report.problem.as_ref()) {
            tracing::warn!("{line}");
        }
        before.task_done != task.number
    }
}
