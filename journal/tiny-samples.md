# What a tiny sample costs

*Gathered writes, the headroom on a cramped disk and the `throughput` example are gone: see [the worker's rebuild](a-worker-that-never-waits.md).*

## The problem

The reference job's 18 million samples are tried at 64 bytes each, so that only the work for each sample counts. That job had
[got slower](the-baseline.md), to 57 to 63 s an epoch on 8 cores, where the aim is under 60.

`SMALL` is `reshuffle bench --workers 36 --samples 2700000 --sample-size 64 --epochs 5`, which has the same 75,000 samples a worker.
It ran on 12 cores of a 32-core AMD EPYC VM that was busy with other work, so CPU time says more than the periods do.
Profiles are from `perf record -g` on a build with frame pointers.

## Where the workers' time went

No function had over 5% of it, since the cost was cache misses and system calls. By caller, in CPU seconds of all workers in one run each:

| | before | after | what changed |
|---|---|---|---|
| planning an epoch | 77 | 40 | A worker remembers who sits in its seats for a period, and lists last uses only for what the stream brings. The intake is a sorted table, and no layout is sorted if all of it fits. |
| finding a sample's cohort | 10 | under 1 | It is a field of the intake's entry; two hash maps are gone. |
| writing samples | 27 | 7 | Tiny writes that follow each other share a call, 64 KiB at most in all. |
| listing the slice for trainers | 27 | 7 | Records are read in the file's order, 16 KiB at a time. |
| freeing | 18 | 4 | A cohort's records lie side by side like its samples, and holes are joined before they enter the tree. |
| shrinking the index | 9 | under 1 | It was compacted every epoch, though well within its allowance. |
| the set of unsynced samples | 5 | under 1 | A list, which only a failed sync sorts. |
| all | 299 | 168 | |

| `SMALL` | workers' CPU, s | all CPU, s | periods after the first, s | largest worker |
|---|---|---|---|---|
| `76ec60f`, on ext4, three runs | 266 to 289 | 338 to 362 | 4.6 to 6.8; one run 9.2 to 12.7 | 117 MB |
| `6e3277f`, in turn with those | 164 to 170 | 234 to 240 | 3.6 to 5.3 | 84 MB |
| with best fit for lesser holes (below), later and under more load | 173 to 183 | 251 to 269 | 3.7 to 5.8 | 89 MB |
| `76ec60f`, `TMPDIR=/dev/shm`, one run | 252 | 326 | 3.9 to 4.5 | 115 MB |
| `6e3277f`, likewise | 156 | 231 | 3.0 to 3.3 | 85 MB |

**The aim was half the CPU. Workers use about 0.6 of what they did, and the whole job 0.7.** The whole 18 million on 8 cores, with stores in
memory, one run each, the older under more load from other work:

| | first epoch, s | the next three, s | workers' CPU, s |
|---|---|---|---|
| `76ec60f` | 125 | 55, 51, 50 | 1,761 |
| `6e3277f` | 96 | 47, 34, 32 | 1,056 |

## One way to place a sample

Samples with no cohort had a path of their own, and a job that used it for all was four times slower on a disk. My guess was that a
`fallocate` for each sample scatters the file's blocks. It does not: `filefrag` counted 27 extents, and 42 without. The calls themselves are
the cost. `cargo run --release -p reshuffle-store --example throughput -- 12 75000 64 4 0` took 1.5 s an epoch while the file grew sample by
sample, 0.3 s when it grew in steps, and 0.65 s either way once it was full. I did not repeat that at 240 workers, so it may not be the whole reason.
Now such a sample is a cohort of one.

## A disk too small for the layout

It stays full to the last byte. Each block needs room, the side information of the block before is spent, and that may be freed only after a sync.
So after 16 such syncs in an epoch a worker gives up enough copies to leave 1/128 of its disk free, 256 KiB at most. Nearly all would have had to go anyway.
`reshuffle bench --workers 32 --samples 640000 --sample-size 64 --epochs 5 --disk D`, with stores in memory:

| D, where a slice is 1,280,000 | 3,500,000 | 2,500,000 | 1,300,000 |
|---|---|---|---|
| `fdatasync` calls a worker, before | 3,449 | 33,893 | 27,733 |
| after | 154 | 402 | 565, cut off in the last epoch |
| link bytes in an epoch, at worst | the same | 3% more | 1% more |

Samples of over 16 KiB still cost a sync each there. So, less often, does a full disk whose trainers discard as they read.

## What did not help, and what is left

- The index's runs at first took the largest hole when none was long enough. That ate the holes that long records need, and took
  bookkeeping for uneven samples from 83% to 88% of its allowance, and from 87% to 110% with no cohorts. With best fit it is 83% and 91% (the `placement` example).
- The first epoch is hardly quicker where there are cores to spare. One sender plans it on one thread, at about 5 microseconds a sample, of which two fifths
  are cache misses in finding who has a seat. Senders share that work, so more of them should help.
- Of the 70 s or so outside the workers, trainers take 32, most of it in two reads a sample: one of the lease, which must be seen at once, and one of
  the data. The sender takes 28, a third of it in [reading the manifest](a-manifest-read-on-demand.md), and the relay 7.
- The store's hash map of samples stays. It outlives epochs, and an insertion is one cache miss.
