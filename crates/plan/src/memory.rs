//! About how much memory a job takes, told without planning it, so that a node can refuse one that it
//! could never hold. The constants are peaks measured by `reshuffle bench`, rounded up.

use crate::{JobSpec, SEGMENTS, SchemeKind, Stream};

/// For each sample that a worker holds: its place in the plan, the disk policy and the store.
const HELD_SAMPLE_BYTES: f64 = 400.0;
/// For each copy that a scheme lists, before those of one sample are merged.
const LISTED_COPY_BYTES: f64 = 32.0;
/// For each sample of the segment that a sender has planned.
const QUEUED_SAMPLE_BYTES: f64 = 160.0;
/// No ring or window uses more disk than this many slices, whatever the spare.
const MOST_COPIES: f64 = 40.0;

impl JobSpec {
    pub fn worker_memory_bytes(&self, workers: u32, stream: Stream) -> u64 {
        let samples = self.sizes.samples() as f64;
        let copies =
            if matches!(stream, Stream::Owners | Stream::Exchange) { 2.0 } else { self.copies(workers) };
        let listed = copies * samples / f64::from(workers);
        let held = if stream == Stream::Everything { samples } else { listed.min(samples) };
        (held * HELD_SAMPLE_BYTES + listed * LISTED_COPY_BYTES + self.table_bytes(workers)) as u64
    }

    pub fn sender_memory_bytes(&self, workers: u32, stream: Stream) -> u64 {
        let receivers = if stream == Stream::Everything { workers.into() } else { self.copies(workers) };
        let queued = self.sizes.samples().div_ceil(SEGMENTS.into()) as f64;
        (queued * (QUEUED_SAMPLE_BYTES + 4.0 * receivers) + self.table_bytes(workers)) as u64
    }

    /// What a sender needs besides, for a [`ReadingOrder`](crate::ReadingOrder). It is made with a scheme apart.
    /// With readers, none is needed.
    pub fn reading_order_bytes(&self, workers: u32) -> u64 {
        if self.grid.is_some() {
            return 0;
        }
        (self.sizes.samples() as f64 * (16.0 + 4.0 * self.copies(workers)) + self.table_bytes(workers)) as u64
    }

    fn copies(&self, workers: u32) -> f64 {
        (1.0 + self.spare).min(match self.scheme {
            SchemeKind::Uncoded => 1.0,
            SchemeKind::Structured => workers.into(),
            SchemeKind::Lookahead | SchemeKind::Ring | SchemeKind::Grid => MOST_COPIES,
        })
    }

    /// Only `structured` keeps tables of the whole corpus.
    fn table_bytes(&self, workers: u32) -> f64 {
        let row_bytes = 80.0 + 12.0 * self.copies(workers).ceil();
        if self.scheme == SchemeKind::Structured { row_bytes * self.sizes.samples() as f64 } else { 0.0 }
    }
}
