//! A tar file that is far over a sender's share is cut into *stripes*, one for each sender.

use std::{ops::Range, sync::LazyLock};

use serde::{Deserialize, Serialize};

use crate::source::File;

/// A stripe's mirror goes on for so long past its end, to hold the samples that begin in it and two more.
const OVERLAP_BYTES: u64 = 512 << 10;
const LEAST_BYTES: u64 = 8 << 20;
static IS_OFF: LazyLock<bool> = LazyLock::new(|| std::env::var_os("TRIAL_NO_STRIPES").is_some());

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Stripe {
    pub number: usize,
    pub of: usize,
}

impl Stripe {
    pub fn is_called_for(file_bytes: u64, corpus_bytes: u64, senders: usize) -> bool {
        let senders = senders as u64;
        !*IS_OFF && file_bytes > corpus_bytes / senders * 3 / 2 && file_bytes >= senders * LEAST_BYTES
    }

    fn width(file_bytes: u64, of: usize) -> u64 {
        file_bytes.div_ceil(of as u64).next_multiple_of(4096)
    }

    pub fn at(offset: u64, file_bytes: u64, of: usize) -> Self {
        Self { number: ((offset / Self::width(file_bytes, of)) as usize).min(of - 1), of }
    }

    /// Where its samples begin.
    pub fn range(self, file_bytes: u64) -> Range<u64> {
        let edge = |number: usize| (number as u64 * Self::width(file_bytes, self.of)).min(file_bytes);
        edge(self.number)..edge(self.number + 1)
    }

    /// What its mirror has, at the same offsets as the file.
    pub fn held(self, file_bytes: u64) -> Range<u64> {
        let range = self.range(file_bytes);
        range.start..(range.end + OVERLAP_BYTES).min(file_bytes)
    }

    /// The file after which its mirror is named.
    pub fn as_file(self, file: &File) -> File {
        let mut file = file.clone();
        file.stamp.version.extend(format!("\0{}/{}", self.number, self.of).bytes());
        file
    }
}
