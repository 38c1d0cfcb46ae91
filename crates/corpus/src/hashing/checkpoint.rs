//! A log of the samples hashed so far. It keeps them out of memory, and an interrupted run resumes from it.
//!
//! After a magic line and the version, each record is a length and a sealed [`Record`]. The log is never
//! synced: a lost or torn tail is hashed again.

use std::{
    fs,
    io::{self, BufReader, Read, Write},
    mem,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Mutex,
};

use reshuffle_folder::{create_parents, open_or_create};

use super::indexed_file::IndexedFile;
use crate::{
    CorpusError, Selection,
    formats::{Extent, OnSample},
    manifest::{self, beside},
    parallel::unique_number,
    seal::{is_sealed, seal, unseal},
    staging::{NeededFile, needed_write},
};

const MAGIC: &[u8; 21] = b"reshuffle checkpoint\n";
const VERSION: u8 = b'6';
/// Raise it when a record gains a field. Earlier records then fail their checksums, and their files are read again.
const RECORD_LAYOUT: u8 = 2;

const LENGTH_BYTES: u64 = 8;
const PART_SAMPLES: usize = 4096;

/// One part of a file's samples. The last comes with the file, which then lists the parts before it.
type Record = (Vec<Extent>, Option<IndexedFile>);

pub struct Checkpoint {
    path: PathBuf,
    file: fs::File,
    end: Mutex<u64>,
    /// Keys the checksums, so that records made under other settings or by another compressor fail them.
    seed: u64,
}

/// The samples of one file, as they are logged.
pub struct Recording<'a> {
    log: &'a Checkpoint,
    /// The samples since the last part.
    samples: Vec<Extent>,
    parts: Vec<Range<u64>>,
}

impl Recording<'_> {
    pub fn add(&mut self, sample: Extent) -> Result<(), CorpusError> {
        self.samples.push(sample);
        if self.samples.len() == PART_SAMPLES {
            self.parts.push(self.log.append(&mem::take(&mut self.samples), None)?);
        }
        Ok(())
    }

    /// Adds a part as [`Checkpoint::read_sealed`] gave it from another log. This one must have [accepted](Checkpoint::accepts) it.
    pub fn add_sealed(&mut self, sealed: &[u8]) -> Result<(), CorpusError> {
        self.log.append_sealed(sealed).map(|part| self.parts.push(part))
    }

    pub fn end(self, mut indexed: IndexedFile) -> Result<IndexedFile, CorpusError> {
        indexed.parts = self.parts;
        let last = self.log.append(&self.samples, Some(&indexed))?;
        indexed.parts.push(last);
        Ok(indexed)
    }
}

impl Checkpoint {
    /// Hands over what earlier runs logged, oldest first.
    pub fn open(
        manifest_path: &Path,
        selection: &Selection,
        mut logged: impl FnMut(IndexedFile),
    ) -> Result<Self, CorpusError> {
        let settings = (selection.within_a_file(), manifest::VERSION, reshuffle_compression::compressor());
        let seed = twox_hash::XxHash3_64::oneshot(&seal(&(settings, RECORD_LAYOUT), 0));
        let path = beside(manifest_path, ".checkpoint");
        let file = needed_write(&path, || open_or_create(&path, fs::File::options().read(true).append(true)));
        let file = file.map_err(CorpusError::writing(&path))?;
        let mut reader = BufReader::new(&file);
        match read_version(&mut reader) {
            Some(VERSION) => {}
            Some(found) => return Err(CorpusError::OtherVersion { path, found, ours: VERSION }),
            None => {
                let header = [&MAGIC[..], &[VERSION]].concat();
                file.set_len(0)
                    .and_then(|()| NeededFile(&file, &path).write_all(&header))
                    .map_err(CorpusError::writing(&path))?;
                return Ok(Self { path, file, end: Mutex::new(header.len() as u64), seed });
            }
        }
        let mut good_bytes = MAGIC.len() as u64 + 1;
        while let Some(((_, last), bytes)) = read_record(&mut reader, seed) {
            let part = good_bytes + LENGTH_BYTES..good_bytes + bytes;
            good_bytes = part.end;
            if let Some(mut indexed) = last {
                indexed.parts.push(part);
                logged(indexed);
            }
        }
        file.set_len(good_bytes).map_err(CorpusError::writing(&path))?;
        Ok(Self { path, file, end: good_bytes.into(), seed })
    }

