//! What one worker may fetch and hand over of the validation split, given the memberships that it has been told of.

use std::collections::{BTreeMap, BTreeSet};

use reshuffle_plan::{Membership, SampleId, validation_part};
use reshuffle_wire::local::{Entry, Refusal, Response, ValidationRequest};

use super::{Verdict, disk::DiskWatch, ensure, slices::Slices};
use crate::network::End;

#[derive(Default)]
pub struct ValidationWatch {
    /// The release's membership and the roster's, each with the worker's part.
    parts: Vec<(Membership, Vec<SampleId>)>,
    /// The membership that a request means if it names none.
    current: Option<Membership>,
    /// What is still to be listed on each connection.
    arrived: BTreeSet<SampleId>,
    /// The fetch that each sample was last asked for in, until that is answered.
    fetching: BTreeMap<SampleId, (End, u64)>,
}

impl ValidationWatch {
    /// Returns whether the split is now divided otherwise.
    pub fn directed(
        &mut self,
        name: &str,
        [released, roster, current]: [&Membership; 3],
        slices: &Slices,
    ) -> Result<bool, String> {
        let spec = &slices.spec;
        self.current = Some(current.clone());
        if spec.validation_ids().is_empty() || self.parts.iter().map(|it| &it.0).eq([released, roster]) {
            return Ok(false);
        }
        let parts = Vec::from_iter(roster.names().iter().map(|name| validation_part(spec, roster, name)));
        let mut all = parts.concat();
        all.sort_unstable();
        ensure!(
            all.into_iter().eq(spec.validation_ids().map(SampleId)),
            "validation: the parts are {parts:?}"
        );
        self.parts = [released, roster].map(|it| (it.clone(), validation_part(spec, it, name))).into();
        Ok(true)
    }

    /// All that the worker should keep.
    pub fn samples(&self) -> BTreeSet<SampleId> {
        self.parts.iter().flat_map(|(_, part)| part.iter().copied()).collect()
    }

    /// Notes what has reached the disk.
    pub fn note_arrivals(&mut self, disk: &DiskWatch) {
        if !self.parts.is_empty() {
            self.arrived.extend(disk.durable());
        }
    }

    /// For jobs in which no worker fails. A fetch may bring nothing, as before a sender is up, and be made again
    /// once it has been answered.
    pub fn fetches_once(
        &mut self,
        fetch: (End, u64),
        samples: &[SampleId],
        disk: &DiskWatch,
        slices: &Slices,
    ) -> Verdict {
        self.note_arrivals(disk);
        let (name, own) = (fetch.0.host, self.samples());
        for sample in samples.iter().filter(|it| slices.spec.validation_ids().contains(&it.0)) {
            let is_due = own.contains(sample) && !self.arrived.contains(sample);
            ensure!(is_due, "validation: {name} has sample {sample} cross the link again");
            let is_first = self.fetching.insert(*sample, fetch).is_none();
            ensure!(is_first, "validation: {name} asks for sample {sample} while it is on its way");
        }
        Ok(())
    }

    pub fn fetch_has_ended(&mut self, fetch: (End, u64)) {
        self.fetching.retain(|_, asked_in| *asked_in != fetch);
    }

    pub fn answered(
        &mut self,
        from: End,
        request: &ValidationRequest,
        response: &Response,
        listed: impl Fn(usize) -> Option<Entry>,
        disk: &DiskWatch,
        slices: &Slices,
    ) -> Verdict {
        let (name, members) = (from.host, request.members.as_ref().or(self.current.as_ref()));
        let part = self.parts.iter().find(|(of, _)| Some(of) == members);
        let check = |sample, entry: Option<&Entry>, may_be_damaged| {
            let label = slices.corpus.label_of(sample);
            let extents = entry
                .filter(|it| (&it.key, it.hash) == (&label.key, label.hash))
                .and_then(|it| it.extents.as_ref());
            let extents =
                extents.ok_or_else(|| format!("validation: {name} lists {entry:?} for sample {sample}"))?;
            if may_be_damaged {
                Ok(())
            } else {
                disk.check_bytes(sample, extents, slices.corpus.content(sample))
            }
        };
        match (response, part, request.position) {
            (Response::Waiting(_), ..) | (Response::Refused(Refusal::OtherMembers(_)), None, _) => Ok(()),
            (Response::Slice(header), Some((members, part)), None)
                if header.members == *members && header.count as usize == part.len() =>
            {
                part.iter().enumerate().try_for_each(|(position, &sample)| {
                    check(sample, listed(position).as_ref(), disk.was_damaged_at_the_start(sample))
                })
            }
            (Response::Located(entry), Some((_, part)), Some(position)) => {
                check(part[position as usize], Some(entry), false)
            }
            _ => Err(format!("validation: {name} answered {request:?} with {response:?}")),
        }
    }
}
