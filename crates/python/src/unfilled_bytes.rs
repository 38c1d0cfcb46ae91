//! A new `bytes` to read a sample into. PyO3 offers only to zero one first, or to copy into it, and one at a time.

use std::{mem::MaybeUninit, ptr, slice};

use pyo3::{ffi, prelude::*, types::PyBytes};

use crate::freed_memory;

/// No Python code can see the object until [`Self::assume_filled`], so it may be written without the GIL.
pub struct UnfilledBytes<'py> {
    object: Bound<'py, PyAny>,
    len: usize,
}

impl<'py> UnfilledBytes<'py> {
    pub fn new(py: Python<'py>, len: usize) -> PyResult<Self> {
        let signed_len = len.try_into()?;
        freed_memory::keep_for_samples_of(len);
        // SAFETY: given no contents, this returns a new reference to an uninitialised `bytes`, or sets an error.
        let object = unsafe {
            Bound::from_owned_ptr_or_err(py, ffi::PyBytes_FromStringAndSize(ptr::null(), signed_len))
        }?;
        Ok(Self { object, len })
    }

    pub fn buffer(&mut self) -> &mut [MaybeUninit<u8>] {
        // SAFETY: the object is a `bytes` of this length. We hold its only reference, unless it is the empty one.
        unsafe { slice::from_raw_parts_mut(ffi::PyBytes_AsString(self.object.as_ptr()).cast(), self.len) }
    }

    /// # Safety
    ///
    /// All of [`Self::buffer`] must have been written.
    pub unsafe fn assume_filled(self) -> Bound<'py, PyBytes> {
        // SAFETY: `new` made a `bytes`.
        unsafe { self.object.cast_into_unchecked() }
    }
}
