//! What each kind of request for the training slice is answered with, and when it is refused.

use std::sync::Arc;

use reshuffle_list::List;
use reshuffle_node::{Action, LinkId, Outbox};
use reshuffle_wire::{
    control::Release,
    local::{Lease, Refusal, Request, Response, SliceHeader},
};

use super::{
    TrainerSessions, Waiter,
    barrier::Ask,
    listing::Listing,
    lookup::{Lookup, LookupPhase},
    position_in,
    rounds::Admission,
};
use crate::{cache::SampleCache, epoch::EpochState, tasks::SlicePlan};

const MUST_DISCARD: &str = "the disk is full of samples that were never discarded; with --rounds, read the slice in order \
     and discard each sample once it is read (part.discard(i), or Dataset(discard=True))";

/// A response, and the list that goes with it.
pub struct Answer {
    pub response: Response,
    pub list: Option<Arc<List>>,
}

impl Answer {
    pub fn refusal(refusal: Refusal) -> Self {
        Self { response: Response::Refused(refusal), list: None }
    }

    pub fn send(self, link: LinkId, out: &mut Outbox) {
        out.actions.extend(self.list.map(|list| Action::Attach { link, list }));
        out.send(link, &self.response);
    }
}

impl TrainerSessions {
    /// Absent if the waiter has to wait on.
    pub(super) fn answer(
        &mut self,
        link: LinkId,
        waiter: &mut Waiter,
        state: &EpochState,
        cache: &mut SampleCache,
    ) -> Option<Answer> {
        let refuse = |refusal| Some(Answer::refusal(refusal));
        let open = self.open_lease(state);
        let (release, lease) = match &waiter.request {
            Request::Epoch { .. } if state.withholds_the_slice || self.awaits_a_rank => return None,
            Request::Epoch { .. } => {
                let ask = Ask::of(&waiter.request)?;
                let Some(open) = open.filter(|_| ask.is_met(state)) else {
                    if self.is_removed(state) {
                        return refuse(Refusal::Removed(self.name.clone()));
                    }
                    if let Err(error) = ask.portion.check_kind(&state.spec) {
                        return refuse(Refusal::Invalid(error.to_string()));
                    }
                    // It came for the slice that the trainers were leaving, and must not make them go back to it.
                    let is_too_late = !ask.is_met(state) && !self.barrier.has_waiter(link);
                    return refuse(Refusal::Expired).filter(|_| is_too_late);
                };
                // Only a slice waits for the record to be confirmed. A refusal has no samples in it.
                waiter.ticket.is_none().then_some(open)?
            }
            Request::Reopen { lease }
            | Request::Locate { lease, .. }
            | Request::Await { lease, .. }
            | Request::Name { lease, .. } => {
                let Some(open) = open.filter(|(_, open)| open == lease) else {
                    let may_open_again =
                        waiter.reads_the_slice(state) && self.barrier.only_strangers_have_asked();
                    let is_to_come = self.holdings.ahead(*lease, state).is_some();
                    return refuse(Refusal::Expired)
                        .filter(|_| !may_open_again && !is_to_come && !state.is_unsure());
                };
                open
            }
            Request::Discard { .. }
            | Request::Fillers { .. }
            | Request::Holding(_)
            | Request::Reads(_)
            | Request::Identify
            | Request::Validation(_) => {
                unreachable!("no such request waits here")
            }
        };
        if !self.lease_file.says(lease) {
            return None;
        }
        if let Some(plan) =
            state.just_released().filter(|plan| plan.samples.len() >= self.files.long_slice_samples)
        {
            let wants_it_all = matches!(waiter.request, Request::Epoch { .. } | Request::Reopen { .. });
            let list = self
                .listings
                .coming()
                .filter(|it| wants_it_all && it.is_readable_but_for(self.discards.saved_of(lease)))?
                .list()
                .clone();
            self.note_handover(&waiter.request, state);
            return Some(Answer {
                response: Response::Slice(self.header(release, lease, plan, state)),
                list: Some(list),
            });
        }
        let (plan, slice) = state.released().zip(state.released_samples())?;
        let sample = position_in(&waiter.request).and_then(|position| slice.get(position as usize));
        if sample.is_some_and(|&sample| cache.policy.is_gone_for_good(sample)) {
            return refuse(Refusal::Dropped);
        }
        if let Some((position, slice)) = position_in(&waiter.request).zip(state.arriving_slice())
            && !matches!(waiter.request, Request::Name { .. })
        {
            match self.rounds.admit(position as usize, slice, &mut self.discards, cache) {
                Admission::Answer => {}
                Admission::Wait => return None,
                Admission::NoRoom if self.discards.has_queued() => return None,
                Admission::NoRoom => return refuse(Refusal::Invalid(MUST_DISCARD.into())),
            }
        }
        let listing = self.listings.released()?;
        let list = Some(listing.list().clone());
        let mut lookup = Lookup { slice, listing, discards: &mut self.discards, cache };
        let is_fit = match waiter.request {
            Request::Locate { position, .. }
            | Request::Await { position, .. }
            | Request::Name { position, .. }
                if position as usize >= slice.len() =>
            {
                return refuse(Refusal::Invalid(format!("the slice has no position {position}")));
            }
            Request::Name { position, .. } if state.spec.rounds() > 1 => {
                lookup.listing.request(position as usize);
                let entry = lookup.listing.entry(position as usize, lookup.cache)?;
                return Some(Answer { response: Response::Listed(entry), list });
            }
            Request::Locate { position, .. } => {
                let entry = lookup.one_sample(position as usize, &mut waiter.phase)?;
                return Some(Answer { response: Response::Located(entry), list });
            }
            Request::Await { position, .. } | Request::Name { position, .. } => {
                let entry = lookup.listed(position as usize, &mut waiter.phase)?;
                return Some(Answer { response: Response::Listed(entry), list });
            }
            _ if state.spec.rounds() > 1 => true,
            Request::Reopen { .. } => true,
            Request::Epoch { early_start: Some(first), .. } if lookup.lacks_names() => {
                // Peers have what this disk has lost, so all that will be read is sent for at once.
                if state.exchange_id().is_some() && !state.is_filling() && self.to_pin.is_empty() {
                    self.to_pin = slice.len().min(first as usize)..slice.len();
                }
                true
            }
            _ => {
                if waiter.phase == LookupPhase::New && self.to_pin.is_empty() {
                    self.to_pin = 0..slice.len();
                }
                lookup.whole_slice(
                    self.drops.of(lease, release.epoch, plan, state).withdrawn_positions(),
                    &mut waiter.phase,
                )
            }
        };
        is_fit.then(|| {
            self.note_handover(&waiter.request, state);
            Answer { response: Response::Slice(self.header(release, lease, plan, state)), list }
        })
    }

