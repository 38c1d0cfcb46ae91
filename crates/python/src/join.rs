//! Copies a batch's samples end to end into one buffer.

use std::{mem::MaybeUninit, slice};

use pyo3::{exceptions::PyValueError, prelude::*, types::PyBytes};

/// Fills the `len` bytes at `address`, without the GIL. The caller owns that memory, as a tensor's.
#[pyfunction]
pub fn join_into(py: Python, samples: Vec<Bound<PyBytes>>, address: usize, len: usize) -> PyResult<()> {
    let samples = Vec::from_iter(samples.iter().map(|it| it.as_bytes()));
    if samples.iter().map(|it| it.len()).sum::<usize>() != len {
        return Err(PyValueError::new_err("the buffer has another length than the samples"));
    }
    if len > 0 {
        // SAFETY: the only caller passes a new tensor of this length, which nothing else can see yet.
        let mut rest = unsafe { slice::from_raw_parts_mut(address as *mut MaybeUninit<u8>, len) };
        py.detach(move || {
            for sample in samples {
                rest.split_off_mut(..sample.len()).expect("the lengths add up").write_copy_of_slice(sample);
            }
        });
    }
    Ok(())
}
