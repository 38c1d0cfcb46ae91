//! Getting blocks to the cache: from the stream, and by fetching what the stream did not bring.
//!
//! | module | knows |
//! |---|---|
//! | `transport` | the trait of `upstream` and `peers`, by which the event loop serves their links |
//! | `upstream` | the connections to relays or senders, which blocks travel by or are announced on |
//! | `multicast` | the groups, and the datagrams of the blocks that `upstream` hears announced |
//! | `fetch` | which samples to ask for plain, and how many at once |
//! | `backoff`, `retries` | what follows fetches that bring nothing |
//! | `labels` | asking for labels alone |
//! | `peers` | copying samples from their last owners, where that takes the place of a stream |
//! | `gaps` | what a stream in reading order has passed without bringing |
//! | `ahead` | what is fetched for trainers while a stream goes in file order |
//! | this one | when the stream has truly ended |

mod ahead;
mod backoff;
mod fetch;
mod gaps;
mod labels;
mod multicast;
mod peers;
mod retries;
#[cfg(test)]
mod tests;
mod transport;
mod upstream;
mod vouchers;

use std::time::Duration;

use reshuffle_node::{LinkId, Outbox, Time};
use reshuffle_plan::{ReadingOrder, SampleId};
use reshuffle_wire::{numbering::Numbering, relay::ToRelay};

use self::{fetch::Fetcher, gaps::GapFinder, labels::LabelFetcher, peers::PeerTransport, upstream::Upstream};
pub use self::{fetch::Reading, peers::Opened, transport::Transport, upstream::Probe, vouchers::Vouchers};
use super::{
    cache::{Mark, SampleCache},
    epoch::EpochState,
};

/// Far longer than workers lie apart at the end of a stream.
const HELD_UP_FOR: Duration = Duration::from_secs(5);

/// Fetches that are so far apart cost the stream next to nothing.
const REPEAT_WAIT: Duration = Duration::from_millis(1500);

pub struct Receiver {
    pub upstream: Upstream,
    pub peers: PeerTransport,
    fetcher: Fetcher,
    labels: LabelFetcher,
    stream: StreamPhase,
    pub gaps: GapFinder,
    pub ahead: ahead::FetchAhead,
    held_up_since: Option<Time>,
    repeat_awaited_since: Option<Time>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum StreamPhase {
    Flowing,
    /// The master says that all of it has crossed the link.
    Announced,
    /// Waiting for what the transport still holds.
    Probing,
    /// Waiting for the cache to get through what has come.
    Writing(Mark),
    /// Much of it never came. Others may have missed as much, and then the master sends it again.
    MissedMuch,
    /// What is missing now will not come.
    Ending,
    /// The cache has been told so.
    Ended,
}

impl Receiver {
    pub fn new() -> Self {
        Self {
            upstream: Upstream::new(),
            peers: PeerTransport::default(),
            fetcher: Fetcher::default(),
            labels: LabelFetcher::default(),
            stream: StreamPhase::Flowing,
            gaps: GapFinder::default(),
            ahead: Default::default(),
            held_up_since: None,
            repeat_awaited_since: None,
        }
    }

    pub fn transports(&mut self) -> [&mut dyn Transport; 2] {
        [&mut self.upstream, &mut self.peers]
    }

    /// The transport whose link this is.
    pub fn transport_of(&mut self, link: LinkId) -> Option<&mut dyn Transport> {
        self.transports().into_iter().find(|transport| transport.has(link))
    }

    /// Whether the link brings samples, and its other end can wait for a slow disk.
    pub fn can_hold_back(&self, link: LinkId) -> bool {
        let transports: [&dyn Transport; 2] = [&self.upstream, &self.peers];
        transports.iter().any(|transport| transport.has(link) && transport.can_hold_back(link))
    }

    /// A stream has begun, or begun again under a new master.
    pub fn expect_stream(&mut self) {
        (self.stream, self.gaps) = (StreamPhase::Flowing, GapFinder::default());
    }

