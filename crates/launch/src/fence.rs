//! With etcd, keeping the commands of two launches from running at once, since both would write checkpoints.
//!
//! A launch that is cut off looks like one whose machines have lost power. So a command runs only under a *permit*,
//! which its machine renews by finding that no later launch has taken the job over. A later launch's commands start
//! once all such permits have run out. See journal/bugs/launches/a-cut-off-launch-overwrote-checkpoints.md.

use std::{
    sync::mpsc::{self, Receiver, SyncSender},
    thread,
    time::Duration,
};

use anyhow::Result;
use reshuffle_shell::{ledger::etcd::Etcd, security::Security};
use reshuffle_wire::control::LaunchId;

use super::{
    Launch,
    masters::{Reply, pause_among},
    pause::{Uptime, uptime},
    rendezvous::protocol::{LastLaunch, Start},
};

const RENEW_EVERY: Duration = Duration::from_secs(2);
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// Covers two renewals in which a master and a member of etcd are silent.
const SLACK: Duration = Duration::from_secs(10);
/// For how long a master may take itself for the leader after it has lost the lead, and a second to spare.
const LEAD_ENDS_WITHIN: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, PartialEq)]
pub enum Permit {
    Valid,
    /// A later launch may have begun. The command must stand still until that is known.
    Expired,
    /// A later launch has begun. The command must not even save.
    Revoked,
}

pub struct Fence {
    findings: Receiver<(Uptime, Permit)>,
    term: Duration,
    valid_until: Uptime,
    is_revoked: bool,
}

fn term_among(machines: u32) -> Duration {
    pause_among(machines, RENEW_EVERY) + SLACK
}

/// How long after a launch has taken effect the commands of an earlier one, of so many machines, may still run.
pub fn handover_time(machines: u32) -> Duration {
    term_among(machines) + LEAD_ENDS_WITHIN
}

impl Fence {
    /// Absent without etcd.
    pub fn start(launch: &Launch, start: &Start) -> Result<Option<Self>> {
        if !launch.args.has_etcd() {
            return Ok(None);
        }
        let (etcd, security) = (launch.args.etcd_of(start.job.id)?, launch.security.clone());
        let (record, (send, findings)) = (launch.record_of(start), mpsc::channel());
        let (id, from_etcd, (ask_etcd, questions)) = (start.launch, send.clone(), mpsc::sync_channel(1));
        reshuffle_threads::spawn(move || {
            questions.iter().try_for_each(|()| from_etcd.send((uptime(), by_etcd(&etcd, id))))
        });
        // The masters come first, and never wait for etcd, which a machine that has only a worker need not reach.
        reshuffle_threads::spawn(move || {
            while send.send((uptime(), by_the_masters(&record, &security, &ask_etcd))).is_ok() {
                thread::sleep(record.pause(RENEW_EVERY));
            }
        });
        let term = term_among(start.members.count());
        Ok(Some(Self { findings, term, valid_until: uptime(), is_revoked: false }))
    }

    pub fn permit(&mut self) -> Permit {
        for (asked_at, found) in self.findings.try_iter() {
            self.is_revoked |= found == Permit::Revoked;
            if found == Permit::Valid && !self.is_revoked {
                self.valid_until = self.valid_until.max(asked_at + self.term);
            }
        }
        match () {
            () if uptime() < self.valid_until => Permit::Valid,
            () if self.is_revoked => Permit::Revoked,
            () => Permit::Expired,
        }
    }

    pub fn valid_until(&self) -> Uptime {
        self.valid_until
    }

    /// Whether a later launch has begun. A command may save for as long as its last permit holds.
    pub fn has_a_successor(&mut self) -> bool {
        self.permit();
        self.is_revoked
    }
}

fn by_the_masters(launch: &LastLaunch, security: &Security, ask_etcd: &SyncSender<()>) -> Permit {
    let replies = launch.probe_masters(security, ANSWER_WITHIN);
    if replies.iter().filter_map(Reply::report).any(|report| report.leads) {
        return Permit::Valid;
    }
    _ = ask_etcd.try_send(());
    Permit::Expired
}

fn by_etcd(etcd: &Etcd, launch: LaunchId) -> Permit {
    match etcd.at_any_member(Etcd::latest_launch) {
        Ok(latest) if latest > Some(launch) => Permit::Revoked,
        Ok(_) => Permit::Valid,
        // A refusal does not show that etcd is down: a firewall sends the same packets.
        Err(_) => Permit::Expired,
    }
}
