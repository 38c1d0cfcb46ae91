# A signal just after the head's cut a checkpoint short

Found by a tester of launches. The command was killed after 40 s, and not after `--launch-timeout`.

**Cause.** `stop_command` never looked at signals.

**Fix.** A signal to stop moves its deadline.

**Test.** The tester's script, which fails before the fix and passes after it. There is no separate test.
