//! A worker's pool of threads for the disk and for planning.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    thread,
};

use crossbeam_channel::{Receiver, Sender, unbounded};
use mio::Waker;
use reshuffle_store::Disk;
use reshuffle_worker::{DiskPool, Done, LaneDisk, MOST_WIDTH, Task};

use crate::lanes::Lanes;

/// From this size on, a sample is worth a system call of its own.
const LEAST_LANDED_BYTES: u64 = 32 << 10;

/// With the number of the thread.
type Outcome = (usize, Done);

/// Each task gets a thread at once, so a slow one delays no other. Threads are started only as they are needed,
/// since a benchmark runs a thousand workers on one machine. There are at most [`Task::MOST_AT_ONCE`] and one.
pub struct DiskThreads {
    disk: LaneDisk,
    waker: Arc<Waker>,
    lanes: Lanes,
    width: usize,
    /// Each thread's inbox, and how many tasks it has.
    threads: Vec<(Sender<Task>, usize)>,
    /// The one that has finished last gets the next task, since its buffers are the warmest.
    idle: Vec<usize>,
    /// The thread that is kept for tasks with long tables, and is never among the idle ones. The allocator keeps what
    /// a thread has freed for that thread, so each that ran such a task would go on holding as much.
    planner: Option<usize>,
    under_way: usize,
    outcomes: (Sender<Outcome>, Receiver<Outcome>),
}

impl DiskThreads {
    pub fn new(disk: Arc<dyn Disk>, waker: Arc<Waker>, lanes: Lanes) -> Self {
        // Half of the cores are left to the trainers.
        let width = thread::available_parallelism().map_or(0, |cores| cores.get() / 2).clamp(2, MOST_WIDTH);
        let disk = LaneDisk { disk, least_sample_bytes: LEAST_LANDED_BYTES };
        Self {
            disk,
            waker,
            lanes,
            width,
            threads: Vec::new(),
            idle: Vec::new(),
            planner: None,
            under_way: 0,
            outcomes: unbounded(),
        }
    }

    fn thread_for(&mut self, task: &Task) -> usize {
        let planner = self.planner.filter(|&it| task.makes_long_tables() && self.threads[it].1 == 0);
        let number = planner.or_else(|| self.idle.pop()).unwrap_or_else(|| self.start_thread());
        if task.makes_long_tables() {
            self.planner.get_or_insert(number);
        }
        number
    }

    /// Returns its number, or that of the least busy thread if the system refuses another.
    fn start_thread(&mut self) -> usize {
        let (disk, waker, lanes) = (self.disk.disk.clone(), self.waker.clone(), self.lanes.clone());
        let ((inbox, tasks), outcomes, number) =
            (unbounded::<Task>(), self.outcomes.0.clone(), self.threads.len());
        let started = thread::Builder::new().name("disk".into()).spawn(move || {
            for task in tasks {
                // A worker that lost a task would look healthy and never finish; a dead one is restarted.
                let done = catch_unwind(AssertUnwindSafe(|| {
                    task.run_and_send(&*disk, |link, pieces| lanes.send(link, pieces))
                }));
                if outcomes.send((number, done.unwrap_or_else(|_| std::process::abort()))).is_err()
                    || waker.wake().is_err()
                {
                    return;
                }
            }
        });
        if let Err(error) = started {
            // Tasks never wait for each other, so fewer threads are only slower.
            let least_busy = (0..number).min_by_key(|&it| self.threads[it].1);
            return least_busy.unwrap_or_else(|| panic!("cannot start a thread: {error}"));
        }
        self.threads.push((inbox, 0));
        number
    }
}

impl DiskPool for DiskThreads {
    fn submit(&mut self, task: Task) {
        self.under_way += 1;
        assert!(self.under_way <= Task::MOST_AT_ONCE, "the worker has too many tasks under way");
        let number = self.thread_for(&task);
        let (inbox, tasks) = &mut self.threads[number];
        *tasks += 1;
        inbox.send(task).expect("a thread ends only after the pool");
    }

    fn width(&self) -> usize {
        self.width
    }

    fn lane_disk(&self) -> Option<&LaneDisk> {
        Some(&self.disk)
    }

    fn finished(&mut self) -> Option<Done> {
        let (number, done) = self.outcomes.1.try_recv().ok()?;
        self.under_way -= 1;
        self.threads[number].1 -= 1;
        let is_idle = self.threads[number].1 == 0 && self.planner != Some(number);
        self.idle.extend(is_idle.then_some(number));
        Some(done)
    }
}
