# A signalled command saved after its successor

**Found by** CI: `test_a_launch_that_is_cut_off_from_etcd_never_saves_after_its_successor[True]` failed about one run in six.

**Cause.** [The fence](a-cut-off-launch-overwrote-checkpoints.md) had an exception. A command that had been signalled ran with no permit once the head had said its last word, since a machine that may not read etcd gets none after the masters have left.
When the cut healed, one machine heard of the successor first and ended the launch. That last word woke the other's command, up to 2 s before it heard for itself.
A command that `run` itself stopped, since the head had left, was not paused either.

**Fix.** The exception had been narrowed once already, and is now gone: a command runs only under a valid permit. In its place, a master's machine that was signalled stays while the head lists others as stopping.

**Cost.** That wait. If the masters die instead, a machine that cannot read etcd has 12 s to save.

**Tests.** In `tests/test_launch_fence.py`, `test_a_command_that_outlasts_its_head_behind_a_cut_never_saves_after_its_successor` shows both forms with no race, and `test_a_master_stays_for_the_last_checkpoint_of_another_machine` the wait.

**A second race,** also from CI: a launch that lost the job ended in the fence's words or in its master's, whichever heard first, so `test_with_etcd_a_launch_on_new_machines_takes_the_job_from_one_that_still_runs` could fail. Both now say the same.
