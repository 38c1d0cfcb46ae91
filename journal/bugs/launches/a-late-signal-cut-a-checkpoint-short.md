# A signal just after the head's cut a checkpoint short

Found by a tester of launches. The command was killed after 40 s, and not after `--launch-timeout`.

**Cause.** `stop_command` never looked at signals.

**Fix.** A signal to stop moves its deadline.

**Test.** `test_a_signal_just_after_the_heads_leaves_the_command_its_time_to_save`.
