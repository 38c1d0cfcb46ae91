//! A job at one moment: real holders and real ballots, and what the model notes beside them.

use std::{rc::Rc, sync::Arc};

use reshuffle_agreement::{Ballot, BallotNumber, FolderMark, Holder, ProcessMark, Record, RunId, Seat, Term};

use crate::case::Case;

pub const RUN: RunId = RunId(7);
pub const NAMES: [&str; 4] = ["w0", "w1", "w2", "w3"];
/// Each name has two places, for a process and its replacement. The ledgers' places come after those.
pub const FIRST_LEDGER: Place = 2 * NAMES.len();
pub const PLACES: usize = FIRST_LEDGER + 2;
/// Under etcd no node is there. To ask it is to ask the other master for its copy.
pub const STANDBY: Place = FIRST_LEDGER + 1;
/// Terms are far apart, so that a later ballot can take one between any two.
pub const TERM_GAP: u64 = 1 << 20;

pub type Place = usize;
/// A record's payload is its position in [`State::records`].
pub type RecordIx = usize;

/// The positions of the bits that are set.
pub fn each(set: u16) -> impl Iterator<Item = usize> + Clone {
    (0..(u16::BITS - set.leading_zeros()) as usize).filter(move |bit| set >> bit & 1 == 1)
}

pub fn subsets(set: u16) -> impl Iterator<Item = u16> {
    std::iter::successors(Some(set), move |&subset| Some(subset.checked_sub(1)? & set))
}

/// A worker's process, or a ledger. A ledger's seat only tells its links apart.
#[derive(Clone)]
pub struct Node {
    pub seat: Seat,
    pub holder: Holder<RecordIx>,
    /// The records that copies of its folder have. Kept only while one may be put back.
    pub backups: u16,
}

impl Node {
    pub fn blank(id: u32) -> Self {
        let seat = Seat { folder: FolderMark(id.into()), process: ProcessMark(id) };
        Self { seat, holder: Holder::default(), backups: 0 }
    }
}

pub struct Proposed {
    pub record: Record<RecordIx>,
    /// Itself and its ancestors.
    pub line: u16,
    /// The proposal's open lists, by the position of each name.
    pub lists: Vec<[Option<Seat>; NAMES.len()]>,
}

impl Proposed {
    pub fn new(record: Record<RecordIx>, line: u16) -> Rc<Self> {
        let lists = record.open_lists().map(|list| NAMES.map(|name| list.get(name).copied())).collect();
        Rc::new(Self { record, line, lists })
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Phase {
    Promised,
    /// The proposal is on its way.
    Offered,
    Saved,
}

/// A ballot under way.
#[derive(Clone)]
pub struct Attempt {
    pub ballot: Ballot<ProcessMark>,
    pub answers: [Option<(Seat, Phase)>; PLACES],
    /// The latest record that an answer has named.
    pub latest: Option<BallotNumber>,
    pub saw_blank_ledger: bool,
    pub has_heard_standby: bool,
    /// The latest record that it has seen in a master's copy, or that a guest has shown to either master.
    pub latest_copy: Option<BallotNumber>,
}

#[derive(Clone)]
pub struct State {
    pub nodes: [Option<Rc<Node>>; PLACES],
    /// By master.
    pub attempts: [Option<Rc<Attempt>>; 2],
    /// By master, if the case has copies.
    pub copies: Rc<[Holder<RecordIx>; 2]>,
    /// All that were ever proposed, the founding one first.
    pub records: Rc<Vec<Rc<Proposed>>>,
    pub ballots_left: u8,
    /// In the order of the case's faults.
    pub faults_left: [u8; 6],
    pub all_faults_left: u8,
    last_id: u32,
}

impl State {
    /// So many workers and ledgers have founded the job. The rest are blank.
    pub fn founded(case: &Case, members: usize, ledgers: usize) -> Self {
        let (nodes, attempts, copies, records) = Default::default();
        let faults_left = std::array::from_fn(|kind| case.faults.get(kind).map_or(0, |&(_, budget)| budget));
        let mut state = Self {
            nodes,
            attempts,
            copies,
            records,
            ballots_left: case.ballots,
            faults_left,
            all_faults_left: case.most_faults,
            last_id: 0,
        };
        let places =
            |workers, ledgers| (0..2 * workers).step_by(2).chain(FIRST_LEDGER..FIRST_LEDGER + ledgers);
        for place in places(case.workers, case.ledger_count()) {
            state.nodes[place] = Some(Node::blank(state.new_id()).into());
        }
        let seat = |name: usize| if case.is_converted { Seat::UNRECORDED } else { state.node(2 * name).seat };
        let voters = Arc::new((0..members).map(|name| (NAMES[name].into(), seat(name))).collect());
        let number = BallotNumber { term: Term(TERM_GAP), ..BallotNumber::default() };
        let record = Record { number, voters, ..Record::origin(RUN, 0) };
        for place in places(members, ledgers) {
            state.node_mut(place).holder = Holder::new(number, record.clone());
        }
        if case.has_copies {
            state.keep_a_copy(0);
        }
        state.records = vec![Proposed::new(record, 1)].into();
        state
    }

    /// This state, but that the founding record no longer lists the third worker.
    pub fn without_the_third_vote(&self) -> Self {
        let (mut state, mut record) = (self.clone(), self.records[0].record.clone());
        Arc::make_mut(&mut record.voters).remove(NAMES[2]);
        Rc::make_mut(&mut state.records)[0] = Proposed::new(record, 1);
        state
    }

    pub fn keep_a_copy(&mut self, master: usize) {
        Rc::make_mut(&mut self.copies)[master] = self.node(FIRST_LEDGER).holder.clone();
    }

    pub fn new_id(&mut self) -> u32 {
        self.last_id += 1;
        self.last_id
    }

    pub fn node(&self, place: Place) -> &Node {
        self.nodes[place].as_ref().expect("the place is taken")
    }

    pub fn node_mut(&mut self, place: Place) -> &mut Node {
        Rc::make_mut(self.nodes[place].as_mut().expect("the place is taken"))
    }

    pub fn attempt_mut(&mut self, master: usize) -> &mut Attempt {
        Rc::make_mut(self.attempts[master].as_mut().expect("the master holds a ballot"))
    }

    pub fn places(&self, test: impl Fn(Place, &Node) -> bool) -> u16 {
        (0..PLACES)
            .filter(|&at| self.nodes[at].as_ref().is_some_and(|it| test(at, it)))
            .map(|at| 1 << at)
            .sum()
    }

    pub fn committed(&self) -> u16 {
        self.records.iter().filter(|it| it.record.is_committed).map(|it| 1 << it.record.payload).sum()
    }

    pub fn latest_commit(&self) -> Option<BallotNumber> {
        each(self.committed()).map(|record| self.records[record].record.number).max()
    }

    /// Whether no committed record descends from all the others.
    pub fn is_forked(&self) -> bool {
        let committed = self.committed();
        each(committed).all(|record| committed & !self.records[record].line != 0)
    }

    /// All that anybody has or could be shown, in rising order.
    pub fn numbers(&self) -> Vec<BallotNumber> {
        let mut numbers = Vec::with_capacity(8);
        let promised =
            self.nodes.iter().flatten().map(|node| &node.holder).chain(&*self.copies).map(Holder::promised);
        let under_way = self.attempts.iter().flatten().map(|attempt| attempt.ballot.number());
        for number in self.records.iter().map(|it| it.record.number).chain(promised).chain(under_way) {
            if let Err(at) = numbers.binary_search(&number) {
                numbers.insert(at, number);
            }
        }
        numbers
    }
}
