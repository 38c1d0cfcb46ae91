# One machine's folder outvoted the others

Found in the review of 0.1.0.

**How it showed.** A replacement that had once run with `--transport relay` changed the scheme: 32 of 120 samples were trained on twice, 32 never, and `run`
exited with 0. One with an older launch kept that name, and checkpoints raised `StateMismatch`. One that had been tested alone could not rejoin.

**Cause.** The scheme came from the latest launch on any one machine, any remembered name was kept, and all launches with one job id were taken for one history.
A `reshuffle.checkpoint` did not name its job.

**Fix.** The job and the names are those that most machines remember (`launch/job.rs`, `rendezvous/assignment.rs`). Among launches that tie, one with as many
machines as now wins, and two such with different members are refused. A machine that rejoins drops what a later launch left. A checkpoint names its job.

**Cost.** Some launches need `--scheme`. A machine that rejoins after a test fetches its slice again. A checkpoint made with no `job=`, by a process
that knows of no job, is unchecked, as those of 0.1.0 are.

**Tests.** `test_a_replacement_that_*`, `test_a_tie_between_two_memberships_is_refused` and
`test_a_machine_that_was_tested_alone_meanwhile_takes_its_place_back` in tests/test_launch.py; `test_a_checkpoint_is_refused_by_a_job_that_shuffles_differently`
in tests/test_elastic.py.

**Cases.** `launch/replacement_changes_the_shuffle`, `launch/replacement_keeps_a_stale_name`, `launch/tested_machine_cannot_rejoin`.

**Later.** The job was known by the very string objects in `members`, so a copy through JSON or a broadcast gave a checkpoint that named none. It is now the job that
the process trains in: the one that `run` names in `RESHUFFLE_JOB_ID`, or that it has had a slice of and that still runs. A process that reads several names them all,
unless it passes a slice's own list or `job=`. Tests: `test_a_checkpoint_names_the_job_in_any_process_of_the_command` in tests/test_run.py, and
`test_a_process_that_reads_several_jobs_has_none_of_its_checkpoints_refused` in tests/test_elastic.py.

That refused a process which resumed two jobs in turn, or met a new job at an old socket. It now asks each worker that it has connected to for its job
(`test_a_process_resumes_two_jobs_one_after_the_other_from_names_that_it_has_saved`, `test_a_job_that_has_ended_does_not_tie_the_checkpoints_of_the_next_at_its_socket`).
A text for a job whose worker it has yet to connect to still needs `job=`: it looks just like one that was saved in the other job.

Votes for names were counted by launch, so machines that remembered the same names from different launches made a tie. They are now counted by membership
(`test_machines_that_remember_the_same_names_from_different_launches_are_no_tie`).
