//! The manifest's bytes.
//!
//! ```text
//! MAGIC | one slot a sample, in id order | entries too long for a slot | summary | its length, u64
//! ```
//!
//! Slots have one width, so a label costs one read and no table. Every part is *sealed*: a checksum, then
//! postcard. A slot's checksum is keyed by its manifest and id, so a misplaced slot fails like a damaged one.

use reshuffle_plan::{Label, SampleId, SizeProfile};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use twox_hash::XxHash3_64;

use crate::{
    Selection, Synthetic, key,
    source::{File, Stamp},
};

/// The last byte is the format's version, as a digit.
pub const MAGIC: &[u8; 20] = b"reshuffle manifest\n2";
/// Of the manifest and of the checkpoint, which holds the same entries.
pub const VERSION: u8 = MAGIC[MAGIC.len() - 1];
pub const MAX_SUMMARY_BYTES: u64 = 64 << 20;
pub const MAX_ENTRY_BYTES: usize = 2 * Label::MAX_KEY_BYTES;
/// Room for a sealed [`Slot::Spilled`].
pub const MIN_SLOT_BYTES: usize = 32;
const CHECKSUM_BYTES: usize = 8;

#[derive(Serialize, Deserialize)]
pub struct Summary {
    pub digest: [u8; 32],
    pub sizes: SizeProfile,
    pub slot_bytes: usize,
    /// Differs between manifests, and keys their slots' checksums.
    pub salt: u64,
    pub origin: Origin,
}

/// What the manifest was made from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Origin {
    Synthetic(Synthetic),
    Files {
        selection: Selection,
        /// The wrapping sum of the files' fingerprints, which a listing in any order can check.
        fingerprint: u128,
        /// The only files that no entry speaks for.
        empty_shards: Vec<File>,
    },
}

impl Origin {
    pub fn selection(&self) -> Selection {
        match self {
            Self::Synthetic(_) => Selection::default(),
            Self::Files { selection, .. } => selection.clone(),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub enum Slot {
    Inline(Entry),
    Spilled { offset: u64, bytes: usize },
}

#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub size: u64,
    pub hash: [u8; 32],
    pub key: Vec<u8>,
    /// A synthetic sample has none.
    pub place: Option<Place>,
}

/// Where a sample lies. Its file's path is the start of its key.
#[derive(Serialize, Deserialize)]
pub struct Place {
    pub path_bytes: usize,
    pub offset: u64,
    pub stamp: Stamp,
}

impl Entry {
    /// Anyone can forge a checksum, so what would lead outside the corpus is refused on its own account.
    pub fn is_valid(&self) -> bool {
        let inside_its_file = |place: &Place| {
            (place.path_bytes == self.key.len() || self.key.get(place.path_bytes) == Some(&b'/'))
                && place.offset.checked_add(self.size).is_some_and(|end| end <= place.stamp.bytes)
        };
        key::is_contained(&self.key) && self.place.as_ref().is_none_or(inside_its_file)
    }

    /// The width of a slot that would hold it.
    pub fn slot_bytes(self) -> usize {
        seal(&Slot::Inline(self), 0).len()
    }
}

pub fn slot_offset(sample: SampleId, slot_bytes: usize) -> u64 {
    MAGIC.len() as u64 + u64::from(sample) * slot_bytes as u64
}

pub fn slot_seed(salt: u64, sample: SampleId) -> u64 {
    salt.wrapping_add(sample.into())
}

pub fn seal(value: &impl Serialize, seed: u64) -> Vec<u8> {
    let mut sealed = Vec::with_capacity(128);
    sealed.extend([0; CHECKSUM_BYTES]);
    let mut sealed = postcard::to_extend(value, sealed).expect("these types always encode");
    let checksum = XxHash3_64::oneshot_with_seed(seed, &sealed[CHECKSUM_BYTES..]);
    sealed[..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
    sealed
}

/// Ignores padding after the value.
pub fn unseal<T: DeserializeOwned>(sealed: &[u8], seed: u64) -> Option<T> {
    let (checksum, body) = sealed.split_first_chunk::<CHECKSUM_BYTES>()?;
    let (value, padding) = postcard::take_from_bytes(body).ok()?;
    (XxHash3_64::oneshot_with_seed(seed, &body[..body.len() - padding.len()]).to_le_bytes() == *checksum)
        .then_some(value)
}
