//! Releasing an epoch while its slices still arrive.
//!
//! An early release is proposed, voted on and saved like any other. What differs is the goal that follows it:
//! the same one, with the same stream, until every slice is whole. Meanwhile the job *is filling*.

use std::time::Duration;

use reshuffle_marks::mark;
use reshuffle_node::{Outbox, Time, machine::ms};
use reshuffle_plan::{Portion, Stream};
use reshuffle_wire::{
    control::{EarlyStart, Goal, Order, Release},
    status::EventKind,
};

use super::{Director, callers::WorkerSlot, segments::SegmentScheduler};

/// With no more than this share of the slices missing, the layout is worth finishing, and coding against. With
/// more, a plain stream to the next epoch costs about the same, and that epoch can start early too.
pub(super) const NEARLY_WHOLE: f64 = 0.1;

/// A read for another segment, or for one that a dead sender had, waits behind all that senders have in hand.
/// So each has only this much of a stream in reading order, and at most half a second of its share of the link.
const IN_HAND_BYTES: u64 = 64 << 20;

/// Chunks of which nothing is wanted finish at once, so a sender may seem late for a moment.
const LATE_FOR: Duration = ms(1000);

impl Director {
    /// How the coming goal stands to an early start. The stream goes in reading order as soon as the first member
    /// asks for that, so that it need not begin again when the last one does. While members differ it stays as
    /// it is, since there will be no early start, and to begin again would send twice what is on its way.
    pub(super) fn early_start(&self) -> Option<EarlyStart> {
        if self.state.is_filling {
            return Some(EarlyStart::Released);
        }
        let coming = self.state.coming()?;
        let askers = self.members().filter(|(_, slot)| self.asks_for_the_goal(slot));
        let wishes: Vec<_> = askers.map(|(_, slot)| slot.asks_early()).collect();
        mark!("members differ over an early start", wishes.contains(&true) && wishes.contains(&false));
        let is_asked = match (wishes.contains(&true), wishes.contains(&false)) {
            (true, false) => true,
            (false, true) => false,
            _ => self.goal().is_some_and(|goal| goal.epoch == coming.epoch && goal.early_start.is_some()),
        };
        let is_jump = match self.stream_to(&coming) {
            // It goes to the first readers of the whole epoch, so those of the rest would fetch all of it again.
            Stream::Owners if self.log.link.peers.is_some() && !self.lays_a_layout(&coming) => false,
            Stream::Fill | Stream::Owners | Stream::Rest => true,
            Stream::Everything | Stream::Exchange => {
                coming.checkpoint.is_some() || !self.follows_the_layout(coming.epoch)
            }
            Stream::Step => false,
        };
        (is_asked && is_jump && self.senders_can_start_early(self.stream_to(&coming)))
            .then_some(EarlyStart::Asked)
    }

    /// Without readers, each sender holds the reading order of the whole corpus. If one cannot, the start is a normal one.
    fn senders_can_start_early(&self, stream: Stream) -> bool {
        if self.file_order(stream, true).is_some() {
            return true;
        }
        let (spec, workers) = (self.spec(), self.state.roster.members.count());
        let order_bytes = spec.reading_order_bytes(workers);
        let needed_bytes = spec.sender_memory_bytes(workers, stream).saturating_add(order_bytes);
        let mut memories = self.nodes.values().filter_map(|node| node.kind.report()?.memory_bytes);
        order_bytes == 0 || memories.all(|bytes| bytes >= needed_bytes)
    }

    /// Whether the goal has a release before it whose slices came whole, or nearly, and are still there.
    pub(super) fn begins_from_whole_slices(&self) -> bool {
        let serial = self.state.open_serial() - 1;
        let figures = self.log.epochs.iter().rev().take(2).find(|figures| figures.serial == serial);
        serial > 0
            && figures.is_none_or(|figures| figures.missing_share <= NEARLY_WHOLE)
            && !self.is_lost(serial)
    }

