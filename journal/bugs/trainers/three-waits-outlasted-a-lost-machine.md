# Three waits outlasted a lost machine

**Found by** a tester.

**How it showed.** After a machine was lost, ranks waited for ever: for a stream's first batch, for a meeting under `laggards="skip"`, and for the validation split's members. An old stream also kept asking for its old members.

**Cause.** Each had its own polling loop, which never looked for losses.

**Fix.** [One wait for all](../../one-wait-for-all.md).

**Tests.** `tests/test_waits.py`, `tests/test_drawn_survivors.py`.
