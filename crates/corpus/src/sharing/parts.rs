//! Indexing on several machines. A file's holder reads it once, and gives its *part* of the manifest to all who ask.
//!
//! A request says all that decides the file's samples, so a holder needs no listing of its own, and may itself be waiting
//! for the asker's lock on a cache that they share.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    num::NonZeroU32,
    path::{Path, PathBuf},
    sync::{
        Arc, Condvar, Mutex, OnceLock,
        mpsc::{self, RecvTimeoutError},
    },
    thread,
    time::Duration,
};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{
    Deal, Sharing,
    link::{Hello, Link, Request},
    peers::Peer,
};
use crate::{
    CorpusError, Location, Selection, default_manifest_path,
    file_kind::FileKind,
    formats::{Context, Conversion, Encoding, Excluded, Extent, Input, ListedFile, Partitioning},
    index::{Checkpoint, IndexedFile, SMALL_FILE_BYTES, passes},
    key,
    parallel::on_threads,
    progress::ProgressMeter,
    seal::seal,
    source::{self, File, Patience, Source, Storage},
    staging::{FILES_AT_ONCE, StagingFolder, mirroring},
    staging_path,
};

const MOST_LINKS_TO_A_SENDER: usize = 32;
const SMALL_FILES_A_REQUEST: usize = 64;
/// With all links busy, this keeps 512 requests in flight at a store.
const SMALL_OBJECTS_AT_ONCE: usize = 16;
const HEARTBEAT_EVERY: Duration = Duration::from_secs(1);

/// What decides the samples of all of a corpus's files.
#[derive(Clone, Serialize, Deserialize)]
pub struct Method {
    corpus: String,
    selection: Selection,
    partitioning: Partitioning,
    encoding: Encoding,
    token_bytes: Option<NonZeroU32>,
}

/// A file as the asker has listed it, and what other files say of it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Task {
    file: File,
    listed: Option<ListedFile>,
    conversion: Option<Conversion>,
    excluded: Option<Excluded>,
}

/// The answer to one task is any number of the first two, and then one of the others.
#[derive(Serialize, Deserialize)]
pub enum Progress {
    Working,
    Samples(Vec<Extent>),
    Done(Box<IndexedFile>),
    /// The holder has another version of the file, or cannot read it. The asker reads it, and so learns of any error.
    Declined,
}

/// Makes the parts that this sender is asked for.
pub struct PartMaker {
    corpora: Vec<Location>,
    staging_root: PathBuf,
    /// By a hash of the method.
    benches: Mutex<FxHashMap<u128, Arc<Bench>>>,
    /// How many files are being staged. Each may hold a row group in memory.
    staging_now: (Mutex<usize>, Condvar),
}

/// The parts of one corpus.
struct Bench {
    source: Box<dyn Source>,
    staging: StagingFolder,
    has_room_for_mirrors: OnceLock<bool>,
    log: Checkpoint,
    /// By a hash of the task. One is locked while it is made.
    made: Mutex<FxHashMap<u128, Arc<Mutex<Option<IndexedFile>>>>>,
}

/// Each with its samples in the bench's log. `None` for one that is declined.
type Parts = Vec<Option<IndexedFile>>;

fn hash_of(value: &impl Serialize) -> u128 {
    twox_hash::XxHash3_128::oneshot(&seal(value, 0))
}

impl PartMaker {
    pub fn new(corpus: &Location, staging_root: &Path) -> Self {
        let corpora = match corpus {
            Location::Mixture(sources) => sources.iter().map(|source| source.location.clone()).collect(),
            _ => vec![corpus.clone()],
        };
        Self {
            corpora,
            staging_root: staging_root.into(),
            benches: Mutex::default(),
            staging_now: Default::default(),
        }
    }

    pub fn answer(
        &self,
        link: &mut Link,
        method: &Method,
        room: Option<u64>,
        tasks: Vec<Task>,
    ) -> io::Result<()> {
        let (count, (finish, finished)) = (tasks.len(), mpsc::channel());
        let made = thread::scope(|scope| {
            scope.spawn(move || _ = finish.send(self.make_all(method, room, tasks).ok()));
            loop {
                match finished.recv_timeout(HEARTBEAT_EVERY) {
                    Err(RecvTimeoutError::Timeout) => link.send(&Progress::Working)?,
                    made => return io::Result::Ok(made.ok().flatten()),
                }
            }
        })?;
        let Some((bench, parts)) = made else {
            return (0..count).try_for_each(|_| link.send(&Progress::Declined));
        };
        for part in parts {
            for range in part.iter().flat_map(|part| &part.parts) {
                link.send(&Progress::Samples(bench.log.read(range).map_err(io::Error::other)?))?;
            }
            link.send(&part.map_or(Progress::Declined, |part| Progress::Done(part.into())))?;
        }
        Ok(())
    }

