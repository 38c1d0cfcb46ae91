//! Which epoch to work towards, and when to release it.

use std::collections::BTreeMap;

use reshuffle_plan::{Budget, Epoch, Portion, Stream};
use reshuffle_wire::{
    control::{Goal, Release},
    election::ProposedRelease,
    status::EpochFigures,
};

use super::{Delivery, Master, pace::recent_pace, segments::SegmentScheduler};
use crate::{Outbox, Time};

impl Master {
    /// The goal, unless the roster or the release has changed since it was set. It is for what the record has as coming.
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
        if !self.members().all(|(_, slot)| self.asks_for_the_goal(slot) && slot.is_ready(goal.id)) {
            return;
        }
        // The poll must go out at once, while all that is still so.
        if !self.hears_quorum(now) {
            return;
        }
        let moved_bytes = self.members().filter_map(|(_, slot)| slot.progress(goal.id)?.ready);
        self.propose(ProposedRelease {
            epoch: goal.epoch,
            checkpoint: self.record.state.coming().and_then(|coming| coming.checkpoint),
            members: Some(self.record.state.roster.members.clone()),
            uncoded_bytes: moved_bytes.fold(0, u64::saturating_add),
            run: self.record.state.roster.run,
        });
    }

    /// Records a release that a quorum has accepted. Workers hear of it with their next directive.
    pub(super) fn release(&mut self, now: Time, accepted: ProposedRelease, out: &mut Outbox) {
        let ProposedRelease { epoch, checkpoint, members, uncoded_bytes, run } = accepted;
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
            is_rest: checkpoint.is_some(),
            workers: members.count(),
            uncoded_bytes,
            period_s,
            wait_s: (now - asked_at.max().unwrap_or(now)).as_secs_f64().min(period_s),
            released_unix_s: now.as_secs_f64(),
            ..EpochFigures::default()
        };
        self.add_waits(now, &mut figures);
        self.accounts.close(&mut figures);
        tracing::info!(epoch, link_bytes = figures.link_bytes, period_s = figures.period_s, "releasing");
        self.record.add_epoch(figures);
        self.record.state.set_release(Release { serial, epoch, checkpoint, members });
        self.update_electorate();
        self.save(out);
    }

    /// Sets a new goal if the roster, the release, what trainers ask for or the need for room has changed.
    pub(super) fn choose_goal(&mut self, out: &mut Outbox) {
        // Another goal would make workers drop slices that may be about to be released.
        if self.pending_release().is_some() {
            return;
        }
        let portion = self.goal_portion();
        let wanted = portion.as_ref().map(|portion| (portion.epoch, self.stream_to(portion)));
        let turn = portion.filter(|portion| Some(portion) != self.record.state.coming().as_ref());
        let has_turned = turn.is_some();
        if let Some(portion) = turn {
            self.record.state.set_coming(portion);
            if !self.save(out) {
                return;
            }
        }
        let room_has_changed = self.goal().is_some_and(|goal| goal.yields_room != self.has_starved_member());
        if has_turned || room_has_changed || wanted != self.goal().map(|goal| (goal.epoch, goal.stream)) {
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
            stalled_since: None,
            repeats,
        });
        self.update_senders_and_relays(out);
    }

    /// What the link should work towards.
    /// The next epoch is fetched before anyone asks. Turning to another undoes that work and the layout,
    /// so one confused trainer cannot: it takes a majority.
    fn goal_portion(&self) -> Option<Portion> {
        let mut asks = BTreeMap::new();
        for portion in self.members().filter_map(|(_, slot)| self.requested(slot)) {
            asks.entry(portion.id()).or_insert((portion, 0)).1 += 1;
        }
        let state = &self.record.state;
        match asks.into_values().max_by_key(|&(_, asks)| asks) {
            Some((favourite, asks)) if asks * 2 > state.roster.members.count() => Some(favourite),
            favourite => state.coming().or(favourite.map(|(portion, _)| portion)),
        }
    }

    /// How the layout of this portion can be reached from what workers hold.
    fn stream_to(&self, &Portion { epoch, ref checkpoint }: &Portion) -> Stream {
        let state = &self.record.state;
        let workers = state.roster.members.count();
        // Redoing the current epoch is a step too: most of it is already held, and so is not sent.
        let follows = |laid_out: Epoch| epoch > 0 && matches!(epoch.checked_sub(laid_out), Some(0 | 1));
        if checkpoint.is_some() {
            Stream::Rest
        } else if self.record.link.peers.is_some() {
            if state.release.is_some() { Stream::Exchange } else { Stream::Owners }
        } else if self.members().all(|(_, slot)| Budget::holds_whole_corpus(slot.disk, &state.spec, workers))
        {
            Stream::Everything
        } else if self.last_whole_epoch().is_some_and(follows) {
            Stream::Step
        } else {
            Stream::Fill
        }
    }

    /// The epoch whose layout the workers hold, if that is known. The rest of an epoch lays none of its own.
    fn last_whole_epoch(&self) -> Option<Epoch> {
        let release = self.record.state.release.as_ref()?;
        if release.checkpoint.is_none() {
            return Some(release.epoch);
        }
        self.record.epochs.iter().rfind(|figures| !figures.is_rest).map(|figures| figures.epoch)
    }
}
