# Epochs were released past a silent store

It was a known issue that a job went on without new takedowns for as long as their store failed. A tester found two worse cases. One hung request let releases through after the store had recovered. And in mid-epoch `status` said nothing for a minute, since only the look before a release had a deadline.

A failed look counted as "nothing new". Now [the last good one stands for 30 s](../../one-gate-with-a-lease.md), and every look has a deadline.

Tests: `a_job_rides_out_an_outage_for_the_lease_and_then_waits_and_evicts_nobody`, and `tests/test_takedown_lease.py`.
