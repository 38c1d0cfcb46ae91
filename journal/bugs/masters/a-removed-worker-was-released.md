# An epoch went to a worker that had just been removed

Found in the review of 0.1.0.

**How it showed.** One of two workers froze during a vote. Removing it gave the old proposal its quorum, and the one trainer left got half of the corpus.

**Cause.** A proposal could not be taken back.

**Fix.** Its proposer can, since it knows that it has released nothing. It stands for a new term, in which it learns of any other master's proposal, and otherwise has a quorum accept that the release is open.
A proposal of an earlier master may have been released, and is still completed first.

A withdrawal is in memory only, so after a power cut the removed worker could bring the proposal back. A master now ignores those from before the term in which the roster was signed off
(`a_proposal_from_before_a_confirmed_removal_is_not_completed`).

**Cost.** One election.

**Test.** `a_proposal_is_withdrawn_if_one_of_its_members_is_removed` in `crates/node/tests/quorums.rs`.

**Cases.** `masters/removed_worker_is_released`.
