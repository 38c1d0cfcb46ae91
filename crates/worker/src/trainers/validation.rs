//! Answers trainers' requests for the validation split.
//!
//! The cache keeps the worker's part by itself, so there is no barrier, lease or discard here. A request waits
//! only while samples are missing, as at the start or after damage.

use std::{collections::BTreeMap, mem, path::PathBuf, time::Duration};

use reshuffle_node::{LinkId, Outbox, Time, machine::ms, names::some_of};
use reshuffle_plan::{Membership, SampleId};
use reshuffle_store::tasks::Listed;
use reshuffle_wire::local::{NO_LEASE, Progress, Refusal, Response, SliceHeader, ValidationRequest};

use super::{
    REASSURE_EVERY,
    discards::{Discards, SavedDiscards},
    listing::Listing,
    lookup::{Completeness, Lookup, LookupPhase, SharedLookup},
    pages::{Answer, Pages, Sent},
};
use crate::{
    cache::SampleCache,
    epoch::EpochState,
    tasks::{DiskPool, ValidationPart},
};

/// How long a request may name another membership than ours, since a trainer may hear of a change first.
const MEMBERSHIP_MAY_LAG: Duration = ms(5000);

pub struct ValidationSessions {
    name: String,
    data_file: PathBuf,
    lease_file: PathBuf,
    listing: Listing,
    /// For the part under each membership.
    whole_parts: Vec<(Membership, SharedLookup)>,
    pages: Pages,
    waiters: BTreeMap<LinkId, Waiter>,
}

struct Waiter {
    request: ValidationRequest,
    /// How far the lookup of one sample has got, and in whose part.
    lookup: Option<(Membership, LookupPhase)>,
    /// Since when the request has named a membership that we do not know.
    mismatched_at: Option<Time>,
    reassure_at: Time,
}

impl ValidationSessions {
    pub fn new(name: String, files: &super::TrainerFiles) -> Self {
        let (data_file, lease_file) = (files.data.clone(), files.lease.clone());
        let (whole_parts, pages, waiters) = Default::default();
        Self { name, data_file, lease_file, listing: Listing::of_validation(), whole_parts, pages, waiters }
    }

    pub fn take(&mut self, now: Time, link: LinkId, request: ValidationRequest) {
        let waiter = Waiter { request, lookup: None, mismatched_at: None, reassure_at: now + REASSURE_EVERY };
        self.waiters.insert(link, waiter);
    }

    pub fn hung_up(&mut self, link: LinkId) {
        self.waiters.remove(&link);
        self.pages.hung_up(link);
    }

    /// Returns whether a part was being listed on the link.
    pub fn send_next_page(&mut self, link: LinkId, cache: &SampleCache, out: &mut Outbox) -> bool {
        let sent = self.pages.send_next(link, |sample| self.listing.entry(sample, cache), out);
        self.note(sent);
        sent != Sent::Nothing
    }

    fn note(&mut self, sent: Sent) {
        for (_, lookup) in &mut self.whole_parts {
            lookup.note(sent);
        }
    }

    pub fn has_waiters(&self) -> bool {
        !self.waiters.is_empty()
    }

    pub fn finish_list(&mut self, listed: Listed, cache: &mut SampleCache) {
        self.listing.finish_read(listed, cache);
    }

    /// Answers whoever can be answered.
    pub fn serve(
        &mut self,
        now: Time,
        state: &EpochState,
        cache: &mut SampleCache,
        pool: &mut dyn DiskPool,
        out: &mut Outbox,
    ) {
        let Some(parts) = state.validation() else { return };
        let mut waiters = mem::take(&mut self.waiters);
        waiters.retain(|&link, waiter| {
            let Some(answer) = self.answer(now, waiter, parts, state, cache) else { return true };
            let sent = self.pages.answer(link, answer, |sample| self.listing.entry(sample, cache), out);
            self.note(sent);
            false
        });
        self.waiters = waiters;
        self.whole_parts.retain_mut(|(members, lookup)| {
            lookup.end_turn();
            parts.iter().any(|part| part.members == *members)
        });
        self.make_room(state, cache);
        if self.listing.is_busy() {
            let samples: Vec<SampleId> = parts.iter().flat_map(|part| part.samples.iter().copied()).collect();
            self.listing.begin_read_if_due(&samples, cache, pool);
        }
    }

