# Writing a full disk in long runs

*Syncs now run beside the event loop: see [the worker's rebuild](a-worker-that-never-waits.md).*

## The problem

The scaled job's 240 workers share one disk, which must take the corpus every period: 630 MB/s. On one machine the median period
was 13.5 s where the bytes need 11.39. I had put that down to noise, and planned to move syncs to a second thread.

A trace of `/sys/block/vda/stat` showed something else. These virtual disks have a fast state and a slow one, which comes for about
10 s in every 35. In the slow state the queue is always full, so no thread would help. What matters then is the pattern. With a
throwaway C program on 240 files of 86 MB, on 32-core AMD EPYC VMs, in MB/s:

| overwriting | 125 KB | 16 KB |
|---|---|---|
| at random, as the store did | 420 to 470 | 100 to 200 |
| the same aligned to pages, or with `O_DIRECT` | 460 to 600 | |
| seven streams, in runs of five | 670 to 860 | |
| in order | 1,040 to 1,400 | 700 to 1,100 |

Cloud disks that are sold by the request behave alike, so this is not only a benchmark's problem.

## Cohorts

A store that is 98% full can write only where it has just freed, and it freed samples one by one in random places. A log would
need room to collect garbage. But the scheme knows when every sample will leave before it has come. Half go together when their
epoch is over. The others are side information, and go one by one during a later stream, at a segment that is known too.

So samples are grouped in *cohorts* by the epoch, and the part of its stream, in which they leave. Each cohort fills a run that was
set aside for it. In a model of one worker with 240 samples of one size, the mean samples in a run were:

| placement | |
|---|---|
| best fit (before) | 1.3 |
| cohorts by epoch alone | 2.3 |
| and by 16 equal parts of the stream | 2.2 to 3.4 |
| and by 4 parts that get shorter as room does, in fixed zones | 2.0 to 3.1 |
| the same, in runs of a fixed length | 3.2 |
| **the same, in runs no longer than what is still to come** | **5.2** |

I expected fixed zones to win, since their edges cannot creep; their unfilled ends cost more. With the real planner and store
(`cargo run --release -p reshuffle-store --example placement`), without and with cohorts:

| samples a worker, sigma | 240, 0 | 240, 1 | 1,000, 1 | 10,000, 1 |
|---|---|---|---|---|
| `ring` | 1.3, 4.5 | 0.8, 3.9 | 0.8, 10.3 | 0.7, 16.4 |
| `lookahead` | 1.5, 16 | 1.4, 19 | 1.4, 37 | 1.4, 34 |

Sending the richer shape early has since made the figures of `ring` 5.7, 6.0, 13.7 and 16.4.

Room that is set aside is taken with `fallocate`, or on a full file system it would pass for a hole.

This took 240 workers with 1,000 uneven samples of 16 KB from 14.5-15.7 s to 12.6-13.1 s (two 8-core VMs, old and new on each).

## When the data file takes the index's room

On ext4 of 1.4 slices, a worker stopped for good at 2,707 of 3,000 samples: 2.10 MB in a data file of 2.98 MB, and no room for
another record. Giving back the file's unused tail was not enough, since one cohort's run near the end keeps all of it. Moving
samples down needs second records, which is the very room that is lacking; and room kept in reserve would cost every healthy disk.
So when a sample that trainers wait for finds no room for its record, the worker cuts off the file's end, an eighth of the index's
length or 32 KiB. At first it fetched what lay there again, even samples of a released slice. Now that the index [keeps 512 bytes for moves](sharing-a-full-disk.md), it moves them.

Dropping could not go altogether. A long key, or a sample that splits over many holes, needs more than that room, and new records can take it after a shrink; the job
would then wait for ever. So what cannot move still goes, but a sample that trainers may read goes only for another that they wait to read.

Workers that share a file system can still starve each other, [as the promises say](../docs/promises.md). Leaving the last slice's
worth of it free would not cure that: several may be wiped at once, and a worker alone on a small disk would lose side information for nothing.

## When to write out

| | requests a sample, in a model | the scaled job's slow epochs, two runs each |
|---|---|---|
| everything every 2 MiB, sooner near the end, and a sync a second (4188ce2) | 0.5, rising to 1.0 | 12.4 to 13.5 s |
| **each run when it ends or has 1 MB; a sync when a cohort is used up** | 0.33 | 12.1 to 13.2 s |

The model promised more than that, and the rows are from different machines. On 8-core VMs, whose slow state is milder, the two could
not be told apart, nor could a third with one more sync at 96% of the stream. The second was kept for making a third of the syncs.
It costs about 0.1 s at the end of an epoch of small samples, and a crash now loses up to 8 s of writes instead of 1.

[A closer look at the slow state](a-disk-that-stalls.md) has since brought that 1 MB down to 192 KiB, and shows that requests
are not what it lacks. Runs still spare small samples most of their requests.

## Not built

- Sub-lanes sent in a fixed order would leave three cohorts at a time instead of nine. In a model that took a worker from 55 requests
  an epoch only to 50, since holes then cut the runs; and thin lanes bend the shuffle's statistics.
- A worker still syncs on its only thread. That costs no throughput, and [no longer costs repairs](parity-against-resending.md).
