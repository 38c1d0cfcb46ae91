//! `reshuffle._native`: the client's calls, which give up the GIL while they block. python/reshuffle wraps
//! them in the public API.

mod freed_memory;
mod join;
mod joiner;
mod own_process;
mod positions;
mod row;
mod threads;
mod unfilled_bytes;

use std::{ops::ControlFlow, path::PathBuf, sync::Arc, time::Duration};

use pyo3::{
    exceptions::{PyIndexError, PyValueError},
    import_exception,
    prelude::*,
    types::{PyBytes, PyString},
};
use reshuffle_client::{
    self as client, Buffer, ClientError, Lease, LocalRank, OnWait, Progress, ReadySample, Refusal,
};
use reshuffle_plan::{Checkpoint, Epoch, Membership, Portion};

use crate::{positions::Positions, unfilled_bytes::UnfilledBytes};

import_exception!(reshuffle.errors, Error);
import_exception!(reshuffle.errors, MembershipMismatch);
import_exception!(reshuffle.errors, Refused);
import_exception!(reshuffle.errors, Removed);
import_exception!(reshuffle.errors, SampleDropped);
import_exception!(reshuffle.errors, SliceExpired);
import_exception!(reshuffle.errors, Timeout);
import_exception!(reshuffle.errors, Unreachable);
import_exception!(reshuffle.errors, Unreadable);

/// Samples are read together up to this much, which stays in the processor's cache and with the allocator.
const BATCH_BYTES: usize = 256 << 10;

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::{
        Slice, Worker, checkpoint, join::join_into, joiner::Joiner, pause_reads, resume_reads,
        row::unpack_row, threads::Threads,
    };

    /// The workspace's, which the program and the wheel have too.
    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");
}

#[pyclass(frozen, module = "reshuffle._native")]
struct Worker(client::Worker);

/// (id, corpus samples, members, last epoch released, whether this worker has a slice in it, classes,
/// their depths in the keys of training and validation samples, readers, most steps of an epoch, rounds, first step)
type Job = (
    String,
    u64,
    Vec<String>,
    Option<Epoch>,
    bool,
    Vec<String>,
    (u32, u32),
    Option<u32>,
    Option<u64>,
    u32,
    u32,
    Mixes,
);

/// For each mix: its first epoch, its value as a flag, and the rows that an epoch reads of each source.
type Mixes = Vec<(Epoch, String, reshuffle_plan::grid::Rows)>;

fn mixes_of(schedule: Option<&reshuffle_plan::grid::Schedule>) -> Mixes {
    let mixes = schedule.into_iter().flat_map(|it| it.mixes());
    mixes.map(|(mix, rows)| (mix.first_epoch(), mix.to_string(), rows.clone())).collect()
}

/// (the job's readers, the worker's, first step, steps of the epoch, holes, most holes of any reader, all holes)
type Steps<'a> = (u32, &'a [u32], u32, u32, &'a [u64], u32, u64);

#[pymethods]
impl Worker {
    #[new]
    fn new(socket: PathBuf, index: u16, of: u16) -> Self {
        Self(client::Worker::at(socket).with_rank(LocalRank { index, of }))
    }

    /// Waits until the worker listens on its socket.
    fn reach(&self, py: Python, timeout: Option<f64>) -> PyResult<()> {
        let timeout = duration(timeout)?;
        blocking(py, None, |on_wait| {
            client::Worker::connect_within(self.0.socket(), timeout, on_wait).map(drop)
        })
    }

    fn identify(&self, py: Python, timeout: Option<f64>) -> PyResult<(String, Option<Job>)> {
        let timeout = duration(timeout)?;
        let identity = blocking(py, None, |on_wait| self.0.identify(timeout, on_wait))?;
        let job = identity.job.map(|job| {
            let classes = job.classes.names.split_terminator('/').map(String::from).collect();
            let depths = (job.classes.depth, job.classes.validation_depth);
            let (readers, most_steps) = job.readers.unzip();
            (
                job.id.to_string(),
                job.corpus_samples,
                job.members.into(),
                job.epoch,
                job.has_slice,
                classes,
                depths,
                readers,
                most_steps,
                job.rounds,
                job.first_step,
                mixes_of(job.schedule.as_ref()),
            )
        });
        Ok((identity.name, job))
    }

