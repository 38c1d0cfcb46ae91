# A sender that was stuck kept its share

**Found by** a tester of the corpus's connectors, in 0.3.0.

**How it showed.** When one of three senders' staging disk hung, the job stood still, and `status` named nobody.
When one lost the store while they indexed, the others waited for its share for ever, in silence.

**Cause.** Being alive passed for getting on. The watchdog was off for any corpus that reads ahead, though a sender that shares reads its own disk too.
A lost sender was back once it greeted. And a holder said "working" whether or not it had read a byte.

**Fix.** The watchdog runs whenever a thread is inside a call to the corpus. A holder measures its progress in indexing, staging and answering.
Without any it says so, and turns greetings down until it moves again.

An outage of the whole store makes every holder stuck. If that loss were final, each sender would then read all of the corpus.
So a holder that is back keeps its share, up to three times.

**Left at first.** `run` still waits for the machine that has lost the store, which logs why. Its stuck reads hold the lock of its staging folder,
and its sender must stage before it joins, so a launch without it needs a way to begin with fewer senders than were asked for. The lock [is no longer held across reads](../corpus/senders-waited-for-a-shared-folder.md), and a launch does without any automatic sender.

**Tests.** `test_the_share_of_a_sender_whose_disk_hangs_is_taken_over` and `test_the_share_of_a_sender_that_loses_the_store_is_indexed_by_the_others` in `tests/test_shares.py`.
