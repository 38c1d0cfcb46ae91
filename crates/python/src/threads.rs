//! The client's reading threads, which fill `bytes` objects without the GIL.

use pyo3::prelude::*;
use reshuffle_client::ReadThreads;

use crate::{
    Item, Slice, item, own_process::OwnProcess, positions::Positions, unfilled_bytes::UnfilledBytes,
};

/// A call hands over further runs until it has so much, which is then still in the processor's cache.
const ENOUGH_BYTES: usize = 1 << 20;

#[pyclass(frozen, module = "reshuffle._native")]
pub struct Threads {
    slice: Py<Slice>,
    threads: OwnProcess<ReadThreads<UnfilledBytes>>,
}

#[pymethods]
impl Threads {
    #[new]
    fn new(slice: Py<Slice>, count: usize) -> Self {
        let threads = OwnProcess::new(ReadThreads::new(slice.get().0.clone(), count));
        Self { slice, threads }
    }

    /// Says which positions will be asked for next: from now on, or after those that are expected already.
    fn expect(&self, py: Python, positions: Positions, samples_ahead: usize, anew: bool) -> PyResult<()> {
        let expect = |threads: &mut ReadThreads<_>| {
            if anew {
                threads.forget();
            }
            threads.expect(&positions.0, samples_ahead);
            threads.begin_runs(|len| UnfilledBytes::new(py, len))
        };
        self.threads.with(expect).unwrap_or(Ok(()))
    }

    /// As [`Slice::read_some`], which also reads whatever the threads have not.
    fn read_some<'py>(&self, py: Python<'py>, positions: Positions) -> PyResult<Vec<Item<'py>>> {
        let (slice, Positions(mut positions)) = (self.slice.get(), positions);
        let take = |threads: &mut ReadThreads<_>| {
            let (mut items, mut bytes) = (Vec::with_capacity(positions.len()), 0);
            loop {
                let rest = &positions[items.len()..];
                let taken = py.detach(|| threads.take(&slice.0, rest));
                threads.begin_runs(|len| UnfilledBytes::new(py, len))?;
                let is_last = taken.is_empty() || taken.len() == rest.len();
                taken.iter().for_each(|(_, stored, _)| stored.prefetch());
                for (sample, stored, original) in taken {
                    bytes += original.as_ref().map_or(sample.size(), Vec::len);
                    // SAFETY: each sample that is taken has filled its buffer.
                    items.push(unsafe { item(py, &sample, stored, original) }?);
                }
                if is_last || bytes >= ENOUGH_BYTES || !threads.has_next() {
                    return PyResult::Ok(items);
                }
            }
        };
        match self.threads.with(take).transpose()? {
            Some(items) if !items.is_empty() => return Ok(items),
            Some(_) => positions.truncate(1),
            None => {}
        }
        slice.read_some(py, Positions(positions))
    }
}
