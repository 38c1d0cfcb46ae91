//! Long keys lie in the index in a fixed prefix code, which takes about a third off a path. So each record still stands alone.
//! See journal/bugs/workers/long-keys-took-the-spare.md.

use std::{iter::repeat_n, sync::LazyLock};

use reshuffle_plan::Label;

/// The bytes that have a code of each length, in the order of their codes. Stored indexes depend on it.
const CLASSES: [(u32, &[u8]); 5] = [
    (5, b"0123456789/-aeilnorstd"),
    (6, b"bcfghjkmpu._=#"),
    (8, b"qvwxyz: "),
    (10, b"ABCDEFGHIJKLMNOPQRSTUVWXYZ+,()%@"),
    (13, &ALL_BYTES),
];
const ALL_BYTES: [u8; 256] = {
    let (mut bytes, mut at) = ([0; 256], 0);
    while at < bytes.len() {
        (bytes[at], at) = (at as u8, at + 1);
    }
    bytes
};
const LONGEST_CODE_BITS: u32 = 13;
/// With a shorter key, a record is well within its allowance.
const LEAST_KEY_BYTES: usize = 41;

/// Each byte, with its code and the length of that.
fn codes() -> impl Iterator<Item = (u8, u32, u32)> {
    let all = CLASSES.into_iter().flat_map(|(bits, bytes)| bytes.iter().map(move |&byte| (byte, bits)));
    all.scan(0, |next, (byte, bits)| {
        let code = *next >> (LONGEST_CODE_BITS - bits);
        *next += 1 << (LONGEST_CODE_BITS - bits);
        Some((byte, code, bits))
    })
}

static CODE_OF: LazyLock<[(u8, u32, u32); 256]> =
    LazyLock::new(|| ALL_BYTES.map(|byte| codes().find(|it| it.0 == byte).expect("each byte has a code")));
/// For any [`LONGEST_CODE_BITS`], the byte whose code they begin with, and its length.
static BYTE_OF: LazyLock<Vec<(u8, u8)>> = LazyLock::new(|| {
    codes()
        .flat_map(|(byte, _, bits)| repeat_n((byte, bits as u8), 1 << (LONGEST_CODE_BITS - bits)))
        .collect()
});

/// How much shorter a record's slot is because its key is packed. It is coarse, since memory has only three bits for it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Saving(pub u8);

impl Saving {
    pub const BITS: u32 = 3;
    /// The key is not packed.
    pub const NONE: Self = Self(0);

    pub fn of(key: &[u8]) -> Self {
        if key.len() < LEAST_KEY_BYTES {
            return Self::NONE;
        }
        let codes = &*CODE_OF;
        let bits: usize = key.iter().map(|&byte| codes[usize::from(byte)].2 as usize).sum();
        let fours = key.len().saturating_sub(bits.div_ceil(8)) / 4;
        Self(fours.saturating_sub(1).min((1 << Self::BITS) - 1) as u8)
    }

    pub fn bytes(self) -> u64 {
        if self == Self::NONE { 0 } else { 4 * (u64::from(self.0) + 1) }
    }
}

pub(crate) fn pack(key: &[u8]) -> Vec<u8> {
    let (codes, mut packed, mut pending, mut count) = (&*CODE_OF, Vec::with_capacity(key.len()), 0, 0);
    for &byte in key {
        let (_, code, bits) = codes[usize::from(byte)];
        (pending, count) = (pending << bits | code, count + bits);
        while count >= 8 {
            count -= 8;
            packed.push((pending >> count) as u8);
        }
    }
    packed.extend((count > 0).then(|| (pending << (8 - count)) as u8));
    packed
}

/// The key of `len` bytes that these begin with, and what follows it.
pub(crate) fn unpack(packed: &[u8], len: usize) -> Option<(Vec<u8>, &[u8])> {
    if len > Label::MAX_KEY_BYTES {
        return None;
    }
    let (bytes, mut key, mut at) = (&BYTE_OF[..], vec![0; len], 0);
    let byte_at = |at: usize| packed.get(at).map_or(0, |&it| u32::from(it));
    for byte in &mut key {
        let window = byte_at(at / 8) << 24 | byte_at(at / 8 + 1) << 16 | byte_at(at / 8 + 2) << 8;
        let (found, bits) = bytes[(window << (at % 8) >> (32 - LONGEST_CODE_BITS)) as usize];
        (*byte, at) = (found, at + usize::from(bits));
    }
    Some((key, packed.get(at.div_ceil(8)..)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_key_comes_back() {
        for first in 0..256 {
            let key = &ALL_BYTES[first..];
            assert_eq!(unpack(&[pack(key), vec![7]].concat(), key.len()), Some((key.to_vec(), &[7][..])));
        }
    }

    #[test]
    fn the_code_of_stored_keys_stays() {
        assert_eq!(twox_hash::XxHash3_64::oneshot(&pack(&ALL_BYTES)), 561768414311251147);
    }
}
