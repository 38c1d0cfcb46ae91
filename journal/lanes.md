# Lanes

**The problem.** Under `peers` a sample changed thread at each step: it was read by a task, sealed by the loop or a socket thread, opened by another, hashed by a task, and written by the write task.
In between it waited in up to 100 MB of buffers. The aim was 1.5 times 0.4.0's rate with large samples, and twice with small ones. **That aim is missed:** the gain is 15% on ten cores, and on four it was next to none in one series and 12 to 16% in [a later one](#measured-again).

## Two machines disagreed

A prototype can imitate those changes of thread. These are its CPU seconds a GB, at 1 MB on tmpfs.

| | with the changes of thread | with lanes |
|---|---|---|
| a busy Xeon, with one L3 cache of 300 MB | 1.19, 1.10 | 1.09, 0.97 |
| a quiet EPYC of 32 virtual cores, with 32 MB of L3, and three workers | 3.69 | 2.07 |

I first saw only the Xeon. So I guessed that hashing on the reading thread would do, and that the write could stay in its task, since the file's lock admits one writer anyway. On the EPYC that gained nothing.
What costs there is each trip to main memory, so the sample must be written before its buffer goes cold.

## What was built

The protocol, the formats and the shell's polling stay as they were. No thread owns a connection.

1. **Receiving.** A machine may give the shell a function for a link (`Machine::preparer`). The thread that has read a message calls it. The worker's parses the answer, makes the fingerprints and hashes the samples. The decode task for peers is gone.
2. **Serving.** The task that has read an answer adds it to the link's queue, and writes it to the socket itself (`shell/src/lanes.rs`). Such a link has no `TCP_NOTSENT_LOWAT`, which had woken the loop for each 256 KiB.
3. **Landing.** The same function writes samples from 32 KiB into room that the store has lent (`store/src/landing.rs`). Only the record waits for the sender's verdict.
   - Sizes are known only within bounds when samples are asked for. So room is lent by the cohort, and samples take it from the front, with no gaps.
   - Landing is only ever an economy. With no free room, during a move or a scrub, or after a failed write, the sample goes the old way.
   - A shrink, a scrub or a failed sync costs the samples that have landed and have no record yet. They are fetched again.
   - An owner is not blamed for the time in which a lane waits for the disk.
4. **Keys.** The certificate library's default is P-384. Eight handshakes kept the loop busy for 20 ms at the start of each epoch, half of that in the curve. New credentials have P-256 keys, and the cryptography then took about 1 ms.

The simulation calls the same function for three messages in four, and lands samples of any size. Its tasks return their answers to the loop, so only tests on real sockets run step 2's few lines.
Coded blocks get no lane: what to decode, and with which side information, is the plan's to say.

## Figures

`reshuffle-roofline --rows worker_between_peers --corpus 1GB`, with TLS, on the quiet EPYC. Cells are Gbit/s, with the worker's CPU seconds a GB in brackets, of three alternating runs.

