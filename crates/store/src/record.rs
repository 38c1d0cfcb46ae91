//! One sample's entry in the index, laid out so that a scan finds it with no help from any other.
//!
//! | bytes | holds |
//! |---|---|
//! | 4 | the record's length in cells (20 bits), and a guard (12 bits) made from its length and place |
//! | 8 | xxh3 of all that follows, seeded with the record's place |
//! | 1 | the format's version |
//! | the rest | the fields in postcard's encoding, then zeros up to a whole cell |
//!
//! The guard spares a scan from checksumming megabytes at each cell of a damaged stretch. Binding the place
//! means that a misdirected write, or a key that spells out a record, does not pass for one.

use std::borrow::Cow;

use postcard::ser_flavors::{Flavor, Size, Slice};
use reshuffle_plan::{JobId, Label, RecordId, RecordKey};
use serde::Serialize;
use twox_hash::XxHash3_64;

use crate::{
    key_packing::{self, Saving},
    original_size::OriginalSize,
    space::Extents,
};

/// Records start at multiples of this.
pub(crate) const CELL_BYTES: u64 = 8;
/// Every version keeps the first three rows above, so an intact record of another is never taken for damage.
pub(crate) const VERSION: u8 = 3;
/// This version differs only in that the key is not packed, and is still written for those that are not worth it.
const PLAIN_KEY_VERSION: u8 = 2;
const PREFIX_BYTES: usize = 12;
const LEN_BITS: u32 = 20;

/// The start of a job's id: enough to tell whose records these are when the header is lost.
pub(crate) type JobTag = [u8; 4];

pub(crate) fn job_tag(job: JobId) -> JobTag {
    std::array::from_fn(|i| job.0[i])
}

