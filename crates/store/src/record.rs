//! One sample's entry in the index, laid out so that a scan finds it with no help from any other.
//!
//! | bytes | holds |
//! |---|---|
//! | 4 | the record's length in cells (20 bits), and a guard (12 bits) made from its length and place |
//! | 8 | xxh3 of all that follows, seeded with the record's place |
//! | the rest | the fields in postcard's encoding, then zeros up to a whole cell |
//!
//! The guard spares a scan from checksumming megabytes at each cell of a damaged stretch. Binding the place
//! means that a misdirected write, or a key that spells out a record, does not pass for one.

use std::io;

use reshuffle_plan::{JobId, Label, SampleId};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::Extents;

/// Records start at multiples of this.
pub(crate) const CELL_BYTES: u64 = 8;
pub(crate) const MAX_SEQUENCE: u64 = u64::MAX / 2;
const PREFIX_BYTES: usize = 12;
const LEN_BITS: u32 = 20;

/// The start of a job's id: enough to tell whose records these are when the header is lost.
pub(crate) type JobTag = [u8; 4];

pub(crate) fn job_tag(job: JobId) -> JobTag {
    std::array::from_fn(|i| job.0[i])
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub job: JobTag,
    /// A crash can undo an erasure. Of two records that claim the same sample or bytes, the later wins.
    pub sequence: u64,
    pub sample: SampleId,
    pub hash: [u8; 32],
    pub key: Vec<u8>,
    /// Their lengths add up to the sample's size.
    pub extents: Extents,
}

/// A record's place in the index, in cells.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Slot {
    pub start: u32,
    pub cells: u32,
}

impl Slot {
    /// The slot of the record that starts at this cell, if the cell looks like the start of one.
    pub fn announced_by(cell: &[u8], start: u32) -> Option<Self> {
        let word = u32::from_le_bytes(*cell.first_chunk()?);
        let slot = Self { start, cells: word % (1 << LEN_BITS) };
        (slot.cells > 1 && slot.first_word() == word).then_some(slot)
    }

    pub fn offset(self) -> u64 {
        u64::from(self.start) * CELL_BYTES
    }

    pub fn len(self) -> u64 {
        u64::from(self.cells) * CELL_BYTES
    }

    pub fn end(self) -> u64 {
        self.offset() + self.len()
    }

    fn first_word(self) -> u32 {
        let guard = XxHash3_64::oneshot_with_seed(self.start.into(), &self.cells.to_le_bytes()) as u32;
        (guard << LEN_BITS) | self.cells
    }
}

/// An encoded record that has yet to be given its place.
#[derive(Debug)]
pub(crate) struct Unsealed(pub Vec<u8>);

impl Unsealed {
    pub fn len(&self) -> u64 {
        self.0.len() as u64
    }

    pub fn cells(&self) -> u32 {
        (self.len() / CELL_BYTES) as u32
    }

    pub fn seal(mut self, slot: Slot) -> Vec<u8> {
        let checksum = XxHash3_64::oneshot_with_seed(slot.start.into(), &self.0[PREFIX_BYTES..]);
        self.0[..4].copy_from_slice(&slot.first_word().to_le_bytes());
        self.0[4..PREFIX_BYTES].copy_from_slice(&checksum.to_le_bytes());
        self.0
    }
}

impl Record {
    pub fn is_of(&self, sample: SampleId, extents: &Extents) -> bool {
        self.sample == sample && self.extents == *extents
    }

    pub fn encode(&self) -> io::Result<Unsealed> {
        let mut bytes = Vec::with_capacity(96 + self.key.len());
        bytes.resize(PREFIX_BYTES, 0);
        let mut bytes = postcard::to_extend(self, bytes).map_err(io::Error::other)?;
        bytes.resize(bytes.len().next_multiple_of(CELL_BYTES as usize), 0);
        if bytes.len() as u64 >= CELL_BYTES << LEN_BITS {
            return Err(io::Error::other("the sample would be split over too many holes"));
        }
        Ok(Unsealed(bytes))
    }

    /// Absent unless these are the bytes of an intact record that was written to this slot.
    pub fn decode(bytes: &[u8], slot: Slot) -> Option<Self> {
        let (word, rest) = bytes.split_first_chunk()?;
        let (checksum, fields) = rest.split_first_chunk()?;
        if u32::from_le_bytes(*word) != slot.first_word()
            || u64::from_le_bytes(*checksum) != XxHash3_64::oneshot_with_seed(slot.start.into(), fields)
        {
            return None;
        }
        let (job, sequence, sample, hash, key, extents): (_, _, _, _, &[u8], Vec<(u64, u64)>) =
            // Not straight into `Extents`, which would reserve whatever length the bytes claim.
            postcard::from_bytes(fields).ok()?;
        let sane = sequence < MAX_SEQUENCE
            && key.len() <= Label::MAX_KEY_BYTES
            && extents.iter().all(|&(_, len)| len > 0);
        sane.then(|| Self { job, sequence, sample, hash, key: key.to_vec(), extents: extents[..].into() })
    }
}
