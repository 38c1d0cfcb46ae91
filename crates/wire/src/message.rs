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
    let mut bytes = postcard::to_extend(value, vec![0; LENGTH_BYTES]).expect("writing to a Vec cannot fail");
    let length = (bytes.len() - LENGTH_BYTES) as u32;
    bytes[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    bytes.into()
}

/// Reads a message's body, which is what follows its length.
pub fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T, Malformed> {
    match postcard::take_from_bytes(body) {
        Ok((value, [])) => Ok(value),
        _ => Err(Malformed("message")),
    }
}

pub fn body_length(prefix: [u8; LENGTH_BYTES]) -> Result<usize, Malformed> {
    Some(u32::from_le_bytes(prefix) as usize).filter(|&n| n <= MAX_MESSAGE_BYTES).ok_or(Malformed("length"))
}
