# Reading back

**The problem.** Before a release, every sample of the new slice must have arrived or been read back since the last one. Under `ring` that is about 0.8 of a slice an
epoch. It must come from the device, since a cache would vouch for bytes that the disk has lost. Our first way of doing so took the scaled job from 11.5 s to 13.2 s.

## Dropping the range from the cache

We first dropped whole pages, and read the range again. A check from outside damaged the device beneath a warm cache, and 3 or 4 samples in 100 were still bad two releases later: ext4 caches
in folios of up to 2 MiB, and keeps one that the range covers in part. Rounding the range out to that mended it, but evicted most of a small store. Widening it in steps, until `mincore`
showed both ends gone, evicted less. `d5d292c` is the last commit with that.

We had tried `O_DIRECT` then, with 8 workers, 4,000 samples of 1 MB and no cap. It lost: 3.2 to 3.9 s against 2.6 to 2.9, where reading through the cache took 1.4 to 2.0. **That was a wrong conclusion.** It lost to the variant that let damage through.
And the trial read a megabyte anew for each piece of a sample that lay in several.

## What the disk was doing

We then did what we should have done first, and sampled `/proc/diskstats` every second. MB read and written around a release of the scaled job, on an 8-core VM:

| second | 0 | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| dropping the range | 14, 639 | 1,325, 83 | 1,479, 39 | 1,616, 30 | 964, 63 | 271, 825 |
| direct reads | 4, 612 | 1,289, 369 | 2,485, 187 | 1,749, 849 | 1, 658 | 3, 664 |

All workers read back at once, and the stream stood still for four seconds. What had been evicted by the way was side information, and the trainers' own slice. Both had to be read again, behind that burst.

## Options

Medians of one run each, in seconds. The commands are in [one real worker](one-real-worker.md#whole-jobs). The bytes need 11.4 s, and 11.7 in the uneven job.

| | scaled, 8 cores | scaled, 32 cores | uneven, 8 cores | uneven, 32 cores |
|---|---|---|---|---|
| through the page cache, which proves nothing | 12.3 | | 13.0 | |
| dropping the range, widened in steps | 14.8, and 14.5 | 13.2 | 17.0 | 14.9 |
| direct reads, one window | 12.3 | | 14.3 | |
| the same at a fixed 2 or 3 MB/s a worker | 12.3 | | 18.4 | |
| direct reads, with a second window for stray pieces | 12.8 | 11.65 | 13.6 | 13.2, in two runs |
| **the same, in step with the stream** | | | | **12.1** |

- **A fixed pace** is wrong for some job. In the uneven one the slowest worker fell further behind each epoch.
- **The second window** halved the uneven job's reads, from 6 GB an epoch to 3.7.
- **In step with the stream.** With direct reads the uneven job's wait was as short as it can be, yet its period was not: trainers took 1.3 s longer to read their slices. They start just when
  the burst does, with nothing prefetched, and that is so at any size. Now each byte that arrives pays for reading back two, so it is over by the stream's middle. The pace needs no setting.
  It does not apply once the slice is complete, after a second with no arrival, or to a restarted worker's verification, for which the stream waits.
- **Asynchronous direct reads** were not built. ext4 keeps writers out of a file during a synchronous one, which we expected to hurt small samples. With no cap, 4 workers and
  a million samples of 2 KB, periods were 4.2 and 5.3 s, against 6.4 when dropping the range. With 8 workers and 1 MB they were 2.0 and 2.3, against 2.3 and 2.7.

## The cache can be the bad copy

Dropping the range had also cured a page that went bad in memory. A direct read would call such a sample intact, and its trainer would fail for ever. So a check that a reader asks for goes through
the cache, as that reader did. It can condemn a sample, but not verify one.

Where a file system refuses `O_DIRECT`, the range is dropped in units of 2 MiB. One that accepts the flag and ignores it is read through its cache.
