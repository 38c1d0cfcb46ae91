//! Telling a replacement master from a new job's, where its input would be a mistake in a new job.
//! Nothing restarts a node that refuses its input, so it first listens for the nodes of a job that has begun.

use std::{
    io,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use reshuffle_node::{LinkId, Machine, Outbox, Time};
use reshuffle_plan::JobId;
use reshuffle_shell::Network;
use reshuffle_wire::{
    control::{RoleInfo, ToMaster},
    message,
};

/// Nodes that have a leader call the other masters every 10 s.
const LISTEN_FOR: Duration = Duration::from_secs(12);
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Whether a node calls that has had a master of a job which passes the test. `cause` says what is amiss.
pub fn is_called_by(network: &mut Network, cause: &str, test: impl Fn(JobId) -> bool) -> io::Result<bool> {
    tracing::warn!(
        "listening for up to {LISTEN_FOR:?} for the nodes of a job that is under way, since {cause}"
    );
    let (is_called, began) = (AtomicBool::new(false), Instant::now());
    let mut callers = Callers(|job| _ = is_called.fetch_or(test(job), Relaxed));
    network.answer_callers_during(&mut callers, || {
        while !is_called.load(Relaxed) && began.elapsed() < LISTEN_FOR {
            thread::sleep(LOOK_EVERY);
        }
        is_called.load(Relaxed)
    })
}

/// Notes each caller's job, and hangs up.
struct Callers<F>(F);

impl<F: FnMut(JobId)> Machine for Callers<F> {
    fn receive(&mut self, _: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        match message::decode(&body) {
            Ok(ToMaster::AskStanding { follows: Some((job, 1..)), .. }) => self.0(job),
            Ok(ToMaster::Hello { term_seen: 1.., role, .. }) => {
                if let RoleInfo::Worker { remembered: Some(state), .. } = *role {
                    self.0(state.spec.id());
                }
            }
            _ => {}
        }
        out.close(link);
    }

    fn closed(&mut self, _: Time, _: LinkId, _: &mut Outbox) {}

    fn poll(&mut self, _: Time, _: &mut Outbox) -> Time {
        Time::MAX
    }
}
