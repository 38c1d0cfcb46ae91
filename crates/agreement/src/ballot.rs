//! A master's side of one ballot: Paxos's proposer.

use std::collections::BTreeMap;

use crate::{Attendance, Attendee, BallotNumber, Grounds, Quorum, Record, Seat, Word};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub enum Party {
    #[default]
    Ledger,
    Worker {
        name: String,
        seat: Seat,
    },
}

/// What the master knows beside the answers.
#[derive(Clone, Copy, Debug, Default)]
pub struct Circumstances<'a> {
    /// How many ledgers the job has, with the master's own and without foreign ones.
    pub ledgers: usize,
    /// A listed master has said that it belongs to another job or run. It saves nothing, and so counts as blank.
    pub has_foreign_ledger: bool,
    /// As [`Grounds::has_etcd`].
    pub has_etcd: bool,
    /// As [`Grounds::is_late`].
    pub is_late: bool,
    pub word: Option<&'a Word>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    Asked,
    Promised { record: Option<BallotNumber> },
    Saved,
}

/// `H` names a holder for as long as its link lasts. A worker or a ledger that comes again must get another.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Ballot<H> {
    number: BallotNumber,
    own_ledger: H,
    holders: BTreeMap<H, (Party, Stage)>,
    /// How many holders have yet to save the proposal, once there is one.
    unsaved: Option<usize>,
}

impl<H: Copy + Ord> Ballot<H> {
    /// The master's own ledger counts as asked.
    pub fn new(number: BallotNumber, own_ledger: H) -> Self {
        Self {
            number,
            own_ledger,
            holders: [(own_ledger, (Party::Ledger, Stage::Asked))].into(),
            unsaved: None,
        }
    }

    pub fn number(&self) -> BallotNumber {
        self.number
    }

    pub fn is_proposed(&self) -> bool {
        self.unsaved.is_some()
    }

    pub fn includes(&self, holder: H) -> bool {
        self.holders.contains_key(&holder)
    }

    /// Whether the holder owes a promise or, after the proposal, a save.
    pub fn awaits(&self, holder: H) -> bool {
        self.holders.get(&holder).is_some_and(|(_, stage)| match stage {
            Stage::Asked => true,
            Stage::Promised { .. } => self.is_proposed(),
            Stage::Saved => false,
        })
    }

    /// Adds a holder, which can be done until the proposal. Returns whether it is to be sent the number.
    ///
    /// The holder must have been running since before the ballot began. Otherwise the promise of a process that has died
    /// could count together with that of one which has forgotten what happened since. Such a proposal is never committed,
    /// but it would outrank the committed record as the next base.
    pub fn ask(&mut self, holder: H, party: Party) -> bool {
        let is_new = !self.is_proposed() && !self.includes(holder);
        if is_new {
            self.holders.insert(holder, (party, Stage::Asked));
        }
        is_new
    }

    /// The holder has saved its promise, and has the record with this number.
    pub fn promised(&mut self, holder: H, record: Option<BallotNumber>) {
        if let Some((_, stage @ Stage::Asked)) = self.holders.get_mut(&holder) {
            *stage = Stage::Promised { record };
        }
    }

    /// Goes on without a holder. Returns false if the ballot cannot, since the proposal rests on its answer.
    #[must_use]
    pub fn go_on_without(&mut self, holder: H) -> bool {
        let is_needed = holder == self.own_ledger || self.is_proposed() && self.awaits(holder);
        if !is_needed {
            self.holders.remove(&holder);
        }
        !is_needed
    }

    /// Makes the successor of `base`, which the master's own ledger must accept first. Holders that have yet to
    /// answer are left out. Changes nothing if the answers are no quorum, or name a later record than `base`.
    pub fn propose<P>(
        &mut self,
        base: &Record<P>,
        members: &[String],
        payload: P,
        circumstances: Circumstances,
    ) -> Option<Record<P>> {
        if self.is_proposed() || self.awaits(self.own_ledger) || base.number >= self.number {
            return None;
        }
        let (attendance, grounds) = self.count_answers(base, circumstances)?;
        let (voters, quorum) = attendance.succession(members, grounds)?;
        let begins_anew = matches!(grounds.word, Some(Word::Found { .. } | Word::Launch { .. }));
        if quorum == Quorum::ByWord && !begins_anew && self.number.era() == base.number.era() {
            return None;
        }
        let earlier_voters =
            base.open_lists().filter(|list| !begins_anew && **list != voters).cloned().collect();
        self.holders.retain(|_, (_, stage)| *stage != Stage::Asked);
        self.unsaved = Some(self.holders.len());
        let (run, number, ancestors) =
            (base.run, self.number, base.ancestors.followed_by(base.number, self.number));
        Some(Record {
            run,
            number,
            voters,
            earlier_voters,
            ancestors,
            is_committed: false,
            payload,
            seal: None,
        })
    }

    fn count_answers<'a, P>(
        &self,
        base: &Record<P>,
        Circumstances { ledgers, has_foreign_ledger, has_etcd, is_late, word }: Circumstances<'a>,
    ) -> Option<(Attendance, Grounds<'a>)> {
        let (mut attendance, mut ledgers_heard, mut has_blank_ledger) =
            (Attendance::default(), 0, has_foreign_ledger);
        for (party, stage) in self.holders.values() {
            let &Stage::Promised { record } = stage else { continue };
            match party {
                _ if record > Some(base.number) => return None,
                Party::Worker { name, seat } => {
                    attendance.arrive(name, Attendee { seat: *seat, has_record: record.is_some() })
                }
                Party::Ledger => {
                    ledgers_heard += 1;
                    has_blank_ledger |= record.is_none();
                }
            }
        }
        attendance.set_base(Some(base));
        Some((
            attendance,
            Grounds { has_every_ledger: ledgers_heard >= ledgers, has_blank_ledger, has_etcd, is_late, word },
        ))
    }

    /// The holder has saved the proposal. Returns who is now sent it: all others, once the master's own ledger has it.
    pub fn saved(&mut self, holder: H) -> Vec<H> {
        let (Some(unsaved), Some((_, stage @ Stage::Promised { .. }))) =
            (&mut self.unsaved, self.holders.get_mut(&holder))
        else {
            return Vec::new();
        };
        (*stage, *unsaved) = (Stage::Saved, *unsaved - 1);
        let others = self.holders.keys().copied().filter(|&other| other != holder);
        if holder == self.own_ledger { others.collect() } else { Vec::new() }
    }

    /// Whether all have saved the proposal, so that it may be committed.
    pub fn has_passed(&self) -> bool {
        self.unsaved == Some(0)
    }
}
