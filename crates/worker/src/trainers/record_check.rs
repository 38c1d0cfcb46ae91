//! Makes a request for a slice a linearizable read of the job record, as Raft's read index does.
//!
//! A drop needs only a quorum, so a worker that is cut off may lack one. It therefore hands over a slice only once a
//! master has shown, after the request came, that the worker's record is the latest.

use std::time::Duration;

use reshuffle_node::{Time, machine::ms};
use reshuffle_wire::control::BallotNumber;

/// A process that asks for the slice which it is reading gets no sample that it lacks. So it waits only this long.
const READER_WAITS_FOR: Duration = ms(1000);

/// One request's place in the order of arrival.
#[derive(Clone, Copy)]
pub struct Ticket {
    number: u64,
    issued_at: Time,
}

impl Ticket {
    pub fn has_reader_waited_enough(self, now: Time) -> bool {
        now >= self.issued_at + READER_WAITS_FOR
    }
}

/// Each number is that of the last ticket to which something applies.
#[derive(Default)]
pub struct RecordCheck {
    issued: u64,
    /// On the present link to a master.
    asked: u64,
    confirmed: u64,
    /// Issued before the worker first reported that it asks for the next release, and so before that was proposed.
    before_the_proposal: Option<u64>,
    /// The same, as of the worker's vote in this ballot.
    before_the_vote: Option<(BallotNumber, u64)>,
}

impl RecordCheck {
    pub fn issue(&mut self, now: Time) -> Ticket {
        self.issued += 1;
        Ticket { number: self.issued, issued_at: now }
    }

    pub fn is_confirmed(&self, ticket: Ticket) -> bool {
        ticket.number <= self.confirmed
    }

    /// The number to send the master for this ticket, unless an earlier question covers it.
    pub fn question_for(&mut self, ticket: Ticket) -> Option<u64> {
        (ticket.number > self.asked.max(self.confirmed)).then(|| {
            self.asked = self.issued;
            self.asked
        })
    }

    pub fn take_answer(&mut self, number: u64) {
        self.confirmed = self.confirmed.max(number.min(self.asked));
    }

    pub fn note_new_master(&mut self) {
        self.asked = 0;
    }

    pub fn note_reported_ask(&mut self) {
        self.before_the_proposal.get_or_insert(self.issued);
    }

    pub fn note_vote(&mut self, ballot: BallotNumber) {
        self.before_the_vote = self.before_the_proposal.map(|number| (ballot, number));
    }

    /// A release confirms the requests that led to it, so the barrier needs no further round trip.
    pub fn note_release(&mut self, record: BallotNumber) {
        self.before_the_proposal = None;
        if let Some((_, number)) = self.before_the_vote.take().filter(|&(ballot, _)| ballot == record) {
            self.confirmed = self.confirmed.max(number);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_release_nor_an_answer_confirms_a_request_that_came_while_it_was_under_way() {
        let (mut check, ballot) = (RecordCheck::default(), BallotNumber::default());
        let first = check.issue(ms(0));
        check.note_reported_ask();
        let second = check.issue(ms(1));
        check.note_reported_ask();
        check.note_vote(ballot);
        check.note_release(ballot);
        assert_eq!([first, second, second].map(|it| check.question_for(it)), [None, Some(2), None]);
        let third = check.issue(ms(2));
        check.take_answer(2);
        assert_eq!([first, second, third].map(|it| check.is_confirmed(it)), [true, true, false]);
        assert_eq!(check.question_for(third), Some(3));
        check.note_new_master();
        assert_eq!(check.question_for(third), Some(3));
    }
}
