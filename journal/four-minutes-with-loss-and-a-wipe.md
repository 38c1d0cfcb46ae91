# Four minutes with loss and a wipe

## The problem

The reference job should take under 240 s by multicast at MTU 1500, with 1% lost and a machine replaced as the epoch begins. In the scaled job that is 12.00 s, and [one run](the-grid-on-real-nodes.md#bytes) took 12.31 s.
Its bytes alone needed 12.02 s.

    make fabric-job ARGS='--workers 240 --readers 240 --samples 57600 --mtu 1500 --link 800Mbit --loss 0.01 --wipe w7 --fault-at 2.01 --epochs 3'

## What changed

| change | gain by itself |
|---|---|
| A frame in a datagram has a header of 10 bytes and not 19, so its shard has 1,408 and not 1,344. Two set bits mark the form, so no flipped bit of a version passes for it, as one did in `50319074` | 10 MB, or 0.10 s |
| The stream goes on while up to one worker in 64 restarts. Such a worker misses about 7/K of what is sent meanwhile, and under `grid` pays for that about three times | not timed apart. A restart takes 0.10 s here |
| At a stream's end, a worker waits for late datagrams only as long as the latest blocks were late | not timed apart; see below |

## Runs

All are on a VM of 32 cores, with debug logs. Periods are in seconds.

| commit | the machine | MB with the wipe | the epoch before | the epoch with the wipe |
|---|---|---|---|---|
| `2bbd6b30`, with none of the changes | ran the next row's first epoch too | 1,202 | 11.98, 11.86, 12.10 | 12.16, 12.22, 13.12 |
| `cdff3dca`, with the first two | had just ended the row above | 1,192 | 12.58, 12.67, 12.51 | 12.39, 12.48, 12.47 |
| `84ca28bd`, with all three | idle | 1,193.5 | 11.77, 11.74, 11.76 | **12.03, 12.04, 12.05** |
| the same with `--sample-size 250000`, where the aim is 24.00 | idle | 2,370 | 23.57 | **23.98** |

In the third run of the first two rows, the VM waited long for its host. The last two rows were not run in turn with the first, and other work lies between their commits.

**The second row was worse than the first.** From 0.4 to 0.8 s passed between the end of each stream and the release, while a few workers still awaited a block. In each run the sender's interface had once stalled for 200 ms,
perhaps as the other job's namespaces were torn down. A worker waits twice the longest delay that it has seen before it asks for repair, and halves that only every 20 s. That would explain the wait, and led to the third change.
The three later runs had no stall, and the larger job had its two in the first epoch, so only a unit test shows that the change cures it. Forgetting delays sooner everywhere was not built: each new stall would then cost needless parity.

## What bounds it

**The scaled job comes to 240.6 to 241.0 s, and misses.** Its bytes need 11.94 s. The other 0.1 s is the turn of the epoch: 40 to 65 ms until the last worker has planned, and 40 to 46 ms for the last repair and the ballot.

Scaling counts that turn twenty times. With samples twice as large the job comes to 239.8 s, in one run. Its link stood idle for 0.28 s, of which the turn explains only 0.12, so idle time may yet grow with the job.
Its bytes are 0.7% fewer, since longer blocks need less parity. By `plan`, samples of 1 MB need 1.9% fewer than the scaled job's, which would give 236 s. That is only computed: those stores would take 173 GB of memory.

What is left to save is small. Each datagram lists its receivers in 20 bytes, which is 1.3%; a byte for each would about double what a worker's socket lets in. Starting the next stream before workers have planned
is [the outlook](the-turn-of-an-epoch.md), which was removed.
