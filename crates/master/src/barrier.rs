//! Which epoch to work towards, and when to release it.

use std::collections::BTreeMap;

use reshuffle_node::{Outbox, Time};
use reshuffle_plan::{Budget, Epoch, Portion, Stream};
use reshuffle_wire::{
    control::{EarlyStart, Goal, Release},
    election::ProposedRelease,
    status::EpochFigures,
};

use super::{
    Master, delivery::Delivery, early_start::NEARLY_WHOLE, pace::recent_pace, segments::SegmentScheduler,
};

impl Master {
    /// The goal, unless the roster or the release has changed since it was set. It is for what the record has as coming.
    pub(super) fn goal(&self) -> Option<Goal> {
        let delivery = self.under_way()?;
        (delivery.roster_version == self.record.state.roster.version).then_some(delivery.goal)
    }

    /// The work for the release that bytes count towards, under whichever roster.
    pub(super) fn under_way(&self) -> Option<&Delivery> {
        self.delivery.as_ref().filter(|delivery| delivery.serial == self.record.state.open_serial())
    }

    /// Proposes the release once every member has asked for the goal's epoch and holds its slice, or would
    /// rather not wait for it.
    pub(super) fn propose_if_ready(&mut self, now: Time) {
        let Some(goal) = self.goal().filter(|_| self.election.is_won() && self.pending_release().is_none())
        else {
            return;
        };
        // Under such a goal a worker may drop the slice that it has reported.
        if goal.yields_room {
            return;
        }
        // Trainers that restart during a silence may have taken their request back, and be reading their old slice.
        if !self.members().all(|(_, slot)| self.asks_for_the_goal(slot) && slot.is_up_to_date(now)) {
            return;
        }
        if self.members().any(|(_, slot)| slot.kept_for.is_some()) {
            return;
        }
        let is_early = !self.members().all(|(_, slot)| slot.is_ready(goal.id));
        if is_early && !self.may_start_early(goal) {
            return;
        }
        // The poll must go out at once, while all that is still so.
        if !self.hears_quorum(now) || !self.introduce_joiners() {
            return;
        }
        let moved_bytes = self.members().filter_map(|(_, slot)| slot.progress(goal.id)?.ready);
        self.propose(ProposedRelease {
            epoch: goal.epoch,
            checkpoint: self.record.state.coming().and_then(|coming| coming.checkpoint),
            members: Some(self.record.state.roster.members.clone()),
            uncoded_bytes: moved_bytes.fold(0, u64::saturating_add),
            run: self.record.state.roster.run,
            is_early,
        });
    }

