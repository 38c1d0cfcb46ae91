//! Checks for free disk space. All of a benchmark's nodes share one disk, and nobody is standing by to make
//! room on it.

use std::path::Path;

use anyhow::{Result, bail};
use reshuffle_program::{flags::NodeFlags, host::free_bytes, units::show_bytes};

/// The space for a worker's folder, small files and log. Without it the worker would wait, and never be heard
/// from.
const WORKER_BYTES: u64 = 32 << 10;
/// The space for a new copy of the longest job record.
const MASTER_BYTES: u64 = 1 << 20;
const REMEDY: &str = "make room, or set TMPDIR or bench's --dir to a folder on a larger disk";

/// Refuses a job that no scheme could fit.
pub fn check_for_slices(dir: &Path, corpus_bytes: u64, nodes: &NodeFlags) -> Result<()> {
    let least = corpus_bytes.saturating_add(WORKER_BYTES * u64::from(nodes.workers.count()) + MASTER_BYTES);
    if let Some(free) = free_bytes(dir).filter(|&free| free < least) {
        let (least, free, dir) = (show_bytes(least), show_bytes(free), dir.display());
        bail!("this job needs at least {least} of disk, and {dir} has {free} free; {REMEDY}");
    }
    Ok(())
}

/// Fails if the master's disk is full. A master that cannot save its record says nothing more, so it cannot
/// tell us itself.
pub fn check_for_master(dir: &Path) -> Result<()> {
    if free_bytes(dir).is_some_and(|free| free < MASTER_BYTES) {
        bail!("the master does not answer, and its disk at {} is full; {REMEDY}", dir.display());
    }
    Ok(())
}
