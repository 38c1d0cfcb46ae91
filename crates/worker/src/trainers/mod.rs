//! The local trainers: their requests, and who still waits for an answer.
//!
//! Sample bytes do not pass through here. A trainer is told where they lie, and reads and hashes them itself.
//!
//! | module | knows |
//! |---|---|
//! | `answers` | what each request is answered with |
//! | `barrier` | which epoch each local rank has asked for |
//! | `discards` | which samples they have let go, and what to fetch if they come back to those |
//! | `drops` | which samples of the slice have been dropped from the corpus |
//! | `fillers` | the slice's last samples, where they fill holes before their round has come |
//! | `holdings` | what they say that they were handed before the worker restarted |
//! | `lease` | the file that says whether the released slice may still be read |
//! | `listing` | the list of a slice, which trainers map |
//! | `lookup` | how to get its samples ready for a trainer |
//! | `names` | the keys of later rounds, which are fetched without their samples |
//! | `pace` | how far and how fast they read |
//! | `read_wait` | how long they have waited for those |
//! | `record_check` | whether a master has shown, since a request came, that no drop is missing |
//! | `repeats` | the samples that the slice has more than once |
//! | `rounds` | what to keep and how long a read waits, where the slice comes a round at a time |
//! | `slice_listings` | which slices are listed, and when |
//! | `validation` | the requests for the validation split, which touch none of the above |
//! | `waiters` | the connections that wait for an answer, of either kind |

mod answers;
mod barrier;
mod discards;
mod drops;
mod fillers;
mod holdings;
mod lease;
mod listing;
mod lookup;
mod misses;
mod names;
mod pace;
mod read_wait;
mod record_check;
mod repeats;
mod rounds;
mod slice_listings;
mod validation;
mod waiters;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    ops::Range,
    time::Duration,
};

use reshuffle_marks::mark;
use reshuffle_node::{LinkId, Outbox, Time, names::some_of};
use reshuffle_plan::{Membership, Portion, SampleId};
use reshuffle_store::PREFETCHED;
use reshuffle_wire::{
    control::{EarlyStart, Release},
    local::{self, Holding, Lease, LeaseNote, NO_LEASE, Refusal, Request, Response},
};

use self::{
    barrier::{Ask, Barrier},
    discards::Discards,
    drops::KnownDrops,
    holdings::Holdings,
    lease::LeaseFile,
    listing::{Listing, POSITIONS_A_TURN},
    lookup::LookupPhase,
    names::MissingNames,
    read_wait::ReadWait,
    record_check::{RecordCheck, Ticket},
    rounds::Rounds,
    slice_listings::SliceListings,
    waiters::Waiters,
};
pub use self::{
    discards::SavedDiscards, repeats::Repeats, rounds::ArrivingSlice, validation::ValidationSessions,
};
use super::{cache::SampleCache, config::TrainerFiles, epoch::EpochState, tasks::DiskPool};

/// A read that waits needs several turns of the loop, so those are kept short.
const PINS_BESIDE_A_READ: usize = 2048;

/// What the event loop lends to answer trainers with.
pub struct Resources<'a> {
    pub state: &'a EpochState,
    pub cache: &'a mut SampleCache,
    pub pool: &'a mut dyn DiskPool,
    pub out: &'a mut Outbox,
}

pub struct TrainerSessions {
    name: String,
    files: TrainerFiles,
    age_of: fn(Duration) -> Duration,
    barrier: Barrier,
    drops: KnownDrops,
    holdings: Holdings,
    /// A rank may still read an earlier slice than the last release's, and has yet to say.
    awaits_a_rank: bool,
    lease_file: LeaseFile,
    pub listings: SliceListings,
    /// The positions that have yet to be pinned since a trainer last asked for the whole slice.
    to_pin: Range<usize>,
    /// The samples at those positions that the fetcher has yet to hear of.
    newly_missed: Vec<SampleId>,
    /// Kept only with readers, where the master asks it before an addition.
    pub has_handed_out: bool,
    /// The local ranks that have been handed the released slice.
    served_ranks: BTreeSet<u16>,
    pub discards: Discards,
    read_wait: ReadWait,
    pub pace: pace::Pace,
    pub record_check: RecordCheck,
    pub rounds: Rounds,
    pub missing_names: MissingNames,
    waiters: Waiters<Waiter>,
    /// The lease on the released slice that all of the above were last held against.
    known_lease: Option<Lease>,
    slice_use: SliceUse,
}

