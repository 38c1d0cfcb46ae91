//! A holder at the other end of a link: a worker, or another master's ledger.

use std::time::Duration;

use reshuffle_agreement::Party;
use reshuffle_node::{Time, machine::ms};
use reshuffle_wire::{
    control::{RunId, WorkerInfo},
    frame::Incarnation,
    record::{HolderSummary, JobRecord, seat_of},
};

/// A holder that has been silent for this long ends a ballot that needs it.
pub const GONE_AFTER: Duration = ms(10_000);
/// Bounds the links that a worker can make a master open. A ledger beyond it is never asked, so it is the most that `run` starts.
pub const MOST_MASTERS: usize = 255;

#[derive(Default)]
pub struct Remote {
    pub party: Party,
    /// As it has said, and as it will be once it has read all that it was sent.
    pub summary: HolderSummary,
    /// The other masters that a worker lists.
    pub other_masters: Vec<String>,
    pub came_at: Time,
    pub heard_at: Time,
    /// When it was asked for its record, until it has sent that.
    pub fetching_since: Option<Time>,
    pub was_fetched: bool,
    /// The master has taken in all that it knows.
    pub is_examined: bool,
    /// The holder is examined, and has been heard lately.
    pub is_present: bool,
    /// The holder is examined, and has not been silent for [`GONE_AFTER`].
    pub is_in_reach: bool,
    /// When it was last asked for a promise.
    pub asked_at: Time,
    pub place: Place,
    pub roll_call: RollCall,
}

/// How the latest record lists a worker.
#[derive(Clone, Copy, Default)]
pub struct Place {
    pub is_member: bool,
    pub is_voter: bool,
    pub has_listed_folder: bool,
    pub is_listed_process: bool,
}

impl Remote {
    pub fn ledger(now: Time, summary: HolderSummary) -> Self {
        Self { summary, came_at: now, heard_at: now, asked_at: now, ..Self::default() }
    }

    pub fn worker(now: Time, name: String, incarnation: Incarnation, info: WorkerInfo) -> Self {
        let others = (0..).zip(info.masters).take(MOST_MASTERS).filter(|(index, _)| *index != info.dialled);
        Self {
            party: Party::Worker { name, seat: seat_of(info.folder_secret, incarnation) },
            other_masters: others.map(|(_, address)| address).collect(),
            ..Self::ledger(now, info.holder)
        }
    }

    /// Absent for a ledger.
    pub fn name(&self) -> Option<&String> {
        if let Party::Worker { name, .. } = &self.party { Some(name) } else { None }
    }

    pub fn is_ledger(&self) -> bool {
        self.party == Party::Ledger
    }

    /// Whether every ballot asks it. Other workers are guests, which are only told what was committed.
    pub fn takes_part(&self) -> bool {
        self.is_ledger() || self.place.is_member || self.place.is_voter
    }

    pub fn has_record_of(&self, run: RunId) -> bool {
        self.summary.record.as_ref().is_some_and(|label| label.run == run)
    }

    pub fn is_listed_in(&self, record: &JobRecord) -> bool {
        matches!(&self.party, Party::Worker { name, seat } if record.voters.get(name) == Some(seat))
    }

    pub fn find_place(&mut self, latest: Option<&JobRecord>) {
        self.place = match (&self.party, latest) {
            (Party::Worker { name, seat }, Some(record)) => Place {
                is_member: record.payload.roster.members.contains(name),
                is_voter: record.open_lists().any(|list| list.contains_key(name)),
                has_listed_folder: record.voters.get(name).is_some_and(|it| it.folder == seat.folder),
                is_listed_process: self.is_listed_in(record),
            },
            _ => Place::default(),
        };
    }
}

/// Counts the questions of all workers, in the order in which they reach the master.
pub type Serial = u64;

#[derive(Clone, Copy)]
pub struct Question {
    /// The number that the worker gave it.
    pub number: u64,
    pub serial: Serial,
}

/// One worker's questions, and its part in roll calls.
#[derive(Default)]
pub struct RollCall {
    /// The oldest and the newest question that are unanswered. Were only the newest kept, a worker that asks often would starve.
    pub questions: Vec<Question>,
    /// The last question before the call that is on its way.
    pub called_after: Option<Serial>,
    /// The last question before the last call to which it has replied.
    pub replied_after: Serial,
}

impl RollCall {
    pub fn take_reply(&mut self) {
        self.replied_after = self.called_after.take().unwrap_or(self.replied_after);
    }
}
