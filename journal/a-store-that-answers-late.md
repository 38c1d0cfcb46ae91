# A store that answers late

**The problem.** An object store answers after 20 to 100 ms, and now and then after a second or two. A sender had 32 threads,
each reading one sample after another, so it could read 32 samples in that time and no more. A worker's fetch was one
thread's work.

## How it was measured

`benchmarks/slow_store.py`: 32 workers, one sender, a spare of 2, all in memory on a 32-core VM that was busy with other work.
Each figure is from one run, and a period is the mean of four. The store is `s3s`, which checks signatures, over plain files;
`s3s-fs` hashes a whole shard for every request, and would have been the limit. With no delay every period is within 13% of its
bytes' time, so neither the store nor the machine is. Delays are spread evenly from half the mean to one and a half times it.

The links carry 400 Mbit/s for 16,000 samples of 16 KB, 1 Gbit/s for 6,000 of 110 KB, and 2 Gbit/s for 1,280 of 1 MB. So
the first epoch's bytes always take 5.1 to 5.4 s, and a later one's 0.81 to 0.86 s. Seconds, before → after:

| sample | delay, ms | period | first epoch, with start-up | a wiped worker | indexing shards | indexing loose objects |
|---|---|---|---|---|---|---|
| 16 KB | 0 | 0.87 → 0.88 | 5.6 → 5.8 | 0.4 → 0.4 | 0.2 → 0.2 | 0.5 → 0.9 |
| | 30 | 3.93 → 0.91 | 16.4 → 5.9 | 6.3 → 0.4 | 0.3 → 0.3 | 16.6 → 1.9 |
| | 100 | 12.48 → 0.97 | 52.2 → 6.1 | 20.1 → 0.7 | 0.5 → 0.5 | 52.9 → 5.3 |
| 110 KB | 0 | 0.85 → 0.85 | 5.5 → 5.6 | 0.3 → 0.5 | 0.2 → 0.4 | 0.4 → 1.2 |
| | 30 | 1.48 → 0.89 | 7.6 → 6.0 | 2.1 → 0.4 | 0.4 → 0.6 | 6.3 → 1.4 |
| | 100 | 4.74 → 1.27 | 23.2 → 7.2 | 6.4 → 1.0 | 0.8 → 0.8 | 20.0 → 2.3 |
| 1 MB | 0 | 0.93 → 0.94 | 5.3 → 5.5 | 0.4 → 0.3 | 0.5 → 0.7 | 0.5 → 0.9 |
| | 30 | 0.95 → 1.04 | 5.4 → 5.6 | 0.7 → 0.6 | 0.6 → 0.8 | 1.4 → 1.6 |
| | 100 | 1.78 → 1.17 | 6.1 → 6.4 | 1.4 → 1.0 | 1.4 → 1.6 | 4.4 → 4.5 |

The job's columns are for shards. Loose objects gave the same periods within 0.2 s; their first epoch also waits for the
listing, one page of 1,000 after another (8.9 s for 16 KB at 100 ms). The machine was busier for the second set of runs.

## What was tried

Periods at 30 ms. In "with a tail", one request in a hundred takes 0.5 to 2 s (`--slow-share 0.01`).

| | 16 KB | 110 KB | 16 KB with a tail | 110 KB with a tail | a wiped worker, 16 KB | sender's memory, 1 MB |
|---|---|---|---|---|---|---|
| 32 threads | 3.93 | 1.48 | 6.38 | 3.47 | 6.3 s | 270 MB |
| 512 threads | 0.96 | 0.98 | 3.34 | 2.74 | 6.3 s | 1,860 MB |
| reading ahead | 0.91 | 0.89 | 2.95 | 2.42 | 0.4 s | 420 MB |
| and a second try if late | | | 1.19 | 0.90 | | |
| and a third | | | 0.90 | 0.88 | | |

The last three rows' tails are means of twelve periods. More threads do nothing for a fetch or for the tail, and each keeps its
buffers. Reading ahead with 128 requests instead of 512 was enough at 30 ms (0.97 s for 16 KB), but not at 100 (3.10 s).

## What we do

**A batch is read before a thread encodes it.** All its samples are asked for at once, up to 4 MiB of them, on the runtime that
`object_store` needs anyway. It holds no thread while it waits. The encoder checks those bytes as it does any others, and a
failed read is reported in its sample's turn. A sample that is cut into stripes is read as before, megabytes at a time.

**The sender runs up to 64 MiB ahead of the link**, counting what is being read and what is ready. A count of batches would not
do: in a small job a batch is three samples, and in a large one it may be megabytes.

**512 requests are in flight at most**, or a quarter of the descriptors that the process may have. Indexing uses as many
threads for objects of up to 256 KiB. Starting them costs up to a second.

**A late request is made again**, and once more if that is late too. An epoch is thousands of requests and ends with the
last, so one second try still left a slow pair in most epochs of 16 KB samples. Late is twice what nine in ten of 64 recent
requests took, and 50 ms at least, so a store that is slow for everybody is not asked more. The tail above cost 1.1% more requests.
Only the wait for a reply's head counts, so no body is fetched twice; a body that stalls is left to the read timeout.
At most one request in 32 is made again. Without that limit, a stall of the store or of the machine made every request in flight late at once. The tail above needs a third of it, by its figures; it was not timed again.

**`SlowDown` is no error while other requests are served.** With 512 in flight, some would use up their ten retries by chance, and
that would end an indexing run. Under `--requests-per-s 2000`, the 16,000 objects of the first epoch took 9.8 s (17.5 with 32
threads). Under 500 they took 34.7 s (33.4). The pauses between retries are all that slows us down, so in that last run we made
3.6 requests for each one served, where 32 threads made 1.3. Shrinking the window on a refusal would be kinder, but `object_store`
does not show the refusals that it retries.

Folders and generated corpora are not read ahead. In three runs each, a sender took 1.35 to 1.42 CPU seconds a GB before and
1.36 to 1.52 after in `cpu_per_byte`, or 1.20 to 1.51 and 1.29 to 1.31 times the bare loop.
With a million samples of 64 bytes (`bench --workers 16 --epochs 4`) it took 6.1 to 8.7 CPU seconds before and 6.3 to 8.7 after,
more in each of six pairs, by 4% at the median. On a smaller such job, cachegrind counted 5.40 and 5.53 billion instructions
before, and 5.54 and 5.55 after.

## What is left

With 110 KB samples only about 200 requests were in flight, because the master hands a sender 24 chunks of about 1 MB at a time.
That is the 1.27 s at 100 ms: in another pair of runs, 24 chunks gave 1.22 s and 64 gave 0.94 s, with all 512 in flight.
A chunk is at least a 1,024th of the stream, so large jobs do not meet this.

Not measured: Amazon itself, and TLS to the store, where each abandoned request costs a new handshake.