    /// Records a release that a quorum has accepted. Workers hear of it with their next directive.
    pub(super) fn release(&mut self, now: Time, accepted: ProposedRelease, out: &mut Outbox) {
        let ProposedRelease { epoch, checkpoint, members, uncoded_bytes, run, is_early } = accepted;
        self.begin_generation_if_due();
        let roster = &mut self.record.state.roster;
        if roster.run != run {
            (roster.run, roster.version) = (run, roster.version + 1);
        }
        let members = members.unwrap_or_else(|| self.record.state.roster.members.clone());
        let serial = self.record.state.serial() + 1;
        let asked_at = self.members().map(|(_, slot)| slot.asked_at);
        let last = self.record.epochs.last().filter(|last| last.serial + 1 == serial);
        let first_ask_s = asked_at.clone().min().unwrap_or(now).as_secs_f64();
        let (since_s, filling_s) =
            last.map_or((first_ask_s, 0.0), |last| (last.released_unix_s, last.filling_s));
        let elapsed_s = (now.as_secs_f64() - since_s).max(0.0);
        let mut figures = EpochFigures {
            serial,
            epoch,
            is_rest: checkpoint.is_some(),
            workers: members.count(),
            uncoded_bytes,
            period_s: (elapsed_s - filling_s).max(0.0),
            wait_s: (now - asked_at.max().unwrap_or(now)).as_secs_f64().min(elapsed_s),
            released_unix_s: now.as_secs_f64(),
            missing_share: if is_early { 1.0 } else { 0.0 },
            ..EpochFigures::default()
        };
        self.add_waits(now, &mut figures);
        self.accounts.close(&mut figures);
        tracing::info!(
            epoch,
            link_bytes = figures.link_bytes,
            period_s = figures.period_s,
            is_early,
            "releasing"
        );
        self.record.add_epoch(figures);
        let goal_was = self.record.state.coming();
        self.record.state.set_release(Release { serial, epoch, checkpoint, members });
        if is_early {
            self.begin_filling(goal_was);
        }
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
        let is_outdated = self.goal().is_some_and(|goal| {
            goal.yields_room != self.has_starved_member() || goal.early_start != self.early_start()
        });
        if has_turned || is_outdated || wanted != self.goal().map(|goal| (goal.epoch, goal.stream)) {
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
            self.accounts.abandon(state.open_serial());
        }
        let pace = recent_pace(&self.record.epochs, self.record.link.bits_per_second);
        let goal = wanted.map(|(epoch, stream)| {
            let (yields_room, early_start) = (self.has_starved_member(), self.early_start());
            Goal { id: self.goals_set, epoch, stream, pace, yields_room, early_start }
        });
        // A sender that was idle at the end of the last stream would take 20 s to win its share back.
        if goal.is_some_and(|goal| goal.early_start == Some(EarlyStart::Asked)) {
            self.relay_rates.level();
        }
        self.delivery = goal.map(|goal| {
            let segments = match goal {
                Goal { early_start: Some(_), .. } => self.scheduler_in_reading_order(),
                Goal { stream: Stream::Step, .. } => SegmentScheduler::new(state.spec.sizes.bytes() / 4),
                _ => SegmentScheduler::new(state.spec.sizes.bytes()),
            };
            Delivery::new(goal, state, segments, repeats)
        });
        self.update_senders_and_relays(out);
    }

    /// What the link should work towards.
    /// The next epoch is fetched before anyone asks. Turning to another undoes that work and the layout,
    /// so one confused trainer cannot: it takes a majority.
    fn goal_portion(&self) -> Option<Portion> {
        if self.record.state.is_filling {
            return self.record.state.coming();
        }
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
    pub(super) fn stream_to(&self, &Portion { epoch, ref checkpoint }: &Portion) -> Stream {
        let state = &self.record.state;
        let workers = state.roster.members.count();
        let has_peers = self.record.link.peers.is_some();
        if has_peers && self.begins_from_whole_slices() {
            Stream::Exchange
        } else if checkpoint.is_some() {
            Stream::Rest
        } else if has_peers {
            Stream::Owners
        } else if self.members().all(|(_, slot)| Budget::holds_whole_corpus(slot.disk, &state.spec, workers))
        {
            Stream::Everything
        } else if self.follows_the_layout(epoch) {
            Stream::Step
        } else {
            Stream::Fill
        }
    }

    /// Whether workers hold the layout from which a step leads to this epoch.
    /// Redoing the current epoch is a step too: most of it is already held, and so is not sent.
    pub(super) fn follows_the_layout(&self, epoch: Epoch) -> bool {
        let follows = |laid_out: Epoch| epoch > 0 && matches!(epoch.checked_sub(laid_out), Some(0 | 1));
        self.last_whole_epoch().is_some_and(follows)
    }

    /// The epoch whose layout the workers hold, if that is known. The rest of an epoch lays none of its own,
    /// and an early start lays it only as its stream goes on.
    fn last_whole_epoch(&self) -> Option<Epoch> {
        let state = &self.record.state;
        let release = state.release.as_ref()?;
        if release.checkpoint.is_none() {
            return (!state.is_filling && self.begins_from_whole_slices()).then_some(release.epoch);
        }
        let figures = self.record.epochs.iter().rfind(|figures| !figures.is_rest);
        figures.filter(|figures| figures.missing_share <= NEARLY_WHOLE).map(|figures| figures.epoch)
    }
}
