# A restart of the head dismissed all senders

Found by a tester of stores.

**How it showed.** The head's `run` was killed and started again while four machines indexed. The other three deleted their copies and stayed workers, and the head had no room.

**Cause.** A new head names no sender until it has sized the shares, and machines took that for a dismissal.

**Fix.** Only an explicit word dismisses a sender. Each machine tells a new head which share it has been given. See [shares last, and one machine asks](../../shares-last-and-one-machine-asks.md).

**Tests.** `test_senders_stay_when_the_head_restarts_while_they_index` in `tests/test_lasting_shares.py`, and the head's simulation.
