//! The `index.json` of MosaicML Streaming, and the checks of a shard against it.

use std::{
    collections::BTreeMap,
    hash::Hasher as _,
    io::{self, Read},
};

use aws_lc_rs::digest;
use blake2::{Blake2b512, Blake2s256};
use md5::{Digest, Md5};
use serde::{Deserialize, Serialize};
use sha3::Sha3_224;
use twox_hash::{XxHash3_64, XxHash3_128, XxHash32, XxHash64};

use super::error::FormatError;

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
    bytes: Option<u64>,
    /// In hexadecimal, by algorithm.
    #[serde(default)]
    hashes: BTreeMap<String, String>,
    samples: Option<u64>,
}

impl ListedFile {
    pub fn check(&self, bytes: u64, rows: u32, mut rest: Hashing<impl Read>) -> Result<(), FormatError> {
        io::copy(&mut rest, &mut io::sink())?;
        let hash = rest.hash.map(|(name, hash)| (name, hash.finish()));
        let problem = match (self.samples, self.bytes, hash) {
            (Some(listed), ..) if listed != u64::from(rows) => {
                format!("has {rows} rows, but index.json says {listed}")
            }
            (_, Some(listed), _) if listed != bytes => {
                format!("has {bytes} bytes, but index.json says {listed}")
            }
            (.., Some((name, found))) if !self.hashes[name].eq_ignore_ascii_case(&found) => {
                format!("does not have the {name} that index.json gives")
            }
            _ => return Ok(()),
        };
        let remedy = "replace it with a whole copy from the same write, or leave it out with --exclude";
        Err(FormatError::refused(format!("is damaged, or is another dataset's: it {problem}"), remedy))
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

enum Hash {
    Sha(Box<digest::Context>),
    Sha3_224(Box<Sha3_224>),
    Blake2b(Box<Blake2b512>),
    Blake2s(Box<Blake2s256>),
    Md5(Md5),
    Xxh32(XxHash32),
    Xxh64(XxHash64),
    Xxh3(Box<XxHash3_64>),
    Xxh128(Box<XxHash3_128>),
}

impl Hash {
    /// By Python's name for it.
    fn new(name: &str) -> Option<Self> {
        let sha = |algorithm| Self::Sha(digest::Context::new(algorithm).into());
        Some(match name {
            "sha1" => sha(&digest::SHA1_FOR_LEGACY_USE_ONLY),
            "sha224" => sha(&digest::SHA224),
            "sha256" => sha(&digest::SHA256),
            "sha384" => sha(&digest::SHA384),
            "sha512" => sha(&digest::SHA512),
            "sha3_224" => Self::Sha3_224(Box::default()),
            "sha3_256" => sha(&digest::SHA3_256),
            "sha3_384" => sha(&digest::SHA3_384),
            "sha3_512" => sha(&digest::SHA3_512),
            "blake2b" => Self::Blake2b(Box::default()),
            "blake2s" => Self::Blake2s(Box::default()),
            "md5" => Self::Md5(Md5::new()),
            "xxh32" => Self::Xxh32(XxHash32::default()),
            "xxh64" => Self::Xxh64(XxHash64::default()),
            "xxh3_64" => Self::Xxh3(Box::default()),
            "xxh128" | "xxh3_128" => Self::Xxh128(Box::default()),
            _ => return None,
        })
    }

    fn update(&mut self, bytes: &[u8]) {
        match self {
            Self::Sha(hash) => hash.update(bytes),
            Self::Sha3_224(hash) => hash.update(bytes),
            Self::Blake2b(hash) => hash.update(bytes),
            Self::Blake2s(hash) => hash.update(bytes),
            Self::Md5(hash) => hash.update(bytes),
            Self::Xxh32(hash) => hash.write(bytes),
            Self::Xxh64(hash) => hash.write(bytes),
            Self::Xxh3(hash) => hash.write(bytes),
            Self::Xxh128(hash) => hash.write(bytes),
        }
    }

    fn finish(self) -> String {
        let hex = |bytes: &[u8]| bytes.iter().map(|byte| format!("{byte:02x}")).collect();
        match self {
            Self::Sha(hash) => hex(hash.finish().as_ref()),
            Self::Sha3_224(hash) => hex(&hash.finalize()),
            Self::Blake2b(hash) => hex(&hash.finalize()),
            Self::Blake2s(hash) => hex(&hash.finalize()),
            Self::Md5(hash) => hex(&hash.finalize()),
            Self::Xxh32(hash) => hex(&hash.finish_32().to_be_bytes()),
            Self::Xxh64(hash) => hex(&hash.finish().to_be_bytes()),
            Self::Xxh3(hash) => hex(&hash.finish().to_be_bytes()),
            Self::Xxh128(hash) => hex(&hash.finish_128().to_be_bytes()),
        }
    }
}
