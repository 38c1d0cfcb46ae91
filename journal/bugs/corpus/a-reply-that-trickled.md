# A reply that trickled was never asked for again

**Found by:** a tester of stores. One body came at 4 kB/s, and an epoch of 3 s took 103 s.

**Cause.** Only the wait for headers was hedged.

**Fix.** A body that gets under a sixteenth of an even share of the process's mean pace, over two seconds or more in which that share comes to a megabyte, is dropped, and its rest is asked for. That epoch takes 3 s again. A race of two bodies was not built: it would read megabytes twice, where dropping loses only what the socket holds.
The first rule lacked the megabyte. On a port of 27 kB/s, where all bodies come in bursts, it asked for ranges again in vain, which `test_slow_store.py` showed.
[Half a second is enough](../../room-for-the-first-batch.md#the-last-body) if that share comes to 10 MB.
It happens twice at most for a range, and to two requests plus one in 32. A process whose only reply trickles from its first byte cannot tell that from a slow link, and waits.

**Test.** `test_only_the_rest_of_a_reply_that_trickles_is_asked_for_again`, `test_a_range_whose_body_trickles_is_asked_for_again`.
