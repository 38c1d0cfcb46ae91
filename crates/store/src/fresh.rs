//! The records of a write that has ended. Whoever lists their samples need not read them back from the index.

use reshuffle_plan::RecordId;

use crate::{
    holdings::CopyId,
    record::{Description, IndexRecord, Slot},
    space::total_len,
    store::Store,
};

#[derive(Debug)]
pub struct FreshRecords {
    pub(crate) records: Vec<(Slot, IndexRecord)>,
    pub(crate) since: Since,
}

/// A point in the series of the store's copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Since(pub(crate) CopyId);

impl FreshRecords {
    /// None of them was placed before.
    pub fn since(&self) -> Since {
        self.since
    }

    pub fn samples(&self) -> impl ExactSizeIterator<Item = RecordId> {
        self.records.iter().map(|(_, record)| record.sample)
    }

    /// For one of [`Self::samples`]. Absent if that depends on whether it has been verified since.
    pub fn describe(&self, nth: usize) -> Option<Description<&[u8]>> {
        let (_, IndexRecord { key, hash, extents, original_size, .. }) = &self.records[nth];
        let original_size = Some(original_size.get(key, total_len(extents), false)?);
        Some(Description { key, hash: *hash, extents: extents[..].into(), original_size })
    }
}

impl Store {
    /// Whether each copy that was placed since then is still held, and has not moved.
    pub fn has_kept_all(&self, since: Since) -> bool {
        !self.held.has_removed_any_from(since.0)
    }
}
