# A new master had ranges read again

**Found by** a test that failed now and then on busy machines.

**How it showed.** A master restarted during the first pass over a store, and that pass read 1.06 to 1.09 times the corpus, where 1.05 is promised. With six to eight jobs on three cores it happened in 3 runs of 34.

**Cause.** A sender that is done with its own shards takes others' from the end, and reads up to four ranges ahead. It keeps those in memory, but its offer named only what it had on its disk.
So a new master could deal them to another sender. I inferred that from the code; the excess was always two or three whole ranges, and it went with this fix.

**Fix.** An offer names the segments of the ranges in memory, and the master leaves those to that sender as it does copies. If any sender has such ranges when a stream begins, the master deals nothing else until all have offered, or for 3 s.
The ranges also outlive a new survey of the shards now, where they had lasted only as long as the planner's tables. The same load then passed 74 runs of 74, and the 56 that I counted each read exactly one pass.

**Cost.** A stream in file order that begins anew while a sender is gone starts 3 s later. A sender that comes later than that counts as lost, and its ranges are read again.

**Tests.** `a_new_master_leaves_what_a_sender_has_in_memory_to_it_unless_that_stays_away`, and `test_a_new_master_goes_on_with_the_pass`, whose bound is 1.05 again.
