# Figures from before 0.5.0

The page of benchmarks had grown to 7,300 words, with figures from 30 commits and five releases side by side, and a reader could not tell which described the product.
For 0.5.0 it was cut to [one measured release](../docs/benchmarks.md). This is the rest of that page as it stood. Some figures here were then measured again; most were not, and
**none should be quoted as 0.5.0's** unless that page has it too. All ran on AMD EPYC virtual machines, with real workers that checked every sample.

- The *period* is the time from one shuffle to the next, with no training. The *gain* is the bytes of the samples that changed worker, divided by the bytes on the link.
- The *reference job* has 240 workers, 18 TB of 1 MB samples and a link of 100 Gbit/s. **It has only been computed.**
- The *scaled job* stands in for it, with 240 workers, 7.2 GB of 125 KB samples and 800 Mbit/s. Its first epoch takes 72 s under every scheme, since the whole corpus must cross the link.
- No figure has an object store's delay or its limit on requests, unless its section says so.
- Unless a row says otherwise, the scheme is `ring`, and workers have two slices of spare disk.
- *At* names the commit that was measured. A figure marked † is from 0.1.0 or before. For one marked ‡, the machine ran up to two other such jobs at the same time.

## Against other loaders

    make compare ARGS='--shard-samples 1 --at-once 13'

The job has 16 workers, 2,560 samples of 32 KB, a link of 40 Mbit/s, three slices of disk and 17 epochs. These are the medians of three runs at `cae68850`, on 32 cores. [The harness](../benchmarks/compare/README.md) has the method.

| network | loader | first epoch | later epoch | corpus on the link, later | samples that change worker |
|---|---|---|---|---|---|
| workers reach each other | **reshuffle `peers`** | 16.5 s | **0.09 s** | 0 | 94% |
| | Ray Data's `random_shuffle`, in memory | 21.6 s | 0.34 s, falling to 0.28 | 0 | 94% |
| | a bare script that copies between workers | 16.4 s | 0.27 s | 0 | 94% |
| they reach only the link | **reshuffle `ring`** | 16.5 s | **2.6 s** | 0.16 | 94% |
| | reshuffle `lookahead` | 16.5 s | 3.4 s | 0.21 | 94% |
| | Streaming, global shuffle, best shard size | 19.6 s | 14.0 s | 0.85 | 94% |
| | LitData, global shuffle | 19.0 s | 16.7 s | 1.00 | 94% |
| | DistributedSampler over HTTP | 16.4 s | 16.4 s | 1.00 | 94% |
| | the same with an LRU cache | 16.4 s | 13.9 s | 0.85 | 94% |
| | the same with a cache that knows future epochs, which we wrote | 16.4 s | 9.9 s, falling to 6.5 | 0.60 | 94% |
| any | Streaming, default | 18.5 s | 0.13 s | 0 | **0%** |
| | LitData, default | 17.6 s | 0.06 s | 0 | **0%** |

- **Streaming's and LitData's defaults are fast because no sample ever changes worker.** If that is enough for your model, use them.
- Nobody saves on the first epoch, so short jobs gain less. The figures of `ring` and `lookahead` need a link on which a broadcast counts once.

With more data, Ray's fixed costs matter less:

    TMPDIR=/dev/shm make compare ARGS="--workers 4 --slice-samples 1024 --sample-bytes 500000 --mbit 20000 --epochs 9 --shard-samples 1 --only 'peers|Ray' --at-once 1"

To shuffle and read these 2 GB takes `peers` 0.80 s, and Ray Data 2.1 s once it has warmed up. Those are the medians of three runs at `47327c83`, on a busy machine.

### From a bucket

    make bench-cold-start     # and ARGS='--sample-bytes 16000', or '--machines 8'

The corpus is 1 GB in 64 uneven tar shards, with no manifest unless a row has one. Each machine has a port of 500 Mbit/s, and 4.9 slices of disk for everything. The store answers after 30 ms, gives a connection 80 MB/s, and throttles above 5,500 requests a second.
Cells are seconds from the launch, with about 3 s to import PyTorch and no training. They are the medians of three runs in turn, with the worst run in brackets, with default settings on 32 cores. The row of 16 KB is from `ad71a188`. The others are from `c9444fa8`, on a host that other tenants kept busy.

| samples | machines | end of epoch 0 | WebDataset's | ratio | first batch | WebDataset's |
|---|---|---|---|---|---|---|
| 110 KB | 4 | 9.3 (10.6) | 8.2 (8.4) | 1.13 | 9.1 (10.4) | 4.2 (4.2) |
| 110 KB | 8 | 7.4 (7.7) | 6.8 (6.9) | 1.09 | 7.3 (7.5) | 4.6 (4.7) |
| 110 KB | 16 | 8.5 (15.7) | 6.0 (7.7) | 1.42 | 8.4 (15.4) | 4.8 (6.7) |
| 16 KB | 4 | 9.1 (9.2) | 8.1 (8.1) | 1.13 | 8.7 (8.7) | 3.0 (3.2) |
| 110 KB, with `--manifest` | 4 | 8.3 (8.8) | 8.2 (8.4) | 1.02 | 8.1 (8.6) | 4.2 (4.2) |
| | 8 | 5.1 (5.3) | 6.8 (6.9) | 0.75 | 5.0 (5.2) | 4.6 (4.7) |
| | 16 | 4.9 (5.9) | 6.0 (7.7) | 0.82 | 4.8 (5.8) | 4.8 (6.7) |
| 110 KB, with `--manifest --early-start` | 4 | 8.9 (9.2) | 8.2 (8.4) | 1.09 | 5.3 (5.4) | 4.2 (4.2) |

