# A replaced worker still had its vote

Found in the review of 0.1.0.

**How it showed.** A frozen worker was replaced, and woke across a cut. Each of two masters had two votes of three.

**Cause.** Votes were counted by name, and nothing recorded which process held it.

**Fix.** The round that catches a process up tells every voter of it, and the newcomer of all earlier ones. Hellos carry that list. A master does not count a process that caught up before another of its name did.
The round's majority is without that name, so it meets every later one in another worker.
Where all restart at once, nobody was told at first, so a frozen process and one of the new ones were a majority. Such a round is now passed on as one entry for all names.

Nobody was told either of a process that caught up while its name had no vote. So a frozen worker that had been evicted got its vote back when another was added under its name.
Polls now name the members that are about to get a vote, and the release waits until every member has answered one.
They begin to only once that release is due. Each newcomer needs a round, so to name all of them to all in every round took the cube of their number.

**Cost.** Some 30 bytes in each hello for each voter that has restarted or joined. One more round trip before a release that has new members.

**Tests.** `a_process_whose_name_another_has_taken_since_has_no_vote`, `a_process_that_was_evicted_has_no_vote_once_another_has_joined_under_its_name`,
`workers_that_join_one_by_one_are_named_to_nobody_until_a_release_is_due`, `a_release_with_a_new_member_waits_until_every_member_has_been_told_of_it` and `a_process_that_was_frozen_while_all_were_restarted_has_no_vote` in `crates/node/tests/quorums.rs`.

**Cases.** `masters/replaced_worker_votes_twice`.
