# A restarted node stayed with another job's master

Found by a tester of the core.

**How it showed.** The standby led, and the first master had been started again with a wrong `--seed`. A relay, a sender or a wiped worker that restarted dialled that one first. It was never welcomed,
logged nothing and never left, so the job hung.

**Cause.** A master with no quorum and no release welcomes nobody, so as to bind no node to a mistake. But a node compared only masters of the job that its present one runs.

**Fix.** A node that no master has welcomed leaves one that has never led, knows of no release and has lacked a quorum for 10 s, if another that it lists has one (`master_link/search.rs`). It cannot know which job is its own,
and would have taken that master had it dialled it first. At first it left any master with no quorum, and a tester of that fix saw a wiped worker leave its own after a power cut.
It also [leaves it for a first master that has a release](a-standby-began-another-job.md).

**Cost.** Such a node waits 10 s. If a new job lists the address of another that runs, and most of its own workers take longer than that to start, its first nodes go to the other.

**Tests.** `test_a_restarted_relay_leaves_an_idle_master_of_another_job_for_its_own` in `tests/test_two_masters.py`, and
`a_node_with_no_job_leaves_a_master_that_gets_no_quorum_for_one_of_another_job_that_has_one`.