/// What trainers do with the released slice.
#[derive(Clone, Copy, PartialEq)]
enum SliceUse {
    /// The slice has not been worked out yet.
    NotBegun,
    /// The slice was released early, and its stream still runs.
    Arriving,
    Reading,
    /// All have asked for the coming epoch, so its samples need no keeping.
    GivenUp,
}

struct Waiter {
    request: Request,
    phase: LookupPhase,
    /// The ticket of a request for a slice, while the worker may lack a drop from before it.
    ticket: Option<Ticket>,
}

impl Waiter {
    fn reads_the_slice(&self, state: &EpochState) -> bool {
        state.leased().is_some_and(|(_, lease)| lease_in(&self.request) == Some(lease))
    }
}

fn lease_in(request: &Request) -> Option<Lease> {
    match *request {
        Request::Reopen { lease }
        | Request::Locate { lease, .. }
        | Request::Await { lease, .. }
        | Request::Name { lease, .. } => Some(lease),
        _ => None,
    }
}

fn position_in(request: &Request) -> Option<u32> {
    match *request {
        Request::Await { position, .. }
        | Request::Name { position, .. }
        | Request::Locate { position, .. } => Some(position),
        _ => None,
    }
}

impl TrainerSessions {
    pub fn new(
        name: String,
        files: TrainerFiles,
        age_of: fn(Duration) -> Duration,
        discards: SavedDiscards,
    ) -> Self {
        Self {
            name,
            lease_file: LeaseFile::new(files.write_lease.clone()),
            listings: SliceListings::new(files.new_list, files.long_slice_samples),
            files,
            age_of,
            barrier: Barrier::default(),
            drops: KnownDrops::default(),
            holdings: Holdings::default(),
            awaits_a_rank: false,
            to_pin: 0..0,
            newly_missed: Vec::new(),
            has_handed_out: false,
            served_ranks: BTreeSet::new(),
            discards: Discards::restored(discards),
            read_wait: ReadWait::default(),
            pace: Default::default(),
            record_check: RecordCheck::default(),
            rounds: Rounds::default(),
            missing_names: MissingNames::default(),
            waiters: Waiters::default(),
            known_lease: None,
            slice_use: SliceUse::NotBegun,
        }
    }

    /// Takes a request that may have to wait. [`Self::serve`] answers it.
    pub fn take(
        &mut self,
        now: Time,
        link: LinkId,
        request: Request,
        state: Option<&EpochState>,
        out: &mut Outbox,
    ) {
        self.hung_up(link);
        if let Request::Reads(reads) = request {
            return self.pace.add(now, reads);
        }
        if let Request::Fillers { lease, first } = request {
            if self.known_lease == Some(lease) {
                self.rounds.fillers.begin_at(first as usize);
            }
            return;
        }
        if let (Request::Epoch { rank, made_at, .. }, Some(ask)) = (&request, Ask::of(&request)) {
            if rank.index >= rank.of {
                let line =
                    format!("local rank {} of {} does not exist; count ranks from 0", rank.index, rank.of);
                out.send(link, &Response::Refused(Refusal::Invalid(line)));
                return;
            }
            if let Some(Err(error)) = state.map(|state| ask.portion.check_kind(&state.spec)) {
                out.send(link, &Response::Refused(Refusal::Invalid(error.to_string())));
                return;
            }
            self.holdings.note_ask(*rank, &ask);
            let made_at = now.saturating_sub((self.age_of)(*made_at));
            if state.is_some_and(|state| ask.is_met(state)) {
                self.barrier.take_back(*rank, link);
            } else {
                self.barrier.ask(*rank, ask, link, made_at);
            }
        }
        let ticket = matches!(request, Request::Epoch { .. }).then(|| self.record_check.issue(now));
        self.waiters.insert(now, link, Waiter { request, ticket, phase: LookupPhase::New });
    }

