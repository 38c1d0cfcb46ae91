//! The worker's part when the link runs on into the next stream before the goal's release.
//!
//! A worker that has the goal's slice turns *ahead*, to the next plan, and reports for both. One that is still *behind*
//! reports by a preview of that plan. It reads each relay only as far as the end of the goal's stream, so that it finds the
//! next once it has turned. If it needs more of the link than that, it reads on, and those blocks are lost like any others.

use std::{mem, time::Duration};

use reshuffle_marks::mark;
use reshuffle_node::{Outbox, Time, machine::ms};
use reshuffle_plan::SEGMENTS;
use reshuffle_wire::control::{GoalId, GoalProgress, RunOnProgress};

use super::Worker;
use crate::{
    cache::SampleCache,
    epoch::{EpochState, ReadySlice},
    tasks::Preview,
};

/// A worker that keeps up is ready by then, and a preview would only delay its plan.
const PREVIEW_AFTER: Duration = ms(20);
/// The release may have waited only for this worker, and its ballot would queue at a slow port behind the next stream.
const LINGER_FOR: Duration = ms(30);

#[derive(Default)]
pub(super) struct RunOn {
    /// The id of the next stream's goal, unless this worker has given that up.
    pub next: Option<GoalId>,
    /// Whether the goal's own stream is over. While the worker is ahead, its receiver follows the next.
    pub is_stream_over: bool,
    /// Whether it holds the next stream back at the relays.
    is_behind: bool,
    preview_at: Option<Time>,
    /// It holds that stream until then, though it has turned.
    lingers_until: Option<Time>,
    /// Present once the needs by a preview have been queued.
    previewed_limit: Option<u32>,
}

impl RunOn {
    /// For a new master or directive. What is held at the relays stays there, since the next stream will be the same.
    pub fn forget_orders(&mut self) {
        *self = Self { is_behind: self.is_behind, ..Self::default() };
    }
}

impl Worker {
    pub(super) fn is_ahead(&self) -> bool {
        self.state.as_ref().is_some_and(EpochState::is_ahead)
    }

    pub(super) fn expect_the_next_stream(&mut self, now: Time, next: GoalId) {
        (self.run_on.next, self.run_on.is_stream_over) = (Some(next), true);
        self.run_on.preview_at = Some(now + PREVIEW_AFTER);
        if self.is_ahead() {
            mark!("a worker that is ahead is named another next stream");
            self.needs.restart(now, Some(next));
        }
    }

    fn trainers_ask_for_the_goal(&self) -> bool {
        let Some(state) = &self.state else { return false };
        self.trainers.asking(state).is_some_and(|asked| Some(&asked) == state.coming())
    }

    /// Call it after the report. Returns whether the worker has turned.
    pub(super) fn turn_ahead_if_due(&mut self, now: Time) -> bool {
        if self.is_ahead() || (self.run_on.next.is_none() && !self.run_on.is_behind) {
            return false;
        }
        let progress = self.last_report.progress.filter(|it| Some(it.goal) == self.goal_id());
        let Some(GoalProgress { slice_samples: samples, ready: Some(moved_bytes), segment_limit, .. }) =
            progress
        else {
            return false;
        };
        // A disk that lets no stream in, as while its file is cut back to the budget, must not invite the next.
        if segment_limit == 0 {
            mark!("a worker that lets no stream in waits before it turns ahead");
            return false;
        }
        // Only a report that asks vouches for fresh hashes.
        let expires_at = self.storage.cache().and_then(|cache| cache.first_expiry(now));
        let has_turned = self.last_report.asking.is_some()
            && self.trainers_ask_for_the_goal()
            && self
                .state
                .as_mut()
                .is_some_and(|state| state.turn_ahead(ReadySlice { samples, moved_bytes, expires_at }));
        if has_turned {
            mark!("a worker that was behind turns ahead", self.run_on.is_behind);
            mark!("a worker turns ahead to what it held under the last master", self.run_on.next.is_none());
            self.run_on.lingers_until = self.run_on.previewed_limit.map(|_| now + LINGER_FOR);
            self.receiver.expect_stream();
            self.needs.restart(now, self.run_on.next.or(self.goal_id()));
        } else {
            (self.run_on.next, self.run_on.is_behind) = (None, false);
        }
        has_turned
    }

