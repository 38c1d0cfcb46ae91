//! A trainer that compares every sample of every epoch with the corpus, and takes no other time.

use std::{
    ops::{ControlFlow, Range},
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
};

use anyhow::{Result, ensure};
use reshuffle_client::{ClientError, Progress, Slice, Worker};

use crate::corpus::CorpusReader;

/// The trainer discards each batch that it has read, as the PyTorch dataset does. Otherwise the stream would wait
/// for room.
const BATCHES: usize = 32;

/// Trains until `stop` is set, and returns how many samples it found right.
pub fn train(worker_dir: &Path, corpus: &CorpusReader, stop: &AtomicBool) -> Result<u64> {
    let is_stopped = || stop.load(Ordering::Relaxed);
    let wait =
        &mut |_: &Progress| if is_stopped() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    let (worker, mut checked) = (Worker::at(worker_dir.join("worker.sock")), 0);
    let outcome: Result<()> = (0u64..).take_while(|_| !is_stopped()).try_for_each(|epoch| {
        let slice = worker.epoch(epoch, None, None, wait)?;
        let batch = slice.len().div_ceil(BATCHES).max(1);
        for first in (0..slice.len()).step_by(batch) {
            let positions = first..slice.len().min(first + batch);
            check_part(&slice, positions.clone(), corpus, wait)?;
            slice.discard(positions)?;
        }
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
    check_part(slice, 0..slice.len(), corpus, wait)
}

fn check_part(
    slice: &Slice,
    positions: Range<usize>,
    corpus: &CorpusReader,
    wait: &mut impl FnMut(&Progress) -> ControlFlow<()>,
) -> Result<()> {
    let (mut read, mut expected, epoch) = (Vec::new(), Vec::new(), slice.epoch());
    for position in positions {
        let bytes = slice.size(position, wait)?;
        read.resize(bytes, 0);
        expected.resize(bytes, 0);
        slice.read_into(position, &mut read, wait)?;
        corpus.read(slice.key(position, wait)?, bytes as u64, 0, &mut expected)?;
        ensure!(read == expected, "epoch {epoch}: the sample at position {position} is not the corpus's");
    }
    Ok(())
}
