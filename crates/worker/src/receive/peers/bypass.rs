//! Bypassing an owner whose answers are far slower than the others', as from a slow disk.
//!
//! The owners of the epoch before have most of its samples too, so those are asked in a [refill](super::refill). The slow
//! owner is left with the rest, and its disk with time for its own slice. Nothing goes to a sender, so unlike
//! [their help](super::speeds) this need not tell a slow owner from one that only stands still for a moment.

use reshuffle_marks::mark;
use reshuffle_node::Outbox;
use reshuffle_wire::peer::MAX_REQUEST_SAMPLES;

use super::{
    Exchange,
    owner::{Bypass, Receipt},
    visit::Visit,
};
use crate::cache::SampleCache;

impl Exchange {
    /// Hangs up on one slow owner, and hands its samples to the refill. They stay awaited, so no sender is asked.
    pub(super) fn bypass_a_slow_owner(&mut self, fetching_bytes: u64, cache: &SampleCache, out: &mut Outbox) {
        let reserved_bytes = fetching_bytes.saturating_add(self.reserved_bytes());
        // Disks are alike as a rule, so peers have older copies if we do.
        let Some(refill) = self.refill.as_mut().filter(|_| cache.plan().keeps_older_copies()) else { return };
        let is_slow = |_: &_, visit: &mut Visit| {
            let asked_bytes = visit.requests().next().map(|request| request.bytes);
            let is_behind = |bytes| self.speeds.is_far_behind(&visit.owner.name, bytes);
            !visit.owner.is_holder
                && visit.owner.bypass == Bypass::Untried
                && (visit.is_known_slow() || asked_bytes.is_some_and(is_behind))
                && cache.plan().has_room_to_spare(reserved_bytes.saturating_add(visit.owed_bytes(cache)))
        };
        let Some((link, visit)) = self.visits.extract_if(.., is_slow).next() else { return };
        mark!("a slow owner is bypassed");
        out.close(link);
        let mut owner = visit.end();
        for part in owner.parts.iter().filter(|it| it.stripe == 0) {
            if refill.would_take(part.sample) {
                refill.take(part.sample, 0);
            }
        }
        owner.bypass = Bypass::UnderWay;
        self.waiting.push_front(owner);
    }

    /// Once the refill is over, leaves bypassed owners only what it has not brought. They get receipts for the rest.
    pub(super) fn end_bypasses(&mut self, cache: &mut SampleCache) {
        if self.refill.as_ref().is_none_or(|refill| !refill.is_idle()) {
            return;
        }
        for owner in self.waiting.iter_mut().filter(|owner| owner.bypass == Bypass::UnderWay) {
            let mut held = Vec::new();
            owner.parts.retain(|part| {
                let has_come = part.stripe == 0 && cache.plan().holds(part.sample);
                held.extend(has_come.then_some(part.sample));
                !has_come
            });
            // A sample of which some stripes have not come is completed by a fetch.
            held.iter().for_each(|&sample| cache.policy.stop_awaiting(sample));
            let mark = cache.pipeline.mark();
            let receipt =
                |samples: &[_]| Receipt { in_quarantine: None, mark, samples: samples.to_vec(), bytes: 0 };
            owner.receipts.extend(held.chunks(MAX_REQUEST_SAMPLES).map(receipt));
            owner.bypass = Bypass::Over;
        }
    }
}
