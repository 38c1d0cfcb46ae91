//! A new `bytes` to read a sample into. PyO3 offers only to zero one first, or to copy into it, and one at a time.

use std::{mem::MaybeUninit, ptr, slice};

use pyo3::{ffi, prelude::*, types::PyBytes};
use reshuffle_client::Buffer;

use crate::freed_memory;

/// No Python code can see the object until [`Self::assume_filled`], so any thread may write it without the GIL.
pub struct UnfilledBytes {
    object: Py<PyAny>,
    contents: *mut MaybeUninit<u8>,
    len: usize,
}

// SAFETY: `contents` points into `object`, which may be sent, and which nothing else refers to.
unsafe impl Send for UnfilledBytes {}

impl UnfilledBytes {
    pub fn new(py: Python, len: usize) -> PyResult<Self> {
        let signed_len = len.try_into()?;
        freed_memory::keep_for_samples_of(len);
        // SAFETY: given no contents, this returns a new reference to an uninitialised `bytes`, or sets an error.
        let object = unsafe {
            Bound::from_owned_ptr_or_err(py, ffi::PyBytes_FromStringAndSize(ptr::null(), signed_len))
        }?;
        // SAFETY: the object is a `bytes`.
        let contents = unsafe { ffi::PyBytes_AsString(object.as_ptr()) }.cast();
        Ok(Self { object: object.unbind(), contents, len })
    }

    /// Begins to fetch the cache lines that the interpreter and `free` will write, which a reading thread wrote last.
    pub fn prefetch(&self) {
        #[cfg(target_arch = "x86_64")]
        for line in [self.object.as_ptr().cast::<i8>(), self.contents.wrapping_add(self.len + 8).cast()] {
            // SAFETY: a prefetch may name any address.
            unsafe { std::arch::x86_64::_mm_prefetch(line, std::arch::x86_64::_MM_HINT_ET0) };
        }
    }

    /// # Safety
    ///
    /// All of [`Buffer::bytes`] must have been written.
    pub unsafe fn assume_filled(self, py: Python) -> Bound<PyBytes> {
        // SAFETY: `new` made a `bytes`.
        unsafe { self.object.into_bound(py).cast_into_unchecked() }
    }
}

impl Buffer for UnfilledBytes {
    fn bytes(&mut self) -> &mut [MaybeUninit<u8>] {
        // SAFETY: the object is a `bytes` of this length. We hold its only reference, unless it is the empty one.
        unsafe { slice::from_raw_parts_mut(self.contents, self.len) }
    }
}
