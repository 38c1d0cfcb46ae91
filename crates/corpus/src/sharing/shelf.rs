//! The copies that this sender holds of one corpus. One that is wanted and missing is made in the background.

use std::{
    io,
    sync::{Arc, Condvar, Mutex},
    thread,
    time::{Duration, Instant},
};

use reshuffle_plan::SampleId;
use reshuffle_samples::ReadError;
use rustc_hash::FxHashMap;

use super::{
    activity::{Activity, STUCK_AFTER},
    link::{Link, Piece, SILENT_AFTER, Supply},
};
use crate::{
    CorpusError,
    progress::ProgressMeter,
    reader::{FileCorpus, FileSample},
    staging::FILES_AT_ONCE,
};

/// Far more than a sender reads at once.
const MOST_BYTES_AN_ANSWER: u64 = 256 << 20;
/// Readers wait so long for a mirror. The store then serves them until it is whole.
const MIRROR_WITHIN: Duration = Duration::from_secs(5);
const STAGE_AGAIN_AFTER: Duration = Duration::from_secs(1);
const MIRROR_AGAIN_AFTER: Duration = Duration::from_secs(60);

pub struct Shelf {
    pub corpus: Arc<FileCorpus>,
    /// The whole share is being staged by other means.
    staging: Arc<Activity>,
    /// Reading copies for other senders.
    answering: Activity,
    work: Mutex<Work>,
    has_work: Condvar,
}

struct Work {
    /// A piece of each file that waits for its turn.
    queue: Vec<Piece>,
    /// By path.
    files: FxHashMap<Vec<u8>, Making>,
    began_at: Instant,
    progress_at: Instant,
}

enum Making {
    UnderWay,
    Failed { at: Instant, error: ReadError },
}

impl Shelf {
    pub fn start(corpus: Arc<FileCorpus>, staging: Arc<Activity>) -> Arc<Self> {
        let now = Instant::now();
        let work =
            Work { queue: Vec::new(), files: FxHashMap::default(), began_at: now, progress_at: now }.into();
        let shelf = Arc::new(Self {
            corpus,
            staging,
            answering: Activity::default(),
            work,
            has_work: Condvar::new(),
        });
        for shelf in std::iter::repeat_n(shelf.clone(), FILES_AT_ONCE) {
            thread::spawn(move || shelf.make_copies());
        }
        shelf
    }

    pub fn answer(&self, link: &mut Link, pieces: &[Piece]) -> io::Result<()> {
        let total = pieces.iter().map(|piece| piece.bytes).fold(0, u64::saturating_add);
        if total > MOST_BYTES_AN_ANSWER {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let (supplies, bytes) = self.answering.during(|| self.read_pieces(pieces, total as usize));
        link.send_with(&supplies, &bytes)
    }

    /// Whether an answer has waited for the disk for longer than any caller does.
    pub fn hangs(&self) -> bool {
        self.answering.still_for() >= Some(SILENT_AFTER)
    }

    fn read_pieces(&self, pieces: &[Piece], total_bytes: usize) -> (Vec<Supply>, Vec<u8>) {
        let found =
            Vec::from_iter(pieces.iter().map(|piece| self.corpus.find(piece.sample).ok().map(|it| it.1)));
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
            Some(sample) if !self.is_stuck() => self.want(&sample, *piece).unwrap_or(Supply::Absent),
            _ => Supply::Absent,
        };
        let supplies = Vec::from_iter(pieces.iter().zip(found).map(supply));
        bytes.truncate(end);
        (supplies, bytes)
    }

    /// Has the copy made from which this piece could not be read. Fails if that has just been tried in vain.
    pub fn want(&self, sample: &FileSample, piece: Piece) -> Result<Supply, ReadError> {
        let is_staged = sample.is_staged();
        if is_staged && self.staging.is_getting_on() {
            return Ok(Supply::Later);
        }
        // A mirror of one sample would save nothing in this epoch.
        if !is_staged && (sample.is_whole_file() || !self.corpus.is_worth_mirrors()) {
            return Ok(Supply::Absent);
        }
        let mut work = self.work.lock().unwrap();
        match work.files.get(sample.path()) {
            Some(Making::Failed { at, error }) if is_staged && at.elapsed() < STAGE_AGAIN_AFTER => {
                return Err(ReadError::new(error.recovery, &error.message));
            }
            Some(Making::Failed { at, .. }) if !is_staged && at.elapsed() < MIRROR_AGAIN_AFTER => {
                return Ok(Supply::Absent);
            }
            Some(Making::UnderWay) => {}
            _ => {
                if work.is_idle() {
                    (work.began_at, work.progress_at) = (Instant::now(), Instant::now());
                }
                work.files.insert(sample.path().into(), Making::UnderWay);
                work.queue.push(piece);
                self.has_work.notify_one();
            }
        }
        Ok(if is_staged || work.began_at.elapsed() < MIRROR_WITHIN { Supply::Later } else { Supply::Absent })
    }

    /// Deletes the copy that holds this sample, if it has the wrong hash there.
    pub fn check(&self, sample: SampleId) {
        if let Ok((label, found)) = self.corpus.find(sample)
            && !found.is_dropped()
            && found
                .hash_by(|offset, into| found.read_copy(offset, into))
                .is_some_and(|hash| hash != label.hash)
        {
            found.delete_copy();
        }
    }

    fn is_stuck(&self) -> bool {
        let work = self.work.lock().unwrap();
        work.progress_at.elapsed() >= STUCK_AFTER && !work.is_idle() || self.staging.is_stuck()
    }

    fn make_copies(&self) {
        loop {
            let piece = self
                .has_work
                .wait_while(self.work.lock().unwrap(), |it| it.queue.is_empty())
                .unwrap()
                .queue
                .pop();
            let Some((piece, Ok((_, sample)))) = piece.map(|it| (it, self.corpus.find(it.sample))) else {
                continue;
            };
            let outcome = self.make_copy(&sample, piece);
            let files = &mut self.work.lock().unwrap().files;
            match outcome {
                Ok(()) => files.remove(sample.path()),
                Err(error) => {
                    files.insert(sample.path().into(), Making::Failed { at: Instant::now(), error })
                }
            };
        }
    }

    fn make_copy(&self, sample: &FileSample, piece: Piece) -> Result<(), ReadError> {
        // It may have been made since the read failed.
        if sample.read_copy(piece.offset, &mut vec![0; piece.bytes as usize]) {
            return Ok(());
        }
        let note_progress = |_| self.work.lock().unwrap().progress_at = Instant::now();
        sample.make_copy(&ProgressMeter::new(&note_progress))?;
        if !sample.read_copy(piece.offset, &mut vec![0; piece.bytes as usize]) {
            let cause = "its copy in the staging folder cannot be read".into();
            return Err(CorpusError::Unavailable { name: sample.name(), cause }.into());
        }
        Ok(())
    }
}

impl Work {
    fn is_idle(&self) -> bool {
        !self.files.values().any(|it| matches!(it, Making::UnderWay))
    }
}
