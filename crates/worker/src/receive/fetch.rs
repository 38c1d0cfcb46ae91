//! Fetching plain what the stream will not bring. This one path catches up after every fault.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use reshuffle_marks::mark;
use reshuffle_node::{Outbox, Time, machine::ms, window_estimator::WindowEstimator};
use reshuffle_plan::{DiskPlan, RecordId, SampleId};
use reshuffle_wire::{
    control::EarlyStart,
    relay::{FetchList, MAX_FETCH_SAMPLES},
};

use super::{
    backoff::FetchBackoff,
    peers::PeerTransport,
    retries::RetryQueue,
    upstream::{RequestId, Upstream},
};
use crate::{
    cache::{Mark, SampleCache},
    sample_table::Positions,
    throttle::Throttle,
};

/// Fetches grow beyond the least only where the senders, or their corpus, are far away.
const LEAST_FETCH_BYTES: u64 = 1 << 20;
const MOST_FETCH_BYTES: u64 = 8 << 20;
/// Far less than a relay will queue for us, so that a draft is completed however slow the disk is.
const GAP_BYTES: u64 = 8 << 20;
const FETCHES_AT_ONCE: usize = 4;
/// With only one, a read that began while that was under way would get an ordinary fetch.
const URGENT_FETCHES_AT_ONCE: usize = 2;
/// Senders answer in the order of asking. In an early start other workers' reads wait behind each fetch, so the
/// least is then no more than this part of a slice.
const FETCHES_A_SLICE: u64 = 256;
/// How often a sender hears which samples of a long fetch have come meanwhile.
const WITHDRAW_EVERY: Duration = ms(500);

#[derive(Default)]
pub struct Fetcher {
    to_fetch: FetchQueue,
    /// The part of that list which peers are asked for first, as soon as there is room.
    to_refill: FetchQueue,
    to_fetch_throttle: Throttle,
    /// Samples have been added since the list was made, so it may no longer be in reading order.
    is_out_of_order: bool,
    /// The position of the last read whose samples were put at the front of that list.
    hastened_position: Option<usize>,
    /// Drafts whose other stripes will not come unasked, with where their gap began when we last asked.
    /// Starting a huge sample over at each lost stripe might never end.
    to_complete: BTreeMap<SampleId, Option<u64>>,
    fetches: BTreeMap<RequestId, Fetch>,
    /// The samples of all those, and of the refills that are under way.
    fetching: BTreeSet<SampleId>,
    backoff: FetchBackoff,
    retries: RetryQueue,
    last_was_retry: bool,
    fetch_at: Time,
    window: WindowEstimator,
    /// The plan under which the fetches were last looked at.
    withdrew_in_plan: u64,
}

/// Samples to ask for. Pinned ones go first, since the others may wait for room that only trainers free.
#[derive(Default)]
struct FetchQueue {
    first: VecDeque<SampleId>,
    unpinned: VecDeque<SampleId>,
}

impl FetchQueue {
    /// The pinned samples must come first.
    fn new(mut first: VecDeque<SampleId>, plan: &DiskPlan) -> Self {
        Self { unpinned: first.split_off(first.partition_point(|&it| plan.is_pinned(it))), first }
    }

    fn front(&self) -> Option<&SampleId> {
        self.first.front().or(self.unpinned.front())
    }

    fn is_empty(&self) -> bool {
        self.front().is_none()
    }

    fn pop_front(&mut self) {
        self.first.pop_front().or_else(|| self.unpinned.pop_front());
    }

    fn push_front(&mut self, sample: SampleId) {
        self.first.push_front(sample);
    }

    fn push_back(&mut self, sample: SampleId, plan: &DiskPlan) {
        if plan.is_pinned(sample) { &mut self.first } else { &mut self.unpinned }.push_back(sample);
    }
}

/// What trainers do, which decides what is fetched first.
#[derive(Clone, Copy, Default)]
pub struct Reading<'a> {
    /// Their slice, in training order.
    pub slice: &'a [SampleId],
    /// Absent if they have no slice.
    pub positions: Option<&'a Positions>,
    /// Whether they start early, and so will soon wait for whatever the coming slice lacks.
    pub early_start: Option<EarlyStart>,
    /// After an early release, the samples that reads wait for, in training order.
    pub awaited: &'a [SampleId],
    /// In any epoch: the positions that reads wait for, in order.
    pub waits_at: &'a [usize],
}