    fn make_all(
        &self,
        method: &Method,
        room: Option<u64>,
        tasks: Vec<Task>,
    ) -> Result<(Arc<Bench>, Parts), CorpusError> {
        let bench = self.bench_for(method)?;
        let threads = bench.source.remote().map_or(1, |_| SMALL_OBJECTS_AT_ONCE);
        let make = |(number, task)| self.make(&bench, method, room, &task).map(|part| (number, part));
        let mut parts = on_threads(threads, tasks.into_iter().enumerate().collect(), make)?;
        parts.sort_by_key(|(number, _)| *number);
        Ok((bench, parts.into_iter().map(|(_, part)| part).collect()))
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
        let Storage::Files(source) = source::connect(location, Patience::Waits)? else {
            return Err(unknown());
        };
        let bench = Bench {
            source,
            staging: StagingFolder::new(&staging_path(&self.staging_root, location, &method.selection)),
            has_room_for_mirrors: OnceLock::new(),
            log: Checkpoint::nameless(
                &default_manifest_path(location, &method.selection),
                &method.selection,
            )?,
            made: Mutex::default(),
        };
        Ok(benches.entry(key).or_insert(bench.into()).clone())
    }

    fn make(
        &self,
        bench: &Bench,
        method: &Method,
        room: Option<u64>,
        task: &Task,
    ) -> Result<Option<IndexedFile>, CorpusError> {
        let slot = bench.made.lock().unwrap().entry(hash_of(task)).or_default().clone();
        let (mut slot, Task { file, .. }, source) = (slot.lock().unwrap(), task, &*bench.source);
        // A store checks the version at each read. A machine's own copy of a folder has other times than the asker's.
        let is_the_askers = || match source.remote() {
            Some(_) => Ok(true),
            None => source.companion(&file.path).map(|found| found.is_some_and(|(_, found)| found == *file)),
        };
        if slot.is_some() || !key::is_contained(&file.path) || !is_the_askers()? {
            return Ok(slot.clone());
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
            is_indexed: false,
        };
        let meter = ProgressMeter::new(&|_| ());
        let (input, lock) =
            (Input::new(source, file, &meter), || bench.staging.lock_shared(source.location()));
        let read = |input: Input, folder| {
            bench.log.record(|on_sample| IndexedFile::read(input, context, folder, on_sample))
        };
        let has_room = room
            .is_some_and(|bytes| *bench.has_room_for_mirrors.get_or_init(|| bench.staging.has_room(bytes)));
        let made = if FileKind::of(&file.path, method.selection.format).is_staged() {
            let folder = lock()?;
            self.in_its_turn(|| read(input, Some(&folder)))
        } else if let Some(folder) = has_room.then(lock).and_then(Result::ok) {
            mirroring(input, &folder, |input| read(input, None))
        } else {
            read(input, None)
        };
        Ok(Some(slot.insert(made?).clone()))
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

/// Gathers the parts of some files from their holders.
pub struct Gathering<'a> {
    pub sharing: &'a Sharing,
    pub deal: &'a Deal,
    pub source: &'a dyn Source,
    /// What the whole corpus's mirrors need, if they are worth having.
    pub room_for_mirrors: Option<u64>,
    pub context: &'a (dyn Fn(&File) -> Context<'a> + Sync),
    pub checkpoint: &'a Checkpoint,
    /// Is called with each part as it comes.
    pub on_part: &'a (dyn Fn(&IndexedFile) -> Result<(), CorpusError> + Sync),
}

/// What has become of a file that was asked for.
enum Outcome {
    Indexed(Box<IndexedFile>),
    Declined(File),
    HolderLost(usize, File),
}

