//! What each kind of request for the training slice is answered with, and when it is refused.

use reshuffle_node::LinkId;
use reshuffle_wire::{
    control::Release,
    local::{Lease, Refusal, Request, Response, SliceHeader},
};

use super::{
    TrainerSessions, Waiter,
    barrier::Ask,
    lookup::{Completeness, Lookup},
    pages::Answer,
    position_in,
    rounds::Admission,
};
use crate::{cache::SampleCache, epoch::EpochState};

const MUST_DISCARD: &str = "the disk is full of samples that were never discarded; with --rounds, read the slice in order \
    and discard each sample once it is read (part.discard(i), or Dataset(discard=True))";

impl TrainerSessions {
    /// Absent if the waiter has to wait on.
    pub(super) fn answer(
        &mut self,
        link: LinkId,
        waiter: &mut Waiter,
        state: &EpochState,
        cache: &mut SampleCache,
    ) -> Option<Answer> {
        let refuse = |refusal| Some(Answer::Message(Response::Refused(refusal)));
        let open = self.open_lease(state);
        let (release, lease) = match &waiter.request {
            Request::Epoch { .. } if state.awaits_save => return None,
            Request::Epoch { .. } if self.awaits_a_rank => return None,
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
                open
            }
            Request::Reopen { lease } | Request::Locate { lease, .. } | Request::Await { lease, .. } => {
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
            | Request::Holding(_)
            | Request::Identify
            | Request::Validation(_)
            | Request::NextPage => {
                unreachable!("no such request waits here")
            }
        };
        let slice = state.released_samples().filter(|_| self.lease_file.says(lease))?;
        if let Some((position, slice)) = position_in(&waiter.request).zip(state.arriving_slice()) {
            match self.rounds.admit(position as usize, slice, &self.discards, cache) {
                Admission::Answer => {}
                Admission::Wait => return None,
                Admission::NoRoom => return refuse(Refusal::Invalid(MUST_DISCARD.into())),
            }
        }
        let mut lookup = Lookup { slice, listing: &mut self.listing, discards: &mut self.discards, cache };
        let is_fit = match waiter.request {
            Request::Locate { position, .. } | Request::Await { position, .. }
                if position as usize >= slice.len() =>
            {
                return refuse(Refusal::Invalid(format!("the slice has no position {position}")));
            }
            Request::Locate { position, .. } => {
                let entry = lookup.one_sample(position as usize, &mut waiter.phase)?;
                return Some(Answer::Message(Response::Located(entry)));
            }
            Request::Await { position, .. } => {
                let page = lookup.page_from(position as usize, &mut waiter.phase)?;
                return Some(Answer::Message(Response::Entries(page)));
            }
            _ if state.spec.rounds() > 1 => true,
            Request::Reopen { .. } | Request::Epoch { early_start: Some(_), .. } if lookup.lacks_names() => {
                true
            }
            Request::Reopen { .. } => lookup.whole_slice(Completeness::AllNames, &mut waiter.phase),
            _ => lookup.whole_slice(Completeness::AllSamples, &mut self.whole_slice.phase),
        };
        if is_fit && let Request::Epoch { rank, .. } = waiter.request {
            self.barrier.holders.insert(rank.of);
            self.holdings.forget_those_ahead(state);
        }
        is_fit.then(|| Answer::Slice(self.header(release, lease, slice.len(), state), slice.clone()))
    }

    fn header(&self, release: &Release, lease: Lease, count: usize, state: &EpochState) -> SliceHeader {
        SliceHeader {
            lease,
            job: state.spec.order_id(),
            serial: release.serial,
            epoch: release.epoch,
            members: release.members.clone(),
            worker: self.name.clone(),
            count: count as u32,
            corpus_samples: state.spec.sizes.samples(),
            rest: state.released_rest().cloned(),
            steps: state.released_steps().cloned(),
            data_file: self.files.data.clone(),
            lease_file: self.files.lease.clone(),
        }
    }
}
