//! Which held samples to read back and hash, and in what order.
//!
//! Before a release, every sample of the coming slice must have a hash that is still trusted, made on its
//! arrival or by a check. A restarted worker has hashed nothing, so it checks all that it holds, beginning with what
//! the stream needs first.
//!
//! The slice is read back once, as late as costs trainers no wait. While the stream leaves time for it, the reading keeps
//! step with that, since at full speed it would hold up the stream's writes. See `journal/reading-back-once.md`.
//!
//! | module | knows |
//! |---|---|
//! | `trust` | which hashes count, and which to make now |
//! | `rounds` | how old a hash is |
//! | `epoch_end` | when trainers will ask |
//! | `stream_end` | how soon the stream can end |
//! | `speed` | how long a pass takes |
//! | `queue` | which sample is next |

mod epoch_end;
mod queue;
mod rounds;
mod speed;
mod stream_end;
mod trust;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    iter,
    time::Duration,
};

use reshuffle_node::{Time, machine::ms};
use reshuffle_plan::RecordId;
use reshuffle_store::{
    READ_ERRORS_MAY_LAST, Round, Store, Verdict,
    tasks::{CheckTask, Checked, Source},
};

use self::{
    queue::CheckQueue,
    rounds::EXPIRED,
    stream_end::StreamEnd,
    trust::{Due, Trust},
};
use crate::{
    cache::{Demands, Policy},
    tasks::Priority,
};

const PAUSE_AFTER_READ_ERROR: Duration = ms(500);
const BATCH_BYTES: u64 = 8 << 20;
const BATCH_SAMPLES: usize = 8192;
/// For each byte that arrives. An epoch brings a slice, so even all of one is read back by the stream's middle.
const LEAST_CREDIT_PER_BYTE: u64 = 2;
const LEAST_CREDIT_BYTES: u64 = 1 << 20;
/// A disk that ends no check for so long is not reading the slice, so hashes age again.
const DISK_HANGS_AFTER: Duration = ms(5000);

pub struct Checks {
    pub(in crate::cache) trust: Trust,
    urgent: BTreeSet<RecordId>,
    urgent_running: BTreeSet<RecordId>,
    /// Drafts that have been completed, and have yet to pass their hash.
    arrived: BTreeSet<RecordId>,
    /// Side information that may be unverified, in stream order.
    side_information: VecDeque<RecordId>,
    /// All that is held of the coming slice, but for what is being checked.
    slice: CheckQueue,
    /// All else that is unverified.
    afterwards: CheckQueue,
    /// Whether the plan began with unverified records, and some still are.
    is_verifying: bool,
    /// The checks in the background, by their numbers.
    running: BTreeMap<u64, Running>,
    begun: u64,
    /// When one of the slice last began or ended.
    slice_read_at: Time,
    /// For each held sample whose last check met a read error, when the first in that row did.
    unreadable_since: BTreeMap<RecordId, Time>,
    paused_until: Time,
    /// How much may be read back before more arrives, and until when that holds.
    credit_bytes: u64,
    follows_stream_until: Time,
    /// It rises as the stream runs out, so a pass that begins late still ends before that.
    credit_per_byte: u64,
}

#[derive(Clone, Copy)]
enum Running {
    SideInformation,
    /// `plans` is [`Policy::plans`] as it began.
    Slice {
        oldest_hash: Round,
        bytes: u64,
        plans: u64,
    },
    Afterwards,
}

impl Checks {
    pub(super) fn new(trust_hashes_for: Duration) -> Self {
        Self {
            trust: Trust::new(trust_hashes_for),
            urgent: BTreeSet::new(),
            urgent_running: BTreeSet::new(),
            arrived: BTreeSet::new(),
            side_information: VecDeque::new(),
            slice: CheckQueue::default(),
            afterwards: CheckQueue::default(),
            is_verifying: false,
            running: BTreeMap::new(),
            begun: 0,
            slice_read_at: Time::ZERO,
            unreadable_since: BTreeMap::new(),
            paused_until: Time::ZERO,
            credit_bytes: 0,
            follows_stream_until: Time::ZERO,
            credit_per_byte: LEAST_CREDIT_PER_BYTE,
        }
    }

