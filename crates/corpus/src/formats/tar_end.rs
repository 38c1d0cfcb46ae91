//! Signs that a tar shard ends in the zeros of a download that reserved its room and stopped just short of the end.
//!
//! Such a file is a valid tar file, so no sign is proof by itself. One counts only if nothing else in the corpus looks
//! like it.

use serde::{Deserialize, Serialize};

use super::entry_edges::{Ending, EntryEdges};

/// Fewer samples do not show what is usual in a corpus.
const LEAST_SAMPLES: u64 = 8;
/// Any bytes end in a few zeros by chance.
const LEAST_ZEROS: u64 = 8;
/// Entries of a field are expected to be well formed if so many are for each that is not.
const WELL_FORMED_FOR_EACH_OTHER: i64 = 7;

/// A set of fields such as `.jpg`, as one bit for each. Two that share a bit can only hide a sign.
type Fields = u64;

/// How a shard ends, and what its earlier samples show to be usual.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TarEnd {
    padding: Padding,
    /// The field of the last entry, if that ends in zeros.
    zeroed: Fields,
    /// The same, if those are in place of its end.
    broken: Fields,
    /// Whether the last sample lacks a field that all before it have.
    lacks_a_field: bool,
    earlier: Habits,
}

/// The fields in which entries before a shard's last show each trait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Habits {
    zeroed: Fields,
    broken: Fields,
    mostly_well_formed: Fields,
    seldom_well_formed: Fields,
}

/// The zeros after a shard's end marker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Padding {
    /// The zeros fill a record of the default length.
    #[default]
    Default,
    /// There are none, as the tar libraries of Go and Rust write it.
    Absent,
    /// The zeros fill a record of another length.
    OtherRecord,
    /// The zeros fill no record of a length that is in use.
    Unexplained,
}

/// Follows the entries of one shard.
pub struct EndWatch {
    end: TarEnd,
    /// For each field, above 0 if its entries before the last are mostly well formed.
    scores: [i64; Fields::BITS as usize],
    /// The last entry's field, and what it will add to that field's score.
    last_score: (usize, i64),
    in_last_sample: Fields,
    in_each_earlier_sample: Option<Fields>,
}

impl Default for EndWatch {
    fn default() -> Self {
        let (end, last_score, in_last_sample, in_each_earlier_sample) = Default::default();
        Self { end, scores: [0; Fields::BITS as usize], last_score, in_last_sample, in_each_earlier_sample }
    }
}

impl EndWatch {
    pub fn entry(&mut self, field: &[u8], starts_a_sample: bool, edges: &EntryEdges) {
        if starts_a_sample && self.in_last_sample != 0 {
            *self.in_each_earlier_sample.get_or_insert(Fields::MAX) &=
                std::mem::take(&mut self.in_last_sample);
        }
        self.scores[self.last_score.0] += self.last_score.1;
        self.end.earlier.zeroed |= self.end.zeroed;
        self.end.earlier.broken |= self.end.broken;

        let bit = (twox_hash::XxHash3_64::oneshot(field) % u64::from(Fields::BITS)) as usize;
        let ending = edges.ending();
        let score = if ending == Ending::WellFormed {
            i64::from(!edges.is_empty())
        } else {
            -WELL_FORMED_FOR_EACH_OTHER
        };
        self.last_score = (bit, score);
        self.in_last_sample |= 1 << bit;
        self.end.zeroed = Fields::from(edges.zeros() >= LEAST_ZEROS) << bit;
        self.end.broken = Fields::from(ending == Ending::Broken) << bit;
    }

    pub fn finish(mut self, padding: Padding) -> TarEnd {
        let with_sign = |sign| {
            (0..).zip(self.scores).map(|(bit, score)| Fields::from(score.signum() == sign) << bit).sum()
        };
        self.end.earlier.mostly_well_formed = with_sign(1);
        self.end.earlier.seldom_well_formed = with_sign(-1);
        let lacks_a_field = self.in_each_earlier_sample.is_some_and(|each| each & !self.in_last_sample != 0);
        TarEnd { padding, lacks_a_field, ..self.end }
    }
}

/// What is usual among a corpus's shards.
#[derive(Default)]
pub struct UsualEnds {
    samples: u64,
    habits: Habits,
    unpadded_shards: u64,
    shards_with_other_records: u64,
}

impl UsualEnds {
    pub fn add(&mut self, end: TarEnd, samples: u64) {
        self.samples += samples;
        self.habits.zeroed |= end.earlier.zeroed;
        self.habits.broken |= end.earlier.broken;
        self.habits.mostly_well_formed |= end.earlier.mostly_well_formed;
        self.habits.seldom_well_formed |= end.earlier.seldom_well_formed;
        self.unpadded_shards += u64::from(end.padding == Padding::Absent);
        self.shards_with_other_records += u64::from(end.padding == Padding::OtherRecord);
    }

    /// Why a shard seems cut short, if it does.
    pub fn sign_of_a_cut(&self, end: TarEnd) -> Option<&'static str> {
        let expected_whole =
            self.habits.mostly_well_formed & !self.habits.seldom_well_formed & !self.habits.broken;
        match end.padding {
            Padding::Unexplained => Some("it ends in more zeros than fill a record of tar's"),
            Padding::OtherRecord if self.unpadded_shards > self.shards_with_other_records => {
                Some("it ends in more zeros than the other shards' writer leaves")
            }
            _ if self.samples < LEAST_SAMPLES => None,
            _ if end.broken & expected_whole != 0 => {
                Some("its last entry has zeros in place of its end, unlike the others")
            }
            _ if end.lacks_a_field && end.zeroed & !self.habits.zeroed != 0 => {
                Some("its last sample ends in zeros and lacks an entry, unlike the others")
            }
            _ => None,
        }
    }
}
