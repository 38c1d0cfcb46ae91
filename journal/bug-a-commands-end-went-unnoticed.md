# A command's end went unnoticed

**How it showed.** One machine's keeper, or a `run` that was not the head, was stopped by SIGSTOP, and nothing else was. Its command ended, and the other machines' trainers waited for ever.

**Cause.** Only the keeper sees the command end, and only `run` tells the head. The worker still ran, so to the master this was a slow trainer.

**Fix.** `run` wakes a keeper that has been stopped for 5 s. The head names the machines whose `run` it does not hear, and the masters' machines end the launch once trainers have waited `--launch-timeout` for one of those.

**Cost.** That ends a launch too if the silent machine's command still works, but is that far behind the others.

**Test.** `test_nobody_waits_for_ever_for_a_command_that_ends_while_its_parent_is_paused` in tests/test_launch_faults.py.