impl Reading<'_> {
    /// What the plan has to fetch. Samples that trainers wait for come first, and in their order.
    fn to_fetch(self, plan: &DiskPlan) -> Vec<SampleId> {
        // Until an early release, `slice` is the one that trainers are leaving. Its samples may have to wait for
        // room, and must not hold up the validation part, which trainers may want before they ask.
        let is_wanted = |sample| self.early_start == Some(EarlyStart::Released) || plan.is_pinned(sample);
        let mut samples = plan.to_fetch();
        if samples.first().is_some_and(|&first| is_wanted(first)) {
            let position_of = |sample| self.positions.filter(|_| is_wanted(sample))?.get(sample).min();
            // With rounds, the coming samples may wait for room that trainers free only once they have validated.
            let goes_first = |sample| plan.has_rounds() && plan.is_in_validation_part(sample);
            samples.sort_by_cached_key(|it| {
                (!plan.is_pinned(*it), !goes_first(*it), position_of(*it).unwrap_or(u32::MAX))
            });
        }
        samples
    }
}

struct Fetch {
    samples: Vec<SampleId>,
    is_urgent: bool,
    /// The fetch began as an ordinary one, and a read has come to wait for it.
    is_hurried: bool,
    /// The fetch's samples came from the queue of retries.
    is_retry: bool,
    most_bytes: u64,
    asked_at: Time,
    /// The samples that its sender still takes to be lacking, and when that was last looked at.
    lacked: (Vec<SampleId>, Time),
    /// Once the transport has brought all that it will: what the disk must get through before we know the result.
    ended_at: Option<Mark>,
}

impl Fetcher {
    pub fn transport_has_ended(&mut self, id: RequestId, cache: &SampleCache) {
        self.fetches.get_mut(&id).expect("only our fetches end").ended_at = Some(cache.pipeline.mark());
    }

    /// The room that is promised to the fetches under way.
    pub fn reserved_bytes(&self) -> u64 {
        self.fetches.values().map(|fetch| fetch.most_bytes).fold(0, u64::saturating_add)
    }

    pub fn is_idle(&self) -> bool {
        self.fetches.is_empty()
    }

    /// Takes one fetch's worth from a slow owner, if nothing waits to be fetched and few samples are being refilled.
    pub fn top_up(&mut self, peers: &mut PeerTransport, cache: &mut SampleCache, out: &mut Outbox) {
        let bytes = self.batch_bytes(LEAST_FETCH_BYTES);
        let is_idle = self.to_fetch.is_empty() && self.to_refill.is_empty();
        if is_idle && peers.refilling_bytes() < FETCHES_AT_ONCE as u64 * bytes {
            self.list(peers.take_from_a_slow_owner(bytes, cache, out), peers, cache.plan());
        }
    }

    fn list(&mut self, samples: Vec<SampleId>, peers: &PeerTransport, plan: &DiskPlan) {
        let (to_refill, to_fetch) = samples.into_iter().partition(|&it| peers.would_refill(it));
        (self.to_refill, self.to_fetch) = (FetchQueue::new(to_refill, plan), FetchQueue::new(to_fetch, plan));
        self.is_out_of_order = false;
    }

    /// A long slice is pinned over many turns. To make the list anew at each would keep its first read waiting.
    pub fn add_pinned(&mut self, samples: Vec<SampleId>, peers: &PeerTransport) {
        for sample in samples {
            let queue = if peers.would_refill(sample) { &mut self.to_refill } else { &mut self.to_fetch };
            queue.first.push_back(sample);
            self.is_out_of_order = true;
        }
    }

    /// Takes back the refills that are over, and queues what they did not bring. To make the whole list anew for that
    /// would take most of the loop's time, since some refill ends at almost every turn.
    fn end_refills(&mut self, peers: &mut PeerTransport, cache: &SampleCache) {
        for sample in std::mem::take(&mut peers.returned) {
            self.fetching.remove(&sample);
            if cache.plan().wants(sample) {
                if peers.would_refill(sample) {
                    // Its refill has ended with its plan, and the next plan has other holders.
                    self.to_fetch_throttle.invalidate();
                } else {
                    self.to_fetch.push_back(sample, cache.plan());
                }
                // A read may wait for it, and must not also wait for the samples ahead of it.
                (self.is_out_of_order, self.hastened_position) = (true, None);
            }
        }
    }

