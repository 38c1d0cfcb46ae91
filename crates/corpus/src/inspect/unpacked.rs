//! Files of many samples, each unpacked only as far as the samples that were asked for.
//!
//! A format reads its file from start to end, so it runs on a thread of its own, which waits until more is wanted.
//! The samples go into a temporary file with no name, from which later lookups read them.
//! A Parquet file is begun at the row group of the row that is wanted, so it may be unpacked in several stretches.

use std::{
    env, fs, mem,
    ops::Range,
    os::unix::fs::FileExt,
    sync::{
        Arc, OnceLock,
        mpsc::{Receiver, SyncSender, sync_channel},
    },
};

use reshuffle_compression::MAX_SAMPLE_BYTES;
use rustc_hash::FxHashMap;

use crate::{
    CorpusError,
    file_kind::FileKind,
    formats::{Excluded, FormatError, Input, Sink},
    key::SampleName,
    source::File,
};

/// Beyond any of these, the files that were used longest ago are given up. A waiting thread may hold a row group.
const MOST_FILES: usize = 256;
const MOST_BYTES: u64 = 2 << 30;
const MOST_WAITING_THREADS: usize = 4;
/// A thread hands over its samples once it has so many bytes.
const BATCH_BYTES: u64 = 256 << 10;
/// About what is kept in memory for each sample.
const BYTES_A_SAMPLE: u64 = 128;

/// Writes all the samples of a file to the spool.
pub type Divide = Arc<dyn Fn(&File, &mut Spool) -> Result<(), CorpusError> + Send + Sync>;

/// Keys, each with its sample's offset and size in the temporary file.
type Batch = Vec<(Arc<[u8]>, (u64, usize))>;

pub struct UnpackedFiles {
    divide: Divide,
    /// The one that was used last comes last.
    files: Vec<Unpacked>,
}

struct Unpacked {
    path: Vec<u8>,
    start: Arc<Start>,
    samples: Arc<fs::File>,
    keys: Vec<Arc<[u8]>>,
    places: FxHashMap<Arc<[u8]>, (u64, usize)>,
    bytes: u64,
    rest: Rest,
}

/// Where in its file a stretch of samples begins.
struct Start {
    /// The row that was wanted first.
    row: u64,
    /// The first row of each row group. Only Parquet sets it, and does so before its first sample.
    first_rows: OnceLock<Vec<u64>>,
}

impl Start {
    /// The first row of the group that has this row. Other formats are one group.
    fn group_of(&self, row: u64) -> u64 {
        let first_rows = self.first_rows.get().map_or(&[][..], Vec::as_slice);
        first_rows[..first_rows.partition_point(|&first| first <= row)].last().copied().unwrap_or(0)
    }
}

/// The number of the row that has this key, if it is spelled as a row of this file is.
pub fn row_in(file: &File, key: &[u8]) -> Option<u64> {
    match SampleName::from_key_suffix(key.strip_prefix(&file.path[..])?)? {
        name @ SampleName::Row(number) if name.key(&file.path) == key => Some(number),
        _ => None,
    }
}

/// What follows the samples that have been unpacked.
enum Rest {
    /// The thread's batches. An empty one is the last.
    Coming(Receiver<Result<Batch, CorpusError>>),
    /// The thread was ended to save memory.
    GivenUp,
    Nothing,
}

impl UnpackedFiles {
    pub fn new(divide: Divide) -> Self {
        Self { divide, files: Vec::new() }
    }

    /// Up to `most` keys in the file's order, after the first `skipped`. The result is empty only at the file's end.
    pub fn keys(&mut self, file: &File, skipped: usize, most: usize) -> Result<Vec<Vec<u8>>, CorpusError> {
        let unpacked = self.until(file, 0, |it| it.keys.len() > skipped)?;
        Ok(unpacked.keys.iter().skip(skipped).take(most).map(|key| key.to_vec()).collect())
    }

