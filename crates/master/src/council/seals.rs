//! Masters seal the records that they hand to workers, so that no worker can make one up.
//!
//! Only masters check seals, and all have the same credentials, so a keyed hash will do. A job without
//! credentials has no roles to keep apart, and no seals.

use reshuffle_wire::{control::Seal, record::JobRecord};

#[derive(Clone, Default)]
pub struct Sealer {
    key: Option<[u8; 32]>,
}

impl Sealer {
    /// `secret` is one that all masters of the job have, and nobody else.
    pub fn new(secret: &[u8]) -> Self {
        Self { key: Some(blake3::derive_key("reshuffle: a master's seals", secret)) }
    }

    pub fn sealed(&self, record: JobRecord) -> JobRecord {
        JobRecord { seal: self.seal_of(&record), ..record }
    }

    pub(crate) fn has_credentials(&self) -> bool {
        self.key.is_some()
    }

    pub fn accepts(&self, record: &JobRecord) -> bool {
        self.key.is_none() || self.could_have_made(record)
    }

    /// Whether the record's master had the same credentials, or likewise none.
    pub(crate) fn could_have_made(&self, record: &JobRecord) -> bool {
        self.seal_of(record) == record.seal
    }

    fn seal_of(&self, record: &JobRecord) -> Option<Seal> {
        let key = self.key.as_ref()?;
        let JobRecord { run, number, voters, earlier_voters, is_committed, payload, seal: _ } = record;
        let bytes =
            postcard::to_stdvec(&("record", run, number, voters, earlier_voters, is_committed, payload));
        let hash = blake3::keyed_hash(
            key,
            &[bytes.expect("writing to a Vec cannot fail"), payload.trailer()].concat(),
        );
        let (words, _) = hash.as_bytes().as_chunks();
        Some(Seal([words[0], words[1]].map(u64::from_le_bytes)))
    }
}
