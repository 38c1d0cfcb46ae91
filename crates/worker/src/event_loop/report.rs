//! What the worker says of itself: to the master, and to trainers that wait.

use std::time::Duration;

use reshuffle_node::{Outbox, Time};
use reshuffle_plan::{Membership, Portion, ReadingOrder};
use reshuffle_wire::{
    ballot::FromHolder,
    control::{Breakdown, BreakdownCause, GoalProgress, ToMaster, WorkerReport},
    erasure,
    local::Progress,
};

use super::Worker;
use crate::{cache::SampleCache, epoch::EpochState, trainers::TrainerSessions};

/// A disk's problem needs an operator once it has let no sample in for so long, while trainers wait.
const BLOCKED_BY_THE_DISK_AFTER: Duration = Duration::from_secs(10);

impl Worker {
    /// Reports to the master: at once if it acts on what has changed, and otherwise with the next heartbeat.
    pub(super) fn report(&mut self, now: Time, out: &mut Outbox) {
        let decisive = |report: &WorkerReport| {
            let progress =
                report.progress.map(|it| (it.goal, it.segment_limit, it.ready, it.missed_much, it.set_back));
            let ask = (report.asking, report.resuming, report.asks_early);
            let known = (report.release_serial, report.roster_version, report.has_handed_out);
            (
                known,
                ask,
                (progress, report.run_on),
                report.address.is_some(),
                report.erasure.as_ref().map(|it| it.serial),
            )
        };
        if let Some(checkpoint) = self.asking().and_then(|asked| asked.checkpoint)
            && self.checkpoint_sent.replace(checkpoint.id()) != Some(checkpoint.id())
        {
            self.master.send(&ToMaster::Checkpoint(checkpoint), out);
        }
        self.time_the_wait_for_the_disk(now);
        let report = self.status(now);
        if report.asking.is_some() {
            self.trainers.record_check.note_reported_ask();
            if self.last_report.asking.is_none()
                && self.trainers.early_start().is_some()
                && !report.asks_early
            {
                tracing::warn!(
                    "an early start needs more spare disk for the index; give this worker --own-spare"
                );
            }
        }
        let has_news = || self.master.heartbeat_is_due(now) && !report.repeats(&self.last_report);
        if decisive(&report) != decisive(&self.last_report) || self.master.repeat_is_due(now) || has_news() {
            self.master.report(now, &ToMaster::Worker(report.clone()), out);
            self.last_report = report;
        }
        // After the report, so that the master knows of any request that was taken back before the vote.
        if let Some(vote) = self.record.take_vote(self.spec.is_some()) {
            match vote {
                FromHolder::Saved(ballot) => self.trainers.record_check.note_vote(ballot),
                // A master begins a ballot anew to learn who is broken. Saving the promise has tried the disk.
                FromHolder::Promised { .. } => self.receiver.upstream.try_the_links(),
                FromHolder::Record(_) | FromHolder::Present => {}
            }
            self.master.send(&ToMaster::Vote(vote), out);
        }
        if let Some(state) = self.state.as_ref().filter(|it| it.is_directed() && self.master.is_welcomed())
            && let Some(number) = self.trainers.record_check_to_send(state)
        {
            self.master.send(&ToMaster::CheckRecord { number }, out);
        }
    }

    fn asking(&self) -> Option<Portion> {
        let state =
            self.state.as_ref().filter(|state| state.is_directed() && self.storage.cache().is_some())?;
        self.trainers.asking(state).or_else(|| self.trainers.asking_again(state))
    }

    /// A release needs a report that both asks and is ready. So any other may be ready before the slice is read back.
    pub(super) fn may_put_off_checks(&self) -> bool {
        self.asking().is_none() && self.state.as_ref().is_some_and(|state| !state.job.is_filling)
    }

    /// The members that all waiting trainers name, if they agree and the job has others.
    fn named_members(&self, now: Time) -> Option<&Membership> {
        let mut named = self.trainers.named_members().chain(self.validation.named_members(now));
        let (first, roster) = (named.next()??, &self.state.as_ref()?.job.roster);
        (*first != roster.members && named.all(|other| other == Some(first))).then_some(first)
    }

