# One real worker at full size

Every benchmark put a whole job on one machine, so slices were 30 MB, the page cache held them all, and the worker was tuned for that.
The reference job's slices are 75 GB. `make bench-worker` measures one unmodified `reshuffle worker` with a slice of 8 GB, as a member
of a 240-worker `ring` job.

## What stands in for the rest

| option | why not |
|---|---|
| 240 real workers | 5.8 TB of disk |
| 8 real workers | a small job has other groups, and eight workers on one disk measure the disk |
| a driver that plays master, sender and relay | a second copy of the protocol, which goes stale at every change |
| **the real master, sender and relay, and 239 stand-ins** | |

The stand-ins repeat the real worker's messages to the master, and want only what they take from the groups that it hears. So the sender
codes those groups as in the whole job and skips all others. The test checks that the payload sent is exactly what the planner has for this
worker. The corpus is 1.9 TB of windows into one buffer, hashed when first needed.

- **Page cache.** A control group's limit would be most like a real machine, and needs root. The worker's files are dropped with `fadvise`
  every 0.2 s instead, and the most that `mincore` saw is reported. That also starts writeback early, for the bare loop too.
- **The bare loop** makes the reads that the plan calls for (the trainer's, side information, and reading back), not those that the worker
  was seen to make. Otherwise a wasteful worker would lower its own bar.
- **Heartbeats** are timed where they reach the master, whose record is therefore not saved: a sync of its own would pass for the worker's.
- **After the restart** the stream is held until the worker has stopped reading its disk. Otherwise the share sent plain would only say
  whether verification or the stream is faster.

## The worker with one thread

Three runs at `6ec8644`, whose worker is that of `6aa61e7` but for names. A 32-core AMD EPYC VM with ext4 on a virtual disk, which
other work shared throughout (load 10 to 78), so times are noisy. The bare loop runs minutes after the worker, and varied more than it did.

| | run 1 | run 2 | run 3 | aim |
|---|---|---|---|---|
| stored, MB/s (median of three epochs) | 327 | 342 | 304 | 400, or 85% of the bare loop |
| the bare loop, MB/s | 655 | 443 | 385 | |
| the latest heartbeat, ms late, before and after the restart | 118, 7 | 61, 740 | 413, 147 | 250 |
| resident, MB | 35 | 35 | 40 | 256 |
| CPU, ns a byte stored | 2.17 | 1.98 | 2.09 | |
| the most in the page cache, MB, of 24,000 | 813 | 603 | 581 | |
| from the restart to a trainer's first read, s | 48.8 | 45.2 | 48.1 | 3 |
| then sent plain | 0% | 0% | 0% | 5% |

We expected the rate to be the largest miss. It is the restart, which hashes 24 GB before it answers.

## The worker with a pool

After [the rebuild](a-worker-that-never-waits.md): one run on the same shared machine, at a load of about 30, and three on idle ones of its kind.

| | shared | idle, `0ab2bc2` | idle, `6b77942` | idle, `f7ff4ed` | aim |
|---|---|---|---|---|---|
| stored, MB/s | 276 | 504 | 569 | 538 | 400, or 85% of the bare loop |
| the bare loop, MB/s | 374 | 741 | 688 | 676 | |
| the latest heartbeat, ms late, before and after the restart | 19, 9 | 6, 7 | 8, 5 | 19, 8 | 250 |
| resident, MB | 114 | 111 | 110 | 120 | 256 |
| CPU, ns a byte stored | 3.28 | 2.94 | 2.87 | 2.79 | |
| bytes that the worker read from disk, for each stored | | 1.40 | 1.40 | 1.42 | |
| from the restart to a trainer's first read, s | 0.17 | 0.18 | 0.14 | 0.16 | 3 |
| until all was verified, s | 35.7 | 26.7 | 24.0 | 28.7 | |
| then sent plain | 0% | 0% | 0% | 0% | 5% |

The idle machines meet every aim, and the shared one misses the rate. The worker with one thread read nothing back, so it had less to do. It was never run on an idle
machine, so its rate cannot be set against theirs.

## Whole jobs

On idle 32-core AMD EPYC VMs, with all workers on one virtual disk with ext4. Each line is **one run**, as the code was still changing, and most had a VM of their own.
The runs given for `6b77942` and `16ed093`, here and above, were made before those commits were rebased.

```sh
reshuffle bench --workers 240 --samples 57600 --sample-size 125000 --rate 800Mbit --epochs 6            # scaled
reshuffle bench --workers 1000 --samples 120000 --sample-size 32KB --rate 427Mbit --epochs 6            # 1,000 workers
reshuffle bench --workers 240 --samples 240000 --sample-size 16KB --sigma 1 --rate 427Mbit --epochs 6   # uneven
reshuffle bench --workers 8 --samples 12000 --sample-size 1MB --epochs 4                                # no cap; 36 GB of disk
```

The first two aim at a gain of 6.25, and a median period within 5% of the time that its bytes need. `--dir /dev/shm/run` puts the stores in memory.

| job | commit | gain | median period, s | over its bytes' time | worst, s | workers' CPU, s |
|---|---|---|---|---|---|---|
| scaled | `6aa61e7`, one thread | 6.295 | 11.49 | 1.01 | 11.62 | 206 |
| | `16ed093` | 6.294 | 11.71 | 1.03 | 12.82 | 316 |
| | `6b77942` | 6.294 | 11.77 | 1.03 | 14.60 | 511 |
| | `f7ff4ed` | 6.293 | 15.28 | **1.34** | 16.31 | 408 |
| | `1429f97` | 6.293 | 13.21 | **1.16** | 14.04 | 470 |
| scaled, in memory | `47ca0da` | 6.294 | 11.66 | 1.02 | 12.08 | 358 |
| 1,000 workers | `6aa61e7`, one thread | 6.299 | 11.60 | 1.02 | 11.68 | 367 |
| | `0ab2bc2` | 6.294 | 11.90 | 1.04 | 12.29 | 681 |
| | `6b77942` | 6.293 | 12.20 | **1.07** | 12.29 | 740 |
| | `f7ff4ed` | 6.292 | 16.57 | **1.45** | 17.22 | 782 |
| | `1429f97` | 6.291 | 13.57 | **1.19** | 13.97 | 809 |
| 1,000 workers, in memory | `47ca0da` | 6.294 | 11.70 | 1.02 | 11.86 | 468 |
| uneven | `6aa61e7`, one thread | 6.136 | 11.81 | 1.01 | 11.91 | 250 |
| | `47ca0da` | 6.134 | 13.60 | 1.16 | 13.82 | 639 |
| | `6b77942` | 6.134 | 13.90 | 1.19 | 14.06 | 626 |
| | `f7ff4ed` | 6.133 | 17.55 | 1.50 | 18.55 | 719 |
| | `1429f97` | 6.133 | 14.86 | 1.27 | 15.06 | 666 |

**On one shared disk the rebuilt worker misses the aim for the period, which the old one met.** The bytes are the same, and in memory it meets the aim. The period follows
how much [reading back](a-worker-that-never-waits.md#reading-back) drops from the page cache: whole pages up to `6b77942`, which let some damage through; 2 MiB at `f7ff4ed`; and as much as
it takes at `1429f97`. So we think that the time goes to reads, which the old worker never made from the device. We did not trace it. A worker with 8 GB and a disk of its own did not notice the 2 MiB.

With no cap, the aim is that repair is under 0.5% of the link bytes. It is met, and this job too is slower. Part of that is the gain, which fell when [keepsakes went](what-each-mechanism-buys.md).

| 8 workers, no cap | repair | gain | median period of each run, s | worst, s |
|---|---|---|---|---|
| `6aa61e7`, two runs | 0.09%, 2.27% | 7.13, 6.98 | 2.8, 8.5 | 8.9 |
| `16ed093`, `0ab2bc2`, `47ca0da` | none | 5.52 | 13.3, 8.3, 10.6 | 13.8 |

## Faults

`benchmarks/faults.py ROW...` at `6aa61e7` and at `0ab2bc2`, which is before reading back dropped whole folios. Each row ran on three idle AMD EPYC VMs of 8 cores, the same
three for both commits. Bytes are the worst of the three, and times their median, against each run's own four fault-free epochs.

| row | bytes before | after | limit | time before | after | at worst | limit |
|---|---|---|---|---|---|---|---|
| `wipe` | 1.029 | 1.029 | 1.10 | 1.00 | 1.10 | 1.10 | 1.25 |
| `pause` | 1.000 | 1.000 | 1.10 | 0.98 | 0.93 | 0.99 | 1.05 |
| `freeze` | 1.000 | 1.000 | 1.01 | 0.98 | 0.96 | 0.99 | 1.05 |
| `master` | 1.007 | 1.000 | 1.05 | -0.1 s | -0.6 s | -0.5 s | +3 s |
| `standby` | 1.000 | 1.000 | 1.05 | +2.9 s | +3.2 s | +5.7 s | +10 s |
| `leave` | 1.104 | 1.105 | 1.25 | 1.09 | 1.26 | **1.43** | 1.35 |
| `join` | 1.104 | 1.104 | 1.25 | 1.09 | 1.18 | 1.24 | 1.35 |
| `loss` | 1.038 | 1.038 | 1.05 | 1.01 | 1.02 | 1.02 | 1.10 |
| `loss-1mb` | 1.019 | 1.019 | 1.03 | 1.02 | 1.03 | 1.03 | 1.10 |
| `together` | 1.088 | 1.080 | 1.5 | 1.07 | 1.04 | 1.08 | 1.5 |
| `blackout` | 5.06 | 5.65 | | 5.4 | 5.3 | 5.3 | |
| `blackout-and-on` | 1.08 | 1.24 | | 1.8 | 1.5 | 1.6 | |

Every limit on bytes holds in every run, and every limit on time by the median. Six epochs later, every median is back within 3%; five single runs of 36 were not, the worst at 1.16.

These ratios flatter the rebuilt worker, since what they divide by is slower too: 12.5 to 14.3 s, where it was 11.9 to 12.2. Over all epochs of ordinary bytes, the median period on these machines went
from 11.8 to 12.6 s, and the ninth decile from 12.4 to 14.1. We do not know why a blackout costs more bytes.
