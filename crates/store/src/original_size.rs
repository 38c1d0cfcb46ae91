//! A sample's length after decompression. Its record notes that, so that trainers learn it without reading the sample.

use reshuffle_compression::{may_be_compressed, original_size};
use reshuffle_plan::RecordLabel;
use serde::{Deserialize, Serialize};

/// A compressed sample's tag and its frame's header are no longer.
const HEADER_BYTES: u64 = 22;
/// The note was taken from bytes that had yet to be hashed.
const IS_UNVERIFIED: u32 = 1;
const AS_STORED: u32 = 1;
const FIRST_SIZE: u32 = 2;

/// Zero if nothing is noted. Otherwise, above [`IS_UNVERIFIED`]: [`AS_STORED`], or the length plus [`FIRST_SIZE`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct OriginalSize(u32);

impl OriginalSize {
    pub const UNKNOWN: Self = Self(0);
    /// None takes more room in a record.
    pub const LONGEST: Self = Self(u32::MAX);

    /// Notes nothing if the key alone shows that the sample is stored as it is.
    pub fn of(label: &RecordLabel, first_bytes: &[u8], are_verified: bool) -> Self {
        if !may_be_compressed(&label.key) || (first_bytes.len() as u64) < HEADER_BYTES.min(label.size) {
            return Self::UNKNOWN;
        }
        let note = match original_size(&label.key, first_bytes) {
            Ok(None) => AS_STORED,
            Ok(Some(bytes)) => bytes as u32 + FIRST_SIZE,
            Err(_) => return Self::UNKNOWN,
        };
        Self(note << 1 | if are_verified { 0 } else { IS_UNVERIFIED })
    }

    pub fn is_unknown(&self) -> bool {
        *self == Self::UNKNOWN
    }

    /// Absent if only the sample itself can tell, as in a record of version 0.2.0.
    pub fn get(self, key: &[u8], stored_size: u64, is_verified: bool) -> Option<u64> {
        match self.0 >> 1 {
            _ if !may_be_compressed(key) => Some(stored_size),
            _ if self.0 & IS_UNVERIFIED != 0 && !is_verified => None,
            AS_STORED => Some(stored_size),
            note => note.checked_sub(FIRST_SIZE).map(u64::from),
        }
    }
}
