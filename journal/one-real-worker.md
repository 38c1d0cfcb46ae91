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

After [the rebuild](a-worker-that-never-waits.md), one run each: on the same shared machine, at a load of about 30, and on an idle one of its kind.

| | shared | idle | aim |
|---|---|---|---|
| stored, MB/s | 276 | 504 | 400, or 85% of the bare loop |
| the bare loop, MB/s | 374 | 741 | |
| the latest heartbeat, ms late, before and after the restart | 19, 9 | 6, 7 | 250 |
| resident, MB | 114 | 111 | 256 |
| CPU, ns a byte stored | 3.28 | 2.94 | |
| from the restart to a trainer's first read, s | 0.17 | 0.18 | 3 |
| until all was verified, s | 35.7 | 26.7 | |
| then sent plain | 0% | 0% | 5% |

The shared machine misses the rate. The worker with one thread read nothing back, so it had less to do.

## Whole jobs

`reshuffle bench` now prints repair's share of the link bytes, and the median period over the time that its bytes need. With `--dir` on
tmpfs the stores are in memory.

```sh
reshuffle bench --workers 8 --samples 12000 --sample-size 1MB --epochs 4                                     # 36 GB of disk
reshuffle bench --workers 240 --samples 57600 --sample-size 125000 --rate 800Mbit --epochs 6 --dir /dev/shm/run
```

At `6ec8644`, one run of the second gave a gain of 6.295, no repair, a median period of 11.67 s, which is 1.024 times its bytes' time, and
a worst of 11.90 s. The first was not run, for want of disk.
