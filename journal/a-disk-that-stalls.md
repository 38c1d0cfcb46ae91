# A disk that stalls

*Postponed copies are gone: see [the worker's rebuild](a-worker-that-never-waits.md).*

## The problem

After [writing in runs](writing-in-runs.md), about one epoch in three of the scaled job still took 12.1 to 13.2 s on some machines,
where its bytes need 11.39 s. All 240 workers share one virtual disk, which must take 630 MB/s, and which slows down for about 10 s in every 35.

All runs below are of the scaled job on idle 32-core AMD EPYC VMs with ext4: 11 epochs after a first that was sent faster, with
`/sys/block/vda/stat` read ten times a second. Each row is one run, and holds only three or four slow spells. Each table is one machine.

## Wrong guess: the slow state is short of requests

A bare loop had once shown long writes doing better in it. A model with 0.2 ms a request and 1,150 MB/s fitted our 550 MB/s well, and said
where the requests came from: of 135 for a worker and epoch, 77 were runs, about 20 were runs cut by seams in the file, and 7 were the
worker's copy of the job record. So I removed what I could.

| | requests | MB/s in slow spells of over 3 s | epochs over 12.0 s |
|---|---|---|---|
| as it was | 129 | 600 to 640 | 12.02, 12.17, 12.19, 12.32, 12.34 |
| richer shape first, file taken in one piece | 97 | 525 to 740 | 12.32, 12.51, 13.10 |
| and no job record | 93 | 545 | 12.08, 12.12, 12.46, 12.80 |
| and runs written at 3 MB, not 1 | 79 | 515 to 630 | 12.16, 12.73, 12.92, 13.50, 13.62 |
| or at 0.6 MB | 107 | 535 to 560 | 12.15, 12.32, 12.41, 12.55 |

Fewer requests bought nothing, and holding data back for longer runs did harm. A loop that mixed eight patterns, from random 128 KiB to
sequential and to 4 MiB, then showed the sequential and the longest writes slowed as much as any: about 550 MB/s for the mix. **The slow state is short of bytes.**

## So leave little for the end

An epoch is late by what is unwritten when its stream ends. The trace showed the disk half idle for the first two seconds of each, while
700 MB gathered in open runs, and it never won that back.

| | requests | worst epochs |
|---|---|---|
| as it was | 128 | 12.73, 12.92, 13.09 |
| file in one piece; a run written once it is a fifth of what its cohort has still to get | 154 | 12.48, 12.67, 12.96 |
| the same with the richer shape first, two runs | 143 | 12.27, 12.33, 12.60; 12.75, 12.90, 12.91 |
| **richer shape first, file in one piece, runs written at 0.2 MB** | 173 | **11.90, 12.10, 12.11** |
| the same with every sample written at once | 275 | 12.36, 12.52, 12.66 |

I expected the taper to win. The plain small threshold did, and is simpler. It makes a third more requests, of about 250 KB where nothing
cuts them short, which is what disks sold by the request count as one. As kept, the richer shape is spread over the first 40% of the stream, since
with uneven sizes it has the smallest samples; the rest then needs 600 MB/s. The file grows by halves. The job record stayed as it was.
Planned gains moved by 0.1% or less on nine jobs.

## Wrong guess: only cold pages are slow

Slow spells seemed to begin in the second half of an epoch, when workers overwrite room last written 46 s before. So I spread such writes over
the whole stream, with seven or six syncs instead of three and short runs. The worst epochs were 11.91, 12.49 and 12.05 s against 12.10 s, for a quarter
more requests. Dropped. The spells had only been invisible while we wrote less.

## What is left is the disk

`python benchmarks/disk_pace.py` overwrites 21 GB in order at 630 MB/s, with none of our code. In turn with the job, on one machine:

| | worst epochs, s |
|---|---|
| the bare loop | 11.74, 14.15, 15.12 |
| the job | 11.59, 12.05, 12.19 |
| the bare loop again | 14.01, 14.06, 14.46 |

On such a disk, no store that has all of an epoch's writes durable by its release can be sure of 12.0 s.

## So not all of them

I twice judged that too costly, because I thought only of one way to do it. The release needs the slice, and the next stream needs
side information that was trained on long ago. Half of what a stream brings is needed by neither.

| way | verdict |
|---|---|
| `msync` on the slice's ranges | Not built. It scales to any slice, but the rest must be synced before its side information is freed, which takes a second thread. And durability would hang on a call that few file systems are tested with. |
| start the next stream before the last sync ends | Not built. It shortens the epoch after a late one, and leaves the late one as it is. |
| **keep those copies in memory, as if still on their way** | Chosen. They count as missing, so nothing that is reported changes its meaning, and all that is written is still synced by the release. |

They are written one for each sample of the next stream, whose horizon leaves their room free. A worker does this only in an epoch
in which a sync was slow, and only while its trainers wait or discard samples. So a disk whose syncs are quick sees no change; one under 240 workers seldom is that.

To have the stall on demand, I put `bench` in a block I/O control group and switched `blkio.throttle.write_bps_device` between a fast rate for 17 s and
a slow one for 10. The job was half the scaled one (`--workers 120 --samples 28800 --rate 400Mbit`), and rates are given for the whole: 1,200 MB/s when fast.
One run of 12 epochs each, on 16 cores of a busy machine; the gain was 6.267 in all.

| the three worst epochs, s | slow at 550 MB/s | at 500 | at 450 |
|---|---|---|---|
| as it was (a30ca40) | 12.69, 12.16, 12.14 | | 14.15, 14.04, 13.19 |
| up to 4 MiB, in the last 28% of the stream | 11.58, 11.57, 11.56 | 12.08, 12.05, 11.75 | 12.49, 12.28, 12.25 |
| **up to 8 MiB, in the last 55%** | | | **11.95, 11.68, 11.60** |

On a machine whose disk stalls by itself, that took the full job's worst epochs from 11.91, 12.53 and 12.91 s to 11.997, 11.92 and 11.88 (5140d0e, three runs of each in turn).
That is no slack, and workers had used only half of their 8 MiB. They went by the last sync, which was quick once postponing had helped, so they
stopped and fell behind again. The full job on six 8-core VMs, two for each row, with the disk held to 524 MB/s for 10 s in every 26:

| | epochs over 12.0 s, of 24 |
|---|---|
| while the last sync took over 200 ms | 12.74, 13.89 |
| for the rest of the epoch, once one has | 12.41, 12.44 |
| **the same at 110 ms** | 12.07, 12.09, 12.24 |

Two runs each show little more than the direction. As kept, the mark is 100 ms, and the time that a worker sleeps no longer counts towards it.

**The price.** A worker's peak memory went from 15 to 22 MB in those runs. The side information behind a postponed copy is freed as usual, so a crash in those
seconds costs the copy's plain send: at most 27% of a slice for each worker that crashes. A blackout of 16 workers at a release, with syncs of
0.2 s, cost 0.07 to 0.17 of a pass, where it had cost 0.02. And 8 MiB is a second of the scaled job but nothing to
the reference job, whose workers need disks that keep up.

**In the simulation** a quarter of the storms have syncs of 250 ms, but their streams are short: 1,000 seeds postponed 188 copies. So one seed in 32 is now
a storm over a longer stream, which postpones about 38, and a quarter of the calm jobs have slow syncs too. Slow syncs broke the bound on what a master's crash
sends twice, in the same 8 seeds of 500 with postponing and without. I blamed the workers' backlog, wrongly. A new master that had yet to hear from the relay
[listed none](simulating-whole-jobs.md#two-masters-in-a-row), so workers hung up, synced, and reported their needs. The new stream then ran for the 250 ms until they dialled again,
and all of that was sent once more: up to 180 KB for a crash, where 142 are allowed. With the empty list put back 10 seeds of 500 fail, and without it none of 2,500.
Half of those jobs now have slow syncs.

## What is still late

At 288608a, on another machine of the stalling kind, 29 epochs of 30 took at most 11.75 s, and one took 14.27. That run's CPUs had waited 8.7 s for their host, and the
other two runs' 1.5 and 2.4 s. On three 8-core VMs 2 epochs of 36 were late, at 12.39 and 13.61 s, both on one machine.

I then ran 45 epochs on that machine and on another, reading the disk's counters and `/proc/stat` ten times a second. Two of the 90 were late, both on the other one:

| period | what the trace shows |
|---|---|
| 12.10 s | two seconds at 455 MB/s with the disk's queue full, and up to 1.3 cores taken by the host |
| 12.19 s | two seconds at 172 and 92 MB/s with 90 requests waiting; later up to 2 cores taken by the host |

So the small misses are the machine's. The large ones did not recur under the trace, and that they are too is a guess.

Could a short stall grow into a long one here, by timeouts or by workers being left out of the stream? It does not. With every node stopped for 0.81 s in a period of 3.21 s,
that period took 3.90 s, for the same bytes:

    benchmarks/faults.py freeze --sample-size 32000

By hand, with 120 workers and the trainers stopped too, freezes of 0.5 to 4 s each cost their own length to within 0.15 s. Stopping only the workers for 1.3 s, early in a stream, cost nothing.
The scaled job has 0.6 s of slack, and a scheme at the limit would have 1.0. So none could keep 12.0 s on a machine that stands still for longer than that.
