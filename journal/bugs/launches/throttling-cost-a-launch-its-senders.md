# Seven seconds of throttling cost a relaunch its senders

Found by a tester of stores.

**How it showed.** The store answered 503 for the first 7 s of a relaunch. Only the head became a sender, and it had no room for all shares.

**Cause.** One probe of 5 s decided who sent, even for machines that had their copies.

**Fix.** A last holder needs no probe. Others repeat theirs until the shares are dealt, and the listing that sizes the shares waits out an outage. See [shares last, and one machine asks](../../shares-last-and-one-machine-asks.md).

**Tests.** The two tests of throttling in `tests/test_lasting_shares.py`, and `a_last_holder_needs_no_probe_and_loses_its_share_only_if_its_copies_cannot_fit`.
