//! Threads that read and verify the samples that a caller will ask for next. See journal/reading-on-threads.md.
//!
//! The threads only do [`Slice::read_ready`] early, into the caller's own buffers. They never ask the worker for
//! anything, so a sample that has yet to arrive, is damaged or has been dropped is left to the caller's ordinary read.

use std::{collections::VecDeque, mem::MaybeUninit, sync::Arc, thread};

use crossbeam_channel::{Receiver, Sender, bounded, unbounded};
use reshuffle_direct::Reader;

use crate::{cold::Coldness, fork::between_forks, ready::ReadySample, slice::Slice};

/// A run is one thread's task. It is long enough to hide the cost of waking the thread, and is hashed while it is
/// still in the processor's cache.
const RUN_BYTES: usize = 512 << 10;
/// A thread that reads from the device waits for it, so one run must keep that busy. With fewer threads it would
/// stand idle while they hash, and hints do better.
const COLD_RUN_BYTES: usize = 1920 << 10;
const LEAST_THREADS_FOR_THE_DEVICE: usize = 3;
const RUN_SAMPLES: usize = 256;
const RUNS_FOR_EACH_THREAD: usize = 3;
/// No further run begins once so much has been read ahead.
const MOST_BYTES_AHEAD: usize = 256 << 20;

/// Memory for one sample as it is stored.
pub trait Buffer: Send + 'static {
    fn bytes(&mut self) -> &mut [MaybeUninit<u8>];
}

/// A verified sample, with its filled buffer, and its original if it was stored compressed.
pub type Taken<'a, B> = (ReadySample<'a>, B, Option<Vec<u8>>);

/// A forked child has none of the threads, so it must neither use nor drop this.
pub struct ReadThreads<B> {
    slice: Arc<Slice>,
    threads: usize,
    coldness: Arc<Coldness>,
    tasks: (Sender<Task<B>>, Receiver<Task<B>>),
    /// The expected positions, of which the first `begun` are in `runs`.
    expected: VecDeque<usize>,
    runs: VecDeque<Run<B>>,
    begun: usize,
    begun_bytes: usize,
    samples_ahead: usize,
}

/// The position, buffer and original of each of a run's samples, up to the first that failed.
type Filled<B> = VecDeque<(usize, B, Option<Vec<u8>>)>;

struct Task<B> {
    positions: Vec<usize>,
    buffers: Vec<B>,
    answer: Sender<Filled<B>>,
}

struct Run<B> {
    /// How many of its positions have yet to be taken.
    left: usize,
    bytes: usize,
    answer: Option<Receiver<Filled<B>>>,
    filled: Filled<B>,
}

impl<B: Buffer> ReadThreads<B> {
    /// If the system refuses a thread, the caller does its work.
    pub fn new(slice: Arc<Slice>, threads: usize) -> Self {
        let (tasks, coldness) = (unbounded::<Task<B>>(), Arc::<Coldness>::default());
        for _ in 0..threads {
            let (slice, tasks) = (slice.clone(), tasks.1.clone());
            let coldness = (threads >= LEAST_THREADS_FOR_THE_DEVICE).then(|| coldness.clone());
            let work = move || {
                let mut reader = None;
                tasks
                    .iter()
                    .for_each(|task| task.run(&slice, coldness.as_deref().map(|it| (it, &mut reader))));
            };
            _ = thread::Builder::new().name("reshuffle-read".into()).spawn(work);
        }
        let (expected, runs) = Default::default();
        Self { slice, threads, coldness, tasks, expected, runs, begun: 0, begun_bytes: 0, samples_ahead: 0 }
    }

    /// Says that these positions follow those that are expected already, and how many samples to keep ready.
    pub fn expect(&mut self, positions: &[usize], samples_ahead: usize) {
        self.expected.extend(positions);
        self.samples_ahead = samples_ahead;
    }

    /// Whether another run may begin.
    pub fn has_room(&self) -> bool {
        let most_runs = RUNS_FOR_EACH_THREAD * (self.threads + 1);
        self.begun_bytes < MOST_BYTES_AHEAD
            && (self.runs.len() < most_runs || self.begun < self.samples_ahead)
    }

