//! Telling the master what this worker can take from the stream: its *needs*, which are its exceptions to the
//! layout, and its *segment limit*, the first segment that should not be sent yet.

use std::{sync::Arc, time::Duration};

use reshuffle_node::{
    Time,
    machine::ms,
    needs_pages::{NeedsQueue, Piece},
};
use reshuffle_plan::{Needs, Pace, SEGMENTS};
use reshuffle_wire::control::{GoalId, ToMaster};

use super::{
    cache::{Mark, SampleCache},
    throttle::Throttle,
};

/// Frames sent before a relay knows us would be missed, and those that it still holds would be sent twice. So
/// needs wait for the relays, but not for ever.
const WAIT_FOR_RELAYS: Duration = ms(500);

#[derive(Default)]
pub struct NeedsReporter {
    phase: Phase,
    /// The first segment that the disk has no room for.
    room_until: u32,
    room_throttle: Throttle,
    unsent: NeedsQueue<GoalId>,
}

#[derive(Clone, Copy, Default)]
enum Phase {
    /// There is no goal, or this worker has no part in it.
    #[default]
    Idle,
    AwaitingRelays {
        goal: GoalId,
        until: Time,
    },
    /// Needs describe only what is durable, so the blocks that have come must get that far.
    AwaitingDisk {
        goal: GoalId,
        mark: Mark,
    },
    /// After a restart the needs count unverified side information as lacking, from segment `verified_until` on.
    /// They are sent again as verification gets further.
    Sent {
        goal: GoalId,
        verified_until: u32,
        update_at: Time,
    },
}

impl NeedsReporter {
    /// After each directive, and with no goal when a new master greets us.
    pub fn restart(&mut self, now: Time, goal: Option<GoalId>) {
        let phase =
            goal.map_or(Phase::Idle, |goal| Phase::AwaitingRelays { goal, until: now + WAIT_FOR_RELAYS });
        *self = Self { phase, ..Self::default() };
    }

    /// The goal that the master has needs for.
    pub fn sent_for(&self) -> Option<GoalId> {
        if let Phase::Sent { goal, .. } = self.phase { Some(goal) } else { None }
    }

    /// The limit stops short of unverified side information, or senders would make up for that with plain packets.
    pub fn segment_limit(&self) -> u32 {
        match self.phase {
            Phase::Sent { verified_until, .. } if self.unsent.is_empty() => {
                self.room_until.min(verified_until)
            }
            _ => 0,
        }
    }

    /// Tells the master that the goal's stream has nothing for this worker, unless its needs have been told.
    pub fn want_nothing(&mut self) {
        if let Phase::AwaitingRelays { goal, .. } | Phase::AwaitingDisk { goal, .. } = self.phase {
            self.phase = Phase::Sent { goal, verified_until: SEGMENTS, update_at: Time::ZERO };
            self.unsent.push(goal, Arc::new(Needs::NOTHING));
        }
    }

    /// Tells the needs for the next stream, behind any others. The goal's stay as they were.
    pub fn tell_ahead(&mut self, next: GoalId, needs: Needs) {
        self.unsent.push(next, Arc::new(needs));
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    pub fn page_was_taken(&mut self) {
        self.unsent.page_was_taken();
    }

    /// The cache must follow the plan for the goal. Returns the needs, or their next page, if that is to be sent now.
    pub fn poll(
        &mut self,
        now: Time,
        hears_relays: bool,
        pace: Pace,
        cache: &mut SampleCache,
    ) -> Option<ToMaster> {
        self.move_segment_limit(now, pace, cache);
        if self.unsent.is_empty()
            && let Some((goal, needs)) = self.needs_if_due(now, hears_relays, cache)
        {
            self.unsent.push(goal, Arc::new(needs));
        }
        Some(match self.unsent.pop()? {
            (goal, Piece::Whole(needs)) => ToMaster::Needs { goal, needs },
            (goal, Piece::Page(page)) => ToMaster::NeedsPage { goal, page },
        })
    }

    fn needs_if_due(
        &mut self,
        now: Time,
        hears_relays: bool,
        cache: &mut SampleCache,
    ) -> Option<(GoalId, Needs)> {
        if let Phase::AwaitingRelays { goal, until } = self.phase
            && (hears_relays || now >= until)
        {
            self.phase = Phase::AwaitingDisk { goal, mark: cache.pipeline.mark() };
        }
        let (goal, reported_until) = match self.phase {
            Phase::AwaitingDisk { goal, mark } if cache.pipeline.has_synced(mark) => (goal, None),
            Phase::AwaitingDisk { mark, .. } if cache.pipeline.has_written(mark) => {
                cache.pipeline.sync_soon();
                return None;
            }
            Phase::Sent { goal, verified_until: until @ ..SEGMENTS, update_at } if now >= update_at => {
                (goal, Some(until))
            }
            _ => return None,
        };
        let verified_until = cache.policy.verified_until();
        self.phase =
            Phase::Sent { goal, verified_until, update_at: now + cache.policy.pause_between_passes() };
        if reported_until == Some(verified_until) {
            return None;
        }
        let needs = cache.policy.needs();
        tracing::debug!(goal = goal.0, lacks = needs.lacks.len(), verified_until, "sending needs");
        Some((goal, needs))
    }

    /// When something may be due though nothing has happened.
    pub fn wake_at(&self, cache: &SampleCache) -> Option<Time> {
        let update_at = match self.phase {
            Phase::Sent { verified_until: ..SEGMENTS, update_at, .. } if self.unsent.is_empty() => {
                Some(update_at)
            }
            _ => None,
        };
        let move_at =
            self.room_throttle.due_at(cache.policy.changes).filter(|_| !cache.reservation.is_moving());
        update_at.into_iter().chain(move_at).min()
    }

    fn move_segment_limit(&mut self, now: Time, pace: Pace, cache: &mut SampleCache) {
        if cache.reservation.is_moving() {
            // Nothing is written until the move ends, so what came meanwhile would only pile up.
            (self.room_until, self.room_throttle) = (0, Throttle::default());
        } else if let Some(due_at) = self.room_throttle.due_at(cache.policy.changes)
            && (now >= due_at || cache.plan().is_unhindered())
        {
            self.room_until = cache.policy.move_segment_limit(pace);
            self.room_throttle.note_pass(now, cache.policy.changes, cache.policy.pause_between_passes());
        }
    }
}
