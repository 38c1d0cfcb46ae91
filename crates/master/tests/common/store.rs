//! The store of a job's manifest, as a master's shell would read it.

use std::time::Duration;

use reshuffle_master::{Look, LookFailure, Master};
use reshuffle_node::{Outbox, Time};
use reshuffle_plan::grid::{SampleSet, TakenDrops};

const ANSWERS_AFTER: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Default, PartialEq)]
pub enum StoreState {
    #[default]
    Answers,
    Fails,
    /// A look that begins now never ends.
    Hangs,
}

#[derive(Default)]
pub struct Store {
    pub takedowns: Vec<SampleSet>,
    pub state: StoreState,
    pub looks: usize,
    /// For how long the masters' machines have been suspended.
    pub suspended_for: Duration,
    under_way: Vec<(usize, Time, Look, Result<TakenDrops, LookFailure>)>,
}

impl Store {
    pub(super) fn forget(&mut self, master: usize) {
        self.under_way.retain(|it| it.0 != master);
    }

    pub(super) fn serve(&mut self, now: Time, number: usize, master: &mut Master, out: &mut Outbox) {
        master.note_suspension(self.suspended_for);
        for (_, _, look, outcome) in self.under_way.extract_if(.., |it| it.0 == number && it.1 <= now) {
            master.finish_look(now, look, outcome);
        }
        if let Some(errand) = master.next_errand(now) {
            master.finish_errand(now, errand, Ok(None), out);
        }
        let Some(look) = master.next_look(now) else { return };
        self.looks += 1;
        let outcome = match self.state {
            StoreState::Answers => Ok(TakenDrops { first: self.takedowns.clone(), added: Vec::new() }),
            StoreState::Fails => Err(LookFailure::Unreachable("503".into())),
            StoreState::Hangs => return,
        };
        self.under_way.push((number, now + ANSWERS_AFTER, look, outcome));
    }
}
