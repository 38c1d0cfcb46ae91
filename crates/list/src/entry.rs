//! One sample's record: its hash, and then the other fields in postcard's encoding.

use smallvec::SmallVec;

/// (offset, length) in the data file. The sample is their concatenation.
pub type Extents = SmallVec<[(u64, u64); 1]>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListEntry<'a> {
    pub key: &'a [u8],
    /// BLAKE3 of the sample as it is stored.
    pub hash: &'a [u8; 32],
    /// The length after decompression, if the worker knows it.
    pub original_size: Option<u64>,
    /// Where the sample lay when it was listed. They give its stored size even after it has left.
    pub extents: Extents,
    /// Whether a durable copy lies at `extents` now. The pointer holds this, so it can change.
    pub is_readable: bool,
}

/// Entries in the form in which a list has them.
#[derive(Default)]
pub struct Records {
    pub(crate) bytes: Vec<u8>,
    /// Where each starts in those, and its length.
    pub(crate) places: Vec<(u64, u64)>,
}

impl Records {
    /// With room for so many entries whose keys are short.
    pub fn with_capacity(entries: usize) -> Self {
        Self { bytes: Vec::with_capacity(96 * entries), places: Vec::with_capacity(entries) }
    }

    pub fn push(&mut self, entry: &ListEntry) {
        let start = self.bytes.len() as u64;
        self.bytes.extend_from_slice(entry.hash);
        // Postcard would take the key byte by byte.
        self.put(&entry.key.len());
        self.bytes.extend_from_slice(entry.key);
        self.put(&(entry.original_size, entry.extents.len()));
        entry.extents.iter().for_each(|extent| self.put(extent));
        self.places.push((start, self.bytes.len() as u64 - start));
    }

    /// For up to two numbers.
    #[inline]
    fn put(&mut self, fields: &impl serde::Serialize) {
        let mut encoded = [0; 24];
        let len = postcard::to_slice(fields, &mut encoded).expect("two numbers fit").len();
        // A copy of a fixed length needs no call.
        self.bytes.extend_from_slice(&encoded);
        self.bytes.truncate(self.bytes.len() - encoded.len() + len);
    }
}

impl<'a> ListEntry<'a> {
    pub(crate) fn decode(record: &'a [u8], is_readable: bool) -> Option<Self> {
        let (hash, fields) = record.split_first_chunk()?;
        let ((key, original_size, count), mut rest): ((_, _, usize), _) =
            postcard::take_from_bytes(fields).ok()?;
        let mut extents = Extents::new();
        for _ in 0..count {
            let (extent, after) = postcard::take_from_bytes(rest).ok()?;
            extents.push(extent);
            rest = after;
        }
        Some(Self { key, hash, original_size, extents, is_readable })
    }
}
