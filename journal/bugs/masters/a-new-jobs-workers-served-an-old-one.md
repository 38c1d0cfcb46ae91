# A new job's workers served an earlier job

Found by a tester of the vote, and caused by [an earlier fix](a-standby-began-another-job.md). Case: `new_job_goes_to_the_old_one`.

**How it showed.** An earlier job had failed over to its standby, and ran on. A new one was started with the same two addresses. After 10 s its workers went to the earlier job. They exited with 2 if their names were in use there, and otherwise served it.

**Cause.** A node with no job left a master with no quorum for any listed one that had one, as a wiped node of that job must.

**Fix.** It goes to a later address only if its present master hears no more than half of its members. A worker also names itself, and goes only if the other job has such a member and does not hear it.
Otherwise it waits, and `status` says what to do for either job.

**What was left.** A worker is given a name and addresses, and no job. So one with an empty folder, whose name the earlier job misses, is message for message that job's own after a wipe. It joins that job if it reaches its master first,
as when the new master has yet to start. It also does if it waits there with a minority for 10 s. To stay then would cost the running job a worker after one wipe, whenever a stranger has its first address, and would leave the first way open.

**Cost.** If a job has grown, its first master has guessed another job, and most of the first members are wiped, those wait until that master is stopped or has the job's manifest.
A tester of this fix met that (`few_wiped_workers_stay_with_a_guess`). To let them go would be to undo it, since a new job with the same `--workers` sends the same messages.
`status` named no cause there while one of the first members was away, until `--evict-after` had passed. It now does at once (`a_master_that_misses_a_worker_names_the_other_job_that_holds_it_up`).
Three more optional fields in probes and their answers, and one in a roll call.

**Tests.** `test_a_new_jobs_worker_waits_with_its_master_though_an_earlier_job_runs_and_misses_its_name` in `tests/test_two_masters.py`; `a_new_jobs_workers_do_not_go_to_an_earlier_job_unless_they_are_few_and_it_misses_them` in `search.rs`;
`a_master_tells_a_worker_of_another_whether_it_misses_that_name` in `quorums.rs`.

**That is closed,** and these rules are gone: [a blank node must name its job, and only `init` founds one](../../nodes-that-are-started-by-hand-have-a-name.md).
