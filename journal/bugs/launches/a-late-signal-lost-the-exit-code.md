# A machine that was signalled after the head lost its command's exit code

**Found by** a tester who used the product as a newcomer would. SIGTERM reached the head 6 s sooner. Both commands exited with 85, and the second `run` with 2, so a scheduler did not requeue the job.

**Cause.** `run` had begun to stop the command over the head's loss, and returned that error.

**Fix.** If a signal comes while the command stops, `run` returns the command's code.

**Tests.** `test_a_machine_that_is_signalled_after_the_head_has_left_exits_as_its_command_does`.
