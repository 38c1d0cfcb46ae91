//! The end of a stream. A sender's speed is unknown when it is given its first chunks, so a slow one may still have
//! many of them when the others have nothing left to do. Those are then taken back.

use std::{collections::BTreeSet, time::Duration};

use reshuffle_marks::mark;
use reshuffle_node::{LinkId, Time, machine::ms};

use super::{Chunk, SegmentScheduler};
use crate::director::stopwatch::Stopwatch;

/// What a sender has sent of its unfinished chunks is sent again, so it is first given so long to finish.
const WAIT_FOR: Duration = ms(1000);
const TIMES_AS_SLOW: u64 = 4;

#[derive(Default)]
pub struct Tail {
    /// These get no more of this stream while another sender can send it.
    slow: BTreeSet<LinkId>,
    /// Runs while all segments are handed out, and a sender has nothing to do.
    one_is_idle: Stopwatch,
}

impl SegmentScheduler {
    pub fn without_the_slow(&self, mut senders: Vec<LinkId>) -> Vec<LinkId> {
        if senders.iter().any(|it| !self.tail.slow.contains(it)) {
            senders.retain(|it| !self.tail.slow.contains(it));
        }
        senders
    }

    /// The senders that should lose their work to an idle one of those that are `ready`. One that waits for the link, and not
    /// for its reads, keeps it. A chunk gets only one more try.
    pub fn find_laggards(
        &mut self,
        now: Time,
        ready: &[LinkId],
        waits_for_reads: impl Fn(&LinkId) -> bool,
    ) -> Vec<LinkId> {
        let is_idle = |sender: &LinkId| !self.has_work_for(*sender) && !self.tail.slow.contains(sender);
        self.tail.one_is_idle.run_while(now, self.fresh.is_empty() && ready.iter().any(is_idle));
        if !self.tail.one_is_idle.has_run_for(now, WAIT_FOR) {
            return Vec::new();
        }
        let lags = |oldest: &Chunk| {
            oldest.overtaken > 0
                && oldest.others_bytes > 0
                && self.is_slower(oldest, TIMES_AS_SLOW)
                && !self.retried.contains(&oldest.segments.start)
        };
        let found = Vec::from_iter(
            self.senders()
                .filter(waits_for_reads)
                .filter(|sender| self.out[sender].first().is_some_and(lags)),
        );
        mark!("a slow sender loses the end of a stream", !found.is_empty());
        self.retried.extend(found.iter().flat_map(|sender| &self.out[sender]).map(|it| it.segments.start));
        self.tail.slow.extend(&found);
        found
    }
}

#[cfg(test)]
mod tests {
    use reshuffle_plan::SEGMENTS;

    use super::*;

    /// Each sender finishes one of 128 chunks every so many tenths of a second, unless the link rests. Returns the tenths that
    /// the stream takes, and how many senders lose work.
    fn run(tenths_a_chunk: [u64; 2], rests: std::ops::Range<u64>, waits_for_reads: bool) -> (u64, usize) {
        let (senders, mut scheduler) = ([LinkId(0), LinkId(1)], SegmentScheduler::new(128 << 20, 0));
        for tenths in 1.. {
            let ready = scheduler.without_the_slow(senders.into());
            scheduler.hand_out(&ready, SEGMENTS);
            scheduler
                .find_laggards(ms(100 * tenths), &ready, |_| waits_for_reads && !rests.contains(&tenths))
                .into_iter()
                .for_each(|it| scheduler.take_back(it));
            for (sender, each) in senders.into_iter().zip(tenths_a_chunk) {
                let chunk = scheduler.out.get(&sender).and_then(|it| Some(it.first()?.segments.clone()));
                if let Some(segments) = chunk.filter(|_| tenths % each == 0 && !rests.contains(&tenths)) {
                    scheduler.count_bytes(sender, 1 << 20);
                    scheduler.sent(sender, segments);
                }
            }
            if scheduler.is_over() {
                return (tenths, scheduler.tail.slow.len());
            }
        }
        unreachable!()
    }

    #[test]
    fn a_sender_that_is_twenty_times_slower_costs_a_stream_a_second() {
        let (tenths, losers) = run([1, 20], 0..0, true);
        assert!(tenths <= 128 + 10 && losers == 1, "{tenths}");
    }

    #[test]
    #[ignore = "a known issue"]
    fn a_sender_behind_a_slow_port_costs_a_stream_a_second() {
        let (tenths, _) = run([1, 20], 0..0, false);
        assert!(tenths <= 128 + 10, "{tenths}");
    }

    #[test]
    fn no_sender_loses_work_because_the_link_rests() {
        for start in 0..100 {
            assert_eq!(run([1, 3], start..start + 50, true).1, 0, "{start}");
        }
    }
}