    /// Hands peers the samples that reads wait for, and the listed ones as far as there is room.
    fn begin_refills(&mut self, peers: &mut PeerTransport, reading: Reading, cache: &SampleCache) {
        let plan = cache.plan();
        for &sample in reading.awaited.iter().rev().filter(|&&it| !plan.awaits(it) && peers.would_refill(it))
        {
            self.to_refill.push_front(sample);
        }
        let mut promised_bytes = peers.reserved_bytes().saturating_add(self.reserved_bytes());
        while let Some(&sample) = self.to_refill.front().filter(|_| peers.can_begin_refill()) {
            if plan.wants(sample) && self.is_untried(sample) && peers.would_refill(sample) {
                if !plan.may_fetch(sample, promised_bytes) {
                    break;
                }
                let room_bytes = if plan.is_pinned(sample) { 0 } else { most_bytes(&[sample], cache) };
                promised_bytes = promised_bytes.saturating_add(room_bytes);
                peers.begin_refill(sample, room_bytes);
                self.fetching.insert(sample);
            }
            self.to_refill.pop_front();
        }
    }

    fn batch_bytes(&self, least_bytes: u64) -> u64 {
        (self.window.window_bytes() / FETCHES_AT_ONCE as u64).clamp(least_bytes, MOST_FETCH_BYTES)
    }

    pub fn lacks_room(&self, cache: &SampleCache) -> bool {
        mark!(
            "only samples that wait for a retry lack room",
            self.to_fetch.is_empty()
                && self.retries.iter().next().is_some_and(|it| !cache.plan().may_fetch(it, 0))
        );
        let listed = self.to_fetch.front().into_iter().chain(self.to_refill.front());
        let mut next = listed.copied().chain(self.retries.iter().next());
        next.any(|sample| !cache.plan().may_fetch(sample, 0))
    }

    /// Neither the stream nor a peer will bring more of the drafts that are not awaited.
    pub fn complete_drafts(&mut self, cache: &SampleCache) {
        let is_left = |sample: &SampleId| !self.fetching.contains(sample) && !cache.plan().awaits(*sample);
        for sample in cache.store().drafts().filter_map(RecordId::sample).filter(is_left) {
            self.to_complete.entry(sample).or_default();
        }
    }

    /// Returns when to be polled again, if nothing happens before.
    pub fn poll(
        &mut self,
        now: Time,
        peers: &mut PeerTransport,
        reading: Reading,
        cache: &mut SampleCache,
        transport: &mut Upstream,
        out: &mut Outbox,
    ) -> Option<Time> {
        let is_over =
            |_: &_, fetch: &mut Fetch| fetch.ended_at.is_some_and(|mark| cache.pipeline.has_written(mark));
        for (_, fetch) in self.fetches.extract_if(.., is_over).collect::<Vec<_>>() {
            for &sample in &fetch.samples {
                if cache.plan().wants(sample) {
                    cache.policy.give_up_if_dropped(now, sample);
                }
            }
            self.judge(now, &fetch, cache);
        }
        self.end_refills(peers, cache);
        if self.to_fetch_throttle.due_at(cache.policy.shortages).is_some_and(|at| now >= at) {
            self.list(reading.to_fetch(cache.plan()), peers, cache.plan());
            self.to_fetch_throttle.note_pass(
                now,
                cache.policy.shortages,
                cache.policy.pause_between_passes(),
            );
        }
        self.hasten(peers, reading, cache);
        self.begin_refills(peers, reading, cache);
        self.to_complete.retain(|&sample, _| cache.store().first_gap(sample).is_some());

        self.retries.retain(|it| {
            self.to_complete.contains_key(&it) || (cache.plan().wants(it) && !cache.plan().awaits(it))
        });

        let copying_bytes = peers.reserved_bytes();
        while now >= self.fetch_at
            && transport.can_fetch()
            && let Some(wanted) =
                self.next_urgent(reading, cache).or_else(|| self.next_ordinary(copying_bytes, reading, cache))
        {
            tracing::debug!(samples = wanted.samples.len(), span = ?wanted.span, "fetching plain");
            self.fetching.extend(&wanted.samples);
            let is_retry = wanted.samples.iter().all(|&sample| self.retries.contains(sample));
            self.retries.retain(|sample| !self.fetching.contains(&sample));
            self.last_was_retry = is_retry;
            let most_bytes = most_bytes(&wanted.samples, cache);
            let (samples, is_urgent) = (wanted.samples.clone(), wanted.is_urgent);
            let fetch = Fetch {
                lacked: (samples.clone(), now),
                samples,
                is_urgent,
                is_hurried: false,
                is_retry,
                most_bytes,
                asked_at: now,
                ended_at: None,
            };
            let planned = wanted.samples.iter().filter(|&&it| peers.is_unkept(it)).count() as u32;
            let bytes = wanted.estimate_bytes(cache.sizes());
            self.fetches.insert(transport.fetch(now, FetchList { planned, ..wanted }, bytes, out), fetch);
        }
        self.withdraw_the_needless(now, cache, transport, out);
        self.hurry_first_read(reading, transport, out);
        let list_at = self.to_fetch_throttle.due_at(cache.policy.shortages);
        list_at.into_iter().chain(Some(self.fetch_at).filter(|&at| at > now)).min()
    }

