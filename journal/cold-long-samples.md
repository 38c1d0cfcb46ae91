# Long samples on a cold disk

## The problem

With samples of 1 MB, [a whole cold epoch](tiles.md#against-040) ran at 0.82 of 0.4.0's rate. The device was the limit in both: it moved 3.0 to 3.2 GB/s, and read 3.1 bytes for each byte trained where 0.4.0 read 2.6.
Two are needed, one to train and one to serve. So `benchmarks/cold_epoch.py` now says for whom the device has read, and three kinds of waste showed.

1. **Hints were lost.** They reached 32 to 64 MB ahead from the sixth sample on, which was the whole slice, and four threads gave them in no order. A cache of 6 MB dropped them, and they were given again.
2. **The kernel read on into the neighbours,** for trainers and for serving, in 0.4.0 too. This device reads 8 MiB ahead, and a sample's neighbour is not the next one wanted.
3. **A lane's write first read its last page,** with the file locked against the other lanes. The write task pads its writes, but lanes did not.

## What was built

- **Stretches of long samples grow.** From 32 KiB, a stretch is an eighth of what the reader has passed, between 2 and 32 MB. A slice of many GB is at full reach after 256 MB.
- **The trainer turns the kernel's read-ahead off,** unless its file system allows no hints.
- **Serving reads what the cache lacks from the device** (`crates/direct`), all of a request's samples at once. `mincore` tells what is cached. A read with `RWF_NOWAIT` would start the read-ahead that is to be avoided, and `cachestat` needs Linux 6.5.
  The device fills a huge page, from which the wanted bytes are copied, so samples still lie at any offset. After any failure the samples are read through the cache as before.
- **A lane pads its write** with room that it takes out of its stock meanwhile, so nobody can recall it. Lanes take turns for that, as the file's lock made them do anyway. On tmpfs they neither pad nor take turns.

## Each change by itself

These are the device's bytes for each byte trained, with 12 to 16 workers and slices of 24 MB on a busy machine, one run each. `90ecb842` lets the environment choose.

| | trainers, 1 MB | 110 KB | workers, 1 MB, for each byte written | 110 KB |
|---|---|---|---|---|
| 0.4.0 | 1.71 | 2.65 | 1.35 | 1.31 |
| before | 1.61 | 2.52 | 1.17 | 1.15 |
| the kernel's read-ahead off, and serving from the device | 1.50 | 2.90 | 1.08 | 1.15 |
| growing stretches, with the kernel's read-ahead on | 1.20 | 1.10 | | |
| **both** | **1.01** | **1.03** | | |
| both, from stretches of 1 MB | 1.03 | 1.03 | | |

I first blamed the kernel's read-ahead for all of it. It is the smaller part, and shows only once the hints are no longer lost.

**The padding showed no gain.** With 64 workers on a quiet machine, one run each, the epoch had 1,124 MB/s with it and 1,188 without at 1 MB, and 914 against 907 at 110 KB. That device is saturated either way.
It stays because direct writes need the same turn and the same cached last page, and because a read with the file locked should cost more on a slower disk. That was not measured.

## Reading threads

`Dataset(threads=N)` knows what comes next, so it needs no hints. Once a long sample has had to wait, three or more threads take runs of 1.9 MB from the device, and go back to the cache after 16 runs that it held.
These are MB/s, with CPU seconds a GB in brackets, for four threads on a slice of 1.5 GB that came from a peer. The script, in `2589a026`, calls the threads with no `DataLoader`.

| | 1 MB | 110 KB |
|---|---|---|
| by hints | 2,874 (1.24), 1,540 (1.05), 2,926 (1.13) | 2,214 (1.43), 1,166 (1.33), 2,243 (1.32) |
| from the device, in turn with those | 3,619 (0.54), 3,488 (0.55), 2,882 (0.57) | 1,728 (1.44), 1,760 (1.09), 1,753 (0.89) |
| **as kept,** on another machine, at `e7ec0ff2` | 3,317 (0.61), 2,918 (0.60), 1,285 (0.61) | 2,960 (0.68), 2,683 (0.71), 1,145 (0.72) |
| a plain read of the file in order, in turn with those | 1,742, 1,491, 2,143 | 2,627, 2,201, 2,254 |

At 110 KB the first version was slower than hints. Two things changed together: a run's requests go to the kernel by one call, and its few short samples go along, since their waits would start the hints.
The CPU is halved. The rate is at the disk's, whose slow runs are not explained. The other loaders were not run again.

## Against 0.4.0

`cold_epoch.py` ran at `e7ec0ff2` and with 0.4.0 in turn, three times each, on a quiet machine of 32 cores. Rates are in MB/s, in the order of the runs, and ratios are those of the medians.

| sample, workers, slice | epoch, 0.4.0 | now | ratio | aim | a lone trainer, 0.4.0 | now | ratio | aim | bytes read |
|---|---|---|---|---|---|---|---|---|---|
| 1 MB, 64, 24 MB | 874, 899, 945 | 1,103, 1,067, 1,085 | 1.21 | 1 | 695, 657, 724 | 734, 905, 864 | 1.24 | 1.5 | 2.61 to 2.15 |
| 110 KB, 64, 24 MB | 572, 652, 524 | 913, 911, 859 | 1.59 | 1.3 | 386, 374, 379 | 793, 749, 760 | 2.0 | 1.5 | 2.85 to 2.06 |
| 1 MB, 8, 200 MB | 1,355, 1,282, 1,026 | 1,141, 1,054, 1,149 | **0.89** | | 681, 817, 961 | 1,392, 1,411, 1,317 | 1.70 | 1.5 | 1.78 to 2.01 |
| 110 KB, 8, 200 MB | 717, 740, 767 | 865, 940, 805 | 1.17 | | 510, 448, 465 | 1,024, 1,217, 968 | 2.2 | 1.5 | 2.20 to 2.06 |

- **The third row is behind.** In 0.4.0's two fast runs the timed epoch held 0.46 and 0.40 bytes written for each byte trained, against our 0.59 to 0.75. So part of its copying fell outside that epoch, as [a later entry](three-steps-back.md#the-cold-epoch) explains.
  Its third run held 0.67, and was slower than all of ours. Both kept the device at about 3 GB/s.
- **A lone trainer misses its aim on a slice of 24 samples,** and is slower there than with the old hints, which had 1.3. A quarter of that slice is read before hints start, and they then reach only 2 to 4 MB ahead.
- **What stands in the way is the device.** Trainers read 1.00 to 1.02 bytes for each byte, and workers 0.9 to 1.2. Fewer would need serving and training to share one read.
