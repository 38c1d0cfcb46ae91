# Senders on equal ports were called slow

**Found by:** a tester of stores. With ports of 5 MB/s and no fault, a first pass in file order read the store 1.17 times or more.

**Cause.** The master judged senders by what they had sent. Ranges that share a port all end together, so a sender sends nothing for seconds, and then much at once. An idle one's speed was that of such a burst, or of sending from its own disk. It then took over work that it had to read again, and no faster.

**Fix.** Bytes from the store count as progress, and an idle sender counts as no faster than the store has served it. Senders report for how long they have read.

| shards, machines | passes before | after |
|---|---|---|
| 50 and 50 MB, 3 | 1.00, 1.17, 1.00, 1.00 | 1.00 in four runs |
| the same, with an early start | 1.24, 1.07 | 1.08, 1.07 |
| 60, 30, 10 and 5 MB, 4 | 1.79 twice, in 24 s | 1.00 twice, in 9 s |

**Test.** `a_sender_that_reads_is_slow_only_if_the_store_serves_another_much_faster`.
