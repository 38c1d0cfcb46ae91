//! How long to allow for one read of the slice. A wrong figure costs reads or a wait, and never a check.

use std::{collections::VecDeque, time::Duration};

use reshuffle_node::machine::ms;

/// A disk is taken to be slow until it has shown otherwise, so that its first pass begins in good time.
const ASSUMED: Reading = Reading { bytes: 2 << 20, time: ms(20) };
/// The disk has shown its speed once it has read one in so many bytes of a slice.
const PROBE_DIVISOR: u64 = 32;
const EPOCHS_REMEMBERED: usize = 4;
/// The share that is added to the slowest pass. It is divided by the number of passes that have been timed.
const MARGIN: f64 = 0.5;

pub struct Speed {
    /// About the last slice's worth of reading.
    recent: Reading,
    bytes_in_this_epoch: u64,
    /// What `recent` was at the end of the last epochs that read much.
    passes: VecDeque<Reading>,
}

#[derive(Clone, Copy)]
struct Reading {
    bytes: u64,
    time: Duration,
}

impl Speed {
    pub fn new() -> Self {
        Self { recent: ASSUMED, bytes_in_this_epoch: 0, passes: VecDeque::new() }
    }

    pub fn note_time(&mut self, time: Duration) {
        self.recent.time += time;
    }

    pub fn note_bytes(&mut self, bytes: u64, slice_bytes: u64) {
        self.bytes_in_this_epoch += bytes;
        self.recent.bytes += bytes;
        if self.recent.bytes > slice_bytes.max(ASSUMED.bytes) {
            self.recent = Reading { bytes: self.recent.bytes / 2, time: self.recent.time / 2 };
        }
    }

    pub fn note_release(&mut self) {
        if std::mem::take(&mut self.bytes_in_this_epoch) >= self.recent.bytes / 2 {
            self.passes.truncate(EPOCHS_REMEMBERED - 1);
            self.passes.push_front(self.recent);
        }
    }

    pub fn is_known(&self, slice_bytes: u64) -> bool {
        !self.passes.is_empty() || self.bytes_in_this_epoch > slice_bytes / PROBE_DIVISOR
    }

    pub fn time_to_allow(&self, slice_bytes: u64) -> Duration {
        let seconds_a_byte = |it: &Reading| it.time.as_secs_f64() / it.bytes as f64;
        let slowest = self.passes.iter().map(seconds_a_byte).fold(seconds_a_byte(&self.recent), f64::max);
        let margin = MARGIN / self.passes.len().max(1) as f64;
        Duration::try_from_secs_f64(slowest * slice_bytes as f64 * (1.0 + margin)).unwrap_or(Duration::MAX)
    }
}
