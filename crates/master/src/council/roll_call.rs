//! Answers workers that ask whether their record is the latest, as Raft's read index does.
//!
//! A master cannot know by itself that it has no successor, since one may have taken its very address. So it calls the
//! roll after each question, and answers once a warm quorum has replied. Every commit of another master would have had
//! one of those workers in it. A reply needs no save, so it comes from a full or failing disk too.

use reshuffle_agreement::{Attendance, Attendee, Grounds, Party};
use reshuffle_node::{LinkId, Outbox};
use reshuffle_wire::ballot::ToHolder;

use super::{
    Council,
    remote::{Question, Remote, Serial},
};

impl Council {
    pub fn take_record_check(&mut self, link: LinkId, number: u64) {
        if let Some(remote) = self.remotes.get_mut(&link) {
            self.last_question += 1;
            remote.roll_call.questions.truncate(1);
            remote.roll_call.questions.push(Question { number, serial: self.last_question });
        }
    }

    pub fn questions_so_far(&self) -> Serial {
        self.last_question
    }

    /// Leaves later questions than this one unanswered for now.
    pub fn hold_questions_after(&mut self, last: Serial) {
        self.changes.last_answerable = last;
    }

    /// Whether a later question than this one is open.
    pub fn has_questions_after(&self, last: Serial) -> bool {
        last < self.last_question
            && self.remotes.values().flat_map(|it| &it.roll_call.questions).any(|it| it.serial > last)
    }

    /// Calls each voter that has not been called since the last question, one call at a time.
    pub(super) fn call_the_roll(&mut self, out: &mut Outbox) {
        if !self.has_questions_after(0) {
            return;
        }
        let mut links = Vec::new();
        for (&link, Remote { roll_call, place, is_examined, .. }) in &mut self.remotes {
            let is_due = roll_call.called_after.is_none() && roll_call.replied_after < self.last_question;
            if is_due && place.is_voter && *is_examined {
                roll_call.called_after = Some(self.last_question);
                links.push(link);
            }
        }
        links.into_iter().for_each(|link| self.send(link, ToHolder::RollCall, out));
    }

    /// The last question that is not held, and since which a warm quorum has replied, if any is open.
    pub fn last_confirmed_question(&self) -> Option<Serial> {
        self.has_questions_after(0).then_some(())?;
        let mut remotes = Vec::from_iter(self.remotes.values().filter(|remote| remote.is_examined));
        remotes.sort_by_key(|remote| remote.roll_call.replied_after);
        let replied_after = self.last_of_a_warm_quorum(remotes.into_iter().rev())?.roll_call.replied_after;
        Some(replied_after.min(self.changes.last_answerable))
    }

    /// The first of these with which, and those before it, the workers are a warm quorum.
    pub(super) fn last_of_a_warm_quorum<'a>(
        &self,
        mut remotes: impl Iterator<Item = &'a Remote>,
    ) -> Option<&'a Remote> {
        let mut attendance = Attendance::default();
        attendance.set_base(self.latest());
        remotes.find(|remote| {
            if let Party::Worker { name, seat } = &remote.party {
                attendance
                    .arrive(name, Attendee { seat: *seat, has_record: remote.has_record_of(self.run()) });
            }
            attendance.quorum(Grounds::default()).is_some()
        })
    }

    /// Takes this worker's questions up to the `confirmed` one, and returns its number for the last of them.
    pub fn pass_record_check(&mut self, link: LinkId, confirmed: Serial) -> Option<u64> {
        let questions = &mut self.remotes.get_mut(&link)?.roll_call.questions;
        Some(questions.extract_if(.., |question| question.serial <= confirmed).last()?.number)
    }
}
