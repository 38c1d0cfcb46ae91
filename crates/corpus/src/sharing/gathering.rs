//! Asks each file's holder for its part of the manifest, or of a check.

use std::{
    cell::Cell,
    collections::BTreeMap,
    io,
    sync::{Arc, OnceLock},
    thread,
};

use super::{
    activity::STUCK_AFTER,
    deal::{Deal, Stripe},
    link::{Hello, Link, Request},
    parts::Parts,
    peers::{PROBE_EVERY, Peer},
    task::{Method, Part, Progress, Purpose, Task},
    view::Sharing,
};
use crate::{
    CorpusError,
    file_kind::FileKind,
    formats::Context,
    hashing::{Checkpoint, IndexedFile, SMALL_FILE_BYTES, passes},
    parallel::on_threads,
    progress::ProgressMeter,
    source::{File, Patience, Source},
};

const MOST_LINKS_TO_A_SENDER: usize = 32;
/// The limit over all senders of a store. Each link takes a thread here and two there, and containers allow a few thousand.
const MOST_LINKS: usize = 256;
/// With fewer, one large file in each request would leave the holder nothing else to do.
const LEAST_LINKS_TO_A_SENDER: usize = 4;
const SMALL_FILES_A_REQUEST: usize = 64;
/// A holder that was lost so often is not asked again, even if it is back.
const MOST_LOSSES: u32 = 3;

/// Gathers the parts of some files from their holders.
pub struct Gathering<'a> {
    pub sharing: &'a Sharing,
    pub deal: &'a Deal,
    pub source: &'a dyn Source,
    /// What the whole corpus's mirrors need, if they are worth having.
    pub room_for_mirrors: Option<u64>,
    pub context: &'a (dyn Fn(&File) -> Context<'a> + Sync),
    pub purpose: &'a (dyn Fn(&File) -> Purpose + Sync),
    pub patience: Patience,
    /// Takes the samples, which come only for [`Purpose::Index`].
    pub checkpoint: Option<&'a Checkpoint>,
    /// Counts bytes as the holders read them. A holder reads dozens of files at once, so its parts all come late.
    pub meter: &'a ProgressMeter<'a>,
    /// Is called with each part as it comes.
    pub on_part: &'a (dyn Fn(&File, Part) -> Result<(), CorpusError> + Sync),
}

/// Why a file's part has not come.
enum Outcome {
    Declined(File),
    HolderLost(usize, File),
}

