//! The hashes by which other tools vouch for their files.

use std::hash::Hasher as _;

use aws_lc_rs::digest;
use blake2::{Blake2b512, Blake2s256};
use md5::{Digest, Md5};
use sha3::Sha3_224;
use twox_hash::{XxHash3_64, XxHash3_128, XxHash32, XxHash64};

pub enum Hash {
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
    pub fn new(name: &str) -> Option<Self> {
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

    pub fn update(&mut self, bytes: &[u8]) {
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

    pub fn finish(self) -> String {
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
