//! A disk whose store is not open yet: the job is unknown, or a write or a sync failed at the last attempt.

use std::time::Duration;

use reshuffle_store::{Disk, OpenError, Store};
use reshuffle_wire::control::{Directive, GoalId, JobState, Order};

use super::{Worker, shelf::Shelf};
use crate::{Outbox, Time, machine::ms};

const TRY_AGAIN_AFTER: Duration = ms(1000);

pub struct Unopened {
    disk: Box<dyn Disk>,
    problem: Option<String>,
    pub held: HeldOrders,
    due: Option<Time>,
}

/// The master says each thing once, so what it says meanwhile is kept for when the store is open.
#[derive(Default)]
pub struct HeldOrders {
    directive: Option<Directive>,
    stream_over: Option<GoalId>,
}

impl Unopened {
    pub fn new(disk: Box<dyn Disk>) -> Self {
        Self { disk, problem: None, held: HeldOrders::default(), due: None }
    }

    fn after(error: &OpenError, disk: Box<dyn Disk>, held: HeldOrders) -> Self {
        Self { disk, problem: Some(error.to_string()), held, due: None }
    }

    /// The pause counts from the first look after a failure. An attempt may hash for minutes, and the
    /// worker needs time between two to reach its master and complain.
    fn is_due(&mut self, now: Time) -> bool {
        self.problem.is_some() && now >= *self.due.get_or_insert(now + TRY_AGAIN_AFTER)
    }
}

impl Worker {
    /// Returns the orders that were waiting for it, if it opens. Fails only where trying again cannot help.
    pub(super) fn open_store(&mut self) -> Result<Vec<Order>, OpenError> {
        let Some(spec) = &self.spec else { return Ok(Vec::new()) };
        let Some(Unopened { disk, problem, held, .. }) = self.unopened.take() else { return Ok(Vec::new()) };
        match Store::open_or_give_back(disk, spec.id(), &self.name, self.fresh_store_identity) {
            Ok(store) => {
                tracing::info!(recovery = ?store.recovery(), "opened the store");
                self.shelf = Some(Shelf::new(store, spec.sizes.clone()));
                Ok(held.into_orders().collect())
            }
            Err((error @ OpenError::Io(_), disk)) => {
                if problem.is_none() {
                    tracing::warn!("{error}");
                }
                self.unopened = Some(Unopened::after(&error, disk, held));
                Ok(Vec::new())
            }
            Err((error, disk)) => {
                (self.spec, self.unopened) = (None, Some(Unopened::new(disk)));
                Err(error)
            }
        }
    }

    /// A store of another job may be right and the master wrong, so the worker keeps it and waits.
    pub(super) fn cannot_join(&mut self, now: Time, error: OpenError, out: &mut Outbox) {
        match error {
            OpenError::OtherJob => self.master.disown_job(now, error.to_string(), out),
            error => out.fail(error),
        }
    }

    pub(super) fn try_the_store_again(&mut self, now: Time, out: &mut Outbox) {
        if self.unopened.as_mut().is_some_and(|unopened| unopened.is_due(now)) {
            match self.open_store() {
                Ok(held) => held.into_iter().for_each(|order| self.obey(now, order, out)),
                Err(error) => self.cannot_join(now, error, out),
            }
        }
    }

    /// What a hello says of the job. It counts held orders, or obeying them could put us ahead of the master.
    pub(super) fn remembered(&self) -> Option<JobState> {
        let known = self.course.as_ref().map(|course| course.state.clone());
        let held = self.unopened.as_ref().and_then(|unopened| unopened.held.directive.clone());
        let (Some(spec), Some(Directive { roster: Some(roster), release, goal })) = (&self.spec, held) else {
            return known;
        };
        let mut state = JobState::new(spec.clone(), roster, known.and_then(|known| known.release));
        state.hear_release(release);
        goal.iter().for_each(|goal| state.turn_to(goal.epoch));
        Some(state)
    }

    pub(super) fn store_problem(&self) -> Option<String> {
        self.unopened.as_ref()?.problem.clone()
    }
}

impl HeldOrders {
    /// Gives back an order that needs no store.
    pub fn hold(&mut self, order: Order) -> Option<Order> {
        match order {
            Order::Direct(later) => {
                self.directive = Some(match self.directive.take() {
                    Some(earlier) => combined(earlier, *later),
                    None => *later,
                })
            }
            Order::StreamOver { goal } => self.stream_over = Some(goal),
            Order::Welcome { .. } => {
                *self = Self::default();
                return Some(order);
            }
            _ => return Some(order),
        }
        None
    }

    fn into_orders(self) -> impl Iterator<Item = Order> {
        let direct = self.directive.map(|directive| Order::Direct(Box::new(directive)));
        direct.into_iter().chain(self.stream_over.map(|goal| Order::StreamOver { goal }))
    }
}

fn combined(earlier: Directive, later: Directive) -> Directive {
    // A release that names no members has those of the roster of its own time.
    let members_then = earlier.roster.as_ref().map(|roster| roster.members.clone());
    let release = earlier.release.map(|(serial, epoch, members)| (serial, epoch, members.or(members_then)));
    Directive {
        roster: later.roster.or(earlier.roster),
        release: later.release.or(release),
        goal: later.goal,
    }
}