/// All that a trainer needs to read and check a sample.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Description<Key = Vec<u8>> {
    pub key: Key,
    pub hash: [u8; 32],
    pub extents: Extents,
    /// The length after decompression. Absent if only the sample itself can tell.
    pub original_size: Option<u64>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct IndexRecord<Key = RecordKey> {
    pub job: JobTag,
    /// A crash can undo an erasure. Of two records that claim the same sample or bytes, the later wins.
    pub sequence: u64,
    pub sample: RecordId,
    pub hash: [u8; 32],
    pub key: Key,
    pub saving: Saving,
    /// Their lengths add up to the sample's size.
    pub extents: Extents,
    /// A record without it ends here, or in zeros, and both read as unknown.
    pub original_size: OriginalSize,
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

    pub fn at(offset: u64, len: u64) -> Self {
        Self { start: (offset / CELL_BYTES) as u32, cells: (len / CELL_BYTES) as u32 }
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

/// Why a slot's bytes gave no record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Unreadable {
    Damaged,
    OtherVersion(u8),
}

impl IndexRecord {
    /// The length of the slot that it needs. Absent if no slot is so long.
    pub fn slot_bytes(&self) -> Option<u64> {
        let bytes = self.unpadded_bytes().next_multiple_of(CELL_BYTES);
        (self.key.len() <= Label::MAX_KEY_BYTES && bytes < CELL_BYTES << LEN_BITS).then_some(bytes)
    }

    pub fn unpadded_bytes(&self) -> u64 {
        let plain_bytes = self.write_fields(Size::default(), false).expect("counting cannot fail");
        (PREFIX_BYTES + plain_bytes) as u64 - self.saving.bytes()
    }

    /// Leaves out the original size, if the slot has no room for it.
    pub fn fitted_to(self, slot: Slot) -> Self {
        let fits = self.slot_bytes().is_some_and(|bytes| bytes <= slot.len());
        if fits { self } else { Self { original_size: OriginalSize::UNKNOWN, ..self } }
    }

    /// `bytes` are the slot's, and must be zeros.
    pub fn encode_into(&self, bytes: &mut [u8], slot: Slot) {
        self.write_fields(Slice::new(&mut bytes[PREFIX_BYTES..]), self.saving != Saving::NONE)
            .expect("a record is longer than its slot");
        seal(bytes, slot);
    }

    #[cfg(test)]
    pub fn encode(&self, slot: Slot) -> Vec<u8> {
        let mut bytes = vec![0; slot.len() as usize];
        self.encode_into(&mut bytes, slot);
        bytes
    }

    /// As a derived `Serialize` would, but that takes the hash and the key byte by byte.
    fn write_fields<F: Flavor>(&self, output: F, packs_the_key: bool) -> postcard::Result<F::Output> {
        let mut out = postcard::Serializer { output };
        let version = if packs_the_key { VERSION } else { PLAIN_KEY_VERSION };
        (version, self.job, self.sequence, self.sample).serialize(&mut out)?;
        out.output.try_extend(&self.hash)?;
        self.key.len().serialize(&mut out)?;
        let packed = packs_the_key.then(|| key_packing::pack(&self.key));
        out.output.try_extend(packed.as_deref().unwrap_or(&self.key))?;
        self.extents.serialize(&mut out)?;
        if !self.original_size.is_unknown() {
            self.original_size.serialize(&mut out)?;
        }
        out.output.finalize()
    }
}

impl<'a> IndexRecord<Cow<'a, [u8]>> {
    pub fn into_owned(self) -> IndexRecord {
        let Self { job, sequence, sample, hash, key, saving, extents, original_size } = self;
        IndexRecord {
            job,
            sequence,
            sample,
            hash,
            key: RecordKey::from_slice(&key),
            saving,
            extents,
            original_size,
        }
    }

    /// Fails unless these are the bytes of an intact record that was written to this slot.
    pub fn decode(bytes: &'a [u8], slot: Slot) -> Result<Self, Unreadable> {
        match unseal(bytes, slot).and_then(<[u8]>::split_first) {
            Some((&version @ (PLAIN_KEY_VERSION | VERSION), fields)) => {
                Self::from_fields(fields, version == VERSION).ok_or(Unreadable::Damaged)
            }
            Some((&version, _)) => Err(Unreadable::OtherVersion(version)),
            None => Err(Unreadable::Damaged),
        }
    }

    fn from_fields(fields: &'a [u8], is_packed: bool) -> Option<Self> {
        let ((job, sequence, sample), rest) = postcard::take_from_bytes(fields).ok()?;
        let (&hash, rest) = rest.split_first_chunk()?;
        let (len, rest) = postcard::take_from_bytes(rest).ok()?;
        let (saving, key, rest) = if is_packed {
            key_packing::unpack(rest, len).map(|(key, rest)| (Saving::of(&key), Cow::Owned(key), rest))?
        } else {
            // Earlier releases packed no key. It is packed whenever the record is written again.
            rest.split_at_checked(len).map(|(key, rest)| (Saving::of(key), Cow::Borrowed(key), rest))?
        };
        let (count, mut rest) = postcard::take_from_bytes::<usize>(rest).ok()?;
        // One by one, so that no memory is reserved for whatever count the bytes claim.
        let mut extents = Extents::new();
        for _ in 0..count {
            let (extent, after) = postcard::take_from_bytes(rest).ok()?;
            extents.push(extent);
            rest = after;
        }
        let original_size = postcard::from_bytes(rest).unwrap_or(OriginalSize::UNKNOWN);
        let is_sane = key.len() <= Label::MAX_KEY_BYTES && extents.iter().all(|&(_, len)| len > 0);
        is_sane.then_some(Self { job, sequence, sample, hash, key, saving, extents, original_size })
    }
}

/// Fills in the length, the guard and the checksum.
pub(crate) fn seal(bytes: &mut [u8], slot: Slot) {
    let checksum = XxHash3_64::oneshot_with_seed(slot.start.into(), &bytes[PREFIX_BYTES..]);
    bytes[..4].copy_from_slice(&slot.first_word().to_le_bytes());
    bytes[4..PREFIX_BYTES].copy_from_slice(&checksum.to_le_bytes());
}

fn unseal(bytes: &[u8], slot: Slot) -> Option<&[u8]> {
    let (word, rest) = bytes.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let is_intact = u32::from_le_bytes(*word) == slot.first_word()
        && u64::from_le_bytes(*checksum) == XxHash3_64::oneshot_with_seed(slot.start.into(), rest);
    is_intact.then_some(rest)
}
