# Rounds that fitted neither the disk nor the reads

Found by testers of the promises and of the worker's disk.

## Many small sources

With 32 sources and 64 rounds, workers that had the promised disk exited. Each source's share of a round is rounded up, so round 0 had 32 rows where the mean was 6. Slices depend on that rounding.

**A fix that was undone.** A worker took as much of a heavy round as fitted, reported that as its round, and let reads fetch the rest. The case passed.
But it then acknowledged samples that it did not hold: 8 of 13,000 simulated jobs in the ranges with rounds or weights broke promise 3, such as seed 502181000244.

**Why no other choice of rows will do.** Each reader takes those 32 rows in an order of its own, so every one of them is in use from the first step to the 32nd.

**Fix.** The rows still decide the order, but no longer the delivery. If they would take over half of the room that the promised disk has beyond a mean round, each round of that epoch is the samples of equally many steps (`Grid::has_rounds_of_steps`).
That follows from the job and the epoch alone. So master, workers and the simulation's unchanged judge mean the same by a round, and a worker holds all that it reports. Bands that store nothing are fetched as they are due, and the others tick as before.
The flags that an error advises now allow for the heaviest round of rows too.

A first version cost 1.19 passes in the first epoch: senders still offered whole rows, and a worker's "all but these" took them. In such a round it now names what it wants.

**Cost.** Only in such epochs. Fetches count as `repair_bytes` under `relay` and `multicast`. Multicast's fetches of eight samples cost 6% over their payload, where its stream cost 5%. Under `peers`, a sample that is due after its row's round comes from a sender.

**Tests.** `test_many_small_sources_fit_two_mean_rounds_of_disk`, `the_flags_that_are_advised_for_a_disk_fit_it_though_sources_are_many`.

## A loader that shuffles

Its epochs cost 1.4 to 2.4 passes. Each miss fetched ahead, the next one pushed that out, and the stream then brought rounds of which much had been read.

**Fix.** Misses that leap back, and far from the last few, show that reads are random. After three, reads no longer wait for the stream, and fetch ahead only into half of the disk. After six, the worker takes no later round of that epoch.

These were measured with a first version, which took a few more misses to decide.

| 8 rounds, epochs 1 to 3 | passes before | after |
|---|---|---|
| one worker, spare 0.25 | 1.46 to 2.40 | 0.93 |
| four workers | 1.66 to 1.87 | 1.06 to 1.09 |
| four under `peers` | 1.41 to 1.45 | 0.90 to 0.98 |
| four, spare 2 | 0.20 to 0.24 | 0.19 to 0.25 |

**Cost.** What such reads fetch after the last round has gone by counts in the next epoch's figures.

**Left.** It is no faster. A disk of h slices, with a share u unread, has the next sample of an unknown order with a chance of at most h / u. So at least 1 - h + h ln h of all reads miss, whatever is kept: 15% at half a slice, and 40% at a quarter.
Each waits for a sender and a sync.

**Tests.** `test_reads_in_a_shuffled_order_cost_one_pass`.
