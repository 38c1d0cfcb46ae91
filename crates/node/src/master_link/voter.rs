//! A worker's side of [an election](reshuffle_wire::election).

use reshuffle_plan::Membership;
use reshuffle_wire::{
    control::Term,
    election::{Ballot, Poll, Proposal, Restart, RoundId, Standing, Voided, Voter},
};

/// Promises the poll's ballot and accepts its proposal, unless a higher ballot was promised.
/// `roster` is the one that the poll's link last carried. Returns whether the poll is to be answered.
pub fn vote(voter: &mut Voter, term: Term, poll: &Poll, roster: &Membership) -> bool {
    let ballot = Ballot { term, master: poll.master };
    if ballot < voter.promised {
        return false;
    }
    voter.promised = ballot;
    if let Some((serial, mut release)) = poll.proposal.clone() {
        if let Some(release) = &mut release {
            release.members.get_or_insert_with(|| roster.clone());
            voter.was_turned_away = false;
        }
        (voter.accepted, voter.seal) = (Some(Proposal { ballot, serial, release }), poll.seal);
    }
    voter.fresh_start = poll.fresh_start.or(voter.fresh_start);
    if !poll.restarts.is_empty() {
        let restarts = &mut voter.restarts;
        restarts.retain(|Restart(name, ..)| roster.contains(name));
        restarts.extend(poll.restarts.iter().cloned());
        restarts.sort_by(|one, other| (&one.0, other.2).cmp(&(&other.0, one.2)));
        restarts.dedup_by(|earlier, latest| earlier.0 == latest.0);
    }
    true
}

/// Keeps a master's word that the worker has lost its vote, until it has caught up again.
pub fn note_void(voter: &mut Voter, standing: &Standing) {
    let (run, RoundId(term, ..)) = voter.caught_up_in;
    let is_ours = |(voided, _): &(Voided, _)| voter.is_caught_up && voided.0 == run && voided.1 >= term;
    voter.voided = standing.voided.filter(is_ours).or(voter.voided);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn of_two_masters_with_one_term_only_the_higher_is_answered_once_it_has_asked() {
        let (mut voter, roster) = (Voter::default(), Membership::numbered(1).unwrap());
        let answered = [(3, 1), (3, 2), (3, 1), (3, 2), (4, 1)].map(|(term, master)| {
            vote(&mut voter, term, &Poll { round: 1, master, ..Poll::default() }, &roster)
        });
        assert_eq!(answered, [true, true, false, true, true]);
    }
}
