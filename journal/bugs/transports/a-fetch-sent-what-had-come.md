# A fetch sent what had come

**Found by** the simulation.

**How it showed.** After a wipe on a slow link, a read waited 15 s of a 60 s pass, while its fetch sent samples that the next epoch's stream had brought.

**Cause.** A sender was never told that part of a fetch was no longer wanted.

**Fix.** Twice a second, a worker names those samples of each open fetch that it holds by now, and the sender leaves them out. To end the fetch and ask anew would have lost its place in the queue.

**Test.** `after_a_wipe_a_read_does_not_wait_for_samples_that_the_stream_has_brought`.

**Cost.** One more message, only for fetches that take over half a second. The sender still reads what it leaves out.
