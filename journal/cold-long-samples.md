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
