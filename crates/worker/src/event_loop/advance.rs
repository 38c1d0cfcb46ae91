//! The order in which the worker's parts take their turn.

use std::time::Duration;

use reshuffle_node::{Outbox, Time, machine::ms};
use reshuffle_wire::relay::ToRelay;

use super::Worker;
use crate::{
    cache::Demands,
    epoch::EpochState,
    job_record::WorkerRecord,
    receive::Reading,
    tasks::{DiskPool, ExchangePlan, OpenTask, Task},
    trainers::Resources,
};

/// How long a file that is longer than `--disk` waits for a master, who knows best what to keep.
const WAIT_TO_SHRINK: Duration = ms(500);

impl Worker {
    /// Gives each part its turn, as far as what it needs exists yet. Returns when the parts are next due.
    pub(super) fn advance(&mut self, now: Time, out: &mut Outbox) -> Option<Time> {
        self.open_the_store(now);
        self.storage.cache()?;
        self.keep_the_record(now);
        if !self.state.as_ref()?.is_directed() {
            return self.shrink_unasked(now);
        }
        self.turn_back_if_due(now);
        self.follow_the_plan(now, out);
        let serve_at = self.tend_links(now, out);
        // The cache first gets on with what has come, so that trainers and fetches go by the result.
        self.poll_the_cache(now);
        // Trainers come before the fetches, so that what they wait for is fetched first.
        let answer_at = self.answer_trainers(now, out);
        // A hold must end before the next stream's end is looked for, and once a fetch has gone out.
        self.hold_the_next_stream(now, out);
        let fetch_at = self.ask_for_samples(now, out);
        let held_at = self.hold_the_next_stream(now, out);
        // The cache then starts what those two have asked of it.
        let cache_at = self.poll_the_cache(now);
        let (state, cache) = self.state.as_ref().zip(self.storage.cache())?;
        let needs_at = self.needs.wake_at(cache).filter(|_| state.is_in_effect());
        let turn_at = (state.awaits_drain() && cache.is_drained()).then_some(now);
        [serve_at, answer_at, fetch_at, held_at, cache_at, needs_at, turn_at].into_iter().flatten().min()
    }

    fn open_the_store(&mut self, now: Time) {
        let Some(spec) = &self.spec else { return };
        let task = |read_errors| OpenTask {
            spec: spec.clone(),
            is_spec_saved: self.is_spec_saved,
            worker: self.name.clone(),
            fresh_identity: self.fresh_store_identity,
            read_errors,
            memory: self.memory,
            trust_hashes_for: self.trust_hashes_for,
        };
        self.storage.open_if_due(now, |read_errors| Task::Open(Box::new(task(read_errors))), &mut self.pool);
    }

    /// Updates the trainers' barrier, saves what has changed, and withholds a release until it is saved.
    fn keep_the_record(&mut self, now: Time) {
        let Some(cache) = self.storage.cache() else { return };
        let oldest_serial = |state: &Option<EpochState>| state.as_ref().map_or(0, EpochState::oldest_serial);
        let oldest_serial_was = oldest_serial(&self.state);
        if let Some(state) = self.state.as_mut().filter(|state| state.is_directed())
            && self.trainers.update_barrier(now, state)
        {
            self.receiver.expect_another_plan();
            self.needs.restart(now, state.goal_to_report_on());
        }
        let oldest_serial = oldest_serial(&self.state);
        if self.trainers.discards.update_saved(now) || oldest_serial != oldest_serial_was {
            self.record.note_change();
        }
        let (term, course, discards) = (self.master.term(), &self.course, self.trainers.discards.saved());
        if cache.policy.had_unknown_additions() {
            self.record.note_lost_additions();
        }
        let has_lost_additions = self.record.has_lost_additions();
        let record = |holder| WorkerRecord {
            term,
            holder,
            course: course.clone(),
            heritage: self.heritage.clone(),
            has_lost_additions,
            discards: discards.clone(),
            oldest_serial,
        };
        self.record.save_if_due(now, record, cache.store(), &mut self.pool);
        let Some(state) = &mut self.state else { return };
        // An operator may hear that a drop has passed before this worker does.
        let awaits_a_drop = self.record.holder().record().is_some_and(|it| {
            it.number > state.record_number && it.payload.spec.removals().len() > state.spec.removals().len()
        });
        state.withholds_the_slice = awaits_a_drop || !self.record.has_dealt_with(state.record_number);
    }

    /// While no master speaks, the cache is planned only if its file is longer than `--disk`.
    fn shrink_unasked(&mut self, now: Time) -> Option<Time> {
        let (state, cache) = self.state.as_mut().zip(self.storage.cache_mut())?;
        let is_too_long = self.disk.fixed_bytes().is_some_and(|it| cache.store().capacity_bytes() > it);
        if !is_too_long || now < *self.stops_waiting_at.get_or_insert(now + WAIT_TO_SHRINK) {
            return None;
        }
        state.aim_by_the_record();
        state.plan_if_due(
            self.heritage.as_ref(),
            self.trainers.rounds.misses.are_random(),
            self.least_tiled_bytes,
            cache,
            &mut self.pool,
        );
        state.apply_plan(now, cache);
        self.poll_the_cache(now)
    }

