//! A worker's or a ledger's part in ballots: Paxos's acceptor.

use serde::{Deserialize, Serialize};

use crate::{BallotNumber, Record, RunId};

/// All that a holder saves. It answers a request only after the save that follows it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Holder<P> {
    promised: BallotNumber,
    record: Option<Record<P>>,
}

/// The holder has promised another ballot, or holds another run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Refused;

impl<P> Default for Holder<P> {
    fn default() -> Self {
        Self { promised: BallotNumber::default(), record: None }
    }
}

impl<P> Holder<P> {
    pub fn new(promised: BallotNumber, record: Record<P>) -> Self {
        Self { promised: promised.max(record.number), record: Some(record) }
    }

    pub fn promised(&self) -> BallotNumber {
        self.promised
    }

    pub fn record(&self) -> Option<&Record<P>> {
        self.record.as_ref()
    }

    /// Promises to accept no lower ballot. Returns the number of its record of that run, if it has one.
    /// Only a later launch can take a holder from another run.
    pub fn promise(&mut self, run: RunId, number: BallotNumber) -> Result<Option<BallotNumber>, Refused> {
        self.promise_over(None, run, number)
    }

    /// Likewise, but a record of the `abandoned` run gives way too. That is as if it were wiped.
    pub fn promise_over(
        &mut self,
        abandoned: Option<RunId>,
        run: RunId,
        number: BallotNumber,
    ) -> Result<Option<BallotNumber>, Refused> {
        let may_replace = |held: &Record<P>| match held.run == run || Some(held.run) == abandoned {
            true => held.number < number,
            false => held.number.launch < number.launch,
        };
        if number < self.promised || !self.record.as_ref().is_none_or(may_replace) {
            return Err(Refused);
        }
        self.promised = number;
        Ok(self.record.as_ref().filter(|held| held.run == run).map(|held| held.number))
    }

    /// Takes the proposal of the ballot that it has promised last.
    pub fn accept(&mut self, proposal: Record<P>) -> Result<(), Refused> {
        if proposal.number != self.promised {
            return Err(Refused);
        }
        self.record = Some(proposal);
        Ok(())
    }

    /// Takes a committed record, unless it has that or a later one. A proposal that [passes over](Record::passes_over) it
    /// gives way. Returns whether it did.
    ///
    /// A ledger may learn only of a record that it has accepted, or in place of such a proposal. Otherwise an old one would end its being blank.
    pub fn learn(&mut self, committed: Record<P>) -> bool {
        let is_news = committed.is_committed
            && self
                .record()
                .is_none_or(|held| held.rank() < committed.rank() || held.passes_over(&committed));
        if is_news {
            *self = Self::new(self.promised, committed);
        }
        is_news
    }
}
