//! Records that carry their own checksum: eight bytes of it, then the value in postcard.

use serde::{Serialize, de::DeserializeOwned};
use twox_hash::XxHash3_64;

const CHECKSUM_BYTES: usize = 8;

/// A record unseals only under the same `seed`, which ties it to its place.
pub fn seal(value: &impl Serialize, seed: u64) -> Vec<u8> {
    let mut sealed = Vec::with_capacity(128);
    sealed.extend([0; CHECKSUM_BYTES]);
    let mut sealed = postcard::to_extend(value, sealed).expect("these types always encode");
    let checksum = XxHash3_64::oneshot_with_seed(seed, &sealed[CHECKSUM_BYTES..]);
    sealed[..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
    sealed
}

/// Ignores padding after the value.
pub fn unseal<T: DeserializeOwned>(sealed: &[u8], seed: u64) -> Option<T> {
    let (checksum, body) = sealed.split_first_chunk::<CHECKSUM_BYTES>()?;
    let (value, padding) = postcard::take_from_bytes(body).ok()?;
    let found = XxHash3_64::oneshot_with_seed(seed, &body[..body.len() - padding.len()]);
    (found.to_le_bytes() == *checksum).then_some(value)
}
