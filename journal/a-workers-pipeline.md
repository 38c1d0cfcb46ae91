# A worker's pipeline, and long slices

**The problem.** One worker stored 0.17 to 0.24 of what a bare loop does on tmpfs. With a slice of 2 million samples it took 1.9 GB, its loop stood still for 6 s at each plan, and a restart took 23 s.
The aims were 0.65 of the bare loop; and 600 MB, 0.1 s and 2 s. **None of them has been shown.** This says how far we got, and what stands in the way.

## Whole jobs

On a quiet VM of 32 cores and tmpfs, three alternating runs each: the median period of each run, and the workers' peak memory. `e7061c26` also has new socket threads, encoders and the trainers' mapped list,
and lacks [vouchers](vouchers.md) and whole blocks over TCP. The changes below were **not timed one by one**, as the only quiet machine was seldom free.

| `bench --workers 16` | `64043b3a` | `e7061c26` | aim |
|---|---|---|---|
| `--samples 8000 --sample-size 1MB` | 2.16, 2.44, 2.32 s; 83 MB | 1.43, 1.45, 1.46 s; 117 MB | 0.93 s |
| `--transport peers --samples 4000000 --sample-size 500` | 4.07, 4.08, 3.99 s; 335 MB | 2.77, 2.85, 2.88 s; 218 MB | 1.02 s |

The second is bound by CPU: workers took 15 µs a sample where they had taken 20, and the aim leaves 8 for all processes together.

## One worker

`make roofline ARGS='--seconds 1.5 --corpus 2GB'` at `e7061c26`, once, on that VM:

| row | sample | GB/s | share of the bare loop | CPU s a GB |
|---|---|---|---|---|
| `worker` | 1 KB | 0.10 | 0.07 | 19.7 |
| | 16 KB | 0.94 | 0.23 | 4.2 |
| | 110 KB | 1.2 | 0.26 | 3.5 |
| | 1 MB | 1.5 | 0.25 | 2.9 |
| | 50 MB | 1.3 | 0.42 | 2.8 |
| `worker_between_peers` | 1 MB | 1.4 | 0.17 | 3.7 |
| `worker_first_epoch` | 1 MB | 1.0 | 0.13 | 2.1 |
| `worker_on_a_disk` | 1 MB | 0.9 | 0.29 | 3.1 |

We have not found what bounds these. The worker kept about four cores busy. A profile at 1 MB, on an overloaded machine, had 14% of its CPU in checksumming and copying frames on the event loop,
and the rest spread over hashing, the cipher and the kernel's copies. The rows are also harder on the worker than on its bare loop. Epochs lasted under a second, with a ballot between them. Among eight workers it stores only
0.63 of a slice in an epoch, and reads most of a whole one back. Between peers it also serves as much as it stores. A first epoch includes starting the job and reserving the file.

## Writing

1,000 writes of 1 MiB over one file, in GB/s, on an overloaded machine. The first pass is left out.

| | one thread | four threads | CPU s a GB |
|---|---|---|---|
| tmpfs, `pwrite` | 0.5 to 2.2 | 1.8 to 2.1 | 0.34 |
| tmpfs, a lasting mapping | 2.3 to 2.6 | 9.8 to 13 | 0.15 |
| tmpfs, mapped for each write | 1.5 to 2.7 | 3.1 to 5.6 | 0.35 |
| ext4, `pwrite` and `sync_file_range` | 2.4 | 1.6 to 2.0 | 0.2 to 0.36 |
| ext4, direct | 1.2 to 1.6 | 1.6, with eight | 0.10 |

- Linux lets one buffered write at a time into a file, so more writers gain nothing. **The store keeps its one write**, and with it its simple rule for reusing room.
- On tmpfs that would cap a worker at 3 GB/s, so a long batch is shared among up to four threads through a mapping. A lasting one is quicker, but makes the whole store count as the worker's memory.
- Direct writes lost on this disk, and were not built. An array that takes over 5 GB/s would need them.
- Short samples that lie end to end are joined into one write. Stripes are hashed as they come, into subtrees of BLAKE3, so a large sample is no longer read again.

## Long slices

- **Opening the cache and turning it to a plan are tasks.** The loop lends the whole cache, and meanwhile only repeats its last report. So it is not taken for dead, but it answers nobody either.
  Building the plan from a snapshot would keep it answering, at the price of two plans in memory and a log of changes to replay. That was not built.
  At first the master's messages were read and put off. The worker then sent needs for a goal that it had been told was over, so now no link is read.
- **Memory.** A held sample takes about 50 bytes in the store (65 to 130 before), 44 in the plan (60) and 8 as a victim (24). Arrivals lie in one flat list. These are computed.
- **Cache misses were the cost**: a sixth of all CPU in the job of 500-byte samples was the first touch of a row. Loops now prefetch a few hundred rows at a time, and long tables ask for huge pages.
- Under `peers` the index was compacted in every epoch, just before its holes were needed again. It now keeps them.
- Recovery holds records as it scans, and judges only the disputed ones. Its first version missed overlaps with a sample's second record, so a stale record could beat the newest copy. The simulation found that.

`make bench-worker ARGS='--workers 8 --slice-samples 2000000 --sample-size 1024 --epochs 1 --dir /dev/shm'` holds 5.2 million samples under `ring`. Before the last prefetching, on a machine with six times more work than cores,
the worker took 1.2 GB, an epoch 46 s, and a restart 25 s to the first read. Its latest heartbeat was 0.8 s late, and 2.6 s after the restart. With 2 KB on the quiet VM, the first two epochs took 75 s together.
What is left in memory is mostly the two tables, 540 MB, and the lists from which a plan is built. A restart still scans the index, builds a plan that keeps everything, plans, and builds another, in turn and on one core.