    /// Gives the threads their next runs, up to the first sample that is not ready.
    pub fn begin_runs<E>(&mut self, mut allocate: impl FnMut(usize) -> Result<B, E>) -> Result<(), E> {
        while self.has_room() {
            let coming = self.expected.range(self.begun..).copied();
            let Some((_, size)) = coming.clone().next().and_then(|it| self.slice.peek(it)) else { break };
            let run_bytes = if self.coldness.is_cold() { COLD_RUN_BYTES } else { RUN_BYTES };
            let mut positions = Vec::from_iter(coming.take((run_bytes / size.max(1) + 1).min(RUN_SAMPLES)));
            let ready = self.slice.ready(&positions, run_bytes);
            if ready.is_empty() {
                break;
            }
            positions.truncate(ready.len());
            let mut buffers = Vec::with_capacity(ready.len());
            for sample in &ready {
                buffers.push(allocate(sample.size())?);
            }
            let (bytes, (answer, receiver)) =
                (ready.iter().map(ReadySample::bytes_in_memory).sum(), bounded(1));
            self.runs.push_back(Run {
                left: ready.len(),
                bytes,
                answer: Some(receiver),
                filled: Default::default(),
            });
            (self.begun, self.begun_bytes) = (self.begun + ready.len(), self.begun_bytes + bytes);
            _ = self.tasks.0.send(Task { positions, buffers, answer });
        }
        Ok(())
    }

    /// The first of these samples, if they were expected and can still be read. If there is none, the caller
    /// must read the first itself. `slice` is the one that the threads read.
    pub fn take<'a>(&mut self, slice: &'a Slice, positions: &[usize]) -> Vec<Taken<'a, B>> {
        // A read that raised has left its other positions behind.
        let Some(passed) = self.expected.iter().position(|it| Some(it) == positions.first()) else {
            return Vec::new();
        };
        (0..passed).for_each(|_| self.advance(1));
        let Some(run) = self.runs.front_mut() else {
            self.advance(1);
            return Vec::new();
        };
        if let Some(answer) = run.answer.take() {
            // The caller reads too, in place of waiting, unless it would only wait for the disk.
            while answer.is_empty()
                && !self.coldness.is_cold()
                && let Ok(task) = self.tasks.1.try_recv()
            {
                task.run(slice, None);
            }
            run.filled = answer.recv().unwrap_or_default();
        }
        while run.filled.pop_front_if(|it| it.0 != positions[0]).is_some() {}
        let alike = positions.iter().zip(&run.filled).take_while(|(asked, read)| **asked == read.0).count();
        let ready = slice.still_ready(&positions[..alike]);
        let filled = run.filled.drain(..ready.len());
        let read = Vec::from_iter(ready.into_iter().zip(filled).map(|(sample, it)| (sample, it.1, it.2)));
        let count = read.len().clamp(1, run.left);
        self.advance(count);
        slice.count_reads(read.last().map(|it| it.0.position()), read.len());
        read
    }

    /// Whether the threads have read the next position, or are reading it.
    pub fn has_next(&self) -> bool {
        self.runs.front().is_some_and(|run| run.answer.is_some() || !run.filled.is_empty())
    }

    /// Passes so many positions of the first run, or one that is in no run.
    fn advance(&mut self, count: usize) {
        self.expected.drain(..count);
        let Some(run) = self.runs.front_mut() else { return };
        (self.begun, run.left) = (self.begun - count, run.left - count);
        if run.left == 0 {
            self.begun_bytes -= run.bytes;
            self.runs.pop_front();
        }
    }
}

impl<B> ReadThreads<B> {
    /// Ends all expectations, and frees what was read for them.
    pub fn forget(&mut self) {
        self.tasks.1.try_iter().for_each(drop);
        self.runs.clear();
        self.expected.clear();
        (self.begun, self.begun_bytes) = (0, 0);
    }
}

impl<B> Drop for ReadThreads<B> {
    fn drop(&mut self) {
        self.forget();
    }
}

impl<B: Buffer> Task<B> {
    fn run(mut self, slice: &Slice, device: Option<(&Coldness, &mut Option<Reader>)>) {
        let ready = slice.ready(&self.positions, usize::MAX);
        let originals = slice.read_early(&ready, self.buffers.iter_mut().map(B::bytes).collect(), device);
        // Freeing a buffer may take a lock of its owner's, which a fork must not inherit held.
        between_forks(move || {
            let Self { positions, buffers, answer } = self;
            let filled = positions.into_iter().zip(buffers).zip(originals);
            _ = answer
                .send(filled.map(|((position, buffer), original)| (position, buffer, original)).collect());
        });
    }
}