    fn validation(
        &self,
        py: Python,
        members: Option<Vec<String>>,
        timeout: Option<f64>,
        observer: Option<Py<PyAny>>,
    ) -> PyResult<Slice> {
        let members = members.map(Membership::new).transpose().map_err(value_error)?;
        let timeout = duration(timeout)?;
        blocking(py, observer.as_ref(), |on_wait| self.0.validation(members, timeout, on_wait))
            .map(Slice::from)
    }

    #[expect(clippy::too_many_arguments, reason = "they are those of `Worker.epoch`, in Python")]
    fn epoch(
        &self,
        py: Python,
        epoch: Epoch,
        checkpoint: Option<&str>,
        members: Option<Vec<String>>,
        early_start: Option<u32>,
        timeout: Option<f64>,
        observer: Py<PyAny>,
    ) -> PyResult<Slice> {
        let members = members.map(Membership::new).transpose().map_err(value_error)?;
        let portion =
            Portion { epoch, checkpoint: checkpoint.map(str::parse).transpose().map_err(value_error)? };
        let timeout = duration(timeout)?;
        let worker = self.0.clone().with_early_start(early_start);
        blocking(py, Some(&observer), |on_wait| worker.epoch(portion, members, timeout, on_wait))
            .map(Slice::from)
    }
}

#[pyclass(frozen, weakref, module = "reshuffle._native")]
struct Slice(Arc<client::Slice>);

impl From<client::Slice> for Slice {
    fn from(slice: client::Slice) -> Self {
        Self(slice.into())
    }
}

/// (key, sample)
type Item<'py> = (Bound<'py, PyString>, Bound<'py, PyBytes>);

#[pymethods]
impl Slice {
    #[staticmethod]
    fn reopen(py: Python, socket: PathBuf, lease: u128) -> PyResult<Self> {
        let timeout = Some(client::Slice::READ_TIMEOUT);
        blocking(py, None, |on_wait| {
            client::Slice::reopen(&socket, Lease(lease as u64), (lease >> 64) as usize, timeout, on_wait)
        })
        .map(Self::from)
    }

    /// The release's lease, and above its 64 bits how many drops the slice has had since.
    #[getter]
    fn lease(&self) -> u128 {
        u128::from(self.0.lease().0) | (self.0.dropped().later.len() as u128) << 64
    }

    #[getter]
    fn job(&self) -> String {
        self.0.job().to_string()
    }

    #[getter]
    fn epoch(&self) -> Epoch {
        self.0.epoch()
    }

    #[getter]
    fn members(&self) -> &[String] {
        self.0.members().names()
    }

    #[getter]
    fn worker(&self) -> &str {
        self.0.worker()
    }

    #[getter]
    fn stamp(&self) -> &str {
        &self.0.changes().stamp
    }

    #[getter]
    fn mixes(&self) -> Mixes {
        mixes_of(self.0.schedule())
    }

    /// The count and the digest of the dropped samples after each drop.
    #[getter]
    fn drops(&self) -> Vec<(u64, u64)> {
        self.0.changes().drops.clone()
    }

    fn has_dropped_all(&self, py: Python<'_>, samples: Vec<u64>) -> bool {
        py.detach(|| {
            self.0
                .changes()
                .has_dropped_all(usize::MAX, samples.into_iter().map(reshuffle_plan::SampleId).collect())
        })
    }

    /// The coded samples of each drop.
    #[getter]
    fn drop_codes(&self) -> &[Vec<u8>] {
        &self.0.changes().codes
    }

    /// The holes that these samples have left. Absent unless the slice knows that all are dropped.
    fn holes_of(&self, code: &[u8]) -> Option<Vec<u64>> {
        let (set, dropped) = (reshuffle_plan::grid::SampleSet::decode(code)?, self.0.dropped());
        let removals = dropped.released.len() + dropped.later.len();
        self.0
            .changes()
            .has_dropped_all(removals, set.iter().copied().collect())
            .then(|| dropped.of_samples(&set))
    }

    /// The most holes of any reader before each drop that the release was made with.
    #[getter]
    fn most_holes_before(&self) -> &[u32] {
        &self.0.dropped().most_holes_before
    }

    /// (steps, most holes of any reader)
    #[getter]
    fn next_epoch(&self) -> Option<(u32, u32)> {
        self.0.steps().map(|it| it.next_epoch)
    }

