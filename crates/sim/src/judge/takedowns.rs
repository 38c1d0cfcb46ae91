//! A slice lacks every sample whose takedown was confirmed before it was asked for, unless the asking process is reading
//! that slice already. That takes no master, so no loss of a record excuses anything.

use std::{collections::BTreeMap, time::Duration};

use reshuffle_marks::mark;
use reshuffle_node::Time;
use reshuffle_plan::{JobSpec, SampleId};
use reshuffle_wire::local::{Lease, Request, Response};

use super::{Verdict, ensure};
use crate::network::End;

/// What `reshuffle takedown` waits after its write.
const CONFIRMED_AFTER: Duration = Duration::from_secs(31);

#[derive(Default)]
pub struct TakedownWatch {
    written: Vec<(Time, SampleId)>,
    /// From then on no job goes by a lease, so a takedown binds as soon as it is written.
    is_sound_from: Time,
    /// When each came, how many of the takedowns it is owed, and the slice that its process has.
    requests: BTreeMap<End, (Time, usize, Lease)>,
}

impl TakedownWatch {
    pub fn written(&mut self, now: Time, sample: SampleId) {
        self.written.push((now, sample));
    }

    pub fn store_fails_until(&mut self, until: Time) {
        self.is_sound_from = self.is_sound_from.max(until + CONFIRMED_AFTER);
        // A look for a request that is open may be the first to fail.
        for (came_at, owed, _) in self.requests.values_mut() {
            *owed = self.written.partition_point(|it| *came_at >= it.0 + CONFIRMED_AFTER);
        }
    }

    pub fn asked(&mut self, now: Time, at: End, request: &Request) {
        if let &Request::Epoch { in_hand, .. } = request {
            let binds = |it: &(Time, _)| now >= self.is_sound_from || now >= it.0 + CONFIRMED_AFTER;
            let owed = self.written.partition_point(binds);
            mark!(
                "a trainer asks after a takedown that was confirmed in an outage",
                owed > 0 && now < self.is_sound_from
            );
            self.requests.insert(at, (now, owed, in_hand));
        }
    }

    /// `spec` is that of the record which the worker obeys. Another watch holds the slice to that.
    pub fn answered(&mut self, at: End, response: &Response, spec: Option<&JobSpec>) -> Verdict {
        let Response::Slice(header) = response else { return Ok(()) };
        let Some((_, owed, _)) = self.requests.remove(&at).filter(|it| it.2 != header.lease) else {
            return Ok(());
        };
        let is_dropped = |sample| spec.iter().flat_map(|it| it.removals()).any(|it| it.samples.has(sample));
        let missed = self.written[..owed].iter().find(|it| !is_dropped(it.1));
        ensure!(missed.is_none(), "takedown: {} hands over a slice that has missed {missed:?}", at.host);
        Ok(())
    }
}