- Both read the store once. We make 0.12 to 0.15 requests a MB, and WebDataset 0.06. With the early start we read it up to 1.01 times, in up to 0.24 requests a MB.
- In one run on 4 machines at `eb9fed07`, LitData had its first batch after 8.0 s and ended after 8.6 s, and Streaming after 11.7 and 12.5 s.
- From 8 machines on, starting the trainers takes most of the time. With `--mb 4000`, one run at that commit ended after 20.3 s on 8 machines, and 15.0 s on 16.
- One tar of 1 GB took 11.0 s with a manifest and 25.1 s without, in one run each at that commit.
- **With no manifest WebDataset is sooner,** since each machine keeps the shards that it has pulled. A true shuffle must read all shards, and then move most samples again.
- Part of our work runs while trainers import PyTorch, so a quicker import would raise the ratios.
- With `--train-s 4`, training takes as long as a pass. Our trainers then stand idle for 8.4 s (9.3) in epoch 0, and WebDataset's for 6.4 s (6.6), at `ad71a188`.

## Whole jobs

### Relays

```sh
reshuffle bench --workers 240 --samples 57600 --sample-size 125000 --rate 800Mbit --epochs 5            # scaled; 22 GB of disk
reshuffle bench --workers 1000 --samples 120000 --sample-size 32KB --rate 427Mbit --epochs 5            # 1,000 workers
reshuffle bench --workers 240 --samples 240000 --sample-size 16KB --sigma 1 --rate 427Mbit --epochs 5   # uneven sizes
TMPDIR=/dev/shm reshuffle bench --workers 16 --samples 8000 --sample-size 1MB --epochs 5                # no cap
```

All nodes run on one machine, and the relay counts the bytes. In the scaled job one disk must take 630 MB/s. `benchmarks/disk_pace.py` tells whether yours can, and `TMPDIR=/dev/shm` takes the disk out of it.

| job | MB an epoch | gain | median period | worst epoch | the bytes alone need | cores | runs | at |
|---|---|---|---|---|---|---|---|---|
| **scaled**, with stores in memory | 1,137 | **6.31** | **11.5 s** | 11.6 s | 11.4 s | 32 | 3 | `cae68850` |
| scaled, `--scheme lookahead` | 1,481 | 4.83 | 15.0 s | 15.3 s | 14.8 s | 32 ‡ | 1 | `b7fafaee` |
| scaled, `--scheme structured`, the published layout | 3,676 | 1.95 | 37.8 s | 37.8 s | 36.8 s | 32 ‡ | 1 | `b7fafaee` |
| scaled, `--scheme uncoded` | 7,173 | 1.00 | 71.9 s | 71.9 s | 71.7 s | 32 ‡ | 1 | `b7fafaee` |
| 1,000 workers, with `--epochs 3` | 608 | 6.3 | 11.8 s | 11.8 s | 11.4 s | 32 | 3 | `3c5fa86d` |
| uneven sizes, with stores in memory | 622 | 6.15 | 11.9 s | 12.0 s | 11.7 s | 32 | 3 | `cae68850` |

With no cap, the job of 16 workers has a period of 1.16 to 1.21 s on 32 cores, in three runs at `b41b1473`. With 0.2.0, run in turn, it is 2.26 to 2.38 s.

### The grid

Add `--readers 240` to the scaled job's command, or `--readers 1000` to that of 1,000 workers, and set `TMPDIR=/dev/shm`.

| job | MB an epoch | median period | worst epoch | the bytes alone need | cores | runs | at |
|---|---|---|---|---|---|---|---|
| **scaled** | **1,054** | **10.8 s** | 10.8 s | 10.5 s | 32 | 1 | `b199d0e9` |
| 1,000 workers | 581 | 11.2 s | 11.4 s | 10.9 s | 32 | 1 | `b199d0e9` |
| scaled, by multicast at MTU 1500 with 1% lost, at 400 Mbit/s | 1,191 | | | | | 1 | |
| the same at 300 Mbit/s, with a worker wiped | 1,220 | | | | | 1 | |
| [that epoch at 800 Mbit/s](four-minutes-with-loss-and-a-wipe.md), with the loss imitated by `--loss` | 1,194 | 12.04 s | 12.05 s | 11.94 s | 32 | 3 | `84ca28bd` |
| the same with samples of 250 KB | 2,370 | 23.98 s | | 23.70 s | 32 | 1 | `84ca28bd` |

Scaled to the reference job, the last two rows are 240.8 and 239.8 s.

