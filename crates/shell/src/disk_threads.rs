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

/// Each task gets a thread at once, so a slow one delays no other. Threads are started only as they are needed,
/// since a benchmark runs a thousand workers on one machine. There are at most [`Task::MOST_AT_ONCE`].
pub struct DiskThreads {
    disk: LaneDisk,
    waker: Arc<Waker>,
    lanes: Lanes,
    width: usize,
    threads: usize,
    under_way: usize,
    tasks: (Sender<Task>, Receiver<Task>),
    outcomes: (Sender<Done>, Receiver<Done>),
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
            threads: 0,
            under_way: 0,
            tasks: unbounded(),
            outcomes: unbounded(),
        }
    }

    fn start_thread(&mut self) {
        let (disk, waker, lanes) = (self.disk.disk.clone(), self.waker.clone(), self.lanes.clone());
        let (tasks, outcomes) = (self.tasks.1.clone(), self.outcomes.0.clone());
        let started = thread::Builder::new().name("disk".into()).spawn(move || {
            for task in tasks {
                // A worker that lost a task would look healthy and never finish; a dead one is restarted.
                let done = catch_unwind(AssertUnwindSafe(|| {
                    task.run_and_send(&*disk, |link, pieces| lanes.send(link, pieces))
                }));
                if outcomes.send(done.unwrap_or_else(|_| std::process::abort())).is_err()
                    || waker.wake().is_err()
                {
                    return;
                }
            }
        });
        match started {
            Ok(_) => self.threads += 1,
            // Tasks never wait for each other, so fewer threads are only slower.
            Err(error) => assert!(self.threads > 0, "cannot start a thread: {error}"),
        }
    }
}

impl DiskPool for DiskThreads {
    fn submit(&mut self, task: Task) {
        self.under_way += 1;
        assert!(self.under_way <= Task::MOST_AT_ONCE, "the worker has too many tasks under way");
        if self.under_way > self.threads {
            self.start_thread();
        }
        self.tasks.0.send(task).expect("the pool keeps a receiver");
    }

    fn width(&self) -> usize {
        self.width
    }

    fn lane_disk(&self) -> Option<&LaneDisk> {
        Some(&self.disk)
    }

    fn finished(&mut self) -> Option<Done> {
        self.outcomes.1.try_recv().ok().inspect(|_| self.under_way -= 1)
    }
}
