//! A launch: an operator's word that the job is, from now on, on these machines and no others.
//!
//! `reshuffle run` gives the master and every worker of a launch the same id, which is higher than that of any
//! launch before. The master decides nothing until every worker that the launch names is connected and every
//! master that they list has answered, and takes the latest record that any of those has. One ballot then makes the
//! workers the members and the voters, however few of the old ones they are. The roster records that, so it is done
//! once, however often the master restarts.
//!
//! The machines that were left out may still be running. Their nodes are turned away, and what their disks
//! remember no longer counts, even if they went on to later releases.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshuffle_marks::mark;
use reshuffle_node::{Time, names::some_of};
use reshuffle_plan::Membership;
use reshuffle_wire::{
    claim::LaunchClaim,
    control::{EndWhen, JoiningId, LaunchId, Order, WorkerInfo},
    patch::Patch,
    status::LaunchReport,
};

use crate::{Master, director::Director, wording::clipped};

/// Each `reshuffle run` asks well within these two together.
const RUN_SILENT_AFTER: Duration = Duration::from_secs(10);
const LATER_FOR_EACH_MACHINE: Duration = Duration::from_millis(50);
const SURVEY_HOLDS_FOR_EACH_MACHINE: Duration = Duration::from_micros(100);
/// Both a request to check the job's files, and the word that they are unchanged.
const CHECK_HOLDS_FOR: Duration = Duration::from_secs(30);

/// What the master passes on from one machine's `reshuffle run` to the others.
#[derive(Default)]
pub struct LaunchNotes {
    /// The workers whose machines' commands have ended.
    ended: BTreeSet<String>,
    is_replaced: bool,
    check_wanted_until: Time,
    checked_until: Time,
    /// When the `run` of each member's machine last asked, or was first missed.
    asked_at: BTreeMap<String, Time>,
    survey: Survey,
    claim: Option<LaunchClaim>,
}

/// A survey takes a pass over all machines, and all of them ask for it.
#[derive(Default)]
struct Survey {
    /// The members, present or first, whose `run` no longer asks.
    silent: Vec<String>,
    /// As in [`LaunchReport::unheard`].
    unheard: Option<Vec<(String, Duration)>>,
    last_at_work: Option<Time>,
    holds_until: Time,
}

impl LaunchNotes {
    /// Whether the command on that worker's machine has ended for good. The launch must then end if trainers wait
    /// for it, which an eviction would hide.
    pub fn has_command_ended(&self, worker: &str) -> bool {
        self.ended.contains(worker)
    }

    pub fn note_replaced(&mut self, now: Time, when: EndWhen) {
        match when {
            EndWhen::IfAskedAgain => self.checked_until = now + CHECK_HOLDS_FOR,
            EndWhen::IfChecked if now >= self.checked_until => {
                self.check_wanted_until = now + CHECK_HOLDS_FOR
            }
            EndWhen::IfChecked | EndWhen::Now => self.is_replaced = true,
        }
    }

    /// Notes that the `run` of this worker's machine has asked.
    fn note_question(&mut self, now: Time, worker: String, has_ended: bool) {
        self.asked_at.entry(worker.clone()).and_modify(|at| *at = now);
        let was_silent = self.survey.silent.binary_search(&worker).is_ok();
        let has_changed = if has_ended { self.ended.insert(worker) } else { self.ended.remove(&worker) };
        if was_silent || has_changed {
            self.survey.holds_until = now;
        }
    }

    fn survey_if_due(&mut self, now: Time, director: &Director, first: &Membership) {
        if now < self.survey.holds_until {
            return;
        }
        let members = &director.roster().members;
        let names: BTreeSet<_> = members.names().iter().chain(first.names()).collect();
        let roster = director.roster();
        self.ended.retain(|it| names.contains(it) || roster.has_left(it) || director.link_of(it).is_some());
        let asked_at = |name: &String| (name.clone(), self.asked_at.get(name).copied().unwrap_or(now));
        self.asked_at = names.into_iter().map(asked_at).collect();
        let is_long_ago =
            |at: &Time| now >= *at + RUN_SILENT_AFTER + LATER_FOR_EACH_MACHINE * members.count();
        // A `run` that is silent cannot say that its command has ended, however well its worker is.
        let at_work_until = |(name, heard_at): (_, Time)| {
            self.asked_at.get(name).copied().filter(is_long_ago).unwrap_or(now).min(heard_at)
        };
        let running = director.connected_workers().filter(|(name, _)| !self.ended.contains(*name));
        self.survey = Survey {
            silent: self
                .asked_at
                .iter()
                .filter(|(_, at)| is_long_ago(at))
                .map(|(name, _)| name.clone())
                .collect(),
            unheard: director.has_workers().then(|| director.unheard_members(now)),
            last_at_work: running.map(at_work_until).max(),
            holds_until: now + SURVEY_HOLDS_FOR_EACH_MACHINE * members.count(),
        };
    }
}

