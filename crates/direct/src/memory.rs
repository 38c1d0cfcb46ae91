//! Memory that a device can read into and write from.

use std::ops::{Deref, DerefMut};

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// In a huge page a request is one segment for the device, and the kernel pins it in one step. Where the kernel has no
/// such page, the memory is still aligned.
pub struct HugePages {
    /// The part before `start` is never touched, so it takes no memory.
    allocation: Vec<u8>,
    start: usize,
    len: usize,
}

impl HugePages {
    pub fn new(count: usize) -> Self {
        let len = count * HUGE_PAGE_BYTES;
        let allocation = vec![0_u8; len + HUGE_PAGE_BYTES];
        let mut pages = Self { start: allocation.as_ptr().align_offset(HUGE_PAGE_BYTES), allocation, len };
        // SAFETY: the pages are mapped, and this advice changes none of their bytes.
        #[cfg(target_os = "linux")]
        unsafe {
            libc::madvise(pages.as_mut_ptr().cast(), len, libc::MADV_HUGEPAGE)
        };
        pages
    }
}

impl Deref for HugePages {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.allocation[self.start..][..self.len]
    }
}

impl DerefMut for HugePages {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.allocation[self.start..][..self.len]
    }
}

impl std::fmt::Debug for HugePages {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_struct("HugePages").field("len", &self.len).finish_non_exhaustive()
    }
}
