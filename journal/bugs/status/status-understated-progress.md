# `status` understated progress

Found by [a large run](../../two-billion-samples.md).

**How it showed.** It showed 24% of an epoch as sent when 67 of 69 GB had been.

**Cause.** It counted finished chunks, and 48 senders had all the rest in hand.

**Fix.** Each sender says in its heartbeat how far its unfinished chunks have come, and that counts too. The large run was not repeated.

**Test.** `crates/master/tests/progress.rs`, and the test in `crates/sender/src/assignment.rs`.
