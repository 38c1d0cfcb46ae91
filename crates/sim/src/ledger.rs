//! The job record and its election. A master that has been replaced finds out only when it saves.

use std::{cell::RefCell, rc::Rc};

use reshuffle_master::{Ledger, Record};
use reshuffle_wire::control::{JobState, Release, Term};

use crate::random::Random;

pub struct LedgerStore {
    pub record: Option<Record>,
    /// Every version that there has been, for an operator to put back.
    pub backups: Vec<Record>,
    /// Saves that the judge has yet to see, each with the release that it replaced.
    pub unjudged: Vec<(Option<Release>, Term, JobState)>,
    pub saves_fail: bool,
    is_shared: bool,
    elections: u64,
    random: Random,
}

impl LedgerStore {
    pub fn new(is_shared: bool, random: Random) -> Rc<RefCell<Self>> {
        let (record, backups, unjudged, saves_fail, elections) = Default::default();
        Rc::new(RefCell::new(Self { record, backups, unjudged, saves_fail, is_shared, elections, random }))
    }

    /// Ends the right of every earlier master to save.
    pub fn elect(ledger_store: &Rc<RefCell<Self>>) -> Box<dyn Ledger> {
        ledger_store.borrow_mut().elections += 1;
        let election = ledger_store.borrow().elections;
        Box::new(ElectedLedger { election, ledger_store: ledger_store.clone() })
    }
}

struct ElectedLedger {
    ledger_store: Rc<RefCell<LedgerStore>>,
    election: u64,
}

impl Ledger for ElectedLedger {
    fn save(&mut self, record: &Record) -> Result<(), String> {
        let ledger_store = &mut *self.ledger_store.borrow_mut();
        if ledger_store.elections != self.election {
            return Err("another master has been elected".into());
        }
        // A save that fails may still have taken effect.
        if !ledger_store.saves_fail || ledger_store.random.one_in(2) {
            let before = ledger_store.record.replace(record.clone());
            ledger_store.unjudged.push((
                before.as_ref().and_then(|it| it.state.release.clone()),
                record.term,
                record.state.clone(),
            ));
            ledger_store.backups.extend(before);
        }
        if ledger_store.saves_fail { Err("the ledger does not answer".into()) } else { Ok(()) }
    }

    fn is_shared(&self) -> bool {
        self.ledger_store.borrow().is_shared
    }
}
