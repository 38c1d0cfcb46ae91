//! The clock of leases and permits, which others wait out whether or not this machine is awake.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// A time that all of a machine's processes agree on. Unlike an `Instant`, it passes while the machine sleeps.
pub type Uptime = Duration;

pub fn uptime() -> Uptime {
    clock_gettime(ClockId::Boottime).try_into().expect("the machine has booted")
}
