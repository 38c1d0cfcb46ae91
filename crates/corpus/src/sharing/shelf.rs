//! The copies that this sender holds of one corpus. One that is wanted and missing is made in the background.

use std::{
    io,
    ops::Range,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use reshuffle_plan::SampleId;
use reshuffle_samples::{Demand, ReadError};
use rustc_hash::FxHashMap;

use super::{
    activity::{Activity, STUCK_AFTER},
    link::{Link, Piece, SILENT_AFTER, Supply},
    single_reads::SingleReads,
};
use crate::{
    CorpusError,
    progress::ProgressMeter,
    reader::{FileCorpus, FileSample, copy_key},
    source::File,
    staging::FILES_AT_ONCE,
};

/// Far more than a sender reads at once.
const MOST_BYTES_AN_ANSWER: u64 = 256 << 20;
const STAGE_AGAIN_AFTER: Duration = Duration::from_secs(1);
const MIRROR_AGAIN_AFTER: Duration = Duration::from_secs(60);
/// Files that have been begun share the port with the first reads of an early start.
const FILES_AHEAD_AT_ONCE: usize = 2;

pub struct Shelf {
    pub corpus: Arc<FileCorpus>,
    /// The whole share is being staged by other means.
    staging: Arc<Activity>,
    /// Reading copies for other senders.
    answering: Activity,
    work: Mutex<Work>,
    single_reads: Mutex<SingleReads>,
}

struct Work {
    /// A piece of each file that waits for its turn.
    queue: Vec<Piece>,
    /// The files or stripes to mirror while no read waits for any, last first.
    ahead: Vec<(File, Range<u64>)>,
    demand: Demand,
    /// By [`copy_key`].
    files: FxHashMap<Vec<u8>, Making>,
    /// How many threads make copies.
    threads: usize,
    progress_at: Instant,
    /// When a mirror last found no room, and its size.
    no_room_for: Option<(Instant, u64)>,
}

enum Making {
    UnderWay,
    Failed { at: Instant, error: ReadError },
}

enum Turn {
    /// A read waits for this piece.
    Wanted(Piece),
    Ahead(File, Range<u64>),
}

/// Whether a read that finds no mirror should have one made.
pub fn calls_for_mirrors(demand: Demand) -> bool {
    matches!(demand, Demand::Most | Demand::MostAtOnce)
}

impl Shelf {
    pub fn new(corpus: Arc<FileCorpus>, staging: Arc<Activity>) -> Arc<Self> {
        let ((queue, ahead, files, answering), progress_at) = (Default::default(), Instant::now());
        let work =
            Work { queue, ahead, demand: Demand::Few, files, threads: 0, progress_at, no_room_for: None };
        Arc::new(Self { corpus, staging, answering, work: work.into(), single_reads: Mutex::default() })
    }

    pub fn demand(&self) -> Demand {
        self.work.lock().unwrap().demand
    }

    /// Mirrors the files `ahead`, in order, until the next call. Those that have been begun are then finished.
    pub fn expect(self: &Arc<Self>, demand: Demand, mut ahead: Vec<(File, Range<u64>)>) {
        ahead.reverse();
        self.single_reads.lock().unwrap().begin_a_goal(demand == Demand::Few);
        let (mut work, files) = (self.work.lock().unwrap(), ahead.len());
        (work.demand, work.ahead) = (demand, ahead);
        (0..files.min(FILES_AHEAD_AT_ONCE)).for_each(|_| self.add_a_thread(&mut work));
    }

    /// Whether the copy with this key is being made, and gets on.
    pub fn is_coming(&self, key: &[u8]) -> bool {
        let work = self.work.lock().unwrap();
        matches!(work.files.get(key), Some(Making::UnderWay)) && work.progress_at.elapsed() < STUCK_AFTER
    }

    fn add_a_thread(self: &Arc<Self>, work: &mut Work) {
        if work.is_idle() {
            work.progress_at = Instant::now();
        }
        if work.threads < FILES_AT_ONCE {
            work.threads += 1;
            let shelf = self.clone();
            reshuffle_threads::spawn(move || shelf.make_copies());
        }
    }

    pub fn answer(self: &Arc<Self>, link: &mut Link, pieces: &[Piece], demand: Demand) -> io::Result<()> {
        let total = pieces.iter().map(|piece| piece.bytes).fold(0, u64::saturating_add);
        if total > MOST_BYTES_AN_ANSWER {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let (supplies, bytes) = self.answering.during(|| self.read_pieces(pieces, total as usize, demand));
        link.send_with(&supplies, &bytes)
    }

    /// Whether an answer has waited for the disk for longer than any caller does.
    pub fn hangs(&self) -> bool {
        self.answering.still_for() >= Some(SILENT_AFTER)
    }

    fn read_pieces(
        self: &Arc<Self>,
        pieces: &[Piece],
        total_bytes: usize,
        demand: Demand,
    ) -> (Vec<Supply>, Vec<u8>) {
        let found = Vec::from_iter(
            pieces.iter().map(|piece| self.corpus.find_at(piece.sample, piece.offset).ok().map(|it| it.1)),
        );
        for (piece, sample) in pieces.iter().zip(&found) {
            sample
                .iter()
                .for_each(|it| it.prefetch_copy(piece.offset..piece.offset.saturating_add(piece.bytes)));
        }
        let (mut bytes, mut end) = (vec![0; total_bytes], 0);
        let supply = |(piece, sample): (&Piece, Option<FileSample>)| match sample {
            Some(sample) if sample.read_copy(piece.offset, &mut bytes[end..][..piece.bytes as usize]) => {
                end += piece.bytes as usize;
                Supply::Held
            }
            Some(sample) if !self.is_stuck() => self.want(&sample, *piece, demand).unwrap_or(Supply::Absent),
            _ => Supply::Absent,
        };
        let supplies = Vec::from_iter(pieces.iter().zip(found).map(supply));
        bytes.truncate(end);
        (supplies, bytes)
    }

    /// Has the copy made from which this piece could not be read. Fails if that has just been tried in vain.
    pub fn want(
        self: &Arc<Self>,
        sample: &FileSample,
        piece: Piece,
        demand: Demand,
    ) -> Result<Supply, ReadError> {
        let is_staged = sample.is_staged();
        if is_staged && self.staging.is_getting_on() {
            return Ok(Supply::Later);
        }
        // A mirror of one sample would save nothing in this epoch.
        let is_too_few = !calls_for_mirrors(demand) && !self.corpus.is_for_validation(piece.sample);
        let is_paid_for = || {
            let Range { start, end } = sample.copied_bytes();
            self.single_reads.lock().unwrap().count(&sample.copy_key(), end - start, piece)
        };
        if !is_staged
            && (sample.is_whole_file() || !self.corpus.is_worth_mirrors() || is_too_few && !is_paid_for())
        {
            return Ok(Supply::Absent);
        }
        let mut work = self.work.lock().unwrap();
        match work.files.get(&*sample.copy_key()) {
            Some(Making::Failed { at, error }) if is_staged && at.elapsed() < STAGE_AGAIN_AFTER => {
                return Err(ReadError::new(error.recovery, &error.message));
            }
            Some(Making::Failed { at, .. }) if !is_staged && at.elapsed() < MIRROR_AGAIN_AFTER => {
                return Ok(Supply::Absent);
            }
            Some(Making::UnderWay) => {}
            _ if !is_staged && work.has_no_room_for(&sample.copied_bytes()) => return Ok(Supply::Absent),
            _ => {
                work.files.insert(sample.copy_key().into(), Making::UnderWay);
                work.queue.push(piece);
                self.add_a_thread(&mut work);
            }
        }
        // Once no byte has come for long, readers ask the store themselves, and so learn what is wrong with it.
        let is_coming = is_staged || !is_too_few && work.progress_at.elapsed() < STUCK_AFTER;
        Ok(if is_coming { Supply::Later } else { Supply::Absent })
    }

    /// Deletes the copy that holds this sample, if it has the wrong hash there. Returns whether it had.
    pub fn check(&self, sample: SampleId) -> bool {
        let Ok((label, found)) = self.corpus.find(sample) else { return false };
        if found.part_in_the_copy().end < label.size && !found.is_dropped() {
            // No stripe has all of it, so no hash shows which is at fault.
            self.parts_of(Piece { sample, offset: 0, bytes: label.size })
                .for_each(|(_, it)| it.delete_copy());
            return false;
        }
        let is_damaged = !found.is_dropped()
            && found.hash_by(|offset, into| found.read_copy(offset, into)).is_some_and(|it| it != label.hash);
        if is_damaged {
            found.delete_copy();
        }
        is_damaged
    }

    /// Cuts the piece where stripes end.
    pub fn parts_of(
        &self,
        Piece { sample, mut offset, bytes }: Piece,
    ) -> impl Iterator<Item = (Piece, FileSample<'_>)> {
        let end = offset + bytes;
        std::iter::from_fn(move || {
            let found = (offset < end).then(|| self.corpus.find_at(sample, offset).ok())??.1;
            let bytes = found.part_in_the_copy().end.min(end).checked_sub(offset).filter(|&it| it > 0)?;
            offset += bytes;
            Some((Piece { sample, offset: offset - bytes, bytes }, found))
        })
    }

    fn is_stuck(&self) -> bool {
        let work = self.work.lock().unwrap();
        work.progress_at.elapsed() >= STUCK_AFTER && !work.is_idle() || self.staging.is_stuck()
    }

    /// Returns once no file waits for its turn.
    fn make_copies(&self) {
        let note_progress = |_| self.work.lock().unwrap().progress_at = Instant::now();
        let next = || self.work.lock().unwrap().next_turn();
        while let Some(turn) = next() {
            let meter = &ProgressMeter::new(&note_progress);
            let (key, bytes, outcome) = match turn {
                Turn::Wanted(piece) => {
                    let Ok((_, sample)) = self.corpus.find_at(piece.sample, piece.offset) else { continue };
                    (sample.copy_key().to_vec(), sample.copied_bytes(), self.make_copy(&sample, piece, meter))
                }
                Turn::Ahead(file, bytes) => {
                    let outcome = self.corpus.mirror_if_missing(&file, bytes.clone(), meter);
                    (copy_key(&file.path, bytes.start).to_vec(), bytes, outcome)
                }
            };
            let (mut work, at) = (self.work.lock().unwrap(), Instant::now());
            if matches!(outcome, Err(CorpusError::NoRoomToStage { .. })) {
                work.no_room_for = Some((at, bytes.end - bytes.start));
            }
            match outcome {
                Ok(()) => work.files.remove(&key),
                Err(error) => work.files.insert(key, Making::Failed { at, error: error.into() }),
            };
        }
    }

    fn make_copy(&self, sample: &FileSample, piece: Piece, meter: &ProgressMeter) -> Result<(), CorpusError> {
        // It may have been made since the read failed.
        if sample.read_copy(piece.offset, &mut vec![0; piece.bytes as usize]) {
            return Ok(());
        }
        sample.make_copy(meter)?;
        if !sample.read_copy(piece.offset, &mut vec![0; piece.bytes as usize]) {
            let cause = "its copy in the staging folder cannot be read".into();
            return Err(CorpusError::Unavailable { name: sample.name(), cause });
        }
        Ok(())
    }
}

impl Work {
    /// A thread that gets none is counted as ended.
    fn next_turn(&mut self) -> Option<Turn> {
        if let Some(piece) = self.queue.pop() {
            return Some(Turn::Wanted(piece));
        }
        while let Some((file, bytes)) = self.ahead.pop() {
            let key = copy_key(&file.path, bytes.start).to_vec();
            if !self.files.contains_key(&key) && !self.has_no_room_for(&bytes) {
                self.files.insert(key, Making::UnderWay);
                return Some(Turn::Ahead(file, bytes));
            }
        }
        self.threads -= 1;
        None
    }

    fn is_idle(&self) -> bool {
        self.threads == 0
    }

    fn has_no_room_for(&self, range: &Range<u64>) -> bool {
        let bytes = range.end - range.start;
        self.no_room_for.is_some_and(|(at, refused)| bytes >= refused && at.elapsed() < MIRROR_AGAIN_AFTER)
    }
}
