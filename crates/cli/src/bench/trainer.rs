//! A stand-in for a trainer: it asks for each epoch through the real client and reads all of its slice.

use std::{
    mem::MaybeUninit,
    ops::{ControlFlow, Range},
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use reshuffle_client::{OnWait, Slice, Worker};
use reshuffle_corpus::Manifest;
use reshuffle_plan::{Epoch, SampleId};
use reshuffle_program::host::random;

/// A trainer that is ahead of its time sleeps, and discards what it has read, about this often.
const STEP: Duration = Duration::from_millis(20);
/// Small samples are read a batch at a time, as the PyTorch dataset does.
const BATCH_SAMPLES: usize = 64;
const BATCH_BYTES: usize = 64 << 10;
const DISCARDS_A_ROUND: usize = 16;

pub struct Training {
    pub epochs: Range<Epoch>,
    pub time: Duration,
    pub spread: f64,
    pub discard: bool,
    /// With several, trainers must discard, and within each round.
    pub rounds: u32,
}

/// Sums up a set of (key, hash) pairs in any order. Slices whose checksums add up to the manifest's hold
/// each sample exactly once, and no table of the corpus is needed to see it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Checksum {
    pub samples: u64,
    sum: u128,
}

impl Checksum {
    fn of(key: &[u8], hash: &[u8; 32]) -> Self {
        let digest = blake3::keyed_hash(hash, key);
        Self {
            samples: 1,
            sum: u128::from_le_bytes(*digest.as_bytes().first_chunk().expect("a digest has 32 bytes")),
        }
    }

    pub fn of_samples(manifest: &Manifest, samples: impl Iterator<Item = SampleId>) -> Result<Self> {
        let mut labels = samples.map(|sample| manifest.label(sample));
        labels.try_fold(Self::default(), |sum, label| {
            Ok(label.map(|label| sum.plus(Self::of(&label.key, &label.hash)))?)
        })
    }

    pub fn plus(self, other: Self) -> Self {
        Self { samples: self.samples + other.samples, sum: self.sum.wrapping_add(other.sum) }
    }
}

/// Returns a checksum for each epoch. The client hashes every byte that it reads.
pub fn train(socket: &Path, training: &Training, stop: &AtomicBool) -> Result<Vec<Checksum>> {
    let is_stopped = || stop.load(Ordering::Relaxed);
    let on_wait = &mut |_: &_| if is_stopped() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    let (worker, mut checksums, mut sample) = (Worker::at(socket.into()), Vec::new(), Vec::new());
    for epoch in training.epochs.clone() {
        let slice = worker.epoch(epoch, None, None, on_wait)?;
        let time = training.time.mul_f64(1.0 - training.spread * random() as f64 / u64::MAX as f64);
        let (began, mut checksum, mut discarded) = (Instant::now(), Checksum::default(), 0);
        let mut read = 0;
        for position in 0..slice.len() {
            ensure!(!is_stopped(), "interrupted");
            if position == read {
                checksum = checksum.plus(read_batch(&slice, position, &mut sample, on_wait)?);
                read = checksum.samples as usize;
            }
            let due = || time.mul_f64((position + 1) as f64 / slice.len() as f64);
            let ahead = if time.is_zero() { time } else { due().saturating_sub(began.elapsed()) };
            let needs_room = training.rounds > 1
                && (position + 1 - discarded) * DISCARDS_A_ROUND * training.rounds as usize >= slice.len();
            if needs_room || (training.discard && ahead >= STEP) {
                slice.discard(std::mem::replace(&mut discarded, position + 1)..position + 1)?;
            }
            if ahead >= STEP {
                thread::sleep(ahead);
            }
        }
        thread::sleep(time.saturating_sub(began.elapsed()));
        checksums.push(checksum);
    }
    Ok(checksums)
}

/// Reads the sample at `first`, and the next ones if they are small and ready.
fn read_batch(slice: &Slice, first: usize, buffer: &mut Vec<u8>, on_wait: OnWait) -> Result<Checksum> {
    let size = slice.size(first, on_wait)?;
    if size <= BATCH_BYTES / 8 {
        let ready = slice.ready(&Vec::from_iter((first..slice.len()).take(BATCH_SAMPLES)), BATCH_BYTES);
        let mut memory = &mut [MaybeUninit::uninit(); BATCH_BYTES][..];
        let buffers = ready.iter().map_while(|sample| memory.split_off_mut(..sample.size())).collect();
        let mut checksum = Checksum::default();
        for (sample, position) in ready.iter().zip(first..).take(slice.read_ready(&ready, buffers).len()) {
            checksum = checksum.plus(Checksum::of(sample.key(), slice.hash(position, on_wait)?));
        }
        if checksum.samples > 0 {
            return Ok(checksum);
        }
    }
    buffer.resize(size, 0);
    slice.read_into(first, buffer, on_wait)?;
    Ok(Checksum::of(slice.key(first, on_wait)?, slice.hash(first, on_wait)?))
}
