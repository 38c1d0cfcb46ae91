# `--replace` did not name a version

**Found by** a tester of upgrades.

**How it showed.** Beside a running launch of 0.3.0, the same line with `--replace` waited for all of `--launch-timeout`, and never said why.

**Cause.** The old master answered that it has another version, and `run` dropped that answer.

**Fix.** The line that says what `run` waits for names both versions, and says to stop that launch by hand. It still waits, since that launch may end.

**Test.** `test_replace_says_that_the_earlier_launch_has_another_version`.
