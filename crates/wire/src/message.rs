//! Encodes and decodes messages. On every link, a message is a length of four little-endian bytes and then a
//! body of that length.
//!
//! | link | body |
//! |---|---|
//! | to and from the master | a [version](crate::version), MessagePack with named fields, and the CRC-32 of both |
//! | to and from a relay | postcard, since every burst pays for these bytes. Only the hello has a version |
//! | between trainer and worker | a version, then postcard |

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::version::{self, OtherVersion};

pub const LENGTH_BYTES: usize = 4;
pub const CHECKSUM_BYTES: usize = 4;
pub const MAX_MESSAGE_BYTES: usize = 32 << 20;
/// Bounds the stack that skipping an unknown field takes. Our own messages nest less than half as deep.
const MAX_NESTING: usize = 32;

/// What a peer sent breaks the protocol. Names the part that does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed {0}")]
pub struct Malformed(pub &'static str);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error(transparent)]
    OtherVersion(#[from] OtherVersion),
    #[error(transparent)]
    Malformed(#[from] Malformed),
}

/// All that can be sent in one direction of one kind of link. Use it through [`encode`] and [`decode`].
pub trait Message: Sized {
    fn write(&self, out: &mut Vec<u8>);

    /// Also returns the raw tail that follows the message, if any.
    fn read(body: &[u8]) -> Result<(Self, &[u8]), DecodeError>;
}

/// Encodes a whole message, length included.
pub fn encode(message: &impl Message) -> Bytes {
    encode_head(message, 0).into()
}

/// Encodes the start of a message whose last `tail_bytes` are raw, so that payload is never serialised.
pub fn encode_head(message: &impl Message, tail_bytes: usize) -> Vec<u8> {
    let mut head = Vec::with_capacity(64);
    head.extend([0; LENGTH_BYTES]);
    message.write(&mut head);
    let length = (head.len() - LENGTH_BYTES + tail_bytes) as u32;
    head[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    head
}

/// Decodes a message's body, which is what follows its length.
pub fn decode<M: Message>(body: &[u8]) -> Result<M, DecodeError> {
    match M::read(body)? {
        (message, []) => Ok(message),
        _ => Err(Malformed("message").into()),
    }
}

/// Decodes a body that may end in a raw tail, and returns that too.
pub fn decode_head<M: Message>(body: &[u8]) -> Result<(M, &[u8]), DecodeError> {
    M::read(body)
}

/// Reads the length in front of a body, and refuses one that is too long.
pub fn body_length(prefix: [u8; LENGTH_BYTES]) -> Result<usize, Malformed> {
    Some(u32::from_le_bytes(prefix) as usize).filter(|&n| n <= MAX_MESSAGE_BYTES).ok_or(Malformed("length"))
}

/// Writes the body of a control message. It has a checksum, since TCP's is weak and a proxy computes that anew.
pub fn write_control(value: &impl Serialize, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend(version::NODES.header());
    rmp_serde::encode::write_named(out, value).expect("writing to a Vec cannot fail");
    out.extend(checksum(&out[start..]));
}

/// Reads the body of a control message, and skips the fields that `T` does not have.
pub fn read_control<T: DeserializeOwned>(body: &[u8]) -> Result<(T, &[u8]), DecodeError> {
    // The version comes first, since another version may have no checksum.
    let (fields, _) = version::NODES
        .strip_header(body)?
        .split_last_chunk()
        .filter(|(_, sum)| **sum == checksum(&body[..body.len() - CHECKSUM_BYTES]))
        .ok_or(Malformed("message: its checksum is wrong"))?;
    let mut decoder = rmp_serde::Deserializer::from_read_ref(fields);
    decoder.set_max_depth(MAX_NESTING);
    let value = T::deserialize(&mut decoder).map_err(|_| Malformed("message"))?;
    // This decoder copies no names, but shows where it stands only by failing to read on.
    match bool::deserialize(&mut decoder) {
        Err(rmp_serde::decode::Error::InvalidMarkerRead(_)) => Ok((value, &[])),
        _ => Err(Malformed("message").into()),
    }
}

/// The checksum that follows these bytes in a control message.
pub fn checksum(bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    crc32fast::hash(bytes).to_le_bytes()
}

pub(crate) fn write_compact(value: &impl Serialize, out: &mut Vec<u8>) {
    postcard::to_io(value, out).expect("writing to a Vec cannot fail");
}

pub(crate) fn read_compact<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), DecodeError> {
    Ok(postcard::take_from_bytes(bytes).map_err(|_| Malformed("message"))?)
}

/// Writes a number as postcard does: seven bits a byte, the lowest first.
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
