//! The steps of a ballot. The model carries the messages and makes the master's free choices. Whether a step is
//! allowed is for the real code to say.

use std::{collections::BTreeSet, rc::Rc, sync::Arc};

use reshuffle_agreement::{
    Ballot, BallotNumber, Circumstances, FolderMark, Holder, LaunchId, MasterId, Numbering, Party,
    ProcessMark, Record, Seat, Term, Word,
};

use crate::{
    case::{Case, Fault, Masters, Weakness},
    state::{
        Attempt, FIRST_LEDGER, NAMES, Phase, Place, Proposed, RUN, RecordIx, STANDBY, State, TERM_GAP, each,
    },
};

/// The master to which a guest shows its record.
const GUESTS_MASTER: usize = 1;
const LAUNCH: LaunchId = LaunchId(1);

/// What a master chooses as it proposes.
#[derive(Clone, Copy, Debug)]
pub struct Motion {
    pub base: RecordIx,
    pub members: u16,
    pub has_foreign_ledger: bool,
}

impl Case {
    pub fn own_ledger(&self, master: usize) -> Place {
        FIRST_LEDGER + master % self.ledger_count()
    }

    /// The holders that a master can ask, beside its own ledger.
    pub fn others(&self, state: &State, master: usize) -> u16 {
        state.places(|at, _| {
            at < FIRST_LEDGER || self.masters == Masters::Two && at != self.own_ledger(master)
        })
    }

    /// The holders that a master can ask, and a standby.
    pub fn askable(&self, state: &State, master: usize) -> u16 {
        self.others(state, master) | u16::from(self.has_copies) << STANDBY
    }

    /// Begins a ballot whose number is above all that these holders have promised. A master may have heard of any
    /// other term too, so there is one state for each rank that the number can have. The lowest comes first.
    pub fn begin(&self, state: &State, master: usize, heard: u16) -> Vec<State> {
        let (mut state, own) = (state.clone(), self.own_ledger(master));
        let mut numbering = Numbering::new(MasterId(state.new_id()), self.is_launched.then_some(LAUNCH));
        let latest_copy = number_in(&state.copies[master]);
        if number_in(&state.node(own).holder) < latest_copy {
            // An etcd that is behind the master's copy counts as blank.
            state.node_mut(own).holder = Holder::default();
        }
        // A master builds on what it has been shown itself, as it does on its copy of etcd.
        let latest_copy = latest_copy.max(self.shown_to(&state, master));
        numbering.hear(latest_copy.unwrap_or_default());
        each((heard | 1 << own) & state.places(|_, _| true))
            .for_each(|place| numbering.hear(state.node(place).holder.promised()));
        let mut terms = BTreeSet::from_iter(state.numbers().iter().map(|number| number.term.0));
        terms.insert(terms.last().expect("the job was founded") + 2 * TERM_GAP);
        let terms = Vec::from_iter(terms.split_off(&numbering.highest_term().0.max(TERM_GAP)));
        let generations: &[bool] = if self.is_forced { &[false, true] } else { &[false] };
        state.ballots_left -= 1;
        let choices = terms.windows(2).flat_map(|gap| generations.iter().map(move |&begins| (gap, begins)));
        let begun = choices.filter_map(|(gap, begins_generation)| {
            let (mut state, mut numbering) = (state.clone(), numbering.clone());
            numbering.hear_term(Term(gap[0].midpoint(gap[1])));
            let ballot = Ballot::new(numbering.take_next(begins_generation)?, state.node(own).seat.process);
            let (answers, latest, saw_blank_ledger, has_heard_standby) = Default::default();
            let attempt =
                Attempt { ballot, answers, latest, saw_blank_ledger, has_heard_standby, latest_copy };
            state.attempts[master] = Some(attempt.into());
            let mut state = self.ask(state, master, own)?;
            // A blank etcd leaves the copy as it was.
            if self.has_copies && state.node(own).holder.record().is_some() {
                state.keep_a_copy(master);
            }
            Some(state)
        });
        begun.collect()
    }

