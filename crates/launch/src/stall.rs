//! Noticing that the launch can never go on, so that no `run` waits for ever. This needs no head: every master's
//! machine judges by the job's status, and every machine by whether a master answers and hears its worker.

use std::{collections::BTreeMap, time::Duration};

use reshuffle_node::Time;
use reshuffle_program::indexing::STILL_STAGING;
use reshuffle_wire::{
    access::Role,
    status::{NodeStatus, OUT_OF_REACH, Presence, Status, WorkerStatus},
};

use super::{
    Launch,
    operator::{Look, Situation},
    rendezvous::protocol::{Settings, Start},
    replace::REPLACED,
};

/// A trainer that has only just asked may be about to give up by itself.
const DEADLOCK_AFTER: Duration = Duration::from_secs(5);
/// The worker that was removed may be that of the machine before, and dead.
const REMOVED_AFTER: Duration = Duration::from_secs(10);
/// How much longer than `--evict-after` an eviction may take.
const EVICTION_SLACK: Duration = Duration::from_secs(15);
const REMEDY: &str = "launch again on the machines that you have";

/// The share that has been sent, how much each worker's disk has done, and what each sender has had from a store. Reading
/// a slice back may take hours, and so may downloading mirrors.
type Delivered = (f64, Vec<u64>);

pub struct Stalls {
    launch_timeout: Duration,
    /// How long trainers may wait for a member that is away.
    member_timeout: Duration,
    /// How long they may wait for one whose command has ended. A master that has restarted since may evict that.
    deadlock_timeout: Duration,
    /// The roles, besides masters and workers, that the launch's own machines fill.
    own_roles: Vec<Role>,
    /// The workers of the masters' machines.
    beside_masters: Vec<String>,
    /// Each reason to end the launch that has held at every look since that time.
    since: BTreeMap<String, Time>,
    /// All that delivery changes, and since when it has stood so while every trainer waited for it.
    standstill: Option<(Delivered, Time)>,
}

impl Launch {
    /// How long a machine may be silent before it counts as lost: `--evict-after`, or `--launch-timeout` if that is `never`.
    pub(crate) fn longest_silence(&self) -> Duration {
        self.args.job.evict_after.0.unwrap_or(self.args.launch_timeout)
    }

    /// How long a launch with these flags waits for a machine that it has lost.
    pub(crate) fn member_timeout(&self, evicts: bool) -> Duration {
        match evicts {
            true => self.args.launch_timeout.max(self.longest_silence() + EVICTION_SLACK),
            false => self.args.launch_timeout.min(self.longest_silence()),
        }
    }
}

impl Stalls {
    pub fn new(launch: &Launch, start: &Start) -> Self {
        let (launch_timeout, evict_after) = (launch.args.launch_timeout, launch.longest_silence());
        let member_timeout = launch.member_timeout(launch.evicts());
        let Settings { senders, relays, .. } = launch.settings();
        let counts = [(Role::Sender, senders), (Role::Relay, relays)];
        Self {
            launch_timeout,
            member_timeout,
            deadlock_timeout: DEADLOCK_AFTER.min(evict_after / 4),
            own_roles: counts.into_iter().filter_map(|(role, count)| (count > 0).then_some(role)).collect(),
            beside_masters: start.beside_masters.clone(),
            since: BTreeMap::new(),
            standstill: None,
        }
    }

    /// Why the launch must end, if it must.
    pub fn verdict(&mut self, now: Time, look: &Look, situation: &Situation) -> Option<String> {
        let reasons = self.reasons(look, situation);
        let since = |line: &String| self.since.get(line).copied().unwrap_or(now);
        self.since = reasons.iter().map(|(line, _)| (line.clone(), since(line))).collect();
        let due = reasons.into_iter().find(|(line, limit)| now >= self.since[line] + *limit);
        due.map(|(line, _)| line).or_else(|| self.verdict_on_delivery(now, look.status.as_ref()))
    }

    /// All may be well by the master, and yet a worker be cut off from whoever should serve it.
    fn verdict_on_delivery(&mut self, now: Time, status: Option<&Status>) -> Option<String> {
        let before = self.standstill.take();
        let (status, next) = status.and_then(|status| Some((status, status.next.as_ref()?)))?;
        let members = || status.workers.iter().filter(|worker| worker.member);
        let is_sound =
            |problem: &Option<String>| problem.as_ref().is_none_or(|it| it.starts_with(OUT_OF_REACH));
        let waits =
            |it: &WorkerStatus| it.presence == Presence::Live && it.asking.is_some() && is_sound(&it.problem);
        let serves = |role: Role| {
            status.nodes.iter().any(|it| it.role == role.name() && it.presence == Presence::Live)
        };
        // Any other wait has a reason of its own, or is one for the user.
        let could_go_on = status.leads
            && next.blocked.is_none()
            && members().all(waits)
            && serves(Role::Sender)
            && (serves(Role::Relay) || !status.link.uses_relays())
            && status.nodes.iter().all(|node| is_sound(&node.problem));
        if !could_go_on {
            return None;
        }
        let downloads = status.nodes.iter().map(|node| node.store.bytes);
        let delivered = (next.sent, members().map(|it| it.disk_tasks).chain(downloads).collect());
        let since = before.filter(|(earlier, _)| *earlier == delivered).map_or(now, |(_, since)| since);
        self.standstill = Some((delivered, since));
        (now >= since + self.launch_timeout).then(|| {
            format!(
                "all trainers wait, and nothing has arrived for --launch-timeout; the job waits for {}",
                next.waiting_for
            )
        })
    }

