//! A sample's key as a block carries it. Paths repeat themselves and are full of numbers, and beside a
//! small sample they weigh as much as its hash.
//!
//! A key refers only to itself and to the one before it in the same block, so a block still needs no other.
//!
//! ```text
//! varint: twice the key's length, plus 1 if it is packed | the key, or these pieces of it:
//! 0x00-0x7f          that character
//! 0x80-0xe3          two decimal digits
//! 0xe4-0xff, back    4 to 31 characters, again as they were `back` + 1 places before
//! ```

use reshuffle_plan::Label;
use smallvec::SmallVec;

use crate::message::{put_varint, take_varint};

const DIGITS: u8 = 0x80;
const REPEAT: u8 = DIGITS + 100;
const LEAST_REPEAT: usize = 4;
const MOST_REPEAT: usize = LEAST_REPEAT + (u8::MAX - REPEAT) as usize;

/// `before` is the block's previous key, or empty. The pieces are never longer than the key.
pub fn write(key: &[u8], before: &[u8], out: &mut Vec<u8>) {
    let is_packed = key.is_ascii();
    put_varint(2 * key.len() as u64 + u64::from(is_packed), out);
    if !is_packed {
        return out.extend_from_slice(key);
    }
    let mut text = SmallVec::<[u8; 256]>::from_slice(before);
    text.extend_from_slice(key);
    // By a hash of four characters. Only a guess, which is then compared.
    let mut last_seen = [0u16; 256];
    let (text, mut written) = (&text[..], before.len());
    for at in 0..text.len() {
        let rest = &text[at..];
        let seen = rest.first_chunk().map_or(at, |&four| {
            let slot = u32::from_le_bytes(four).wrapping_mul(0x9e37_79b1) >> 24;
            std::mem::replace(&mut last_seen[slot as usize], at as u16).into()
        });
        if at < written {
            continue;
        }
        let same = || text[seen..].iter().zip(rest).take(MOST_REPEAT).take_while(|(a, b)| a == b).count();
        let repeat = u8::try_from((at - seen).wrapping_sub(1)).map(|back| (same(), back));
        written += match (repeat, rest) {
            (Ok((length @ LEAST_REPEAT.., back)), _) => {
                out.extend([REPEAT + (length - LEAST_REPEAT) as u8, back]);
                length
            }
            (_, &[tens @ b'0'..=b'9', ones @ b'0'..=b'9', ..]) => {
                out.push(DIGITS + 10 * (tens - b'0') + (ones - b'0'));
                2
            }
            _ => {
                out.push(rest[0]);
                1
            }
        };
    }
}

/// Takes one key off the front of `bytes`.
pub(crate) fn read(bytes: &mut &[u8], before: &[u8]) -> Option<Vec<u8>> {
    let mut key = Vec::new();
    read_into(bytes, before, &mut key).map(|()| key)
}

/// As [`read`], in place of what `key` holds.
pub(crate) fn read_into(bytes: &mut &[u8], before: &[u8], key: &mut Vec<u8>) -> Option<()> {
    key.clear();
    let lead = usize::try_from(take_varint(bytes)?).ok()?;
    let length = Some(lead / 2).filter(|&length| length <= Label::MAX_KEY_BYTES)?;
    if lead % 2 == 0 {
        return bytes.split_off(..length).map(|plain| key.extend_from_slice(plain));
    }
    key.reserve_exact(length.min(bytes.len().saturating_mul(MOST_REPEAT)));
    while key.len() < length {
        match *bytes.split_off_first()? {
            character @ ..DIGITS => key.push(character),
            piece @ DIGITS..REPEAT => {
                key.extend([(piece - DIGITS) / 10 + b'0', (piece - DIGITS) % 10 + b'0'])
            }
            piece => {
                let back = usize::from(*bytes.split_off_first()?);
                let from = (before.len() + key.len()).checked_sub(back + 1)?;
                for at in from..from + LEAST_REPEAT + usize::from(piece - REPEAT) {
                    key.push(before.get(at).copied().unwrap_or_else(|| key[at - before.len()]));
                }
            }
        }
    }
    (key.len() == length).then_some(())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn written(key: &[u8], before: &[u8]) -> Vec<u8> {
        let mut bytes = Vec::new();
        write(key, before, &mut bytes);
        bytes
    }

    #[test]
    fn a_path_shrinks_by_itself_and_more_after_another() {
        let path = b"train/n01440764/n01440764_10026.JPEG";
        assert_eq!(written(path, b"").len(), 23);
        assert_eq!(written(path, b"train/n03888257/n03888257_7921.JPEG").len(), 15);
    }

    #[test]
    fn pieces_that_reach_before_the_start_or_past_the_end_are_refused() {
        assert_eq!(read(&mut &[2 * 5 + 1, b'a', REPEAT, 2][..], b"xy").unwrap(), b"axyax");
        assert_eq!(read(&mut &[2 * 5 + 1, b'a', REPEAT, 3][..], b"xy"), None);
        assert_eq!(read(&mut &[2 * 4 + 1, b'a', REPEAT, 2][..], b"xy"), None);
        assert_eq!(read(&mut &written(&[b'a'; Label::MAX_KEY_BYTES + 1], b"")[..], b""), None);
    }

    fn keys() -> impl Strategy<Value = Vec<u8>> {
        let like = |pattern: &'static str| pattern.prop_map(String::into_bytes);
        prop_oneof![like("[a09/]{0,600}"), like("(a{1,50}|[ -~]{1,9}){0,30}"), any::<Vec<u8>>()]
    }

    proptest! {
        #[test]
        fn every_key_reads_back_and_none_grows(key in keys(), before in keys()) {
            let bytes = written(&key, &before);
            let mut rest = &bytes[..];
            prop_assert!(bytes.len() <= key.len() + 2);
            prop_assert_eq!((read(&mut rest, &before), rest.len()), (Some(key), 0));
        }

        #[test]
        fn any_bytes_are_safe_to_read(bytes in any::<Vec<u8>>(), before in keys()) {
            prop_assert!(read(&mut &bytes[..], &before).is_none_or(|key| key.len() <= Label::MAX_KEY_BYTES));
        }
    }
}
