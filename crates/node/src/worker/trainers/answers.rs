//! What each kind of request for the training slice is answered with, and when it is refused.

use reshuffle_wire::{
    control::Release,
    local::{Entry, Lease, Refusal, Request, Response, SliceHeader},
};

use super::{
    TrainerSessions, Waiter,
    barrier::Ask,
    lookup::{Completeness, Lookup, LookupPhase},
};
use crate::worker::{cache::SampleCache, epoch::EpochState};

const ENTRIES_A_MESSAGE: usize = 2048;

impl TrainerSessions {
    /// The messages that answer the waiter's request. Absent if it has to wait on.
    pub(super) fn answer(
        &mut self,
        waiter: &mut Waiter,
        state: &EpochState,
        cache: &mut SampleCache,
    ) -> Option<Vec<Response>> {
        let refuse = |refusal| Some(vec![Response::Refused(refusal)]);
        let open = self.open_lease(state);
        let (release, lease) = match &waiter.request {
            Request::Epoch { .. } => {
                let ask = Ask::of(&waiter.request)?;
                let launch = state.job.roster.launch;
                let Some(open) = open.filter(|(release, _)| ask.is_met_by(release, launch)) else {
                    waiter.phase = LookupPhase::New;
                    return refuse(Refusal::Removed(self.name.clone())).filter(|_| self.is_removed(state));
                };
                open
            }
            Request::Reopen { lease } | Request::Locate { lease, .. } | Request::Await { lease, .. } => {
                let Some(open) = open.filter(|(_, open)| open == lease) else {
                    return refuse(Refusal::Expired);
                };
                open
            }
            Request::Discard { .. } | Request::Identify | Request::Validation(_) => return Some(Vec::new()),
        };
        let slice = state.released_samples().filter(|_| self.lease_file.says(lease))?;
        let mut lookup = Lookup { slice, listing: &mut self.listing, discards: &mut self.discards, cache };
        let entries = match waiter.request {
            Request::Locate { position, .. } | Request::Await { position, .. }
                if position as usize >= slice.len() =>
            {
                return refuse(Refusal::Invalid(format!("the slice has no position {position}")));
            }
            Request::Locate { position, .. } => {
                return Some(vec![Response::Located(
                    lookup.one_sample(position as usize, &mut waiter.phase)?,
                )]);
            }
            Request::Await { position, .. } => {
                let page = lookup.page_from(position as usize, ENTRIES_A_MESSAGE, &mut waiter.phase)?;
                return Some(vec![Response::Entries(page)]);
            }
            Request::Reopen { .. } | Request::Epoch { early_start: Some(_), .. } if lookup.lacks_names() => {
                lookup.slice_so_far()
            }
            Request::Reopen { .. } => lookup.whole_slice(Completeness::AllNames, &mut waiter.phase)?,
            _ => lookup.whole_slice(Completeness::AllSamples, &mut waiter.phase)?,
        };
        Some(self.hand_over(release, lease, entries, state))
    }

    fn hand_over(
        &self,
        release: &Release,
        lease: Lease,
        entries: Vec<Option<Entry>>,
        state: &EpochState,
    ) -> Vec<Response> {
        let header = SliceHeader {
            lease,
            job: state.job.spec.id(),
            epoch: release.epoch,
            members: release.members.clone(),
            worker: self.name.clone(),
            count: entries.len() as u32,
            corpus_samples: state.job.spec.sizes.samples(),
            rest: state.released_rest().cloned(),
            data_file: self.files.data.clone(),
            lease_file: self.files.lease.clone(),
        };
        in_pages(header, entries)
    }
}

/// The messages that list a slice: its header, and then its entries a page at a time.
pub(super) fn in_pages(header: SliceHeader, entries: Vec<Option<Entry>>) -> Vec<Response> {
    let (mut responses, mut entries) = (vec![Response::Slice(header)], entries.into_iter());
    while entries.len() > 0 {
        responses.push(Response::Entries(entries.by_ref().take(ENTRIES_A_MESSAGE).collect()));
    }
    responses
}
