//! What a proposal was built on.
//!
//! In Paxos every proposal descends from each committed record that has a lower number. That ends if holders forget their
//! promises, as disks do that are put back: a lower ballot can then pass, and the forgotten proposal outranks it. Its
//! ancestors show that, and it gives way. To commit it would fork the job, so nothing is lost with it.

use serde::{Deserialize, Serialize};

use crate::BallotNumber;

/// Each failed ballot adds one. The oldest are left out, and nothing is then known of the records before the rest.
const MOST: usize = 8;

/// The numbers of a proposal's latest ancestors, oldest first and with none left out between them. They go back to the last
/// one that was known to be committed, but not across a launch or a forced ballot, which may pass over any record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "Vec<BallotNumber>")]
pub struct Ancestors(Vec<BallotNumber>);

impl Ancestors {
    /// Those of the proposal with this `number`, if these are the ancestors of its `base`.
    #[must_use]
    pub fn followed_by(&self, base: BallotNumber, number: BallotNumber) -> Self {
        let kept = self.0.iter().skip((self.0.len() + 1).saturating_sub(MOST));
        Self(kept.chain([&base]).copied().filter(|it| it.era() == number.era()).collect())
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether the proposal with this `number` outranks an `other` record of its run, and surely does not descend from it.
    pub fn pass_over(&self, number: BallotNumber, other: BallotNumber) -> bool {
        self.0.first().is_some_and(|&oldest| oldest < other) && other < number && !self.0.contains(&other)
    }
}

impl TryFrom<Vec<BallotNumber>> for Ancestors {
    type Error = &'static str;

    fn try_from(numbers: Vec<BallotNumber>) -> Result<Self, Self::Error> {
        if numbers.len() <= MOST { Ok(Self(numbers)) } else { Err("a record names too many ancestors") }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Generation;

    fn number(count: u64) -> BallotNumber {
        BallotNumber { count, ..BallotNumber::default() }
    }

    #[test]
    fn a_long_line_of_proposals_passes_over_no_ancestor_and_over_each_recent_stranger() {
        let mut ancestors = Ancestors::default();
        for last in (2..100).step_by(2) {
            ancestors = ancestors.followed_by(number(last - 2), number(last));
            for other in 0..110 {
                let is_a_recent_stranger = other % 2 == 1 && other < last && other + 2 * MOST as u64 > last;
                assert_eq!(ancestors.pass_over(number(last), number(other)), is_a_recent_stranger);
            }
        }
    }

    #[test]
    fn a_forced_proposal_gives_way_to_no_record_from_before_it() {
        let forced = BallotNumber { generation: Generation(1), ..number(1) };
        let ancestors = Ancestors::default().followed_by(number(1), forced);
        assert!(!ancestors.pass_over(forced, number(2)));
    }
}
