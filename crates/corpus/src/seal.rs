//! Records that carry their own checksum: eight bytes of it, then the value in postcard.

use postcard::ser_flavors::{Flavor, Size};
use serde::{Serialize, Serializer, de::DeserializeOwned};
use twox_hash::XxHash3_64;

const CHECKSUM_BYTES: usize = 8;

/// A record unseals only under the same `seed`, which ties it to its place.
pub fn seal(value: &impl Serialize, seed: u64) -> Vec<u8> {
    let mut sealed = Vec::with_capacity(128);
    sealed.extend([0; CHECKSUM_BYTES]);
    let mut sealed =
        postcard::serialize_with_flavor(value, Appending(sealed)).expect("these types always encode");
    let checksum = XxHash3_64::oneshot_with_seed(seed, &sealed[CHECKSUM_BYTES..]);
    sealed[..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
    sealed
}

/// The length of what [`seal`] would give.
pub fn sealed_bytes(value: &impl Serialize) -> usize {
    CHECKSUM_BYTES
        + postcard::serialize_with_flavor(value, Size::default()).expect("these types always encode")
}

/// Checks a record that has no padding, without decoding it.
pub fn is_sealed(sealed: &[u8], seed: u64) -> bool {
    let parts = sealed.split_first_chunk::<CHECKSUM_BYTES>();
    parts.is_some_and(|(checksum, body)| XxHash3_64::oneshot_with_seed(seed, body).to_le_bytes() == *checksum)
}

/// For `serialize_with`. It gives the same encoding as serde's own, which takes a byte at a time.
pub fn as_bytes<S: Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
    to.serialize_bytes(bytes)
}

/// Ignores padding after the value.
pub fn unseal<T: DeserializeOwned>(sealed: &[u8], seed: u64) -> Option<T> {
    unseal_first(sealed, seed).map(|(value, _)| value)
}

/// With whatever follows the value.
pub fn unseal_first<T: DeserializeOwned>(sealed: &[u8], seed: u64) -> Option<(T, &[u8])> {
    let (checksum, body) = sealed.split_first_chunk::<CHECKSUM_BYTES>()?;
    let (value, rest) = postcard::take_from_bytes(body).ok()?;
    let found = XxHash3_64::oneshot_with_seed(seed, &body[..body.len() - rest.len()]);
    (found.to_le_bytes() == *checksum).then_some((value, rest))
}

/// Has postcard append to a vector. Its own `to_extend` makes an iterator of each byte and slice.
struct Appending(Vec<u8>);

impl Flavor for Appending {
    type Output = Vec<u8>;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Vec<u8>> {
        Ok(self.0)
    }
}
