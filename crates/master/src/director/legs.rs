//! Taking the link through the [legs](Leg) of an epoch.
//!
//! Each leg is a goal of its own. The epoch is released once its first round is whole, and the job is filling from then
//! until the last one is.

use reshuffle_node::Time;
use reshuffle_plan::{Itinerary, Leg, Portion, Stream};

use super::Director;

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
