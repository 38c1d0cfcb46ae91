//! Which held samples to read back and hash, and in what order.
//!
//! Time is counted in *rounds*: a new one begins each second. Before the worker is ready, every sample of the
//! coming slice must have been hashed, on arrival or by a check, in a round that is still trusted. A release ends
//! the trust in all rounds so far, and the trainers' request in all but the last few. A restarted
//! worker has hashed nothing, so it checks all that it holds, beginning with what the stream needs first.
//!
//! Reading back keeps step with the stream. At full speed it would take the disk just after a release, when
//! trainers have nothing prefetched. See `journal/reading-back.md`.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use reshuffle_node::{Time, machine::ms};
use reshuffle_plan::RecordId;
use reshuffle_store::{
    READ_ERRORS_MAY_LAST, Round, Verdict,
    tasks::{CheckTask, Checked, Source},
};

use super::contents::Contents;
use crate::tasks::Priority;

const PAUSE_AFTER_READ_ERROR: Duration = ms(500);
const ROUND_LASTS: Duration = ms(1000);
const MOST_ROUNDS: usize = 4096;
const BATCH_BYTES: u64 = 16 << 20;
const BATCH_SAMPLES: usize = 4096;
/// For each byte that arrives. An epoch brings a slice, so even all of one is read back by the stream's middle.
const CREDIT_PER_BYTE: u64 = 2;
const LEAST_CREDIT_BYTES: u64 = 1 << 20;
/// A stream that brings nothing for so long is not waited for.
const STREAM_IS_IDLE_AFTER: Duration = ms(1000);

pub struct Checks {
    pub round: Round,
    /// The first round whose hashes still count.
    trusted_from: Round,
    /// When the rounds began, from that one on. The oldest of very many are left out.
    begun_at: VecDeque<(Time, Round)>,
    urgent: BTreeSet<RecordId>,
    urgent_running: BTreeSet<RecordId>,
    /// Drafts that have been completed, and have yet to be hashed for the first time.
    arrived: BTreeSet<RecordId>,
    /// Unverified side information in stream order, and then the coming slice.
    before_ready: VecDeque<RecordId>,
    /// All else that is unverified.
    afterwards: VecDeque<RecordId>,
    background: Background,
    /// For each held sample whose last check met a read error, when the first in that row did.
    unreadable_since: BTreeMap<RecordId, Time>,
    paused_until: Time,
    /// How much may be read back before more arrives, and until when that holds.
    credit_bytes: u64,
    follows_stream_until: Time,
}

#[derive(Clone, Copy, PartialEq)]
enum Background {
    Idle,
    CheckingBeforeReady,
    CheckingAfterwards,
}

impl Checks {
    pub fn new() -> Self {
        let (urgent, urgent_running, before_ready, afterwards) = Default::default();
        Self {
            round: Round::MIN,
            trusted_from: Round::MIN,
            begun_at: VecDeque::new(),
            urgent,
            urgent_running,
            arrived: BTreeSet::new(),
            before_ready,
            afterwards,
            background: Background::Idle,
            unreadable_since: BTreeMap::new(),
            paused_until: Time::ZERO,
            credit_bytes: 0,
            follows_stream_until: Time::ZERO,
        }
    }

    pub fn keep_time(&mut self, now: Time) {
        if self.begun_at.back().is_none_or(|&(at, _)| now >= at + ROUND_LASTS) {
            self.begin_round(now);
        }
    }

    fn begin_round(&mut self, now: Time) {
        self.round = self.round.saturating_add(1);
        if self.begun_at.len() == MOST_ROUNDS {
            // The first stays, so that trust for longer than the epoch has lasted costs no reading.
            self.begun_at.remove(1);
        }
        self.begun_at.push_back((now, self.round));
    }

    /// Hashes that are older than this no longer count.
    pub fn distrust(&mut self, now: Time, older_than: Duration) {
        self.begin_round(now);
        let is_old =
            |&mut (at, round): &mut (Time, Round)| round < self.round && at.saturating_add(older_than) <= now;
        while self.begun_at.pop_front_if(is_old).is_some() {}
        self.trusted_from = self.begun_at[0].1;
    }

    /// Lists the samples of the coming slice whose hashes no longer count.
    pub fn schedule_slice(&mut self, contents: &Contents) {
        let is_unverified = |&sample: &RecordId| contents.store.verified_in(sample).is_none();
        let mut slice = contents.plan.slice();
        slice.retain(|sample| is_due(*sample, self.trusted_from, contents));
        contents.store.sort_by_offset(&mut slice);
        tracing::debug!(samples = slice.len(), "reading the coming slice back");
        self.before_ready.retain(is_unverified);
        self.before_ready.extend(slice);
    }

    /// Lists what the new plan needs checked.
    pub fn schedule(&mut self, now: Time, contents: &Contents) {
        (self.credit_bytes, self.follows_stream_until) = (0, now + STREAM_IS_IDLE_AFTER);
        let Contents { store, plan, .. } = contents;
        let is_unverified =
            |sample: &RecordId| store.is_written(*sample) && store.verified_in(*sample).is_none();
        let mut rest = plan.held();
        rest.retain(is_unverified);
        store.sort_by_offset(&mut rest);
        tracing::debug!(unverified = rest.len(), "samples to read back");
        let side_information = plan.side_information().map(|(_, sample)| sample).filter(is_unverified);
        (self.before_ready, self.afterwards) = (side_information.collect(), rest.into());
        self.schedule_slice(contents);
    }

    pub fn note_arrival(&mut self, now: Time, bytes: u64) {
        self.credit_bytes += CREDIT_PER_BYTE * bytes;
        self.follows_stream_until = now + STREAM_IS_IDLE_AFTER;
    }

