# A lease opened a slice with other samples

**Found by** the simulation, in seed 513440000873.

**How it showed.** A job's ledger and disks were put back twice under a running trainer. That was reading an epoch with an added source, which the restored record lacked. Its worker answered with the samples of the shorter slice.
A job may fork there, but each slice must still be right.

**Cause.** A lease was a hash of the order and the release. Two histories can make the same release with other changes.

**Fix.** The lease also covers the additions and drops that the release goes by. Later changes leave it alone. The trainer now gets `SliceExpired`.
A worker that has run throughout still has the slice's plan, and keeps its lease. Our first version revoked that too, in seed 513441001702.

**Test.** `a_lease_of_a_lost_history_opens_no_slice_with_other_samples`.

**Cost.** None that we know of. A job with no changes has the leases that it had.
