//! Indexing on several machines. A file's holder reads it once, and gives its *part* of the manifest to all who ask.
//!
//! A request says all that decides the file's samples, so a holder needs no listing of its own, and may itself be waiting
//! for the asker's lock on a cache that they share.

use std::{
    io,
    ops::Range,
    panic::resume_unwind,
    path::{Path, PathBuf},
    sync::{
        Arc, Condvar, Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
        mpsc::{self, RecvTimeoutError},
    },
    thread,
    time::Duration,
};

use rustc_hash::FxHashMap;
use serde::Serialize;

use super::{
    Guard,
    activity::Activity,
    checksums,
    link::Link,
    stripes::{self, Spreading},
    task::{Method, Part, Progress, Purpose, Task},
};
use crate::{
    CorpusError, IndexProgress, Location, default_manifest_path,
    file_kind::FileKind,
    formats::{Context, Input},
    hashing::{Checkpoint, IndexedFile},
    key,
    parallel::on_threads,
    progress::ProgressMeter,
    seal::seal,
    source::{self, File, Patience, Source, Storage},
    staging::{FILES_AT_ONCE, StagingFolder, mirroring_as},
    staging_path,
};

/// With all links busy, this keeps 512 requests in flight at a store.
const SMALL_OBJECTS_AT_ONCE: usize = 16;
const HEARTBEAT_EVERY: Duration = Duration::from_secs(1);

/// Makes the parts that this sender is asked for.
pub struct PartMaker {
    corpora: Vec<Location>,
    staging_root: PathBuf,
    guard: Arc<dyn Guard>,
    /// By a hash of the method.
    benches: Mutex<FxHashMap<u128, Arc<Bench>>>,
    /// How many files are being staged. Each may hold a row group in memory.
    staging_now: (Mutex<usize>, Condvar),
    pub activity: Activity,
    is_closed: AtomicBool,
    /// By path, why the last reading of a file has failed.
    failures: Mutex<FxHashMap<Vec<u8>, String>>,
}

/// The parts of one corpus.
pub struct Bench {
    source: Box<dyn Source>,
    staging: StagingFolder,
    pub log: Checkpoint,
    /// By a hash of the task.
    made: Mutex<FxHashMap<u128, Arc<Slot>>>,
}

#[derive(Default)]
struct Slot {
    /// It is locked while it is made.
    part: Mutex<Made>,
    /// How much of the file has been read for it, at whoever's request.
    read_bytes: AtomicU64,
    /// Some request has a thread for it.
    is_claimed: AtomicBool,
}

#[derive(Default)]
struct Made {
    indexed: Option<IndexedFile>,
    /// The names of some hashes, and the checksums under them.
    checksums: Option<(Vec<String>, Vec<String>)>,
}

impl Made {
    fn part_for(&self, purpose: &Purpose) -> Option<Part> {
        match purpose {
            Purpose::Checksums(hashes) => {
                self.checksums.as_ref().filter(|it| it.0 == *hashes).map(|it| Part::Checksums(it.1.clone()))
            }
            _ => self.indexed.clone().map(|it| Part::Indexed(it.into())),
        }
    }
}

/// Each with its samples in the bench's log. `None` for one that is declined.
pub type Parts = Vec<Option<Part>>;

fn hash_of(value: &impl Serialize) -> u128 {
    twox_hash::XxHash3_128::oneshot(&seal(value, 0))
}

/// A file's checksums share the slot of its samples.
fn key_of(Task { file, listed, conversion, excluded, max_bad_rows, purpose, .. }: &Task) -> u128 {
    let compared = matches!(purpose, Purpose::Compare { .. }).then_some(purpose);
    hash_of(&(file, listed, conversion, excluded, max_bad_rows, compared))
}

impl PartMaker {
    pub fn new(corpus: &Location, staging_root: &Path, guard: Arc<dyn Guard>) -> Self {
        let corpora = match corpus {
            Location::Mixture(sources) => sources.iter().map(|source| source.location.clone()).collect(),
            _ => vec![corpus.clone()],
        };
        Self {
            corpora,
            guard,
            staging_root: staging_root.into(),
            benches: Mutex::default(),
            staging_now: Default::default(),
            activity: Activity::default(),
            is_closed: AtomicBool::new(false),
            failures: Mutex::default(),
        }
    }

