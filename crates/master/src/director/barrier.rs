//! Which epoch to work towards, and when to release it.

use std::collections::BTreeMap;

use reshuffle_node::{Outbox, Time};
use reshuffle_plan::{Budget, Epoch, Itinerary, Portion, Stream};
use reshuffle_wire::{
    control::{EarlyStart, Goal, GoalId, Release},
    status::EpochFigures,
};

use super::{
    Director, Phase,
    delivery::Delivery,
    early_start::NEARLY_WHOLE,
    legs::leg_after,
    pace::recent_pace,
    segments::{SegmentScheduler, blocks_at_relays},
};

impl Director {
    /// The goal, unless the roster or the release has changed since it was set. It is for what the record has as coming.
    pub(super) fn goal(&self) -> Option<Goal> {
        let delivery = self.under_way()?;
        (delivery.roster_version == self.state.roster.version).then_some(delivery.goal)
    }

    /// The work that senders do: the goal's, or the next stream if the link has run on.
    pub(super) fn sending(&self) -> Option<&Delivery> {
        self.goal().and(self.delivery.as_ref()).map(Delivery::sending)
    }

    /// The work for the release that bytes count towards, under whichever roster.
    pub(super) fn under_way(&self) -> Option<&Delivery> {
        self.delivery.as_ref().filter(|delivery| delivery.serial == self.state.open_serial())
    }

    /// The goal's release, and whether it is early, if by their last reports all members ask for it and hold their
    /// slices, or would rather not wait for them.
    fn release_asked_for(&self) -> Option<(Release, bool)> {
        // Under a goal that yields room, a worker may drop the slice that it has reported.
        let goal = self
            .goal()
            .filter(|goal| self.phase == Phase::Directing && !goal.yields_room)
            .filter(|&goal| self.ends_a_round() || self.may_start_early(goal))?;
        if !self.members().all(|(_, slot)| self.asks_for_the_goal(slot) && slot.kept_for.is_none()) {
            return None;
        }
        if !self.still_erasing().is_empty() {
            return None;
        }
        let all_are_ready = self.members().all(|(_, slot)| slot.is_ready(goal.id));
        let is_early = !all_are_ready || self.next_leg().is_some();
        let (Portion { epoch, checkpoint }, members) =
            (self.state.coming()?, self.state.roster.members.clone());
        let release = Release { serial: self.state.serial() + 1, epoch, checkpoint, members };
        (!self.state.is_filling && (all_are_ready || self.may_start_early(goal)))
            .then_some((release, is_early))
    }

    /// That release, once each member has confirmed it by being heard. Trainers that restart while their worker is
    /// silent may have taken their request back. Confirmations are latched, since in a large job some worker is silent at
    /// any moment.
    pub fn release_if_confirmed(&mut self, now: Time) -> Option<(Release, bool)> {
        let release = self.release_asked_for();
        for slot in self.workers.values_mut() {
            slot.has_confirmed = release.is_some() && (slot.has_confirmed || slot.is_up_to_date(now));
        }
        release.filter(|_| self.members().all(|(_, slot)| slot.has_confirmed))
    }

    /// Whether nothing but confirmations and the ballot stands before the release.
    pub(super) fn awaits_confirmations(&self) -> bool {
        self.release_asked_for().is_some()
    }

    /// Whether no member has taken its request back. One that has hung up may have, just before it voted.
    pub fn all_still_ask(&self) -> bool {
        self.members().all(|(_, slot)| self.asks_for_the_goal(slot))
    }

    /// The serial of the last release and the goal's portion, if every member asks for that.
    pub fn asked_by_all(&self) -> Option<(u64, Portion)> {
        self.all_still_ask().then(|| Some((self.state.serial(), self.state.coming()?)))?
    }

    pub fn note_release_proposed(&mut self, now: Time) {
        let Some(((release, is_early), goal)) = self.release_asked_for().zip(self.goal()) else { return };
        let moved_bytes = self.members().filter_map(|(_, slot)| slot.progress(goal.id)?.ready);
        let mut figures = EpochFigures {
            uncoded_bytes: moved_bytes.fold(0, u64::saturating_add),
            control_bytes: self.accounts.control_bytes,
            peer_bytes: self.accounts.peer_bytes.values().copied().fold(0, u64::saturating_add),
            ..self.times_of(now, &release, is_early)
        };
        figures.set_tally(self.accounts.total(release.serial));
        self.log.proposed = Some(figures);
    }

    pub fn note_no_release_proposed(&mut self) {
        if self.log.proposed.take().is_some() {
            self.workers.values_mut().for_each(|slot| slot.has_confirmed = false);
        }
    }

