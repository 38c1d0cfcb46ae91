# A fair comparison

**The problem.** The aim was a quarter of the time of any peer that really reshuffles, at 16 or more workers. Whoever
writes the benchmark also sets up the peers, so each choice below was made in the peer's favour. The results are in
`docs/benchmarks.md`.

**Which cache DistributedSampler gets.** Passes an epoch at 16 workers with three slices of disk, in epochs 13 to 16,
against 0.152 for `ring`:

| cache | passes | `ring`'s time over its time |
|---|---|---|
| none | 1.002 | 0.15 |
| LRU | 0.838 | 0.18 |
| foresight (Belady's rule) | 0.399 | 0.38 |

It is tempting to say that three slices of sixteen can hit only 3/16 of the time. That holds only for a cache that does not
know the future, and the seed tells it. Our schemes use that knowledge, so a peer should be allowed it too. With it the
aim is **missed at 16 workers** and met at 64 (0.23). We kept the row, though no library that we compared ships it.

**How many epochs.** A first trial of five epochs showed foresight at 0.854 passes and LRU at 0.873, as if it hardly
mattered. It pays only once the samples that it kept come round again, so the runs are 17 and 25 epochs, with the last
four shown apart. To see where it settles, we replayed `sampler.Foresight` for 120 epochs, counting misses with no payload
(four ranks, 160 samples each):

| workers | epochs 13-16 | epochs 21-24 | epochs 40-119 |
|---|---|---|---|
| 16 | 0.399 | 0.487 | 0.474 |
| 32 | 0.627 | 0.612 | 0.616 |
| 64 | 0.803 | 0.705 | 0.722 |
| 240 | 0.939 | 0.918 | 0.848 |

So the epochs that we show apart are a little better for it than a long job. `ring` sends 0.159 with many workers,
which is a quarter of 0.636: against this peer the aim would be met from a little over 32 workers.

**The last two percent.** [Keepsakes](few-workers.md) and a link that no longer rests between epochs took the mean over 16
epochs from 0.27 of this peer's time to 0.252. A quarter is 2.475 s, and our bytes alone need 2.484 s, so the turn of an epoch
has too little left to give. What remains is the disk's margin, spent on the shapes (`USABLE_SPARE` in `ring/lanes.rs`) or on
keepsakes (`History::room`). Each was tried by a small edit, with seeds 1 to 3:

    reshuffle bench --workers 16 --samples 2560 --sample-size 32000 --rate 40Mbit --disk 15360000 --epochs 17 --seed 1

| | **as it is** | half as much room again for keepsakes | all of the spare for the shapes |
|---|---|---|---|
| mean period, s | 2.505 / 2.499 / 2.496 | 2.464 / 2.455 / 2.452 | 2.468 / 2.461 / 2.462 |
| over the peer's 9.90 s | 0.252 | 0.248 | 0.249 |
| mean wait with `--train-s 3 --discard`, ms | 2 / 2 / 2 | 23 / 30 / 64 | 39 / 44 / 12 |
| syncs in a run; the same with `--discard` | 3,020; 5,900 | 3,194; 6,940 | 3,226; 6,760 |
| period in that one run, under `strace` at load 120, s | 2.80 | 2.94 | 2.89 |
| planned gain, 1,000 samples a worker, sigma 1; sigma 2 | 5.98; 5.45 | 6.07; 5.46 | 6.09; 5.51 |

Either would just pass the line on a calm machine. Neither was taken. They buy 1.6% of the bytes with the room in which a worker writes
before it frees, so it syncs more often, trainers that discard begin to wait, and in the one run with slow syncs the period grew.
Nor would the aim be met in earnest: in a long job this peer settles at 0.474 passes, where we would take 0.32 either way.

**Streaming's settings.** Its global shuffle cost 0.89, 1.70, 3.36 and 6.64 passes at 1, 2, 4 and 8 samples a shard. We
stopped there, and swept with no cap, since time follows bytes. Its index is added to its cache limit, because at one sample
a shard it would take up to 0.9 of a slice. It fetches one batch ahead instead of eight, which with large shards would be
more than the small cache holds. Its default is also run on a corpus shuffled when written, which takes its batches from
5.27 classes to 8.14: showing only the sorted corpus would have blamed it for something that its users can avoid.

**Streaming has no HTTP client.** We could have registered one of ours, but then the fetching would not be Streaming's. Its
S3 client needs only HEAD and GET, so it uses the same server as the sampler. That costs CPU: at 64 workers and 80 Mbit/s
its link was busy only 92% of the worst run, against 99% at 16 workers and 40 Mbit/s. The page gives the time that its bytes need too.

**Side by side.** One after another, three runs would take about an hour. Side by side on separate links they take 15
minutes, and all meet the same noise. The column *link busy* is there to show when that goes wrong; `--at-once 1` avoids it.
It did go wrong on a machine shared with other work: at 64 workers our link was busy for 59% of a run, and `ring`'s median was 0.23 of the
LRU cache's time. On an idle one, at d32f14d, it is 98% and 0.17.

**What failed.** Streaming's first runs died of missing shards, which looked like its cache thrashing. It was the harness:
a forked trainer ran the exit handlers to free Streaming's shared memory, and among them was the parent's, which deleted
the temporary folder with the corpus in it.

## LitData and Ray Data

The aim here was half the time of any loader that really reshuffles. A first small run, on a machine at a load near 190, gave `peers` 0.66 s against Ray's 1.17 s, and we took that for a miss.
That guess was wrong: on an idle machine the same job takes us 0.10 s. No change was needed.

These are seconds for a later epoch at `cae68850`, on an EPYC VM of 32 cores, in three runs with one seed. Ray's first shuffle starts processes, and took 0.7 to 1.4 s. So its last four epochs are shown too, and the docs use those.

| | 16 workers, 2,560 x 32 KB | its last four epochs | 4 workers, 512 x 500 KB | its last four epochs |
|---|---|---|---|---|
| `peers` | 0.095 / 0.086 / 0.089 | 0.089 / 0.081 / 0.099 | 0.104 / 0.097 / 0.095 | 0.105 / 0.095 / 0.094 |
| `peers` on tmpfs | | | 0.091 / 0.091 / 0.088 | 0.091 / 0.090 / 0.088 |
| Ray Data | 0.373 / 0.335 / 0.310 | 0.289 / 0.284 / 0.259 | 0.535 / 0.299 / 0.304 | 0.328 / 0.225 / 0.234 |
| the script | 0.286 / 0.262 / 0.270 | 0.296 / 0.238 / 0.221 | 0.169 / 0.166 / 0.167 | 0.169 / 0.175 / 0.172 |
| `ring` | 2.64 / 2.62 / 2.62 | 2.62 / 2.62 / 2.62 | | |
| `lookahead` | 3.43 / 3.42 / 3.43 | 3.43 / 3.43 / 3.42 | | |
| LitData, global shuffle | 16.79 / 16.74 / 16.75 | 16.76 / 16.75 / 16.75 | | |
| Streaming, global shuffle | 14.00 / 13.98 / 13.97 | 13.89 / 13.90 / 13.91 | | |
| the cache with foresight | 9.91 / 9.91 / 9.91 | 6.53 / 6.53 / 6.53 | | |

In the first job all 13 contenders ran side by side, and from 45 s on the machine also ran a job of 240 workers. The three that copy between workers had ended by about then. In the second job they ran in turn.

- We suspected that Ray would catch up on more data, since part of its time is fixed. With 2 GB on a shared machine, its last four epochs took 2.11 / 2.16 / 2.10 s, and ours on tmpfs 0.80 / 0.76 / 0.81.
- `lookahead` takes 0.52 of the warm foresight cache's time, and so misses the aim against that rival of our own making. Its bytes decide that: 0.207 passes against 0.399.
- LitData either keeps its chunks and never reshuffles, or reshuffles and keeps next to none. With an LRU cache it could at best match the DistributedSampler's row.
- Ray keeps everything in memory, and checks no hash. We write, sync and hash, and the disk costs us under a tenth here.

## The first runs, with Streaming and the samplers

Measured at d32f14d on an otherwise idle 32-core AMD EPYC VM with ext4. The contenders ran side by side, each on its own link.
There were three runs, with different seeds: at 16 workers all three at once, at 64 one after another. Times are given for each,
passes are medians, mixing is the mean. *Link busy* near 100% shows that the link was the limit, and not the CPU.

Both jobs were run again at `2136071`, three times at 16 workers and once at 64. Every ratio of times was within 0.01 of those below.

### 16 workers

2,560 samples of 32,000 B at 40 Mbit/s: a pass takes 16.4 s.

    make compare ARGS='--shard-samples 1'

|  | passes, epoch 0 | passes, epochs 1-16 | passes, epochs 13-16 | peak disk, slices | link busy, worst run |
| --- | --- | --- | --- | --- | --- |
| reshuffle `ring` | 1.005 | 0.152 | 0.152 | 3.01 | 99% |
| reshuffle `lookahead` | 1.005 | 0.208 | 0.208 | 3.01 | 100% |
| Streaming, global shuffle, 1 a shard | 1.146 | 0.852 | 0.847 | 3.14 | 99% |
| DistributedSampler, no cache | 1.002 | 1.002 | 1.002 | 0.00 | 100% |
| DistributedSampler, LRU cache | 1.002 | 0.849 | 0.838 | 3.00 | 100% |
| DistributedSampler, cache with foresight | 1.002 | 0.604 | 0.399 | 3.00 | 100% |
| Streaming, default | 1.008 | 0.000 | 0.000 | 1.01 | 68% |
| Streaming, default, mixed when written | 1.008 | 0.000 | 0.000 | 1.01 | 68% |

| seconds an epoch, each run | epoch 0 | epochs 1-16 | epochs 13-16 | worst later epoch |
| --- | --- | --- | --- | --- |
| reshuffle `ring` | 16.57 / 16.54 / 16.55 | 2.50 / 2.50 / 2.50 | 2.51 / 2.51 / 2.50 | 2.56 |
| reshuffle `lookahead` | 16.55 / 16.54 / 16.54 | 3.42 / 3.41 / 3.41 | 3.42 / 3.41 / 3.42 | 3.48 |
| Streaming, global shuffle, 1 a shard | 21.18 / 20.47 / 20.49 | 13.99 / 14.10 / 14.02 | 13.95 / 13.94 / 13.83 | 15.62 |
| DistributedSampler, no cache | 16.38 / 16.42 / 16.42 | 16.41 / 16.41 / 16.41 | 16.41 / 16.41 / 16.41 | 16.41 |
| DistributedSampler, LRU cache | 16.41 / 16.44 / 16.42 | 13.94 / 13.92 / 13.92 | 13.93 / 13.73 / 13.78 | 15.47 |
| DistributedSampler, cache with foresight | 16.40 / 16.44 / 16.41 | 9.91 / 9.90 / 9.87 | 6.53 / 6.43 / 6.55 | 15.47 |
| Streaming, default | 20.24 / 19.88 / 20.40 | 0.24 / 0.24 / 0.23 | 0.24 / 0.23 / 0.17 | 0.31 |
| Streaming, default, mixed when written | 17.98 / 20.27 / 19.85 | 0.10 / 0.25 / 0.22 | 0.09 / 0.18 / 0.29 | 0.35 |

| our time over theirs: medians (our worst over their best) | reshuffle `ring`, epochs 1-16 | reshuffle `ring`, epochs 13-16 | reshuffle `lookahead`, epochs 1-16 | reshuffle `lookahead`, epochs 13-16 |
| --- | --- | --- | --- | --- |
| Streaming, global shuffle, 1 a shard | 0.18 (0.18) | 0.18 (0.18) | 0.24 (0.24) | 0.25 (0.25) |
| DistributedSampler, no cache | 0.15 (0.15) | 0.15 (0.15) | 0.21 (0.21) | 0.21 (0.21) |
| DistributedSampler, LRU cache | 0.18 (0.18) | 0.18 (0.18) | 0.25 (0.25) | 0.25 (0.25) |
| DistributedSampler, cache with foresight | 0.25 (0.25) | 0.38 (0.39) | 0.34 (0.35) | 0.52 (0.53) |

|  | change worker | same company | commonest class in a slice | classes in a batch |
| --- | --- | --- | --- | --- |
| reshuffle `ring` | 93.7% | 1.00 | 13.9% | 8.15 |
| reshuffle `lookahead` | 93.9% | 1.00 | 14.0% | 8.16 |
| Streaming, global shuffle, 1 a shard | 93.7% | 1.00 | 13.8% | 8.16 |
| DistributedSampler, no cache | 93.8% | 1.00 | 13.8% | 8.16 |
| DistributedSampler, LRU cache | 93.8% | 1.00 | 13.8% | 8.16 |
| DistributedSampler, cache with foresight | 93.8% | 1.00 | 13.8% | 8.16 |
| Streaming, default | 0.0% | 16.09 | 30.7% | 5.27 |
| Streaming, default, mixed when written | 0.0% | 16.09 | 13.8% | 8.14 |

The cache with foresight is at its best in epochs 13 to 16; in a long job it settles nearer 0.47 passes.

Plain `make compare` first sweeps the shard size of Streaming's global shuffle, over four epochs with no cap; these figures are from an
earlier run. Streaming fetches a whole shard for each sample that it lacks, so one sample a shard is best:

| samples a shard | passes in a later epoch |
| --- | --- |
| 1 | 0.89 |
| 2 | 1.70 |
| 4 | 3.36 |
| 8 | 6.64 |

### 64 workers

5,120 samples of 20,000 B at 80 Mbit/s: a pass takes 10.2 s.

    make compare ARGS='--workers 64 --slice-samples 80 --sample-bytes 20000 --mbit 80 --epochs 25 --shard-samples 1'

|  | passes, epoch 0 | passes, epochs 1-24 | passes, epochs 21-24 | peak disk, slices | link busy, worst run |
| --- | --- | --- | --- | --- | --- |
| reshuffle `ring` | 1.007 | 0.159 | 0.159 | 3.02 | 98% |
| reshuffle `lookahead` | 1.007 | 0.213 | 0.214 | 3.02 | 99% |
| Streaming, global shuffle, 1 a shard | 1.891 | 0.976 | 0.974 | 3.88 | 92% |
| DistributedSampler, no cache | 1.003 | 1.003 | 1.003 | 0.00 | 100% |
| DistributedSampler, LRU cache | 1.003 | 0.965 | 0.963 | 3.00 | 100% |
| DistributedSampler, cache with foresight | 1.003 | 0.829 | 0.700 | 3.00 | 100% |
| Streaming, default | 1.091 | 0.000 | 0.000 | 1.09 | 50% |
| Streaming, default, mixed when written | 1.091 | 0.000 | 0.000 | 1.09 | 50% |

| seconds an epoch, each run | epoch 0 | epochs 1-24 | epochs 21-24 | worst later epoch |
| --- | --- | --- | --- | --- |
| reshuffle `ring` | 10.40 / 10.38 / 10.39 | 1.67 / 1.64 / 1.65 | 1.64 / 1.64 / 1.64 | 1.81 |
| reshuffle `lookahead` | 10.39 / 10.37 / 10.38 | 2.22 / 2.20 / 2.21 | 2.21 / 2.20 / 2.21 | 2.33 |
| Streaming, global shuffle, 1 a shard | 30.07 / 25.15 / 25.18 | 10.48 / 10.12 / 10.09 | 10.06 / 10.10 / 10.08 | 11.94 |
| DistributedSampler, no cache | 10.24 / 10.23 / 10.23 | 10.27 / 10.27 / 10.27 | 10.27 / 10.27 / 10.27 | 10.33 |
| DistributedSampler, LRU cache | 10.24 / 10.23 / 10.24 | 9.89 / 9.87 / 9.88 | 9.88 / 9.86 / 9.86 | 10.21 |
| DistributedSampler, cache with foresight | 10.24 / 10.24 / 10.23 | 8.49 / 8.47 / 8.49 | 7.22 / 7.17 / 7.17 | 10.14 |
| Streaming, default | 12.58 / 12.10 / 12.41 | 0.41 / 0.24 / 0.30 | 0.35 / 0.28 / 0.29 | 0.65 |
| Streaming, default, mixed when written | 12.75 / 12.63 / 12.57 | 0.41 / 0.25 / 0.29 | 0.35 / 0.17 / 0.29 | 0.71 |

| our time over theirs: medians (our worst over their best) | reshuffle `ring`, epochs 1-24 | reshuffle `ring`, epochs 21-24 | reshuffle `lookahead`, epochs 1-24 | reshuffle `lookahead`, epochs 21-24 |
| --- | --- | --- | --- | --- |
| Streaming, global shuffle, 1 a shard | 0.16 (0.17) | 0.16 (0.16) | 0.22 (0.22) | 0.22 (0.22) |
| DistributedSampler, no cache | 0.16 (0.16) | 0.16 (0.16) | 0.21 (0.22) | 0.21 (0.22) |
| DistributedSampler, LRU cache | 0.17 (0.17) | 0.17 (0.17) | 0.22 (0.22) | 0.22 (0.22) |
| DistributedSampler, cache with foresight | 0.19 (0.20) | 0.23 (0.23) | 0.26 (0.26) | 0.31 (0.31) |

|  | change worker | same company | commonest class in a slice | classes in a batch |
| --- | --- | --- | --- | --- |
| reshuffle `ring` | 98.4% | 1.00 | 15.7% | 8.16 |
| reshuffle `lookahead` | 98.5% | 1.00 | 15.8% | 8.15 |
| Streaming, global shuffle, 1 a shard | 98.4% | 1.00 | 15.7% | 8.16 |
| DistributedSampler, no cache | 98.4% | 1.00 | 15.7% | 8.15 |
| DistributedSampler, LRU cache | 98.4% | 1.00 | 15.7% | 8.15 |
| DistributedSampler, cache with foresight | 98.4% | 1.00 | 15.7% | 8.15 |
| Streaming, default | 0.0% | 64.80 | 30.3% | 5.31 |
| Streaming, default, mixed when written | 0.0% | 64.80 | 15.6% | 8.15 |

Streaming's first epoch and its disk are swollen by an index with an entry for every shard, which each node fetches; with larger
samples that would matter less. Its link's idle time is mostly in that epoch: later ones take 10.1 to 10.5 s where their bytes need 10.0 s.

### Where workers reach each other

Then nothing need cross the link twice, and no coding is needed for that. [peer_copy.py](../benchmarks/peer_copy.py) copies each sample from its last owner, hashes it
and syncs it. It beats `ring` by far, and is the rival of [`--transport peers`](../docs/peers.md). It has no TLS and no disk budget, and the first fault ends it.

On 30 AMD EPYC VMs of 2 cores, with slices of 1 GB in samples of 1 MB, at 1ccf381. Three runs each, in turn; a run's figure is the median of four epochs.

| | period, each run | median | worst epoch | on the link, an epoch |
| --- | --- | --- | --- | --- |
| the script | 8.12 / 7.21 / 7.03 s | 7.21 s | 8.55 s | nothing |
| **reshuffle `peers`** | 6.86 / 6.84 / 6.24 s | **6.84 s** | 8.50 s | 0.5 MB |
| the same with TLS | 7.20 / 7.16 / 7.37 s | 7.20 s | 9.10 s | 0.5 MB |

So they are about as fast. These machines' network runs through tunnels that take most of their CPU, and limits both; on a faster one the order may differ.
[The journal](on-real-machines.md#between-peers) has the commands.

In the job of 16 workers above, with loopback between the workers, a later epoch took `peers` 0.08 / 0.08 / 0.07 s and the script 0.15 / 0.19 / 0.18 s, on a busy machine.
Both took one pass for epoch 0 and under 0.001 after it, and mixed as well as DistributedSampler. The script kept 2 slices, and `peers` the 3 that it was given.

    make compare ARGS="--shard-samples 1 --only 'peers|script' --at-once 1"

### On an overloaded machine

An earlier version ran both jobs beside other work. At 16 workers the ratios were within 0.01 of those above. At 64 workers, in two runs
at loads of up to 357, the bytes were the same but the CPU was the limit: a later epoch took `ring` 3.01 and 2.34 s, `lookahead` 3.75 and
2.73 s, and Streaming's global shuffle 19.2 and 13.5 s, while the samplers slowed by about 4% at most.

## For 0.5.0: cold reads, a resume and a lost machine

**The problem.** The comparison showed only what we are built for, the bytes of a later epoch. Users also meet the start, the disk and restarts, and there the others are strong.
The index had no newer release of any of them: Streaming 0.13.0, LitData 0.2.78, WebDataset 1.0.2 and Ray 2.61.0. All runs were on an EPYC VM of 32 cores. [The harness](../benchmarks/compare/README.md) has the settings.

### Read rates

The aims were 2.5 times the best other loader from a warm cache, and from a cold one twice the best or 0.8 of the disk. Cells are the medians of three runs, in thousands of samples a second.
The two sets ran on different hosts, and no change to the trainer's read was made between them. The first timed 0.4 s of each loader, and the second 0.6 s.

| | `b672fee7`: no threads | four | the best other | ratio | `7deb139f`: no threads | four | and `collate_buffer` | the best other | ratio |
|---|---|---|---|---|---|---|---|---|---|
| warm, 100 B | 407 | 752 | 231 | 3.3 | 581 | 895 | 934 | 283, LitData's processes | 3.2 |
| 4 KB | 127 | 229 | 164 | **1.4** | 204 | 260 | 241 | 159, LitData alone | **1.6** |
| 110 KB | 20 | 76 | 20 | 3.8 | 20 | 83 | 75 | 23, LitData's threads | 3.6 |
| 1 MB | 2.5 | 6.4 | 4.8 | **1.3** | 2.2 | 9.3 | 9.2 | 4.2, LitData alone | **2.2** |
| cold, 100 B | 238 | 550 | 248 | 2.2 | 274 | 514 | 496 | 241, LitData's processes | 2.1 |
| 4 KB | 114 | 234 | 121 | **1.9** | 105 | 202 | 164 | 130, LitData alone | **1.5** |
| 110 KB | 13 | 19 | 10 | **1.9** | 13 | 18 | 24 | 13, WebDataset's processes | **1.3** |
| 1 MB | 1.7 | 2.3 | 1.9 | **1.2** | 1.8 | 2.0 | 2.3 | 1.9, WebDataset's processes | **1.1** |

**Five of the eight aims are missed, in both sets.** Cold, four threads reach 0.51 and 0.53 of the disk at 110 KB and 1 MB. An earlier set had shown 4.6 for warm 1 MB, and 0.78 of the disk cold; neither came back.
LitData's warm 1 MB has two modes, near 2.0 and above 4, and that set had met only the slow one. We did not find what chooses between them. Windows this short are noisy, so trust a ratio to about a third.

- LitData's documents recommend `backend="thread"`, which the harness lacked. It is its best setting only at warm 110 KB, and only with `batch_decode=0`.
- Its default `batch_decode` is twenty times slower than `batch_decode=0` at 110 KB. Quoting that default would have flattered us.
- The clock used to start at the first batch, while the other loader processes might still be starting. It now waits for one batch from each.
- Streaming with no processes was always the slower of its two settings in the first set, and was left out of the second.

### Restarts

Seconds to the first batch, in three runs side by side on ten cores each, at `7deb139f`:

| | the same four machines | three of them | MB received then, from the store and from peers |
|---|---|---|---|
| reshuffle | 3.65 / 3.94 / 4.12 | 4.36 / 4.42 / 4.22 | 685 / 645 / 626, of which the store's were 57 / 50 / 50 |
| LitData | 3.74 / 3.78 / 3.19 | 4.86 / 5.08 / 5.18 | 381 |
| Streaming | 6.22 / 6.52 / 6.81 | 11.46 / 10.19 / 9.88 | 761 |
| WebDataset | 3.30 / 3.07 / 3.03 | 3.69 / 3.04 / 3.84 | 738 |

Streaming and LitData both resumed exactly on fewer machines, so exactness is no advantage of ours. What differs is the store's bytes: they deal the rest of the epoch anew, while our survivors keep what they have.
In all we receive more than LitData, since the next epoch's shuffle begins at once. WebDataset's documents suggest resampling for several machines, which has no epochs to count; we kept it to whole epochs.

Three faults of the harness first looked like the rivals':

- WebDataset took 50 s to its first batch after a machine was lost. A Linux bridge takes the lowest address among its ports, so removing a port had probably changed the store's. With a fixed address the wait was gone.
- It seemed to repeat more samples than had been read. The trainer waited for its kill in `signal.pause()`, which any signal ends, and read on.
- LitData refused rank 0's state on the other ranks, since each machine's cache had a path of its own. Real machines have the same path, and now these do too.

**Ray Data was tried there, and left out.** A node of a cluster of several machines finds its own address by connecting a socket to a public DNS server, even when it is told the address.
The benchmark's namespace has no route, so nothing was sent, but the only switch that stops the attempt also forbids a second machine.

### The shuffle

At `730a7e4e`, three runs with one seed ran at once, beside six other jobs, at a load of 64. The rows that the link bounds were within 4% of the earlier ones. The others were not:
`peers` took 0.74 / 0.63 / 0.70 s, and the two defaults 0.33 to 0.57 s. So those three ran again by themselves, and took 0.07 / 0.08 / 0.08 s, 0.08 s (Streaming) and 0.05 s (LitData).
With 2 GB, in turn, the last four epochs took `peers` 0.54 s in each run, the script 1.20 / 1.25 / 1.30 s, and Ray Data 1.73 / 1.72 / 1.71 s.

Two figures could not be renewed. `bench-idle`'s row `steady` over relays outlasted the 330 s that it was given. `plan` for 2 billion samples under `ring`, once 258 s, did not end in 500 s on four busy cores.