    /// Checks a held sample ahead of all others, however recently it was hashed, and as its readers see it.
    pub fn check_urgently(&mut self, sample: RecordId) {
        self.urgent.insert(sample);
    }

    /// As [`Self::check_urgently`], for a sample that has just come in parts. If that fails, the disk is not to blame.
    pub fn check_arrival(&mut self, sample: RecordId) {
        self.arrived.insert(sample);
        self.check_urgently(sample);
    }

    pub fn is_in_doubt(&self, sample: RecordId) -> bool {
        self.urgent.contains(&sample) || self.urgent_running.contains(&sample)
    }

    /// Whether no check stands in the way of a release.
    pub fn allow_release(&self) -> bool {
        let is_reading_back =
            !self.before_ready.is_empty() || self.background == Background::CheckingBeforeReady;
        !is_reading_back && self.urgent.is_empty() && self.urgent_running.is_empty()
    }

    /// Whether checks wait for the disk to come back.
    pub fn are_paused(&self, now: Time) -> bool {
        now < self.paused_until
    }

    pub fn begin_urgent(&mut self, contents: &Contents) -> Option<CheckTask> {
        if !self.urgent_running.is_empty() {
            return None;
        }
        let store = &contents.store;
        self.urgent.retain(|&sample| store.size_of(sample).is_some());
        let batch =
            take_batch(self.urgent.extract_if(.., |&sample| store.is_written(sample)), BATCH_BYTES, contents);
        self.urgent_running.extend(&batch);
        (!batch.is_empty()).then(|| store.begin_check(&batch, Source::PageCache, self.round))
    }

    pub fn begin_background(&mut self, now: Time, contents: &Contents) -> Option<CheckTask> {
        if self.background != Background::Idle {
            return None;
        }
        let most_bytes = self.allowance_bytes(now, contents)?;
        for (queue, trusted_from, phase) in [
            (&mut self.before_ready, self.trusted_from, Background::CheckingBeforeReady),
            (&mut self.afterwards, Round::MIN, Background::CheckingAfterwards),
        ] {
            let due =
                std::iter::from_fn(|| queue.pop_front()).filter(|&it| is_due(it, trusted_from, contents));
            let batch = take_batch(due, most_bytes, contents);
            if !batch.is_empty() {
                let bytes = batch.iter().filter_map(|&sample| contents.store.size_of(sample)).sum();
                self.credit_bytes = self.credit_bytes.saturating_sub(bytes);
                self.background = phase;
                return Some(contents.store.begin_check(&batch, Source::Device, self.round));
            }
        }
        None
    }

    /// How much the next check in the background may read. Absent if it should wait for the stream.
    fn allowance_bytes(&self, now: Time, contents: &Contents) -> Option<u64> {
        // The stream itself waits for what a restarted worker has yet to verify.
        let is_verifying =
            self.before_ready.front().is_none_or(|&next| contents.store.verified_in(next).is_none());
        if is_verifying || contents.plan.is_complete() || now >= self.follows_stream_until {
            return Some(BATCH_BYTES);
        }
        (self.credit_bytes >= LEAST_CREDIT_BYTES).then_some(self.credit_bytes.min(BATCH_BYTES))
    }

    /// Drops what is damaged. If the slice needs it, it is then fetched like any other missing sample. Returns
    /// the disk's error, if it had one.
    pub fn finish(
        &mut self,
        now: Time,
        priority: Priority,
        checked: Checked,
        contents: &mut Contents,
    ) -> Option<String> {
        let mut read_error = None;
        for (sample, verdict) in contents.store.finish_check(checked) {
            let since = self.unreadable_since.remove(&sample).unwrap_or(now);
            if let Verdict::Unreadable(error) = &verdict {
                self.unreadable_since.insert(sample, since);
                (read_error, self.paused_until) = (Some(error.clone()), now + PAUSE_AFTER_READ_ERROR);
            }
            match (verdict, priority) {
                (Verdict::Intact(()), _) => {}
                (Verdict::Damaged, _) if self.arrived.contains(&sample) => {
                    tracing::info!(%sample, "a sample that came in parts fails its hash; dropped it");
                    contents.lose(&[sample])
                }
                (Verdict::Damaged, _) => contents.lose_damaged(sample),
                (Verdict::Unreadable(_), _) if now >= since + READ_ERRORS_MAY_LAST => {
                    contents.lose_damaged(sample)
                }
                (_, Priority::Urgent) => self.check_urgently(sample),
                (_, Priority::Background) => self.before_ready.push_front(sample),
            }
        }
        self.unreadable_since.retain(|&sample, _| contents.store.size_of(sample).is_some());
        match priority {
            Priority::Urgent => self.urgent_running.clear(),
            Priority::Background => self.background = Background::Idle,
        }
        self.arrived.retain(|sample| self.urgent.contains(sample) || self.urgent_running.contains(sample));
        read_error
    }
}

/// Whether the sample is on the disk, and has not been hashed in this round or since.
fn is_due(sample: RecordId, round: Round, contents: &Contents) -> bool {
    contents.store.is_written(sample) && contents.store.verified_in(sample) < Some(round)
}

fn take_batch(
    mut samples: impl Iterator<Item = RecordId>,
    most_bytes: u64,
    contents: &Contents,
) -> Vec<RecordId> {
    let (mut batch, mut bytes) = (Vec::new(), 0);
    while bytes < most_bytes
        && batch.len() < BATCH_SAMPLES
        && let Some(sample) = samples.next()
    {
        bytes += contents.store.size_of(sample).unwrap_or(0);
        batch.push(sample);
    }
    batch
}
