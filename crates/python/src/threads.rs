//! The client's reading threads, which fill `bytes` objects without the GIL.

use std::{process, sync::Mutex};

use pyo3::prelude::*;
use reshuffle_client::ReadThreads;

use crate::{Item, Slice, item, unfilled_bytes::UnfilledBytes};

#[pyclass(frozen, module = "reshuffle._native")]
pub struct Threads {
    slice: Py<Slice>,
    /// Absent only while this is being dropped.
    threads: Option<Mutex<ReadThreads<UnfilledBytes>>>,
    process: u32,
}

#[pymethods]
impl Threads {
    #[new]
    fn new(slice: Py<Slice>, count: usize) -> Self {
        let threads = Some(Mutex::new(ReadThreads::new(slice.get().0.clone(), count)));
        Self { slice, threads, process: process::id() }
    }

    /// Says which positions will be asked for next: from now on, or after those that are expected already.
    fn expect(&self, py: Python, positions: Vec<usize>, samples_ahead: usize, anew: bool) -> PyResult<()> {
        let expect = |threads: &mut ReadThreads<_>| {
            if anew {
                threads.forget();
            }
            threads.expect(&positions, samples_ahead);
            threads.begin_runs(|len| UnfilledBytes::new(py, len))
        };
        self.with_threads(expect).unwrap_or(Ok(()))
    }

    /// As [`Slice::read_some`], which also reads whatever the threads have not.
    fn read_some<'py>(&self, py: Python<'py>, mut positions: Vec<usize>) -> PyResult<Vec<Item<'py>>> {
        let slice = self.slice.get();
        let take = |threads: &mut ReadThreads<_>| {
            let taken = py.detach(|| threads.take(&slice.0, &positions));
            threads.begin_runs(|len| UnfilledBytes::new(py, len)).map(|()| taken)
        };
        match self.with_threads(take).transpose()? {
            Some(taken) if !taken.is_empty() => {
                // SAFETY: each sample that is taken has filled its buffer.
                let made = |(sample, stored, original)| unsafe { item(py, &sample, stored, original) };
                return taken.into_iter().map(made).collect();
            }
            Some(_) => positions.truncate(1),
            None => {}
        }
        slice.read_some(py, positions)
    }
}

impl Threads {
    /// Absent in a forked child, and while another of Python's threads is using them.
    fn with_threads<T>(&self, act: impl FnOnce(&mut ReadThreads<UnfilledBytes>) -> T) -> Option<T> {
        let threads = self.threads.as_ref().filter(|_| self.process == process::id())?;
        threads.try_lock().ok().map(|mut threads| act(&mut threads))
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        if self.process != process::id() {
            std::mem::forget(self.threads.take());
        }
    }
}
