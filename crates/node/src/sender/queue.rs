//! From batches to bursts. The stream and the fetches each have a queue, which the encoders keep filled.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use reshuffle_plan::SampleId;
use reshuffle_wire::{
    message,
    relay::{Envelope, Purpose, ToRelay, burst_head},
};

use super::{
    Errand, Sender,
    encode::{Batch, Encoders, Item},
    share::Share,
    snag::Snag,
};
use crate::{Outbox, Time, machine::ms};

/// Encoding pauses while this much is waiting for the link, in each queue, unless the encoders ask for a longer lead.
const READY_BYTES: usize = 16 << 20;
const RETRY_CORPUS_AFTER: Duration = ms(1000);

#[derive(Default)]
pub struct Queue {
    waiting: VecDeque<Batch>,
    pub encoding: usize,
    encoding_bytes: u64,
    pub ready: VecDeque<Outgoing>,
    ready_bytes: usize,
}

pub struct Outgoing {
    pub errand: Errand,
    pub head: Bytes,
    pub tail: Bytes,
}

impl Outgoing {
    /// Even one with no payload takes room.
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.head.len() + self.tail.len()
    }
}

impl Queue {
    pub fn push(&mut self, outgoing: Outgoing) {
        self.ready_bytes += outgoing.bytes();
        self.ready.push_back(outgoing);
    }

    pub fn pop(&mut self) -> Option<Outgoing> {
        self.ready.pop_front().inspect(|outgoing| self.ready_bytes -= outgoing.bytes())
    }

    /// What the encoders have is still counted, since it will come back.
    pub fn clear(&mut self) {
        *self = Self { encoding: self.encoding, encoding_bytes: self.encoding_bytes, ..Self::default() };
    }

    fn has_room(&self, encoders: &dyn Encoders) -> bool {
        self.ready_bytes < READY_BYTES && self.encoding < encoders.width()
            || self.ready_bytes as u64 + self.encoding_bytes < encoders.lead_bytes()
    }
}

impl Sender {
    pub(super) fn collect(&mut self, now: Time, mut batch: Batch, out: &mut Outbox) {
        let (errand, wanted) = (batch.errand, self.is_still_wanted(batch.errand));
        let (queue, purpose) = match errand {
            Errand::Chunk(_) => (&mut self.stream, Purpose::Stream),
            Errand::Fetch { .. } => (&mut self.fetches, Purpose::Fetch),
            Errand::Trial => return self.snag = self.snag.take().and_then(|snag| snag.after(now, batch)),
            Errand::Remake { number, .. } => return self.recent.remade(number, batch.encoded.pop(), out),
        };
        queue.encoding -= 1;
        queue.encoding_bytes -= batch.weight_bytes;
        match batch.error.take() {
            Some(error) if error.can_be_undone() => {
                let item = Item { span: None, ..batch.items[0].clone() };
                self.snag.get_or_insert_with(|| Snag::new(now, error.to_string(), item));
                // The worker will ask again, and other fetches must not wait behind this one.
                batch.items.pop_front_if(|_| purpose == Purpose::Fetch);
            }
            Some(error) if !error.is_transient() => return out.fail(error),
            Some(error) => {
                tracing::warn!(%error, "will read again");
                (self.problem, self.read_again_at) = (Some(error.to_string()), now + RETRY_CORPUS_AFTER);
            }
            None if now >= self.read_again_at => self.problem = None,
            None => {}
        }
        if !wanted {
            return;
        }
        let bursts = batch.encoded.len();
        for encoded in batch.encoded.drain(..) {
            let (to, payload_bytes) = (encoded.item.to.clone(), encoded.payload_bytes);
            let tail = encoded.block.message().clone();
            self.recent.keep(encoded);
            queue.push(Outgoing {
                errand,
                head: burst_head(Envelope { to, purpose, payload_bytes }, &tail),
                tail,
            });
        }
        match (errand, &mut self.share) {
            (Errand::Chunk(chunk), Some(share)) => {
                share.owe(chunk, bursts);
                if batch.items.is_empty() {
                    share.settle(chunk);
                }
            }
            (Errand::Fetch { ticket, .. }, _) if batch.items.is_empty() => {
                queue.push(Outgoing {
                    errand,
                    head: message::encode(&ToRelay::Fetched { ticket }),
                    tail: Bytes::new(),
                });
            }
            _ => {}
        }
        if !batch.items.is_empty() {
            queue.waiting.push_front(batch);
        }
    }

    pub(super) fn feed_encoders(&mut self) {
        while self.snag.is_none() && self.stream.waiting.is_empty() && self.stream.has_room(&*self.encoders) {
            let Some(batches) = self.share.as_mut().and_then(Share::plan) else { break };
            self.stream.waiting.extend(batches);
            self.submit_waiting();
        }
        self.submit_waiting();
        while self.fetches.has_room(&*self.encoders) {
            // A large sample shows that it has changed only at its end, when most of it has crossed the link.
            let is_snagged = |sample| self.snag.as_ref().is_some_and(|snag| snag.samples[..] == [sample]);
            let can_send = |&sample: &SampleId| sample < self.sizes.samples() && !is_snagged(sample);
            let Some(batch) = self.backlog.pop(can_send) else { break };
            self.fetches.waiting.push_back(batch);
            self.submit_waiting();
        }
    }

    fn submit_waiting(&mut self) {
        let stream = self.snag.is_none().then_some(&mut self.stream);
        for queue in [&mut self.fetches].into_iter().chain(stream) {
            while queue.has_room(&*self.encoders) {
                let Some(mut batch) = queue.waiting.pop_front() else { break };
                batch.weigh(&self.sizes);
                queue.encoding += 1;
                queue.encoding_bytes += batch.weight_bytes;
                self.encoders.submit(batch);
            }
        }
    }
}