    /// With millions of samples the list is made anew only every few seconds, which a read should not wait for.
    fn hasten(&mut self, peers: &PeerTransport, reading: Reading, cache: &SampleCache) {
        let is_outdated =
            self.is_out_of_order || self.to_fetch_throttle.due_at(cache.policy.shortages).is_some();
        let waits_at = reading.waits_at.first().copied().filter(|_| is_outdated);
        let is_new = std::mem::replace(&mut self.hastened_position, waits_at) != waits_at;
        let Some(position) = waits_at.filter(|_| is_new) else { return };
        let (plan, ahead) = (cache.plan(), reading.slice.iter().skip(position).take(MAX_FETCH_SAMPLES));
        for &sample in ahead.rev().filter(|it| is_lost(**it, plan) && !self.fetching.contains(it)) {
            if peers.would_refill(sample) { &mut self.to_refill } else { &mut self.to_fetch }
                .push_front(sample);
        }
    }

    /// On a slow link the next epoch's stream may overtake a fetch. And when the master turns to another goal, the new
    /// plan may leave a fetch's samples to the stream, or not want them.
    fn withdraw_the_needless(
        &mut self,
        now: Time,
        cache: &SampleCache,
        transport: &mut Upstream,
        out: &mut Outbox,
    ) {
        let (plan, policy) = (cache.plan(), &cache.policy);
        let is_new_plan = std::mem::replace(&mut self.withdrew_in_plan, policy.plans) != policy.plans;
        // What trainers lack of a new slice or round is not pinned yet.
        let has_turned = is_new_plan && policy.has_kept_its_pins && !plan.has_rounds();
        for (&id, Fetch { lacked: (samples, looked_at), .. }) in &mut self.fetches {
            if has_turned || now >= *looked_at + WITHDRAW_EVERY {
                *looked_at = now;
                let is_outdated =
                    |it| has_turned && !plan.is_pinned(it) && (plan.awaits(it) || !plan.wants(it));
                let is_needless = |&mut it: &mut SampleId| {
                    (plan.holds(it) || is_outdated(it)) && cache.store().first_gap(it).is_none()
                };
                let needless = Vec::from_iter(samples.extract_if(.., is_needless));
                if !needless.is_empty() {
                    transport.withdraw(id, needless, out);
                }
            }
        }
    }

