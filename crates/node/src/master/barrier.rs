//! Which epoch to work towards, and when to release it.

use std::collections::BTreeMap;

use reshuffle_plan::{Budget, Epoch, Stream};
use reshuffle_wire::{
    control::{Goal, Release},
    election::ProposedRelease,
    status::EpochFigures,
};

use super::{Delivery, Master, pace::recent_pace, segments::SegmentScheduler};
use crate::{Outbox, Time};

impl Master {
    /// The goal, unless the roster or the release has changed since it was set.
    pub(super) fn goal(&self) -> Option<Goal> {
        let delivery = self.under_way()?;
        (delivery.roster_version == self.record.state.roster.version).then_some(delivery.goal)
    }

    /// The work begun since the last release, for whichever roster.
    fn under_way(&self) -> Option<&Delivery> {
        self.delivery.as_ref().filter(|delivery| delivery.release_serial == self.record.state.serial())
    }

    /// Proposes the release once every member has asked for the goal's epoch and holds its slice.
    pub(super) fn propose_if_ready(&mut self, now: Time) {
        let Some(goal) = self.goal().filter(|_| self.election.is_won() && self.pending_release().is_none())
        else {
            return;
        };
        // Under such a goal a worker may drop the slice that it has reported.
        if goal.yields_room {
            return;
        }
        if !self
            .members()
            .all(|(_, slot)| self.requested_epoch(slot) == Some(goal.epoch) && slot.is_ready(goal.id))
        {
            return;
        }
        // The poll must go out at once, while all that is still so.
        if !self.hears_quorum(now) {
            return;
        }
        let moved_bytes = self.members().filter_map(|(_, slot)| slot.progress(goal.id)?.ready);
        self.propose(ProposedRelease {
            epoch: goal.epoch,
            members: Some(self.record.state.roster.members.clone()),
            uncoded_bytes: moved_bytes.fold(0, u64::saturating_add),
            run: self.record.state.roster.run,
        });
    }

    /// Records a release that a quorum has accepted. Workers hear of it with their next directive.
    pub(super) fn release(&mut self, now: Time, accepted: ProposedRelease, out: &mut Outbox) {
        let ProposedRelease { epoch, members, uncoded_bytes, run } = accepted;
        let roster = &mut self.record.state.roster;
        if roster.run != run {
            (roster.run, roster.version) = (run, roster.version + 1);
        }
        let members = members.unwrap_or_else(|| self.record.state.roster.members.clone());
        let serial = self.record.state.serial() + 1;
        let asked_at = self.members().map(|(_, slot)| slot.asked_at);
        let last = self.record.epochs.last().filter(|last| last.serial + 1 == serial);
        let began_s =
            last.map_or(asked_at.clone().min().unwrap_or(now).as_secs_f64(), |last| last.released_unix_s);
        let period_s = (now.as_secs_f64() - began_s).max(0.0);
        let mut figures = EpochFigures {
            serial,
            epoch,
            workers: members.count(),
            uncoded_bytes,
            period_s,
            wait_s: (now - asked_at.max().unwrap_or(now)).as_secs_f64().min(period_s),
            released_unix_s: now.as_secs_f64(),
            ..EpochFigures::default()
        };
        self.accounts.close(&mut figures);
        tracing::info!(epoch, link_bytes = figures.link_bytes, period_s = figures.period_s, "releasing");
        self.record.add_epoch(figures);
        self.record.state.set_release(Release { serial, epoch, members });
        self.update_electorate();
        self.save(out);
    }

    /// Sets a new goal if the roster, the release, what trainers ask for or the need for room has changed.
    pub(super) fn choose_goal(&mut self, out: &mut Outbox) {
        // Another goal would make workers drop slices that may be about to be released.
        if self.pending_release().is_some() {
            return;
        }
        let wanted = self.goal_epoch().map(|epoch| (epoch, self.stream_to(epoch)));
        if let Some((epoch, _)) = wanted.filter(|&(epoch, _)| Some(epoch) != self.record.state.coming_epoch())
        {
            self.record.state.set_coming_epoch(epoch);
            if !self.save(out) {
                return;
            }
        }
        let room_has_changed = self.goal().is_some_and(|goal| goal.yields_room != self.has_starved_member());
        if room_has_changed || wanted != self.goal().map(|goal| (goal.epoch, goal.stream)) {
            self.start_delivery(wanted, 0, out);
        }
    }

    fn has_starved_member(&self) -> bool {
        self.members().any(|(_, slot)| slot.report.as_ref().is_some_and(|report| report.is_starved))
    }

    /// Begins the stream for a goal, from its first segment.
    /// Workers that are set the goal they already have carry on, and report what they still need.
    pub(super) fn start_delivery(&mut self, wanted: Option<(Epoch, Stream)>, repeats: u32, out: &mut Outbox) {
        for slot in self.workers.values_mut() {
            slot.needs = None;
        }
        self.goals_set += 1;
        tracing::debug!(id = self.goals_set, ?wanted, repeats, "setting a goal");
        let state = &self.record.state;
        if self.under_way().zip(wanted).is_some_and(|(delivery, (epoch, _))| delivery.goal.epoch != epoch) {
            self.accounts.abandon(state.serial() + 1);
        }
        let pace = recent_pace(&self.record.epochs, self.record.link.bits_per_second);
        self.delivery = wanted.map(|(epoch, stream)| Delivery {
            goal: Goal { id: self.goals_set, epoch, stream, pace, yields_room: self.has_starved_member() },
            roster_version: state.roster.version,
            release_serial: state.serial(),
            segments: SegmentScheduler::new(
                state.spec.sizes.bytes() / if stream == Stream::Step { 4 } else { 1 },
            ),
            over_at: None,
            lagging_since: None,
            missed_since: None,
            repeats,
        });
        self.update_senders_and_relays(out);
    }

    /// The epoch that the link should work towards.
    /// The next epoch is fetched before anyone asks. Turning to another undoes that work and the layout,
    /// so one confused trainer cannot: it takes a majority.
    fn goal_epoch(&self) -> Option<Epoch> {
        let mut asks = BTreeMap::new();
        for epoch in self.members().filter_map(|(_, slot)| self.requested_epoch(slot)) {
            *asks.entry(epoch).or_insert(0) += 1;
        }
        let favourite = asks.into_iter().max_by_key(|&(_, asks)| asks);
        let state = &self.record.state;
        let majority = favourite.filter(|&(_, asks)| asks * 2 > state.roster.members.count());
        let epoch_of = |(epoch, _)| epoch;
        majority.map(epoch_of).or(state.coming_epoch()).or(favourite.map(epoch_of))
    }

    /// How the layout of this epoch can be reached from what workers hold.
    fn stream_to(&self, epoch: Epoch) -> Stream {
        let state = &self.record.state;
        let workers = state.roster.members.count();
        // Redoing the current epoch is a step too: most of it is already held, and so is not sent.
        let follows =
            |release: &Release| epoch > 0 && matches!(epoch.checked_sub(release.epoch), Some(0 | 1));
        if self.members().all(|(_, slot)| Budget::holds_whole_corpus(slot.disk, &state.spec, workers)) {
            Stream::Everything
        } else if state.release.as_ref().is_some_and(follows) {
            Stream::Step
        } else {
            Stream::Fill
        }
    }
}
