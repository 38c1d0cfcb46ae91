//! The system's allocator, with huge pages for long tables.
//!
//! A worker looks samples up at random in tables of up to hundreds of megabytes. With pages of 4 KiB nearly every look
//! misses the TLB, and most distributions give huge pages only to a program that asks.

use std::alloc::{GlobalAlloc, Layout, System};

/// More than any block's buffer, so that jobs with short slices take no more memory for this.
const LEAST_BYTES: usize = 6 << 20;
/// Where pages are larger, the advice is mostly refused, and less needed.
const PAGE_BYTES: usize = 4096;

pub struct HugePages;

fn advised(memory: *mut u8, bytes: usize) -> *mut u8 {
    if bytes >= LEAST_BYTES && !memory.is_null() {
        let before = memory.addr() % PAGE_BYTES;
        // SAFETY: the pages are mapped, and this advice changes none of their bytes.
        #[cfg(target_os = "linux")]
        unsafe {
            libc::madvise(memory.wrapping_sub(before).cast(), before + bytes, libc::MADV_HUGEPAGE)
        };
    }
    memory
}

// SAFETY: every call goes to `System` unchanged, and so does its answer to the caller.
unsafe impl GlobalAlloc for HugePages {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        advised(unsafe { System.alloc(layout) }, layout.size())
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        advised(unsafe { System.alloc_zeroed(layout) }, layout.size())
    }

    unsafe fn realloc(&self, memory: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        advised(unsafe { System.realloc(memory, layout, bytes) }, bytes)
    }

    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
        unsafe { System.dealloc(memory, layout) }
    }
}
