//! A sender's side of the relays: keeping within each one's window, sharing the link between the stream
//! and fetches, and hearing what workers ask for.

use std::collections::VecDeque;

use reshuffle_wire::{
    message,
    relay::{FromRelay, MAX_UNCONFIRMED_BYTES, ToRelay},
};

use super::{Errand, Sender, backlog::Fetch, queue::Outgoing, recent::Ask};
use crate::{LinkId, Outbox, Time, pipe::Pipe};

/// While both want the link, fetches get one byte for this many of the stream's. So a worker that is
/// catching up hardly delays the rest, and a trainer's repair does not wait for the stream to end.
const STREAM_BYTES_PER_FETCH_BYTE: i64 = 16;

/// What has been given to one relay.
#[derive(Default)]
pub struct Outlet {
    sent_bytes: u64,
    forwarded_bytes: u64,
    window_bytes: u64,
    /// The release that its bursts were last said to lead up to.
    serial: u64,
    pipe: Pipe,
    /// One burst at a time is timed: `sent_bytes` as it stood after it, and when it left.
    timed: Option<(u64, Time)>,
    /// Stream bursts that have yet to cross, each with `sent_bytes` as it stood after it.
    unconfirmed: VecDeque<(u64, Outgoing)>,
}

impl Outlet {
    fn room(&self) -> u64 {
        let window_bytes = self.window_bytes.max(self.pipe.window_bytes().min(MAX_UNCONFIRMED_BYTES));
        window_bytes.saturating_sub(self.sent_bytes - self.forwarded_bytes)
    }

    fn sent(&mut self, now: Time, bytes: usize) {
        self.sent_bytes += bytes as u64;
        // A message with no burst in it is never confirmed.
        self.timed = self.timed.or((bytes > 0).then_some((self.sent_bytes, now)));
    }

    fn forwarded(&mut self, now: Time, bytes: u64) {
        let bytes = bytes.clamp(self.forwarded_bytes, self.sent_bytes);
        if let Some((_, sent_at)) = self.timed.take_if(|(end, _)| *end <= bytes) {
            self.pipe.time(now - sent_at);
        }
        self.pipe.confirm(now, bytes - std::mem::replace(&mut self.forwarded_bytes, bytes));
    }
}

impl Sender {
    pub(super) fn withdraw_stream(&mut self, out: &mut Outbox) {
        for link in self.relays.confirmed().filter(|link| !link.state.unconfirmed.is_empty()) {
            link.state.unconfirmed.clear();
            out.send(link.id, &ToRelay::Withdraw);
        }
    }

    pub(super) fn hear_relay(&mut self, now: Time, link: LinkId, body: &[u8], out: &mut Outbox) {
        let dialled_at = self.relays.awaiting_since(link);
        let Some(outlet) = self.relays.heard(now, link) else { return };
        // Every burst of a stream may wait in a queue, and be taken for distance. A hello never does.
        dialled_at.into_iter().for_each(|dialled_at| outlet.pipe.time(now - dialled_at));
        match message::decode(body) {
            Ok(FromRelay::Forwarded { bytes, window_bytes }) => {
                outlet.forwarded(now, bytes);
                outlet.window_bytes = window_bytes;
                while let Some((_, outgoing)) = outlet.unconfirmed.pop_front_if(|(end, _)| *end <= bytes) {
                    if let (Errand::Chunk(chunk), Some(share)) = (outgoing.errand, &mut self.share) {
                        share.settle(chunk);
                    }
                }
            }
            Ok(FromRelay::Repair { from, request }) => {
                self.recent.answer(Ask { relay: link, from, request }, out)
            }
            Ok(FromRelay::Fetch { from, ticket, wanted }) => {
                if !self.backlog.push(Fetch { errand: Errand::Fetch { relay: link, ticket }, from, wanted }) {
                    out.send(link, &ToRelay::Fetched { ticket });
                }
            }
            _ => {
                out.close(link);
                self.relays.closed(now, link);
            }
        }
    }

    /// What had yet to cross a relay that is gone goes through another.
    pub(super) fn requeue_lost(&mut self) {
        for (_, outgoing) in self.relays.take_lost().into_iter().flat_map(|outlet| outlet.unconfirmed) {
            if self.is_still_wanted(outgoing.errand) {
                self.stream.push(outgoing);
            }
        }
    }

    pub(super) fn feed_relays(&mut self, now: Time, out: &mut Outbox) {
        loop {
            let fetch_first = self.fetch_credit >= 0 || self.stream.ready.is_empty();
            if !(fetch_first && self.send_fetched(now, out) || self.send_stream(now, out)) {
                return;
            }
        }
    }

    fn send_fetched(&mut self, now: Time, out: &mut Outbox) -> bool {
        let Some(Errand::Fetch { relay, .. }) = self.fetches.ready.front().map(|first| first.errand) else {
            return false;
        };
        let link = self.relays.confirmed().find(|link| link.id == relay);
        if link.as_ref().is_some_and(|link| link.state.room() == 0) {
            return false;
        }
        if let (Some(Outgoing { head, tail, .. }), Some(link)) = (self.fetches.pop(), link) {
            link.state.sent(now, tail.len());
            self.fetch_credit = self.fetch_credit.max(0) - tail.len() as i64 * STREAM_BYTES_PER_FETCH_BYTE;
            out.send_parts(relay, head, [tail]);
        }
        true
    }

    fn send_stream(&mut self, now: Time, out: &mut Outbox) -> bool {
        let roomiest = self.relays.confirmed().max_by_key(|link| link.state.room());
        let Some(link) = roomiest.filter(|link| link.state.room() > 0) else { return false };
        let Some(outgoing) = self.stream.pop() else { return false };
        if std::mem::replace(&mut link.state.serial, self.serial) != self.serial {
            out.send(link.id, &ToRelay::Towards { serial: self.serial });
        }
        link.state.sent(now, outgoing.tail.len());
        self.fetch_credit = (self.fetch_credit + outgoing.tail.len() as i64).min(0);
        out.send_parts(link.id, outgoing.head.clone(), [outgoing.tail.clone()]);
        link.state.unconfirmed.push_back((link.state.sent_bytes, outgoing));
        true
    }
}