    /// Why `--disk` or the memory will not do, and the remedy.
    fn shortfall(&self) -> Option<String> {
        let state = self.state.as_ref()?;
        // The slice that trainers read may be too large although the coming one is not, as after an early start.
        state.shortfall().cloned().or_else(|| {
            let plan = self.storage.cache()?.plan();
            let validation_bytes = if self.validation.has_waiters() { plan.validation_bytes() } else { 0 };
            state.disk_shortfall(plan.pinned_bytes().saturating_add(validation_bytes))
        })
    }

    /// What is wrong with the disk, and the remedy.
    fn disk_problem(&self, now: Time) -> Option<String> {
        let problem = self.storage.problem(now).or_else(|| self.trainers.problem());
        problem.or_else(|| self.pool.problem()).or_else(|| self.record.problem(now))
    }

    fn time_the_wait_for_the_disk(&mut self, now: Time) {
        let cache = self.storage.cache();
        let is_awaited = || match cache {
            Some(cache) => {
                self.stalls_reads()
                    || self.asking().is_some() && !cache.is_ready()
                    || self.trainers.wait_for_the_lease_file()
                    || self.trainers.has_waiters() && self.record.problem(now).is_some()
            }
            None => self.trainers.has_waiters(),
        };
        let is_held_up = self.disk_problem(now).is_some() && is_awaited();
        let held = cache.map_or(0, |cache| cache.plan().slice_progress().0);
        let unchanged = self.held_up_by_the_disk.filter(|&(before, _)| held <= before);
        self.held_up_by_the_disk = is_held_up.then(|| unchanged.unwrap_or((held, now)));
    }

    fn stalls_reads(&self) -> bool {
        self.trainers.is_read_waiting() || self.validation.has_waiters()
    }

    fn breakdown(&self, now: Time) -> Option<Breakdown> {
        let unreachable =
            || self.receiver.upstream.is_out_of_reach(now).then_some(BreakdownCause::Unreachable);
        let cause = self.disk_problem(now).map(|_| BreakdownCause::Disk).or_else(unreachable)?;
        Some(Breakdown { cause, stalls_reads: self.stalls_reads() })
    }

    fn status(&self, now: Time) -> WorkerReport {
        let (state, cache) = (self.state.as_ref(), self.storage.cache());
        let shortfall = self.shortfall();
        let (asking, resuming) = self.asking().as_ref().map(Portion::id).unzip();
        WorkerReport {
            release_serial: state.map_or(0, |state| state.job.serial()),
            roster_version: state.map_or(0, |state| state.job.roster.version),
            asking,
            resuming: resuming.flatten(),
            asks_early: self.trainers.early_start().is_some()
                && cache.is_none_or(|cache| !cache.reservation.may_need_a_repack),
            asked_ago: self.trainers.asked_ago(now),
            named_members: self.named_members(now).map(Membership::digest),
            read_wait: self.trainers.read_wait(now),
            reading: state.and_then(|state| self.trainers.pace.reading(now, state.leased()?.1)),
            has_waiting_trainer: self.trainers.has_waiters(),
            progress: state.zip(cache).and_then(|(state, cache)| self.progress(state, cache)),
            run_on: self.run_on_progress(),
            store_identity: cache.map_or(0, |cache| cache.store().header().identity),
            disk_used_bytes: cache.map_or(0, |cache| cache.store().used_bytes()),
            disk_capacity_bytes: cache.and_then(|cache| cache.reservation.disk_capacity_bytes),
            is_capacity_to_come: cache.is_none(),
            data_file: cache.and_then(|cache| cache.reservation.data_file),
            disk_tasks: self.pool.cache_tasks,
            is_disk_behind: cache.is_some_and(|cache| cache.pipeline.is_full()),
            awaited_owner: asking.and_then(|_| self.receiver.peers.last_awaited_owner().cloned()),
            damaged_samples: cache.map_or(0, |cache| cache.policy.damaged_samples),
            problem: shortfall
                .clone()
                .or_else(|| self.disk_problem(now))
                .or_else(|| self.receiver.upstream.problem(now)),
            breakdown: self.breakdown(now),
            is_blocked: shortfall.is_some()
                || self
                    .held_up_by_the_disk
                    .is_some_and(|(_, since)| now >= since + BLOCKED_BY_THE_DISK_AFTER),
            unicast_cause: self.receiver.upstream.unicast_cause(),
            has_handed_out: self.trainers.has_handed_out,
            is_starved: cache.is_some_and(|cache| cache.is_starved(now)),
            address: self.server.address(),
            peer_bytes: self.receiver.peers.received_bytes,
            last_peer_bytes: self.receiver.peers.last_received_bytes,
            erasure: state.zip(self.eraser.as_ref()).and_then(|(state, eraser)| {
                let serial = state.job.serial() + 1;
                erasure::is_due_by(&state.spec, serial).then(|| eraser(&state.spec, serial))
            }),
        }
    }