    /// Ages the hashes. Old ones expire from the trainers' request until the worker has said that it is ready.
    pub(super) fn follow(&mut self, now: Time, earlier: Demands, demands: Demands, policy: &Policy) {
        (self.trust.has_said_ready, self.trust.may_put_off) =
            (demands.has_said_ready, demands.may_put_off_checks);
        self.trust.is_ahead = demands.is_ahead;
        let (held, missing) = (policy.plan.slice_progress().0, policy.plan.missing_records());
        self.trust.stream_end.follow(now, missing);
        self.credit_per_byte = u64::from(held.div_ceil(missing.max(1))).max(LEAST_CREDIT_PER_BYTE);
        self.is_verifying &= policy.store.has_unverified();
        self.keep_time(now);
        if earlier.asked_for != demands.asked_for {
            if demands.asked_for.is_some() { self.trust.note_request(now) } else { self.trust.end_request() }
        }
    }

    /// There has been a release, so no hash that was made until now vouches for a sample.
    pub fn distrust_hashes(&mut self, now: Time) {
        self.keep_time(now);
        self.trust.note_release(now);
    }

    fn keep_time(&mut self, now: Time) {
        let is_reading = self.running.values().any(|check| matches!(check, Running::Slice { .. }));
        self.trust.keep_time(now, is_reading && now < self.slice_read_at + DISK_HANGS_AFTER);
    }

    /// Lists what the new plan needs checked.
    pub fn schedule(&mut self, now: Time, Policy { store, plan, .. }: &Policy) {
        (self.credit_bytes, self.follows_stream_until) = (0, now + stream_end::IDLE_AFTER);
        self.trust.stream_end = StreamEnd::new(now, plan.missing_records());
        self.is_verifying = store.has_unverified();
        self.slice = CheckQueue::of(plan.held_of_slice());
        (self.side_information, self.afterwards) = if self.is_verifying {
            (plan.side_information().map(|(_, sample)| sample).collect(), CheckQueue::of(plan.held()))
        } else {
            Default::default()
        };
    }

    /// Goes on with the schedule, which takes several turns for a long slice. Returns whether there is more to do.
    pub(super) fn continue_schedule(&mut self, store: &Store) -> bool {
        if self.slice.has_unfiled() {
            let counts = |round: &Round| *round >= self.trust.trusted_from();
            self.slice.file_more(store, |hashed_in| Some(hashed_in.filter(counts).unwrap_or(EXPIRED)));
        }
        if self.afterwards.has_unfiled() {
            self.afterwards.file_more(store, |hashed_in| hashed_in.is_none().then_some(EXPIRED));
        }
        self.slice.has_unfiled() || self.afterwards.has_unfiled()
    }

    pub(super) fn note_arrival(&mut self, now: Time, bytes: u64) {
        self.credit_bytes = self.credit_bytes.saturating_add(self.credit_per_byte.saturating_mul(bytes));
        self.follows_stream_until = now + stream_end::IDLE_AFTER;
    }

    /// For a sample of the coming slice. One that has no hash yet must be [checked on arrival](Self::check_arrival).
    pub(super) fn note_placed(&mut self, sample: RecordId, offset: u64, hashed_in: Round) {
        self.slice.file(sample, offset, hashed_in);
    }

    /// Checks a held sample ahead of all others, as its readers see it. The sample is dropped if it has gone bad.
    pub fn check_urgently(&mut self, sample: RecordId) {
        self.urgent.insert(sample);
    }

    /// As [`Self::check_urgently`], for a sample that has just come in parts. If that fails, the disk is not to blame.
    pub(super) fn check_arrival(&mut self, sample: RecordId) {
        self.arrived.insert(sample);
        self.check_urgently(sample);
    }

    pub fn is_in_doubt(&self, sample: RecordId) -> bool {
        self.urgent.contains(&sample) || self.urgent_running.contains(&sample)
    }

    /// Whether no check stands in the way of a release.
    pub fn allow_release(&self) -> bool {
        let counts = |round| round >= self.trust.trusted_from();
        let may_go_on = |check: &Running| match *check {
            Running::Slice { oldest_hash, .. } => counts(oldest_hash),
            Running::SideInformation | Running::Afterwards => true,
        };
        self.slice.oldest().is_none_or(counts)
            && self.running.values().all(may_go_on)
            && self.leave_no_doubt()
    }

