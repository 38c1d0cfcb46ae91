# A removed worker kept a slice that its ranks had left

**Found by** the simulation, in seed 308179001642.

**How it showed.** A removed worker refused its ranks' request for the rest of an epoch. Once it was added back, it asked the master for that whole epoch.

**Cause.** The barrier forgets a refused request at once, so it never saw that all ranks had moved on. The worker took them to be still reading, and asked for their epoch again.

**Fix.** A removed worker lets the slice go once each of its ranks has last asked for another.
Our first version also counted a request for the same epoch after the members had changed, and so revoked a lease in seed 13440004745.

**Test.** `a_worker_that_is_added_back_asks_only_for_what_its_ranks_asked_last`.

**Cost.** None.
