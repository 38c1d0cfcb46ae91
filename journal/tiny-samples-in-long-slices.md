# Tiny samples in long slices

[The last attempt](what-bounds-one-worker.md#a-slice-of-2-million) left `bench --transport peers --workers 16 --samples 4000000 --sample-size 500`, on tmpfs, at 2.65 s an epoch, where `64043b3a` took 4.19.
The aim is a quarter of that. **It is still missed.** The changes below brought it to about a half, and [a second round](#a-second-round) to 0.36.

## The bound

A period of 1.05 s leaves each worker 4.2 µs a sample from release to release, and all of the machine's 32 cores 8.4 µs a sample, the trainers' share included.
Workers alone took 21 to 24 µs at `64043b3a`, and take 10 to 11 now, the first epoch counted. So CPU bounds it, and overlapping the phases better could not reach the aim.
Much of that is waiting for memory, since sixteen workers' tables share one cache.

## What was built

Shares are of all CPU in two profiles on an overloaded machine, before and after the first five rows. They show where time goes, and are no measure of a gain. **Only the last row was timed by itself.**

| change | before | after |
|---|---|---|
| A long slice is asked for in the order of its ids, so both ends go through the plan from front to back. Two more passes prefetch. | 1.6% for noting a write, 1.2% for learning sizes | 1.0%, and under 0.7% |
| Vouchers are appended as they come, and sorted while the cache turns to a plan. They were in hash tables, which looked each up in the plan before growing. | 2.4% for leaving quarantine, on the loop | 1.3% |
| The list is made in the order of writing. In training order, each batch read the whole index, or made a system call for each record. Keys are not copied on the way. | 4.1% in tasks, 1.8% on the loop | 3.1%, and 3.0% on the loop |
| A slice is removed from the store by one pass over its rows. | 3.5% | 1.9% |
| `bench`'s trainers read small samples a batch at a time, as the PyTorch dataset does. **That is a change of the benchmark.** At `64043b3a` the wait is 0.00 s, so there the trainers set the period. | 20% | 14% |
| Samples are placed by their next owner, whom the seed tells. Those that lie end to end are served by one read. | 16% for serving, before this row | |

Median periods of three steady epochs, run in turn on a quiet machine of 32 cores:

| | run 1 | run 2 | run 3 | workers' CPU s in four epochs |
|---|---|---|---|---|
| `64043b3a` | 4.74 | 3.98 | 3.81 | 329 to 387 |
| `5dbe15ed`, not placed by next owner | 2.18 | 2.23 | 2.30 | 182 to 197 |
| `5dbe15ed` | 2.09 | 1.98 | 2.23 | 165 to 180 |

I had expected a fifth from the placement, and got 3 to 11%. Serving runs beside the loop, and the loop, with a third of all CPU, is most likely what the period waits for.
The placement applies to at most 32 workers with the job's own spare of 1 or more, under `lookahead` and `uncoded`. With many workers it would only trade scattered reads for scattered writes. It was not timed on a real disk.

**What is left.** The loop still parses, queues, places and lists each sample by itself. One answer would have to be one object from the socket to the index, with one row for each sample in place of the plan's and the store's.
That was not built. Trainers also need a system call for each sample, 9% of all CPU, since a mapping of the data file would turn a shrink into a signal.

## A second round

A profile by thread showed two phases: 0.7 s to plan and turn, and 2.2 s in which the loop was the busiest thread. Its time went into cache misses. Each sample was some hundred bytes of structs and two allocations, which went through
four queues and two other threads, and had gone cold at each. The plan was prefetched for it six times.

| commit | change | period, s | workers' CPU s in four epochs |
|---|---|---|---|
| `b7fafaee` | | 3.30, 2.58, 2.72 | 178, 167, 177 |
| `5cd72162` | About fifty short samples from a peer are one block of the cache. Keys of up to 40 bytes are inline. Sizes are learnt just before placing. | 2.64, 2.22 | 160, 159 |
| `3864f5b4` | A sample is asked for with no lookup where there is room, and filed for checks while its rows are warm. The slice is worked out once, not twice, owners four at a time, and a turn goes in the order of the ids. | 2.20, 1.97 | 135, 138 |

Those ran in turn at a load of 300 to 550, so trust the CPU more than the periods. The third round was broken off, and the last row's changes were not timed apart. On a quiet machine of 32 cores, in turn:

| | median period of each run, s | worst epoch | workers' CPU s | largest worker |
|---|---|---|---|---|
| `64043b3a` | 4.62, 3.96, 4.33 | 5.05 | 317 to 382 | 347 MB |
| `f7986474` | **1.59, 1.56, 1.47** | 1.82 | 132 to 141 | 208 MB |

That is **2.8 times as fast, not four.** Part of it is still the change of `bench`'s trainers above. In every run of ours each epoch was slower than the one before, from 1.42 s to 1.6 or more, which is not traced.

A whole answer as one block was considered, and not built: room in the index is checked once a block, and 1,024 long keys could pass its allowance.

**What bounds it now.** The aim is 1.08 s, and the trainers alone take 0.7 to 0.9 s of half the cores to read a slice, two thirds of it in the kernel. Of all CPU they have 29%, the loop 27% where it had 39%, and tasks 41%.
No function of ours has over 2%. Planning the next exchange during the present one would take about a quarter off the period only where cores are idle, and was not built.

## A slice of 2 million

[A later entry](restarting-with-a-long-slice.md) has today's figures.

One run of `make bench-worker` with 8 workers and samples of 2,000 bytes, on tmpfs and the quiet machine, at `5dbe15ed`. Under `ring` that worker holds 5.2 million samples.

| | aim | before | now |
|---|---|---|---|
| an epoch | 240 s | | 23 s |
| samples of 40 KB, 40,000 of them; two runs | 333 MB/s | | 742 and 852 MB/s |
| with eight ranks, in a job of one worker; three runs, busy | 1 GB | under 800 MB | 684 to 720 MB |
| memory; after a restart | 600 MB | 876; 1,003 | **746; 929** |
| latest heartbeat, which stands for the longest turn | 0.1 s | | **1.46 s** |
| restart to first read | 2 s | | **16 s** |

The figures from before are for samples of 1,024 bytes. With those it now takes 743 and 921 MB.

- **Memory.** A turn now sorts one list at a time, and frees its inputs as the plan's rows grow. By arithmetic, the store and the plan take 430 MB by themselves, and the next share 200 more while it is planned. The aim needs one row for both, and a share that is streamed.
- **The restart,** in a profile of a run that took 21 s: 3 s to scan the index, 4 to plan, 2.5 to turn, and 12 until the list is whole. Listing in the order of writing made its tasks cheap, under a tenth of the CPU in those 12 s.
  But the list advances by one batch a turn, and most of each turn goes into reading back all that is held. So the first read comes only as verification ends. Letting the list go first is the next thing to try. The other phases would still have to overlap, and each use several cores.
- **The longest turn** was not traced. One suspect is the pass for the needs, which after a restart looks up each copy in the store with no prefetch.