    /// Logs the samples that `read` finds, and then the file that it returns.
    pub fn record(
        &self,
        read: impl FnOnce(OnSample) -> Result<IndexedFile, CorpusError>,
    ) -> Result<IndexedFile, CorpusError> {
        let mut recording = self.begin();
        let indexed = read(&mut |sample| recording.add(sample))?;
        recording.end(indexed)
    }

    /// The samples of a recording that is not ended count for nothing.
    pub fn begin(&self) -> Recording<'_> {
        Recording { log: self, samples: Vec::new(), parts: Vec::with_capacity(1) }
    }

    /// One that only this process sees, on the disk of that manifest.
    pub fn nameless(manifest_path: &Path, selection: &Selection) -> Result<Self, CorpusError> {
        create_parents(manifest_path).map_err(CorpusError::writing(manifest_path))?;
        let log = Self::open(&beside(manifest_path, &format!(".{:016x}", unique_number())), selection, drop)?;
        _ = fs::remove_file(&log.path);
        Ok(log)
    }

    fn append(&self, samples: &[Extent], file: Option<&IndexedFile>) -> Result<Range<u64>, CorpusError> {
        self.append_sealed(&seal(&(samples, file), self.seed))
    }

    fn append_sealed(&self, sealed: &[u8]) -> Result<Range<u64>, CorpusError> {
        let record = [&(sealed.len() as u64).to_le_bytes()[..], sealed].concat();
        let mut end = self.end.lock().unwrap();
        NeededFile(&self.file, &self.path).write_all(&record).map_err(CorpusError::writing(&self.path))?;
        *end += record.len() as u64;
        Ok(*end - sealed.len() as u64..*end)
    }

    /// The samples in one of a logged file's parts.
    pub fn read(&self, part: &Range<u64>) -> Result<Vec<Extent>, CorpusError> {
        self.read_with(part, |sealed| Some(unseal::<Record>(&sealed, self.seed)?.0))
    }

    /// A part as it lies in the log. A file's last part is of no use in another log, since it lists places in this one.
    pub fn read_sealed(&self, part: &Range<u64>) -> Result<Vec<u8>, CorpusError> {
        self.read_with(part, |sealed| self.accepts(&sealed).then_some(sealed))
    }

    /// Whether a part is intact, and was made under the same settings.
    pub fn accepts(&self, sealed: &[u8]) -> bool {
        is_sealed(sealed, self.seed)
    }

    fn read_with<T>(
        &self,
        part: &Range<u64>,
        check: impl FnOnce(Vec<u8>) -> Option<T>,
    ) -> Result<T, CorpusError> {
        let mut sealed = vec![0; (part.end - part.start) as usize];
        let checked = self.file.read_exact_at(&mut sealed, part.start).and_then(|()| {
            check(sealed).ok_or_else(|| io::Error::other("it has changed since it was written"))
        });
        checked.map_err(|cause| CorpusError::reading(&self.path, cause))
    }

    pub fn bytes(&self) -> u64 {
        *self.end.lock().unwrap()
    }

    pub fn remove(self) {
        // A log left behind is harmless: a record is only used while its file's stamp still matches.
        let _ = fs::remove_file(self.path);
    }
}

/// Returns nothing if the log is empty, or its start is torn.
fn read_version(reader: &mut impl Read) -> Option<u8> {
    let mut header = [0; MAGIC.len() + 1];
    reader.read_exact(&mut header).ok()?;
    header.strip_prefix(MAGIC).map(|version| version[0])
}

fn read_record(reader: &mut impl Read, seed: u64) -> Option<(Record, u64)> {
    let (mut length, mut sealed) = ([0; 8], Vec::new());
    reader.read_exact(&mut length).ok()?;
    let length = u64::from_le_bytes(length);
    reader.take(length).read_to_end(&mut sealed).ok().filter(|&read| read as u64 == length)?;
    Some((unseal(&sealed, seed)?, LENGTH_BYTES + length))
}
