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
