//! A worker's pool. Each task acts on the disk at some moment after it was submitted, and the worker hears of
//! that some time later. So tasks overtake each other, and a crash may come before, between or after.

use std::{
    cell::RefCell,
    collections::VecDeque,
    mem,
    rc::{Rc, Weak},
    sync::Arc,
    time::Duration,
};

use reshuffle_store::MemoryDisk;
use reshuffle_worker::{DiskPool, Done, LaneDisk, Task};

use crate::random::Random;

const SLOW_SYNC: Duration = Duration::from_millis(250);

/// The worker's end.
pub struct SimulatedPool(Rc<RefCell<Queues>>, LaneDisk);

/// The world's end. It dies with the worker's process, and so do the tasks that carry it.
#[derive(Clone, Default)]
pub struct PoolHandle(Weak<RefCell<Queues>>);

#[derive(Default)]
struct Queues {
    submitted: Vec<Task>,
    finished: VecDeque<Done>,
    under_way: usize,
}

pub enum Stage {
    Submitted(Task),
    Run(Done),
}

impl SimulatedPool {
    /// Simulated samples are short, so here they land whatever their size.
    pub fn new(disk: MemoryDisk) -> Self {
        Self(Rc::default(), LaneDisk { disk: Arc::new(disk), least_sample_bytes: 0 })
    }

    pub fn handle(&self) -> PoolHandle {
        PoolHandle(Rc::downgrade(&self.0))
    }
}

impl DiskPool for SimulatedPool {
    fn submit(&mut self, task: Task) {
        let mut queues = self.0.borrow_mut();
        queues.under_way += 1;
        assert!(queues.under_way <= Task::MOST_AT_ONCE, "the worker has too many tasks under way");
        queues.submitted.push(task);
    }

    fn lane_disk(&self) -> Option<&LaneDisk> {
        Some(&self.1)
    }

    fn finished(&mut self) -> Option<Done> {
        let mut queues = self.0.borrow_mut();
        queues.finished.pop_front().inspect(|_| queues.under_way -= 1)
    }
}

impl PoolHandle {
    pub fn is_alive(&self) -> bool {
        self.0.strong_count() > 0
    }

    pub fn take_submitted(&self) -> Vec<Task> {
        self.0.upgrade().map(|queues| mem::take(&mut queues.borrow_mut().submitted)).unwrap_or_default()
    }

    pub fn finish(&self, done: Done) {
        if let Some(queues) = self.0.upgrade() {
            queues.borrow_mut().finished.push_back(done);
        }
    }
}

/// How long a task takes before it acts, and after. A slow sync is slow on either side: it may cover only what
/// was written before it began, and the power may go before it has covered anything.
pub fn delays(task: &Task, syncs_are_slow: bool, random: &mut Random) -> (Duration, Duration) {
    let mut delay = || {
        let longest_micros = if random.one_in(16) { 50_000 } else { 2000 };
        Duration::from_micros(random.scale(10..longest_micros))
    };
    let (before, after) = (delay(), delay());
    match task {
        Task::Sync(_) | Task::Shrink(_) | Task::SaveRecord(_) if syncs_are_slow => {
            if random.one_in(2) {
                (SLOW_SYNC, after)
            } else {
                (before, SLOW_SYNC)
            }
        }
        _ => (before, after),
    }
}