    /// Whether to begin afresh, since most disks were lost between this release and the goal's. Otherwise each
    /// worker fetches what it lacks, which comes to over a pass only if the epoch does.
    pub(super) fn is_lost(&self, serial: u64) -> bool {
        let has_lost_it = |(_, slot): &(_, &WorkerSlot)| {
            slot.lost_its_disk_in.is_some_and(|it| (serial..self.state.open_serial()).contains(&it))
        };
        let is_over_a_pass = || self.spec().epoch_bytes() > self.spec().sizes.bytes();
        2 * self.members().filter(has_lost_it).count() > self.members().count()
            && !self.has_rounds()
            && is_over_a_pass()
    }

    /// Whether the goal may be released before its slices are whole. It takes every trainer's wish, since the
    /// others were promised that all slices are there.
    pub(super) fn may_start_early(&self, goal: Goal) -> bool {
        let agrees = |slot: &WorkerSlot| {
            let can_hold_slice = slot.report.as_ref().is_some_and(|report| !report.is_blocked);
            slot.asks_early() && slot.progress(goal.id).is_some() && can_hold_slice
        };
        goal.early_start.is_some() && self.members().all(|(_, slot)| agrees(slot))
    }

    /// Keeps the goal and its stream going past their early release. `goal_was` is what was coming until then.
    pub(super) fn begin_filling(&mut self, goal_was: Option<Portion>) {
        let state = &mut self.state;
        (state.is_filling, state.jump) = (true, state.release.as_ref().map(Release::portion));
        for report in self.workers.values_mut().filter_map(|slot| slot.report.as_mut()) {
            report.progress = None;
        }
        // A master that completes another's release may have been working towards something else.
        self.delivery.take_if(|delivery| goal_was != state.jump || delivery.goal.early_start.is_none());
        if let Some(delivery) = &mut self.delivery {
            delivery.goal.early_start = Some(EarlyStart::Released);
        }
    }

    /// Closes the epoch's figures and frees the link for the next, once every slice is whole. The stream is cut
    /// short if the members have changed, or if nobody reads any more and it is not worth finishing. Trainers
    /// that still read then have their samples fetched as they go.
    pub(super) fn end_filling_if_due(&mut self, now: Time) {
        let state = &self.state;
        let Some(release) = state.release.as_ref().filter(|_| state.is_filling) else { return };
        let goal = self.under_way().map(|delivery| delivery.goal.id);
        let progress: Vec<_> = self.members().filter_map(|(_, slot)| slot.progress(goal?)).collect();
        let all_have_reported = progress.len() == self.members().count();
        let held: u64 = progress.iter().map(|it| u64::from(it.held_samples)).sum();
        let wanted: u64 = progress.iter().map(|it| u64::from(it.slice_samples)).sum();
        let is_last_leg = goal.is_some() && self.next_leg().is_none();
        let missing_of_the_leg = 1.0 - held as f64 / wanted.max(1) as f64;
        let missing_share = if is_last_leg { missing_of_the_leg } else { 1.0 };
        // Between peers the legs after the first cost the senders nothing, where a new beginning costs them a pass.
        let only_repeats_remain =
            self.log.link.peers.is_some() && !is_last_leg && missing_of_the_leg <= NEARLY_WHOLE;

        let asks = || self.members().map(|(_, slot)| self.requested(slot));
        let serves_the_next = (missing_share <= NEARLY_WHOLE || only_repeats_remain || self.has_rounds())
            && asks().any(|ask| ask == release.epoch.checked_add(1).map(Portion::from));
        mark!(
            "an early start goes on to its repeats though trainers have moved on",
            serves_the_next && only_repeats_remain && !self.has_rounds() && asks().all(|ask| ask.is_some())
        );
        // Only senders could make up for an exchange that was cut short.
        let is_worth_finishing = serves_the_next
            || (is_last_leg && self.goal().is_some_and(|goal| goal.stream == Stream::Exchange));
        let cause = if release.members != state.roster.members {
            Some("the members have changed")
        } else if is_last_leg && all_have_reported && progress.iter().all(|it| it.ready.is_some()) {
            None
        } else if all_have_reported && asks().all(|ask| ask.is_some()) && !is_worth_finishing {
            Some("trainers have moved on")
        } else {
            return;
        };

        let (serial, epoch) = (release.serial, release.epoch);
        if let Some(figures) = self.log.epochs.last_mut().filter(|last| last.serial == serial) {
            figures.filling_s = (now.as_secs_f64() - figures.released_unix_s).max(0.0);
            figures.period_s += figures.filling_s;
            figures.missing_share = cause.map_or(0.0, |_| missing_share);
            figures.uncoded_bytes = progress
                .iter()
                .filter_map(|it| it.ready)
                .fold(self.moved_in_earlier_rounds, u64::saturating_add);
            self.accounts.close(figures);
            tracing::info!(epoch, link_bytes = figures.link_bytes, period_s = figures.period_s, "filled");
        }
        if let Some(cause) = cause {
            let line = format!("{cause}, so the stream of epoch {epoch} was cut short");
            self.log.note_as(&self.state, EventKind::Recovery, now, line);
        }
        // Trainers may go on with this epoch on other machines, so disks that are in the middle of it stay there.
        self.state.leg = cause.and(self.state.leg).filter(|_| self.has_rounds());
        self.state.jump.take_if(|_| self.state.leg.is_none());
        (self.state.is_filling, self.delivery) = (false, None);
        self.is_log_to_be_saved = true;
    }