    #[getter]
    fn lease_file(&self) -> &std::path::Path {
        self.0.lease_file()
    }

    #[getter]
    fn corpus_samples(&self) -> u64 {
        self.0.corpus_samples()
    }

    /// (checkpoint, samples left over all members, whether this slice is padding)
    #[getter]
    fn rest(&self) -> Option<(String, u32, bool)> {
        self.0.rest().map(|rest| (rest.checkpoint.to_string(), rest.samples, rest.is_padding))
    }

    #[getter]
    fn steps(&self) -> Option<Steps<'_>> {
        let it = self.0.steps()?;
        Some((
            it.job_readers,
            &it.readers,
            it.steps.start,
            it.steps.end,
            &it.holes,
            it.most_holes,
            it.all_holes,
        ))
    }

    /// For each drop before the release, and for each since: the cells that it has emptied.
    #[getter]
    fn dropped(&self) -> (&[Vec<u64>], &[Vec<u64>]) {
        (&self.0.dropped().released, &self.0.dropped().later)
    }

    fn __len__(&self) -> usize {
        self.0.len()
    }

    fn key<'py>(&self, py: Python<'py>, position: usize) -> PyResult<Bound<'py, PyString>> {
        let key = match self.0.peek(position) {
            Some((key, _)) => key,
            None => blocking(py, None, |on_wait| self.0.key(position, on_wait))?,
        };
        key_as_text(py, key)
    }

    /// (key, sample) for the first of the positions: as many as are ready and fit in a batch, and at least one.
    fn read_some<'py>(&self, py: Python<'py>, positions: Positions) -> PyResult<Vec<Item<'py>>> {
        let Positions(positions) = positions;
        let Some(&first) = positions.first() else { return Ok(Vec::new()) };
        let ready = self.0.ready(&positions, BATCH_BYTES);
        let mut unfilled =
            ready.iter().map(|it| UnfilledBytes::new(py, it.size())).collect::<PyResult<Vec<_>>>()?;
        let buffers = Vec::from_iter(unfilled.iter_mut().map(Buffer::bytes));
        let originals = py.detach(|| self.0.read_ready(&ready, buffers));
        if !originals.is_empty() {
            // SAFETY: each sample that `read_ready` answers for has filled its buffer.
            let made = |((original, sample), stored)| unsafe { item(py, sample, stored, original) };
            return originals.into_iter().zip(&ready).zip(unfilled).map(made).collect();
        }
        // The sample first: with rounds, asking for a key alone may fetch its label.
        let sample = self.read(py, first)?;
        Ok(vec![(self.key(py, first)?, sample)])
    }

    fn still_ready(&self, py: Python, positions: Vec<usize>) -> usize {
        py.detach(|| self.0.still_ready(&positions).len())
    }

    fn size(&self, py: Python, position: usize) -> PyResult<usize> {
        blocking(py, None, |on_wait| self.0.original_size(position, on_wait))
    }

    fn read<'py>(&self, py: Python<'py>, position: usize) -> PyResult<Bound<'py, PyBytes>> {
        let size = match self.0.peek(position) {
            Some((_, size)) => size,
            None => blocking(py, None, |on_wait| self.0.size(position, on_wait))?,
        };
        let mut unfilled = UnfilledBytes::new(py, size)?;
        let buffer = unfilled.bytes();
        let original = blocking(py, None, |on_wait| {
            self.0.read_into_uninit(position, buffer, on_wait)?;
            // SAFETY: a read that succeeds has filled its buffer.
            self.0.decompress(position, unsafe { buffer.assume_init_ref() })
        })?;
        // SAFETY: as above.
        let stored = unsafe { unfilled.assume_filled(py) };
        Ok(original.map_or(stored, |it| PyBytes::new(py, &it)))
    }

    fn discard(&self, py: Python, positions: Vec<usize>) -> PyResult<()> {
        blocking(py, None, |_| self.0.discard(positions))
    }

    #[getter]
    fn drop_epochs(&self) -> Vec<u64> {
        self.0.changes().drop_epochs.clone()
    }

    fn announce_fillers(&self, py: Python, first: usize) -> PyResult<()> {
        blocking(py, None, |_| self.0.announce_fillers(first))
    }

    fn close_files(&self) {
        self.0.close_files();
    }
}