    pub fn contains(&mut self, file: &File, key: &[u8]) -> Result<bool, CorpusError> {
        Ok(self.until_key(file, key)?.places.contains_key(key))
    }

    pub fn read(&mut self, file: &File, key: &[u8]) -> Result<Option<Vec<u8>>, CorpusError> {
        let unpacked = self.until_key(file, key)?;
        let Some(&(offset, size)) = unpacked.places.get(key) else { return Ok(None) };
        let mut bytes = vec![0; size];
        let read = unpacked.samples.read_exact_at(&mut bytes, offset);
        read.map(|()| Some(bytes)).map_err(|cause| CorpusError::reading(&env::temp_dir(), cause))
    }

    pub fn forget(&mut self, path: &[u8]) {
        self.files.retain(|it| it.path != path);
    }

    fn until_key(&mut self, file: &File, key: &[u8]) -> Result<&Unpacked, CorpusError> {
        self.until(file, row_in(file, key).unwrap_or(0), |it| it.places.contains_key(key))
    }

    /// Unpacks the file, from no later than `row`, until it `has_enough` or ends. After an error, the next call starts
    /// it afresh.
    fn until(
        &mut self,
        file: &File,
        row: u64,
        has_enough: impl Fn(&Unpacked) -> bool,
    ) -> Result<&Unpacked, CorpusError> {
        let known = self.files.iter().rposition(|it| it.path == file.path && it.leads_to(row));
        let known = known.map(|at| self.files.remove(at));
        let (mut unpacked, mut is_repeat) = (known.map_or_else(|| self.start(file, row), Ok)?, false);
        // A second pass goes to the end of the row group, so that lookups in any order need no third.
        while is_repeat && unpacked.start.group_of(unpacked.rows().end) <= row || !has_enough(&unpacked) {
            match &unpacked.rest {
                Rest::Coming(batches) => {
                    let batch = batches.recv().expect("the thread ends with an empty batch or an error")?;
                    unpacked.add(batch);
                }
                Rest::GivenUp => (unpacked, is_repeat) = (self.start(file, row)?, true),
                Rest::Nothing => break,
            }
        }
        self.make_room_for(&unpacked);
        self.files.push(unpacked);
        Ok(&self.files[self.files.len() - 1])
    }

    fn start(&self, file: &File, row: u64) -> Result<Unpacked, CorpusError> {
        let samples = Arc::new(tempfile::tempfile().map_err(CorpusError::writing(&env::temp_dir()))?);
        let (sender, batches) = sync_channel(0);
        let start = Arc::new(Start { row, first_rows: OnceLock::new() });
        let mut spool = Spool {
            start: start.clone(),
            file: samples.clone(),
            sender,
            written: 0,
            buffer: Vec::new(),
            batch: Vec::new(),
        };
        let (divide, own) = (self.divide.clone(), file.clone());
        reshuffle_threads::spawn(move || {
            let outcome = divide(&own, &mut spool);
            // The samples before a flaw in the file can still be read.
            let outcome = spool.flush().and(outcome);
            _ = spool.sender.send(outcome.map(|()| Batch::new()));
        });
        let (keys, places) = Default::default();
        Ok(Unpacked {
            path: file.path.clone(),
            start,
            samples,
            keys,
            places,
            bytes: 0,
            rest: Rest::Coming(batches),
        })
    }

    fn make_room_for(&mut self, latest: &Unpacked) {
        let waiting = self.files.iter_mut().rev().filter(|it| matches!(it.rest, Rest::Coming(_)));
        waiting.skip(MOST_WAITING_THREADS - 1).for_each(|it| it.rest = Rest::GivenUp);
        let mut bytes = latest.bytes;
        let fitting = self.files.iter().rev().take(MOST_FILES - 1).take_while(|it| {
            bytes += it.bytes;
            bytes <= MOST_BYTES
        });
        let surplus = self.files.len() - fitting.count();
        self.files.drain(..surplus);
    }
}