    pub fn note_holding(&mut self, holding: Holding) {
        self.holdings.add(holding);
    }

    /// No local trainer expects to read these positions again, so their room may go to the next epoch.
    pub fn discard(&mut self, lease: Lease, positions: &[u32], state: &EpochState, cache: &mut SampleCache) {
        if state.leased().is_none_or(|(_, current)| current != lease) {
            return;
        }
        self.discards.announce(lease);
        if let Some(plan) = state.released().or(state.just_released()) {
            self.discards.queue(positions, plan.samples.len());
        }
        self.apply_discards(state, cache);
    }

    /// Returns whether some are left for the next turn.
    fn apply_discards(&mut self, state: &EpochState, cache: &mut SampleCache) -> bool {
        let Some(((_, lease), slice)) = state.leased().zip(state.released_samples()) else { return false };
        // The pins are those of the next slice.
        if state.is_ahead() {
            return false;
        }
        self.discards.follow(lease, slice, state.released_repeats());
        self.discards.apply_queued(slice, cache);
        self.discards.has_queued()
    }

    pub fn hung_up(&mut self, link: LinkId) {
        self.waiters.remove(link);
        self.barrier.hung_up(link);
    }

    pub fn has_waiters(&self) -> bool {
        !self.waiters.is_empty()
    }

    /// No request is passed on, and no slice handed out, until the lease file says so.
    pub fn wait_for_the_lease_file(&self) -> bool {
        self.has_waiters() && self.lease_file.is_behind()
    }

    pub fn finish_lease_write(&mut self, now: Time, written: Option<LeaseNote>) {
        self.lease_file.finish_write(now, written);
    }

    pub fn problem(&self) -> Option<String> {
        self.lease_file.problem()
    }

    /// What all local ranks have asked for. The master hears of it only once their lease is revoked.
    pub fn asking(&self, state: &EpochState) -> Option<Portion> {
        self.barrier.asking(state, &self.name).filter(|_| self.lease_file.says(NO_LEASE))
    }

    /// The epoch that trainers still read, after a later one was released on a request that they had taken back.
    /// The trainers of other workers may have gone back to it too, and they need every member to ask.
    pub fn asking_again(&self, state: &EpochState) -> Option<Portion> {
        let (release, _) =
            state.leased().filter(|_| state.is_behind() && self.barrier.first_ask().is_none())?;
        (release.members == state.job.roster.members).then(|| release.portion())
    }

    /// The members that each request at the barrier names, if it names any.
    pub fn named_members(&self) -> impl Iterator<Item = Option<&Membership>> {
        self.barrier.named_members()
    }

    /// The first position that local ranks will read, if all have asked for an early start.
    pub fn early_start(&self) -> Option<u32> {
        self.barrier.early_start()
    }

    /// The position in the coming slice that a stream in reading order should bring next: the first that a
    /// read waits for, since loader processes read ahead; or before the release, the first that will be read.
    pub fn awaited_position(&self, state: &EpochState, cache: &SampleCache) -> Option<u32> {
        if state.goal.filter(|_| state.spec.rounds() == 1).and(state.early_start())? == EarlyStart::Asked {
            return self.early_start();
        }
        let mut reads = self.waiting_reads(state).into_iter();
        reads.find(|&(_, sample)| cache.plan().is_on_its_way(sample)).map(|(position, _)| position)
    }

    /// After an early release, the samples that reads wait for, in training order.
    pub fn awaited_samples(&self, state: &EpochState) -> Vec<SampleId> {
        if !state.is_filling() {
            return Vec::new();
        }
        self.waiting_reads(state).into_values().collect()
    }

    /// The positions that reads wait for, in order.
    pub fn waiting_positions(&self) -> Vec<usize> {
        let mut positions =
            Vec::from_iter(self.waiters.values().filter_map(|it| Some(position_in(&it.request)? as usize)));
        positions.sort_unstable();
        positions
    }

    /// By position in the released slice.
    fn waiting_reads(&self, state: &EpochState) -> BTreeMap<u32, SampleId> {
        let reads = self.waiters.values().filter_map(|waiter| {
            let position = position_in(&waiter.request)?;
            Some((position, *state.released_samples()?.get(position as usize)?))
        });
        reads.collect()
    }

