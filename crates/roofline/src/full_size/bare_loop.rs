//! What the disk can do: a steady epoch's reads, writes and syncs, with no network, hashing or bookkeeping.
//!
//! The reads are those that the plan calls for, and not those that the worker was seen to make, so that a
//! wasteful worker cannot lower its own bar.

use reshuffle_plan::SampleId;
use std::{
    fs::File,
    io::Write,
    os::unix::fs::FileExt,
    path::Path,
    sync::atomic::{AtomicBool, AtomicU64, Ordering},
    thread,
    time::Instant,
};

use anyhow::{Result, ensure};

use super::job::{EpochPlan, Job};

const THREADS: usize = 4;
const SYNC_EVERY_BYTES: u64 = 64 << 20;

/// One file as large as the worker's budget, cut into a slot for each sample.
pub struct BareLoop<'a> {
    file: File,
    job: &'a Job,
    stop: &'a AtomicBool,
}

impl<'a> BareLoop<'a> {
    pub fn fill(path: &Path, job: &'a Job, stop: &'a AtomicBool) -> Result<Self> {
        let mut file = File::create_new(path)?;
        for slot in 0..job.disk_bytes() / job.sample_bytes {
            ensure!(!stop.load(Ordering::Relaxed), "interrupted");
            file.write_all(job.corpus.bytes(SampleId(slot)))?;
        }
        file.sync_data()?;
        Ok(Self { file, job, stop })
    }

    /// Returns the bytes stored a second.
    pub fn run(&self, plan: &EpochPlan) -> Result<f64> {
        let (next, began) = (AtomicU64::new(0), Instant::now());
        thread::scope(|scope| {
            let threads: Vec<_> =
                (0..THREADS).map(|_| scope.spawn(|| self.take_turns(plan, &next))).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("the loop does not panic"))
        })?;
        self.file.sync_data()?;
        Ok((plan.stored * self.job.sample_bytes) as f64 / began.elapsed().as_secs_f64())
    }

    /// Each turn writes one sample, after its share of the epoch's reads.
    fn take_turns(&self, plan: &EpochPlan, next: &AtomicU64) -> Result<()> {
        let reads = plan.slice.len() as u64 + plan.side_information + plan.read_back;
        let sync_every = (SYNC_EVERY_BYTES / self.job.sample_bytes).max(1);
        let mut buffer = vec![0; self.job.sample_bytes as usize];
        loop {
            let turn = next.fetch_add(1, Ordering::Relaxed);
            if turn >= plan.stored {
                return Ok(());
            }
            ensure!(!self.stop.load(Ordering::Relaxed), "interrupted");
            for read in turn * reads / plan.stored..(turn + 1) * reads / plan.stored {
                self.file.read_exact_at(&mut buffer, self.random_offset(read))?;
            }
            self.file
                .write_all_at(self.job.corpus.bytes(SampleId(turn)), self.random_offset(reads + turn))?;
            if (turn + 1).is_multiple_of(sync_every) {
                self.file.sync_data()?;
            }
        }
    }

    fn random_offset(&self, draw: u64) -> u64 {
        let hash = blake3::hash(&draw.to_le_bytes());
        let random = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
        random % (self.job.disk_bytes() / self.job.sample_bytes) * self.job.sample_bytes
    }
}
