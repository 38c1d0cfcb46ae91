# Runs of short samples

**The problem.** With samples of 500 B a worker under `peers` spent about 6 µs on each sample and epoch, and [shaving](the-bookkeeping-of-short-samples.md) had not moved its rate.
A cold epoch was [3 times 0.4.0's](tiles.md#against-040), where 6 was the aim. [The results](#against-040) are at the end.

## Where the time went

A profile of three workers, with 100,000 samples each, a spare of 1 and TLS on tmpfs, looked flat. By call tree it was not: a fifth of all CPU was system calls for single samples and single records, and searches
for single holes. Tiles were meant to prevent just that. So the plan to give the plan and the store one row was put aside, and the question became why the runs were so short.

**The wrong guess** was the samples that stay with their worker. They shared one tile, and left it one by one. Giving them a tile for each length of stay (`2234ee13`) changed nothing that a profile could see.

**The cause** was the samples that *come back*. The slice before last is freed only when the next is planned. One in *n* of its samples is in that next slice, and stays where it lies. So every freed tile was cut
into holes of about *n* samples, in the data file and in the index, and the next tiles were poured into those. That holds for any number of workers, and it is why tiles gained less than their prototype.

Now the seed is asked for the owners of further epochs, and a sample lies with those that leave the *disk* when it does.

## In memory

These are µs of the workers' CPU for each sample of the slice, from call trees of that job on a busy machine, **one profile each**. Changes to different parts were built together, and are told apart by those parts.

| part | before | 1: one lookup, and stays alone | 2: with returns | what else column 2 has |
|---|---|---|---|---|
| serving | 0.88 | 0.88 | 0.41 | one read across gaps of 2 KiB; headers with no allocation |
| placing, on the loop | 0.66 | 0.57 | 0.29 | |
| writing | 0.46 | 0.43 | 0.23 | |
| reading back | 0.48 | 0.51 | 0.26 | |
| the loop's part after that | 0.24 | 0.04 | 0.03 | |
| listing, in tasks | 0.45 | 0.42 | 0.35 | |
| parsing and hashing what comes | 0.30 | 0.34 | 0.16 | last blocks and fingerprints hashed side by side |
| the plan, with the links idle | 0.20 | 0.30 | 0.10 | 0.30 more beside the exchange |
| the turn, with the links idle | 0.57 | 0.48 | 0.49 | |
| all, in two runs without the profiler | 5.6 to 6.1 | 4.9 to 5.3 | 3.8 to 4.0 | |

Column 1 is `ac06b334`, and column 2 `afd6eb29`.

- **One lookup.** A plain sample is admitted to the plan by one lookup and one change of its row, where it took a dozen. Lookups compare a fixed window of rows and do not search, and a change of a row is inlined so that only
  the sums it touches are updated. That gave less than I had hoped, 0.09 µs in placing: the lookups were warm.
- **Foresight.** The next slice and its tiles are worked out during the exchange, by a task with a layout of its own, so no plan waits for it. It holds about 19 bytes a sample. Making that layout anew each time cost 0.11 µs, so it is handed on.
- **Listing from the write.** A write hands its records on, and the list's task finds their positions itself. One comparison tells whether any has left since. Listing fell from 11% of the CPU with 12 workers to 5% with 16,
  on two different machines.
- **Hashing.** The library's vector kernels cannot end a short chunk, so each sample's last block and each fingerprint went singly. A kernel of 40 lines in plain Rust, which the compiler vectorises, does those. Trainers use it too.
- **Not timed by themselves:** shorter turns of the loop while an exchange begins, and tiles in memory by which later slices have a sample.

## On a cold disk

The device of the quiet machine ends about 40,000 reads a second, and 60% of the cores were idle. So an epoch's rate is that figure over its reads a MB. `perf record -e block:block_bio_queue -g` says whose they are.
These are requests for each MB trained, one run each. The first three rows are from a busy machine, where trainers found more in the cache.

| 4 KB, 64 workers | serving | writes that read a page first | read-back | trainers | other |
|---|---|---|---|---|---|
| with returns laid apart (`afd6eb29`) | 65 | 28 | 20 | 29 | 11 |
| with long writes, whole pages, and gaps read (`8538f2da`) | 56 | 0 | 5 | 53 | 7 |
| **500 B, 32 workers:** the same; then with the stays in one piece (`42271bb8`) | 85; 69 | 0; 3 | 10; under 3 | 258; 149 | 24; 18 |
| 4 KB, as it ended, on the quiet machine | 81 | 1 | 1 | 41 | 10 |
| 500 B, 64 workers, likewise | 82 | 3 | under 1 | 64 | 47 |

- **Long writes.** Answers are gathered for up to 16 MiB or 2 s, unless a refill or a lack of room is waiting. Each write leaves every tile in the middle of a page, which the next writes again.
  With that and the changes above (`3e5fc86a`), the bytes written at 500 B fell from 1.64 to 1.35. But one run was *slower* than before, 106 MB/s against 130, and at 4 KB 150 against 304, until the rest of this list was done.
- **Whole pages.** With a spare of 1.5 or more, a tile begins with a page and has a little to spare. Sizes are only estimated, so a tile's last sample had often been cut, and both its ends shared a page with a neighbour.
- **A column's records in one run.** The index had set aside 4 records at a time for each of 256 tiles. Trainers never read it, so it now has one run for a column, as long as the plan says will come.
- **Reading across gaps of 32 KiB** brings what the next callers will ask for. The kernel's own read-ahead, 0.9 of 5.4 bytes read, is turned off once a worker serves.
- **Laying the few samples that stay by column failed** (`34285f63`): trainers then read each singly. In one piece they stay cached for both.

## A replaced machine

With 500,000 samples of 200 B, its first batch had come 0.6 to 2.4 s after its slice, against 0.1 to 0.3 s in 0.4.0. A profile found two causes.

- The missing slice had no rows in the plan. Each sample was added to a tree as it was pinned, and every later lookup went there. It now has its rows from the start.
- To order the fetches, each new list made a hash table of the whole slice. It now asks the slice's own table, for the missing samples only.

The slice itself was late because with readers an owner takes 0.8 µs to work out, and tiles need one to three for each sample. That now runs on several threads.

## Against 0.4.0

`236fe77d` and 0.4.0 ran in turn, three times each, on a quiet EPYC of 32 cores without AVX-512. That compares whole releases, so it includes the work on long samples and on trainers' reads. Ratios are those of the medians.
0.4.0's `reshuffle-roofline` was changed only to accept a size of 500 B. The commands are those of [the benchmarks](../docs/benchmarks.md).

| | 0.4.0 | now | ratio | before this work | aim |
|---|---|---|---|---|---|
| a worker in memory, 4 KB, Gbit/s | 3.04, 3.06, 3.05 | 4.95, 4.86, 5.39 | **1.63** | 1.23 | 2 |
| the same, 500 B | 0.51, 0.49, 0.51 | 0.97, 0.90, 1.04 | **1.92** | | 2 |
| 16 workers and their trainers, 500 B, period in s | 1.65, 1.59, 1.49 | 1.12, 1.08, 1.10 | **1.45** | 1.22 | 2 |
| a cold epoch, 4 KB, MB/s | 88, 84, 74 | 412, 373, 295 | 4.4 | 2.7 | 4 |
| the same, 500 B | 40, 47, 62 | 206, 235, 218 | **4.6** | 3.0 | 6 |
| a lone cold trainer, 4 KB, MB/s | 50, 38, 35 | 239, 261, 252 | **6.6** | 5.4 | 8 |
| the same, 500 B | 6, 5, 6 | 88, 88, 87 | 13.5 to 16 | about 14 | 15 |
| bytes written for each byte trained, 500 B | 1.59, 1.55, 1.49 | 1.26, 1.25, 1.26 | | 1.64 | 1.5 |
| a replaced machine's first batch, s after its slice | 0.11, 0.09, 0.06 | 0.11, 0.08, 0.10 | | 0.6 to 2.4, when busy | |
| a restarted worker's first batch, s | 0.26, 0.29, 0.24 | **0.34, 0.34, 0.29** | | | no worse |
| the worker's memory at 4 KB, MB | 219, 204, 210 | **218, 216, 241** | | 190 | no worse |
| the largest of the 16 workers, MB | 221, 211, 211 | **223, 224, 221** | | | no worse |

Bold figures miss their aims. 0.4.0's cold epoch at 4 KB was 111 MB/s in the earlier series, which would make that ratio 3.4. The restart and the memory were [traced later](three-steps-back.md).
With 800,000 samples of 200 B in each of three workers, the largest took 352 MB against 0.4.0's 398, in one run on a busy machine.

## What stands in the way

- **At 500 B, the turn.** By a timeline of one epoch of 220 ms, the plan took 10, the turn 40, and the loop another 30 before the first answer left, all on about one core. The exchange took 130, with the loop 60% busy.
  The turn makes a dozen passes over two slices' rows, none of them over a quarter of it. **A plan that is changed in place, and one row for plan and store, were not built.**
- **At 4 KB, the bytes.** The bare loop takes 2.1 CPU s a GB, and the worker 4.5. It keeps 2.8 of its four cores busy, and twice 0.4.0's rate would take 3.4.
  It copies each byte that it serves once more than the loop does, and a short sample has probably left the core's cache before it is written.
- **With 16 workers, all cores.** During their exchange both cores of each worker are busy, and a sample costs 6.8 µs where it costs 3.9 among three, most likely since all share the caches. The trainers take about 0.8 s of a core on top, an epoch.
- **Cold, the device's requests.** In a slice of 12 MB a caller wants three samples of each of 16 tiles, so serving alone makes 81 requests a MB. Laying a column's tiles end to end would join those.
  In a real slice a tile is many MB, and what counts is whether a column stays cached from its first caller to its last. That was not measured.
- **A lone trainer** at 500 B takes 5.7 µs a sample through Python. It was not profiled.
