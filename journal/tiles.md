# Tiles

[A later entry](runs-of-short-samples.md) keeps tiles whole, and has today's figures.

## The problem

Under `peers` a slice arrives in no useful order, and is read twice: by trainers in the order of its positions, and by each next owner. Once it is larger than the page cache, every short sample
costs a request to the disk at both ends, and a sample of 4 KB takes two pages. Reading ahead only keeps more of those requests in flight.

`benchmarks/cold_epoch.py` shows it: 64 workers on one disk, TLS, a spare of 2, log-normal sizes, and trainers that read and discard. A helper process holds each worker's cache to a quarter of its slice.
That needs no privileges, and unlike a control group it does not count the worker's own memory. But the product cannot see the limit, and all workers share one device.

## The design

A *tile* is a cohort: one of 16 bands of positions, within one of 16 columns of next owners. Workers visit an owner in a known rotation, so a column holds callers that come at about the same time.
Column 0 has the samples that stay, so that they do not pin the room of the others. It applies to samples of up to 8 KiB on average, in slices from 8 MiB, with the job's own spare of 1 or more.

- A tile is only advice on where to write. No format or message changed, and an old store gains tiles as samples arrive.
- Each owner is asked for its samples band by band, so that one write touches few tiles. That was not timed by itself.
- On tmpfs there is one band and there are 32 columns. We did not choose by the size of memory, since the worker cannot know how much cache its trainers leave it.
- With 256 cohorts, the index would set a quarter of itself aside for their runs. Together they now get a 32nd, as 32 cohorts did.
- Trainers read ahead no more than a band of short samples at a time.

## What each part gave

Samples of 4 KB in slices of 48 MB, on a quiet machine of 32 cores, **one run each**, with a build that had a switch for each part. That build was never merged, and its commit is lost. The device's figures are for each byte or MB trained.

| | epoch, MB/s | CPU, s/GB | a lone trainer, MB/s | bytes written | bytes read | reads a MB |
|---|---|---|---|---|---|---|
| no tiles; read-ahead and padding only | 117 | 55.2 | 117 | 1.14 | 4.81 | 470 |
| tiles, columns read ahead, the earlier slice kept | 264 | 27.2 | 217 | 1.30 | 3.36 | 132 |
| tiles, columns read ahead | 465 | 19.5 | 320 | 1.04 | 2.51 | 78 |
| the same, with the kernel's read-ahead off | 609 | 14.9 | 362 | 1.04 | 1.45 | 59 |
| **tiles alone, as chosen** | **550** | **14.5** | 217 | 1.03 | 1.38 | 74 |

The lone trainer's rate is noisy: the third and fifth rows have the same layout.

## Against 0.4.0

`cold_epoch.py --sizes SIZE --slice-mb SLICE` ran with its other defaults, at `1aa6a367` and with 0.4.0 in turn, three times each, on a quiet machine of 32 cores. This compares whole releases, so it includes read-ahead and lanes.
Only the first two sizes have tiles. The slices are small so that the runs would be short. Rates are in MB/s, in the order of the runs, and ratios are those of the medians.

| sample, slice | epoch, 0.4.0 | now | ratio | aim | a lone trainer, 0.4.0 | now | ratio | aim |
|---|---|---|---|---|---|---|---|---|
| 500 B, 9 MB | 38, 43, 73 | 130, 124, 131 | 3.0 | 6 | 6, 6, 5 | 87, 76, 81 | about 14 | 15 |
| 4 KB, 12 MB | 111, 134, 89 | 408, 304, 244 | 2.7 | 4 | 41, 54, 39 | 221, 229, 191 | 5.4 | 8 |
| 110 KB, 24 MB | 635, 664, 623 | 705, 700, 748 | 1.11 | 1.3 | 323, 321, 272 | 703, 535, 569 | 1.8 | 1.5 |
| 1 MB, 24 MB | 895, 903, 837 | 758, 735, 641 | **0.82** | 1 | 701, 776, 762 | 1,064, 994, 895 | 1.3 | 1.5 |

These are the medians of the same runs, with 0.4.0's first.

| sample | CPU, s/GB | bytes written | bytes read | reads a MB |
|---|---|---|---|---|
| 500 B | 130 to 93 | 1.68 to 1.64 | 13.9 to 4.7 | 1,056 to 344 |
| 4 KB | 58 to 28 | 1.05 to 1.09 | 6.3 to 1.2 | 493 to 125 |
| 110 KB | 16.8 to 15.3 | 0.98 to 0.91 | 2.6 to 2.5 | 28 to 22 |
| 1 MB | 7.3 to 6.9 | 0.93 to 1.00 | 2.6 to 3.1 | 4 to 6 |

- **Only one of the eight aims is met,** that of a lone trainer at 110 KB. The aim of under 1.5 bytes written is missed at 500 B, and at 4 KB 0.4.0 meets it too in this job.
- **At 1 MB the epoch is slower than 0.4.0's in every run.** The CPU is about the same, but the disk reads a fifth more. A guess is that pages which were read ahead leave a cache of 6 MB before they are used. That was not tested.
- The timed epoch lasts only 2 to 15 s, and the 64 helpers that limit the caches share the cores. 0.4.0's trainer at 500 B is printed with one digit, so that ratio is between 12 and 15.
- An earlier run at 500 B had hit a limit of 35 s. Here none hung: a whole run took 19 to 20 s, and 41 to 43 s with 0.4.0.
- At 4 KB the table before this one had 550 MB/s, with slices of 48 MB. So the gain may grow with the slice, but no three runs in turn show that. A warm cache on a disk is not measured.

An earlier pair of runs at 4 KB had 16 workers and slices of 32 MB, on three cores of a shared machine. The epoch went from 79 to 142 MB/s, and a lone trainer from 47 to 132 MB/s.

## What failed

- **Keeping the earlier slice for refills.** Three slices of uneven sizes do not quite fit a spare of 2. The last samples push out the smallest of the earlier slice one by one, and later tiles are written into those holes.
  That halved the gain, so a tiled slice keeps no earlier one. The price is that a machine which is lost in the first moments of an epoch refills more from senders. Giving up whole columns of the earlier slice
  might serve both ends, and was not built.
- **Reading a column ahead when its first caller asks** (`fc016acb`). Workers read 1.59 bytes for each byte with it, and 0.79 without. In these slices a caller's samples are a single request, whose own hints suffice.
  With slices of many GB a caller makes many requests into one column, so it may pay there. That was not measured.
- **Turning the kernel's read-ahead off** gave the best row, on a device that reads 8 MiB ahead. It was no better than tiles alone beyond the noise, and the scan at a restart and the coded transports share those
  file handles. So it was left out.