    /// An ordinary fetch waits behind all other workers', and to ask for its sample again would send that twice.
    fn hurry_first_read(&mut self, reading: Reading, transport: &mut Upstream, out: &mut Outbox) {
        // Only one fetch goes at a time then, so the read waits for whichever that is.
        let awaits_turn = |sample: SampleId| self.backoff.is_long() && self.retries.contains(sample);
        // Earlier reads may wait for a peer or the stream.
        let waits_for_a_fetch = |it: &&SampleId| awaits_turn(**it) || self.fetching.contains(it);
        let mut waited_for =
            reading.awaited.iter().chain(reading.waits_at.iter().filter_map(|&at| reading.slice.get(at)));
        let Some(sample) = waited_for.find(waits_for_a_fetch) else { return };
        let awaits_turn = awaits_turn(*sample);
        let mut ordinary = self.fetches.iter_mut().filter(|(_, it)| !it.is_urgent && !it.is_hurried);
        if let Some((&id, fetch)) = ordinary.find(|(_, it)| awaits_turn || it.samples.contains(sample)) {
            fetch.is_hurried = true;
            transport.hurry(id, out);
        }
    }

    /// Lists again what the fetch did not bring, and backs off if that was everything and none was withdrawn.
    fn judge(&mut self, now: Time, fetch: &Fetch, cache: &SampleCache) {
        let mut missing = Vec::new();
        for &sample in &fetch.samples {
            self.fetching.remove(&sample);
            let gap = cache.store().first_gap(sample).map(|gap| gap.start);
            let is_stuck = gap.is_some() && self.to_complete.insert(sample, gap) == Some(gap);
            missing.extend((is_stuck || cache.plan().wants(sample)).then_some(sample));
        }
        if missing.is_empty() {
            // A fetch that was turned away says nothing of how far the senders are.
            self.window.record_round_trip(now - fetch.asked_at);
        } else {
            self.to_fetch_throttle.invalidate();
        }
        self.window.record_confirmed(
            now,
            fetch.samples.iter().filter_map(|&sample| cache.store().size_of(sample)).sum(),
        );
        let was_cut_short = fetch.lacked.0.len() < fetch.samples.len();
        if missing.len() == fetch.samples.len() && !was_cut_short {
            self.fetch_at = now + self.backoff.prolong(fetch.most_bytes);
        } else {
            (self.backoff, self.fetch_at) = (FetchBackoff::default(), now);
        }
        if fetch.is_retry || self.backoff.is_long() {
            missing.into_iter().for_each(|sample| self.retries.push(sample));
        }
    }

    /// All that reads wait for. Such a fetch goes beside the others, which may have a long queue ahead of them.
    fn next_urgent(&self, reading: Reading, cache: &SampleCache) -> Option<FetchList> {
        if self.fetches.values().filter(|fetch| fetch.is_urgent).count() >= URGENT_FETCHES_AT_ONCE {
            return None;
        }
        let is_left = |it| cache.plan().wants(it) && !cache.plan().awaits(it) && !self.fetching.contains(&it);
        let awaits_turn = |it| self.backoff.is_long() && self.retries.contains(it);
        let samples: Vec<_> = reading
            .awaited
            .iter()
            .copied()
            .filter(|&it| is_left(it) && !awaits_turn(it))
            .take(MAX_FETCH_SAMPLES)
            .collect();
        (!samples.is_empty()).then_some(FetchList { samples, span: None, is_urgent: true, planned: 0 })
    }

    fn next_ordinary(
        &mut self,
        copying_bytes: u64,
        reading: Reading,
        cache: &SampleCache,
    ) -> Option<FetchList> {
        let at_once = if self.backoff.is_long() { 1 } else { FETCHES_AT_ONCE };
        if self.fetches.len() >= at_once {
            return None;
        }
        let retry = |this: &Self| this.next_retry(copying_bytes, reading, cache);
        let retry_goes_first = !self.last_was_retry && !self.fetches.values().any(|fetch| fetch.is_retry);
        (if retry_goes_first { retry(self) } else { None })
            .or_else(|| first_gap(*self.to_complete.keys().find(|&&it| self.is_untried(it))?, cache))
            .or_else(|| self.next_batch(copying_bytes, reading, cache))
            .or_else(|| retry(self))
    }

    /// Whether it is neither being fetched nor waiting for a retry.
    fn is_untried(&self, sample: SampleId) -> bool {
        !self.fetching.contains(&sample) && !self.retries.contains(sample)
    }

