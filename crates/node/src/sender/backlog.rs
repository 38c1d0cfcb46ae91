//! Fetches that wait for an encoder, kept as they were asked: four bytes a sample, where a batch takes
//! thirty times that.

use std::collections::VecDeque;

use reshuffle_plan::SampleId;
use reshuffle_wire::relay::{Address, Receivers, Wanted};
use smallvec::smallvec;

use super::{
    Errand,
    encode::{Batch, Item},
};

/// Room for four of the longest fetches from each of 2,000 workers.
const MAX_BYTES: usize = 32 << 20;

#[derive(Default)]
pub struct Backlog {
    fetches: VecDeque<Fetch>,
    bytes: usize,
}

pub struct Fetch {
    pub errand: Errand,
    pub from: Address,
    pub wanted: Wanted,
}

impl Fetch {
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.wanted.samples.capacity() * size_of::<SampleId>()
    }
}

impl Backlog {
    /// Whether there was room. A worker that is turned away asks again.
    pub fn push(&mut self, fetch: Fetch) -> bool {
        let fits = self.bytes + fetch.bytes() <= MAX_BYTES;
        if fits {
            self.bytes += fetch.bytes();
            self.fetches.push_back(fetch);
        }
        fits
    }

    /// The oldest fetch, with those of its samples that `can_send`.
    pub fn pop(&mut self, can_send: impl Fn(&SampleId) -> bool) -> Option<Batch> {
        let fetch = self.fetches.pop_front().inspect(|fetch| self.bytes -= fetch.bytes())?;
        let Fetch { errand, from, wanted: Wanted { samples, span } } = fetch;
        let plain = |sample| Item {
            samples: smallvec![sample],
            packets: smallvec![1],
            to: Receivers::These(smallvec![from]),
            span: span.clone(),
        };
        Some(Batch::new(errand, samples.into_iter().filter(can_send).map(plain).collect()))
    }
}
