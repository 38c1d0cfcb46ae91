# A sender that staged again was taken for lost

A known cost of [an earlier fix](../launches/waits-of-a-launch.md).

**How it showed.** A sender restarted without its staged rows. Staging took longer than `--launch-timeout`, and `run` ended a healthy launch.

**Cause.** A sender joins only once it has staged.

**A fix that failed.** It called the masters whenever its count of bytes rose. But bytes are counted as whole answers arrive. A trace of the test's slow store shows that 11 of its 23 answers went to requests which the
sender had already given up and made again. So the count stood still for longer than the master remembers a call, plus the test's timeout.

**Fix.** It calls every 2 s for as long as it has made progress within the last minute. That is the rule by which senders already judge each other (`Activity`). `run` takes such a call for an answer, and `status` shows it.

**Cost.** A sender that is stuck while staging ends its launch a minute later.

**Test.** `test_a_launch_outlasts_a_sender_that_is_slow_to_stage_again` in tests/test_launch_waits.py.
