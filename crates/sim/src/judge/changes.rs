//! A slice has every change of the corpus that was committed before it was asked for, unless the asking process is
//! reading that slice already.

use std::collections::BTreeMap;

use reshuffle_wire::local::{Lease, Request, Response};

use super::{Verdict, ensure};
use crate::network::End;

#[derive(Default)]
pub struct ChangeWatch {
    requests: BTreeMap<End, Owed>,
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

    pub fn answered(&mut self, at: End, response: &Response) -> Verdict {
        if let Response::Slice(header) = response
            && let Some(Owed { changed_samples, in_hand }) = self.requests.remove(&at)
        {
            ensure!(
                header.changed_samples >= changed_samples || header.lease == in_hand,
                "promise 1: {} hands over a slice with {} of {changed_samples} changed samples",
                at.host,
                header.changed_samples
            );
        }
        Ok(())
    }
}
