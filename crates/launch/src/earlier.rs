//! Keeping a launch from beginning while this machine's last one could go on beside it. An epoch would then have a
//! membership in each. Trials share their job's id, so the earlier launch is stopped only on the user's word.
//!
//! A launch that evicts cannot tell a machine that is cut off from a dead one. So it is the later launch that waits,
//! unless it can rule the earlier one out. See `journal/bug-an-earlier-launch-went-on.md`.

use std::{
    collections::BTreeSet,
    net::SocketAddr,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use reshuffle_plan::JobId;
use reshuffle_shell::{ledger::etcd::Etcd, security::Security};
use reshuffle_wire::{access::Role, control::LaunchId};

use super::{
    Launch,
    keeper::Signals,
    masters::{self, Reply},
    nodes::LONGEST_PAUSE,
    rendezvous::protocol::{LastLaunch, Outlook},
};

/// A master that is merely being started again listens within this.
const GONE_AFTER: Duration = LONGEST_PAUSE.saturating_add(Duration::from_secs(2));
const ASK_TO_END_EVERY: Duration = Duration::from_secs(5);

/// What this machine has found out about its last launch.
#[derive(Default)]
pub struct Earlier {
    outlook: Outlook,
    is_out_of_the_way: bool,
    /// The masters that have taken a call, and have not been found gone since.
    living: BTreeSet<SocketAddr>,
    masters_gone_since: Option<Instant>,
}

impl Earlier {
    pub fn set_outlook(&mut self, outlook: Outlook) {
        if outlook != self.outlook {
            *self = Self { outlook, ..Self::default() };
        }
    }

    /// What to wait for, if anything.
    pub fn objection(&mut self, launch: &Launch, last: &LastLaunch) -> Result<Option<String>> {
        if self.is_out_of_the_way {
            return Ok(None);
        }
        let (args, masters) = (&launch.args, last.master_addresses().join(","));
        let replies = self.call_masters(last, &launch.security);
        let reports: Vec<_> = replies.iter().filter_map(Reply::report).collect();
        let may_replace = args.replace && args.security.has(Role::Operator)?;
        let operator = may_replace.then(|| args.security.load(&[Role::Operator])).transpose()?;
        let awaited = format!("an earlier launch of this job to end, at {masters}");
        let gone_since = self.masters_gone_since.take();
        let is_gone = |reply: &Reply| matches!(reply, Reply::Gone);
        let may_go_on = match self.outlook {
            Outlook::Settled | Outlook::Headless => false,
            // Where a master has a machine, so may the head.
            Outlook::NeedsNewcomers => !self.living.is_empty() || replies.iter().any(is_gone),
            Outlook::MayGoOn => true,
        };
        let is_silent =
            !self.living.is_empty() || self.outlook == Outlook::MayGoOn && !replies.iter().all(is_gone);

        let shares_etcd = last.has_etcd && args.has_etcd() && last.etcd_job == args.etcd_job;
        let is_locked = replies.iter().any(|reply| matches!(reply, Reply::Locked));
        let leads = || {
            args.etcd_of(last.job.id)
                .is_ok_and(|it| it.at_any_member(Etcd::leading_launch) == Ok(Some(last.id)))
        };

        let objection = match operator {
            Some(operator) if !reports.is_empty() => {
                last.ask_to_end(&operator);
                Some(awaited)
            }
            _ if !reports.is_empty() => {
                let cannot_go_on = !last.evicts || self.outlook == Outlook::Headless;
                let needs_this_machine = cannot_go_on && reports.iter().all(|report| report.misses_worker);
                (!needs_this_machine).then(|| {
                    format!(
                        "{awaited}; stop it there, or give --replace, which needs the operator's credentials on \
                         this machine; for a trial beside it, give another --dir, and with etcd another --etcd-job"
                    )
                })
            }
            _ if shares_etcd && is_locked && !args.replace && leads() => {
                Some(format!("{awaited}, which has other credentials; stop it there, or give --replace"))
            }
            _ if !may_go_on || shares_etcd => None,
            operator if args.replace => {
                if let Some(operator) = operator {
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
        } else if !last.may_go_on || matches!(self.outlook, Outlook::Settled | Outlook::Headless) {
            return true;
        } else {
            self.call_masters(last, &launch.security).iter().all(|reply| matches!(reply, Reply::Gone))
        };
        let since = self.masters_gone_since.unwrap_or_else(Instant::now);
        self.masters_gone_since = (are_masters_gone && !has_leader).then_some(since);
        self.masters_gone_since.is_some_and(|since| since.elapsed() >= GONE_AFTER)
    }

    fn call_masters(&mut self, last: &LastLaunch, security: &Security) -> Vec<Reply> {
        let replies = last.call_masters(security, false);
        for (master, reply) in last.masters.iter().zip(&replies) {
            match reply {
                Reply::Report(_) | Reply::Mute => _ = self.living.insert(*master),
                Reply::Gone => _ = self.living.remove(master),
                Reply::Locked | Reply::Unknown => {}
            }
        }
        replies
    }
}

/// A launch of this job that is in etcd, and that none of the machines answers for. Our master would take the lead from
/// it, and so end it.
#[derive(Default)]
pub struct Stranger {
    /// Since when it has given no sign of life. For a while it may merely be between two leaders.
    quiet_since: Option<Instant>,
}

impl Stranger {
    /// What to wait for, if anything. Fails if etcd does not answer. `record` is the launch that has written it.
    pub fn objection(
        &mut self,
        launch: &Launch,
        etcd: &Etcd,
        record: Option<(JobId, LaunchId)>,
        is_strange: impl Fn(LaunchId) -> bool,
    ) -> Result<Option<String>, String> {
        let since = self.quiet_since.take().unwrap_or_else(Instant::now);
        let leads = etcd.at_any_member(Etcd::leading_launch)?.is_some_and(&is_strange);
        if !leads {
            let Some((job, id)) = record.filter(|(_, id)| is_strange(*id)) else { return Ok(None) };
            let masters = etcd.at_any_member(|etcd| etcd.masters_of(id))?;
            if !masters::call(&masters, (job, id), "", false, &launch.security).iter().any(Reply::shows_life)
            {
                self.quiet_since = Some(since);
            }
        }
        Ok(self.quiet_since.is_none_or(|since| since.elapsed() < GONE_AFTER).then(|| {
            "an earlier launch of this job to end, which is in etcd; stop it, or give --replace; for a trial beside \
             it, give another --etcd-job"
                .into()
        }))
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
