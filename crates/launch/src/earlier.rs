//! Keeping a launch from beginning while this machine's last one could go on beside it. An epoch would then have a
//! membership in each, so the later launch waits, or stops the earlier one if the user gives `--replace`.
//!
//! It waits while a master of the earlier launch answers. If all are silent, it goes ahead only if that launch cannot
//! go on by what [the machines remember](crate::rendezvous), shares this one's etcd, or has its ports closed.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use reshuffle_program::{logging, nodes::LONGEST_PAUSE};
use reshuffle_shell::{ledger::etcd::Etcd, security::Security};
use reshuffle_wire::access::Role;

use super::{
    Launch,
    keeper::Signals,
    masters::{Asker, Reply},
    rendezvous::protocol::LastLaunch,
};

/// A master that is merely being started again listens within this.
pub const GONE_AFTER: Duration = LONGEST_PAUSE.saturating_add(Duration::from_secs(2));
const ASK_TO_END_EVERY: Duration = Duration::from_secs(5);

/// What this machine has found out about its last launch.
#[derive(Default)]
pub struct Earlier {
    /// By what the machines of the new launch remember.
    may_go_on: bool,
    is_out_of_the_way: bool,
    masters_gone_since: Option<Instant>,
    /// The earlier launch's masters miss half of its machines, so it ends by itself unless others take their places.
    pub is_ending: bool,
}

impl Earlier {
    pub fn set_may_go_on(&mut self, may_go_on: bool) {
        if may_go_on != self.may_go_on {
            *self = Self { may_go_on, ..Self::default() };
        }
    }

    /// What to wait for, if anything.
    pub fn objection(&mut self, launch: &Launch, last: &LastLaunch) -> Result<Option<String>> {
        if self.is_out_of_the_way {
            return Ok(None);
        }
        let (args, masters) = (&launch.args, last.master_addresses().join(","));
        let replies = last.call_masters(&launch.security, Asker::default());
        let is_answered = replies.iter().any(|reply| reply.report().is_some());
        let most_missed = replies.iter().filter_map(Reply::report).map(|it| it.silent.len()).max();
        self.is_ending = most_missed.is_some_and(|count| count * 2 >= last.members.names().len());
        let operator = || args.operator_to_replace(last, &launch.folder.last_manifest());
        let awaited = format!("an earlier launch of this job to end, at {masters}");
        let gone_since = self.masters_gone_since.take();
        let is_silent = !replies.iter().all(|reply| matches!(reply, Reply::Gone));
        let shares_etcd = last.has_etcd && args.has_etcd() && last.etcd_job.as_deref() == args.etcd_job();
        let is_locked = replies.iter().any(|reply| matches!(reply, Reply::Locked));
        let other_version = replies.iter().find_map(Reply::other_version);
        let leads = || {
            args.etcd_of(last.job.id)
                .is_ok_and(|it| it.at_any_member(Etcd::leading_launch) == Ok(Some(last.id)))
        };

        let objection = match if is_answered { operator()? } else { None } {
            Some(operator) => {
                last.ask_to_end(&operator);
                Some(awaited)
            }
            _ if is_answered => Some(format!(
                "{awaited}; stop it there, or give --replace, which needs the operator's credentials on this \
                 machine; for a trial beside it, give another --job{}",
                if last.name().is_some() { "" } else { " and another --dir" }
            )),
            _ if shares_etcd && is_locked && !args.replace && leads() => {
                Some(format!("{awaited}, which has other credentials; stop it there, or give --replace"))
            }
            _ if !self.may_go_on || shares_etcd => None,
            _ if other_version.is_some() => {
                other_version.map(|it| format!("{awaited}; stop it yourself, since --replace cannot: {it}"))
            }
            _ if args.replace => {
                if let Some(operator) = operator()? {
                    Signals::kept_from_threads(|| end_once_in_reach(last.clone(), operator));
                }
                None
            }
            _ if is_silent => Some(format!(
                "{awaited}, which is silent and may go on behind a cut or after a pause; if it has stopped for \
                 good, give --replace"
            )),
            _ => {
                let since = self.masters_gone_since.insert(gone_since.unwrap_or_else(Instant::now));
                (since.elapsed() < GONE_AFTER).then_some(awaited)
            }
        };
        self.is_out_of_the_way = objection.is_none();
        Ok(objection)
    }

    /// Whether the last launch is known to be over. That it has no leader in etcd does not show that.
    pub fn is_over(&mut self, launch: &Launch, last: &LastLaunch, has_leader: bool) -> bool {
        // 0.1.0 noted neither its masters nor how it ended.
        let are_masters_gone = if last.masters.is_empty() {
            launch.folder.node_dir(Role::Master).exists()
        } else if !last.may_go_on || !self.may_go_on {
            return true;
        } else {
            last.call_masters(&launch.security, Asker::default())
                .iter()
                .all(|reply| matches!(reply, Reply::Gone))
        };
        let since = self.masters_gone_since.unwrap_or_else(Instant::now);
        self.masters_gone_since = (are_masters_gone && !has_leader).then_some(since);
        self.masters_gone_since.is_some_and(|since| since.elapsed() >= GONE_AFTER)
    }
}

/// Keeps asking the silent masters of the `last` launch to end it. A master of another version cannot obey, so the
/// user is told to stop it. This launch goes on, since that answer names no job and may be a stranger's.
fn end_once_in_reach(last: LastLaunch, operator: Security) {
    reshuffle_threads::spawn(move || {
        let mut was_refused = false;
        loop {
            thread::sleep(last.pause(ASK_TO_END_EVERY));
            let refusal = last.ask_to_end(&operator);
            if let Some(version) = refusal.filter(|_| !was_refused) {
                logging::warning(&format!(
                    "the earlier launch of this job may be running again, at {}, and may overwrite this one's \
                     checkpoints; stop it yourself, since --replace cannot: {version}",
                    last.master_addresses().join(",")
                ));
            }
            was_refused = refusal.is_some();
        }
    });
}
