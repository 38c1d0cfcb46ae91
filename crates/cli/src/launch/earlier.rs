//! Keeping a launch from beginning while this machine's last one could go on beside it. An epoch would then have a
//! membership in each. Trials share their job's id, so the earlier launch is stopped only on the user's word.
//!
//! A launch that evicts cannot tell a machine that is cut off from a dead one. So it is the later launch that waits,
//! unless it can rule the earlier one out. See `journal/bug-an-earlier-launch-went-on.md`.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use reshuffle_shell::security::Security;
use reshuffle_wire::access::Role;

use super::{Launch, nodes::LONGEST_PAUSE, rendezvous::protocol::LastLaunch};

/// A master that is merely being started again listens within this.
const GONE_AFTER: Duration = LONGEST_PAUSE.saturating_add(Duration::from_secs(2));
const ASK_TO_END_EVERY: Duration = Duration::from_secs(5);

/// What this machine has found out about its last launch.
#[derive(Default)]
pub struct Earlier {
    /// By what all the machines remember, it may go on without them.
    is_in_doubt: bool,
    is_out_of_the_way: bool,
    masters_gone_since: Option<Instant>,
}

impl Earlier {
    pub fn set_doubt(&mut self, is_in_doubt: bool) {
        if is_in_doubt != self.is_in_doubt {
            *self = Self { is_in_doubt, ..Self::default() };
        }
    }

    /// What to wait for, if anything.
    pub fn objection(&mut self, launch: &Launch, last: &LastLaunch) -> Result<Option<String>> {
        if self.is_out_of_the_way {
            return Ok(None);
        }
        let (args, masters) = (&launch.args, last.master_addresses().join(","));
        let reports = last.ask_masters(&launch.security, false);
        let may_replace = args.replace && args.security.has(Role::Operator)?;
        let operator = may_replace.then(|| args.security.load(&[Role::Operator])).transpose()?;
        let awaited = format!("an earlier launch of this job to end, at {masters}");
        let gone_since = self.masters_gone_since.take();

        let objection = match operator {
            Some(operator) if !reports.is_empty() => {
                last.ask_to_end(&operator);
                Some(awaited)
            }
            _ if !reports.is_empty() => {
                let needs_this_machine = !last.evicts && reports.iter().all(|report| report.misses_worker);
                (!needs_this_machine).then(|| {
                    format!(
                        "{awaited}; stop it there, or give --replace, which needs the operator's credentials on \
                         this machine; for a trial beside it, give another --dir, and with etcd another --etcd-job"
                    )
                })
            }
            _ if !self.is_in_doubt || last.has_etcd && args.has_etcd() => None,
            operator if args.replace => {
                if let Some(operator) = operator {
                    end_once_in_reach(last.clone(), operator);
                }
                None
            }
            _ if last.are_masters_gone(&launch.security) => {
                let since = self.masters_gone_since.insert(gone_since.unwrap_or_else(Instant::now));
                (since.elapsed() < GONE_AFTER).then_some(awaited)
            }
            _ => Some(format!(
                "{awaited}, which is silent and may go on behind a cut; if it has stopped for good, give --replace"
            )),
        };
        self.is_out_of_the_way = objection.is_none();
        Ok(objection)
    }
}

/// A launch of this job that leads in etcd, and that none of the machines knows of. Our master would take the lead from
/// it, and so end it.
#[derive(Default)]
pub struct Stranger {
    first_seen_at: Option<Instant>,
    /// Until then it may merely be between two leaders.
    may_be_back_until: Option<Instant>,
}

impl Stranger {
    /// While etcd is away every job loses its leader.
    pub fn note_outage(&mut self) {
        self.may_be_back_until = Some(Instant::now() + GONE_AFTER);
    }

    /// What to wait for, if anything, given whether the leader and the record are such a launch's.
    pub fn objection(&mut self, leads: bool, has_the_record: bool) -> Option<String> {
        let now = Instant::now();
        // By then a dead master's lease would have run out.
        if leads && now > *self.first_seen_at.get_or_insert(now) + GONE_AFTER {
            self.may_be_back_until = Some(now + GONE_AFTER);
        }
        (leads || has_the_record && Some(now) < self.may_be_back_until).then(|| {
            "an earlier launch of this job to end, which leads in etcd; stop it, or give --replace; for a trial \
             beside it, give another --etcd-job"
                .into()
        })
    }
}

fn end_once_in_reach(last: LastLaunch, operator: Security) {
    thread::spawn(move || {
        loop {
            thread::sleep(last.pause(ASK_TO_END_EVERY));
            last.ask_to_end(&operator);
        }
    });
}