    /// A launch on fewer machines makes the part larger, and its trainers may validate before they ask for an epoch.
    /// They will not read the slice of the earlier launch, so that gives way if the disk cannot hold both.
    fn make_room(&self, state: &EpochState, cache: &mut SampleCache) {
        let (job, plan) = (&state.job, cache.plan());
        let is_short = !self.waiters.is_empty() && !plan.validation_fits() && plan.pinned_bytes() > 0;
        if is_short && job.release.as_ref().is_some_and(|release| job.roster.launch.overrules(release)) {
            tracing::debug!("an earlier launch's slice makes way for the validation part");
            cache.unpin_all();
        }
    }

    /// Tells those who wait how things stand, a few times a second.
    pub fn reassure(&mut self, now: Time, waiting_for: impl Fn() -> String, out: &mut Outbox) {
        for (&link, waiter) in self.waiters.iter_mut().filter(|(_, waiter)| now >= waiter.reassure_at) {
            waiter.reassure_at = now + REASSURE_EVERY;
            out.send(
                link,
                &Response::Waiting(Progress { waiting_for: waiting_for(), ..Progress::default() }),
            );
        }
    }

    /// Absent if the waiter has to wait on.
    fn answer(
        &mut self,
        now: Time,
        waiter: &mut Waiter,
        parts: &[ValidationPart],
        state: &EpochState,
        cache: &mut SampleCache,
    ) -> Option<Answer> {
        let (job, refuse) = (&state.job, |refusal| Some(Answer::Message(Response::Refused(refusal))));
        if state.spec.sizes.validation_ids().is_empty() {
            let line = "this job has no validation split; start it with --validation GLOB";
            return refuse(Refusal::Invalid(line.into()));
        }
        let release = job.release.as_ref().filter(|release| !job.roster.launch.overrules(release));
        let current = release.map_or(&job.roster.members, |release| &release.members);
        let members = waiter.request.members.as_ref().unwrap_or(current);
        let Some(part) = parts.iter().find(|part| part.members == *members) else {
            let has_waited = now >= *waiter.mismatched_at.get_or_insert(now) + MEMBERSHIP_MAY_LAG;
            return refuse(Refusal::OtherMembers(some_of(current.names().iter()))).filter(|_| has_waited);
        };
        let discards = &mut Discards::restored(SavedDiscards::default());
        let mut lookup = Lookup { slice: &part.samples, listing: &mut self.listing, discards, cache };
        if let Some(position) = waiter.request.position {
            if position as usize >= part.samples.len() {
                return refuse(Refusal::Invalid(format!("the validation part has no position {position}")));
            }
            waiter.lookup.take_if(|(begun_in, _)| begun_in != members);
            let (_, phase) = waiter.lookup.get_or_insert_with(|| (members.clone(), LookupPhase::New));
            return Some(Answer::Message(Response::Located(lookup.one_sample(position as usize, phase)?)));
        }
        if !self.whole_parts.iter().any(|(of, _)| of == members) {
            self.whole_parts.push((members.clone(), SharedLookup::default()));
        }
        let (_, whole) = self.whole_parts.iter_mut().find(|(of, _)| of == members)?;
        if !lookup.whole_slice(Completeness::AllSamples, &mut whole.phase) {
            return None;
        }
        let header = SliceHeader {
            serial: 0,
            lease: NO_LEASE,
            job: state.spec.order_id(),
            epoch: 0,
            epoch_offset: 0,
            members: part.members.clone(),
            worker: self.name.clone(),
            count: part.samples.len() as u32,
            corpus_samples: state.spec.sizes.validation_ids().count() as u64,
            rest: None,
            steps: None,
            data_file: self.data_file.clone(),
            lease_file: self.lease_file.clone(),
        };
        Some(Answer::Slice(header, part.samples.clone()))
    }
}