impl Gathering<'_> {
    /// Returns the files that the caller must read itself.
    pub fn run(&self, mut files: Vec<File>) -> Result<Vec<File>, CorpusError> {
        let peers = self.sharing.peers(&Hello::new(None));
        let mut losses = vec![0; peers.len()];
        // Two machines may have other contents under no version.
        let mut declined = Vec::from_iter(files.extract_if(.., |file| file.stamp.version.is_empty()));
        while !files.is_empty() {
            let mut shares = BTreeMap::<_, Vec<_>>::new();
            let is_live = Vec::from_iter(
                peers.iter().zip(&losses).map(|(it, &losses)| !it.is_lost() && losses < MOST_LOSSES),
            );
            let mut is_newly_lost = vec![false; peers.len()];
            for file in files.drain(..) {
                match self.deal.holder(&file.path, |sender| is_live[sender]) {
                    Some(holder) => shares.entry(holder).or_default().push(file),
                    None => declined.push(file),
                }
            }
            let has_failed = OnceLock::new();
            let gather = |(holder, share): (usize, _)| self.gather_share(holder, &peers, share, &has_failed);
            for outcome in
                on_threads(peers.len(), shares.into_iter().collect(), gather)?.into_iter().flatten()
            {
                match outcome {
                    Outcome::Declined(file) => declined.push(file),
                    Outcome::HolderLost(holder, file) => {
                        is_newly_lost[holder] = true;
                        files.push(file);
                    }
                }
            }
            losses.iter_mut().zip(is_newly_lost).for_each(|(count, is_lost)| *count += u32::from(is_lost));
            if !files.is_empty() {
                // After an outage of the whole store the others are back by then, and keep their shares.
                thread::sleep(3 * PROBE_EVERY);
            }
        }
        Ok(declined)
    }

    /// Stops early once another share `has_failed`.
    fn gather_share(
        &self,
        holder: usize,
        peers: &[Arc<Peer>],
        files: Vec<File>,
        has_failed: &OnceLock<()>,
    ) -> Result<Vec<Outcome>, CorpusError> {
        let (selection, mut outcomes) = ((self.context)(&files[0]).selection, Vec::new());
        let most_links = match self.source.remote() {
            Some(_) => (MOST_LINKS / self.sharing.senders.len()).max(LEAST_LINKS_TO_A_SENDER),
            None => usize::MAX,
        };
        for (threads, files) in passes(self.source, files, selection) {
            // Fewer links carry more files each, so that the holder reads as many at once.
            let files_at_once = threads.min(MOST_LINKS_TO_A_SENDER);
            let links = files_at_once.min(most_links);
            let is_small = |file: &File| file.stamp.bytes <= SMALL_FILE_BYTES;
            let batches = files.chunk_by(|a, b| is_small(a) == is_small(b)).flat_map(|run| {
                run.chunks(if is_small(&run[0]) {
                    SMALL_FILES_A_REQUEST
                } else {
                    files_at_once.div_ceil(links)
                })
            });
            let gather = |batch| match has_failed.get() {
                None => self.gather_batch(holder, peers, batch).inspect_err(|_| _ = has_failed.set(())),
                Some(()) => Ok(Vec::new()),
            };
            outcomes.extend(on_threads(links, batches.collect(), gather)?.into_iter().flatten());
        }
        Ok(outcomes)
    }

    fn gather_batch(
        &self,
        holder: usize,
        peers: &[Arc<Peer>],
        files: &[File],
    ) -> Result<Vec<Outcome>, CorpusError> {
        let (method, tasks) = self.tasks_for(holder, peers, files);
        let room_for_mirrors = self.room_for_mirrors.map(|bytes| bytes / self.sharing.senders.len() as u64);
        let (all_bytes, counted) = (files.iter().map(|file| file.stamp.bytes).sum(), Cell::new(0));
        let count = |bytes: u64| self.meter.correct(counted.replace(bytes), bytes);
        let on_read = &|bytes: u64| count(bytes.min(all_bytes).max(counted.get()));
        let parts: Option<Result<Parts, _>> = match &self.sharing.own {
            Some((own, server)) if *own == holder => {
                let (bench, parts) = match server.parts.make_here(&method, room_for_mirrors, &tasks, on_read)
                {
                    // A file that cannot be read for its checksums may be no error.
                    Err(_) if matches!(tasks[0].purpose, Purpose::Checksums(_)) => {
                        return Ok(files.iter().cloned().map(Outcome::Declined).collect());
                    }
                    made => made?,
                };
                let copy = |part: Part| match (part, self.checkpoint) {
                    (Part::Indexed(part), Some(checkpoint)) => {
                        let copied = checkpoint.record(|on_sample| {
                            let mut ranges = part.parts.iter();
                            ranges.try_for_each(|range| {
                                bench.log.read(range)?.into_iter().try_for_each(&mut *on_sample)
                            })?;
                            Ok(*part)
                        });
                        copied.map(|it: IndexedFile| Part::Indexed(it.into()))
                    }
                    (part, _) => Ok(part),
                };
                Some(parts.into_iter().map(|part| part.map(copy).transpose()).collect())
            }
            _ => {
                let request = Request::Index { method: method.into(), room_for_mirrors, tasks };
                peers[holder].call(|link| {
                    link.send(&request)?;
                    files.iter().map(|file| self.receive_part(link, file, on_read)).collect()
                })
            }
        };
        let parts = parts.transpose()?;
        // A file that has not come is counted anew when it is read again.
        count(parts.iter().flatten().zip(files).filter(|it| it.0.is_some()).map(|it| it.1.stamp.bytes).sum());
        let Some(parts) = parts else {
            return Ok(files.iter().map(|file| Outcome::HolderLost(holder, file.clone())).collect());
        };
        let outcome = |(part, file): (Option<Part>, &File)| match part {
            Some(part) => (self.on_part)(file, part).err().map(Err),
            None => Some(Ok(Outcome::Declined(file.clone()))),
        };
        parts.into_iter().zip(files).filter_map(outcome).collect()
    }

    fn tasks_for(&self, holder: usize, peers: &[Arc<Peer>], files: &[File]) -> (Method, Vec<Task>) {
        let Context { selection, partitioning, encoding, token_bytes, .. } = (self.context)(&files[0]);
        let (corpus, selection) = (self.source.location().to_string(), selection.clone());
        let task = |file: &File| {
            let Context { listed, conversions, exclusions, max_bad_rows, .. } = (self.context)(file);
            let (conversion, excluded) =
                (conversions.get(&file.path).cloned(), exclusions.get(&file.path).cloned());
            // The limit falls as indexing goes on, and a tar that was read for its checksums must remain the same task.
            let max_bad_rows =
                if FileKind::of(&file.path, selection.format) == FileKind::Tar { 0 } else { max_bad_rows };
            let destination = |Stripe { bytes, .. }: &Stripe| {
                let keeper = self.deal.holder_at(&file.path, bytes.start, |it| !peers[it].is_lost());
                (bytes.clone(), keeper.filter(|&it| it != holder).map(|it| self.sharing.senders[it].clone()))
            };
            let stripes = self.deal.cut(&file.path).into_iter().flatten().map(destination).collect();
            let purpose = (self.purpose)(file);
            Task {
                file: file.clone(),
                listed: listed.cloned(),
                conversion,
                excluded,
                max_bad_rows,
                purpose,
                stripes,
            }
        };
        let (tasks, waits) = (files.iter().map(task).collect(), self.patience == Patience::Waits);
        (
            Method { corpus, selection, partitioning: partitioning.clone(), encoding, token_bytes, waits },
            tasks,
        )
    }

    /// The outer error is the link's, and the inner one the checkpoint's.
    fn receive_part(
        &self,
        link: &mut Link,
        file: &File,
        on_read: &dyn Fn(u64),
    ) -> io::Result<Result<Option<Part>, CorpusError>> {
        let mut samples = self.checkpoint.map(Checkpoint::begin);
        loop {
            match link.receive()? {
                Progress::Working { read_bytes } => on_read(read_bytes),
                Progress::Stuck => {
                    let line = format!(
                        "it has read nothing of the corpus for {} s, cannot keep its share, or has withdrawn",
                        STUCK_AFTER.as_secs()
                    );
                    return Err(io::Error::new(io::ErrorKind::TimedOut, line));
                }
                Progress::Logged { bytes } => {
                    let sealed = link.receive_bounded(bytes)?;
                    let is_accepted = self.checkpoint.is_some_and(|it| it.accepts(&sealed));
                    let samples =
                        samples.as_mut().filter(|_| is_accepted).ok_or(io::ErrorKind::InvalidData)?;
                    if let Err(error) = samples.add_sealed(&sealed) {
                        return Ok(Err(error));
                    }
                }
                Progress::Samples(more) => {
                    let samples = samples.as_mut().ok_or(io::ErrorKind::InvalidData)?;
                    if let Err(error) = more.into_iter().try_for_each(|sample| samples.add(sample)) {
                        return Ok(Err(error));
                    }
                }
                Progress::Done(Part::Indexed(part)) if part.file != *file => return Ok(Ok(None)),
                Progress::Done(part) => {
                    return Ok(match (part, samples) {
                        (Part::Indexed(part), Some(samples)) => {
                            samples.end(*part).map(|it| Some(Part::Indexed(it.into())))
                        }
                        (part, _) => Ok(Some(part)),
                    });
                }
                Progress::Declined => return Ok(Ok(None)),
            }
        }
    }
}
