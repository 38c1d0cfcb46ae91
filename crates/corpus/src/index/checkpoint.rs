//! A log of the files hashed so far, from which an interrupted run resumes.
//!
//! After a magic line and the version, each record is a length and a sealed [`IndexedFile`]. The log is never
//! synced: a lost or torn tail is hashed again.

use std::{
    fs,
    io::{BufReader, Read, Write},
    path::{Path, PathBuf},
};

use reshuffle_folder::{no_follow, refuse_planted};

use super::indexed_file::IndexedFile;
use crate::{
    CorpusError, Selection,
    manifest::{self, beside},
    seal::{seal, unseal},
};

const MAGIC: &[u8; 21] = b"reshuffle checkpoint\n";
const VERSION: u8 = b'6';

pub struct Checkpoint {
    path: PathBuf,
    file: fs::File,
    /// Keys the checksums, so that records made under other settings or by another compressor fail them.
    seed: u64,
}

impl Checkpoint {
    /// Hands over what earlier runs logged, oldest first.
    pub fn open(
        manifest_path: &Path,
        selection: &Selection,
        mut logged: impl FnMut(IndexedFile),
    ) -> Result<Self, CorpusError> {
        let settings = (selection.within_a_file(), manifest::VERSION, reshuffle_compression::compressor());
        let seed = twox_hash::XxHash3_64::oneshot(&seal(&settings, 0));
        let path = beside(manifest_path, ".checkpoint");
        let file =
            refuse_planted(&path).and_then(|()| no_follow().read(true).append(true).create(true).open(&path));
        let file = file.map_err(CorpusError::writing(&path))?;
        let mut reader = BufReader::new(&file);
        match read_version(&mut reader) {
            Some(VERSION) => {}
            Some(found) => return Err(CorpusError::OtherVersion { path, found, ours: VERSION }),
            None => {
                let header = [&MAGIC[..], &[VERSION]].concat();
                file.set_len(0)
                    .and_then(|()| (&file).write_all(&header))
                    .map_err(CorpusError::writing(&path))?;
                return Ok(Self { path, file, seed });
            }
        }
        let mut good_bytes = MAGIC.len() as u64 + 1;
        while let Some((indexed, bytes)) = read_record(&mut reader, seed) {
            logged(indexed);
            good_bytes += bytes;
        }
        file.set_len(good_bytes).map_err(CorpusError::writing(&path))?;
        Ok(Self { path, file, seed })
    }

    /// One write in append mode, so threads need no lock.
    pub fn record(&self, indexed: &IndexedFile) -> Result<(), CorpusError> {
        let sealed = seal(indexed, self.seed);
        let record = [&(sealed.len() as u64).to_le_bytes()[..], &sealed].concat();
        (&self.file).write_all(&record).map_err(CorpusError::writing(&self.path))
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

fn read_record(reader: &mut impl Read, seed: u64) -> Option<(IndexedFile, u64)> {
    let (mut length, mut sealed) = ([0; 8], Vec::new());
    reader.read_exact(&mut length).ok()?;
    let length = u64::from_le_bytes(length);
    reader.take(length).read_to_end(&mut sealed).ok().filter(|&read| read as u64 == length)?;
    Some((unseal(&sealed, seed)?, 8 + length))
}
