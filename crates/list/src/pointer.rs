//! The table at the start of a list, which leads from a position to its record.

use std::{ops::Range, slice, sync::atomic::AtomicU64};

use memmap2::MmapRaw;

pub(crate) const POINTER_BYTES: usize = size_of::<AtomicU64>();
const IS_READABLE: u64 = 1;
const LEN_BITS: u32 = 24;
pub(crate) const OFFSET_BITS: u32 = 39;

/// From the highest bits down: a record's offset in the file, its length, and whether the sample is readable.
#[derive(Clone, Copy, Debug)]
pub struct Pointer(pub(crate) u64);

impl Pointer {
    /// Absent if the record is too long, or too far into the file.
    pub(crate) fn to(offset: u64, len: u64) -> Option<Self> {
        (offset >> OFFSET_BITS == 0 && len >> LEN_BITS == 0).then_some(Self((offset << LEN_BITS | len) << 1))
    }

    /// Absent if the position has no record.
    pub(crate) fn record(self) -> Option<Range<usize>> {
        let (offset, len) = (self.0 >> (1 + LEN_BITS), (self.0 >> 1) % (1 << LEN_BITS));
        (len > 0).then_some(offset as usize..(offset + len) as usize)
    }

    pub(crate) fn is_readable(self) -> bool {
        self.0 & IS_READABLE != 0
    }

    pub(crate) fn with_readable(self, is_readable: bool) -> Self {
        Self(self.0 & !IS_READABLE | u64::from(is_readable))
    }
}

/// The first `count` pointers of a mapped list, whose file must be so long.
pub(crate) fn table(map: &MmapRaw, count: usize) -> &[AtomicU64] {
    assert!(count * POINTER_BYTES <= map.len(), "the table lies inside the mapping");
    // SAFETY: a mapping is aligned to a page, and this one is long enough and outlives the result. Every process
    // uses these bytes only as atomics.
    unsafe { slice::from_raw_parts(map.as_ptr().cast(), count) }
}