    /// The figures of a release that is made now, but for its bytes.
    fn times_of(&self, now: Time, release: &Release, is_early: bool) -> EpochFigures {
        let &Release { serial, epoch, ref checkpoint, ref members } = release;
        let asked_at = self.members().map(|(_, slot)| slot.asked_at);
        let last = self.log.epochs.last().filter(|last| last.serial + 1 == serial);
        let first_ask_s = asked_at.clone().min().unwrap_or(now).as_secs_f64();
        let (since_s, filling_s) =
            last.map_or((first_ask_s, 0.0), |last| (last.released_unix_s, last.filling_s));
        let elapsed_s = (now.as_secs_f64() - since_s).max(0.0);
        let mut figures = EpochFigures {
            serial,
            epoch,
            is_rest: checkpoint.is_some(),
            workers: members.count(),
            members_digest: Some(members.digest()),
            period_s: (elapsed_s - filling_s).max(0.0),
            wait_s: (now - asked_at.max().unwrap_or(now)).as_secs_f64().min(elapsed_s),
            released_unix_s: now.as_secs_f64(),
            missing_share: if is_early { 1.0 } else { 0.0 },
            ..EpochFigures::default()
        };
        self.add_waits(now, &mut figures);
        figures
    }

    /// Goes on from a release that has been committed. Workers hear of it with their next directive.
    pub(super) fn release(&mut self, now: Time, release: Release, is_early: bool) {
        let uncoded_bytes = self.log.proposed.take().map_or(0, |figures| figures.uncoded_bytes);
        let mut figures = EpochFigures { uncoded_bytes, ..self.times_of(now, &release, is_early) };
        self.accounts.close(&mut figures);
        tracing::info!(
            epoch = release.epoch,
            link_bytes = figures.link_bytes,
            period_s = figures.period_s,
            is_early,
            "releasing"
        );
        self.log.add_epoch(figures);
        self.workers.values_mut().for_each(|slot| slot.was_turned_away = false);
        let goal_was = self.state.coming();
        let (is_the_goal, leg_was) = (goal_was == Some(release.portion()), self.state.leg);
        // Unless trainers asked for an early start, the goal's round is whole.
        let next_leg = self.goal().filter(|goal| goal.early_start.is_none()).and(self.next_leg());
        self.moved_in_earlier_rounds = next_leg.map_or(0, |_| uncoded_bytes);
        self.state.set_release(Some(release));
        if is_early {
            self.begin_filling(goal_was);
            self.state.leg = next_leg.or(leg_was).filter(|_| is_the_goal);
        } else if is_the_goal {
            self.take_up_the_run_on();
        }

        self.is_log_to_be_saved = true;
    }