    pub fn asked_ago(&self, now: Time) -> Duration {
        self.barrier.asked_ago(now)
    }

    /// How long trainers have waited for samples since the last release.
    pub fn read_wait(&self, now: Time) -> Duration {
        self.read_wait.total(now)
    }

    pub fn is_read_waiting(&self) -> bool {
        self.read_wait.is_under_way()
    }

    /// Counts the time for which a read has waited. Call it at every poll, after [`Self::serve`].
    pub fn count_read_wait(&mut self, now: Time, state: &EpochState) {
        let is_past_the_barrier =
            |waiter: &Waiter| Ask::of(&waiter.request).is_none_or(|ask| ask.is_met(state));
        self.read_wait.set(now, state.job.serial(), self.waiters.values().any(is_past_the_barrier));
    }

    /// Answers whoever can be answered, once [`Self::update_barrier`] has been called. Returns whether it stopped
    /// early, and should be called again at once.
    pub fn serve(&mut self, now: Time, Resources { state, cache, pool, out }: Resources) -> bool {
        let lease = self.open_lease(state).map_or(NO_LEASE, |(_, lease)| lease);
        let stamp = self.drops.changes.of(state).stamp.clone();
        self.lease_file.set(now, LeaseNote { lease, stamp }, pool);
        let has_discards_left = self.apply_discards(state, cache);
        self.discards.end_turn();
        if let Some(slice) = state.arriving_slice() {
            self.rounds.awaited = self.waiting_reads(state).into_values().collect();
            self.rounds.follow(now, slice, self.asking(state).is_some(), &self.discards, cache);
            self.rounds.set_first_read(self.waiting_positions().first().copied());
            let wanted = self.waiters.values().filter_map(|it| {
                if let Request::Name { position, .. } = it.request { Some(position as usize) } else { None }
            });
            if let Some(listing) = self.listings.released() {
                self.missing_names.follow(now, wanted, slice.samples, listing, cache);
            }
        }
        self.listings.follow(state, cache);
        if state.is_in_effect() && !state.is_ahead() {
            self.update_slice_use(state, cache);
        } else if self.slice_use == SliceUse::GivenUp {
            // Trainers may come back for it and leave again before the next plan, so it is given up anew then.
            self.slice_use = SliceUse::Reading;
        }
        let mut waiters = mem::take(&mut self.waiters);
        waiters.answer_each(out, |link, waiter| {
            waiter.ticket.take_if(|&mut ticket| {
                let is_reader = matches!(waiter.request, Request::Epoch { in_hand, .. } if in_hand == lease && lease != NO_LEASE);
                state.spec.grid.is_none()
                    || self.record_check.is_confirmed(ticket)
                    || is_reader && ticket.has_reader_waited_enough(now)
            });
            self.answer(link, waiter, state, cache)
        });
        self.waiters = waiters;
        self.pin_some(state, cache);
        self.listings.begin_reads(cache, pool) || !self.to_pin.is_empty() || has_discards_left
    }

    /// The number of a `CheckRecord` that is due, for a trainer that asks for the released slice.
    pub fn record_check_to_send(&mut self, state: &EpochState) -> Option<u64> {
        state.spec.grid.as_ref()?;
        self.waiters.values().find_map(|waiter| {
            let ticket =
                waiter.ticket.filter(|_| Ask::of(&waiter.request).is_some_and(|ask| ask.is_met(state)));
            self.record_check.question_for(ticket?)
        })
    }

    fn pin_some(&mut self, state: &EpochState, cache: &mut SampleCache) {
        let slice = state.released_samples().map_or(&[][..], |slice| slice);
        if cache.plan().unread_samples() as usize == slice.len() {
            self.to_pin = 0..0;
        }
        let at_once = if self.waiting_positions().is_empty() { POSITIONS_A_TURN } else { PINS_BESIDE_A_READ };
        let kept = self.to_pin.by_ref().take(at_once).filter(|&it| !self.discards.contains(it));
        for samples in
            Vec::from_iter(kept.filter_map(|position| slice.get(position).copied())).chunks(PREFETCHED)
        {
            cache.plan().prefetch_samples(samples.iter().copied());
            let is_missed =
                |&&sample: &&_| cache.policy.pin_unannounced(sample) && !cache.plan().holds(sample);
            self.newly_missed.extend(samples.iter().filter(is_missed));
        }
    }

