//! Signs that a tar shard ends in the zeros of a download that reserved its room and stopped just short of the end.
//!
//! Such a file is a valid tar file, so no sign is proof by itself. One counts only if nothing else in the corpus looks
//! like it.

use serde::{Deserialize, Serialize};

use crate::file_kind::extension;

/// Fewer samples do not show what is usual in a corpus.
const LEAST_SAMPLES: u64 = 16;
/// Text in UTF-32 ends in three.
const LEAST_ZEROS: u64 = 4;

/// Text never ends in zeros. An array, a label or a padded image may, in just one sample.
const ENDINGS_WITHOUT_ZEROS: [&str; 7] = ["caption", "csv", "html", "json", "text", "txt", "xml"];

/// A set of fields such as `.jpg`, as one bit for each. Two that share a bit can only hide a sign.
type Fields = u64;

/// How a shard ends, and what its earlier samples show to be usual.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TarEnd {
    padding: Padding,
    /// The field of the last entry, if that ends in zeros.
    zeroed: Fields,
    usually_zeroed: Fields,
}

/// The zeros after a shard's end marker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Padding {
    /// They fill a record of the default length.
    #[default]
    Default,
    /// There are none, as the tar libraries of Go and Rust write it.
    Absent,
    /// They fill a record of another length.
    OtherRecord,
    /// They fill no record of a length that is in use.
    Unexplained,
}

/// Follows the entries of one shard.
#[derive(Default)]
pub struct EndWatch {
    end: TarEnd,
    /// Of the entries before the last.
    earlier: Fields,
    last: Fields,
}

impl EndWatch {
    /// The entry has so many `bytes`, and the last `zeros` of them are zero.
    pub fn entry(&mut self, field: &[u8], bytes: u64, zeros: u64) {
        let is_zeroed = bytes > 0
            && zeros >= bytes.min(LEAST_ZEROS)
            && ENDINGS_WITHOUT_ZEROS.iter().any(|it| it.as_bytes().eq_ignore_ascii_case(extension(field)));
        let field = 1 << (twox_hash::XxHash3_64::oneshot(field) % u64::from(Fields::BITS));
        self.earlier |= std::mem::replace(&mut self.last, field);
        self.end.usually_zeroed |= self.end.zeroed;
        self.end.zeroed = if is_zeroed { field } else { 0 };
    }

    pub fn finish(self, padding: Padding) -> TarEnd {
        TarEnd { padding, zeroed: self.end.zeroed & self.earlier, ..self.end }
    }
}

/// What is usual among a corpus's shards.
#[derive(Default)]
pub struct UsualEnds {
    samples: u64,
    zeroed: Fields,
    unpadded_shards: u64,
    shards_with_other_records: u64,
}

impl UsualEnds {
    pub fn add(&mut self, end: TarEnd, samples: u64) {
        self.samples += samples;
        self.zeroed |= end.usually_zeroed;
        self.unpadded_shards += u64::from(end.padding == Padding::Absent);
        self.shards_with_other_records += u64::from(end.padding == Padding::OtherRecord);
    }

    /// Why a shard seems cut short, if it does.
    pub fn sign_of_a_cut(&self, end: TarEnd) -> Option<&'static str> {
        match end.padding {
            Padding::Unexplained => Some("it ends in more zeros than fill a record of tar's"),
            Padding::OtherRecord if self.unpadded_shards > self.shards_with_other_records => {
                Some("it ends in more zeros than the other shards' writer leaves")
            }
            _ if self.samples < LEAST_SAMPLES => None,
            _ if end.zeroed & !self.zeroed != 0 => Some("its last entry ends in zeros, unlike the others"),
            _ => None,
        }
    }
}
