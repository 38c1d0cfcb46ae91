//! The `index.json` of MosaicML Streaming, and the checks of a shard against it.

use std::{
    collections::BTreeMap,
    io::{self, Read},
};

use serde::{Deserialize, Serialize};

use super::{error::FormatError, input::Input, named_hash::Hash};

#[derive(Deserialize)]
pub struct MdsIndex {
    pub shards: Vec<ListedShard>,
}

#[derive(Deserialize)]
pub struct ListedShard {
    samples: Option<u64>,
    raw_data: ListedFile,
    zip_data: Option<ListedFile>,
}

impl ListedShard {
    /// Either will do. The compressed one comes first.
    pub fn files(self) -> impl Iterator<Item = ListedFile> {
        let files = self.zip_data.into_iter().chain([self.raw_data]);
        files.map(move |file| ListedFile { samples: self.samples, ..file })
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ListedFile {
    /// Relative to the index's folder.
    pub basename: String,
    pub bytes: Option<u64>,
    /// In hexadecimal, by algorithm.
    #[serde(default)]
    hashes: BTreeMap<String, String>,
    samples: Option<u64>,
}

impl ListedFile {
    pub fn has_a_hash(&self) -> bool {
        self.hashes.keys().any(|name| Hash::new(name).is_some())
    }

    pub fn check(&self, bytes: u64, rows: u32, rest: Hashing<impl Read>) -> Result<(), FormatError> {
        let remedy = "replace it with a whole copy from the same write, or leave it out with --exclude";
        self.problem(bytes, rows.into(), rest)?.map_or(Ok(()), |it| Err(FormatError::refused(it, remedy)))
    }

    /// For a shard that has been divided already. It is read only for a hash, and only if that is `to_be_hashed`.
    pub fn contradiction(
        &self,
        shard: Input,
        rows: u64,
        to_be_hashed: bool,
    ) -> Result<Option<String>, FormatError> {
        match Hashing::new(shard.reader(), to_be_hashed.then_some(self)) {
            all @ Hashing { hash: Some(_), .. } => self.problem(shard.size(), rows, all),
            _ => self.problem(shard.size(), rows, Hashing::new(io::empty(), None)),
        }
    }

    /// Likewise for one that was compressed after it was listed. Only its rows count unless it is `to_be_unpacked`.
    pub fn contradiction_inside(
        &self,
        shard: Input,
        rows: u64,
        to_be_unpacked: bool,
    ) -> Result<Option<String>, FormatError> {
        if !to_be_unpacked {
            return self.problem(self.bytes.unwrap_or_default(), rows, Hashing::new(io::empty(), None));
        }
        let mut contents = Hashing::new(shard.decompressed()?, Some(self));
        self.problem(io::copy(&mut contents, &mut io::sink())?, rows, contents)
    }

    fn problem(
        &self,
        bytes: u64,
        rows: u64,
        mut rest: Hashing<impl Read>,
    ) -> Result<Option<String>, FormatError> {
        io::copy(&mut rest, &mut io::sink())?;
        let hash = rest.hash.map(|(name, hash)| (name, hash.finish()));
        let problem = match (self.samples, self.bytes, hash) {
            (Some(listed), ..) if listed != rows => {
                format!("has {rows} rows, but index.json says {listed}")
            }
            (_, Some(listed), _) if listed != bytes => {
                format!("has {bytes} bytes, but index.json says {listed}")
            }
            (.., Some((name, found))) if !self.hashes[name].eq_ignore_ascii_case(&found) => {
                format!("does not have the {name} that index.json gives")
            }
            _ => return Ok(None),
        };
        Ok(Some(format!("is damaged, or is another dataset's: it {problem}")))
    }
}

/// Takes one of the listed hashes of all that is read through it.
pub struct Hashing<'a, R> {
    reader: R,
    hash: Option<(&'a str, Hash)>,
}

impl<'a, R> Hashing<'a, R> {
    pub fn new(reader: R, listed: Option<&'a ListedFile>) -> Self {
        // xxHash sorts last, and is the fastest.
        let mut names = listed.into_iter().flat_map(|listed| listed.hashes.keys().rev());
        Self { reader, hash: names.find_map(|name| Some((&name[..], Hash::new(name)?))) }
    }
}

impl<R: Read> Read for Hashing<'_, R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let length = self.reader.read(into)?;
        if let Some((_, hash)) = &mut self.hash {
            hash.update(&into[..length]);
        }
        Ok(length)
    }
}