    /// The holder promises, and the master hears of it. It takes the place of any other that had its name.
    pub fn ask(&self, mut state: State, master: usize, place: Place) -> Option<State> {
        if self.has_copies && place == STANDBY {
            return Self::ask_standby(state, master);
        }
        let (seat, is_ledger) = (state.node(place).seat, place >= FIRST_LEDGER);
        let attempt = state.attempt_mut(master);
        if attempt.began_before(seat) && !self.is_weak(Weakness::LatecomersAreAsked) {
            return None;
        }
        for namesake in if is_ledger { [place; 2] } else { [place, place ^ 1] } {
            if let Some((earlier, _)) = attempt.answers[namesake].take()
                && (earlier == seat || !attempt.ballot.go_on_without(earlier.process))
            {
                return None;
            }
        }
        let worker = || Party::Worker { name: NAMES[place / 2].into(), seat: self.as_seen(seat) };
        attempt.ballot.ask(seat.process, if is_ledger { Party::Ledger } else { worker() });
        let (number, known) = (attempt.ballot.number(), attempt.latest_copy);
        if let Some(committed) = self.guests_record(&state, known)
            && state.node(place).holder.record().is_some_and(|held| held.passes_over(&committed))
        {
            state.node_mut(place).holder.learn(committed);
        }
        let mut held = state.node_mut(place).holder.promise(RUN, number).ok()?;
        if is_ledger && self.is_weak(Weakness::BlankLedgerVouches) {
            held.get_or_insert(BallotNumber::default());
        }
        let is_reported = is_ledger
            && place != self.own_ledger(master)
            && !self.is_weak(Weakness::ShownRecordsAreNotReported);
        let shown = self.shown_to(&state, 1 - master).filter(|_| is_reported);
        let attempt = state.attempt_mut(master);
        attempt.latest_copy = attempt.latest_copy.max(shown);
        attempt.ballot.promised(seat.process, held);
        attempt.answers[place] = Some((seat, Phase::Promised));
        attempt.latest = attempt.latest.max(held);
        attempt.saw_blank_ledger |= is_ledger && held.is_none();
        Some(state)
    }

    fn shown_to(&self, state: &State, master: usize) -> Option<BallotNumber> {
        (self.has_a_guest && master == GUESTS_MASTER).then(|| state.latest_commit())?
    }

    /// The record that a ballot has heard of from the guest. Proposals that pass over it give way.
    fn guests_record(&self, state: &State, number: Option<BallotNumber>) -> Option<Record<RecordIx>> {
        let is_known = self.has_a_guest && !self.is_weak(Weakness::ProposalsNameNoAncestors);
        let mut records = state.records.iter().map(|it| &it.record).filter(|_| is_known);
        records.find(|it| Some(it.number) == number).cloned()
    }

    /// A standby promises nothing. It only shows its copy.
    fn ask_standby(mut state: State, master: usize) -> Option<State> {
        let copy = state.copies[1 - master].clone();
        let attempt = state.attempt_mut(master);
        (attempt.has_heard_standby, attempt.latest_copy) = (true, attempt.latest_copy.max(number_in(&copy)));
        (copy.promised() < attempt.ballot.number()).then_some(state)
    }

    pub fn ask_all(&self, state: State, master: usize, holders: u16) -> Option<State> {
        each(holders).try_fold(state, |state, place| self.ask(state, master, place))
    }

    fn as_seen(&self, seat: Seat) -> Seat {
        match self.weakness {
            Some(Weakness::NamesCountAsFolders) => Seat { folder: FolderMark(1), process: ProcessMark(1) },
            Some(Weakness::FoldersCountAsProcesses) => Seat { process: ProcessMark(1), ..seat },
            _ => seat,
        }
    }