    /// The missing samples of the released slice that have been pinned since the last call, in reading order.
    pub fn take_newly_missed(&mut self) -> Vec<SampleId> {
        mem::take(&mut self.newly_missed)
    }

    /// What only this worker knows to be in the way of its waiting trainers.
    pub fn obstacle(&self, state: &EpochState) -> Option<String> {
        let (name, roster) = (&self.name, &state.job.roster.members);
        let Some(first) = self.barrier.first_ask() else {
            let mut leases = self.waiters.values().filter_map(|waiter| lease_in(&waiter.request));
            if let Some(release) = leases.find_map(|lease| self.holdings.ahead(lease, state)) {
                return Some(format!(
                    "a master that has released {}; if the job has gone back, restart the trainers",
                    release.portion()
                ));
            }
            let is_unsure = state.is_unsure()
                && self.has_waiters()
                && !self.waiters.values().any(|it| it.reads_the_slice(state));
            return is_unsure.then(|| format!("the trainers on {name} {}", local::TO_CLAIM_A_SLICE));
        };
        let silent_ranks: Vec<_> =
            self.barrier.ranks_not_asking_for(&first.portion).take(16).map(|it| it.to_string()).collect();
        let missed = state.job.release_since_launch().map(Release::portion);
        let missed = missed.filter(|missed| {
            state.leased().is_none() && first.for_nodes(state) == *missed && first.members.is_none()
        });
        if !state.is_member() {
            Some(format!("{name} to become a member (`reshuffle members RUN add {name}`)"))
        } else if self.barrier.only_strangers_have_asked()
            && self.waiters.values().any(|it| it.reads_the_slice(state))
        {
            Some(format!("another program on {name} to stop asking for {}", first.portion))
        } else if let Some(missed) = missed {
            Some(format!(
                "{missed} to be redone, since it was released without {name}; ask for the next, or give members= on every member"
            ))
        } else if self.barrier.has_rival_of(&first.portion) {
            Some(format!("{} (the local ranks of {name} differ)", local::TO_ASK_ALIKE))
        } else if !silent_ranks.is_empty() {
            Some(format!("local rank {} of {name} to ask for {}", silent_ranks.join(", "), first.portion))
        } else if self.barrier.asking(state, &self.name).is_none() {
            let members = some_of(roster.names().iter());
            Some(format!("the membership to become the one asked for (it is {members})"))
        } else {
            None
        }
    }

    /// Tells those who wait how things stand, a few times a second.
    pub fn reassure(&mut self, now: Time, progress: impl Fn(&Self) -> local::Progress, out: &mut Outbox) {
        if self.waiters.need_reassurance(now) {
            self.waiters.reassure(now, progress(self), out);
        }
    }

