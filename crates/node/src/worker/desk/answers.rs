//! Telling a trainer where its samples lie, and sending for those that the disk lacks.

use reshuffle_plan::SampleId;
use reshuffle_wire::local::{Entry, Lease, Refusal, Request, Response, SliceHeader};

use super::{Ask, Course, Desk, Readable, Shelf, Waiter};
use crate::Time;

const ENTRIES_A_MESSAGE: usize = 2048;
/// How far ahead of a reader a lost or damaged slice is fetched. What it never gets to is fetched in vain.
const AHEAD_SAMPLES: usize = 4096;
const AHEAD_BYTES: u64 = 64 << 20;
/// A trainer that reads what was discarded may want just that one, so only as much comes as is cheaper than asking.
const AHEAD_DISCARDED_BYTES: u64 = 256 << 10;

impl Desk {
    /// Nothing, if the trainer has to wait on.
    pub(super) fn answer(
        &self,
        now: Time,
        waiter: &mut Waiter,
        open: Option<&Readable>,
        is_removed: bool,
        course: &Course,
        shelf: &mut Shelf,
    ) -> Option<Vec<Response>> {
        let refuse = |refusal| Some(vec![Response::Refused(refusal)]);
        let leased = |lease: &Lease| open.filter(|readable| readable.lease == *lease);
        let first_time = !std::mem::replace(&mut waiter.attended, true);
        match &waiter.request {
            Request::Epoch { epoch, members, .. } => {
                let ask = Ask { epoch: *epoch, members: members.clone() };
                let Some(readable) = open.filter(|readable| ask.is_met_by(readable)) else {
                    waiter.attended = false;
                    return refuse(Refusal::Removed(self.name.clone())).filter(|_| is_removed);
                };
                if first_time {
                    readable.samples.iter().for_each(|&sample| demand(shelf, sample));
                }
                let unchecked = &readable.samples[waiter.found..];
                waiter.found +=
                    unchecked.iter().take_while(|&&sample| shelf.size_of(sample).is_some()).count();
                if let Some(&missing) = readable.samples.get(waiter.found) {
                    demand(shelf, missing);
                    return None;
                }
                shelf.sync(now);
                let entries: Option<Vec<_>> = shelf.entries(&readable.samples).into_iter().collect();
                waiter.found = 0;
                Some(self.hand_over(readable, entries?, course))
            }
            Request::Reopen { lease } => {
                let Some(readable) = leased(lease) else { return refuse(Refusal::Expired) };
                // A sample's key comes with its bytes, so one that we never listed has to be fetched.
                let unknown = |&&sample: &&SampleId| {
                    shelf.size_of(sample).is_none() && !self.discarded.contains_key(&sample)
                };
                let unknown: Vec<_> = readable.samples.iter().filter(unknown).collect();
                if !unknown.is_empty() {
                    unknown.into_iter().for_each(|&sample| demand(shelf, sample));
                    return None;
                }
                let or_discarded =
                    |(entry, sample): (Option<_>, _)| entry.or_else(|| self.discarded.get(sample).cloned());
                let entries: Option<Vec<_>> = shelf
                    .entries(&readable.samples)
                    .into_iter()
                    .zip(&readable.samples)
                    .map(or_discarded)
                    .collect();
                Some(self.hand_over(readable, entries?, course))
            }
            Request::Locate { lease, position } => {
                let Some(readable) = leased(lease) else { return refuse(Refusal::Expired) };
                let Some(&sample) = readable.samples.get(*position as usize) else {
                    return refuse(Refusal::Invalid(format!("the slice has no position {position}")));
                };
                let was_held = shelf.size_of(sample).is_some();
                if first_time && !shelf.verify(sample) {
                    self.demand_ahead(&readable.samples[*position as usize..], was_held, shelf);
                }
                demand(shelf, sample);
                shelf.size_of(sample)?;
                shelf.sync(now);
                Some(vec![Response::Located(shelf.entry(sample)?)])
            }
            Request::Discard { .. } | Request::Identify => Some(Vec::new()),
        }
    }

    /// Trainers read in order, and on a wiped disk each sample would wait for a round of fetching of its own.
    /// So would each of the hundreds of tiny samples that one bad stretch holds, unless they are looked for.
    fn demand_ahead(&self, samples: &[SampleId], suspects_damage: bool, shelf: &mut Shelf) {
        let reads_discarded = samples.first().is_some_and(|sample| self.discarded.contains_key(sample));
        let (mut bytes, discarded_bytes) = (0u64, if reads_discarded { AHEAD_DISCARDED_BYTES } else { 0 });
        for &sample in samples.iter().take(AHEAD_SAMPLES) {
            bytes = bytes.saturating_add(shelf.most_bytes(sample));
            if bytes > AHEAD_BYTES {
                break;
            }
            let is_held =
                if suspects_damage { shelf.verify(sample) } else { shelf.size_of(sample).is_some() };
            if !is_held && (bytes <= discarded_bytes || !self.discarded.contains_key(&sample)) {
                demand(shelf, sample);
            }
        }
    }

    fn hand_over(&self, readable: &Readable, entries: Vec<Entry>, course: &Course) -> Vec<Response> {
        let header = SliceHeader {
            lease: readable.lease,
            job: course.state.spec.id(),
            epoch: readable.release.epoch,
            members: readable.release.members.clone(),
            worker: self.name.clone(),
            count: entries.len() as u32,
            corpus_samples: course.state.spec.sizes.samples(),
            data_file: self.counter.data_file.clone(),
            lease_file: self.counter.lease_file.clone(),
        };
        let pages = entries.chunks(ENTRIES_A_MESSAGE).map(|page| Response::Entries(page.to_vec()));
        std::iter::once(Response::Slice(header)).chain(pages).collect()
    }
}

fn demand(shelf: &mut Shelf, sample: SampleId) {
    if !shelf.intake.is_pinned(sample) {
        shelf.intake.pin(sample);
        (shelf.lacks_more, shelf.has_changed) = (true, true);
    }
}