| | 0.4.0 | all four steps | [the bare loop](#the-bare-loops) | memory, MB |
|---|---|---|---|---|
| 1 MB, 4 cores | 4.3 (4.51), 8.4 (3.34), 8.8 (3.11) | 8.7 (3.10), 8.6 (3.13), 9.3 (2.93) | 11.7, 14.0, 15.1 | 112 to 99 |
| 110 KB, 4 cores | 7.6 (3.52), 8.0 (3.36), 9.0 (2.94) | 8.2 (3.20), 8.3 (3.16), 8.0 (3.24) | 14.4, 14.0, 13.5 | 157 to 109 |
| 4 KB, 4 cores | 2.1 (8.77), 2.2 (8.58), 2.5 (7.39) | 2.2 (7.92), 2.3 (7.92), 2.2 (8.02) | 13.0, 13.0, 12.3 | 186 to 194 |
| 1 MB, 10 cores | 12.1 (4.34), 12.5 (4.30), 12.9 (4.22) | 14.5 (3.60), 14.3 (3.70), 14.5 (3.62) | 24.8, 26.6, 25.6 | 126 to 90 |

The 4.3 was the machine's first run, with cold memory. Each variant below is one run at 1 MB. `30d70807` lets the environment choose.

| variant | 4 cores | 10 cores |
|---|---|---|
| as built | 8.7 (3.10) | 14.5 (3.60) |
| no landing, so steps 1, 2 and 4 | 8.5 (3.26) | 12.4 (4.21) |
| `TCP_NOTSENT_LOWAT` kept | 8.6 (3.14) | |
| two requests open to each owner, not four; one | 8.5; 8.1 | 13.3 |
| eight owners at once, with two requests each; with one | | 13.8; 12.0 |
| requests of 256 KiB, at 110 KB | 6.6 (3.88), against 8.2 (3.20) | |

**So landing is the whole gain in rate.** Steps 1 and 2 were also built apart, but on the busy Xeon the noise was larger than either. Together they cut the loop's own CPU from 0.97 to 0.35 s a GB at 1 MB, and from 2.5 to 1.8 at 4 KB.

**No limit binds,** so none was raised. Before landing, on ten cores, eight owners, a window of 32 MiB, a backlog of 96 MiB and twice the checks together took 14.7 Gbit/s to 15.7 (`b12c6f82`, one run each).

## Measured again

`reshuffle-roofline --rows worker_between_peers --sizes 4KB,110KB,1MB --seconds 1.5 --corpus 1GB --cores 4` ran at `ad71a188` and with 0.4.0 in turn, on a quiet machine of 32 cores.
That commit also has tiles and the shorter turn, so the gains are not those of lanes alone. Cells are as above, and ratios are those of the medians.

| | 0.4.0 | `ad71a188` | ratio | aim | share of the bare loop | memory, MB |
|---|---|---|---|---|---|---|
| 1 MB | 8.1 (3.43), 9.0 (3.11), 9.2 (3.01) | 8.6 (3.20), 10.4 (2.61), 10.5 (2.59) | 1.16 | 1.5 | 0.69, 0.74, 0.68 | 110 to 101 |
| 110 KB | 7.3 (3.73), 8.1 (3.34), 9.3 (2.93) | 7.8 (3.45), 9.1 (2.95), 9.7 (2.75) | 1.12 | 1.5 | 0.66, 0.61, 0.65 | 158 to 108 |
| 4 KB | 2.4 (8.26), 2.6 (7.36), 3.1 (6.40) | 3.0 (6.79), 3.2 (6.04), 3.3 (6.20) | 1.23 | 2 | 0.25, 0.24, 0.24 | 207 to 190 |

The new code won every pair. But both sides got faster from run to run, so the ranges overlap, and at 110 KB the gain is within 0.4.0's range.

On another such machine, three runs at `1aa6a367` gave 10.1 to 10.8 Gbit/s at 1 MB, 9.1 to 9.8 at 110 KB, and 3.4 to 4.0 at 4 KB. At 500 B they gave 0.6 Gbit/s for 22 to 24 CPU seconds a GB, which is 0.04 to 0.05 of the bare loop.
0.4.0's program refuses sizes under 1 KB, so there is no ratio for 500 B.

## The bare loops

The old ones neither served nor read back, and hashed and wrote small samples one by one. Each thread now works in pieces of 256 KiB: it receives, opens, hashes side by side, writes, indexes and syncs.
Between peers it also serves as much, and reads back as much as the measured job did. On four cores that took the loop from about 35 Gbit/s to 14 at 1 MB. Its far end only echoes, while a real worker's peers compete for the machine's memory.

A worker reaches 0.56 to 0.74 of that loop with large samples, not 0.85. On four cores, 1.5 times 0.4.0 would be 0.9 of it. The loop itself is far from 100 Gbit/s on this machine.

## What is left

- **Each message costs about 0.2 ms of CPU,** to judge by the shorter requests. It wakes the loop several times, and each turn polls every part of the worker. Longer requests need a new protocol version.
- A message of 1 MiB does not fit in the EPYC's L2 cache. Hashing and writing in pieces would need a header that is parsed before the message has ended.
- In this job half of a slice stays and is read back, so each byte that comes is hashed twice.
- At 4 KB the cost is the bookkeeping for each sample, which lanes do not touch.
