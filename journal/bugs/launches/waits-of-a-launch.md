# Three waits of a launch had no end, and one ended too soon

Who found it was not recorded.

**How it showed.** With its only sender or relay stopped by SIGSTOP, a launch waited for ever. So did a machine whose command had once ignored a SIGHUP, when the
head was later lost, and one whose disk was too full for `launch.json`. And a job that was suspended while its machines gathered gave up as soon as it was resumed.

**Cause.** The head watched the senders' machines, and nobody the senders. A command that had been told to stop was never hurried again. `run` waited for room as a node does. The wait for the other
machines went by the wall clock.

**Fix.** The masters' machines end the launch once all trainers have waited for `--launch-timeout` with no sender or no relay. So that a long staging is not taken
for that, it comes before the start with `--manifest` too. A command that has been told to stop gets `--launch-timeout` from the launch's failure, and so does a full disk. A wait counts at
most 10 s of any suspension.

**Cost.** A sender that must stage its rows again in mid-job has `--launch-timeout` for that once all trainers wait. The next launch stages them without a limit.

**Tests.** `test_a_launch_whose_only_sender_or_relay_stands_still_ends`, `test_a_machine_whose_disk_is_full_says_so_and_gives_up` and
`test_a_command_that_once_ignored_a_signal_does_not_outlive_its_launch` in
tests/test_launch_faults.py; `a_suspension_does_not_use_the_timeout_up` in crates/cli/src/launch/wait.rs.