    /// Absent until the master has our needs for its goal.
    fn progress(&self, state: &EpochState, cache: &SampleCache) -> Option<GoalProgress> {
        if state.is_ahead() {
            return self.progress_while_ahead(state, cache).filter(|_| self.master.is_welcomed());
        }
        let goal = self.needs.sent_for().filter(|_| self.master.is_welcomed())?;
        let (held_samples, slice_samples) = cache.plan().slice_progress();
        let is_checked = || if self.may_put_off_checks() { cache.is_whole() } else { cache.is_ready() };
        let is_ready = state.is_in_effect() && state.shortfall().is_none() && is_checked();
        // Adding these up takes a pass over the slice, so it is done once.
        let last = self.last_report.progress.filter(|last| last.goal == goal);
        let moved_bytes = || last.and_then(|last| last.ready).unwrap_or_else(|| state.moved_bytes(cache));
        Some(GoalProgress {
            goal,
            segment_limit: self.needs.segment_limit(),
            held_samples,
            slice_samples,
            ready: is_ready.then(moved_bytes),
            missed_much: self.receiver.missed_much(),
            set_back: cache.plan().was_set_back(),
            awaits_room: self.receiver.awaits_room(cache),
            is_cramped: self.receiver.is_cramped(cache),
            awaited_segment: self.trainers.awaited_position(state, cache).and_then(|position| {
                match (state.arriving_steps(), state.interleaved_slice()) {
                    (Some(steps), _) => steps.segment(position as usize),
                    (_, Some(slice)) => slice.segment(position as usize),
                    _ => ReadingOrder::segment(position as usize, slice_samples as usize),
                }
            }),
        })
    }

    /// Tells trainers that wait what for.
    pub(super) fn reassure_trainers(&mut self, now: Time, out: &mut Outbox) {
        let (cache, shortfall) = (self.storage.cache(), self.shortfall());
        let waiting_for = |trainers: &TrainerSessions| {
            // The master names only the first problem among the members.
            let unopened = self.storage.problem(now).filter(|_| cache.is_none());
            if let Some(problem) = unopened.or_else(|| shortfall.clone()).or_else(|| trainers.problem()) {
                return format!("{} ({problem})", self.name);
            }
            match self.state.as_ref().filter(|_| self.master.is_welcomed()) {
                None => self.master.awaited(),
                Some(state) => trainers.obstacle(state).unwrap_or_else(|| self.waiting_for.clone()),
            }
        };
        let (held_samples, slice_samples) = cache.map_or((0, 0), |cache| cache.plan().slice_progress());
        let progress =
            |trainers: &_| Progress { held_samples, slice_samples, waiting_for: waiting_for(trainers) };
        self.trainers.reassure(now, progress, out);
        let waiting_for = || match self.storage.problem(now).or_else(|| shortfall.clone()) {
            Some(problem) => format!("{} ({problem})", self.name),
            None if self.master.is_welcomed() => "a sender to supply validation samples".into(),
            None => self.master.awaited(),
        };
        self.validation.reassure(now, waiting_for, out);
    }
}
