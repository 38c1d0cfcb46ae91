# A read waited for ever behind a refill with no room

**Found by** the simulation, in seed 202061700141.

**How it showed.** Under `peers` with no spare, a trainer waited for one sample without end, and so did the job.

**Cause.** The sample was in line for a refill from a peer, behind one that lacked room. A refill gets its room as it begins, or needs none since trainers want the sample. But one that the exchange also awaits lacks room once they no longer do.

**Fix.** A holder's line drops such a sample, which its owner brings anyway.

**Test.** `a_read_does_not_wait_behind_a_refill_that_lacks_room`.
