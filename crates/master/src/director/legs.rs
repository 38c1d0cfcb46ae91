//! Taking the link through the [legs](Leg) of an epoch.
//!
//! Each leg is a goal of its own. The epoch is released once its first round is whole, and the job is filling from then
//! until the last one is.

use std::time::Duration;

use reshuffle_node::{Outbox, Time, machine::ms};
use reshuffle_plan::{Itinerary, Leg, Portion, Stream};
use reshuffle_wire::control::Order;

use super::{Director, delivery::Stopwatch};

/// Well within the time after which a worker takes a stream to stand still.
const ANNOUNCE_PAUSE_EVERY: Duration = ms(400);
/// After so many the senders may be stuck, and a fetch may find one that is not.
const MOST_ANNOUNCEMENTS: u32 = 25;
/// About what senders may have queued for a slow link.
const QUEUED_BYTES: u64 = 96 << 10;

/// A time in which senders have segments in hand and send nothing, as while they plan or wait for a store.
#[derive(Default)]
pub struct SendersPause {
    lasts: Stopwatch,
    announcements: u32,
}

impl SendersPause {
    /// For the first `queued` of it, senders may only be waiting for what they have sent to cross the link.
    fn announce_if_due(&mut self, now: Time, senders_have_work: bool, queued: Duration) -> bool {
        self.lasts.run_while(now, senders_have_work);
        let is_due = self.announcements < MOST_ANNOUNCEMENTS
            && self.lasts.has_run_for(now, queued + ANNOUNCE_PAUSE_EVERY * (self.announcements + 1));
        self.announcements = if senders_have_work { self.announcements + u32::from(is_due) } else { 0 };
        is_due
    }
}

impl Director {
    /// The leg that the disks are heading for in this portion's epoch, if they got there from the one before.
    pub(super) fn leg_reached_in(&self, portion: &Portion) -> Option<Leg> {
        self.state.leg.filter(|_| self.state.coming().is_some_and(|coming| coming.epoch == portion.epoch))
    }

    /// The leg that this stream leads to, of the coming portion. A plain stream brings a whole round, or leaves [`Leg::REPEATS`].
    pub(super) fn leg_for(&self, stream: Stream, itinerary: &Itinerary) -> Leg {
        let Some(coming) = self.state.coming().filter(|it| self.lays_a_layout(it)) else {
            return itinerary.last();
        };
        let may_split = coming.checkpoint.is_none() && self.early_start().is_none();
        self.state.leg.unwrap_or_else(|| match stream {
            _ if self.last_whole_epoch() == Some(coming.epoch) && coming.epoch > 0 => itinerary.last(),
            Stream::Step => Leg::default(),
            Stream::Owners if may_split => Leg::default(),
            Stream::Exchange if may_split && itinerary.repeats_a_new_source() => Leg::default(),
            _ => itinerary.end_of(itinerary.round_of(coming.first_step())),
        })
    }

    /// The rest of an epoch is only fetched, unless it has rounds.
    pub(super) fn lays_a_layout(&self, portion: &Portion) -> bool {
        portion.checkpoint.is_none() || self.has_rounds()
    }

    pub(super) fn has_rounds(&self) -> bool {
        self.spec().rounds() > 1
    }

    /// Whether a round is whole with the goal's leg.
    pub(super) fn ends_a_round(&self) -> bool {
        let Some(delivery) = &self.delivery else { return false };
        delivery.next_leg.is_none_or(|next| next.round > delivery.goal.leg.round)
    }

    pub(super) fn next_leg(&self) -> Option<Leg> {
        self.delivery.as_ref()?.next_leg
    }

    /// Reads fetch when the stream stands still, in case a full disk holds it up. If its senders do, that would only
    /// have a round sent plain.
    pub(super) fn tell_of_busy_senders(&mut self, now: Time, out: &mut Outbox) {
        let is_being_read = self.state.is_filling && self.has_rounds();
        let Some(delivery) = self.delivery.as_mut().filter(|_| is_being_read) else { return };
        let queued = ms(self.log.link.bits_per_second.map_or(0, |cap| 8000 * QUEUED_BYTES / cap.max(1)));
        let have_work = delivery.segments.senders().any(|link| delivery.segments.has_work_for(link));
        if delivery.pause.announce_if_due(now, have_work && delivery.over_at.is_none(), queued) {
            let welcomed = self.members().filter_map(|(_, slot)| slot.link.filter(|_| slot.told.welcome));
            self.send_orders(Vec::from_iter(welcomed.map(|link| (link, Order::SendersAreBusy))), out);
        }
    }

    /// Turns to the next leg once the live members have this one. The others fetch what they have missed.
    pub(super) fn go_to_next_leg_if_due(&mut self, now: Time) {
        let Some((goal, next)) = self.goal().zip(self.next_leg()) else { return };
        let may_go_on = self.log.proposed.is_none() && (self.state.is_filling || !self.ends_a_round());
        if !may_go_on || self.members().any(|(_, slot)| slot.is_live(now) && !slot.is_ready(goal.id)) {
            return;
        }
        let moved = Vec::from_iter(self.members().filter_map(|(_, slot)| slot.progress(goal.id)?.ready));
        if 2 * moved.len() > self.members().count() {
            if self.ends_a_round() {
                self.moved_in_earlier_rounds =
                    moved.into_iter().fold(self.moved_in_earlier_rounds, u64::saturating_add);
            }
            (self.state.leg, self.delivery) = (Some(next), None);
        }
    }
}

/// The leg after one that this stream has brought.
pub(super) fn leg_after(leg: Leg, stream: Stream, itinerary: &Itinerary) -> Option<Leg> {
    let next = itinerary.after(leg)?;
    Some(match stream {
        Stream::Step | Stream::Fill => next,
        Stream::Owners | Stream::Exchange if next.round == 0 => Leg::REPEATS,
        _ => itinerary.end_of(next.round),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_is_announced_for_ten_seconds_and_only_while_senders_have_work() {
        let mut pause = SendersPause::default();
        let due = (0..200).filter(|&tenths| pause.announce_if_due(ms(100 * tenths), tenths >= 19, ms(100)));
        assert!(due.eq((24..=120).step_by(4)));
    }
}