    /// When the oldest hash of the slice expires, if it ever does.
    pub fn first_expiry(&self, now: Time) -> Option<Time> {
        let being_renewed = self.running.values().filter_map(|check| match *check {
            Running::Slice { oldest_hash, .. } => Some(oldest_hash),
            Running::SideInformation | Running::Afterwards => None,
        });
        self.trust.expiry_of(now, being_renewed.chain(self.slice.oldest()).min()?)
    }

    /// Whether all of the slice has passed its hash in this process, however long ago, and none is suspected.
    pub fn have_verified_the_slice(&self) -> bool {
        if self.is_verifying { self.allow_release() } else { self.leave_no_doubt() }
    }

    fn leave_no_doubt(&self) -> bool {
        self.side_information.is_empty()
            && !self.running.values().any(|check| matches!(check, Running::SideInformation))
            && !self.has_urgent()
    }

    pub fn has_urgent(&self) -> bool {
        !self.urgent.is_empty() || !self.urgent_running.is_empty()
    }

    /// Whether checks wait for the disk to come back.
    pub(super) fn are_paused(&self, now: Time) -> bool {
        now < self.paused_until
    }

    pub(super) fn begin_urgent(&mut self, store: &Store) -> Option<CheckTask> {
        if !self.urgent_running.is_empty() {
            return None;
        }
        self.urgent.retain(|&sample| store.size_of(sample).is_some());
        let written = self.urgent.extract_if(.., |&sample| store.is_written(sample));
        let task = store.begin_check(&[], Source::PageCache, self.trust.round());
        let (task, _) = take_batch(task, written, BATCH_BYTES, store)?;
        self.urgent_running.extend(task.samples());
        Some(task)
    }

    /// Absent if nothing is due, or so many checks as may run `at_once` do.
    pub(super) fn begin_background(
        &mut self,
        now: Time,
        at_once: usize,
        policy: &Policy,
    ) -> Option<(Priority, CheckTask)> {
        if self.running.len() >= at_once {
            return None;
        }
        let (task, check) = self.next_batch(now, policy)?;
        self.begun += 1;
        self.running.insert(self.begun, check);
        Some((Priority::Background { number: self.begun }, task))
    }

    fn next_batch(&mut self, now: Time, policy: &Policy) -> Option<(CheckTask, Running)> {
        let (store, round) = (&policy.store, self.trust.round());
        let task = || store.begin_check(&[], Source::Device, round);
        store.prefetch(&Vec::from_iter(self.side_information.iter().copied().take(BATCH_SAMPLES)));
        let unverified = iter::from_fn(|| self.side_information.pop_front())
            .filter(|&sample| store.is_written(sample) && store.verified_in(sample).is_none());
        if let Some((batch, _)) = take_batch(task(), unverified, BATCH_BYTES, store) {
            return Some((batch, Running::SideInformation));
        }
        // The lists overlap, so each waits for the checks of those before it.
        if self.running.values().any(|check| matches!(check, Running::SideInformation)) {
            return None;
        }
        self.next_of_slice(now, policy).or_else(|| {
            let has_turn = self.running.values().all(|check| matches!(check, Running::Afterwards));
            let next =
                || has_turn.then(|| self.afterwards.pop_older_than(EXPIRED.saturating_add(1), store))?;
            Some((take_batch(task(), iter::from_fn(next), BATCH_BYTES, store)?.0, Running::Afterwards))
        })
    }

    fn next_of_slice(&mut self, now: Time, policy: &Policy) -> Option<(CheckTask, Running)> {
        let (Policy { store, plan, .. }, trust) = (policy, &self.trust);
        let renew_before = match trust.due(now, plan) {
            Due::Nothing if !self.is_verifying => {
                self.credit_bytes = 0;
                return None;
            }
            Due::Nothing | Due::Untrusted => None,
            Due::Before(round) => Some(round),
        };
        let due_before = renew_before.unwrap_or(trust.trusted_from());
        self.slice.oldest().filter(|&round| round < due_before)?;
        self.slice.expire_before(renew_before.map_or(due_before, |_| trust.unexpired_from()));

        // The stream itself waits for what a restarted worker has yet to verify.
        let follows_stream = now < self.follows_stream_until
            && !plan.is_complete()
            && !store.has_unverified()
            && due_before == trust.trusted_from();
        let most_bytes = if follows_stream { self.credit_bytes.min(BATCH_BYTES) } else { BATCH_BYTES };
        let oldest_hash = self.slice.oldest().filter(|_| most_bytes >= LEAST_CREDIT_BYTES)?;
        let task = store.begin_check(&[], Source::Device, trust.round());
        let (batch, bytes) = take_batch(
            task,
            iter::from_fn(|| self.slice.pop_older_than(due_before, store)),
            most_bytes,
            store,
        )?;
        (self.credit_bytes, self.slice_read_at) = (self.credit_bytes.saturating_sub(bytes), now);
        Some((batch, Running::Slice { oldest_hash, bytes, plans: policy.plans }))
    }