    pub(super) fn scheduler_in_reading_order(&self) -> SegmentScheduler {
        let link = &self.log.link;
        let senders = self.senders().count().max(1) as u64;
        let in_hand_bytes =
            link.bits_per_second.map_or(IN_HAND_BYTES, |bits| IN_HAND_BYTES.min(bits / 8 / 2 / senders));
        let spec = self.spec();
        // A repeated source all comes in its first pass, where segments are as heavy as if each pass were sent.
        SegmentScheduler::in_reading_order(
            spec.sizes.bytes().max(spec.epoch_bytes()),
            spec.epoch_samples().try_into().unwrap_or(u32::MAX),
            in_hand_bytes,
        )
    }

    /// Turns the stream to the segments that trainers wait for, or will read first, and takes those away from a
    /// sender that is late with them.
    pub(super) fn follow_the_reads(&mut self, now: Time, awaited: &[u32]) {
        let Some(delivery) = &mut self.delivery else { return };
        let late = delivery.segments.late_with(awaited);
        delivery.segments.go_on_from(awaited.iter().copied());
        delivery.late.run_while(now, !late.is_empty());
        if delivery.late.has_run_for(now, LATE_FOR) {
            self.take_work_back(|link| late.contains(link));
        }
    }

    /// Tells each worker whose trainer waits for a segment that has already crossed the link.
    pub(super) fn tell_of_crossed_segments(&mut self, out: &mut Outbox) {
        let (Some(goal), Some(delivery)) = (self.goal(), &self.delivery) else { return };
        if goal.early_start != Some(EarlyStart::Released) || goal.by_files.is_some() {
            return;
        }
        let mut orders = Vec::new();
        for slot in self.workers.values_mut() {
            if let Some((link, progress)) = slot.link.zip(slot.progress(goal.id))
                && let Some(awaited) = progress.awaited_segment.filter(|it| !slot.told.crossed.contains(it))
                && let Some(segments) = delivery.segments.sent_around(awaited)
            {
                slot.told.crossed = segments.clone();
                orders.push((link, Order::Crossed { goal: goal.id, segments }));
            }
        }
        self.send_orders(orders, out);
    }
}

impl WorkerSlot {
    pub(super) fn asks_early(&self) -> bool {
        self.report.as_ref().is_some_and(|report| report.asks_early)
    }
}