    fn next_retry(&self, copying_bytes: u64, reading: Reading, cache: &SampleCache) -> Option<FetchList> {
        self.retries.iter().next()?;
        let mut batch = self.empty_batch(copying_bytes, reading, cache);
        for sample in self.retries.iter() {
            match first_gap(sample, cache) {
                _ if batch.is_full() => break,
                Some(gap) if batch.samples.is_empty() => return Some(gap),
                Some(_) => {}
                None => _ = batch.add_if_room(sample, cache),
            }
        }
        batch.into_list()
    }

    fn next_batch(&mut self, copying_bytes: u64, reading: Reading, cache: &SampleCache) -> Option<FetchList> {
        self.to_fetch.front()?;
        // The one sample that is asked for should not be the first of hundreds that no sender can read.
        if self.backoff.is_long() {
            let mut waited_for = reading.waits_at.iter().filter_map(|&position| reading.slice.get(position));
            if let Some(&sample) = waited_for.find(|&&it| is_lost(it, cache.plan()) && self.is_untried(it)) {
                self.to_fetch.push_front(sample);
            }
        }
        let mut batch = self.empty_batch(copying_bytes, reading, cache);
        while !batch.is_full()
            && let Some(&sample) = self.to_fetch.front()
        {
            if cache.plan().wants(sample) && self.is_untried(sample) {
                if !batch.add_if_room(sample, cache) {
                    break;
                }
                // The list may have it twice.
                self.fetching.insert(sample);
            }
            self.to_fetch.pop_front();
        }
        batch.into_list()
    }

    fn empty_batch(&self, copying_bytes: u64, reading: Reading, cache: &SampleCache) -> Batch {
        let most_samples = if self.backoff.is_long() { 1 } else { MAX_FETCH_SAMPLES };
        let mean_bytes = cache.sizes().bytes() / cache.sizes().samples();
        let slice_bytes = mean_bytes.saturating_mul(cache.plan().slice_progress().1.into());
        let least_early_bytes = (slice_bytes / FETCHES_A_SLICE).clamp(1, LEAST_FETCH_BYTES);
        let most_bytes = match reading.early_start {
            None => self.batch_bytes(LEAST_FETCH_BYTES),
            // These are not yet in reading order, and a first read whose sample is in one must wait for all before it.
            Some(EarlyStart::Asked) => least_early_bytes,
            Some(_) => self.batch_bytes(least_early_bytes),
        };
        let promised_bytes = copying_bytes.saturating_add(self.reserved_bytes());
        Batch { samples: Vec::new(), bytes: 0, most_samples, most_bytes, promised_bytes }
    }
}

/// The whole samples of an ordinary fetch, while they are chosen.
struct Batch {
    samples: Vec<SampleId>,
    bytes: u64,
    most_samples: usize,
    most_bytes: u64,
    /// The room that is promised to what is on its way already.
    promised_bytes: u64,
}

impl Batch {
    fn is_full(&self) -> bool {
        self.bytes >= self.most_bytes || self.samples.len() >= self.most_samples
    }

    /// Returns whether the disk has room for it.
    fn add_if_room(&mut self, sample: SampleId, cache: &SampleCache) -> bool {
        let has_room = cache.plan().may_fetch(sample, self.promised_bytes + self.bytes);
        if has_room {
            self.bytes += most_bytes(&[sample], cache);
            self.samples.push(sample);
        }
        has_room
    }

    fn into_list(self) -> Option<FetchList> {
        (!self.samples.is_empty()).then_some(FetchList {
            samples: self.samples,
            span: None,
            is_urgent: false,
            planned: 0,
        })
    }
}

/// Whether trainers need it, and nothing but a fetch will bring it.
fn is_lost(sample: SampleId, plan: &DiskPlan) -> bool {
    plan.is_pinned(sample) && !plan.holds(sample) && !plan.awaits(sample)
}

/// Absent unless the sample is a draft.
fn first_gap(sample: SampleId, cache: &SampleCache) -> Option<FetchList> {
    let gap = cache.store().first_gap(sample)?;
    let span = Some(gap.start..gap.end.min(gap.start + GAP_BYTES));
    Some(FetchList { samples: vec![sample], span, is_urgent: false, planned: 0 })
}

fn most_bytes<'a>(samples: impl IntoIterator<Item = &'a SampleId>, cache: &SampleCache) -> u64 {
    samples.into_iter().map(|&sample| cache.sizes().bounds(sample).1).fold(0, u64::saturating_add)
}
