//! A wait that says from time to time what it is for, and ends at `--launch-timeout`.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::logging;

pub const FIRST_NOTICE_AFTER: Duration = Duration::from_secs(3);
const NOTICE_EVERY: Duration = Duration::from_secs(30);

pub struct Wait {
    deadline: Instant,
    notice_at: Instant,
}

impl Wait {
    pub fn new(timeout: Duration) -> Self {
        Self { deadline: Instant::now() + timeout, notice_at: Instant::now() + FIRST_NOTICE_AFTER }
    }

    pub fn go_on(&mut self, awaited: &str) -> Result<()> {
        let now = Instant::now();
        ensure!(now < self.deadline, "gave up, at --launch-timeout, waiting for {awaited}");
        if now >= self.notice_at {
            self.notice_at = now + NOTICE_EVERY;
            logging::notice(&format!("waiting for {awaited}"));
        }
        Ok(())
    }
}
