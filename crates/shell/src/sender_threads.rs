//! A sender's threads: one that plans, several that encode, and some for checking labels and for parity.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use crossbeam_channel::{Receiver, Sender, unbounded};
use mio::Waker;
use reshuffle_sender::{Batch, Encoder, PlanTask, Task, TaskPool};

/// At 100 ms a request, this keeps 5 Gbit/s coming from an object store.
const LEAD_BYTES: u64 = 64 << 20;
const MOST_OTHER_THREADS: usize = 8;
/// A thread that works for a quarter of a second within one second lowers its priority by so much. The event loop, for which all
/// of them wait, then gets three quarters of a core that it shares with one, and not half.
const BUSY_THREADS_NICENESS: i32 = 5;
const BUSY_FOR: Duration = Duration::from_millis(250);
const BUSY_WITHIN: Duration = Duration::from_secs(1);
/// A few long tasks, such as plans or slow reads, do not make a thread busy.
const LONGEST_COUNTED_TASK: Duration = Duration::from_millis(5);

/// Planning has a thread of its own, so that fetches and repairs never wait behind a long plan. Parity has its own, so
/// that it never waits for the corpus.
///
/// The channels need no bound: the sender never has more than one plan, and its width or its lead, under way.
pub struct SenderThreads {
    encoder: Encoder,
    encoders: usize,
    lead_bytes: u64,
    to_plan: Sender<Box<PlanTask>>,
    to_encode: Sender<Box<Batch>>,
    to_check: Sender<Task>,
    to_repair: Sender<Task>,
    finished: Receiver<Task>,
}

impl SenderThreads {
    pub fn start(encoder: &Encoder, encoders: usize, waker: &Arc<Waker>) -> Self {
        let (done, finished) = unbounded();
        let (to_plan, plans) = unbounded::<Box<PlanTask>>();
        spawn("plan", Priority::Kept, plans, done.clone(), waker.clone(), |mut task| {
            task.run();
            Some(Task::Plan(task))
        });
        let (to_encode, batches) = unbounded();
        for _ in 0..encoders {
            let (mut encoder, again) = (encoder.clone(), to_encode.clone());
            spawn("encode", Priority::Yielding, batches.clone(), done.clone(), waker.clone(), move |batch| {
                encode(&mut encoder, batch, &again)
            });
        }
        let start = |name, threads| {
            let (to_run, tasks) = unbounded();
            for _ in 0..threads {
                let mut encoder = encoder.clone();
                spawn(
                    name,
                    Priority::Yielding,
                    tasks.clone(),
                    done.clone(),
                    waker.clone(),
                    move |mut task: Task| {
                        task.run(&mut encoder);
                        Some(task)
                    },
                );
            }
            to_run
        };
        let [to_check, to_repair] =
            ["fingerprint", "parity"].map(|name| start(name, encoders.min(MOST_OTHER_THREADS)));
        let lead_bytes = if encoder.reads_ahead() { LEAD_BYTES } else { 0 };
        Self {
            encoder: encoder.clone(),
            encoders,
            lead_bytes,
            to_plan,
            to_encode,
            to_check,
            to_repair,
            finished,
        }
    }
}

/// What becomes of a thread's priority once it is busy.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Priority {
    /// For a thread that all the others wait for.
    Kept,
    Yielding,
}

/// Starts a thread that does `work` on each input, and wakes the event loop for each task that it finishes.
pub(crate) fn spawn<T: Send + 'static, Done: Send + 'static>(
    name: &str,
    priority: Priority,
    inputs: Receiver<T>,
    done: Sender<Done>,
    waker: Arc<Waker>,
    mut work: impl FnMut(T) -> Option<Done> + Send + 'static,
) {
    let thread = thread::Builder::new().name(name.into()).spawn(move || {
        let mut load = Load::new();
        for input in inputs {
            let began = Instant::now();
            // A panic ends the process. A sender that lost a task would look healthy and never finish.
            let outcome = catch_unwind(AssertUnwindSafe(|| work(input)));
            if priority == Priority::Yielding {
                load.count_task(began);
            }
            let Some(task) = outcome.unwrap_or_else(|_| std::process::abort()) else { continue };
            if done.send(task).is_err() || waker.wake().is_err() {
                return;
            }
        }
    });
    thread.expect("cannot start a thread");
}

/// How much one thread has lately worked.
struct Load {
    counted_since: Instant,
    worked: Duration,
    has_yielded: bool,
}

impl Load {
    fn new() -> Self {
        Self { counted_since: Instant::now(), worked: Duration::ZERO, has_yielded: false }
    }

    fn count_task(&mut self, began: Instant) {
        if began - self.counted_since > BUSY_WITHIN {
            (self.counted_since, self.worked) = (began, Duration::ZERO);
        }
        self.worked += began.elapsed().min(LONGEST_COUNTED_TASK);
        if self.worked >= BUSY_FOR && !std::mem::replace(&mut self.has_yielded, true) {
            // On Linux that is this thread's alone. A refusal costs only speed.
            _ = rustix::process::nice(BUSY_THREADS_NICENESS);
        }
    }
}

/// Gives a batch its turn. One that is read ahead holds no thread while it waits, and comes round `again`.
fn encode(encoder: &mut Encoder, mut batch: Box<Batch>, again: &Sender<Box<Batch>>) -> Option<Task> {
    if (encoder.reads_ahead() || batch.is_a_range()) && !batch.has_read_ahead() {
        let again = again.clone();
        *batch = encoder.read_ahead(*batch, move |batch| _ = again.send(Box::new(batch)))?;
    }
    encoder.advance(&mut batch);
    Some(Task::Encode(batch))
}

impl TaskPool for SenderThreads {
    /// A few more than there are encoders, so that none idles while the event loop is busy.
    fn width(&self) -> usize {
        self.encoders + self.encoders.min(8)
    }

    fn lead_bytes(&self) -> u64 {
        self.lead_bytes
    }

    fn reads_made(&self) -> Option<u64> {
        self.encoder.reads_made()
    }

    fn can_send(&self) -> bool {
        self.encoder.can_send()
    }

    fn submit(&mut self, task: Task) {
        match task {
            Task::Plan(task) => self.to_plan.send(task).expect("the planner outlives the pool"),
            Task::Encode(batch) => self.to_encode.send(batch).expect("the encoders outlive the pool"),
            Task::Parity(_) => self.to_repair.send(task).expect("the threads outlive the pool"),
            Task::CheckLabels(_) | Task::Survey(_) => {
                self.to_check.send(task).expect("the threads outlive the pool")
            }
        }
    }

    fn finished(&mut self) -> Option<Task> {
        self.finished.try_recv().ok()
    }
}
