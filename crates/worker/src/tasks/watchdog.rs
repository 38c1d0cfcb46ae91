//! Noticing that the disk has hung. The loop itself would go on for ever, and look healthy.

use std::time::Duration;

use reshuffle_node::{Time, machine::ms};

use super::task::{CacheDone, DiskPool, Done, LaneDisk, Task};

const HANGS_AFTER: Duration = ms(30_000);

/// A pool that keeps the time of the tasks that pass through it.
pub struct Watchdog {
    pool: Box<dyn DiskPool>,
    now: Time,
    /// For each [`Access`]: how many tasks are under way, and when one last ended or the first began.
    under_way: [(usize, Time); Access::KINDS],
    /// The [oldest write](reshuffle_store::Landing::oldest_write) of a lane, and since when it has been that.
    lane_write: Option<(u64, Time)>,
    /// How many tasks on its own samples have ended. Room checks do not count, since an idle worker makes them too.
    pub cache_tasks: u64,
}

/// One kind may hang while the others go on.
#[derive(Clone, Copy)]
enum Access {
    Decode,
    Check,
    List,
    Serve,
    Write,
    Sync,
    SaveRecord,
    WriteLease,
}

impl Access {
    const KINDS: usize = Self::WriteLease as usize + 1;

    fn of_task(task: &Task) -> Option<Self> {
        match task {
            Task::Plan(_)
            | Task::Recall(_)
            | Task::Preview(_)
            | Task::Foresee(_)
            | Task::FindHolders(_)
            | Task::Turn(_) => None,
            Task::Decode(_) => Some(Self::Decode),
            Task::Check(..) => Some(Self::Check),
            Task::List(..) => Some(Self::List),
            Task::Open(_) | Task::Write(_) | Task::Grow(_) | Task::Shrink(_) => Some(Self::Write),
            Task::Serve(_) => Some(Self::Serve),
            Task::Sync(_) => Some(Self::Sync),
            Task::SaveRecord(_) => Some(Self::SaveRecord),
            Task::WriteLease(..) => Some(Self::WriteLease),
        }
    }

    fn of_outcome(done: &Done) -> Option<Self> {
        match done {
            Done::Plan(_)
            | Done::Recall(_)
            | Done::Preview(_)
            | Done::Foresee(_)
            | Done::FindHolders(_)
            | Done::Turn(_) => None,
            Done::Cache(CacheDone::Decode(_)) => Some(Self::Decode),
            Done::Cache(CacheDone::Check(..)) => Some(Self::Check),
            Done::List(..) => Some(Self::List),
            Done::Open(_) | Done::Cache(CacheDone::Write(_) | CacheDone::Grow(_) | CacheDone::Shrink(_)) => {
                Some(Self::Write)
            }
            Done::Cache(CacheDone::Sync(_)) => Some(Self::Sync),
            Done::Serve(_) => Some(Self::Serve),
            Done::SaveRecord(_) => Some(Self::SaveRecord),
            Done::WriteLease(_) => Some(Self::WriteLease),
        }
    }
}

impl Watchdog {
    pub fn new(pool: Box<dyn DiskPool>) -> Self {
        Self { pool, now: Time::ZERO, under_way: Default::default(), lane_write: None, cache_tasks: 0 }
    }

    pub fn set_time(&mut self, now: Time) {
        self.now = now;
    }

    /// Lanes write to the disk themselves, with no task.
    pub fn follow_lanes(&mut self, oldest_write: Option<u64>) {
        let known = self.lane_write.filter(|&(write, _)| Some(write) == oldest_write);
        self.lane_write = known.or(oldest_write.map(|write| (write, self.now)));
    }

    /// What is wrong with the disk, and the remedy.
    pub fn problem(&self) -> Option<String> {
        let tasks = self.under_way.iter().filter(|&&(tasks, _)| tasks > 0).map(|&(_, since)| since);
        let hangs = tasks.chain(self.lane_write.map(|it| it.1)).any(|since| self.now >= since + HANGS_AFTER);
        hangs.then(|| format!("has waited over {} s for its disk; check the disk", HANGS_AFTER.as_secs()))
    }
}

impl DiskPool for Watchdog {
    fn submit(&mut self, task: Task) {
        if let Some(access) = Access::of_task(&task) {
            let (tasks, since) = self.under_way[access as usize];
            self.under_way[access as usize] = (tasks + 1, if tasks == 0 { self.now } else { since });
        }
        self.pool.submit(task);
    }

    fn width(&self) -> usize {
        self.pool.width()
    }

    fn lane_disk(&self) -> Option<&LaneDisk> {
        self.pool.lane_disk()
    }

    fn finished(&mut self) -> Option<Done> {
        let done = self.pool.finished()?;
        self.cache_tasks += u64::from(matches!(&done, Done::Cache(it) if !matches!(it, CacheDone::Grow(_))));
        if let Some(access) = Access::of_outcome(&done) {
            self.under_way[access as usize] = (self.under_way[access as usize].0 - 1, self.now);
        }
        Some(done)
    }
}

#[cfg(test)]
mod tests {
    use reshuffle_store::MemoryDisk;

    use super::*;
    use crate::tasks::InlinePool;

    #[test]
    fn a_lane_hangs_only_if_one_write_lasts() {
        let hangs = |writes: [Option<u64>; 3]| {
            let mut watchdog = Watchdog::new(Box::new(InlinePool::new(MemoryDisk::new())));
            for (step, write) in (0..).zip(writes) {
                watchdog.set_time(HANGS_AFTER / 2 * step);
                watchdog.follow_lanes(write);
            }
            watchdog.problem().is_some()
        };
        assert!(hangs([Some(1); 3]));
        assert!(!hangs([Some(1), Some(2), Some(2)]) && !hangs([Some(1), Some(1), None]));
    }
}
