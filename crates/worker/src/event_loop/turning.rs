//! Turning the cache to a new plan takes several passes over all samples: a second or more, for a slice of millions.
//!
//! So the loop lends the cache and its [`EpochState`] to a task. Meanwhile it repeats its last report, so that it is not
//! taken for dead, reads no link, and puts off all else. To the rest of the job that is a worker whose messages come late.

use bytes::Bytes;
use reshuffle_node::{Action, LinkId, Machine, Outbox, Prepared, Time};
use reshuffle_wire::control::ToMaster;

use super::{TICK, Worker};
use crate::{
    epoch::EpochState,
    storage::Storage,
    tasks::{DiskPool, Done, Task, TurnTask},
};

/// What happens though no link is read.
pub(super) enum Event {
    Message(LinkId, Bytes),
    PeerMessage(LinkId, Bytes),
    Prepared(LinkId, Prepared),
    Closed(LinkId),
    Done(Done),
}

impl Worker {
    pub(super) fn begin_turning_if_due(&mut self, now: Time) {
        let is_drained = self.storage.cache().is_some_and(|cache| cache.is_drained());
        let is_due = |state: &mut EpochState| is_drained && state.is_directed() && state.awaits_drain();
        if let Some(state) = self.state.take_if(is_due) {
            let (cache, vouchers) =
                (self.storage.lend(), std::mem::take(&mut self.receiver.upstream.vouchers));
            self.pool.submit(Task::Turn(Box::new(TurnTask { now, state, cache, vouchers })));
            self.turning = Some(Vec::new());
        }
    }

    /// Returns when to poll again, if this turn must end here: the loop still lacks its cache, or has just handed a slice
    /// over, which is to leave before anything changes its list.
    pub(super) fn finish_turning(&mut self, now: Time, out: &mut Outbox) -> Option<Time> {
        let earlier_actions = out.actions.len();
        while let Some(put_off) = &mut self.turning {
            match self.pool.finished() {
                Some(Done::Turn(turned)) => self.catch_up(now, *turned, out),
                Some(done) => put_off.push(Event::Done(done)),
                None => break,
            }
        }
        if self.turning.is_some() && self.master.heartbeat_is_due(now) {
            self.master.report(now, &ToMaster::Worker(self.last_report.clone()), out);
        }
        let has_handed_over =
            out.actions[earlier_actions..].iter().any(|it| matches!(it, Action::Attach { .. }));
        if self.turning.is_some() { Some(now + TICK) } else { has_handed_over.then_some(now) }
    }

    fn catch_up(&mut self, now: Time, turned: TurnTask, out: &mut Outbox) {
        let events = self.turning.take().unwrap_or_default();
        (self.state, self.storage) = (Some(turned.state), Storage::Open(turned.cache));
        self.receiver.upstream.vouchers = turned.vouchers;
        self.master.excuse_silence(now);
        // All parts must follow the new plan before any hears a message.
        self.advance(now, out);
        for event in events {
            match event {
                Event::Message(link, _) | Event::PeerMessage(link, _) | Event::Closed(link)
                    if has_closed(out, link) => {}
                Event::Message(link, body) => self.receive(now, link, body, out),
                Event::PeerMessage(link, body) => self.receive_from_peer(now, link, body, out),
                Event::Prepared(link, prepared) => self.receive_prepared(now, link, prepared, out),
                Event::Closed(link) => self.closed(now, link, out),
                Event::Done(done) => self.finish_task(now, done, out),
            }
        }
    }
}

/// A machine hears no more of a link that it has closed itself.
fn has_closed(out: &Outbox, link: LinkId) -> bool {
    out.actions.iter().any(|action| matches!(action, Action::Close(closed) if *closed == link))
}
