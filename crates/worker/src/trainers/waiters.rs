//! The connections whose requests have no answer yet. Each is told a few times a second what it waits for.

use std::{collections::BTreeMap, time::Duration};

use reshuffle_node::{LinkId, Outbox, Time, machine::ms};
use reshuffle_wire::local::{Progress, Response};

use super::answers::Answer;

const REASSURE_EVERY: Duration = ms(250);

pub struct Waiters<W> {
    /// Each with the time by which it must next hear from the worker.
    by_link: BTreeMap<LinkId, (W, Time)>,
}

impl<W> Default for Waiters<W> {
    fn default() -> Self {
        Self { by_link: BTreeMap::new() }
    }
}

impl<W> Waiters<W> {
    pub fn insert(&mut self, now: Time, link: LinkId, waiter: W) {
        self.by_link.insert(link, (waiter, now + REASSURE_EVERY));
    }

    pub fn remove(&mut self, link: LinkId) {
        self.by_link.remove(&link);
    }

    pub fn is_empty(&self) -> bool {
        self.by_link.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (LinkId, &W)> {
        self.by_link.iter().map(|(&link, (waiter, _))| (link, waiter))
    }

    pub fn values(&self) -> impl Iterator<Item = &W> {
        self.iter().map(|(_, waiter)| waiter)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut W> {
        self.by_link.values_mut().map(|(waiter, _)| waiter)
    }

    /// The waiters for whom there is no `answer` wait on.
    pub fn answer_each(
        &mut self,
        out: &mut Outbox,
        mut answer: impl FnMut(LinkId, &mut W) -> Option<Answer>,
    ) {
        self.by_link.retain(|&link, (waiter, _)| answer(link, waiter).map(|it| it.send(link, out)).is_none());
    }

    /// Tells all how things stand.
    pub fn reassure(&mut self, now: Time, progress: Progress, out: &mut Outbox) {
        let response = Response::Waiting(progress);
        for (&link, (_, reassure_at)) in &mut self.by_link {
            *reassure_at = now + REASSURE_EVERY;
            out.send(link, &response);
        }
    }

    pub fn need_reassurance(&self, now: Time) -> bool {
        self.by_link.values().any(|&(_, reassure_at)| now >= reassure_at)
    }
}
