# Reading ahead for peers, and padded writes

**The problem.** A slice that is larger than memory is served from the device. A worker read each requested sample, and its record, only after the one before had come.
And a write that ends inside a page which is not cached makes the kernel read that page first, which happened for nearly every sample.

## What was built

- **A hint before any read.** `LabelTask::read_ahead` tells the kernel of all the records and all the samples under 256 KiB of one request, sorted and merged. tmpfs gets no hints.
- **Whole pages.** Pieces that lie end to end go to `pwritev` together, and each call but the last ends with a page. The last is padded with zeros to its page's end, if the cohort's run still owns that room when the write is handed out.

## Each by itself

A script made the same system calls on a cold file of 400 MB, on ext4. The machine and its disk were shared and very busy. Figures are MB/s, of three alternating runs.

| | without | with |
|---|---|---|
| reading random samples of 4 KB | 54, 18, 47 | 307, 205, 322 |
| of 110 KB | 616, 241, 122 | 931, 242, 203 |
| adding 16 KB to each of 32 runs in turn, with no sync | 55, 108, 125 | 1,247, 2,464, 1,412 |
| 110 KB | 1,001, 336, 236 | 3,297, 2,239, 3,067 |

**A whole job gained far less.** Four workers ran under `peers`, while a script dropped their cached pages every 50 ms. That also drops what was hinted. There were two runs each, with both changes together.

| | period, s | switches of thread for each MB |
|---|---|---|
| 110 KB, 0.4.0 | 0.94, 0.98 | 47, 46 |
| 110 KB, with both | 0.84, 0.86 | 34, 31 |
| 4 KB, 0.4.0 | 2.06, 2.19; and with half the samples 0.99, 1.07 | about 415 |
| 4 KB, with both | 2.84, 2.54; and 1.04, 1.19 | about 285 |

So at 4 KB that job was no faster, and may have been slower. The cause was not traced, and real memory pressure was not tried. On tmpfs nothing changed.

## What went wrong

The first version wrote a whole stretch by one call. The kernel then cached it in folios of up to 2 MiB, and counted a whole folio as dirty for each later write to it.
By `/proc/PID/io`, the bytes dirtied for each byte rose from 1.0 to 4.0 at 110 KB, and from 3.8 to 5.2 at 4 KB. A call now takes no further piece once it has 64 KiB. That gives 1.05 and 2.35.
