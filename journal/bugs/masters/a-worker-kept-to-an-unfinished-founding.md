# A worker kept to a founding that was cut short

**Found by** the simulation, in seed 10179000111.

**How it showed.** One folder of two had a founding that was never committed. The master lost its record, and the job was founded again without that worker. The next blank master followed the first folder, and turned the second away for good.

**Cause.** Only a ledger could give such a founding up. On a worker it counted as much as a run with epochs.

**Fix.** A record's label says whether it is still the founding, with no release and no change. An uncommitted one counts as blank beside a run of the same job that has got further: for a blank master's choice, for admission, and for the worker's promise.

**Why that is safe.** [We had feared](a-job-founded-twice.md#what-we-did-not-do) that the worker would return to its first run as one that remembers. It cannot: it leaves only for a record that it may never give up, so the first run turns it away.
To that run it is a silent worker, and to the second a blank one. No quorum has changed, and it keeps its promise. It is told no record that ranks below its own, since it would not save that.

**Tests.** That seed, and `a_worker_gives_up_a_founding_that_was_cut_short_for_a_run_that_has_got_further`.

**Cost.** One more field in a hello.
