# Another job's nodes joined a data link

**Found by** a tester of the core.

**How it showed.** Two jobs on one corpus and seed used the same fixed port, and each added a source. A left-over sender of the first answered the second's fetches. Workers that waited for their lost head filled up from the second job's sender, and shut its own workers out. Both jobs then trained on the other's samples.

**Cause.** A hello named only the job's id, which covers no name, run or addition.

**Fix.** It names the run and the additions. See [what a sample id means](../../what-an-id-means.md).

**Tests.** `test_a_sender_of_an_earlier_job_answers_no_fetch_of_the_next`, `only_callers_of_its_run_that_have_no_other_addition_are_taken` and `a_sender_serves_only_workers_of_the_run_that_it_was_last_welcomed_to`.
