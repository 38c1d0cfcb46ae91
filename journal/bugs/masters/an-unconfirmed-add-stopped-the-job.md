# An unconfirmed `members add` stopped the job for good

Found by a tester of the masters. Case: `an_unconfirmed_add_stops_the_job_for_good`.

**How it showed.** Two newcomers to a job of two were lost during their ballot. `status` said for ever that an election was under way, and `members remove` that they were no members.

**Cause.** The next ballot needed the proposal's voters, but advice and refusals went by the committed members.

**Fix.** Both go by the latest record, with all its lists of voters. That replaces the special advice for a removal that was cut short.

**Test.** `newcomers_that_are_lost_during_their_ballot_are_named_and_can_be_removed` in `crates/master/tests/removing_a_majority.rs`, which runs the advised command.
