//! The boundary between the event loop and the links that bring samples.

use bytes::Bytes;
use reshuffle_node::{LinkId, Outbox, Time};
use reshuffle_wire::{control::LinkSettings, pool::Buffer};

use crate::cache::SampleCache;

/// A way for samples to reach the cache. Unlike a sender, a worker uses several at once, each with its own links.
pub trait Transport {
    /// Takes a master's word on how samples travel.
    fn welcomed(&mut self, now: Time, settings: &LinkSettings, worker: &str, out: &mut Outbox);

    /// Whether the link is one of this transport's. The methods below are called only for such links.
    fn has(&self, link: LinkId) -> bool;

    /// Whether the other end waits while the link is not read.
    fn can_hold_back(&self, _link: LinkId) -> bool {
        true
    }

    fn receive(&mut self, now: Time, link: LinkId, body: Bytes, cache: &mut SampleCache, out: &mut Outbox);

    /// As [`Self::receive`], for a message that the transport may change in place.
    fn receive_owned(
        &mut self,
        now: Time,
        link: LinkId,
        body: Buffer,
        cache: &mut SampleCache,
        out: &mut Outbox,
    ) {
        self.receive(now, link, body.share(), cache, out);
    }

    /// So many bytes of a message have come.
    fn receive_part(&mut self, now: Time, link: LinkId, bytes: usize, out: &mut Outbox);

    fn closed(&mut self, now: Time, link: LinkId);
}
