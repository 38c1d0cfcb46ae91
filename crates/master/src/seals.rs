//! Masters seal the records that they hand to workers, so that no worker can make one up.
//!
//! Only masters check seals, and all have the same credentials, so a keyed hash will do. A job without
//! credentials has no roles to keep apart, and no seals.

use reshuffle_wire::{control::Seal, legacy, record::JobRecord, stored};

#[derive(Clone, Default)]
pub struct Sealer {
    key: Option<[u8; 32]>,
}

impl Sealer {
    /// `secret` is one that all masters of the job have, and nobody else.
    pub fn new(secret: &[u8]) -> Self {
        Self { key: Some(blake3::derive_key("reshuffle: a master's seals", secret)) }
    }

    /// Seals a record that this master has made. It cannot vouch for fields that it does not know, so it drops them.
    pub fn sealed(&self, mut record: JobRecord) -> JobRecord {
        record.payload.unknown = None;
        JobRecord {
            seal: self.key.and_then(|key| Some(seal_of(&key, &stored::sealed_bytes(&record)?))),
            ..record
        }
    }

    pub(crate) fn has_credentials(&self) -> bool {
        self.key.is_some()
    }

    pub fn accepts(&self, record: &JobRecord) -> bool {
        self.key.is_none() || self.could_have_made(record)
    }

    /// Whether the record's master had the same credentials, or likewise none.
    pub(crate) fn could_have_made(&self, record: &JobRecord) -> bool {
        let Some((key, seal)) = self.key.zip(record.seal) else {
            return self.key.is_none() && record.seal.is_none();
        };
        // The two encodings never agree: one begins as a MessagePack map, and the other with the word "record".
        let covers = |bytes: Option<Vec<u8>>| bytes.is_some_and(|bytes| seal_of(&key, &bytes) == seal);
        covers(stored::sealed_bytes(record)) || covers(legacy::sealed_bytes(record))
    }
}

fn seal_of(key: &[u8; 32], bytes: &[u8]) -> Seal {
    let hash = blake3::keyed_hash(key, bytes);
    let (words, _) = hash.as_bytes().as_chunks();
    Seal([words[0], words[1]].map(u64::from_le_bytes))
}
