//! The samples that an exchange is to bring, and the senders' fingerprints of them.

use std::time::Duration;

use reshuffle_node::{Outbox, Time, machine::ms};
use reshuffle_plan::{Fingerprint, SampleId};
use reshuffle_wire::relay::MAX_FINGERPRINTS;

use crate::receive::upstream::{RequestId, Upstream};

/// The first request is short, because nothing can be copied until it is answered.
const FIRST_FINGERPRINTS: usize = 256;
const ASK_AGAIN_AFTER: Duration = ms(100);

/// A sample's place in the list.
pub type Index = u32;

#[derive(Default)]
pub struct WantedList {
    /// In the order in which they will be asked for.
    samples: Vec<SampleId>,
    /// Of the first so many.
    fingerprints: Vec<Fingerprint>,
    asked: Option<RequestId>,
    ask_at: Time,
}

impl WantedList {
    pub fn push(&mut self, sample: SampleId) -> Index {
        self.samples.push(sample);
        self.samples.len() as Index - 1
    }

    pub fn sample(&self, index: Index) -> SampleId {
        self.samples[index as usize]
    }

    pub fn fingerprint(&self, index: Index) -> Option<Fingerprint> {
        self.fingerprints.get(index as usize).copied()
    }

    /// Asks for the fingerprints, one part after another, and again for a part that does not come.
    pub fn poll(&mut self, now: Time, senders: &mut Upstream, out: &mut Outbox) {
        if let Some(asked) = self.asked {
            let Some(answer) = senders.take_fingerprints(asked) else { return };
            self.asked = None;
            if answer.len() == self.next_part().len() {
                self.fingerprints.extend(answer);
            } else {
                self.ask_at = now + ASK_AGAIN_AFTER;
            }
        }
        if now >= self.ask_at && !self.next_part().is_empty() && senders.can_fetch() {
            self.asked = Some(senders.ask_fingerprints(self.next_part().to_vec(), out));
        }
    }

    fn next_part(&self) -> &[SampleId] {
        let (known, rest) = self.samples.split_at(self.fingerprints.len());
        &rest[..known.len().clamp(FIRST_FINGERPRINTS, MAX_FINGERPRINTS).min(rest.len())]
    }
}
