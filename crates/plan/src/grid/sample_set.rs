//! A set of ids that is cheap to copy, compare, send and save, though it may have millions.

use std::{fmt, ops::Deref, sync::Arc};

use base64::{Engine, engine::general_purpose::STANDARD};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{SAMPLE_ID_LIMIT, SampleId};

/// A set of sample ids in rising order. They are sent as the Rice code of their gaps: about log2(range / count) +
/// 1.5 bits each.
#[derive(Clone, Default)]
pub struct SampleSet {
    ids: Arc<[SampleId]>,
    /// A byte with the number k of low bits. Then for each gap, its high part in unary zeros, a one, and its low bits.
    code: Arc<[u8]>,
}

impl SampleSet {
    /// No longer code is read, since an id may take 64 times the memory.
    pub const MAX_CODE_BYTES: usize = 3_000_000;

    pub fn code_bytes(&self) -> usize {
        self.code.len()
    }

    /// What it takes in a job's record, as one drop.
    pub fn record_bytes(&self) -> usize {
        const BYTES_A_REMOVAL: usize = 64;
        self.code_bytes() + BYTES_A_REMOVAL
    }

    pub fn union<'a>(sets: impl IntoIterator<Item = &'a Self>) -> Self {
        sets.into_iter().flat_map(|it| it.iter().copied()).collect()
    }

    pub(super) fn code(&self) -> &[u8] {
        &self.code
    }

    pub fn has(&self, sample: SampleId) -> bool {
        self.ids.binary_search(&sample).is_ok()
    }

    /// The ids that pass. It shares this set's memory if all do.
    pub fn retaining(&self, keep: impl FnMut(&SampleId) -> bool) -> Self {
        let kept = Vec::from_iter(self.iter().copied().filter(keep));
        if kept.len() == self.len() { self.clone() } else { Self::from_iter(kept) }
    }

    pub fn decode(code: &[u8]) -> Option<Self> {
        let Some((&low_bits, bytes)) = code.split_first() else { return Some(Self::default()) };
        (low_bits < 64 && code.len() <= Self::MAX_CODE_BYTES).then_some(())?;
        let mut bits = bytes.iter().flat_map(|byte| (0..8).map(move |bit| u64::from(byte >> bit & 1)));
        let (mut ids, mut least) = (Vec::new(), 0_u64);
        while let Some(high) = bits.position(|bit| bit == 1) {
            let low = (0..low_bits).try_fold(0, |low, bit| Some(low | bits.next()? << bit))?;
            let id = (high as u64).checked_mul(1 << low_bits)?.checked_add(low)?.checked_add(least)?;
            ids.push(Some(id).filter(|&id| id < SAMPLE_ID_LIMIT).map(SampleId)?);
            least = id + 1;
        }
        Some(Self { ids: ids.into(), code: code.into() })
    }
}

impl FromIterator<SampleId> for SampleSet {
    fn from_iter<I: IntoIterator<Item = SampleId>>(ids: I) -> Self {
        let mut ids = Vec::from_iter(ids);
        ids.sort_unstable();
        ids.dedup();
        let Some(&last) = ids.last() else { return Self::default() };
        let gaps =
            || (0..ids.len()).map(|at| ids[at].0 - at.checked_sub(1).map_or(0, |before| ids[before].0 + 1));
        let bits_with =
            |low_bits: u32| gaps().map(|gap| (gap >> low_bits) + u64::from(1 + low_bits)).sum::<u64>();
        let of_the_mean = (last.0 / ids.len() as u64).max(1).ilog2();
        let low_bits = (of_the_mean.saturating_sub(1)..=of_the_mean).min_by_key(|&it| bits_with(it));
        let low_bits = low_bits.expect("that range is not empty");
        let (mut code, mut at) = (vec![0_u8; 1 + bits_with(low_bits).div_ceil(8) as usize], 8);
        code[0] = low_bits as u8;
        for gap in gaps() {
            at += (gap >> low_bits) as usize;
            for bit in [1].into_iter().chain((0..low_bits).map(|bit| gap >> bit & 1)) {
                code[at / 8] |= (bit as u8) << (at % 8);
                at += 1;
            }
        }
        Self { ids: ids.into(), code: code.into() }
    }
}

impl Deref for SampleSet {
    type Target = [SampleId];

    fn deref(&self) -> &[SampleId] {
        &self.ids
    }
}

impl PartialEq for SampleSet {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.code, &other.code) || self.code == other.code
    }
}

impl Eq for SampleSet {}

impl fmt::Debug for SampleSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.ids.fmt(f)
    }
}

impl Serialize for SampleSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.serialize_str(&STANDARD.encode(&self.code))
        } else {
            serializer.serialize_bytes(&self.code)
        }
    }
}

impl<'de> Deserialize<'de> for SampleSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            deserializer.deserialize_str(CodeVisitor)
        } else {
            deserializer.deserialize_bytes(CodeVisitor)
        }
    }
}

struct CodeVisitor;

impl de::Visitor<'_> for CodeVisitor {
    type Value = SampleSet;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("the code of a set of samples")
    }

    fn visit_bytes<E: de::Error>(self, code: &[u8]) -> Result<SampleSet, E> {
        SampleSet::decode(code).ok_or_else(|| E::custom("no set of samples has this code"))
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<SampleSet, E> {
        self.visit_bytes(&STANDARD.decode(text).map_err(E::custom)?)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Permutation, RandomKey};

    proptest! {
        #[test]
        fn a_set_is_read_back_from_its_code(ids in prop::collection::vec(0..1_u64 << 34, 0..60), shift in 0..34) {
            let set = SampleSet::from_iter(ids.iter().map(|id| SampleId(id >> shift)));
            prop_assert_eq!(&*SampleSet::decode(&set.code).unwrap(), &*set);
        }

        #[test]
        fn any_code_that_is_read_has_rising_ids(low_bits in 0..70_u8, bytes in any::<Vec<u8>>()) {
            let set = SampleSet::decode(&[&[low_bits][..], &bytes].concat()).unwrap_or_default();
            prop_assert!(set.is_sorted_by(|one, next| one < next));
        }
    }

    #[test]
    fn a_code_is_within_a_bit_an_id_of_the_least() {
        for (range, most_bits) in [(20_000, 2.0), (180_000, 5.7), (10_000_000, 11.6)] {
            let shuffle = Permutation::new(RandomKey::new(0, "dropped"), range);
            let set = SampleSet::from_iter((0..10_000).map(|it| shuffle.forward(it).into()));
            assert!(set.code_bytes() as f64 * 8.0 <= most_bits * 10_000.0 + 16.0, "{}", set.code_bytes());
        }
    }
}