    /// Whether the other master may or may not have said that it belongs to another job.
    pub fn foreign_choices(&self, state: &State, master: usize) -> &'static [bool] {
        let other = self.own_ledger(master + 1);
        let is_left_out = state.attempts[master].as_ref().is_some_and(|it| it.answers[other].is_none());
        let is_blank = state.node(other).holder.record().is_none();
        if self.has_foreigners && is_left_out && is_blank { &[false, true] } else { &[false] }
    }

    /// Proposes, and has the master's own ledger save that. Until then nobody can know of the proposal.
    pub fn propose(&self, state: &State, master: usize, motion: Motion) -> Option<State> {
        let (mut next, index) = (state.clone(), state.records.len());
        let Proposed { record: base, line, .. } = &*state.records[motion.base];
        let mut base = base.clone();
        if self.is_weak(Weakness::OnlyLatestVotersCount) {
            base.earlier_voters.clear();
        }
        let attempt = next.attempt_mut(master);
        let names = || each(attempt.names()).map(|name| NAMES[name].to_owned()).collect();
        let word = match self.is_launched && base.number.launch < LAUNCH {
            true if motion.members + 1 != 1 << self.workers => return None,
            true => Some(self.word_to_launch(attempt, &base)),
            false => self.is_forced.then(|| Word::Keep { names: names() }),
        };
        let has_foreign_ledger = motion.has_foreign_ledger;
        let has_two = self.masters == Masters::Two && !self.is_weak(Weakness::OwnLedgerIsEnough);
        let has_come =
            |listed: &Seat| attempt.answers.iter().flatten().any(|(it, _)| it.folder == listed.folder);
        let needs_no_standby = self.is_weak(Weakness::StandbysAreNotAsked)
            || self.is_weak(Weakness::AllFoldersStandForAStandby)
                && !attempt.saw_blank_ledger
                && base.open_lists().all(|list| list.values().all(has_come));
        let lacks_standby = self.has_copies && !attempt.has_heard_standby && !needs_no_standby;
        if self.is_weak(Weakness::MostNamesAreEnough) && !attempt.saw_blank_ledger {
            for (name, answers) in NAMES.iter().zip(attempt.answers.chunks(2)) {
                let listed = Arc::make_mut(&mut base.voters).get_mut(*name);
                if let Some((listed, (seat, _))) = listed.zip(answers[0]) {
                    listed.folder = seat.folder;
                }
            }
        }
        let shown = self.guests_record(state, attempt.latest_copy);
        if attempt.latest_copy > Some(base.number) || shown.is_some_and(|it| base.passes_over(&it)) {
            return None;
        }
        let circumstances = Circumstances {
            ledgers: 1 + usize::from(has_two && !has_foreign_ledger || lacks_standby),
            has_foreign_ledger,
            has_etcd: self.masters == Masters::Etcd || self.is_weak(Weakness::FoldersVouchAsEtcdDoes),
            // Whoever has not answered may be overdue, or be removed by an operator.
            is_late: true,
            word: word.as_ref(),
        };
        let members = Vec::from_iter(each(motion.members).map(|name| NAMES[name].into()));
        let record = attempt.ballot.propose(&base, &members, index, circumstances)?;
        if record.voters.len() < self.least_voters {
            return None;
        }
        (attempt.latest, attempt.saw_blank_ledger, attempt.has_heard_standby, attempt.latest_copy) =
            Default::default();
        attempt.answers[self.own_ledger(master)].as_mut()?.1 = Phase::Offered;
        Rc::make_mut(&mut next.records).push(Proposed::new(record, line | 1 << index));
        self.save(&next, master, self.own_ledger(master))
    }

    fn word_to_launch(&self, attempt: &Attempt, base: &Record<RecordIx>) -> Word {
        let names = NAMES[..self.workers].iter().map(|&name| name.to_owned()).collect();
        let has_run = |(seat, _): &(Seat, Phase)| base.voters.values().any(|listed| listed == seat);
        match self.is_weak(Weakness::AWorkerVouchesForALaunch)
            && attempt.answers.iter().flatten().any(has_run)
        {
            true => Word::Found { names },
            false => Word::Launch { names },
        }
    }

    /// Whether these holders, none of which has a record, let the master found the job a second time.
    pub fn founds_again(&self, state: &State, master: usize, asked: u16) -> bool {
        let has_heard_the_other = asked >> self.own_ledger(master + 1) & 1 == 1;
        let begun = self.begin(state, master, asked).pop();
        let Some(mut state) = begun.and_then(|it| self.ask_all(it, master, asked)) else { return false };
        let members = Vec::from_iter(NAMES[..self.workers].iter().map(|&name| name.to_owned()));
        let word = Word::Found { names: members.iter().cloned().collect() };
        let circumstances = Circumstances { word: Some(&word), ..Circumstances::default() };
        let Attempt { ballot, latest_copy, .. } = state.attempt_mut(master);
        (has_heard_the_other || self.is_weak(Weakness::AnOldInitFounds))
            && latest_copy.is_none()
            && ballot.propose(&Record::origin(RUN, 0), &members, 0, circumstances).is_some()
    }

    /// The proposal reaches a holder, unless its link has broken, and the master hears of the save.
    pub fn save(&self, state: &State, master: usize, place: Place) -> Option<State> {
        let (attempt, seat) = (state.attempts[master].as_ref()?, state.node(place).seat);
        if attempt.answers[place] != Some((seat, Phase::Offered)) {
            return None;
        }
        let proposed = state.records.iter().find(|it| it.record.number == attempt.ballot.number())?;
        let mut next = state.clone();
        let node = next.node_mut(place);
        if self.may_strike(state, if place < FIRST_LEDGER { Fault::OldDisk } else { Fault::OldLedger }) {
            node.backups |= node.holder.record().map_or(0, |held| 1 << held.payload);
        }
        node.holder.accept(proposed.record.clone()).ok()?;
        if self.has_copies && place == FIRST_LEDGER {
            next.keep_a_copy(master);
        }
        let attempt = next.attempt_mut(master);
        attempt.answers[place] = Some((seat, Phase::Saved));
        let links = attempt.ballot.saved(seat.process);
        if attempt.ballot.has_passed() || self.is_weak(Weakness::OwnLedgerCommits) {
            next.attempts[master] = None;
            Rc::make_mut(&mut next.records)[proposed.record.payload] =
                Proposed::new(proposed.record.clone().committed(), proposed.line);
        } else {
            let offered =
                attempt.answers.iter_mut().flatten().filter(|(seat, _)| links.contains(&seat.process));
            offered.for_each(|(_, phase)| *phase = Phase::Offered);
        }
        Some(next)
    }
}

fn number_in(holder: &Holder<RecordIx>) -> Option<BallotNumber> {
    holder.record().map(|record| record.number)
}

impl Attempt {
    /// Masters and processes take their ids from one count.
    pub fn began_before(&self, seat: Seat) -> bool {
        self.ballot.number().master.0 < seat.process.0
    }

    /// The names under which a worker has answered.
    pub fn names(&self) -> u16 {
        (0..FIRST_LEDGER).filter(|&place| self.answers[place].is_some()).map(|place| 1 << (place / 2)).sum()
    }
}