    fn note_handover(&mut self, request: &Request, state: &EpochState) {
        let Request::Epoch { rank, .. } = request else { return };
        self.has_handed_out = state.spec.grid.is_some();
        // A rank that begins the epoch anew may have been restarted because of a bad disk.
        if !self.served_ranks.insert(rank.index) {
            self.listings.released().into_iter().for_each(Listing::recheck);
        }
        self.barrier.holders.insert(rank.of);
        self.holdings.forget_those_ahead(state);
    }

    fn header(
        &mut self,
        release: &Release,
        lease: Lease,
        plan: &SlicePlan,
        state: &EpochState,
    ) -> SliceHeader {
        SliceHeader {
            lease,
            job: state.spec.order_id(),
            serial: release.serial,
            epoch: release.epoch.wrapping_sub(state.spec.epoch_offset()),
            epoch_offset: state.spec.epoch_offset(),
            members: release.members.clone(),
            worker: self.name.clone(),
            count: plan.samples.len() as u32,
            corpus_samples: state.spec.sizes.samples(),
            changed_samples: state.spec.changed_samples(),
            changes: self.drops.changes.of(state).summary.clone().into(),
            schedule: state.spec.schedule().cloned(),
            rest: plan.rest.clone(),
            steps: plan.steps.as_deref().cloned(),
            dropped: self.drops.of(lease, release.epoch, plan, state).cells(),
            data_file: self.files.data.clone(),
            lease_file: self.files.lease.clone(),
        }
    }
}
