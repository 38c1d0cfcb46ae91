//! Taking the link through the [legs](Leg) of an epoch.
//!
//! Each leg is a goal of its own. The epoch is released once its first round is whole, and the job is filling from then
//! until the last one is.

use std::time::Duration;

use reshuffle_marks::mark;
use reshuffle_node::{Outbox, Time, machine::ms};
use reshuffle_plan::{Itinerary, Leg, Portion, Stream};
use reshuffle_wire::control::Order;

use super::{Director, callers::WorkerSlot, stopwatch::Stopwatch};

/// Well within the time after which a worker takes a stream to stand still.
const ANNOUNCE_EVERY: Duration = ms(500);
/// After so many with no bytes sent the senders may be stuck, and a fetch may find one that is not.
const MOST_ANNOUNCEMENTS: u32 = 20;

/// When to tell workers that senders have segments in hand, and so that no full disk holds the stream up.
#[derive(Default)]
pub struct BusySenders {
    unannounced: Stopwatch,
    /// Since they last sent anything.
    announcements: u32,
}

impl BusySenders {
    pub fn note_progress(&mut self) {
        self.announcements = 0;
    }

    fn announce_if_due(&mut self, now: Time, have_work: bool) -> bool {
        self.unannounced.run_while(now, have_work);
        let is_due =
            self.announcements < MOST_ANNOUNCEMENTS && self.unannounced.has_run_for(now, ANNOUNCE_EVERY);
        if is_due {
            self.unannounced = Stopwatch::default();
            self.unannounced.run_while(now, true);
        }
        self.announcements = if have_work { self.announcements + u32::from(is_due) } else { 0 };
        is_due
    }
}

impl Director {
    /// The leg that the disks are heading for in this portion's epoch, if they got there from the one before. The first
    /// leg of epoch 0 has none before it, whatever the course that a new master has resumed may suggest.
    pub(super) fn leg_reached_in(&self, portion: &Portion) -> Option<Leg> {
        let is_coming = self.state.coming().is_some_and(|coming| coming.epoch == portion.epoch);
        self.state.leg.filter(|leg| is_coming && (portion.epoch > 0 || !leg.is_first()))
    }

    /// The leg that this stream leads to, of the coming portion. A plain stream brings a whole round, or leaves [`Leg::REPEATS`].
    pub(super) fn leg_for(&self, stream: Stream, itinerary: &Itinerary) -> Leg {
        let Some(coming) = self.state.coming().filter(|it| self.lays_a_layout(it)) else {
            return match stream {
                Stream::Owners if self.log.link.peers.is_some() => Leg::default(),
                _ => self.state.leg.filter(|&leg| leg == Leg::REPEATS).unwrap_or(itinerary.last()),
            };
        };
        let may_split = coming.checkpoint.is_none();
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

    /// Reads fetch when the stream stands still, in case a full disk holds it up. If it is only slow, that would
    /// have a round sent twice, and make it slower still.
    pub(super) fn tell_of_busy_senders(&mut self, now: Time, out: &mut Outbox) {
        let is_being_read = self.state.is_filling && self.has_rounds();
        let Some(delivery) = self.delivery.as_mut().filter(|_| is_being_read) else { return };
        let have_work = delivery.segments.senders().any(|link| delivery.segments.has_work_for(link));
        if delivery.busy.announce_if_due(now, have_work && delivery.over_at.is_none()) {
            mark!("workers are told that senders are busy");
            let welcomed = self.members().filter_map(|(_, slot)| slot.link.filter(|_| slot.told.welcome));
            self.send_orders(Vec::from_iter(welcomed.map(|link| (link, Order::SendersAreBusy))), out);
        }
    }

    /// Turns to the next leg once the live members have this one. The others fetch what they have missed.
    pub(super) fn go_to_next_leg_if_due(&mut self, now: Time) {
        let Some((goal, next)) = self.goal().zip(self.next_leg()) else { return };
        let may_go_on = self.log.proposed.is_none() && (self.state.is_filling || !self.ends_a_round());
        // Each sample that a read fetches makes a worker unready until the next sync, so all may never be ready at once.
        let moved_by = |slot: &WorkerSlot| {
            let progress = slot.progress(goal.id)?;
            let still_has_it = self.state.is_filling && progress.held_samples == progress.slice_samples;
            mark!(
                "a worker that reads have made unready does not hold the next round back",
                progress.ready.is_none()
                    && still_has_it
                    && slot.told.was_ready.is_some_and(|it| it.0 == goal.id)
            );
            progress
                .ready
                .or_else(|| Some(slot.told.was_ready.filter(|it| it.0 == goal.id && still_has_it)?.1))
        };
        if !may_go_on || self.members().any(|(_, slot)| slot.is_live(now) && moved_by(slot).is_none()) {
            return;
        }
        let moved = Vec::from_iter(self.members().filter_map(|(_, slot)| moved_by(slot)));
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
    fn senders_count_as_busy_while_they_have_work_until_ten_seconds_after_their_last_bytes() {
        let mut busy = BusySenders::default();
        let due = (0..300).filter(|&tenths| {
            if tenths <= 100 {
                busy.note_progress();
            }
            busy.announce_if_due(ms(100 * tenths), tenths >= 19)
        });
        assert!(due.eq((24..200).step_by(5)));
    }
}
