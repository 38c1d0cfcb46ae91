# Trainers read ahead on a cold disk

## The problem

A real slice is larger than memory, and its samples lie in no useful order. In 0.4.0 each sample was one blocking read, so a process had one request at the disk at a time: 7,000 to 16,000 samples a second at 4 KB, where a warm cache gives 200,000.

## The design

Once reads that go in order have waited for the disk, a thread tells the kernel which pages come next (`crates/client/src/hints`).

- **A wait is seen, not timed.** The read is first tried with `RWF_NOWAIT`. A file system that refuses the flag gets no hints, and reads as before.
- **Hints cover all positions,** also those of other ranks and loader processes, because their samples share pages and requests with ours. So that 64 processes do not do the same work, a process claims a stretch with a POSIX lock on the slice's list. The others wait for the claim, probe 32 samples, find them cached and go on. POSIX locks were chosen since a fork does not inherit them, which rules out `flock` and abstract sockets.
- **A stretch is 16 to 32 MB of pages,** and hints reach to the end of the next one. If short samples of one band (a sixteenth of the positions) lie so close together that reading the band whole halves the disk's work, a stretch is a band. That is measured on the list, once for each slice, so the client need not know how the worker placed the samples.
- **Extents are sorted, merged, and then put back in the order of need.** In file order, the trainer's first batch would wait for a whole band.
- **If hinted pages leave the cache before they are read,** they are hinted again. If that happens often, bands are given up and stretches are halved.

## Figures

Samples a second with a `DataLoader`, cold, on four cores of a shared virtual machine whose disk others were using. Each is the median of three, with the worst run in brackets. The slice has 0.8 to 1 GB. Below 16 KB, the whole file is evicted whenever a tenth of it has been read in.

| size | processes | 0.4.0 | with hints | ratio |
|---|---|---|---|---|
| 500 B | 0 | 20,700 (14,000) | 90,300 (86,400) | 4.4 |
| 500 B | 4 | 56,300 (44,300) | 90,100 (88,800) | 1.6 |
| 4 KB | 0 | 6,800 (1,200); 16,000 at a quieter time | 79,600 (58,400) | 5 or more |
| 4 KB | 4 | 17,800 (16,900); 37,100 at a quieter time | 44,900 (42,900) | 1.2 to 2.5 |
| 110 KB | 0 | 3,120 (3,100) | 9,690 (7,620) | 3.1 |
| 110 KB | 4 | 8,640 (8,620) | 12,030 (11,630) | 1.4 |
| 1 MB | 0 | 479 (451) | 904 (866) | 1.9 |
| 1 MB | 4 | 1,181 (1,010) | 1,261 (1,230) | 1.1 |

Those rows were measured while every read was still watched for a wait. With the final code, 4 KB with no processes gave 58,000 (56,600) against 17,400 (7,500), a ratio of 3.3.

Iterating a slice now reads in runs. Warm, by itself, that took the CPU time of a sample from 5.1 to 3.3 µs at 4 KB, and from 1.6 to 1.4 µs at 100 B. A run is handed over for a millisecond. After that each sample is checked against the lease and the list, so an expired slice still raises at once.

## What failed

- **Whole bands for all short samples.** On a disk with no order, a band merges into almost nothing, and only fills the cache. With evictions, the disk read 3.95 bytes for each byte at 4 KB with no processes, and 10.8 with four, where 0.4.0 read 2.04. Four processes became half as fast as in 0.4.0. Hence the test of whether a band is worth it, and the halving.
- **`RWF_NOWAIT` on every read.** `preadv2` costs 0.1 to 0.3 µs more than `pread`, which made warm reads of short samples 5 to 12% slower. Now one in 32 of those is watched, and the difference is within the noise of this machine.

## Pages on their way counted as lost

With threads, some cold runs of large samples were less than half as fast as the others. A log of the losses showed why. Each hinting thread waited only for its own last piece, but a disk answers in any order. The next probe then met a page that was still on its way, took it for evicted, and halved the stretch. At 110 KB the stretch fell from 284 samples to 17 within the first 1,700, with memory to spare. Hints now wait for all pieces that can still be in flight, and the same run logged one loss in place of more than eighty.

These are thousands of samples a second, cold, on a quiet machine, with the worst run in brackets. Rows of 110 KB and 4 KB have three runs, and the others two.

| | before | waiting for all pieces |
|---|---|---|
| 110 KB, 4 threads | 18.9 (7.3) | 22.6 (20.9) |
| 110 KB, 8 threads | 24.6 (19.4) | 23.3 (13.7) |
| 110 KB, no threads | 12.5 (10.1) | 13.7 (13.4) |
| 110 KB, 4 processes | 13.5 (13.4) | 14.4 (12.8) |
| 1 MB, 4 threads | 2.7 (2.6) | 2.6 (2.6) |
| 4 KB in tiles, 4 threads | 189 (160) | 197 (126) |
| 100 B in tiles, 4 threads | 352 (333) | 282 (237) |

So the gain is small beside the spread, and slow runs still occur. The change was kept because the false losses are a fault whatever they cost on this disk. A later run with it gave 345 (245) at 100 B.

These gained nothing at 110 KB, against 22.6: turning off the kernel's own read-ahead for the trainer's reads (18.7), one hinting thread (19.9), and hints of 1 MB in place of 128 KB (22.9).

A cold sample of 110 KB takes 139 µs of CPU against 62 warm, presumably since the kernel fills the cache for a hint page by page. Direct reads would avoid that, and were not tried. With four loader processes the rate is near that of the other loaders with four (14 against 12.5 for WebDataset), and costs as much CPU, so sending the batches seems to be the limit there.