    /// Sends those who wait for parts to other holders.
    pub fn close(&self) {
        self.is_closed.store(true, Relaxed);
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Relaxed)
    }

    pub fn failure(&self, matters: impl Fn(&[u8]) -> bool) -> Option<String> {
        self.failures.lock().unwrap().iter().find(|it| matters(it.0)).map(|it| it.1.clone())
    }

    /// Frees the memory and the disk that its parts take.
    pub fn forget_all(&self) {
        self.benches.lock().unwrap().clear();
    }

    /// Whether it has been asked for any file.
    pub fn has_read(&self) -> bool {
        !self.benches.lock().unwrap().is_empty()
    }

    pub fn answer(
        &self,
        link: &mut Link,
        method: &Method,
        room: Option<u64>,
        tasks: &[Task],
    ) -> io::Result<()> {
        if self.is_closed() {
            return link.send(&Progress::Stuck).and(Err(io::ErrorKind::TimedOut.into()));
        }
        let (count, (finish, finished)) = (tasks.len(), mpsc::channel());
        let made = thread::scope(|scope| {
            reshuffle_threads::spawn_in(scope, move || _ = finish.send(self.make_all(method, room, tasks)));
            loop {
                let outcome = finished.recv_timeout(HEARTBEAT_EVERY);
                // Each asker would read a declined file for itself, so this machine's own failures are told apart.
                let is_unable = match &outcome {
                    Ok(Ok(_)) => false,
                    Ok(Err(CorpusError::NoRoomToStage { .. } | CorpusError::Write { .. })) => true,
                    Ok(Err(_)) => self.is_closed(),
                    Err(_) => self.is_closed() || self.activity.is_stuck(),
                };
                match outcome {
                    _ if is_unable => {
                        return link.send(&Progress::Stuck).and(Err(io::ErrorKind::TimedOut.into()));
                    }
                    Err(RecvTimeoutError::Timeout) => {
                        link.send(&Progress::Working { read_bytes: self.read_bytes(method, tasks) })?
                    }
                    made => return io::Result::Ok(made.ok().and_then(Result::ok)),
                }
            }
        })?;
        let Some((bench, parts)) = made else {
            return (0..count).try_for_each(|_| link.send(&Progress::Declined));
        };
        for part in parts {
            if let Some(Part::Indexed(indexed)) = &part
                && let Some((last, earlier)) = indexed.parts.split_last()
            {
                for range in earlier {
                    let sealed = bench.log.read_sealed(range).map_err(io::Error::other)?;
                    link.send_with(&Progress::Logged { bytes: sealed.len() }, &sealed)?;
                }
                link.send(&Progress::Samples(bench.log.read(last).map_err(io::Error::other)?))?;
            }
            link.send(&part.map_or(Progress::Declined, Progress::Done))?;
        }
        Ok(())
    }

    /// Takes a stripe of a file that another sender is reading.
    pub fn keep(&self, link: &mut Link, method: &Method, file: &File, bytes: &Range<u64>) -> io::Result<()> {
        let bench = (!self.is_closed()).then(|| self.bench_for(method).ok()).flatten();
        let folder = bench.as_ref().and_then(|it| it.staging.lock_shared(it.source.location()).ok());
        stripes::keep(link, file, bytes, folder.as_ref(), || self.is_closed())
    }

    /// Makes parts for this process itself. `on_read` hears what [`Progress::Working`] would say.
    pub fn make_here(
        &self,
        method: &Method,
        room: Option<u64>,
        tasks: &[Task],
        on_read: &dyn Fn(u64),
    ) -> Result<(Arc<Bench>, Parts), CorpusError> {
        let (is_making, finished) = mpsc::channel::<()>();
        thread::scope(|scope| {
            let making = reshuffle_threads::spawn_in(scope, move || {
                let _until_it_ends = is_making;
                self.make_all(method, room, tasks)
            });
            while finished.recv_timeout(HEARTBEAT_EVERY) == Err(RecvTimeoutError::Timeout) {
                on_read(self.read_bytes(method, tasks));
            }
            making.join().unwrap_or_else(|panic| resume_unwind(panic))
        })
    }

    /// It does not wait for a bench that is being set up, since the asker would take the silence for a loss.
    fn read_bytes(&self, method: &Method, tasks: &[Task]) -> u64 {
        let bench = self.benches.try_lock().ok().and_then(|benches| benches.get(&hash_of(method)).cloned());
        let of_task = |task: &Task| {
            let key = key_of(task);
            let bytes = bench.as_ref()?.made.lock().unwrap().get(&key)?.read_bytes.load(Relaxed);
            Some(bytes.min(task.file.stamp.bytes))
        };
        tasks.iter().filter_map(of_task).sum()
    }

    fn make_all(
        &self,
        method: &Method,
        room: Option<u64>,
        tasks: &[Task],
    ) -> Result<(Arc<Bench>, Parts), CorpusError> {
        let bench = self.bench_for(method)?;
        let threads = bench.source.remote().map_or(1, |_| SMALL_OBJECTS_AT_ONCE);
        let slot_of = |task| bench.made.lock().unwrap().entry(key_of(task)).or_default().clone();
        let all = Vec::from_iter(tasks.iter().map(|task| (slot_of(task), task)));
        let make = |(slot, task): &(Arc<Slot>, &Task)| {
            let (made, path) = (self.make(&bench, method, room, slot, task), &task.file.path);
            let mut failures = self.failures.lock().unwrap();
            match &made {
                Err(error) if !error.is_transient() => failures.insert(path.clone(), error.to_string()),
                _ => failures.remove(path),
            };
            made
        };
        // Every sender asks for the same parts. The first request gets threads for them, and the others only wait.
        let claimed = Vec::from_iter(all.iter().filter(|(slot, _)| !slot.is_claimed.swap(true, Relaxed)));
        let parts = self.activity.during(|| {
            match claimed[..] {
                [only] => make(only).map(drop)?,
                _ => on_threads(threads, claimed.clone(), make).map(drop)?,
            }
            all.iter().map(make).collect::<Result<Parts, _>>()
        });
        if parts.is_err() {
            claimed.iter().for_each(|(slot, _)| slot.is_claimed.store(false, Relaxed));
        }
        Ok((bench, parts?))
    }

    fn bench_for(&self, method: &Method) -> Result<Arc<Bench>, CorpusError> {
        let (key, mut benches) = (hash_of(method), self.benches.lock().unwrap());
        if let Some(bench) = benches.get(&key) {
            return Ok(bench.clone());
        }
        let unknown = || CorpusError::NoCorpus { corpus: method.corpus.clone() };
        // A folder behind a link may have been mounted since the start.
        let mut known = self.corpora.iter().flat_map(|it| [it.clone(), it.absolute()]);
        let location = &known.find(|it| it.to_string() == method.corpus).ok_or_else(unknown)?;
        let patience = if method.waits { Patience::Waits } else { Patience::Reports };
        let Storage::Files(source) = source::connect(location, patience)? else {
            return Err(unknown());
        };
        let bench = Bench {
            source,
            staging: StagingFolder::new(&staging_path(&self.staging_root, location, &method.selection)),
            log: Checkpoint::nameless(
                &default_manifest_path(location, &method.selection),
                &method.selection,
            )?,
            made: Mutex::default(),
        };
        bench.staging.free_abandoned_room();
        Ok(benches.entry(key).or_insert(bench.into()).clone())
    }

    fn make(
        &self,
        bench: &Bench,
        method: &Method,
        room: Option<u64>,
        Slot { part, read_bytes, .. }: &Slot,
        task: &Task,
    ) -> Result<Option<Part>, CorpusError> {
        let (mut slot, Task { file, purpose, .. }, source) = (part.lock().unwrap(), task, &*bench.source);
        // A store checks the version at each read. A machine's own copy of a folder has other times than the asker's.
        let is_the_askers = || match source.remote() {
            Some(_) => Ok(true),
            None => source.companion(&file.path).map(|found| found.is_some_and(|(_, found)| found == *file)),
        };
        let made = slot.part_for(purpose);
        if made.is_some() || !key::is_contained(&file.path) || !is_the_askers()? {
            return Ok(made);
        }
        let conversions = task.conversion.iter().map(|it| (file.path.clone(), it.clone())).collect();
        let exclusions = task.excluded.iter().map(|it| (file.path.clone(), it.clone())).collect();
        let context = Context {
            selection: &method.selection,
            partitioning: &method.partitioning,
            listed: task.listed.as_ref(),
            conversions: &conversions,
            exclusions: &exclusions,
            token_bytes: method.token_bytes,
            encoding: method.encoding,
            is_indexed: matches!(purpose, Purpose::Compare { .. }),
            max_bad_rows: task.max_bad_rows,
        };
        let note_progress = |progress: IndexProgress| {
            read_bytes.store(progress.bytes, Relaxed);
            self.activity.note_progress();
        };
        let meter = ProgressMeter::new(&note_progress);
        let (input, lock) =
            (Input::new(source, file, &meter), || bench.staging.lock_shared(source.location()));
        let index = |input: Input, folder| {
            bench.log.record(|on_sample| IndexedFile::read(input, context, folder, on_sample))
        };
        let is_staged = FileKind::of(&file.path, method.selection.format).is_staged();
        let mirroring =
            Mirroring { bench, method, guard: &self.guard, task, is_wanted: room.is_some() && !is_staged };
        match purpose {
            Purpose::Index if is_staged => {
                let folder = lock()?;
                slot.indexed = Some(self.in_its_turn(|| index(input, Some(&folder)))?);
            }
            Purpose::Index => {
                slot.indexed = Some(mirroring.read(file, input, |it| index(it, None), |_| true)?)
            }
            Purpose::Checksums(hashes) => {
                // What is wrong with its samples is said when those are asked for.
                let read = |input: Input| {
                    checksums::while_reading(input, hashes, |it| (!is_staged).then(|| index(it, None).ok()))
                };
                let (indexed, checksums) =
                    mirroring.read(file, input, read, |it| matches!(it.0, Some(Some(_))))?;
                slot.indexed = indexed.flatten().or(slot.indexed.take());
                slot.checksums = Some((hashes.clone(), checksums));
            }
            Purpose::Compare { copy, .. } if is_staged => {
                let folder = copy.filter(|it| !bench.staging.holds(it)).map(|_| lock()).transpose()?;
                let read = || IndexedFile::read(input, context, folder.as_ref(), &mut |_| Ok(()));
                slot.indexed = Some(self.in_its_turn(read)?);
            }
            Purpose::Compare { indexed, samples, .. } => {
                let read = |input: Input| IndexedFile::tally(input, context);
                slot.indexed = Some(mirroring.read(indexed, input, read, |it| it.samples == *samples)?);
            }
        }
        Ok(slot.part_for(purpose))
    }

    fn in_its_turn<T>(&self, stage: impl FnOnce() -> T) -> T {
        let (count, freed) = &self.staging_now;
        *freed.wait_while(count.lock().unwrap(), |count| *count >= FILES_AT_ONCE).unwrap() += 1;
        let outcome = stage();
        *count.lock().unwrap() -= 1;
        freed.notify_one();
        outcome
    }
}

/// Keeps what is read for one task, here or on the holders of its stripes.
struct Mirroring<'a> {
    bench: &'a Bench,
    method: &'a Method,
    guard: &'a Arc<dyn Guard>,
    task: &'a Task,
    is_wanted: bool,
}

impl Mirroring<'_> {
    /// See [`mirroring_as`].
    fn read<T>(
        &self,
        indexed: &File,
        input: Input,
        read: impl FnOnce(Input) -> Result<T, CorpusError>,
        is_the_same: impl FnOnce(&T) -> bool,
    ) -> Result<T, CorpusError> {
        let (&Self { bench, method, guard, task, is_wanted }, corpus) = (self, input.source.location());
        let lock = || bench.staging.lock_shared(corpus).ok();
        if is_wanted && !task.stripes.is_empty() {
            let folder = lock();
            let spreading = Spreading { method, indexed, folder: folder.as_ref(), guard };
            return spreading.while_reading(&task.stripes, input, read, is_the_same);
        }
        let is_missing = !bench.staging.mirror_of(indexed).exists();
        match (is_wanted && is_missing).then(lock).flatten() {
            Some(folder) => mirroring_as(indexed, input, &folder, read, is_the_same),
            None => read(input),
        }
    }
}