    /// A worker stays ahead only while its trainers ask for the goal, and its readiness has cost nothing to keep.
    pub(super) fn turn_back_if_due(&mut self, now: Time) {
        if !self.is_ahead() {
            return;
        }
        let is_asked_for = self.trainers_ask_for_the_goal();
        let (Some(state), Some(cache)) = (&mut self.state, self.storage.cache()) else { return };
        // To say anew that it is ready, as to a new master, takes fresh hashes. Only the goal's own plan makes those.
        let has_said_ready = self.last_report.progress.is_some_and(|it| it.ready.is_some());
        let must_read_back = state.goal.is_some() && !has_said_ready && state.is_ahead_on_old_hashes(now);
        mark!("a worker that is ahead has to read its slice back again", must_read_back);
        let has_room = state.goal.is_none_or(|goal| !goal.yields_room);
        if is_asked_for && state.can_stay_ahead(cache) && has_room && !must_read_back {
            return;
        }
        state.turn_back();
        self.run_on.next = None;
        self.needs.restart(now, state.goal_to_report_on());
        if self.run_on.is_stream_over {
            self.receiver.give_up_the_stream();
        }
    }

    /// Holds the next stream back at the relays while this worker is behind, and otherwise lets it in.
    /// Returns when to call it again.
    pub(super) fn hold_the_next_stream(&mut self, now: Time, out: &mut Outbox) -> Option<Time> {
        let has_probed = self.run_on.is_behind || self.run_on.next.is_some() && self.receiver.has_probed();
        let is_asked_for = has_probed && self.trainers_ask_for_the_goal();
        let (state, cache) = self.state.as_mut().zip(self.storage.cache_mut())?;
        let is_behind = is_asked_for
            && !state.is_ahead()
            && state.is_in_effect()
            && self.receiver.awaits_only_its_backlog(cache);
        let run_on = &mut self.run_on;
        if mem::replace(&mut run_on.is_behind, is_behind) && !is_behind && !state.is_ahead() {
            mark!("a worker that is behind gives the next stream up", run_on.previewed_limit.is_some());
            run_on.next = None;
        }
        if run_on.preview_at.take_if(|at| is_behind && now >= *at).is_some() {
            state.begin_preview(cache, &mut self.pool);
        }
        run_on.lingers_until.take_if(|until| now >= *until || !state.is_ahead());
        let is_held = is_behind || run_on.lingers_until.is_some();
        self.receiver.upstream.hold_the_next_stream(now, is_held, cache, out);
        if is_behind && run_on.next.is_some() {
            self.receiver.upstream.ask_for_patience(now, out);
        }
        run_on.preview_at.filter(|_| is_behind).or(run_on.lingers_until)
    }

    pub(super) fn finish_preview(&mut self, preview: Preview) {
        let (Some(state), Some(cache)) = (&mut self.state, self.storage.cache()) else { return };
        let next = self.run_on.next.filter(|_| self.run_on.is_behind);
        if let Some((plan, next)) = state.finish_preview(preview).zip(next) {
            let (needs, segment_limit) = cache.policy.needs_by(&plan);
            if segment_limit > 0 {
                self.needs.tell_ahead(next, needs);
                self.run_on.previewed_limit = Some(segment_limit);
            }
        }
    }

    pub(super) fn run_on_progress(&self) -> Option<RunOnProgress> {
        let goal = self.run_on.next?;
        let segment_limit = match self.needs.sent_for() == Some(goal) {
            true => self.needs.segment_limit(),
            false => {
                self.run_on.previewed_limit.filter(|_| self.run_on.is_behind && !self.needs.has_unsent())?
            }
        };
        Some(RunOnProgress { goal, segment_limit })
    }

    /// The progress towards the goal, if the worker is ahead of it.
    pub(super) fn progress_while_ahead(
        &self,
        state: &EpochState,
        cache: &SampleCache,
    ) -> Option<GoalProgress> {
        let (ReadySlice { samples, moved_bytes, .. }, is_ready) = state.slice_ahead_of_its_release(cache)?;
        Some(GoalProgress {
            goal: state.goal_to_report_on()?,
            segment_limit: SEGMENTS,
            held_samples: samples,
            slice_samples: samples,
            ready: is_ready.then_some(moved_bytes),
            ..GoalProgress::default()
        })
    }
}
