//! Lets the thread that has read samples for another worker send them itself, while they are in its core's cache.
//!
//! It adds to the link's queue like the loop, and writes as much as the socket takes. The rest goes as on any link.

use std::{
    io,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use reshuffle_node::{LinkId, Time};
use rustc_hash::FxHashMap;

use crate::{lock, outgoing::Outgoing, stream::Stream};

/// The sending halves of the links that other workers have opened. Clones share them.
#[derive(Clone, Default)]
pub struct Lanes(Arc<Mutex<Shared>>);

#[derive(Default)]
struct Shared {
    open: FxHashMap<LinkId, Lane>,
    /// The loop's time, as of its last turn.
    now: Time,
    /// What the loop has yet to hear of: the length of each message, or why it could not be sent.
    outcomes: Vec<(LinkId, io::Result<usize>)>,
}

#[derive(Clone)]
struct Lane {
    outgoing: Outgoing,
    stream: Arc<dyn Stream>,
    is_used: bool,
}

impl Lanes {
    pub(crate) fn add(&self, link: LinkId, outgoing: Outgoing, stream: Arc<dyn Stream>) {
        lock(&self.0).open.insert(link, Lane { outgoing, stream, is_used: false });
    }

    pub(crate) fn remove(&self, link: LinkId) {
        lock(&self.0).open.remove(&link);
    }

    pub(crate) fn clear(&self) {
        lock(&self.0).open.clear();
    }

    pub(crate) fn is_used(&self, link: LinkId) -> bool {
        lock(&self.0).open.get(&link).is_some_and(|lane| lane.is_used)
    }

    pub(crate) fn take_outcomes(&self, now: Time) -> Vec<(LinkId, io::Result<usize>)> {
        let mut shared = lock(&self.0);
        shared.now = now;
        std::mem::take(&mut shared.outcomes)
    }

    /// Sends one message, unless the link is closed. The caller must wake the loop afterwards.
    pub(crate) fn send(&self, link: LinkId, pieces: impl IntoIterator<Item = Bytes>) {
        let mut shared = lock(&self.0);
        let now = shared.now;
        let Some(open) = shared.open.get_mut(&link) else { return };
        let lane = open.clone();
        open.is_used = true;
        drop(shared);
        let outcome = lane.send(now, pieces);
        lock(&self.0).outcomes.push((link, outcome));
    }
}

impl Lane {
    fn send(self, now: Time, pieces: impl IntoIterator<Item = Bytes>) -> io::Result<usize> {
        if !self.is_used {
            self.stream.fill_the_socket()?;
        }
        let bytes = self.outgoing.push(now, pieces)?;
        if let Some(writer) = self.outgoing.writer(&self.stream) {
            writer.write(now, usize::MAX)?;
        }
        Ok(bytes)
    }
}
