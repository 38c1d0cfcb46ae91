//! A slice has every change of the corpus that was committed before it was asked for, unless the asking process is
//! reading that slice already. Within the fault model's first limit a change can be forgotten before any commit shows it.

use std::collections::BTreeMap;

use reshuffle_wire::{
    control::BallotNumber,
    local::{Lease, Request, Response},
};

use super::{Verdict, ensure, forgetting::Forgetting};
use crate::network::{End, Host};

#[derive(Default)]
pub struct ChangeWatch {
    requests: BTreeMap<End, Owed>,
    /// The record that each worker was last directed by.
    obeyed: BTreeMap<Host, BallotNumber>,
}

struct Owed {
    changed_samples: u64,
    in_hand: Lease,
}

impl ChangeWatch {
    pub fn asked(&mut self, at: End, request: &Request, changed_samples: u64) {
        if let &Request::Epoch { in_hand, .. } = request {
            self.requests.insert(at, Owed { changed_samples, in_hand });
        }
    }

    pub fn obeys(&mut self, worker: Host, record: BallotNumber) {
        self.obeyed.insert(worker, record);
    }

    pub fn obeyed_by(&self, worker: Host) -> Option<BallotNumber> {
        self.obeyed.get(&worker).copied()
    }

    pub fn answered(&mut self, at: End, response: &Response, forgetting: &Forgetting) -> Verdict {
        if let Response::Slice(header) = response
            && let Some(Owed { changed_samples, in_hand }) = self.requests.remove(&at)
        {
            ensure!(
                header.changed_samples >= changed_samples
                    || header.lease == in_hand
                    || self
                        .obeyed
                        .get(&at.host)
                        .is_some_and(|&it| forgetting.has_reached_the_first_limit_after(it)),
                "promise 1: {} hands over a slice with {} of {changed_samples} changed samples",
                at.host,
                header.changed_samples
            );
        }
        Ok(())
    }
}
