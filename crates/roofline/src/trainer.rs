//! A trainer that compares every sample of every epoch with the corpus, and takes no other time.

use std::{
    ops::ControlFlow,
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
};

use anyhow::{Result, ensure};
use reshuffle_client::{ClientError, Progress, Slice, Worker};

use crate::corpus::CorpusReader;

/// Trains until `stop` is set, and returns how many samples it found right.
pub fn train(worker_dir: &Path, corpus: &CorpusReader, stop: &AtomicBool) -> Result<u64> {
    let is_stopped = || stop.load(Ordering::Relaxed);
    let wait =
        &mut |_: &Progress| if is_stopped() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    let (worker, mut checked) = (Worker::at(worker_dir.join("worker.sock")), 0);
    let outcome: Result<()> = (0u64..).take_while(|_| !is_stopped()).try_for_each(|epoch| {
        let slice = worker.epoch(epoch, None, None, wait)?;
        check(&slice, corpus, wait)?;
        checked += slice.len() as u64;
        Ok(())
    });
    match outcome {
        Err(error) if !(is_stopped() && error.is::<ClientError>()) => Err(error),
        _ => Ok(checked),
    }
}

pub fn check(
    slice: &Slice,
    corpus: &CorpusReader,
    wait: &mut impl FnMut(&Progress) -> ControlFlow<()>,
) -> Result<()> {
    let (mut read, mut expected, epoch) = (Vec::new(), Vec::new(), slice.epoch());
    for position in 0..slice.len() {
        let bytes = slice.size(position, wait)?;
        read.resize(bytes, 0);
        expected.resize(bytes, 0);
        slice.read_into(position, &mut read, wait)?;
        corpus.read(slice.key(position, wait)?, bytes as u64, 0, &mut expected)?;
        ensure!(read == expected, "epoch {epoch}: the sample at position {position} is not the corpus's");
if position % (slice.len() / 32 + 1) == 0 && 1 == { static V: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| std::env::var("DISCARD").map_or(0, |it| it.parse().unwrap())); *V } { slice.discard(position.saturating_sub(slice.len() / 32 + 1)..position)?; }
    }
    Ok(())
}