    /// The cache turns to another plan for the same stream, which does not know yet if that has ended.
    pub fn expect_another_plan(&mut self) {
        if self.stream == StreamPhase::Ended {
            self.stream = StreamPhase::Ending;
        }
    }

    /// Has what the stream passed over fetched now, so that a trainer need not wait for its end.
    /// `slice` is in training order, and the cache must follow the plan that fills it.
    pub fn fill_gaps(
        &mut self,
        now: Time,
        slice: &[SampleId],
        state: &EpochState,
        cache: &mut SampleCache,
        out: &mut Outbox,
    ) {
        for segments in self.gaps.poll(now, &mut self.upstream, cache, out) {
            let give_up = |position: usize| cache.policy.stop_awaiting(slice[position]);
            match (state.arriving_steps(), state.interleaved_slice()) {
                (Some(steps), _) => steps.positions(segments).for_each(give_up),
                (_, Some(slice)) => slice.positions(segments).for_each(give_up),
                _ => ReadingOrder::positions(segments, slice.len()).for_each(give_up),
            }
        }
        self.fetcher.complete_drafts(cache);
    }

    /// An early start of a repeated source waits for the master and the other workers only to spare the link. If they
    /// hold it up, it fetches: the repeats that an exchange would bring, and the rest of an epoch that a stream would.
    pub fn fetch_if_held_up(
        &mut self,
        now: Time,
        has_master: bool,
        state: &EpochState,
        cache: &mut SampleCache,
    ) {
        let is_starting = state.is_in_effect() && state.is_filling() && !cache.plan().has_rounds();
        let awaits_stream = cache.plan().awaits_stream() && !self.peers.is_exchanging();
        let is_held_up = is_starting && (!has_master || !cache.plan().awaits_stream());
        self.held_up_since = is_held_up.then(|| self.held_up_since.unwrap_or(now));
        let has_waited = self.held_up_since.is_some_and(|since| now >= since + HELD_UP_FOR);
        cache.policy.fetch_repeats_while(has_waited);
        if has_waited && awaits_stream && state.released_rest().is_some() {
            cache.policy.end_stream();
        }
    }

    /// While the stream still runs, only those repeats are fetched that reads have `awaited` for a while.
    pub fn fetch_awaited_repeats(&mut self, now: Time, awaited: &[SampleId], cache: &mut SampleCache) {
        let repeats =
            Vec::from_iter(awaited.iter().filter(|&&it| cache.plan().is_left_to_the_repeats(it.into())));
        self.repeat_awaited_since = repeats.first().map(|_| self.repeat_awaited_since.unwrap_or(now));
        if self.repeat_awaited_since.take_if(|since| now >= *since + REPEAT_WAIT).is_some() {
            repeats.into_iter().for_each(|&sample| cache.policy.pin_a_repeat(sample));
        }
    }

    /// The labels come to the cache, as blocks with no packets.
    pub fn fetch_labels(&mut self, now: Time, samples: &[SampleId], out: &mut Outbox) {
        self.labels.poll(now, samples, &mut self.upstream, out);
    }

    pub fn end_is_announced(&mut self) {
        self.stream = StreamPhase::Announced;
    }

    /// Whatever is missing now will not come.
    pub fn give_up_the_stream(&mut self) {
        self.stream = StreamPhase::Ending;
    }

    /// Whether the stream is over, and the relays have been asked to say when all of it has come.
    pub fn has_probed(&self) -> bool {
        !matches!(self.stream, StreamPhase::Flowing | StreamPhase::Announced)
    }

    /// Whether by all that is known, what the relays hold will make the slice whole.
    pub fn awaits_only_its_backlog(&self, cache: &SampleCache) -> bool {
        !self.missed_much() && self.fetcher.is_idle() && !cache.plan().has_to_fetch()
    }

    pub fn missed_much(&self) -> bool {
        self.stream == StreamPhase::MissedMuch
    }

