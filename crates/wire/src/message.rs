//! Every link carries messages: a length of four little-endian bytes, then that many bytes.

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

pub const LENGTH_BYTES: usize = 4;
pub const MAX_MESSAGE_BYTES: usize = 32 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed {0}")]
pub struct Malformed(pub &'static str);

/// A whole message, length included.
pub fn encode(value: &impl Serialize) -> Bytes {
    encode_head(value, 0).into()
}

/// The start of a message whose last `tail_bytes` are raw, so that payload is never serialised.
pub fn encode_head(value: &impl Serialize, tail_bytes: usize) -> Vec<u8> {
    let mut head = Vec::with_capacity(64);
    head.extend([0; LENGTH_BYTES]);
    let mut head = postcard::to_extend(value, head).expect("writing to a Vec cannot fail");
    let length = (head.len() - LENGTH_BYTES + tail_bytes) as u32;
    head[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    head
}

/// Reads a message's body, which is what follows its length.
pub fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T, Malformed> {
    match decode_head(body)? {
        (value, []) => Ok(value),
        _ => Err(Malformed("message")),
    }
}

/// Reads a body that may end in a raw tail, and returns that too.
pub fn decode_head<T: DeserializeOwned>(body: &[u8]) -> Result<(T, &[u8]), Malformed> {
    postcard::take_from_bytes(body).map_err(|_| Malformed("message"))
}

pub fn body_length(prefix: [u8; LENGTH_BYTES]) -> Result<usize, Malformed> {
    Some(u32::from_le_bytes(prefix) as usize).filter(|&n| n <= MAX_MESSAGE_BYTES).ok_or(Malformed("length"))
}

/// A number as messages hold it: seven bits a byte, the lowest first.
pub(crate) fn put_varint(mut number: u64, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

pub(crate) fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let (number, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(number)
}

/// Deserialises a list, refusing it before it grows past `MAX` items.
pub(crate) fn at_most<'de, D, T, const MAX: usize>(deserializer: D) -> Result<Vec<T>, D::Error>
where
    D: serde::Deserializer<'de>,
    T: serde::Deserialize<'de>,
{
    struct Bounded<T, const MAX: usize>(std::marker::PhantomData<T>);

    impl<'de, T: serde::Deserialize<'de>, const MAX: usize> serde::de::Visitor<'de> for Bounded<T, MAX> {
        type Value = Vec<T>;

        fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
            write!(f, "at most {MAX} items")
        }

        fn visit_seq<A: serde::de::SeqAccess<'de>>(self, mut source: A) -> Result<Vec<T>, A::Error> {
            let mut items = Vec::new();
            while let Some(item) = source.next_element()? {
                if items.len() == MAX {
                    return Err(serde::de::Error::invalid_length(MAX + 1, &self));
                }
                items.push(item);
            }
            Ok(items)
        }
    }

    deserializer.deserialize_seq(Bounded::<T, MAX>(std::marker::PhantomData))
}
