# Direct writes

**The problem.** Where a worker's disk budget is far larger than memory, the page cache drops a sample before anybody reads it. A buffered write then only costs CPU, and pushes out what trainers have read ahead.
By `fio`, direct writes take 0.10 to 0.15 CPU seconds a GB, and buffered ones 0.49. A prototype with a cold cache stored twice as much with asynchronous direct writes.

## What was built

From a data file of twice the machine's memory on (`--direct-writes-from`), the write task copies the whole pages of each stretch of 64 KiB or more to four aligned buffers of 1 MiB, in huge pages, and submits those by Linux's asynchronous I/O.
It works alike for every transport, and changes no format.

- **Samples still lie end to end,** so the budget holds. The partial pages at a stretch's two ends go through the cache, as do short stretches.
- **Those edges are written last,** when no direct write is under way. The kernel cannot drop a cached folio that was changed meanwhile.
- **The task returns only when all its requests have ended,** so a sync covers just what it did before.
- **After any failure the task writes everything again through the cache,** which reports the error if it lasts. tmpfs, a file system that refuses `O_DIRECT`, and a sandbox that refuses `io_setup` work as before.
- [Lanes](lanes.md) did not write in this mode at first, since their edges would meet each other's direct writes. [Now they do](#lanes-write-directly-too).

## Figures

Four workers under `peers` shared one ext4 disk with a very busy machine. Runs alternated. CPU is in seconds a GB.

| | buffered: period, s (system CPU) | direct |
|---|---|---|
| 1 MB, all cached | 0.53, 0.57 (0.76, 0.88) | 0.80, 0.79 (0.82, 1.01) |
| 110 KB, all cached | 0.60, 0.74 (1.11, 1.34) | 0.91, 0.95 (1.08, 1.31) |
| 1 MB, cache dropped every 50 ms | 1.54, 1.83, 1.59 (1.51, 1.58, 1.43) | 1.74, 1.77, 1.51 (1.28, 1.17, 1.19) |
| 110 KB, likewise | 1.77, 1.59, 1.52 (2.35, 2.06, 2.31) | 1.71, 1.41, 1.70 (1.85, 1.46, 1.85) |

**Where the slice fits in memory, direct writes lose a third,** because serving must then read from the device. Hence the threshold.
**With a cold cache they showed no gain in the period.** They saved a fifth of the system CPU, and the copy spent about that much again. The script that dropped the cache paid for freeing its pages, which a real worker would pay itself.
So the gain that is left is the memory for trainers. A machine with real memory pressure, and a drive of its own, were not tried.

## Lanes write directly too

The reference job's budget is far larger than most machines' memory, so it had no lanes: each sample waited in memory for the one write task, which copied it when it had gone cold.
A lane now writes the pages that it shares with its neighbours through the cache, in its turn, and then its whole pages directly, beside the other lanes. Each writer has its own aligned memory.

An edge meets another lane's direct write only in a large folio that holds both, and only the kernel's read-ahead makes such a one. So the worker turns that off with its first direct write, and trainers have it off.
If another program's read makes one at just that moment, the kernel cannot drop it and fails the next sync, which costs the unsynced samples and no wrong answer. That case was reasoned, and not provoked.

**Under real memory pressure they gain 8%.** Other processes held all but 2.2 GB of a quiet machine's memory, and eight workers had 14 GB of budget on its one disk:
`cold_epoch.py --sizes 1000000 --workers 8 --slice-mb 600 --cache 0 --untimed-epochs 2 -- --direct-writes-from BYTES`, at `e7ec0ff2`, twice each in turn.

| | the epoch, MB/s | CPU, s/GB | the device's bytes read for each byte trained |
|---|---|---|---|
| through the cache | 418, 422 | 4.1, 4.1 | 3.05, 3.02 |
| direct | 448, 460 | 4.0, 3.9 | 3.11, 3.10 |

So the threshold stays. The third byte is the read-back, since these epochs outlast the trust in a hash. What lanes add to the write task's direct writes was not timed apart: the one run that was to do so failed in its script.
This kernel's ext4 has large folios, which make cached writes cheap. An older kernel, and a drive for each worker, were not tried.