impl Unpacked {
    /// The rows that have been unpacked.
    fn rows(&self) -> Range<u64> {
        let first = self.start.group_of(self.start.row);
        first..first + self.keys.len() as u64
    }

    /// Whether this stretch has the row, or would come to it without reading another row group first.
    fn leads_to(&self, row: u64) -> bool {
        self.rows().start <= row && self.start.group_of(row) <= self.rows().end
    }

    fn add(&mut self, batch: Batch) {
        if batch.is_empty() {
            self.rest = Rest::Nothing;
        }
        for (key, place) in batch {
            self.bytes += place.1 as u64 + BYTES_A_SAMPLE;
            self.keys.push(key.clone());
            self.places.insert(key, place);
        }
    }
}

/// The writing end of one file's temporary file.
pub struct Spool {
    start: Arc<Start>,
    file: Arc<fs::File>,
    sender: SyncSender<Result<Batch, CorpusError>>,
    written: u64,
    /// The bytes after those that are written.
    buffer: Vec<u8>,
    batch: Batch,
}

impl Spool {
    pub fn for_input<'a>(&'a mut self, input: Input<'a>) -> SpoolSink<'a> {
        SpoolSink { spool: self, input, excluded: None, start: 0, samples: 0 }
    }

    fn end(&self) -> u64 {
        self.written + self.buffer.len() as u64
    }

    /// Waits until the batch is wanted. Fails if it never will be, which ends the format's reading.
    fn flush(&mut self) -> Result<(), CorpusError> {
        let folder = env::temp_dir();
        self.file.write_all_at(&self.buffer, self.written).map_err(CorpusError::writing(&folder))?;
        self.written = self.end();
        self.buffer.clear();
        if !self.batch.is_empty() && self.sender.send(Ok(mem::take(&mut self.batch))).is_err() {
            return Err(CorpusError::writing(&folder)(std::io::ErrorKind::BrokenPipe.into()));
        }
        Ok(())
    }
}

pub struct SpoolSink<'a> {
    spool: &'a mut Spool,
    input: Input<'a>,
    excluded: Option<&'a Excluded>,
    /// The offset of the current sample.
    start: u64,
    samples: u64,
}

impl<'a> SpoolSink<'a> {
    pub fn without(self, excluded: Option<&'a Excluded>) -> Self {
        Self { excluded, ..self }
    }
}

impl Sink for SpoolSink<'_> {
    fn row_groups_to_skip(&mut self, first_rows: &[u64]) -> usize {
        let start = &self.spool.start;
        _ = start.first_rows.set(first_rows.into());
        first_rows.partition_point(|&first| first <= start.row).saturating_sub(1)
    }

    fn write(&mut self, bytes: &[u8]) -> Result<(), FormatError> {
        let is_too_large = self.spool.end() - self.start + bytes.len() as u64 > MAX_SAMPLE_BYTES as u64;
        if is_too_large && FileKind::by_name(&self.input.file.path).is_staged() {
            return Err(FormatError::sample_too_large());
        }
        self.spool.buffer.extend_from_slice(bytes);
        Ok(())
    }

    fn end_sample(&mut self, name: SampleName, _: u64) -> Result<(), FormatError> {
        let start = mem::replace(&mut self.start, self.spool.end());
        self.samples += 1;
        self.input.check_expansion(self.start + self.samples * BYTES_A_SAMPLE)?;
        if !self.excluded.is_some_and(|it| it.has(&name)) {
            let key = name.key(&self.input.file.path).into();
            self.spool.batch.push((key, (start, (self.start - start) as usize)));
        }
        if self.spool.buffer.len() as u64 + self.spool.batch.len() as u64 * BYTES_A_SAMPLE >= BATCH_BYTES {
            self.spool.flush()?;
        }
        Ok(())
    }
}