    /// Each with the time for which it must hold.
    fn reasons(&self, Look { reports, status, .. }: &Look, situation: &Situation) -> Vec<(String, Duration)> {
        if reports.iter().any(|report| report.is_replaced) {
            return vec![(REPLACED.into(), Duration::ZERO)];
        }
        // Any other wait for the command's start has a line of its own.
        if !situation.has_begun {
            let was_removed = reports.iter().any(|report| report.was_removed);
            let line = "an operator has removed this machine from the job, or it has left as broken; `reshuffle members` \
                        can add its worker again";
            return was_removed.then(|| (line.into(), REMOVED_AFTER)).into_iter().collect();
        }
        if reports.is_empty() {
            return vec![(
                "no master of the launch has answered for --launch-timeout".into(),
                self.launch_timeout,
            )];
        }
        let mut ended: Vec<_> = situation.roll.ended.iter().collect();
        if situation.is_head_silent {
            ended.extend(reports.iter().flat_map(|report| &report.ended));
        }
        let silent = match situation.is_head_silent {
            true => reports.iter().map(|report| &report.silent[..]).min_by_key(|it| it.len()).unwrap_or(&[]),
            false => &situation.roll.silent,
        };
        let mut reasons =
            status.as_ref().map(|status| self.why_trainers_wait(status, &ended, silent)).unwrap_or_default();
        // Ranks that wait for it in a collective ask us for nothing.
        let is_lost = |it: &&WorkerStatus| {
            it.member
                && it.presence != Presence::Live
                && silent.contains(&it.name)
                && !ended.contains(&&it.name)
        };
        for WorkerStatus { name, .. } in status.iter().flat_map(|it| &it.workers).filter(is_lost) {
            reasons.push((format!("the machine of {name} is lost; {REMEDY}"), self.member_timeout));
        }
        if situation.is_command_running && reports.iter().all(|report| report.is_worker_silent) {
            let line = "no master has heard this machine's worker for --launch-timeout; see its log";
            // Not before the others can have gone on without it.
            reasons.push((line.into(), self.launch_timeout.max(self.member_timeout)));
        }
        // Only a master's machine sees what trainers wait for.
        if situation.is_head_silent && self.beside_masters.iter().all(|name| silent.contains(name)) {
            let line = format!("`run` is silent on every master's machine; {REMEDY}");
            reasons.push((line, self.launch_timeout));
        }
        reasons
    }

    fn why_trainers_wait(
        &self,
        status: &Status,
        ended: &[&String],
        silent: &[String],
    ) -> Vec<(String, Duration)> {
        let members = || status.workers.iter().filter(|worker| worker.member);
        let at_work = || members().filter(|it| it.presence == Presence::Live && !ended.contains(&&it.name));
        let epoch = at_work().find_map(|worker| worker.asking);
        if epoch.is_none() && !at_work().any(|worker| worker.has_waiting_trainer) {
            return Vec::new();
        }
        let mut reasons = Vec::new();
        for WorkerStatus { name, asking, presence, .. } in members() {
            if let Some(epoch) = epoch.filter(|_| ended.contains(&name) && *asking != epoch) {
                let line = format!(
                    "trainers wait for epoch {epoch}, but the command on the machine of {name} has ended"
                );
                reasons.push((line, self.deadlock_timeout));
            } else if *presence != Presence::Live {
                let line = format!("trainers wait, and the machine of {name} is lost; {REMEDY}");
                reasons.push((line, self.member_timeout));
            } else if silent.contains(name) && epoch.is_some() && *asking != epoch {
                let line = format!("trainers wait, and `run` on the machine of {name} is silent; {REMEDY}");
                reasons.push((line, self.launch_timeout));
            }
        }
        if !status.leads {
            let line = format!("trainers wait, and no master has the workers' votes; {REMEDY}");
            reasons.push((line, self.launch_timeout.max(self.member_timeout)));
        }
        // Under `peers` a job can do without a sender, and trainers may be waiting for another's long validation.
        let do_all_wait = at_work().all(|worker| worker.has_waiting_trainer);
        let answers =
            |it: &NodeStatus| it.presence == Presence::Live || it.problem.as_deref() == Some(STILL_STAGING);
        for role in self.own_roles.iter().filter(|_| do_all_wait) {
            if !status.nodes.iter().any(|node| node.role == role.name() && answers(node)) {
                reasons
                    .push((format!("trainers wait, and no {role} answers; {REMEDY}"), self.launch_timeout));
            }
        }
        reasons
    }
}
