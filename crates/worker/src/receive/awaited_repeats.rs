//! In an early start between peers, reads may wait for repeats that only the exchange after the stream will bring.
//! A few of those are fetched meanwhile, so that no read times out. To fetch all could take the whole link.

use std::{collections::BTreeSet, time::Duration};

use reshuffle_node::Time;
use reshuffle_plan::SampleId;

const FETCH_EVERY: Duration = Duration::from_millis(1500);
/// While the stream moves, one in so many of the waiting reads is served each time.
const READS_A_FETCH: usize = 32;

#[derive(Default)]
pub struct AwaitedRepeats {
    /// The one that has been awaited longest is first.
    queue: Vec<SampleId>,
    /// When the wait for the next fetch began, and how many records the stream had yet to bring then.
    wait: Option<(Time, u32)>,
}

impl AwaitedRepeats {
    /// Which of the `awaited` ones to fetch now. That is all of them if the stream has stood still.
    pub fn take_due(&mut self, now: Time, awaited: Vec<SampleId>, records_to_come: u32) -> Vec<SampleId> {
        self.wait = awaited.first().map(|_| self.wait.unwrap_or((now, records_to_come)));
        let Some((_, to_come_then)) = self.wait.take_if(|(since, _)| now >= *since + FETCH_EVERY) else {
            return Vec::new();
        };
        let mut new = BTreeSet::from_iter(awaited.iter().copied());
        self.queue.retain(|it| new.remove(it));
        self.queue.extend(awaited.into_iter().filter(|it| new.remove(it)));
        let reads_a_fetch = if records_to_come < to_come_then { READS_A_FETCH } else { 1 };
        self.queue.drain(..self.queue.len().div_ceil(reads_a_fetch)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_take_turns_until_the_stream_stands_still() {
        let mut repeats = AwaitedRepeats::default();
        let mut turn = |number: u32, awaited: [u64; 3], arrivals: u32| {
            let awaited = awaited.map(SampleId).to_vec();
            assert!(repeats.take_due(FETCH_EVERY * number, awaited.clone(), 100).is_empty());
            repeats.take_due(FETCH_EVERY * (number + 1), awaited, 100 - arrivals)
        };
        assert_eq!(turn(0, [9, 5, 7], 1), [SampleId(9)]);
        assert_eq!(turn(1, [1, 5, 7], 1), [SampleId(5)]);
        assert_eq!(turn(2, [1, 2, 7], 0), [7, 1, 2].map(SampleId));
    }
}
