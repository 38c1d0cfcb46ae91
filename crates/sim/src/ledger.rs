//! A master's folder, or etcd. A save lands some time after it has begun, and the master hears of that later still.
//! A master that has been replaced finds out only when it saves.

use std::{cell::RefCell, rc::Rc, time::Duration};

use reshuffle_master::{Ledger, Saved};
use reshuffle_node::Time;
use reshuffle_wire::record::JobRecord;

use crate::{
    judge::Verdict,
    network::Host,
    world::{Event, World},
};

#[derive(Default)]
pub struct LedgerStore {
    pub saved: Option<Saved>,
    /// Every version that there has been, for an operator to put back.
    pub backups: Vec<Saved>,
    pub fails_until: Time,
    pub hangs_until: Time,
    elections: u64,
}

impl LedgerStore {
    pub fn record(&self) -> Option<&JobRecord> {
        self.saved.as_ref()?.holder.record()
    }

    /// Ends the right of every earlier master to save.
    pub fn elect(&mut self, is_etcd: bool) -> LedgerHandle {
        self.elections += 1;
        LedgerHandle { election: self.elections, is_etcd, save: Rc::default() }
    }
}

/// Shared by one master process and the world.
#[derive(Clone)]
pub struct LedgerHandle {
    election: u64,
    is_etcd: bool,
    save: Rc<RefCell<Option<Save>>>,
}

pub enum Save {
    Begun(Box<Saved>),
    Ended(Result<(), String>),
}

impl Ledger for LedgerHandle {
    fn begin_save(&mut self, saved: Saved) {
        self.save.replace(Some(Save::Begun(saved.into())));
    }

    fn finished(&mut self) -> Option<Result<(), String>> {
        match self.save.borrow_mut().take_if(|save| matches!(save, Save::Ended(_)))? {
            Save::Ended(outcome) => Some(outcome),
            Save::Begun(_) => None,
        }
    }

    fn is_etcd(&self) -> bool {
        self.is_etcd
    }
}

/// A folder whose saves end at once, and are kept nowhere.
#[derive(Default)]
pub struct InstantLedger {
    has_saved: bool,
}

impl Ledger for InstantLedger {
    fn begin_save(&mut self, _: Saved) {
        self.has_saved = true;
    }

    fn finished(&mut self) -> Option<Result<(), String>> {
        std::mem::take(&mut self.has_saved).then_some(Ok(()))
    }

    fn is_etcd(&self) -> bool {
        false
    }
}

impl World {
    pub fn ledger_store(&mut self, master: Host) -> &mut LedgerStore {
        let Host::Master(number) = master else { unreachable!("{master} has no ledger") };
        let ledgers = self.ledger_stores.len();
        &mut self.ledger_stores[number % ledgers]
    }

    /// Takes up the save that the master has just begun, if it has.
    pub fn begin_save(&mut self, master: Host) -> Verdict {
        let Some(handle) = self.ledger_handles.get(&master).cloned() else { return Ok(()) };
        let begun = handle.save.borrow_mut().take_if(|save| matches!(save, Save::Begun(_)));
        self.judge.has_decided(master, begun.is_some());
        let Some(Save::Begun(saved)) = begun else { return Ok(()) };
        let (promised, record) = (saved.holder.promised(), saved.holder.record());
        let shown = record.map(|it| (it.number, it.is_committed, &it.payload.roster, &it.payload.release));
        self.note(format_args!("{master} begins to save {promised:?} {shown:?}"));
        self.judge.save_begins(master, &saved.holder)?;
        let delay = self.save_delay();
        self.after(delay, Event::Save(master, handle, Save::Begun(saved)));
        Ok(())
    }

    fn save_delay(&mut self) -> Duration {
        Duration::from_micros(self.random.scale(50..self.scenario.longest_save.as_micros() as u64 / 2))
    }

    /// A save may land after its master has died, as long as no other has been elected.
    pub fn advance_save(&mut self, master: Host, handle: LedgerHandle, save: Save) {
        let (now, delay, lands_anyway) = (self.now, self.save_delay(), self.random.one_in(2));
        let store = self.ledger_store(master);
        let (wait, next) = match save {
            Save::Begun(_) if now < store.hangs_until => (store.hangs_until - now, save),
            Save::Begun(_) if store.elections != handle.election => {
                (delay, Save::Ended(Err("another master has been elected".into())))
            }
            Save::Begun(saved) => {
                let fails = now < store.fails_until;
                if !fails || lands_anyway {
                    store.backups.extend(store.saved.replace(*saved));
                }
                (delay, Save::Ended(if fails { Err("the ledger does not answer".into()) } else { Ok(()) }))
            }
            Save::Ended(outcome) => {
                if self.ledger_handles.get(&master).is_some_and(|it| Rc::ptr_eq(&it.save, &handle.save)) {
                    self.note(format_args!("{master} has saved: {outcome:?}"));
                    self.judge.save_ends(master, outcome.is_ok());
                    handle.save.replace(Some(Save::Ended(outcome)));
                    self.wake(master, now);
                }
                return;
            }
        };
        self.after(wait, Event::Save(master, handle, next));
    }
}
