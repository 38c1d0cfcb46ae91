//! Finding out, while a stream in reading order still runs, which samples it has passed without bringing.
//!
//! The master names segments that have crossed the link. As at the end of a stream, the worker then waits for
//! what the transport and the cache still hold. Whatever is missing after that is lost, and can be fetched.

use std::ops::Range;

use reshuffle_node::{Outbox, Time};

use super::upstream::{Probe, Upstream};
use crate::cache::{Mark, SampleCache};

#[derive(Default)]
pub struct GapFinder {
    /// The ranges wait their turn, since probes that overtook each other might never end.
    announced: Vec<Range<u32>>,
    phase: Phase,
}

#[derive(Default)]
enum Phase {
    #[default]
    Idle,
    Probing(Vec<Range<u32>>),
    Writing(Vec<Range<u32>>, Mark),
}

impl GapFinder {
    pub fn segments_have_crossed(&mut self, segments: Range<u32>) {
        self.announced.retain(|earlier| earlier.start < segments.start || segments.end < earlier.end);
        self.announced.push(segments);
    }

    /// The segments from which nothing more will come, each time that some are established.
    pub fn poll(
        &mut self,
        now: Time,
        transport: &mut Upstream,
        cache: &SampleCache,
        out: &mut Outbox,
    ) -> Vec<Range<u32>> {
        let mut passed = Vec::new();
        loop {
            self.phase = match std::mem::take(&mut self.phase) {
                Phase::Idle if !self.announced.is_empty() && !transport.is_connecting(now) => {
                    transport.probe(Probe::Crossed, out);
                    Phase::Probing(std::mem::take(&mut self.announced))
                }
                Phase::Probing(segments) if !transport.is_probing(Probe::Crossed) => {
                    Phase::Writing(segments, cache.pipeline.mark())
                }
                Phase::Writing(segments, mark) if cache.pipeline.has_written(mark) => {
                    passed.extend(segments);
                    Phase::Idle
                }
                unchanged => {
                    self.phase = unchanged;
                    return passed;
                }
            };
        }
    }
}
