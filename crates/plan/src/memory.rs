//! About how much memory a job takes, told without planning it, so that a node can refuse one that it
//! could never hold. The constants are peaks measured by `reshuffle bench`, rounded up.

use crate::{JobSpec, SEGMENTS, SchemeKind, Stream};

/// For each sample that a worker holds: its place in the plan, the disk policy and the store.
const HELD_SAMPLE_BYTES: f64 = 400.0;
/// For each copy that a scheme lists, before those of one sample are merged.
const LISTED_COPY_BYTES: f64 = 32.0;
/// For each further place that a sample has in one slice.
const REPEAT_BYTES: f64 = 300.0;
/// For each sample that a worker's readers leave to a later epoch of the same pass.
const UNREAD_SAMPLE_BYTES: f64 = 40.0;
/// For each sample of the segment that a sender has planned.
const QUEUED_SAMPLE_BYTES: f64 = 160.0;
/// No ring or window uses more disk than this many slices, whatever the spare.
const MOST_COPIES: f64 = 40.0;

impl JobSpec {
    /// For a worker with the most readers.
    pub fn worker_memory_bytes(&self, workers: u32, stream: Stream) -> u64 {
        let part = self.grid.as_ref().map_or(1.0 / f64::from(workers), |grid| {
            f64::from(grid.readers.div_ceil(workers.max(1))) / f64::from(grid.readers)
        });
        let copies =
            if matches!(stream, Stream::Owners | Stream::Exchange) { 2.0 } else { self.copies(workers) };
        let of_copies = |listed: f64, samples: f64| {
            let held = if stream == Stream::Everything { samples } else { listed.min(samples) };
            held * HELD_SAMPLE_BYTES + listed * LISTED_COPY_BYTES
        };
        let Some(grid) = &self.grid else {
            let samples = self.sizes.samples() as f64;
            return (of_copies(copies * part * samples, samples) + self.table_bytes(workers)) as u64;
        };
        if grid.schedule.is_some() {
            let (places, samples) = (part * self.epoch_samples() as f64, self.sizes.samples() as f64);
            let listed =
                copies * places + self.most_samples_in(self.spare * part * self.epoch_bytes() as f64, part);
            return (of_copies(listed, samples) + places * REPEAT_BYTES) as u64;
        }
        let disk_bytes = (1.0 + self.spare).max(copies) * part * self.epoch_bytes() as f64;
        let of_sources = grid.sources_of(&self.sizes).into_iter().map(|(source, ids)| {
            let (samples, weight) = (source.samples as f64, source.weight.as_f64());
            let places = weight * part * samples;
            if weight >= 1.0 {
                let distinct = samples * (1.0 - (1.0 - part).powf(weight));
                return of_copies(copies * places, samples) + (places - distinct) * REPEAT_BYTES;
            }
            // The whole spare may go to one source.
            let fitting = samples * disk_bytes / self.sizes.estimate_range(ids).max(1) as f64;
            let listed = fitting.min(copies * part * samples).max(copies * places);
            of_copies(listed, samples) + (part * samples - listed).max(0.0) * UNREAD_SAMPLE_BYTES
        });
        of_sources.sum::<f64>() as u64
    }

    /// How many samples a worker that reads this `part` of each source can keep in so much room.
    fn most_samples_in(&self, mut room_bytes: f64, part: f64) -> f64 {
        let sources = self.grid.iter().flat_map(|grid| grid.sources_of(&self.sizes));
        let mut by_size = Vec::from_iter(
            sources
                .map(|(source, ids)| (self.sizes.estimate_range(ids) / source.samples + 1, source.samples)),
        );
        by_size.sort_unstable();
        let kept = |(mean_bytes, samples): (u64, u64)| {
            let count = (room_bytes / mean_bytes as f64).min(part * samples as f64);
            room_bytes -= count * mean_bytes as f64;
            count
        };
        by_size.into_iter().map(kept).sum()
    }

    pub fn sender_memory_bytes(&self, workers: u32, stream: Stream) -> u64 {
        let receivers = if stream == Stream::Everything { workers.into() } else { self.copies(workers) };
        let is_short = self.schedule().is_some() && stream != Stream::Everything;
        let queued = if is_short { 0 } else { self.sizes.samples() }
            .max(self.epoch_samples())
            .div_ceil(SEGMENTS.into()) as f64;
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
