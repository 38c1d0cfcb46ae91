# A file's lock, and its pages

[The last entry](where-a-workers-time-goes.md) traced a worker's misses at 1 MB to its feeders, to `fallocate` and to the data file's lock. This one takes each on. A worker on a disk gained about 40%, and **every aim is still missed.**

## Each change by itself

`b9c3507c` lets the environment choose, and has the script. One run each on a quiet VM of 32 cores, unless a cell has two. Rows are in Gbit/s, with the worker's CPU seconds a GB in brackets.

| variant | coded | between peers | on a disk | whole job, s (workers' CPU s) |
|---|---|---|---|---|
| as before | 19.8 (2.83) | 12.4 (3.78) | 7.4, 7.3 | 1.18 (146) |
| **asynchronous read-back** | | | **9.9, 10.4** | |
| **huge pages on tmpfs, and one writer.** All below have these | 19.2 (2.56) | 12.6 (3.57) | | 1.16 (134) |
| TLS records opened in place, and then copied | 19.6 (2.58) | 13.0 (3.60) | | |
| their destination prefetched | 19.4 (2.58) | 12.6 (3.48) | | |
| copied with non-temporal stores | 19.4 (2.44) | 13.1 (3.57) | | |
| that, with writes of 4 MiB and reads of 256 KiB | 19.6 (2.40) | 13.0 (3.32) | | |
| that copy, four writers and a backlog of 96 MiB | 19.1 (2.33) | | | |
| reads of 256 KiB | | | | 1.13 (131) |
| those, with writes of 2 MiB; two senders; huge pages for buffers | | | | 1.16; 1.14; 1.17 |

**The read-back no longer keeps the writer out.** ext4 holds the file's lock for as long as a direct `pread` waits for the device, but for an asynchronous read only until it is submitted.
So a check submits its read with `io_submit`, and waits for it at once. That gains 38%, with no change to the store's layout or to any task. Direct writes would have needed both, and would have sent trainers' reads to the device.
io_uring would do the same, but container runtimes refuse it. Where `io_setup` is refused, as by the tests' model of a power cut, the worker uses `pread`. It also does while nothing has been written since the last sync, and for reads under 256 KiB, which were not timed.

**Huge pages save CPU, and no time.** `MADV_COLLAPSE` gives a file on tmpfs huge pages whatever the mount says. In a loop over 2 GiB on a busy machine, in CPU s a GB:

| pages | reserving | writing | reading | freeing |
|---|---|---|---|---|
| 4 KiB | 0.47 | 0.31 to 0.42 | 0.18 to 0.23 | 0.15 to 0.20 |
| 2 MiB | 0.19 to 0.42, on several cores | 0.15 to 0.21 | 0.09 to 0.11 | 0.005 |

Where the VM's host had yet to supply the memory, reserving took 1.5 with either. I expected a quarter more speed from this, and got 6 to 14% less CPU. It replaces the threads that wrote through a mapping, which had gained nothing.
A step counts as the worker's memory while it is mapped: eight of 128 MiB took it to 850 MB. So there are two of 4 MiB, which adds 8 MiB to [its bound](bugs/workers/blocks-outside-the-backlog.md) on tmpfs.
Each call also waits for the other cores, which halved a first epoch's speed on an overloaded machine. So the worker goes on with small pages once it falls behind 1.5 GB/s.

**Opening a TLS record took three times as long as sealing it** in a profile, and writes to a buffer that another core has just read. Three cures saved 5% of the CPU at most, and were left out.

## A first epoch waited for a relay

It stayed at 10.4 to 10.6 Gbit/s under every variant, however fast the file was reserved. A new relay waits 1 s for workers that have yet to dial it, and the benchmark's null workers never did.
That second had hidden behind `fallocate`, which took as long. They now dial, and hang up after the first epoch. **That is a change of the benchmark.**

## Few owners

In a timeline of the row between peers, each of the worker's two incoming links kept a thread busy for most of the time, and at an epoch's end only one ran. A worker copies from four owners at once,
so where it has fewer, it now halves the longest list until it has four connections, as long as each gets 16 MiB. That concerns jobs of up to four workers.

## All together

Three alternating runs on 32 cores of a noisy host, in order. The later commit also has that day's changes to senders and relays.

| | `b7fafaee` | `49ef6402` | share of the bare loop | aim |
|---|---|---|---|---|
| coded, Gbit/s | 20.2, 19.0, 15.6 | 19.7, 17.0, 20.7 | 0.42, 0.46, 0.36 | 0.65 |
| between peers | 12.0, 11.9, 10.0 | 13.2, 10.0, 14.9 | 0.22, 0.20, 0.19 | 0.65 |
| first epoch | 10.4, 10.2, 8.8 | 16.2, 13.9, 17.3 | 0.24, 0.22, 0.24 | 0.65 |
| on a disk | 6.7, 6.5, 6.0 | 9.1, 7.9, 9.4 | 0.40, 0.47, and 0.71 beside a slow bare loop | 0.8 |
| whole job, s | 1.85, 1.25, 1.26 | 1.22, 1.42, 1.53 | | 0.93 |

- **The whole job shows no gain, and may have lost.** The VM waited longest for its host in the candidate's runs, which also followed a sender's benchmark. Huge pages alone had changed nothing. That was not traced.
- The gain of more connections is within the noise, and was not timed by itself. They take about 20 MB.
- The first epoch's gain is of the benchmark's change and of huge pages together, which were not timed apart.

## What bounds the misses

**On tmpfs, most likely the machine's memory.** Variants that saved CPU left every rate where it was, and cores stay idle. On that VM, 32 processes that only copy memory reach 35 to 37 GB/s together.

| | copies of each byte | at the measured rate |
|---|---|---|
| whole job: into and out of a socket, side information, the write, the read-back, the trainer, and a sixth of the sender's link | 5.6 | 37 GB/s |
| between peers, for each of three workers: the read, sealing, the socket twice, opening, the write and the read-back | 7.2 | 35 GB/s |

The counts are computed, and some of those copies stay in a cache, so the match is no proof. If it holds, the aims need fewer copies, or peers and feeders on other machines.
A lasting mapping would spare two or three copies, but counts the store as the worker's memory, and turns a shrink into a signal. The coded row and the first epoch now run at about the same rate, with feeders that take most of their 16 cores.

**On a disk, the read-back.** The device reads 1.25 bytes for each that the worker stores, and the bare loop only writes. If both share its speed, that ends at 0.44.
