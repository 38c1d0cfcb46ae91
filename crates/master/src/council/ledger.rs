//! The master's own ledger as a holder. Its answers wait for the save that covers them.

use std::{collections::BTreeMap, mem, time::Duration};

use reshuffle_agreement::Refused;
use reshuffle_node::{Time, machine::ms};
use reshuffle_wire::{
    ballot::FromHolder,
    control::{BallotNumber, RunId},
    record::{JobHolder, JobRecord, unfinished_founding},
};

use super::HolderId;
use crate::{Logbook, Saved};

/// As long as nodes bear a silent master.
const STALLED_AFTER: Duration = ms(4000);

/// Where a master saves. It has one save under way at a time, and no call may block.
pub trait Ledger {
    /// The master must be polled when the save has ended.
    fn begin_save(&mut self, saved: Saved);

    /// How the save has ended, once it has. After an error the master steps down, so it does not matter whether the
    /// write took effect.
    fn finished(&mut self) -> Option<Result<(), String>>;

    /// If so it is the job's only ledger, and it refuses the saves of a master that has lost the lease.
    fn is_etcd(&self) -> bool;
}

/// Only the last answer to each asker is of any use.
pub type Answers = BTreeMap<HolderId, FromHolder>;

pub struct OwnLedger {
    ledger: Box<dyn Ledger>,
    holder: JobHolder,
    /// Other masters are shown only this, since nobody may hear of a proposal before it is saved here.
    durable: JobHolder,
    has_accepted: bool,
    is_save_due: bool,
    answers_due: Answers,
    saving: Option<Save>,
    last_save_took: Duration,
}

struct Save {
    holder: JobHolder,
    answers: Answers,
    began_at: Time,
}

impl OwnLedger {
    pub fn new(ledger: Box<dyn Ledger>, holder: JobHolder) -> Self {
        let (durable, (answers_due, saving, last_save_took)) = (holder.clone(), Default::default());
        Self {
            ledger,
            holder,
            durable,
            has_accepted: false,
            is_save_due: true,
            answers_due,
            saving,
            last_save_took,
        }
    }

    pub fn is_etcd(&self) -> bool {
        self.ledger.is_etcd()
    }

    pub fn record(&self) -> Option<&JobRecord> {
        self.holder.record()
    }

    pub fn has_accepted(&self) -> bool {
        self.has_accepted
    }

    pub fn durable(&self) -> &JobHolder {
        &self.durable
    }

    pub fn unfinished_founding(&self) -> Option<&JobRecord> {
        unfinished_founding(&self.holder)
    }

    pub fn promise(&mut self, asker: HolderId, run: RunId, ballot: BallotNumber) -> Result<(), Refused> {
        let abandoned = self.unfinished_founding().filter(|_| asker == HolderId::Own).map(|it| it.run);
        let record = self.holder.promise_over(abandoned, run, ballot)?;
        self.answers_due.insert(asker, FromHolder::Promised { ballot, record });
        self.save_soon();
        Ok(())
    }

    pub fn accept(&mut self, asker: HolderId, proposal: JobRecord) -> Result<(), Refused> {
        let ballot = proposal.number;
        self.holder.accept(proposal)?;
        self.has_accepted = true;
        self.answers_due.insert(asker, FromHolder::Saved(ballot));
        self.save_soon();
        Ok(())
    }

    /// Notes that the record which it has accepted was committed, or one that this passes over.
    pub fn commit(&mut self, committed: JobRecord) {
        if self.record().is_some_and(|held| held.number == committed.number || held.passes_over(&committed)) {
            self.is_save_due |= self.holder.learn(committed);
        }
    }

    pub fn save_soon(&mut self) {
        self.is_save_due = true;
    }

    pub fn has_saved_all(&self) -> bool {
        !self.is_save_due && self.saving.is_none()
    }

    /// A disk that is always slow does not count, or nodes would leave each such master in turn.
    pub fn is_stalled(&self, now: Time) -> bool {
        let patience = STALLED_AFTER.max(2 * self.last_save_took);
        self.saving.as_ref().is_some_and(|save| now >= save.began_at + patience)
    }

    pub fn begin_save_if_due(&mut self, now: Time, logbook: &Logbook) {
        if self.saving.is_none() && mem::take(&mut self.is_save_due) {
            let (holder, answers) = (self.holder.clone(), mem::take(&mut self.answers_due));
            self.ledger.begin_save(Saved { holder: holder.clone(), logbook: logbook.clone() });
            self.saving = Some(Save { holder, answers, began_at: now });
        }
    }

    /// If a save has ended: the answers that may now go, or why it failed.
    pub fn finish_save(&mut self, now: Time) -> Option<Result<Answers, String>> {
        let outcome = self.ledger.finished()?;
        let Save { holder, answers, began_at } = self.saving.take()?;
        (self.durable, self.last_save_took) = (holder, now - began_at);
        Some(outcome.map(|()| answers))
    }
}