Workers take 1.4 times the CPU that they do under `ring`, and write 1.3 times as much. So where the link is not the limit, `ring` is faster ([journal](the-grid-on-real-nodes.md#the-price)).

### Multicast

    make fabric-table ARGS='scaled uncoded'    # or any other rows

This builds a Linux bridge on one machine, with a network namespace for each worker and a link capped by `tc`, which also counts the bytes. The nodes have credentials. No real switch was at hand.

| row | differs from the scaled job in | MB an epoch | `plan`'s forecast | gain | median period | worst epoch | cores | runs | at |
|---|---|---|---|---|---|---|---|---|---|
| **`scaled`** | | 1,155.7 | 1,154.5 | **6.20** | **11.7 s** | 11.8 s | 32 ‡ | 1 | `b7fafaee` |
| `uncoded` | the scheme | 7,267.0 | 7,260.7 | 0.99 | 72.9 s | 72.9 s | 32 ‡ | 1 | `b7fafaee` |
| `mtu-1500` | the MTU, which is otherwise 9000 | 1,226.6 | 1,225.1 | 5.85 | 12.4 s | 12.5 s | 32 ‡ | 1 | `b7fafaee` |
| `loss` | each port drops 1% of datagrams | 1,199.2 | 1,198.0 | 5.98 | 12.8 s | 13.1 s | 32 ‡ | 1 | `b7fafaee` |
| `large` | 32 workers, 1 MB samples | 323.9 | 323.9 | 5.76 | 3.3 s | 3.3 s | 32 ‡ | 1 | `b7fafaee` |
| `large-loss` | the same, and 1% lost | 330.0 | 330.1 | 5.66 | 3.4 s | 3.5 s | 32 ‡ | 1 | `b7fafaee` |
| `twice-the-link` | `--rate` is twice what the senders' own link carries | 1,155.5 | | 6.21 | 12.1 s | 12.4 s | 32 ‡ | 1 | `b7fafaee` |
| `twice-a-switch` | `--rate` is twice what a link further on carries | 1,224.1 | | 5.86 | 14.7 s | 15.2 s | 32 ‡ | 1 | `b7fafaee` |
| `slow-ports` | ports carry 60% of the link, with 1 MB of queue | 1,162.3 | | 6.17 | 12.0 s | 12.3 s | 32 ‡ | 1 | `b7fafaee` |
| `wiped-worker` | a worker is wiped in one of four epochs | 1,176.2 | | 6.10 | 12.0 s | 15.1 s | 32 ‡ | 1 | `b7fafaee` |
| `killed-master` | the master is killed | 1,155.9 | | 6.20 | 11.8 s | 12.7 s | 32 ‡ | 1 | `b7fafaee` |
| `killed-sender` | one of two senders is killed | 1,156.6 | | 6.20 | 11.7 s | 11.9 s | 32 ‡ | 1 | `b7fafaee` |
| `thousand` | 1,000 workers, 32 KB samples, 427 Mbit/s, 127 groups | 626.2 | 622.5 | 6.13 | 12.2 s | 12.2 s | 32 ‡ | 1 | `b7fafaee` |

### Peers

| job | result | runs | at |
|---|---|---|---|
| 60 workers behind a link capped by `tc`: `make fabric-peers ARGS='--workers 60 --samples 14400'` | The kernel counted at most 0.02% of the corpus on the link in a later epoch | 1 | `b7fafaee` |
| the same with `--wipe w7` | The wipe put 0.43 slices on the link, with no [refill from peers](../docs/peers.md#when-a-machine-is-lost) | 1 | `b7fafaee` |
| 20 workers with ports of 100 Mbit/s, one of which sends only 15 ([command](slow-owners.md)) | The epoch in which it was found took 7.0 to 7.7 s. The next two took 4.1 to 4.4 s, against 4.0 to 4.2 with none slow | 3 | `b27eac9c` |
| 1,000 workers: `reshuffle bench --transport peers --workers 1000 --samples 120000 --sample-size 32KB --epochs 4` | The largest worker took 34 MB of memory, and the master 32 MB | 1 | `b27eac9c` |

### An epoch on cold disks

    python benchmarks/cold_epoch.py --sizes 4000 --slice-mb 12     # and likewise for each row

Under `peers`, 64 workers copy their next slices over TLS while their trainers read and verify the current ones. All share one disk, sizes are uneven, and each worker's page cache holds a quarter of its slice.
Rates are in MB/s, with the worst run in brackets. They are the medians of three runs at `1aa6a367`, or at `236fe77d` for [the two short sizes](runs-of-short-samples.md#against-040), in turn with 0.4.0, on a quiet machine of 32 cores.

| sample | slice | the whole job | 0.4.0's | ratio | one trainer, on an idle disk | 0.4.0's | ratio | bytes written to the disk for each byte trained |
|---|---|---|---|---|---|---|---|---|
| 500 B | 9 MB | 218 (206) | 47 (40) | 4.6 | 88 (87) | 6 (5) | about 15 | 1.26 |
| 4 KB | 12 MB | 373 (295) | 84 (74) | 4.4 | 252 (239) | 38 (35) | 6.6 | 1.06 |
| 110 KB | 24 MB | 911 (859) | 572 (524) | 1.59 | 760 (749) | 379 (374) | 2.0 | 0.92 |
| 1 MB | 24 MB | 1,085 (1,067) | 899 (874) | 1.21 | 864 (734) | 695 (657) | 1.24 | 0.93 |
| 110 KB | 200 MB, `--workers 8` | 865 (805) | 740 (717) | 1.17 | 1,024 (968) | 465 (448) | 2.2 | 0.70 |
| 1 MB | 200 MB, `--workers 8` | 1,141 (1,054) | 1,282 (1,026) | **0.89** | 1,392 (1,317) | 817 (681) | 1.70 | 0.71 |

The rows from 110 KB on are at `e7ec0ff2`. In the last, the disk is the limit for both, and two of 0.4.0's timed epochs held only about 0.6 as many writes as ours ([journal](cold-long-samples.md#against-040)).

### What faults cost

    target/venv/bin/python benchmarks/faults.py

This is the scaled job over relays. Figures are multiples of the same run's epochs without a fault, in three runs on 8 cores at `3f24108` †.

| fault | bytes, at worst | median time | worst time |
|---|---|---|---|
| a worker's disk is wiped | 1.029 | 1.01 | 1.03 |
| the master is killed and restarted | 1.000 | no more | 0.1 s more |
| the master is killed, and a standby takes over | 1.000 | 3.3 s more | 3.6 s more |
| a worker leaves | 1.105 | 1.08 | 1.10 |
| a worker joins | 1.105 | 1.10 | 1.10 |
| 1% of frames are lost | 1.038 | 1.03 | 1.03 |
| all lose power, and trainers go on | 1.026 | 1.37 | 1.39 |
| all lose power, and trainers go back an epoch | 5.56 | 5.3 | 5.4 |

## Each node against a bare loop

    make roofline    # or some of it: ARGS='--rows relay,worker --sizes 1MB --corpus 2GB --seconds 2'

A *bare loop* does only the work that the node cannot avoid, such as reading, hashing, encrypting and sending. Both get the same 16 cores in the same run, and the node has credentials and default settings.
Samples are of 1 MB unless the row says otherwise. [Sizing](../docs/sizing.md) turns these figures into machines.

### Senders

| row | | Gbit/s | share of the bare loop | runs | at |
|---|---|---|---|---|---|
| `multicast_sender` | for 240 workers, of which four are real | 51 to 66 | 0.55 to 0.58 | 3 | `49ef6402` |
| | the same on a quiet host | 76 | 0.59 | 1 | `6a59633a` |
| | with samples of 110 KB | 52 to 59 | 0.53 to 0.57 | 3 | `49ef6402` |
| | with samples of 16 KB | 26 to 37 | 0.37 to 0.43 | 3 | `49ef6402` |
| `multicast_sender_lossy` | at MTU 1500, with 1% lost | 34 to 47 | 0.38 to 0.41 | 3 | `49ef6402` |
| `tcp_sender` | to eight relays | 39 to 65 | 0.68 to 0.75 | 3 | `49ef6402` |
| `tcp_sender_first_epoch` | to workers, under `peers` | 50 to 75 | 0.70 to 0.77 | 3 | `49ef6402` |

These ran with `--seconds 2`, and all but one on a host whose other tenants slowed the bare loop by up to 30%. The row's own listener cannot keep up at the higher rates, and misses parts of up to 6% of the blocks.
[The journal](one-pass.md#what-bounds-the-misses) says what bounds each row.

### Relays and workers

| row | | Gbit/s | share of the bare loop | runs | at |
|---|---|---|---|---|---|
| `relay` | delivered to 48 workers | 55 to 76 | 0.77 to 0.88 | 3 | `49ef6402` |
| `worker` | stored on tmpfs, from coded packets | 18.2 to 18.6 | 0.30 to 0.36 | 3 | `e7ec0ff2` |
| `worker_between_peers` | stored on tmpfs, while it serves as much, on 4 cores | 12.8 to 13.0 | 0.67 to 0.70 | 3 | `e7ec0ff2` |
| | with samples of 110 KB | 11.7 to 12.3 | 0.60 to 0.63 | 3 | `e7ec0ff2` |
| | with samples of 4 KB | 4.9 to 5.4 | 0.32 to 0.33 | 3 | `236fe77d` |
| | with samples of 500 B | 0.9 to 1.0 | 0.06 to 0.08 | 3 | `236fe77d` |
| | with samples of 1 MB, on 14 cores | 16.1 to 17.8 | 0.48 to 0.53 | 3 | `e7ec0ff2` |
| `worker_first_epoch` | stored on tmpfs, with the time to reserve the room | 13.9 to 17.3 | 0.22 to 0.24 | 3 | `49ef6402` |
| `worker_on_a_disk` | stored from peers, while it serves and reads back | 7.9 to 9.4 | 0.40 to 0.71 | 3 | `49ef6402` |

The row `worker` and those between peers ran with `--corpus 1GB` and `--cores` as given, on a quiet machine of 32 cores, and their bare loops [read back, and serve between peers](lanes.md#the-bare-loops). The other workers' rows ran with `--seconds 1.5 --corpus 2GB` on a noisy host,
against earlier bare loops that did less. The 0.71 is from a slow run of the bare loop. [The journal](a-files-lock-and-its-pages.md#what-bounds-the-misses) says what bounds those, and [another page](warm-lanes.md#what-stands-in-the-way) the rest.

### One worker at full size

    make bench-worker ARGS='...'

| slice | `ARGS` | result | runs | at |
|---|---|---|---|---|
| 8 GB, on tmpfs | `--dir /dev/shm` | It stores **1.0 to 1.2 GB/s** in 97 MB of memory, where the reference job needs 0.33. After a kill, it serves a trainer within 0.14 s | 1 | `b27eac9c` |
| 2 GB, on a disk that others kept busy | `--slice-samples 2000` | It stores 200 to 330 MB/s, and a bare loop 90 to 520 | 3 | `b27eac9c` |
| 75,000 samples of 1 KB, in epoch 1,001 | `--slice-samples 75000 --sample-size 1024 --epochs 1 --first-epoch 1000 --dir /dev/shm` | A trainer reads 0.84 to 0.92 s after the worker's restart | 3 | `f7986474` |
| 2 million samples of 2 KB | `--workers 8 --slice-samples 2000000 --sample-size 2000 --epochs 1 --dir /dev/shm` | An epoch takes 16 to 19 s, and a trainer reads 2.00 to 2.05 s after a restart. It holds 5.2 million samples in 770 to 980 MB of memory, and a heartbeat came up to 0.32 s late ([journal](restarting-with-a-long-slice.md)) | 3 | `f7986474` |
| 40,000 samples of 40 KB | the same, with `--slice-samples 40000 --sample-size 40000` | It stores 740 to 820 MB/s | 3 | `f7986474` |

### CPU for each byte

    make roofline ARGS='--rows tcp_sender,relay,worker --sizes 1MB'    # and with --insecure

These are CPU seconds for a gigabyte, with samples of 1 MB and stores in memory. The bare loop's are in brackets. There was one run each, on 8 cores of a busy machine, at `def282a8`.
That commit measured all nodes in one job of 12 workers, so the command above will give somewhat different figures.

| node | for a GB | without TLS | with TLS |
|---|---|---|---|
| sender | sent | 1.4 (1.3) | 1.8 (1.5) |
| relay | delivered | 0.41 (0.33) | 0.72 (0.57) |
| worker | stored | 1.6 (0.9) | 2.1 (1.1) |

## Trainers

### Idle time

```sh
reshuffle bench --workers 4 --samples 10000 --sample-size 1MB --epochs 4 --train-s 20 --discard
```

With slices of 2.5 GB and 20 s of training, trainers were idle for at most 0.3% of the time, in one run at `e7061c26`.

    make bench-idle ARGS='--transport relay --seed 0 --dir /dev/shm'

Here 60 workers have 1,000 samples each, of 64 KB on average, and one pass over the corpus takes 60 s. Each worker has a PyTorch trainer with two loader processes, and the slowest trains for 14.8 s an epoch.
All share 8 cores, so the times include forking 180 processes. Cells are the median and the worst of three to six seeds, at `3f24108` and `470b2ad` †.

| row | figure | `relay` | `multicast` | `peers` |
|---|---|---|---|---|
| `early` | until all trainers have 64 samples, with a normal start | 63.8, 64.0 s | 64.6, 65.2 s | 64.9, 65.2 s |
| | the same with an [early start](../docs/idle-time.md#starting-early), of which the link needs 3.84 s | 5.54, 6.07 s | 5.57, 5.74 s | 5.17, 5.35 s |
| | until the end of epoch 0, with an early start | 61.9, 62.3 s | 62.8, 63.0 s | 61.5, 61.8 s |
| | extra link bytes for the early start | 0.03, 0.03% | 0.14, 0.15% | 0.03, 0.03% |
| `steady` | the slowest trainer's idle time | 1.8, 2.4% | 1.4, 1.9% | 2.5, 2.7% |
| | extra link bytes for discarding | 0.00, 0.04% | 0.01, 0.05% | under 0.001 pass |
| `restart`, a tenth of an epoch back | extra link bytes, in passes | 0.045, 0.048 | 0.048, 0.053 | 0.000, 0.000 |
| | until all have a batch | 2.1, 2.1 s | 2.2, 2.4 s | 1.5, 1.8 s |
| `restart-earlier`, into the epoch before | extra link bytes, in passes | 0.888, 0.890 | 0.900, 0.902 | 0.001, 0.001 |
| | until all have a batch | 45.1, 45.2 s | 45.7, 45.7 s | 2.9, 3.1 s |
| the same with `--early-start` | extra link bytes, in passes | 0.305, 0.306 | 0.301, 0.310 | 0.001, 0.001 |
| | until all have a batch | 3.3, 3.5 s | 2.1, 2.4 s | 3.5, 3.6 s |
| `lost-machine`, half-way through an epoch | link bytes for the rest, in slices | 0.49, 0.52 | 0.52, 0.57 | 0.49, 0.53 |
| | until all have a batch | 3.0, 3.2 s | 2.6, 3.1 s | 3.0, 3.3 s |

Every epoch trained on each sample once, also across the restarts and the loss. Trainers wait longer on a machine that is short of cores: at a load of 150 to 170, they were idle for up to 8.6% ([journal](no-gap-by-default.md#with-real-pytorch-at-full-size)).

### Reading from the local disk

    make read-rates ARGS='--slice-mb 1200 --seconds 0.4'     # --slice-mb 120 for 100 B

One trainer reads with a `DataLoader` and decodes nothing. We check each sample's hash, and the others do not. Cells are thousands of samples a second, with the worst run and the CPU µs for a sample in brackets.
They are the medians of three runs in turn, at `24716120` merged with `178809a5`, on a quiet machine of 32 cores.

| cache | sample | no threads | `threads=4` | and `collate_buffer` | LitData | Streaming | WebDataset | `threads=4` over the best |
|---|---|---|---|---|---|---|---|---|
| warm | 100 B | 483 (453; 2.1) | 864 (817; 2.7) | 1,001 (825; 2.7) | 204 (170; 4.9) | 42 (33; 90) | 60 (51; 57) | 4.2 |
| | 4 KB | 178 (173; 5.6) | 281 (263; 7.3) | 233 (207; 9.1) | 160 (138; 6.2) | 15 (15; 160) | 24 (22; 123) | 1.8 |
| | 110 KB | 20 (19; 50) | 80 (80; 62) | 77 (76; 64) | 21 (19; 47) | 8.6 (8.5; 429) | 12 (11; 358) | 3.8 |
| | 1 MB | 2.5 (2.5; 401) | 9.5 (8.4; 524) | 9.0 (8.9; 538) | 1.9 (1.9; 522) | 1.8 (1.4; 2,460) | 2.1 (1.8; 2,080) | 4.6 |
| cold | 100 B | 201 (173; 8.0) | 345 (245; 8.5) | 326 (300; 8.6) | 157 (107; 6.3) | 39 (37; 92) | 38 (36; 70) | 2.2 |
| | 4 KB | 116 (110; 14) | 233 (171; 14) | 194 (183; 17) | 127 (115; 7.4) | 9.1 (7.0; 305) | 24 (23; 119) | 1.8 |
| | 110 KB | 15 (13; 111) | 24.6 (19; 139) | 23 (16; 145) | 9.2 (7.1; 89) | 5.0 (1.8; 711) | 12.5 (11; 343) | 2.0 |
| | 1 MB | 1.9 (1.5; 943) | 3.3 (1.4; 1,120) | 3.3 (2.9; 1,130) | 1.0 (0.9; 4,330) | 1.2 (1.2; 3,310) | 2.0 (1.7; 2,020) | 1.6 |

- Streaming and WebDataset have four loader processes. LitData has the better of none and four, and `batch_decode=0` from 110 KB on.
- The disk reads a plain file in order at 4.2 GB/s. Four threads reach 0.64 of that at 110 KB, and 0.78 at 1 MB.
- Short samples are read in the third epoch of eight workers under `peers`. In a cold run, their page cache holds a quarter of the slice.
- Batches have 1,024, 64, 64 and 16 samples. The ratios depend on the processor: on another machine, four threads had only twice LitData's warm rate for large samples.

### A loader's CPU

    make loader-cpu ARGS='--corpus-bytes 200000000 --rounds 3'

This is the CPU time that one process takes for a sample, read from the page cache in batches of 64, with no transform. We check each sample's hash, and LitData does not.
LitData's figure is for the better of its default and `batch_decode=0`. These are the medians of three runs at `65a43bbf`, on a busy machine.

| sample | reshuffle | LitData | the hash alone, from Python | eight of our processes, over one |
|---|---|---|---|---|
| 100 B | 4.0 µs | 6.1 µs | 0.9 µs | 6.7 |
| 4 KB | 7.5 µs | 7.8 µs | 4.5 µs | 6.3 |
| 16 KB | 15 µs | 11 µs | 8.0 µs | 5.5 |
| 110 KB | 72 µs | 37 µs | 25 µs | 4.6 |
| 1 MB | 369 µs | 216 µs | 164 µs | 5.3 |

### Rows of text

    make bench-rows

The corpus is English in zstd Parquet, in rows of 2 KB, for 16 workers. Bytes are a share of the files' size. The machine was busy, so trust only the order of the rates.

| corpus | read from storage, in five epochs | link, first epoch | link, later epochs | samples a second, for one loader process | the same for Streaming 0.13 | runs | at |
|---|---|---|---|---|---|---|---|
| the books that come with Rust | 1.000 | 1.54 | 0.260 to 0.268 | 52,400 | 14,600 | 1 | `65a43bbf` |
| the manuals of Linux 6.1 and Python 3.11, by `--text` | 1.000 | 1.43 | 0.236 to 0.245 | 41,700 | 6,100 | 1 | † |
| JPEGs of 110 KB, not decoded | | | | 7,400 | 2,000 | 1 | `65a43bbf` |

### Long slices

    python benchmarks/long_slice.py --epochs 2 --train-s 4

With a slice of 2 million samples, a job's only worker and its eight ranks take 680 to 720 MB together. The ranks have the slice 0.06 to 0.28 s after its release (three runs at `5dbe15ed`, on a busy machine).

    reshuffle bench --transport peers --workers 16 --samples 4000000 --sample-size 500 --epochs 4 --dir /dev/shm/run

An epoch of these tiny samples takes 1.08 to 1.12 s, in three runs at `236fe77d`. CPU bounds it ([journal](runs-of-short-samples.md#what-stands-in-the-way)).

    python benchmarks/replaced_machine.py

Under `grid` with an early start, an empty worker that replaces one with such a slice in mid-epoch has its first batch after 4.2 to 4.8 s, in three runs on a busy machine.
With `--transport peers --slice-samples 500000` that takes 1.04 to 1.07 s, in three runs at `236fe77d` on a quiet one.

## At scale

### Separate machines

`python -m benchmarks.machines` runs one job on many machines, and checks all that its trainers read. These machines' network runs through user-space tunnels, which use their cores,
and their speeds differ by up to a factor of two. [The journal](on-real-machines.md) has each run, with its commit and the machines' load.

It also prints where the time went: the hardware's limit, when half, 90% and all machines had ended each phase, the times of single requests, how the cores were spent, and why the last machines were last.

**1.44 TB on 240 machines** of 2 cores, under `peers` with TLS. Samples have 1 MB on average, slices of 6 GB exceed the page cache, and trainers read them whole while the next ones are copied. Sixty machines also run a sender.
The reference job's 18 TB do not fit these disks. The *limit* is what bare loops on the same machines need, on the mean machine.

```sh
python -m benchmarks.machines --me HOST --job NAME --dir D --observer a --masters a --senders ... --hosts ... --credentials K \
    --corpus synthetic:samples=1440000,size=1000000,sigma=0.5,manifest=computed --transport peers --checksums --bare-s 6 --epochs 4
```

| | first epoch | over the limit | the next three | over the limit | half of the machines are done after | on the link in those three |
|---|---|---|---|---|---|---|
| **`79eeecc5`** | **85 s** | 1.9 | **82, 79, 82 s** | 3.1 | 47 s | 21, 0.2 and 0.1 GB |
| 0.4.0, on another set of such machines | 155 s | 3.4 | 81, 81, 94 s | 3.2 | 50 s | 37, 32 and 19 GB |

There was one run of each. **Later epochs are no faster than with 0.4.0:** both wait for one to three machines that are half as fast as the rest. [The journal](where-the-time-goes.md) has the whole tables,
and single runs with 1,000 workers, slow disks, a destroyed machine, and `reshuffle run` on 240 machines.

**With slices that fit in memory,** 240 machines of 2 cores had a worker each, for 240,000 samples of 1 MB, with TLS and three masters on etcd. Twelve more, of 4 cores, were the senders of `peers` and the first relays of `ring`.
There was one run of each transport, with no cap †. On every machine:

```sh
python -m benchmarks.machines --me HOST --job NAME --dir D --observer a --masters ... --etcd URLS --senders ... --hosts ... \
    --credentials K --corpus synthetic:samples=240000,size=1000000 --manifest FILE --evict-after 30s --transport peers
# or: --transport relay --scheme ring --relays ...
```

| | period | on the link | into the workers | what limits it |
|---|---|---|---|---|
| `peers`, first epoch | 38.8 s | 241 GB, 50 Gbit/s | 50 Gbit/s | the senders' network: each machine sent 580 MB/s, and 590 in a bare TCP loop |
| **`peers`** | **11.7 s**, 12.7 at worst | 4.1 MB | 162 Gbit/s | the workers' network: each moved 131 MB/s each way, and 140 to 150 in a bare loop |
| [a bare script](../benchmarks/peer_copy.py) that copies between workers, with no TLS | 15.2 s, 16.0 at worst | nothing | 126 Gbit/s | |
| `ring`, first epoch, 12 relays | 105.8 s | 241 GB, 18 Gbit/s | 54 Gbit/s | the relays' network. Workers fill their spare too |
| `ring`, 12 relays | 30.3, 29.8 s | 38.0 GB, a gain of **6.30** | 64 Gbit/s | the relays' network: each machine sent 650 MB/s, and 590 in a bare loop |
| **`ring`, 204 relays**, most of them on workers' machines | **11.8 s**, 15.3 at worst | 38.2 GB, 26 Gbit/s | 161 Gbit/s | the workers' network, as under `peers` |

**Under faults,** in another run of `peers` there, trainers read 5,600,118 samples in 24 epochs, and the checker found **no broken promise**. A normal epoch took 12.3 s.

| fault | the epoch that it struck | on the link |
|---|---|---|
| a power cut on one machine | 19.2 s | 16 MB |
| on 24 machines | 19.7 s | 5 MB |
| on all 240 | 23.8 s | 12 MB |
| on all three masters and etcd | 13.5 s | 6 MB |
| eight machines are cut off for 60 s, and evicted after 30 | 36.8 s | 5.7 GB |
| those are added again | 12.4 s | 38 MB |
| one machine is destroyed, and evicted after 30 s | 35.0 s | 0.8 GB |

**Under a cap of 6.5 Gbit/s,** 240 workers on 30 machines with four senders and four relays shuffled 28.8 GB in 5.9 to 6.3 s, of which the bytes alone need 5.6 s. That is three runs, with nodes started by hand †.

### Two billion samples

Give the command above these flags, and no `--manifest`:

```sh
--workers 1000 --readers 8000 --corpus synthetic:samples=2000000000,size=16,manifest=computed --epochs 3 --checksums --replace-after-s 10
```

The 1,000 workers shared 59 machines of 8 cores, with TLS, and one was replaced by an empty one in each epoch. Periods include reading and checking every slice.
There was one run of each row, and [no promise was broken](two-billion-samples.md). Samples of 16 bytes weigh less than their hashes, so these runs do not show what coding saves.

| transport | senders | first epoch | the next two | at |
|---|---|---|---|---|
| `peers` | 24 | 419 s | 162 and 153 s | `47445445` |
| `relay`, coded by `grid`, with a relay on each machine | 48 | 256 s | 237 and 305 s | `b7fafaee` |

### Four thousand workers

    python benchmarks/many_workers.py target/release/reshuffle --workers 4000

These are three runs at `3c5fa86d`, with 4,000 worker processes and tiny slices on one machine of 32 cores, without TLS. The master took at most 80 MB, and no more when all reconnected.

| | time | the master's CPU |
|---|---|---|
| an epoch | 2.1 to 2.3 s | 0.7 to 0.8 s |
| an epoch while 5% of the workers stall | 9.4 s | 1.2 to 1.3 s |
| the same, and the master is replaced | 15.5 s | 4.5 to 4.7 s |
| an epoch with the master held to a fifth of a core | 6.8 to 7.2 s | 0.7 s |
| the same, and the master is replaced | 17.5 to 18.1 s | 3.4 to 3.7 s |
| all workers reconnect | | 0.8 to 0.9 s |
| between epochs | | 7 to 8% of a core |

### Indexing

    python benchmarks/index.py target/release/reshuffle --cases 2

200 million samples in 100,000 shards took 141 s, 895 CPU seconds and 0.83 GB, in one run on 32 cores at `06ae2d23`. After one shard was touched, it took 0.8 s.

    python benchmarks/shares.py target/release/reshuffle --epochs 2 [--row-bytes 40000]

Eight `reshuffle run` on two cores each stand for eight machines, on 4 GB of text in 128 gzip files. The time runs until the training command starts, in three runs.

| rows of | one sender | [eight](../docs/corpora.md#several-senders) | times as fast | staged on each | at |
|---|---|---|---|---|---|
| 2 KB | 23.0 to 24.7 s | 6.0 to 6.3 s | **3.9** | 226 of 1,808 MB | `cdff3dca` |
| 40 KB | 18.2 to 18.8 s | 3.6 to 4.3 s | **4.6** | 175 of 1,401 MB | `06ae2d23` |

The launch itself takes 0.8 s, and every machine sorts the whole manifest. Separate machines were not tried.

### Views, and reading without a job

    python benchmarks/takedown.py

A [takedown](../docs/takedowns.md) reads the whole manifest once, to find copies. After one of a million keys in 10 million samples, `open` gave a first sample within 0.15 s, or 0.9 s through a view, in three runs on four cores of a busy machine. On 10,000 samples each took under 0.05 s.

    python benchmarks/views.py --keys 1000000 10000000 100000000

Making a [view](../docs/views.md) of a corpus that is indexed already, in one run on 32 cores at `822ab85f`:

| keys in the corpus | 1 million | 10 million | 100 million |
|---|---|---|---|
| a view of all, in three sources | 0.74 s | 7.6 s | **81 s** |
| its peak memory | 0.14 GB | 0.22 GB | **0.33 GB** |
| a view of one key in a hundred | 0.43 s | 4.5 s | 48 s |
| `open` on the first view, until a sample | 16 ms | 18 ms | 19 ms |
| a lookup by key there | 0.45 ms | 0.53 ms | 0.59 ms |

    python benchmarks/inspecting.py --rows 1000 3000000

[Looking at samples](../docs/inspecting.md), on JSONL rows of 200 bytes in the page cache. Each is the range of three runs, on the same machine and commit.

| rows | 1,000 | 3 million |
|---|---|---|
| `open`, one sample and `close`, with a manifest | 12 to 14 ms | 14 ms |
| the same with none | 12 to 17 ms | 30 to 36 ms |
| a lookup by key, as the mean of 1,000 | 0.14 to 0.19 ms | 0.13 to 1.3 ms |
| `get_many` of those, for each key | 0.01 ms | 0.02 ms |
| `reshuffle show`, for an epoch's last global batch of 256 | 7 to 8 ms | 8 to 11 ms |
| `Dataset(corpus=)`, its first batch and its end | 0.14 to 0.15 s | 17 to 18 s |

### Mixes

    python benchmarks/mixes.py idle --transport peers    # or: link, commands

Jobs with [`--mix`](../docs/mixes.md), each in one run of a debug build on four busy cores. [The journal](mixes.md) has the jobs.

| | |
|---|---|
| trainers' idle time after the first epoch, at one epoch a minute | 0.7% under `peers`, 0.5% under `relay`, 0.6% under `multicast` |
| what senders send under `peers` beyond each sample once, in one pass of 24 epochs | 0.12 epochs' bytes, or 0.9 if a relaunch changes an epoch that was delivered |
| the first epoch of 50 a pass, from a store that takes 17 s for the corpus | 2.5 s. With no training time, the pass reads the store 1.1 times |
| `plan`, for 2.2 billion samples in 64 sources and 20 mixes | 1.5 s |
| `show` there, for a step of epoch 0 or of epoch 1,000,000 | 1.1 s |
