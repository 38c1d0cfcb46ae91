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

After [the rebuild](a-worker-that-never-waits.md): three runs at `3f24108`, each on an idle VM of 8 cores. An early commit of it ran once on the shared machine, at a load of about 30.

| | shared | run 1 | run 2 | run 3 | aim |
|---|---|---|---|---|---|
| stored, MB/s | 276 | 538 | 655 | 662 | 400, or 85% of the bare loop |
| the bare loop, MB/s | 374 | 575 | 887 | 598 | |
| the latest heartbeat, ms late, before and after the restart | 19, 9 | 7, 5 | 4, 3 | 4, 4 | 250 |
| resident, MB | 114 | 131 | 112 | 116 | 256 |
| CPU, ns a byte stored | 3.28 | 2.40 | 1.91 | 1.96 | |
| bytes that the worker read from disk, for each stored | | 1.31 | 1.32 | 1.31 | |
| from the restart to a trainer's first read, s | 0.17 | 0.16 | 0.12 | 0.12 | 3 |
| until all was verified, s | 35.7 | 15.5 | 10.8 | 14.2 | |
| then sent plain | 0% | 0% | 0% | 0% | 5% |

The idle machines meet every aim, and the shared one misses the rate. Before [direct reads](reading-back.md), single runs at three commits on idle 32-core VMs stored 504 to 569 MB/s, for 2.8 to 2.9 ns a byte.
The worker with one thread read nothing back, so it had less to do. It was never run on an idle machine, so its rate cannot be set against theirs.

## Whole jobs

On idle 32-core AMD EPYC VMs, with all workers on one virtual disk with ext4.

```sh
reshuffle bench --workers 240 --samples 57600 --sample-size 125000 --rate 800Mbit --epochs 5            # scaled
reshuffle bench --workers 1000 --samples 120000 --sample-size 32KB --rate 427Mbit --epochs 5            # 1,000 workers
reshuffle bench --workers 240 --samples 240000 --sample-size 16KB --sigma 1 --rate 427Mbit --epochs 5   # uneven
reshuffle bench --workers 8 --samples 12000 --sample-size 1MB --epochs 4                                # no cap; 36 GB of disk
```

The first two aim at a gain of 6.25, and a median period within 5% of the time that its bytes need. `TMPDIR=/dev/shm` puts the stores in memory.
The worker with one thread is `6aa61e7`, and the rebuilt one `b705fb4`. They took turns on the same machine.

| job | worker | gain | median period of each run, s | their median, over its bytes' time | worst epoch, s | workers' CPU, s |
|---|---|---|---|---|---|---|
| scaled | one thread | 6.295 | 11.56, 11.90, 11.48 | 1.01 | 12.53 | 160 |
| | **rebuilt** | 6.294 | 12.27, 11.58, 11.55 | **1.02** | 12.42 | 264 |
| | in memory | 6.294 | 11.52 | 1.01 | 11.74 | 241 |
| 1,000 workers | one thread | 6.300 | 11.62, 11.75, 11.69 | 1.02 | 11.81 | 309 |
| | **rebuilt** | 6.294 | 11.78, 11.83, 11.73 | **1.03** | 11.95 | 612 |
| | in memory | 6.294 | 11.66 | 1.02 | 11.74 | 444 |
| uneven | **rebuilt** | 6.135 | 12.11, 12.13, 12.14 | 1.04 | 12.41 | 550 |

**Both aims are met,** for 1.7 to 2 times the CPU. One run of the scaled job was not within 5%: two of its four epochs were slow, and `bench` takes the upper of the middle two.
The old worker had such an epoch too, and the run in memory had none, so we put them down to [the disk's slow spells](writing-in-runs.md#the-problem).

With only 8 cores the scaled job's median was 12.0 to 12.4 s, and that of 1,000 workers 11.9 to 15.8, on five VMs. `3f24108` and `470b2ad` differed less there than the machines did.

It was a miss for some time. [Reading back](reading-back.md) first dropped each range from the page cache, and the period followed how much went with it. Single runs, over their bytes' time:

| reading back | commit | scaled | 1,000 workers | uneven |
|---|---|---|---|---|
| drops whole pages, which lets some damage through | `6b77942`, before it was rebased | 1.03 | 1.07 | 1.19 |
| drops 2 MiB | `f7ff4ed` | 1.34 | 1.45 | 1.50 |
| drops as much as it takes | `1429f97` | 1.16 | 1.19 | 1.27 |

With no cap, the aim is that repair is under 0.5% of the link bytes, and it is met. The gain fell when [keepsakes went](what-each-mechanism-buys.md).
The period is that of the one disk, which takes 10 GB in each, and varies too much to rank the two.

| 8 workers, no cap | repair in each run | gain | median period of each run, s | worst epoch, s |
|---|---|---|---|---|
| one thread | 0.70%, none, 0.72% | 7.09 | 8.9, 5.8, 9.4 | 9.6 |
| **rebuilt** | **none** | 5.52 | 7.0, 13.3, 6.9 | 15.1 |

## Faults

`benchmarks/faults.py` at `6aa61e7` and at `3f24108`. Each row ran on three idle AMD EPYC VMs of 8 cores, other ones for each commit.
Bytes are the worst of the three, and times their median, against each run's own four fault-free epochs. Those took 11.9 to 12.2 s before, and 12.0 to 12.4 after.

| row | bytes before | after | limit | time before | after | at worst | limit |
|---|---|---|---|---|---|---|---|
| `wipe` | 1.029 | 1.029 | 1.10 | 1.00 | 1.01 | 1.03 | 1.25 |
| `pause` | 1.000 | 1.000 | 1.10 | 0.98 | 0.98 | 0.99 | 1.05 |
| `freeze` | 1.000 | 1.000 | 1.01 | 0.98 | 0.99 | 1.00 | 1.05 |
| `master` | 1.007 | 1.000 | 1.05 | -0.1 s | 0.0 s | +0.1 s | +3 s |
| `standby` | 1.000 | 1.000 | 1.05 | +2.9 s | +3.3 s | +3.6 s | +10 s |
| `leave` | 1.104 | 1.105 | 1.25 | 1.09 | 1.08 | 1.10 | 1.35 |
| `join` | 1.104 | 1.105 | 1.25 | 1.09 | 1.10 | 1.10 | 1.35 |
| `loss` | 1.038 | 1.038 | 1.05 | 1.01 | 1.03 | 1.03 | 1.10 |
| `loss-1mb` | 1.019 | 1.020 | 1.03 | 1.02 | 1.02 | 1.02 | 1.10 |
| `together` | 1.088 | 1.079 | 1.5 | 1.07 | 1.05 | 1.05 | 1.5 |
| `blackout` | 5.06 | 5.56 | | 5.4 | 5.3 | 5.4 | |
| `blackout-and-on` | 1.08 | 1.03 | | 1.8 | 1.4 | 1.4 | |

Every limit holds in every run, and six epochs later each was back within 1%. At `0ab2bc2`, which read back through the page cache, fault-free epochs took up to 14.3 s, and `leave` 1.26 times that, once 1.43.

A blackout costs more bytes since [freed samples are forgotten sooner](going-back-and-jumping.md#what-a-restarted-store-still-finds).