#[pyfunction]
fn pause_reads() {
    client::pause_reads();
}

#[pyfunction]
fn resume_reads(is_child: bool) {
    client::resume_reads(is_child);
}

/// The text of [`Checkpoint::new`].
#[pyfunction]
fn checkpoint(
    earlier: Option<&str>,
    members: Vec<String>,
    trained: Vec<u32>,
    pads: bool,
) -> PyResult<String> {
    let earlier = earlier.map(str::parse).transpose().map_err(value_error)?;
    let members = Membership::new(members).map_err(value_error)?;
    Checkpoint::new(earlier.as_ref(), &members, &trained, pads).map(String::from).map_err(value_error)
}

/// # Safety
///
/// The sample must have been read into `stored`.
unsafe fn item<'py>(
    py: Python<'py>,
    sample: &ReadySample,
    stored: UnfilledBytes,
    original: Option<Vec<u8>>,
) -> PyResult<Item<'py>> {
    // SAFETY: the caller says so.
    let stored = unsafe { stored.assume_filled(py) };
    Ok((key_as_text(py, sample.key())?, original.map_or(stored, |it| PyBytes::new(py, &it))))
}

/// Bytes that are not UTF-8 appear as in `os.fsdecode`.
fn key_as_text<'py>(py: Python<'py>, key: &[u8]) -> PyResult<Bound<'py, PyString>> {
    match str::from_utf8(key) {
        Ok(key) => Ok(PyString::new(py, key)),
        Err(_) => {
            PyString::from_encoded_object(&PyBytes::new(py, key), Some(c"utf-8"), Some(c"surrogateescape"))
        }
    }
}

fn value_error(error: impl ToString) -> PyErr {
    PyValueError::new_err(error.to_string())
}

/// Runs a call without the GIL. While it waits, Python's signal handlers and `observer` get to run, and
/// whatever they raise, such as `KeyboardInterrupt`, ends the call.
fn blocking<T: Send>(
    py: Python,
    observer: Option<&Py<PyAny>>,
    call: impl Send + FnOnce(OnWait) -> Result<T, ClientError>,
) -> PyResult<T> {
    let mut raised = None;
    let outcome = py.detach(|| {
        call(&mut |progress| {
            // A daemon thread can outlast the interpreter.
            raised = Python::try_attach(|py| observe(py, observer, progress)).and_then(Result::err);
            if raised.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })
    });
    outcome.map_err(|error| raised.unwrap_or_else(|| exception(error)))
}

fn observe(py: Python, observer: Option<&Py<PyAny>>, progress: &Progress) -> PyResult<()> {
    py.check_signals()?;
    if let Some(observer) = observer {
        observer.call1(py, (progress.held_samples, progress.slice_samples, &progress.waiting_for))?;
    }
    Ok(())
}

/// The Python exception for an error of the client.
fn exception(error: ClientError) -> PyErr {
    let message = error.to_string();
    match error {
        ClientError::Unreachable { .. } => Unreachable::new_err(message),
        ClientError::TimedOut { .. } => Timeout::new_err(message),
        ClientError::Refused(Refusal::Expired) => SliceExpired::new_err(message),
        ClientError::Refused(Refusal::Dropped) => SampleDropped::new_err(message),
        ClientError::Refused(Refusal::Removed(_)) => Removed::new_err(message),
        ClientError::Refused(Refusal::OtherMembers(_)) => MembershipMismatch::new_err(message),
        ClientError::Refused(_) => Refused::new_err(message),
        ClientError::Unreadable { .. } | ClientError::Unmappable { .. } => Unreadable::new_err(message),
        ClientError::OutOfRange { .. } => PyIndexError::new_err(message),
        ClientError::Interrupted | ClientError::Protocol { .. } | ClientError::OtherVersion { .. } => {
            Error::new_err(message)
        }
    }
}

/// Converts a timeout in seconds. One too long to represent, such as infinity, means no timeout.
fn duration(seconds: Option<f64>) -> PyResult<Option<Duration>> {
    match seconds {
        Some(seconds) if seconds.is_nan() || seconds < 0.0 => {
            Err(PyValueError::new_err(format!("a timeout is a number of seconds or None, not {seconds}")))
        }
        _ => Ok(seconds.and_then(|seconds| Duration::try_from_secs_f64(seconds).ok())),
    }
}
