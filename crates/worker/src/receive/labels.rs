//! Fetching labels without their samples, for trainers that want the keys or sizes of later rounds.

use std::time::Duration;

use reshuffle_node::{Outbox, Time, machine::ms};
use reshuffle_plan::SampleId;
use reshuffle_wire::relay::FetchList;

use super::upstream::{RequestId, Upstream};

const ASK_AGAIN_AFTER: Duration = ms(500);

/// Has one request under way at a time.
#[derive(Default)]
pub struct LabelFetcher {
    under_way: Option<RequestId>,
    /// The first sample of the last request, and when that was made.
    last: Option<(SampleId, Time)>,
}

impl LabelFetcher {
    /// Returns whether the request was this one's.
    pub fn has_ended(&mut self, request: RequestId) -> bool {
        self.under_way.take_if(|own| *own == request).is_some()
    }

    pub fn poll(&mut self, now: Time, samples: &[SampleId], transport: &mut Upstream, out: &mut Outbox) {
        let Some(&first) = samples.first() else { return };
        let was_fruitless = self.last.is_some_and(|(last, at)| last == first && now < at + ASK_AGAIN_AFTER);
        if self.under_way.is_none() && !was_fruitless && transport.can_fetch() {
            let wanted = FetchList::labels(samples.to_vec());
            self.under_way =
                Some(transport.fetch(now, wanted, samples.len() as u64 * FetchList::LABEL_BYTES, out));
            self.last = Some((first, now));
        }
    }
}
