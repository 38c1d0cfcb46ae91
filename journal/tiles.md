# Tiles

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

Samples of 4 KB in slices of 48 MB, on a quiet machine of 32 cores, **one run each**, with the switches of `a6aac05f`. The device's figures are for each byte or MB trained.

| | epoch, MB/s | CPU, s/GB | a lone trainer, MB/s | bytes written | bytes read | reads a MB |
|---|---|---|---|---|---|---|
| no tiles; read-ahead and padding only | 117 | 55.2 | 117 | 1.14 | 4.81 | 470 |
| tiles, columns read ahead, the earlier slice kept | 264 | 27.2 | 217 | 1.30 | 3.36 | 132 |
| tiles, columns read ahead | 465 | 19.5 | 320 | 1.04 | 2.51 | 78 |
| the same, with the kernel's read-ahead off | 609 | 14.9 | 362 | 1.04 | 1.45 | 59 |
| **tiles alone, as chosen** | **550** | **14.5** | 217 | 1.03 | 1.38 | 74 |

The lone trainer's rate is noisy: the third and fifth rows have the same layout.

Against 0.4.0 there is only one pair of runs so far, with 16 workers and slices of 32 MB on three cores of a shared machine. At 4 KB the epoch went from 79 to 142 MB/s, its CPU from 19.4 to 14.9 s/GB, a lone
trainer from 47 to 132 MB/s, and the bytes written from 1.06 to 1.03. That is short of the aims of 4 times for the epoch and 8 for a trainer. With 64 workers 0.4.0 did not finish within the minute that it was given.
500 B, long samples and a warm cache on a disk are not measured.

## What failed

- **Keeping the earlier slice for refills.** Three slices of uneven sizes do not quite fit a spare of 2. The last samples push out the smallest of the earlier slice one by one, and later tiles are written into those holes.
  That halved the gain, so a tiled slice keeps no earlier one. The price is that a machine which is lost in the first moments of an epoch refills more from senders. Giving up whole columns of the earlier slice
  might serve both ends, and was not built.
- **Reading a column ahead when its first caller asks** (`fc016acb`). Workers read 1.59 bytes for each byte with it, and 0.79 without. In these slices a caller's samples are a single request, whose own hints suffice.
  With slices of many GB a caller makes many requests into one column, so it may pay there. That was not measured.
- **Turning the kernel's read-ahead off** gave the best row, on a device that reads 8 MiB ahead. It was no better than tiles alone beyond the noise, and the scan at a restart and the coded transports share those
  file handles. So it was left out.