    fn follow_the_plan(&mut self, now: Time, out: &mut Outbox) {
        let (Some(state), Some(cache)) = (&mut self.state, self.storage.cache_mut()) else { return };
        if self.record.has_lost_additions() {
            cache.policy.distrust_added_samples();
        }
        state.plan_if_due(
            self.heritage.as_ref(),
            self.trainers.rounds.misses.are_random(),
            self.least_tiled_bytes,
            cache,
            &mut self.pool,
        );
        if !state.awaits_drain() {
            state.apply_plan(now, cache);
        }
        state.foresee_if_due(cache, &mut self.pool);
        self.demands.yields_room = state.goal.is_some_and(|goal| goal.yields_room);
        if let Some(line) = state.shortfall().filter(|_| state.is_at_the_start()) {
            out.fail(format!("worker {} {line}", self.name));
        }
    }

    /// Keeps up the links that bring samples, and serves other workers.
    fn tend_links(&mut self, now: Time, out: &mut Outbox) -> Option<Time> {
        let (state, cache) = (self.state.as_ref()?, self.storage.cache_mut()?);
        self.receiver.peers.follow(now, state.numbering.first_id(), state.exchange(), cache, out);
        self.receiver.upstream.follow_numbering(&state.numbering, out);
        let hello = |numbering| ToRelay::hello_worker(numbering, self.name.clone(), self.listed_by);
        self.demands.unrepaired_bytes = self.receiver.poll_upstream(now, hello, cache, out);
        let vouchers = &mut self.receiver.upstream.vouchers;
        self.server.poll(now, state.exchange_id(), cache, vouchers, &mut self.pool, out)
    }

    fn poll_the_cache(&mut self, now: Time) -> Option<Time> {
        let demands = Demands {
            must_drain: self.state.as_ref()?.must_drain(),
            is_being_read: self.server.is_reading(),
            is_being_listed: self.trainers.listings.is_scanning,
            may_put_off_checks: self.may_put_off_checks(),
            is_ahead: self.is_ahead(),
            ..self.demands
        };
        self.storage.cache_mut()?.poll(now, demands, &mut self.pool)
    }

    fn answer_trainers(&mut self, now: Time, out: &mut Outbox) -> Option<Time> {
        let (state, cache, pool) = (self.state.as_ref()?, self.storage.cache_mut()?, &mut self.pool);
        let released = state.released_samples().map_or(&[][..], |slice| slice);
        // The answers depend on what the stream will no longer bring.
        if state.is_in_effect() && state.is_filling() {
            self.receiver.fill_gaps(now, released, state, cache, out);
        }
        self.receiver.fetch_if_held_up(now, self.master.is_welcomed(), state, cache);
        // While there is no master, the stream stands still for all. To fetch instead would send the epoch twice.
        if !self.master.is_welcomed() || state.goal.is_none() {
            self.trainers.rounds.expect_progress(now);
        }
        let mut has_more = self.trainers.serve(now, Resources { state, cache, pool, out });
        let asked_for = self.trainers.asking(state).filter(|it| Some(it) == state.coming());
        let asked_for = asked_for.filter(|_| !state.is_ahead()).map(|it| it.id());
        // The last report does not speak for a request that is newer.
        let is_reported =
            self.last_report.asking.is_some() && (asked_for.is_none() || asked_for == self.demands.asked_for);
        let has_said_ready = is_reported && self.last_report.progress.is_some_and(|it| it.ready.is_some());
        self.demands = Demands { asked_for, has_said_ready, ..self.demands };
        self.receiver.fetch_labels(now, self.trainers.missing_names.to_fetch(now, released), out);
        has_more |= self.validation.serve(now, &self.trainers.rounds, Resources { state, cache, pool, out });
        has_more.then_some(now)
    }

    /// Asks peers and senders for what is missing, and tells the master what the stream may bring.
    fn ask_for_samples(&mut self, now: Time, out: &mut Outbox) -> Option<Time> {
        let (state, cache) = (self.state.as_ref().filter(|it| it.is_in_effect())?, self.storage.cache_mut()?);
        self.receiver.fetch_pinned(self.trainers.take_newly_missed());
        let slice = state.released_samples().map_or(&[][..], |slice| slice);
        let (awaited, waits_at) = (&self.trainers.awaited_samples(state), &self.trainers.waiting_positions());
        let awaited_position = self.trainers.awaited_position(state, cache).map(|it| it as usize);
        if let Some(position) = awaited_position.or(waits_at.first().copied()) {
            self.receiver.peers.go_on_from(ExchangePlan::round_of(position, slice.len()));
        }
        if !state.is_filling() {
            self.receiver.ahead = Default::default();
        } else if state.goal.is_some_and(|goal| goal.by_files.is_some()) {
            self.receiver.ahead.follow(waits_at, slice, cache);
        }
        self.receiver.fetch_awaited_repeats(now, awaited, cache);
        let positions = state.released().map(|slice| &*slice.positions);
        let reading = Reading { slice, positions, early_start: state.early_start(), awaited, waits_at };
        let due_at = self.receiver.poll(now, reading, cache, out);
        if let Some(task) = self.receiver.peers.next_task() {
            self.pool.submit(Task::FindHolders(Box::new(task)));
        }
        let pace = state.goal.map(|goal| goal.pace).unwrap_or_default();
        if state.is_ahead() && self.run_on.next.is_none() {
            self.needs.want_nothing();
        }
        if let Some(needs) = self.needs.poll(now, self.receiver.has_caught_up(), pace, cache) {
            self.master.send(&needs, out);
        }
        due_at
    }
}
