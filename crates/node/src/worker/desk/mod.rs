//! The worker's side of the barrier: what local trainers have asked for, and who still waits.

mod answers;

use std::{collections::BTreeMap, path::PathBuf, time::Duration};

use reshuffle_plan::{Epoch, Membership, SampleId};
use reshuffle_wire::local::{Entry, Lease, LocalRank, NO_LEASE, Progress, Refusal, Request, Response};

use super::{
    course::{Course, Readable},
    shelf::Shelf,
};
use crate::{LinkId, Outbox, Time, machine::ms, names::some_of};

const REASSURE_EVERY: Duration = ms(250);

/// Where trainers find samples, and the lease that says whether they still may.
pub struct Counter {
    pub data_file: PathBuf,
    pub lease_file: PathBuf,
    /// Writes the lease file.
    pub post_lease: Box<dyn FnMut(Lease)>,
    /// How long ago a time on the trainers' clock was. That clock may have been set since ours began.
    pub age_of: fn(Duration) -> Duration,
}

pub struct Desk {
    name: String,
    counter: Counter,
    posted: Option<Lease>,
    local_ranks: u16,
    /// What each local rank wants, where that is not the readable slice.
    asks: BTreeMap<u16, Ask>,
    asked_on: BTreeMap<u16, LinkId>,
    /// When each rank first made its present ask.
    asked_at: BTreeMap<u16, Time>,
    waiters: BTreeMap<LinkId, Waiter>,
    /// The lease that the asks were last held against.
    known_lease: Option<Lease>,
    /// The slice was given up, and its samples no longer need keeping.
    let_go: bool,
    /// The names of samples that trainers have discarded, for loaders that list the slice after that.
    discarded: BTreeMap<SampleId, Entry>,
}

#[derive(Clone, PartialEq)]
struct Ask {
    epoch: Epoch,
    members: Option<Membership>,
}

struct Waiter {
    request: Request,
    /// Whether the samples that it needs have been checked and sent for.
    attended: bool,
    /// How many of the slice's samples are known to be held, so that waiting does not count them again.
    found: usize,
    reassure_at: Time,
}

impl Ask {
    fn is_met_by(&self, readable: &Readable) -> bool {
        self.epoch == readable.release.epoch
            && self.members.as_ref().is_none_or(|named| *named == readable.release.members)
    }
}

impl Desk {
    pub fn new(name: String, counter: Counter) -> Self {
        let (asks, asked_on, asked_at, waiters, discarded) = Default::default();
        Self {
            name,
            counter,
            posted: None,
            local_ranks: 1,
            asks,
            asked_on,
            asked_at,
            waiters,
            known_lease: None,
            let_go: false,
            discarded,
        }
    }

    /// For the requests that may have to wait.
    pub fn take(&mut self, now: Time, link: LinkId, request: Request, out: &mut Outbox) {
        if let Request::Epoch { epoch, members, rank: LocalRank { index, of }, made_at } = &request {
            if index >= of {
                let line = format!("local rank {index} of {of} does not exist; count ranks from 0");
                out.send(link, &Response::Refused(Refusal::Invalid(line)));
                return;
            }
            if std::mem::replace(&mut self.local_ranks, *of) != *of {
                self.asks.clear();
            }
            // What a rank asked on a connection that it has since given up may be read after its next word.
            let newest = self.asked_on.entry(*index).or_insert(link);
            if link >= *newest {
                *newest = link;
                let ask = Ask { epoch: *epoch, members: members.clone() };
                if self.asks.insert(*index, ask.clone()) != Some(ask) {
                    self.asked_at.insert(*index, now.saturating_sub((self.counter.age_of)(*made_at)));
                }
            }
        }
        self.waiters
            .insert(link, Waiter { request, attended: false, found: 0, reassure_at: now + REASSURE_EVERY });
    }

    pub fn discard(&mut self, lease: Lease, positions: &[u32], course: &Course, shelf: &mut Shelf) {
        let Some(readable) = course.readable.as_ref().filter(|readable| readable.lease == lease) else {
            return;
        };
        for &sample in positions.iter().filter_map(|&position| readable.samples.get(position as usize)) {
            self.discarded
                .extend(shelf.entry(sample).map(|entry| (sample, Entry { extents: None, ..entry })));
            shelf.intake.unpin(sample);
        }
        shelf.has_changed = true;
    }

    pub fn hung_up(&mut self, link: LinkId) {
        self.waiters.remove(&link);
    }

    pub fn has_waiters(&self) -> bool {
        !self.waiters.is_empty()
    }

