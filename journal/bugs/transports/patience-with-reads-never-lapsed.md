# Patience with reads never lapsed

**Found by** reading, for [the list of verdicts](../../verdicts-on-senders-relays-and-masters.md).

**How it would show.** After four outages of a store, weeks apart, a sender would report a dead mount only after 8 minutes, and not 30 s.

**Cause.** Its patience doubles whenever a hang ends by itself, and nothing shortened it.

**Fix.** It is 30 s again after 8 minutes in which reads have never stood still for that long.

**Test.** `the_patience_that_hangs_have_won_lapses`.
