//! A trainer that reads its slice as fast as it can through the real client, and discards what it has read.

use std::{
    ops::ControlFlow,
    path::Path,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering},
    thread,
};

use anyhow::{Context, Result, ensure};
use reshuffle_client::{Progress, Slice, Worker};
use reshuffle_plan::{Epoch, SampleId};

use super::job::Job;

/// As many as a typical data loader has processes.
const READERS: usize = 4;
const BATCH_SAMPLES: usize = 16;

pub struct Trainer<'a> {
    worker: Worker,
    job: &'a Job,
    stop: &'a AtomicBool,
}

impl<'a> Trainer<'a> {
    /// Any call fails soon after `stop` is set.
    pub fn new(worker_dir: &Path, job: &'a Job, stop: &'a AtomicBool) -> Self {
        Self { worker: Worker::at(worker_dir.join("worker.sock")), job, stop }
    }

    /// Waits for the release.
    pub fn ask(&self, epoch: Epoch) -> Result<Slice> {
        Ok(self.worker.epoch(epoch, None, None, &mut self.until_stopped())?)
    }

    pub fn read_first(&self, slice: &Slice) -> Result<()> {
        self.check(slice, 0, self.expected(slice)?[0], &mut Vec::new())
    }

    /// Returns how many samples it read and found right.
    pub fn read_all(&self, slice: &Slice) -> Result<u64> {
        let (expected, next) = (self.expected(slice)?, AtomicUsize::new(0));
        let read_batches = || -> Result<u64> {
            let (mut buffer, mut checked) = (Vec::new(), 0);
            loop {
                let start = next.fetch_add(BATCH_SAMPLES, Ordering::Relaxed);
                let batch = start..(start + BATCH_SAMPLES).min(expected.len());
                if batch.is_empty() {
                    return Ok(checked);
                }
                ensure!(!self.stop.load(Ordering::Relaxed), "interrupted");
                for position in batch.clone() {
                    self.check(slice, position, expected[position], &mut buffer)?;
                    checked += 1;
                }
                slice.discard(batch)?;
            }
        };
        thread::scope(|scope| {
            let readers: Vec<_> = (0..READERS).map(|_| scope.spawn(read_batches)).collect();
            readers.into_iter().map(|reader| reader.join().expect("readers do not panic")).sum()
        })
    }

    fn expected(&self, slice: &Slice) -> Result<&'a [SampleId]> {
        let expected = &self.job.plan(slice.epoch()).context("the worker released an unplanned epoch")?.slice;
        ensure!(slice.len() == expected.len(), "epoch {}: the slice has the wrong length", slice.epoch());
        Ok(expected)
    }

    fn check(&self, slice: &Slice, position: usize, sample: SampleId, buffer: &mut Vec<u8>) -> Result<()> {
        buffer.resize(slice.size(position, &mut self.until_stopped())?, 0);
        slice.read_into(position, buffer, &mut self.until_stopped())?;
        ensure!(
            buffer == self.job.corpus.bytes(sample),
            "epoch {}: position {position} does not hold sample {sample}",
            slice.epoch()
        );
        Ok(())
    }

    fn until_stopped(&self) -> impl FnMut(&Progress) -> ControlFlow<()> {
        |_| if self.stop.load(Ordering::Relaxed) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }
}