    /// The epoch that all local ranks have asked for, under a membership that they can accept.
    pub fn asking(&self, roster: &Membership) -> Option<Epoch> {
        let epoch = self.asks.values().next().filter(|_| self.all_have_asked())?.epoch;
        let agrees =
            |ask: &Ask| ask.epoch == epoch && ask.members.as_ref().is_none_or(|named| named == roster);
        self.asks.values().all(agrees).then_some(epoch)
    }

    pub fn asked_ago(&self, now: Time) -> Duration {
        let last = self.asks.keys().filter_map(|rank| self.asked_at.get(rank)).max();
        last.map_or(Duration::ZERO, |&at| now.saturating_sub(at))
    }

    fn all_have_asked(&self) -> bool {
        self.asks.len() == usize::from(self.local_ranks)
    }

    /// Answers whoever can be answered.
    pub fn serve(&mut self, now: Time, course: &Course, shelf: &mut Shelf, out: &mut Outbox) {
        let readable = course.readable.as_ref();
        if std::mem::replace(&mut self.known_lease, readable.map(|readable| readable.lease))
            != self.known_lease
        {
            self.let_go = false;
            self.discarded.clear();
            for (link, waiter) in &mut self.waiters {
                (waiter.attended, waiter.found) = (false, 0);
                // It was waiting for the slice before this one, which now takes a release of its own.
                if let Request::Epoch { epoch, members, rank, .. } = &waiter.request
                    && rank.of == self.local_ranks
                    && self.asked_on.get(&rank.index) == Some(link)
                {
                    self.asks.entry(rank.index).or_insert(Ask { epoch: *epoch, members: members.clone() });
                }
            }
        }
        let is_removed = course.state.roster.removed.contains(&self.name);
        self.asks.retain(|_, ask| !is_removed && !readable.is_some_and(|readable| ask.is_met_by(readable)));

        let open = readable.filter(|_| !self.all_have_asked());
        let lease = open.map_or(NO_LEASE, |readable| readable.lease);
        if self.posted.replace(lease) != Some(lease) {
            (self.counter.post_lease)(lease);
        }
        // Until the link turns to the epoch asked for, room made here would be filled with the wrong one.
        let asked = self.asking(&course.state.roster.members);
        let may_let_go = asked.is_some() && asked == course.coming_epoch();
        if may_let_go && !self.let_go {
            shelf.intake.pinned().into_iter().for_each(|sample| shelf.intake.unpin(sample));
            (shelf.has_changed, shelf.lacks_more) = (true, true);
        }
        self.let_go = may_let_go;

        let mut waiters = std::mem::take(&mut self.waiters);
        waiters.retain(|&link, waiter| {
            let answer = self.answer(now, waiter, open, is_removed, course, shelf);
            answer.iter().flatten().for_each(|response| _ = out.send(link, response));
            answer.is_none()
        });
        self.waiters = waiters;
    }

    /// What only this worker knows to be in the way.
    pub fn obstacle(&self, course: &Course) -> Option<String> {
        let (name, roster) = (&self.name, &course.state.roster.members);
        let first = self.asks.values().next()?;
        let silent_ranks = (0..self.local_ranks)
            .filter(|rank| self.asks.get(rank).is_none_or(|ask| ask.epoch != first.epoch));
        let silent_ranks: Vec<_> = silent_ranks.take(16).map(|rank| rank.to_string()).collect();
        let missed = course.state.release.as_ref().map(|release| release.epoch);
        let missed =
            missed.filter(|&epoch| course.readable.is_none() && *first == Ask { epoch, members: None });
        if !course.is_member() {
            Some(format!("{name} to become a member (`reshuffle members RUN add {name}`)"))
        } else if let Some(epoch) = missed {
            Some(format!(
                "epoch {epoch} to be redone, since it was released without {name}; or ask for the next"
            ))
        } else if !silent_ranks.is_empty() {
            Some(format!("local rank {} of {name} to ask for epoch {}", silent_ranks.join(", "), first.epoch))
        } else {
            let members = some_of(roster.names().iter());
            self.asking(roster)
                .is_none()
                .then(|| format!("the membership to become the one asked for (it is {members})"))
        }
    }

    pub fn reassure(&mut self, now: Time, progress: impl Fn(&Self) -> Progress, out: &mut Outbox) {
        if self.waiters.values().all(|waiter| now < waiter.reassure_at) {
            return;
        }
        let response = Response::Waiting(progress(self));
        for (&link, waiter) in &mut self.waiters {
            waiter.reassure_at = now + REASSURE_EVERY;
            out.send(link, &response);
        }
    }
}
