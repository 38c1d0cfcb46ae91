//! A node's memory grows with the job that its master describes, so it checks before it plans.

/// What a node may spend on a job.
#[derive(Clone, Copy, Debug)]
pub struct Memory {
    pub bytes: u64,
}

impl Memory {
    /// On failure, what follows the node's name in a line with the cause and the remedy.
    pub fn admit(self, needed_bytes: u64) -> Result<(), String> {
        if needed_bytes <= self.bytes {
            return Ok(());
        }
        Err(format!(
            "needs about {} MB of memory for this job, and may use {} MB; give it more, add workers, or \
             pack the corpus into fewer samples",
            needed_bytes / 1_000_000,
            self.bytes / 1_000_000
        ))
    }
}
