//! Reads each batch's samples end to end into one buffer, so that they need no copy and no `bytes` objects.
//!
//! Only a batch whose samples are all ready, sound and uncompressed can be read so. The caller reads any other in the
//! ordinary way. See journal/batches-in-place.md.

use std::{collections::VecDeque, mem::MaybeUninit, slice, sync::Arc};

use pyo3::{
    exceptions::PyValueError,
    prelude::*,
    types::{PyByteArray, PyString},
};
use reshuffle_client::{Buffer, ReadThreads, ReadySample};

use crate::{Slice, key_as_text, own_process::OwnProcess, positions::Positions};

/// (the buffer, the offsets as native `i64`, the keys)
type Joined<'py> = (Py<PyAny>, Bound<'py, PyByteArray>, Vec<Bound<'py, PyString>>);

#[pyclass(frozen, module = "reshuffle._native")]
pub struct Joiner {
    slice: Py<Slice>,
    /// Given a length, it returns a new buffer of so many bytes, and that buffer's address.
    allocate: Py<PyAny>,
    state: OwnProcess<State>,
}

struct State {
    threads: ReadThreads<Window>,
    batches: VecDeque<Batch>,
    /// The windows of the expected samples that the threads have not been given yet.
    windows: VecDeque<Window>,
}

struct Batch {
    positions: Vec<usize>,
    offsets: Vec<u8>,
    buffer: Arc<Py<PyAny>>,
}

/// One sample's part of a buffer. It keeps the buffer alive, since a thread may still write to a forgotten batch.
struct Window {
    _buffer: Arc<Py<PyAny>>,
    address: usize,
    len: usize,
}

impl Buffer for Window {
    fn bytes(&mut self) -> &mut [MaybeUninit<u8>] {
        if self.len == 0 {
            return &mut [];
        }
        // SAFETY: windows lie inside their buffer and do not overlap. No Python code uses a buffer before all of its
        // windows have been taken back from the threads.
        unsafe { slice::from_raw_parts_mut(self.address as *mut _, self.len) }
    }
}

#[pymethods]
impl Joiner {
    #[new]
    fn new(slice: Py<Slice>, threads: usize, allocate: Py<PyAny>) -> Self {
        let threads = ReadThreads::new(slice.get().0.clone(), threads);
        let state = OwnProcess::new(State { threads, batches: VecDeque::new(), windows: VecDeque::new() });
        Self { slice, allocate, state }
    }

    /// Begins to read a batch that follows the expected ones. Returns false if it cannot be read in place.
    fn expect(&self, py: Python, positions: Positions, samples_ahead: usize) -> PyResult<bool> {
        let Positions(positions) = positions;
        let samples = self.slice.get().0.ready(&positions, usize::MAX);
        if samples.is_empty() || samples.len() < positions.len() || !samples.iter().all(ReadySample::is_plain)
        {
            return Ok(false);
        }
        let bytes = samples.iter().try_fold(0_usize, |sum, it| sum.checked_add(it.size()));
        let Some(bytes) = bytes else { return Ok(false) };
        let (buffer, address): (Py<PyAny>, usize) = self.allocate.call1(py, (bytes,))?.extract(py)?;
        let expect = |state: &mut State| {
            let (buffer, mut offsets, mut end) = (Arc::new(buffer), 0_i64.to_ne_bytes().to_vec(), 0);
            for len in samples.iter().map(ReadySample::size) {
                state.windows.push_back(Window { _buffer: buffer.clone(), address: address + end, len });
                end += len;
                offsets.extend((end as i64).to_ne_bytes());
            }
            state.threads.expect(&positions, samples_ahead);
            state.batches.push_back(Batch { positions, offsets, buffer });
            state.begin_runs().map(|()| true)
        };
        self.state.with(expect).unwrap_or(Ok(false))
    }

    /// Whether the threads could begin another batch at once.
    fn has_room(&self) -> bool {
        self.state.with(|state| state.windows.is_empty() && state.threads.has_room()).unwrap_or(false)
    }

    /// The first expected batch, if it has these positions and all were read. Otherwise all batches are forgotten.
    fn take<'py>(&self, py: Python<'py>, positions: Positions) -> PyResult<Option<Joined<'py>>> {
        let take = |state: &mut State| {
            let outcome = state.take(py, self.slice.get(), &positions.0);
            if !matches!(outcome, Ok(Some(_))) {
                state.forget();
            }
            outcome
        };
        self.state.with(take).unwrap_or(Ok(None))
    }

    fn forget(&self) {
        self.state.with(State::forget);
    }
}

impl State {
    fn begin_runs(&mut self) -> PyResult<()> {
        self.threads.begin_runs(|len| {
            let window = self.windows.pop_front().filter(|it| it.len == len);
            window.ok_or_else(|| PyValueError::new_err("a sample's length has changed in the list"))
        })
    }

    fn take<'py>(
        &mut self,
        py: Python<'py>,
        slice: &Slice,
        positions: &[usize],
    ) -> PyResult<Option<Joined<'py>>> {
        let Some(batch) = self.batches.pop_front().filter(|it| it.positions == positions) else {
            return Ok(None);
        };
        let mut keys = Vec::with_capacity(positions.len());
        while keys.len() < positions.len() {
            self.begin_runs()?;
            let rest = &positions[keys.len()..];
            let taken = py.detach(|| self.threads.take(&slice.0, rest));
            if taken.is_empty() || taken.iter().any(|(_, _, original)| original.is_some()) {
                return Ok(None);
            }
            for (sample, ..) in taken {
                keys.push(key_as_text(py, sample.key())?);
            }
        }
        Ok(Some((batch.buffer.clone_ref(py), PyByteArray::new(py, &batch.offsets), keys)))
    }

    fn forget(&mut self) {
        self.threads.forget();
        self.batches.clear();
        self.windows.clear();
    }
}
