//! Answers trainers' requests for the validation split.
//!
//! The cache keeps the worker's part by itself, so there is no barrier, lease or discard here. A request waits
//! only while samples are missing, as at the start or after damage.

use std::{mem, path::PathBuf, time::Duration};

use reshuffle_marks::mark;
use reshuffle_node::{LinkId, Outbox, Time, machine::ms, names::some_of};
use reshuffle_plan::Membership;
use reshuffle_wire::local::{NO_LEASE, Progress, Refusal, Response, SliceHeader, ValidationRequest};

use super::{
    Resources,
    answers::Answer,
    discards::{Discards, SavedDiscards},
    listing::Listing,
    lookup::{Lookup, LookupPhase},
    rounds::Rounds,
    waiters::Waiters,
};
use crate::{cache::SampleCache, config::NewList, epoch::EpochState, tasks::ValidationPart};

/// How long a request may name another membership than ours, since a trainer may hear of a change first.
const MEMBERSHIP_MAY_LAG: Duration = ms(5000);
/// How long the members in a refused request still count as named. An elastic trainer asks again well within this.
const ASKS_AGAIN_WITHIN: Duration = ms(2000);

pub struct ValidationSessions {
    name: String,
    data_file: PathBuf,
    lease_file: PathBuf,
    new_list: NewList,
    /// The listing of each part that has been asked for.
    listings: Vec<(Membership, Listing)>,
    waiters: Waiters<Waiter>,
    /// The members for which a request was last refused, and until when they count as named.
    refused: Option<(Membership, Time)>,
}

struct Waiter {
    request: ValidationRequest,
    /// How far the lookup has got, and in whose part.
    lookup: Option<(Membership, LookupPhase)>,
    /// Since when the request has named a membership that we do not know.
    mismatched_at: Option<Time>,
}

impl ValidationSessions {
    pub fn new(name: String, files: &super::TrainerFiles) -> Self {
        let (data_file, lease_file) = (files.data.clone(), files.lease.clone());
        let (listings, waiters) = Default::default();
        Self { name, data_file, lease_file, new_list: files.new_list, listings, waiters, refused: None }
    }

    pub fn take(&mut self, now: Time, link: LinkId, request: ValidationRequest) {
        let waiter = Waiter { request, lookup: None, mismatched_at: None };
        self.waiters.insert(now, link, waiter);
    }

    pub fn hung_up(&mut self, link: LinkId) {
        self.waiters.remove(link);
    }

    pub fn has_waiters(&self) -> bool {
        !self.waiters.is_empty()
    }

    /// The members that each waiting request names, if it names any, and those of one that was just refused.
    pub fn named_members(&self, now: Time) -> impl Iterator<Item = Option<&Membership>> {
        let refused =
            self.refused.iter().filter(move |(_, until)| now < *until).map(|(members, _)| Some(members));
        self.waiters.values().map(|waiter| waiter.request.members.as_ref()).chain(refused)
    }

    pub fn listings(&mut self) -> impl Iterator<Item = &mut Listing> {
        self.listings.iter_mut().map(|(_, listing)| listing)
    }

    /// Answers whoever can be answered. Returns whether it should be called again at once.
    pub fn serve(&mut self, now: Time, rounds: &Rounds, resources: Resources) -> bool {
        let Resources { state, cache, pool, out } = resources;
        let Some(parts) = state.validation() else { return false };
        self.listings.retain_mut(|(members, listing)| {
            parts.iter().any(|part| part.members == *members && listing.adopt(&part.samples))
        });
        self.listings().for_each(|listing| listing.follow_the_store(cache));
        let mut waiters = mem::take(&mut self.waiters);
        waiters.answer_each(out, |_, waiter| self.answer(now, waiter, parts, state, cache));
        self.waiters = waiters;
        self.make_room(rounds, state, cache);
        self.listings().fold(false, |has_more, listing| listing.begin_reads(cache, pool) | has_more)
    }