impl Gathering<'_> {
    /// Also returns the files that the caller must read itself.
    pub fn run(&self, mut files: Vec<File>) -> Result<(Vec<IndexedFile>, Vec<File>), CorpusError> {
        let (peers, mut lost) = (self.sharing.peers(&Hello::new(None)), BTreeSet::new());
        // Two machines may have other contents under no version.
        let mut declined = Vec::from_iter(files.extract_if(.., |file| file.stamp.version.is_empty()));
        let mut indexed = Vec::new();
        while !files.is_empty() {
            let mut shares = BTreeMap::<_, Vec<_>>::new();
            for file in files.drain(..) {
                match self.deal.holder(&file.path, peers.len(), |sender| !lost.contains(&sender)) {
                    Some(holder) => shares.entry(holder).or_default().push(file),
                    None => declined.push(file),
                }
            }
            let has_failed = OnceLock::new();
            let gather =
                |(holder, share): (usize, _)| self.gather_share(holder, &peers[holder], share, &has_failed);
            for outcome in
                on_threads(peers.len(), shares.into_iter().collect(), gather)?.into_iter().flatten()
            {
                match outcome {
                    Outcome::Indexed(part) => indexed.push(*part),
                    Outcome::Declined(file) => declined.push(file),
                    Outcome::HolderLost(holder, file) => {
                        lost.insert(holder);
                        files.push(file);
                    }
                }
            }
        }
        Ok((indexed, declined))
    }

    /// Stops early once another share `has_failed`.
    fn gather_share(
        &self,
        holder: usize,
        peer: &Arc<Peer>,
        files: Vec<File>,
        has_failed: &OnceLock<()>,
    ) -> Result<Vec<Outcome>, CorpusError> {
        let (selection, mut outcomes) = ((self.context)(&files[0]).selection, Vec::new());
        for (threads, files) in passes(self.source, files, selection) {
            let are_small = |a: &File, b: &File| a.stamp.bytes.max(b.stamp.bytes) <= SMALL_FILE_BYTES;
            let batches = files.chunk_by(are_small).flat_map(|run| run.chunks(SMALL_FILES_A_REQUEST));
            let gather = |batch| match has_failed.get() {
                None => self.gather_batch(holder, peer, batch).inspect_err(|_| _ = has_failed.set(())),
                Some(()) => Ok(Vec::new()),
            };
            outcomes.extend(
                on_threads(threads.min(MOST_LINKS_TO_A_SENDER), batches.collect(), gather)?
                    .into_iter()
                    .flatten(),
            );
        }
        Ok(outcomes)
    }

    fn gather_batch(
        &self,
        holder: usize,
        peer: &Arc<Peer>,
        files: &[File],
    ) -> Result<Vec<Outcome>, CorpusError> {
        let (method, tasks) = self.tasks_for(files);
        let room_for_mirrors = self.room_for_mirrors.map(|bytes| bytes / self.sharing.senders.len() as u64);
        let parts: Option<Result<Parts, _>> = match &self.sharing.own {
            Some((own, server)) if *own == holder => {
                let (bench, parts) = server.parts.make_all(&method, room_for_mirrors, tasks)?;
                let copy = |part: IndexedFile| {
                    self.checkpoint.record(|on_sample| {
                        let mut ranges = part.parts.iter();
                        ranges.try_for_each(|range| {
                            bench.log.read(range)?.into_iter().try_for_each(&mut *on_sample)
                        })?;
                        Ok(part)
                    })
                };
                Some(parts.into_iter().map(|part| part.map(copy).transpose()).collect())
            }
            _ => {
                let request = Request::Index { method: method.into(), room_for_mirrors, tasks };
                peer.call(|link| {
                    link.send(&request)?;
                    files.iter().map(|file| self.receive_part(link, file)).collect()
                })
            }
        };
        let parts: Parts = match parts {
            Some(parts) => parts?,
            None => return Ok(files.iter().map(|file| Outcome::HolderLost(holder, file.clone())).collect()),
        };
        let outcome = |(part, file): (Option<IndexedFile>, &File)| match part {
            Some(part) => (self.on_part)(&part).map(|()| Outcome::Indexed(part.into())),
            None => Ok(Outcome::Declined(file.clone())),
        };
        parts.into_iter().zip(files).map(outcome).collect()
    }

    fn tasks_for(&self, files: &[File]) -> (Method, Vec<Task>) {
        let Context { selection, partitioning, encoding, token_bytes, .. } = (self.context)(&files[0]);
        let (corpus, selection) = (self.source.location().to_string(), selection.clone());
        let task = |file: &File| {
            let Context { listed, conversions, exclusions, .. } = (self.context)(file);
            let (conversion, excluded) =
                (conversions.get(&file.path).cloned(), exclusions.get(&file.path).cloned());
            Task { file: file.clone(), listed: listed.cloned(), conversion, excluded }
        };
        let method = Method { corpus, selection, partitioning: partitioning.clone(), encoding, token_bytes };
        (method, files.iter().map(task).collect())
    }

    /// The outer error is the link's, and the inner one the checkpoint's.
    fn receive_part(
        &self,
        link: &mut Link,
        file: &File,
    ) -> io::Result<Result<Option<IndexedFile>, CorpusError>> {
        let mut samples = self.checkpoint.begin();
        loop {
            match link.receive()? {
                Progress::Working => {}
                Progress::Samples(more) => {
                    if let Err(error) = more.into_iter().try_for_each(|sample| samples.add(sample)) {
                        return Ok(Err(error));
                    }
                }
                Progress::Done(part) if part.file == *file => return Ok(samples.end(*part).map(Some)),
                Progress::Done(_) | Progress::Declined => return Ok(Ok(None)),
            }
        }
    }
}