impl Master {
    /// Whom the launch waits for, unless it has taken effect. No wait is long enough to go on without them.
    pub(crate) fn awaited_by_launch(&self, now: Time) -> Option<String> {
        let missing = self.config.members.names().iter().filter(|name| !self.director.hears(now, name));
        self.council.is_launch_pending().then(|| match some_of(missing) {
            names if !names.is_empty() => {
                let why = self.turned_away.advice(now, |name| !self.director.hears(now, name));
                format!(
                    "{names} to join the launch{}",
                    why.map_or_else(String::new, |why| format!(" ({why})"))
                )
            }
            _ if self.spec().is_none() => "the master to index the corpus".into(),
            _ => match (self.council.missing_master(), some_of(self.council.slow_savers(now).iter())) {
                (Some((address, false)), _) => {
                    format!("the master at {} to answer", clipped(address.clone()))
                }
                (None, slow) if !slow.is_empty() => {
                    format!("the disks of {slow}, which fail, hang or are full")
                }
                _ => self.awaited_change_files().unwrap_or_else(|| "a master to lead".into()),
            },
        })
    }

    /// The answer for the `reshuffle run` of a worker's machine. Its word counts only if it is of this launch.
    pub(crate) fn report_on_launch(
        &mut self,
        now: Time,
        theirs: LaunchId,
        worker: String,
        joining: Option<JoiningId>,
        has_ended: bool,
        is_head: bool,
    ) -> LaunchReport {
        let (director, roster) = (&self.director, self.director.roster());
        let (is_member, is_heard, link) =
            (roster.members.contains(&worker), director.hears(now, &worker), director.link_of(&worker));
        let awaited = self
            .awaited_by_launch(now)
            .or_else(|| (!self.council.is_leading()).then(|| "a master to lead".into()))
            .or_else(|| {
                let is_seated = is_member && is_heard && director.knows_roster(&worker);
                (!is_seated).then(|| "this machine's worker to be made a member".into())
            });
        let has_missed_the_epoch = director.trains_without(&worker);
        let are_others_in_it = has_missed_the_epoch
            && director.still_in_the_epoch().any(|name| !self.launch.has_command_ended(name));
        // Until the launch has taken effect, the roster is an earlier one's.
        let was_removed = is_heard
            && !self.council.is_launch_pending()
            && roster.has_left(&worker)
            && !roster.is_evicted(&worker)
            && joining.is_none_or(|id| roster.joining_of(&worker) == Some(id));
        let leads = self.council.is_leading() && self.config.launch == Some(roster.launch.id);
        let changed =
            self.spec().filter(|it| joining.is_some() && !is_heard && it.has_changed_corpus()).cloned();
        let trail = if joining.is_some() { self.trail().into() } else { Vec::new() };
        let should_leave = director.reason_to_leave(&worker).filter(|_| leads);
        let (job, notes) = (self.spec().map(|spec| spec.id()), &mut self.launch);
        if self.config.launch == Some(theirs) {
            notes.note_question(now, worker, has_ended && (is_member || link.is_some()));
            notes.survey_if_due(now, director, &self.config.members);
        }
        LaunchReport {
            job,
            launch: self.config.launch.unwrap_or_default(),
            awaited,
            has_missed_the_epoch,
            are_others_in_it,
            leads,
            outsiders: roster.former(),
            evicted: roster.evicted(),
            is_worker_silent: !is_heard,
            silent: notes.survey.silent.clone(),
            unheard: notes.survey.unheard.as_ref().filter(|_| is_head).cloned(),
            last_at_work: notes.survey.last_at_work.map(|at| now.saturating_sub(at)),
            ended: notes.ended.iter().cloned().collect(),
            was_removed,
            should_leave,
            changed,
            trail,
            claim: notes.claim.clone(),
            is_replaced: notes.is_replaced,
            is_check_wanted: (notes.checked_until..notes.check_wanted_until).contains(&now),
        }
    }

    /// The answer for a machine that has no place in the launch, and shows its record of an earlier one.
    pub(crate) fn answer_to_drops(&mut self, now: Time, theirs: LaunchId, record: &Patch) -> Order {
        if self.config.launch != Some(theirs) {
            return Order::Unconfirmed("the launch's master to answer".into());
        }
        if let Some(awaited) = self.awaited_by_launch(now) {
            return Order::Unconfirmed(awaited);
        }
        let Some(record) = record.apply(None).filter(|it| it.number.launch < theirs) else {
            return Order::Refused("this machine's folder has no sound record of an earlier launch".into());
        };
        match self.council.take_drops_of(&record) {
            Ok(true) => Order::Alive,
            Ok(false) => Order::Unconfirmed("a ballot, of which `reshuffle status` says more".into()),
            Err(line) => Order::Refused(line),
        }
    }

    /// Takes the job's claim in etcd, to pass it on to machines that need not reach etcd themselves.
    pub fn relay_claim(&mut self, claim: Option<LaunchClaim>) {
        self.launch.claim = claim;
    }

    /// The answer for a worker of another launch. One that was started by hand has none, and may join any.
    pub(crate) fn objection_to_launch(&mut self, now: Time, name: &str, info: &WorkerInfo) -> Option<Order> {
        let (own, recorded) = (self.config.launch, self.director.roster().launch.id);
        if info.launch.is_some_and(|theirs| theirs < recorded.max(own.unwrap_or_default())) {
            let line =
                format!("a later launch has taken the job over, without this process of worker {name}");
            return Some(Order::Refused(line));
        }
        // This master is the one left over. A worker may lie, so the master does not exit on its word.
        if info.launch.unwrap_or_default().max(info.holder.promised.launch) <= own? {
            return None;
        }
        mark!("a master turns away a worker of a later launch");
        // It is not silent, and to evict it would let this launch go on beside the later one.
        self.director.forgive_silence(now, name);
        Some(Order::WrongJob(format!(
            "it is of an earlier launch than worker {name}; stop its `reshuffle run`"
        )))
    }
}