    /// A launch on fewer machines makes the part larger, and its trainers may validate before they ask for an epoch.
    /// They will not read the slice of the earlier launch, so that gives way if the disk cannot hold both.
    /// With rounds, so does what trainers will read last: while they wait here, they discard nothing.
    fn make_room(&self, rounds: &Rounds, state: &EpochState, cache: &mut SampleCache) {
        let (job, plan) = (&state.job, cache.plan());
        mark!(
            "trainers wait for their validation part before an early release",
            !self.waiters.is_empty()
                && state.early_start() == Some(reshuffle_wire::control::EarlyStart::Asked)
        );
        let is_short = !self.waiters.is_empty() && !plan.validation_fits() && plan.pinned_bytes() > 0;
        if is_short && job.release.as_ref().is_some_and(|release| job.roster.launch.overrules(release)) {
            mark!("an earlier launch's slice makes way for the validation part");
            tracing::debug!("an earlier launch's slice makes way for the validation part");
            cache.policy.unpin_all();
        } else if let Some(slice) = state.arriving_slice().filter(|_| is_short) {
            mark!("a round makes way for the validation part");
            rounds.unpin_until_all_fits(slice.samples.iter().rev(), cache);
        }
    }

    /// Tells those who wait how things stand, a few times a second.
    pub fn reassure(&mut self, now: Time, waiting_for: impl Fn() -> String, out: &mut Outbox) {
        if self.waiters.need_reassurance(now) {
            self.waiters.reassure(now, Progress { waiting_for: waiting_for(), ..Progress::default() }, out);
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
        let (job, refuse) = (&state.job, |refusal| Some(Answer::refusal(refusal)));
        if state.spec.sizes.validation_ids().is_empty() {
            let line = "this job has no validation split; start it with --validation GLOB";
            return refuse(Refusal::Invalid(line.into()));
        }
        let release = job.release.as_ref().filter(|release| !job.roster.launch.overrules(release));
        let current = release.map_or(&job.roster.members, |release| &release.members);
        let members = waiter.request.members.as_ref().unwrap_or(current);
        let Some(part) = parts.iter().find(|part| part.members == *members) else {
            let has_waited = now >= *waiter.mismatched_at.get_or_insert(now) + MEMBERSHIP_MAY_LAG;
            if !has_waited {
                return None;
            }
            self.refused = waiter.request.members.clone().map(|named| (named, now + ASKS_AGAIN_WITHIN));
            return refuse(Refusal::OtherMembers(some_of(current.names().iter())));
        };
        if !self.listings.iter().any(|(of, _)| of == members) {
            let listing = Listing::new(part.samples.clone(), part.positions.clone(), self.new_list, cache);
            self.listings.push((members.clone(), listing));
        }
        let (_, listing) = self.listings.iter_mut().find(|(of, _)| of == members)?;
        let list = Some(listing.list().clone());
        let discards = &mut Discards::restored(SavedDiscards::default());
        let mut lookup = Lookup { slice: &part.samples, listing, discards, cache };
        waiter.lookup.take_if(|(begun_in, _)| begun_in != members);
        let (_, phase) = waiter.lookup.get_or_insert_with(|| (members.clone(), LookupPhase::New));
        if let Some(position) = waiter.request.position {
            if position as usize >= part.samples.len() {
                return refuse(Refusal::Invalid(format!("the validation part has no position {position}")));
            }
            return Some(Answer {
                response: Response::Located(lookup.one_sample(position as usize, phase)?),
                list,
            });
        }
        if !lookup.whole_slice(&[], phase) {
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
            changed_samples: 0,
            changes: Box::default(),
            schedule: state.spec.schedule().cloned(),
            rest: None,
            steps: None,
            dropped: Default::default(),
            data_file: self.data_file.clone(),
            lease_file: self.lease_file.clone(),
        };
        Some(Answer { response: Response::Slice(header), list })
    }
}