    /// Brings the barrier up to date with the master's last word, and `state` with the trainers'. This needs no plan,
    /// so after a restart a trainer that still has its list reads on while that is worked out.
    /// Returns whether trainers have turned to another slice, which takes a new plan.
    pub fn update_barrier(&mut self, now: Time, state: &mut EpochState) -> bool {
        let lease_was = state.leased().map(|(_, lease)| lease);
        let rank = |it: &Waiter| if let Request::Epoch { rank, .. } = it.request { Some(rank) } else { None };
        let asking = Vec::from_iter(self.waiters.values().filter_map(rank));
        state.rule_out_a_skipped_slice(!self.barrier.holders.is_empty());
        self.awaits_a_rank = self.holdings.tell(now, &asking, &*self.files.has_had_a_slice, state);
        self.settle_asks(now, state);
        self.note_readers(now, state);
        // The barrier keeps no ask that is refused, but its rank has left the slice all the same.
        let have_left = |ranks: u16| {
            self.barrier.holders.iter().all(|it| *it == ranks)
                && self.holdings.have_all_moved_on(ranks, state)
        };
        mark!(
            "a removed worker's ranks have asked for another slice",
            self.is_removed(state) && asking.iter().any(|rank| have_left(rank.of))
        );
        mark!(
            "a removed worker's ranks ask for the epoch that they have",
            self.is_removed(state)
                && state.leased().is_some()
                && asking.iter().any(|rank| !have_left(rank.of))
        );
        if self.barrier.all_have_asked()
            || self.is_removed(state) && asking.iter().any(|rank| have_left(rank.of))
        {
            self.to_pin = 0..0;
            state.let_go_of_the_slice();
            // What they have asked for may have been released already.
            self.settle_asks(now, state);
            self.note_readers(now, state);
        }
        if mem::replace(&mut self.known_lease, state.leased().map(|(_, lease)| lease)) != self.known_lease {
            self.slice_use = SliceUse::NotBegun;
            self.missing_names = MissingNames::default();
            self.rounds.forget_the_slice();
            self.listings.forget_released();
            self.served_ranks.clear();
            self.discards.forget_queued();
            self.barrier.holders.clear();
            self.to_pin = 0..0;
            for waiter in self.waiters.values_mut() {
                waiter.phase = LookupPhase::New;
            }
        }
        self.barrier.holders.extend(self.holdings.settle(state));
        self.known_lease != lease_was
    }

    fn note_readers(&mut self, now: Time, state: &mut EpochState) {
        if self.waiters.values().any(|waiter| waiter.reads_the_slice(state)) {
            self.barrier.drop_strangers();
        }
        if self.barrier.all_have_asked() || self.awaits_a_rank {
            return;
        }
        for Waiter { request, .. } in self.waiters.values() {
            let is_met = |ask: &Ask| ask.is_met(state);
            let asked = || Ask::of(request).filter(is_met).and(state.leased());
            if let Some(lease) = lease_in(request).or_else(|| Some(asked()?.1)) {
                state.note_reader(lease);
            }
        }
        self.settle_asks(now, state);
    }

    fn settle_asks(&mut self, now: Time, state: &EpochState) {
        let is_removed = self.is_removed(state);
        let is_refused = |ask: &Ask| is_removed || ask.portion.check_kind(&state.spec).is_err();
        self.barrier.withdraw(|ask| is_refused(ask) || ask.is_met(state));
        for (link, Waiter { request, .. }) in self.waiters.iter() {
            let (Request::Epoch { rank, .. }, Some(ask)) = (request, Ask::of(request)) else { continue };
            if ask.is_met(state) {
                self.barrier.take_back(*rank, link);
            } else if !is_refused(&ask) {
                // It may have been waiting for the slice before this one, which now takes a release of its own.
                self.barrier.renew(*rank, ask, link, now);
            }
        }
    }

    fn is_removed(&self, state: &EpochState) -> bool {
        state.job.roster.has_left(&self.name)
    }

    /// The released slice stays open until all local ranks have asked for another.
    fn open_lease<'a>(&self, state: &'a EpochState) -> Option<(&'a Release, Lease)> {
        state.leased().filter(|_| !self.barrier.all_have_asked())
    }

    fn update_slice_use(&mut self, state: &EpochState, cache: &mut SampleCache) {
        let has_arrived = self.slice_use == SliceUse::Arriving && !state.is_filling();
        if self.slice_use == SliceUse::NotBegun || has_arrived {
            // Now, before a discard can take a sample's name with it.
            self.listings.released().into_iter().for_each(Listing::sweep);
        }
        if let Some(slice) = state.released_samples().filter(|_| has_arrived) {
            self.discards.repeat(slice, cache);
        }
        // Until the master makes the epoch asked for its goal, room made here would be filled with the wrong one.
        let asked = self.asking(state);
        let slice_use = if state.is_filling() {
            SliceUse::Arriving
        } else if asked.is_some() && asked.as_ref() == state.coming() {
            SliceUse::GivenUp
        } else {
            SliceUse::Reading
        };
        if mem::replace(&mut self.slice_use, slice_use) != slice_use && slice_use == SliceUse::GivenUp {
            tracing::debug!(?asked, "trainers have given up their slice");
            cache.policy.unpin_all();
        }
    }
}
