//! The job record and its election. A master that has been replaced finds out only when it saves.

use std::{cell::RefCell, rc::Rc};

use reshuffle_node::master::{Ledger, Record};
use reshuffle_wire::control::{JobState, Release, Term};

use crate::dice::Dice;

pub struct Registry {
    pub record: Option<Record>,
    /// Every version that there has been, for an operator to put back.
    pub backups: Vec<Record>,
    /// Saves that the judge has yet to see, each with the release that it replaced.
    pub unjudged: Vec<(Option<Release>, Term, JobState)>,
    pub saves_fail: bool,
    is_shared: bool,
    elections: u64,
    dice: Dice,
}

impl Registry {
    pub fn new(is_shared: bool, dice: Dice) -> Rc<RefCell<Self>> {
        let (record, backups, unjudged, saves_fail, elections) = Default::default();
        Rc::new(RefCell::new(Self { record, backups, unjudged, saves_fail, is_shared, elections, dice }))
    }

    /// Ends the right of every earlier master to save.
    pub fn elect(registry: &Rc<RefCell<Self>>) -> Box<dyn Ledger> {
        registry.borrow_mut().elections += 1;
        let election = registry.borrow().elections;
        Box::new(Office { election, registry: registry.clone() })
    }
}

struct Office {
    registry: Rc<RefCell<Registry>>,
    election: u64,
}

impl Ledger for Office {
    fn save(&mut self, record: &Record) -> Result<(), String> {
        let registry = &mut *self.registry.borrow_mut();
        if registry.elections != self.election {
            return Err("another master has been elected".into());
        }
        // A save that fails may still have taken effect.
        if !registry.saves_fail || registry.dice.one_in(2) {
            let before = registry.record.replace(record.clone());
            registry.unjudged.push((
                before.as_ref().and_then(|it| it.state.release.clone()),
                record.term,
                record.state.clone(),
            ));
            registry.backups.extend(before);
        }
        if registry.saves_fail { Err("the ledger does not answer".into()) } else { Ok(()) }
    }

    fn is_shared(&self) -> bool {
        self.registry.borrow().is_shared
    }
}
