//! Threads that read and write the links that carry payload, TLS included, while the event loop would be their limit.
//!
//! The loop still polls every socket. It hands over one half of a link at a time, until that would block or has had its
//! turn, so any thread serves any link. Threads start on demand and end when idle: a node with little traffic has none.
//!
//! A *lane* is a link between two workers. Its payload always goes by threads, which also do the machine's first work on each
//! message. That takes the place of a task, so it costs no further switch of threads.

use std::{
    cell::LazyCell,
    collections::VecDeque,
    io,
    num::NonZero,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, Condvar, Mutex},
    thread,
    time::Duration,
};

use mio::Waker;
use reshuffle_node::{LinkId, Time};
use reshuffle_wire::pool::Pool;
use rustix::time::{ClockId, clock_gettime};

use crate::{
    incoming::Buffers,
    lock,
    loop_load::LoopLoad,
    outgoing::Writer,
    reader::{Ended, Loan, Message},
};

/// With fewer cores, threads only take turns with the loop and the node's other work.
const LEAST_CORES: usize = 4;
const MOST_THREADS: usize = 16;
const IDLE_THREAD_STAYS: Duration = Duration::from_secs(10);
/// Bounds the unfinished messages that threads hold, which no other bound counts.
const MOST_READS: usize = 16;
/// After so many bytes a link goes to the back of the line.
const WRITE_BYTES_PER_TURN: usize = 2 << 20;

pub enum Job {
    Read(Loan),
    Write(Writer, Time),
}

pub enum Report {
    Read(Vec<Message>, Option<Ended>),
    WriteFailed(io::Error),
}

pub struct SocketThreads {
    shared: Arc<Shared>,
    cores: LazyCell<usize>,
    /// A thread could not be started.
    has_failed: bool,
    reads: usize,
    load: LoopLoad,
}

struct Shared {
    line: Mutex<Line>,
    has_jobs: Condvar,
    reports: Mutex<VecDeque<(LinkId, Report)>>,
    waker: Arc<Waker>,
    pool: Pool,
}

/// A line has at most two jobs for each link.
#[derive(Default)]
struct Line {
    jobs: VecDeque<(LinkId, Job)>,
    threads: usize,
    idle_threads: usize,
}

impl SocketThreads {
    pub fn new(waker: Arc<Waker>, pool: Pool) -> Self {
        let (line, has_jobs, reports) = Default::default();
        let shared = Arc::new(Shared { line, has_jobs, reports, waker, pool });
        let cores = LazyCell::<_>::new(|| thread::available_parallelism().map_or(1, NonZero::get));
        Self { shared, cores, has_failed: false, reads: 0, load: LoopLoad::default() }
    }

    /// Counts bytes that were received or queued on any link.
    pub fn count_traffic(&mut self, now: Time, bytes: usize) {
        self.load.count_traffic(now, bytes, thread_cpu_time);
    }

    pub fn are_wanted(&self, now: Time, is_lane: bool) -> bool {
        let pay =
            if is_lane { *self.cores > 1 } else { self.load.is_high(now) && *self.cores >= LEAST_CORES };
        pay && !self.has_failed
    }

    pub fn take_reads(&self, now: Time, is_lane: bool) -> bool {
        self.are_wanted(now, is_lane) && self.reads < MOST_READS
    }

    pub fn start(&mut self, link: LinkId, job: Job) {
        self.reads += usize::from(matches!(job, Job::Read(_)));
        let mut line = lock(&self.shared.line);
        line.jobs.push_back((link, job));
        if line.jobs.len() <= line.idle_threads {
            drop(line);
            self.shared.has_jobs.notify_one();
        } else if line.threads < MOST_THREADS.min(*self.cores) {
            line.threads += 1;
            drop(line);
            let shared = self.shared.clone();
            // A node that lost half of a link would look healthy and stall; a dead one is restarted.
            let work = AssertUnwindSafe(move || shared.work(IDLE_THREAD_STAYS));
            let work = move || catch_unwind(work).unwrap_or_else(|_| std::process::abort());
            if let Err(error) = thread::Builder::new().name("socket".into()).spawn(work) {
                tracing::warn!(%error, "cannot start a thread for sockets; the event loop does their work");
                self.has_failed = true;
                self.shared.work(Duration::ZERO);
            }
        }
    }

    pub fn next_report(&mut self) -> Option<(LinkId, Report)> {
        let (link, report) = lock(&self.shared.reports).pop_front()?;
        self.reads -= usize::from(matches!(report, Report::Read(_, Some(_))));
        Some((link, report))
    }
}

fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

impl Shared {
    fn work(&self, patience: Duration) {
        let mut buffers = Buffers::sharing(self.pool.clone());
        let mut unfinished = None;
        while let Some((link, job)) = self.next_job(unfinished.take(), patience) {
            match job {
                Job::Read(loan) => loan
                    .read(&mut buffers, |messages, ended| self.report(link, Report::Read(messages, ended))),
                Job::Write(writer, now) => match writer.write(now, WRITE_BYTES_PER_TURN) {
                    Ok(writer) => unfinished = writer.map(|writer| (link, Job::Write(writer, now))),
                    Err(error) => self.report(link, Report::WriteFailed(error)),
                },
            }
        }
    }

    /// Puts a job back in line, and waits for the first there. Absent if the thread is to end.
    fn next_job(&self, unfinished: Option<(LinkId, Job)>, patience: Duration) -> Option<(LinkId, Job)> {
        let mut line = lock(&self.line);
        line.jobs.extend(unfinished);
        line.idle_threads += 1;
        let waited = self.has_jobs.wait_timeout_while(line, patience, |line| line.jobs.is_empty());
        (line, _) = waited.unwrap_or_else(std::sync::PoisonError::into_inner);
        line.idle_threads -= 1;
        line.threads -= usize::from(line.jobs.is_empty());
        line.jobs.pop_front()
    }

    fn report(&self, link: LinkId, report: Report) {
        let mut reports = lock(&self.reports);
        reports.push_back((link, report));
        // The loop takes all reports in each turn, so only the first needs to wake it.
        if reports.len() == 1 {
            drop(reports);
            _ = self.waker.wake();
        }
    }
}