    /// Drops what is damaged. If the slice needs it, it is then fetched like any other missing sample. Returns
    /// the disk's error, if it had one.
    pub fn finish(
        &mut self,
        now: Time,
        priority: Priority,
        checked: Checked,
        policy: &mut Policy,
    ) -> Option<String> {
        self.keep_time(now);
        let check = match priority {
            Priority::Urgent => None,
            Priority::Background { number } => self.running.remove(&number),
        };
        let mut read_error = None;
        let (offsets, round) = (Vec::from_iter(checked.offsets()), checked.round());
        let is_of_this_slice = matches!(check, Some(Running::Slice { plans, .. }) if plans == policy.plans);
        for ((sample, verdict), offset) in policy.store.finish_check(checked).into_iter().zip(offsets) {
            let since = self.unreadable_since.remove(&sample).unwrap_or(now);
            if let Verdict::Unreadable(error) = &verdict {
                self.unreadable_since.insert(sample, since);
                (read_error, self.paused_until) = (Some(error.clone()), now + PAUSE_AFTER_READ_ERROR);
            }
            match (verdict, check) {
                (Verdict::Intact(()), _) if is_of_this_slice => self.slice.file(sample, offset, round),
                (Verdict::Intact(()), Some(Running::Slice { .. })) => {
                    self.file_again(sample, policy.store.verified_in(sample), policy)
                }
                (Verdict::Intact(()), _) => {}
                (Verdict::Damaged, _) if self.arrived.contains(&sample) => {
                    tracing::info!(%sample, "a sample that came in parts fails its hash; dropped it");
                    policy.lose(&[sample])
                }
                (Verdict::Damaged, _) => policy.lose_damaged(sample),
                (Verdict::Unreadable(_), _) if now >= since + READ_ERRORS_MAY_LAST => {
                    policy.lose_damaged(sample)
                }
                (_, None) => self.check_urgently(sample),
                (_, Some(Running::Slice { .. })) => self.file_again(sample, None, policy),
                (_, Some(_)) => self.side_information.push_front(sample),
            }
        }
        self.unreadable_since.retain(|&sample, _| policy.store.size_of(sample).is_some());
        match check {
            None => self.urgent_running.clear(),
            Some(Running::Slice { bytes, .. }) => {
                self.slice_read_at = now;
                self.trust.speed.note_bytes(bytes, policy.plan.slice_bytes());
            }
            Some(_) => {}
        }
        self.arrived.retain(|sample| self.urgent.contains(sample) || self.urgent_running.contains(sample));
        read_error
    }

    fn file_again(&mut self, sample: RecordId, hashed_in: Option<Round>, policy: &Policy) {
        if let Some(offset) = policy.store.offset_of(sample).filter(|_| policy.plan.is_in_slice(sample)) {
            self.slice.file(sample, offset, hashed_in.unwrap_or(EXPIRED));
        }
    }
}

/// The task with the first of the samples, and their size. Absent if there are none. Each is added as it comes, while
/// its row is still in the processor's cache.
fn take_batch(
    mut task: CheckTask,
    mut samples: impl Iterator<Item = RecordId>,
    most_bytes: u64,
    store: &Store,
) -> Option<(CheckTask, u64)> {
    let (mut count, mut bytes) = (0, 0);
    while bytes < most_bytes
        && count < BATCH_SAMPLES
        && let Some(sample) = samples.next()
    {
        (count, bytes) = (count + 1, bytes + store.check_in(&mut task, sample));
    }
    (count > 0).then_some((task, bytes))
}
