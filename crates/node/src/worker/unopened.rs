//! A disk whose store is not open yet: the job is unknown, or a write or a sync failed at the last attempt.

use std::time::Duration;

use reshuffle_store::{Disk, OpenError};
use reshuffle_wire::control::{Directive, GoalId, Order};

use crate::{Time, machine::ms};

const TRY_AGAIN_AFTER: Duration = ms(1000);

pub struct Unopened {
    pub disk: Box<dyn Disk>,
    pub problem: Option<String>,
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

    pub fn after(error: &OpenError, disk: Box<dyn Disk>, held: HeldOrders) -> Self {
        Self { disk, problem: Some(error.to_string()), held, due: None }
    }

    /// The pause counts from the first look after a failure. An attempt may hash for minutes, and the
    /// worker needs time between two to reach its master and complain.
    pub fn is_due(&mut self, now: Time) -> bool {
        self.problem.is_some() && now >= *self.due.get_or_insert(now + TRY_AGAIN_AFTER)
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

    pub fn into_orders(self) -> impl Iterator<Item = Order> {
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