    /// In an exchange: whether nothing is on its way, and there is no room to ask for more.
    pub fn awaits_room(&self, cache: &SampleCache) -> bool {
        let is_idle = self.peers.is_exchanging() && self.peers.is_idle() && self.fetcher.is_idle();
        is_idle && (self.peers.lacks_room() || self.fetcher.lacks_room(cache))
    }

    pub fn is_cramped(&self, cache: &SampleCache) -> bool {
        self.peers.is_cramped(self.fetcher.reserved_bytes(), cache)
    }

    /// The master will not send the stream again.
    pub fn fetch_the_rest(&mut self) {
        if self.missed_much() {
            self.stream = StreamPhase::Ending;
        }
    }

    /// Whether no block that was sent so far, or is sent from now on, would be missed.
    pub fn has_caught_up(&mut self) -> bool {
        self.upstream.is_listening() && !self.upstream.is_probing(Probe::Queued)
    }

    /// Keeps the links up, also with no plan to fetch by. Returns the size of the blocks that await repair.
    pub fn poll_upstream(
        &mut self,
        now: Time,
        hello: impl Fn(Numbering) -> ToRelay,
        cache: &SampleCache,
        out: &mut Outbox,
    ) -> u64 {
        let unrepaired_bytes = self.upstream.unrepaired_bytes();
        if cache.pipeline.is_full_with(unrepaired_bytes) {
            self.upstream.hold_back(now, out);
        }
        for fetch in self.upstream.poll(now, hello, out) {
            if !self.labels.has_ended(fetch) {
                self.fetcher.transport_has_ended(fetch, cache);
            }
        }
        unrepaired_bytes
    }

    /// Has these samples fetched next, in this order. Trainers have just pinned them.
    pub fn fetch_pinned(&mut self, samples: Vec<SampleId>) {
        self.fetcher.add_pinned(samples, &self.peers);
    }

    /// The cache must follow the plan for the goal. Returns when to be polled again, if nothing happens before.
    pub fn poll(
        &mut self,
        now: Time,
        reading: Reading,
        cache: &mut SampleCache,
        out: &mut Outbox,
    ) -> Option<Time> {
        self.upstream.follow(reading, cache.plan().has_rounds());
        while let Some(next) = self.next_phase(now, cache, out) {
            tracing::debug!(phase = ?next, "the end of the stream");
            self.stream = next;
        }
        let ask_at = self.peers.poll(now, self.fetcher.reserved_bytes(), cache, &mut self.upstream, out);
        self.fetcher.top_up(&mut self.peers, cache, out);
        // At every poll: a worker that awaited nothing did not probe, so a late stripe may still begin a draft.
        if self.stream == StreamPhase::Ended || self.peers.is_exchanging() {
            self.fetcher.complete_drafts(cache);
        }
        let fetch_at = self.fetcher.poll(now, &mut self.peers, reading, cache, &mut self.upstream, out);
        fetch_at.into_iter().chain(ask_at).chain(self.upstream.due_at()).min()
    }

    fn next_phase(&mut self, now: Time, cache: &mut SampleCache, out: &mut Outbox) -> Option<StreamPhase> {
        match self.stream {
            StreamPhase::Announced if !self.upstream.is_connecting(now) => {
                if cache.plan().awaits_stream() {
                    self.upstream.probe(Probe::Queued, out);
                }
                Some(StreamPhase::Probing)
            }
            StreamPhase::Probing if !self.upstream.is_probing(Probe::Queued) => {
                Some(StreamPhase::Writing(cache.pipeline.mark()))
            }
            StreamPhase::Writing(mark) if cache.pipeline.has_written(mark) => {
                Some(if cache.plan().awaits_much() { StreamPhase::MissedMuch } else { StreamPhase::Ending })
            }
            StreamPhase::Ending => {
                cache.policy.end_stream();
                Some(StreamPhase::Ended)
            }
            _ => None,
        }
    }
}
