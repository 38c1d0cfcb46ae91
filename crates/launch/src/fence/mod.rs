//! With etcd, keeping the commands of two launches from running at once, since both would write checkpoints.
//!
//! A launch that is cut off looks like one whose machines have lost power. So a command runs only under a *permit*,
//! which its machine renews by seeing that the job's *claim* in etcd names it. A later launch swaps the claim, and its
//! commands start once all earlier permits have run out. See journal/one-claim-in-etcd.md.

mod claimant;
#[cfg(test)]
mod model;
pub mod rules;

use std::{
    sync::mpsc::{self, Receiver},
    thread,
    time::Duration,
};

use anyhow::Result;
use reshuffle_shell::{
    ledger::etcd::Etcd,
    uptime::{Uptime, uptime},
};

pub use self::claimant::Claimant;
use self::rules::{Seat, Standing, standing};
use super::{
    Launch,
    masters::{Reply, pause_among},
    rendezvous::protocol::Start,
};

/// Ends the line with which a launch starts over.
pub const CLAIM_IS_LOST: &str = "another launch of this job has begun meanwhile";

/// The first looks come sooner, since the command waits for them.
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const RENEW_EVERY: Duration = Duration::from_secs(2);
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// Covers two renewals in which a master and a member of etcd are silent.
const SLACK: Duration = Duration::from_secs(10);
/// How old a claim may be that the leader relays, and a second to spare.
const RELAYED_WITHIN: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, PartialEq)]
pub enum Permit {
    Valid,
    /// A later launch may have begun. The command must stand still until that is known.
    Expired,
    /// The claim has passed to others. The command must not even save.
    Revoked,
}

pub struct Fence {
    findings: Receiver<(Uptime, Standing)>,
    term: Duration,
    valid_until: Uptime,
    /// Of all that were found, the one that is furthest along: unnamed, named, and then revoked for good.
    standing: Standing,
    was_named: bool,
}

fn term_among(machines: u32) -> Duration {
    pause_among(machines, RENEW_EVERY) + SLACK
}

/// How long after a launch has taken effect the commands of an earlier one, of so many machines, may still run.
pub fn handover_time(machines: u32) -> Duration {
    term_among(machines) + RELAYED_WITHIN
}

impl Fence {
    /// Absent without etcd.
    pub fn start(launch: &Launch, start: &Start) -> Result<Option<Self>> {
        if !launch.args.has_etcd() {
            return Ok(None);
        }
        let (etcd, security) = (launch.args.etcd_of(start.job.id)?, launch.security.clone());
        let (record, (send, findings)) = (launch.record_of(start), mpsc::channel());
        let seat = Seat {
            launch: start.launch,
            head: start.head,
            worker: start.worker.clone(),
            handovers: start.handovers,
        };
        let (own_seat, from_etcd, (ask_etcd, questions)) =
            (seat.clone(), send.clone(), mpsc::sync_channel(1));
        // A refusal does not show that etcd is down: a firewall sends the same packets.
        let by_etcd = move || {
            standing(etcd.at_any_member(Etcd::launch_claim).ok().flatten().as_ref(), &own_seat, false)
        };
        reshuffle_threads::spawn(move || {
            questions.iter().try_for_each(|()| from_etcd.send((uptime(), by_etcd())))
        });
        // The masters come first, and never wait for etcd, which a machine that has only a worker need not reach.
        reshuffle_threads::spawn(move || {
            let mut pause = FIRST_PAUSE;
            loop {
                let (asked_at, replies) = (uptime(), record.probe_masters(&security, ANSWER_WITHIN));
                let relay = replies.iter().filter_map(Reply::report).find(|it| it.claim.is_some());
                let found =
                    relay.map_or(Standing::Unnamed, |it| standing(it.claim.as_ref(), &seat, it.leads));
                if found == Standing::Unnamed {
                    _ = ask_etcd.try_send(());
                }
                if send.send((asked_at, found)).is_err() {
                    return;
                }
                pause = if found == Standing::Unnamed { RENEW_EVERY.min(pause * 5 / 4) } else { RENEW_EVERY };
                thread::sleep(record.pause(pause));
            }
        });
        let term = term_among(start.members.count());
        Ok(Some(Self {
            findings,
            term,
            valid_until: uptime(),
            standing: Standing::Unnamed,
            was_named: false,
        }))
    }

    pub fn permit(&mut self) -> Permit {
        match self.standing() {
            _ if uptime() < self.valid_until => Permit::Valid,
            Standing::Named | Standing::Unnamed => Permit::Expired,
            Standing::Superseded | Standing::Displaced => Permit::Revoked,
        }
    }

    pub fn valid_until(&self) -> Uptime {
        self.valid_until
    }

    /// A command that is superseded may save for as long as its last permit holds, since the later launch waits for that.
    /// Nobody waits for one that is displaced.
    pub fn standing(&mut self) -> Standing {
        for (asked_at, found) in self.findings.try_iter() {
            match (self.standing, found) {
                (Standing::Superseded | Standing::Displaced, _) | (_, Standing::Unnamed) => continue,
                (_, Standing::Named) => {
                    (self.valid_until, self.was_named) = (self.valid_until.max(asked_at + self.term), true)
                }
                (_, Standing::Displaced) => self.valid_until = Uptime::ZERO,
                (_, Standing::Superseded) => {}
            }
            self.standing = found;
        }
        self.standing
    }

    /// Whether the claim has ever named this machine.
    pub fn was_named(&self) -> bool {
        self.was_named
    }
}
