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
