//! Ballot numbers, and how a master picks its next one.

use serde::{Deserialize, Serialize};

use crate::newtype;

newtype! {
    /// A launch of the job by `reshuffle run`. A later launch has a higher id, and zero stands for none.
    LaunchId(u64)
}
newtype! {
    /// Rises when a ballot passes only by an operator's word, so that it outranks all that was done without one.
    Generation(u64)
}
newtype! {
    /// One master's time as leader. It rises with each takeover, also across launches and generations.
    Term(u64)
}
newtype! {
    /// Random for each start of a master, so that no two masters use the same ballot number.
    MasterId(u32)
}

/// Of two ballots, the one with the greater number is the later. Fields are compared in this order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "Packed", into = "Packed")]
pub struct BallotNumber {
    pub launch: LaunchId,
    pub generation: Generation,
    pub term: Term,
    pub master: MasterId,
    pub count: u64,
}

impl BallotNumber {
    /// Only a launch or a ballot that passes by an operator's word begins another.
    pub fn era(self) -> (LaunchId, Generation) {
        (self.launch, self.generation)
    }
}

/// Every worker is sent several numbers for each release, so they travel without field names.
type Packed = (LaunchId, Generation, Term, MasterId, u64);

impl From<Packed> for BallotNumber {
    fn from((launch, generation, term, master, count): Packed) -> Self {
        Self { launch, generation, term, master, count }
    }
}

impl From<BallotNumber> for Packed {
    fn from(BallotNumber { launch, generation, term, master, count }: BallotNumber) -> Self {
        (launch, generation, term, master, count)
    }
}

/// The numbers that one master has heard of and used.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Numbering {
    master: MasterId,
    own_launch: Option<LaunchId>,
    highest: BallotNumber,
    highest_term: Term,
    last_used: Option<BallotNumber>,
}

impl Numbering {
    /// A master that was started for no launch goes on in the latest that it hears of.
    pub fn new(master: MasterId, own_launch: Option<LaunchId>) -> Self {
        Self { master, own_launch, highest: BallotNumber::default(), highest_term: Term(0), last_used: None }
    }

    pub fn hear(&mut self, number: BallotNumber) {
        self.highest = self.highest.max(number);
        self.hear_term(number.term);
    }

    pub fn hear_term(&mut self, term: Term) {
        self.highest_term = self.highest_term.max(term);
    }

    pub fn highest(&self) -> BallotNumber {
        self.highest
    }

    pub fn highest_term(&self) -> Term {
        self.highest_term
    }

    /// Whether nothing has been heard of that is later than this master's last ballot.
    pub fn is_on_top(&self) -> bool {
        self.last_used.is_some_and(|last| last == self.highest && last.term == self.highest_term)
    }

    /// Takes a number above all that were heard of. There is none once a later launch has used one.
    pub fn take_next(&mut self, begins_generation: bool) -> Option<BallotNumber> {
        let mut next = self.highest;
        match self.own_launch {
            Some(own) if own < next.launch => return None,
            Some(own) if own > next.launch => (next.launch, next.generation) = (own, Generation(0)),
            _ => {}
        }
        if !self.is_on_top() {
            (next.term, next.master, next.count) =
                (Term(self.highest_term.0.checked_add(1)?), self.master, 0);
        }
        next.generation.0 = next.generation.0.checked_add(begins_generation.into())?;
        next.count += 1;
        self.hear(next);
        self.last_used = Some(next);
        self.last_used
    }
}
