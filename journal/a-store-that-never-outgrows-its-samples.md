# A store that never outgrows its samples

*The data file is now reserved up front, samples are hashed after it opens, and the `throughput` example is gone: see [the worker's rebuild](a-worker-that-never-waits.md).*

Measured on one 32-core AMD EPYC VM, ext4, while other work ran on it. Times are single runs of three steady epochs.

## The problem

The disk budget holds at every instant, and the default layout wants nearly all of it. Bookkeeping may add 128 bytes a
sample + 256 KiB. A worker holds anything from a few samples of hundreds of MB to 225,000 of 64 bytes, and replaces a third of
them every epoch. Arithmetic ruled out the usual designs, so none of them was built:

- A file a sample costs a 4 KiB block and an inode for 64 bytes.
- Segments with garbage collection need free space to collect into, which the budget does not have.
- A log of records is rewritten now and then, and for that moment exists twice. A hash and a 40-byte key are already 72 bytes.
- Fixed slots of 128 bytes spend the whole allowance, leaving nothing for a long key or a split sample.

## The layout

One data file with a byte-granular best-fit allocator; a sample that fits no hole is split over the largest ones. One index
file with the same allocator in cells of 8 bytes, holding a self-checksummed record a sample: 104 bytes with a 40-byte key.
One small header, replaced by [exchanging two files](sharing-a-full-disk.md#the-copy-of-the-job-record).

There is no write ordering. `open` has to hash everything anyway, because disks lie, and that makes a half-written put the same
case as damage. So a sync is two `fdatasync` calls in either order. A record's sequence number settles the one conflict that a hash
cannot: a lost erasure, where identical bytes were put in the same place. Each record carries four bytes of the job's id, so that
another job's folder is refused even with no header.

## Fragmentation: a little headroom beats a clever allocator

`cargo run --release -p reshuffle-store --example churn` at b5a1cd1; the `placement` example, which follows the real planner, has
since replaced it. Log-normal sizes, sigma 1, mean 4,000 bytes, a budget of three slices.
Equal sizes never split. Figures are mean extents a sample, and the worst bookkeeping as a share of its allowance.

| slice freed at once | headroom | 720 samples, 2,000 epochs | 30,000 samples, 100 epochs |
|---|---|---|---|
| all | 0 | 1.37, 27% | 1.28, 78% |
| half | 0 | 5.55, 36% | 5.23, **101%** |
| none | 0 | 19.17, 49% | 15.62, **140%** |
| half | 1% | 1.60, 27% | 1.02, 78% |
| none | 1% | 2.50, 27% | 1.11, 79% |
| none | 2% | 1.64, 27% | 1.02, 77% |

Each put makes one cut, and a cut heals only when both of its sides are free together. In a file that is filled to the last byte
every epoch, that is rare. Freeing one sample at a time rather than in batches, an earlier form of the example reached 52 extents.

Wrong guess: that extents go as 1 / headroom, so that 2% would still leave ten, and only compaction would do. In fact standing holes
accumulate in every size, and best fit then finds a nearly exact one. Compaction was not built: it rewrites the file twice, under
the trainers' feet.

Tried and dropped, in a throwaway model of the allocator alone: looking for two holes that add up to the size exactly, which makes no
cut. With no headroom it took 17.4 extents to 10.7 (30,000 samples of 1 MB, 100 epochs), still far too many. With 1.7% it made things worse, 1.04 to 1.47.

Headroom helps only if the file may reach into it, hence `allow_growth_to`. **The limit that remains:** a worker that holds tens
of thousands of uneven samples, and fills its budget to the last byte for many epochs, passes the bookkeeping allowance. Its sample
bytes still never pass the budget. [The spare has since come to pay for that](when-the-index-outgrows-its-allowance.md).

## Syncs

`cargo run --release -p reshuffle-store --example throughput -- WORKERS SLICE_SAMPLES SAMPLE_BYTES SYNCS COHORTS`, seconds an epoch.
These are from before there were cohorts, which is nearest to a last number of 0.

**Tiny samples.** We expected system calls to be the cost, and batched the index's writes for that reason. The cost is dirty pages:
2,500 samples in random holes dirty most pages of the files, and leave clean ones between them, so that each is a request of its own.

| `16 75000 64 30` | epoch | disk requests in the run |
|---|---|---|
| plain writes | 7.6 to 8.0 | 703,000 |
| index writes bridge gaps of 8 pages | 3.7 to 3.9 | 214,000 |
| blocks of 64 KiB rewritten whole before a sync, with early writeback of both files | 6.8 to 7.4 | 439,000 |
| the same, with early writeback of the data file only (kept) | 3.4 to 3.7 | 49,000 |

The third row was a mistake: the index's pages were written out, then dirtied again by the next batch. What is left is bandwidth, as
each sync rewrites most of a slice's pages. So the number of syncs is the lever: `64 75000 64 4` takes 1.1 to 1.8 s for four times the workers.
One such worker peaks at 21 MB resident, opens its 225,000 samples in 1.1 s and locates them all in 0.23 s.

**Big samples.** `sync_file_range` after every 2 MiB, against none:

| load | epoch without | with | last sync without | with |
|---|---|---|---|---|
| `1 500 1000000 1` | 0.24 to 0.30 | 0.13 to 0.14 | 0.13 to 0.16 | 0.001 to 0.002 |
| `24 240 125000 1` | 0.22 to 0.27 | 0.32 to 0.36 | 0.21 to 0.24 | 0.003 to 0.016 |

It loses when the disk is saturated, since requests are smaller. We kept it because a link paces real writes, and the last sync is
the one that every trainer waits for. Where samples go, and when they are written out, has [changed since](writing-in-runs.md).

## What the tests found

The model test (random operations, faults and crashes) found that a shrink whose sync had failed would report success when tried again,
and a crash then brought the tail back. Reading one of its failures showed that a shrink silently dropped samples whose records were damaged;
it now moves them and leaves the damage for `verify` to report.

Seven planted bugs were each caught: no sync of the data file, no hash at open, no sync at open, the older record winning, drafts
surviving a failed sync, a shrink swallowing a failed sync, and a shrink erasing old records before the new ones are durable.
