//! A depth-first walk of every state that a case can reach.

use std::collections::HashSet;

use crate::{
    ballots::Motion,
    case::{Case, Fault, Masters, Weakness},
    fingerprint::fingerprint,
    state::{FIRST_LEDGER, Place, RecordIx, STANDBY, State, each, subsets},
};

#[derive(Clone, Copy, Debug)]
#[expect(dead_code, reason = "the fields are printed with a fork")]
pub enum Move {
    Found { members: usize, ledgers: usize },
    Begin { master: usize, asked: u16 },
    Ask { master: usize, place: Place },
    Propose { master: usize, motion: Motion },
    Save { master: usize, place: Place },
    GiveUp { master: usize },
    Strike { fault: Fault, place: Place },
    FoundAgain { master: usize, asked: u16 },
    PassWhole { master: usize, asked: u16, base: RecordIx },
}

#[derive(Debug)]
pub struct Outcome {
    pub states: usize,
    /// In so many of them, a ballot that everybody answers does not pass.
    pub waits: usize,
    /// How two records were committed of which neither descends from the other.
    pub fork: Option<Vec<Move>>,
}

struct Forked;

struct Search<'a> {
    case: &'a Case,
    seen: HashSet<u64>,
    waits: usize,
    path: Vec<Move>,
}

/// Starts from a job of each size, founded with its second master and without.
pub fn search(case: &Case) -> Outcome {
    let mut search = Search { case, seen: HashSet::new(), waits: 0, path: Vec::new() };
    let most_ledgers = if case.masters == Masters::Two { 2 } else { 1 };
    let sizes = (case.least_voters..=case.workers).rev();
    let mut starts = sizes.flat_map(|members| (1..=most_ledgers).map(move |ledgers| (members, ledgers)));
    let end = starts.try_for_each(|(members, ledgers)| {
        search.visit(Move::Found { members, ledgers }, Some(State::founded(case, members, ledgers)))
    });
    Outcome { states: search.seen.len(), waits: search.waits, fork: end.is_err().then_some(search.path) }
}

/// The sets of holders in which no name occurs twice.
fn audiences(holders: u16) -> impl Iterator<Item = u16> {
    subsets(holders).filter(|set| (0..FIRST_LEDGER).step_by(2).all(|place| set >> place & 3 != 3))
}

impl Search<'_> {
    /// There is no state if the move was not allowed.
    fn visit(&mut self, by: Move, state: Option<State>) -> Result<(), Forked> {
        let Some(state) = state.filter(|state| self.seen.insert(fingerprint(state))) else { return Ok(()) };
        self.path.push(by);
        if state.is_forked() {
            return Err(Forked);
        }
        if self.case.interleaves || state.attempts.iter().all(Option::is_none) {
            self.waits += usize::from(!self.passes_with_everybody(&state));
            (0..self.case.master_count()).try_for_each(|master| self.try_to_fork(&state, master))?;
            if state.ballots_left > 1 {
                (0..self.case.master_count()).try_for_each(|master| self.begin(&state, master))?;
            }
            for (fault, place, next) in self.case.strikes(&state) {
                self.visit(Move::Strike { fault, place }, Some(next))?;
            }
        }
        (0..self.case.master_count()).try_for_each(|master| self.carry_on(&state, master))?;
        self.path.pop();
        Ok(())
    }

    fn begin(&mut self, state: &State, master: usize) -> Result<(), Forked> {
        let case = self.case;
        for asked in audiences(if case.interleaves { 0 } else { case.askable(state, master) }) {
            for begun in case.begin(state, master, asked) {
                self.visit(Move::Begin { master, asked }, case.ask_all(begun, master, asked))?;
            }
        }
        Ok(())
    }

    fn carry_on(&mut self, state: &State, master: usize) -> Result<(), Forked> {
        let (case, Some(attempt)) = (self.case, &state.attempts[master]) else { return Ok(()) };
        if attempt.ballot.is_proposed() {
            for place in each(case.others(state, master)) {
                self.visit(Move::Save { master, place }, case.save(state, master, place))?;
            }
            let mut given_up = state.clone();
            given_up.attempts[master] = None;
            return self.visit(Move::GiveUp { master }, (!case.interleaves).then_some(given_up));
        }
        for place in each(if case.interleaves { case.askable(state, master) } else { 0 }) {
            self.visit(Move::Ask { master, place }, case.ask(state.clone(), master, place))?;
        }
        // A master may have been shown any record, also by a holder that has left since.
        for base in 0..state.records.len() {
            for &has_foreign_ledger in case.foreign_choices(state, master) {
                for members in 1..1 << case.workers {
                    let motion = Motion { base, members, has_foreign_ledger };
                    self.visit(Move::Propose { master, motion }, case.propose(state, master, motion))?;
                }
            }
        }
        Ok(())
    }

    /// The last ballot is tried whole, and only on bases that lack a committed record. Nothing follows it, so its
    /// states need not be kept.
    fn try_to_fork(&mut self, state: &State, master: usize) -> Result<(), Forked> {
        if self.case.has_old_inits {
            let asked = self.case.others(state, master) & state.places(|_, it| it.holder.record().is_none());
            if self.case.founds_again(state, master, asked) {
                self.path.push(Move::FoundAgain { master, asked });
                return Err(Forked);
            }
        }
        let upgraded =
            self.case.is_weak(Weakness::TheEvictedLoseTheirVote).then(|| state.without_the_third_vote());
        let state = upgraded.as_ref().unwrap_or(state);
        let committed = state.committed();
        let stale = (0..state.records.len()).filter(|&base| committed & !state.records[base].line != 0);
        for base in stale {
            let number = state.records[base].record.number;
            let unaware = state.places(|_, node| node.holder.record().is_none_or(|it| it.number <= number));
            if unaware >> self.case.own_ledger(master) & 1 == 0 {
                continue;
            }
            let mut audiences = audiences(
                self.case.askable(state, master) & (unaware | u16::from(self.case.has_copies) << STANDBY),
            );
            if let Some(asked) = audiences.find(|&asked| self.passes(state, master, asked, base)) {
                self.path.push(Move::PassWhole { master, asked, base });
                return Err(Forked);
            }
        }
        Ok(())
    }

    /// Of two processes with one name, the later answers.
    fn passes_with_everybody(&self, state: &State) -> bool {
        let replaced =
            state.places(|at, _| at < FIRST_LEDGER && at % 2 == 0 && state.nodes[at + 1].is_some());
        let asked = self.case.askable(state, 0) & !replaced;
        (0..state.records.len()).rev().any(|base| self.passes(state, 0, asked, base))
    }

    /// Whether the highest ballot so far can be proposed, with the workers that are asked as its members. Nothing then
    /// keeps it from being committed.
    fn passes(&self, state: &State, master: usize, asked: u16, base: RecordIx) -> bool {
        let case = self.case;
        let begun = case.begin(state, master, state.places(|_, _| true)).pop();
        let Some(state) = begun.and_then(|it| case.ask_all(it, master, asked)) else { return false };
        let members = state.attempts[master].as_ref().map_or(0, |attempt| attempt.names());
        case.foreign_choices(&state, master).iter().any(|&has_foreign_ledger| {
            case.propose(&state, master, Motion { base, members, has_foreign_ledger }).is_some()
        })
    }
}