    /// Sets a new goal if the roster, the release, what trainers ask for or the need for room has changed.
    pub(super) fn choose_goal(&mut self, out: &mut Outbox) {
        // Another goal would make workers drop slices that may be about to be released.
        if self.log.proposed.is_some() {
            return;
        }
        let portion = self.goal_portion();
        let wanted = portion.as_ref().map(|portion| (portion.epoch, self.stream_to(portion)));
        let turn = portion.filter(|portion| Some(portion) != self.state.coming().as_ref());
        let has_turned = turn.is_some();
        if let Some(portion) = turn {
            self.state.set_coming(portion);
            self.is_log_to_be_saved = true;
        }
        let is_outdated = self.goal().is_some_and(|goal| {
            goal.yields_room != self.has_starved_member()
                || goal.early_start != self.early_start()
                || goal.by_files != self.file_order(goal.stream, goal.early_start.is_some())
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
        self.log.course = self.state.course(self.term, GoalId(self.goals_set));
        tracing::debug!(id = self.goals_set, ?wanted, repeats, "setting a goal");
        let state = &self.state;
        if self.under_way().zip(wanted).is_some_and(|(delivery, (epoch, _))| delivery.goal.epoch != epoch) {
            self.accounts.abandon(state.open_serial());
        }
        let pace = recent_pace(&self.log.epochs, self.log.link.bits_per_second);
        let mut next_leg = None;
        let goal = wanted.map(|(epoch, stream)| {
            let (yields_room, early_start) = (self.has_starved_member(), self.early_start());
            let itinerary = Itinerary::new(&self.spec(), epoch);
            let leg = self.leg_for(stream, &itinerary);
            next_leg = leg_after(leg, stream, &itinerary);
            let first_step = state.coming().map(|it| it.first_step()).filter(|&step| step > 0);
            Goal {
                id: GoalId(self.goals_set),
                epoch,
                stream,
                leg,
                pace,
                yields_room,
                early_start,
                first_step,
                by_files: self.file_order(stream, early_start.is_some()),
            }
        });
        // A sender that was held up at the end of the last stream would take 4 s to win its share back.
        if goal.is_some_and(|goal| goal.early_start == Some(EarlyStart::Asked)) {
            self.relay_rates.level();
        }
        self.delivery =
            goal.map(|goal| Delivery::new(goal, next_leg, state, self.scheduler_for(goal), repeats));
        self.update_senders_and_relays(out);
    }

    pub(super) fn scheduler_for(&self, goal: Goal) -> SegmentScheduler {
        let relays = if self.log.link.uses_relays() { self.relays.len() } else { 0 };
        let senders = self.nodes.values().filter(|node| node.kind.report().is_some()).count();
        let relays = blocks_at_relays(relays, senders);
        match goal {
            Goal { by_files: Some(_), .. } => SegmentScheduler::by_files(self.spec().sizes.bytes()),
            Goal { early_start: Some(_), .. } if !self.has_rounds() => self.scheduler_in_reading_order(),
            Goal { stream, .. } if self.spec().schedule().is_some() && stream != Stream::Everything => {
                SegmentScheduler::new(self.spec().epoch_bytes(), relays)
            }
            Goal { stream: Stream::Step, .. } => SegmentScheduler::new(self.spec().sizes.bytes() / 4, relays),
            _ => SegmentScheduler::new(self.spec().sizes.bytes(), relays),
        }
    }

    /// What the link should work towards.
    /// The next epoch is fetched before anyone asks. Turning to another undoes that work and the layout,
    /// so one confused trainer cannot: it takes a majority.
    fn goal_portion(&self) -> Option<Portion> {
        if self.state.is_filling {
            return self.state.coming();
        }
        let mut asks = BTreeMap::new();
        for portion in self.members().filter_map(|(_, slot)| self.requested(slot)) {
            asks.entry(portion.id()).or_insert((portion, 0)).1 += 1;
        }
        let state = &self.state;
        match asks.into_values().max_by_key(|&(_, asks)| asks) {
            Some((favourite, asks)) if asks * 2 > state.roster.members.count() => Some(favourite),
            favourite => state
                .coming()
                .or(favourite.map(|(portion, _)| portion))
                .or_else(|| self.unasked_first_epoch()),
        }
    }

    /// How the layout of this portion can be reached from what workers hold.
    pub(super) fn stream_to(&self, portion: &Portion) -> Stream {
        let goes_on = self.leg_reached_in(portion).is_some();
        let state = &self.state;
        let workers = state.roster.members.count();
        let has_peers = self.log.link.peers.is_some();
        let is_inherited = state.release.is_none() && self.members().any(|(_, slot)| slot.is_heir);
        if has_peers && (goes_on || is_inherited || self.begins_from_whole_slices()) {
            Stream::Exchange
        } else if !self.lays_a_layout(portion) {
            if self.is_over_a_pass(portion) { Stream::Owners } else { Stream::Rest }
        } else if has_peers {
            Stream::Owners
        } else if self.members().all(|(_, slot)| Budget::holds_whole_corpus(slot.disk, &self.spec(), workers))
        {
            Stream::Everything
        } else if goes_on || (self.follows_the_layout(portion.epoch) && !self.fills_every_epoch()) {
            Stream::Step
        } else {
            Stream::Fill
        }
    }

    fn fills_every_epoch(&self) -> bool {
        let spec = self.spec();
        if self.fills_every_epoch.get().0 != spec.sizes.samples() {
            self.fills_every_epoch.set((spec.sizes.samples(), spec.fills_every_epoch()));
        }
        self.fills_every_epoch.get().1
    }

    /// Whether the rest of an epoch repeats samples so often that to send each once costs less than all fetches.
    fn is_over_a_pass(&self, rest: &Portion) -> bool {
        let spec = self.spec();
        let Some(grid) = &spec.grid else { return false };
        let left = 1.0 - f64::from(rest.first_step()) / grid.most_steps(&spec.sizes) as f64;
        left * spec.epoch_bytes() as f64 > spec.sizes.bytes() as f64
    }

    /// Whether workers hold the layout from which a step leads to this epoch.
    /// Redoing the current epoch is a step too: most of it is already held, and so is not sent.
    pub(super) fn follows_the_layout(&self, epoch: Epoch) -> bool {
        let follows = |laid_out: Epoch| epoch > 0 && matches!(epoch.checked_sub(laid_out), Some(0 | 1));
        self.last_whole_epoch().is_some_and(follows)
    }

    /// The epoch whose layout the workers hold, if that is known. The rest of an epoch lays none of its own,
    /// and an early start lays it only as its stream goes on.
    pub(super) fn last_whole_epoch(&self) -> Option<Epoch> {
        let state = &self.state;
        let release = state.release.as_ref()?;
        if self.lays_a_layout(&release.portion()) {
            return (!state.is_filling && self.begins_from_whole_slices()).then_some(release.epoch);
        }
        let figures = self.log.epochs.iter().rfind(|figures| !figures.is_rest);
        figures
            .filter(|figures| figures.missing_share <= NEARLY_WHOLE && !self.is_lost(figures.serial))
            .map(|figures| figures.epoch)
    }
}
