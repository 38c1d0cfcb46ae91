//! Lets reading threads take long samples straight from the device, while the page cache lacks them.
//!
//! The threads know what comes next, so they need no hints, and no page of the cache is cleared and filled for a sample that
//! is read once. See journal/cold-long-samples.md.

use std::{
    mem::MaybeUninit,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use reshuffle_direct::{Reader, are_cached};

use crate::{files::Files, ready::ReadySample};

/// Shorter samples share many of their pages.
pub(crate) const LONG_SAMPLE_BYTES: usize = 32 << 10;
/// To ask the cache costs a few percent of a warm read, so that ends after so many runs which were all cached.
const WARM_AFTER_RUNS: u32 = 16;

/// Whether long samples have lately been missing from the cache. One slice's threads share it.
#[derive(Debug, Default)]
pub(crate) struct Coldness(AtomicU32);

impl Coldness {
    pub fn is_cold(&self) -> bool {
        self.0.load(Relaxed) > 0
    }

    pub fn note_miss(&self) {
        self.0.store(WARM_AFTER_RUNS, Relaxed);
    }

    /// Reads those samples that the cache lacks, if they are long on average, and returns which buffers that has filled. After a failure none counts
    /// as filled, and the reads through the cache tell what is wrong.
    pub fn read(
        &self,
        reader: &mut Option<Reader>,
        files: &Files,
        samples: &[ReadySample],
        buffers: &mut [&mut [MaybeUninit<u8>]],
    ) -> Vec<bool> {
        let middle =
            |it: &ReadySample| it.extents().iter().max_by_key(|it| it.1).map_or(0, |&(at, len)| at + len / 2);
        let are_cached = are_cached(&files.data, &Vec::from_iter(samples.iter().map(middle)));
        // A few short ones go along, since their waits would start the hints, which read everything again.
        let are_long =
            samples.iter().map(ReadySample::size).sum::<usize>() >= LONG_SAMPLE_BYTES * samples.len();
        let (mut pieces, mut are_filled) = (Vec::new(), Vec::new());
        for ((sample, buffer), is_cached) in samples.iter().zip(buffers).zip(are_cached) {
            let is_read = !is_cached && are_long && sample.size() == buffer.len();
            let mut rest = &mut buffer[..];
            let extents = sample.extents().iter().filter(|_| is_read);
            pieces.extend(extents.filter_map(|&(at, len)| Some((at, rest.split_off_mut(..len as usize)?))));
            are_filled.push(is_read);
        }
        if pieces.is_empty() {
            _ = self.0.fetch_update(Relaxed, Relaxed, |runs| runs.checked_sub(1));
        } else if files.direct().is_some_and(|file| reader.get_or_insert_default().read(file, pieces).is_ok())
        {
            self.note_miss();
            return are_filled;
        }
        vec![false; are_filled.len()]
    }
}
