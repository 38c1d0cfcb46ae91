# Ranks in neighbouring epochs

## The problem

With packing, dynamic batches or a filter, ranks get different numbers of batches from equally many samples. The first to run dry asks for the next epoch, which is released once every rank has asked.
The others wait for it in an all-reduce. Nor can they simply ask too: the old slice then expires with their unread samples.

## Where the unread rest goes

| option | verdict |
|---|---|
| All ranks end the epoch when the first runs dry | Loses samples in every epoch, unasked. Not built. |
| Slow ranks hand samples to fast ones | Samples would cross the training network, and slices would no longer say who trains on what. Not built. |
| The worker keeps a second lease | Not built; this is reasoning. The rest can be a whole slice, so at `--spare 0` the next slice never fits, and at 2 it pushes out side information. A restarted or wiped worker would have to plan two slices. It still needs a way to tell a rank inside a collective that it should ask. |
| **Each rank copies its rest to a file with no name, and then asks** | Built. Workers, masters and every scheme see an ordinary trainer that reads its slice and asks for the next, so their faults need no new handling. |

The price is disk outside the worker's budget, and a pause while the copy is made. Four ranks with 10,000 documents each (log-normal, sigma 1, mean 1 kB, `pack(2048, 8)`) copied 0 to 464 samples at each of five turns,
in at most 19 ms, on a debug build. Drift by chance grows with the root of the samples read. A rank that is slower for good comes to copy whole shares; if that turns out to be common, weights for slices are the cure, and a second lease is not.

### Within the disk's budget

The copy first went to `$TMPDIR`, which may be the worker's disk, and nothing counted it against `--disk`.

| option | verdict |
|---|---|
| The worker lends room from its budget | Not built. Its file is full just when the loan is needed, with the next slice and side information, so it would have to cut and refetch while all ranks wait. At `--spare 0` it has nothing to lend. |
| **A file in memory, up to a quarter of the machine's** | Built. Drift by chance is small: the 464 samples above. A rank that needs more raises on all ranks, and names `spill_dir=`, by which the user grants disk. |

So a rank that is slower for good, on a machine whose slice is over a quarter of its memory, raises before it is a whole epoch behind, also under `"skip"`.

A checkpoint from while ranks are in two epochs asks for the earlier one again. With 16 workers under `ring` and 5% of that epoch left, in passes of the link, where an ordinary epoch takes 0.16:

| | the earlier epoch | the later one | the one after |
|---|---|---|---|
| by default | 0.66 | 0.16 | 0.16 |
| `early_start=True` | 0.04 | 0.01 | 0.46 |

## How a rank hears

A thread looks at the process group's store every 10 ms. A collective would not do, since the rank is inside another. Word through the worker and the master would need no process group,
but a killed trainer's standing request, or a notebook's, would move every stream on. Notes in the store have a name that only one stream's ranks know.

No rank asks for a second epoch until all have asked for the first. Otherwise a dead rank's request could complete the release, and its successor would find its slice gone.

## Laggards

A rank is behind if it has made batch n in epoch t, while another needs epoch t + 2 for its batch n. Counting batches keeps a rank that is merely late from raising. If ranks take unequal numbers of batches, 20 s with none
stands in for that. The epoch is released all the same, so that the step ends and all ranks raise at the same batch, and can still gather and save.

A rank with no room for its rest at first only left a note, and never asked. The fast rank raised, and the others stayed in their all-reduce. It now sounds the same alarm as one that is behind.
Batch n was not enough for either: when gradients accumulate, or behind a prefetcher, other ranks are past it already. So each rank, as it hears, names the batch that it has begun, and all raise after the furthest.
The rank in trouble makes its batches up to there from the slice before it asks. Under `"skip"` a batch counts as begun only after the meeting before it, or that rank would wait for the one that waits for it.
Spilling to `$TMPDIR` instead of raising was considered again, and left: it is disk that nobody granted.

That works only if no rank demands an epoch outside a batch that it has begun. A resume under `"skip"` did: each rank waited for its own first epoch before the first meeting. With ranks in two epochs and no room,
the fast one waited for the release, the release for the slow one's batch, and that batch for the meeting. The start now waits only for the earliest epoch of any rank, which all ask for anyway. `"raise"` has no meetings, and never hung.
A meeting was also the trainer's one wait that heard neither the alarm nor its own thread's failure, and now hears both. Counting a wait there as idle was not built: it would cost 20 s, and stop ranks at different batches.

Skipping at the moment of the release would depend on prefetchers and timing. So under `"skip"` ranks publish their epoch after every m-th batch and read the greatest before the next; m is 1 to 32, by the size of a share.
Under DDP the step between has already brought every rank there. Since any number of rests can be set aside, a release never waits for this decision.

## Marks

Samples are numbered as they are drawn. A mark holds that count, the draws that a stage still owes, and how much of the last sample `pack` has used. An owed item stands for all draws since the item before it,
so filters and mergers ahead of the stage need no state: a resume feeds them the same draws.

`bucket` keeps a full buffer and yields the oldest item with its neighbours by length. Sorting and emptying whole buffers would make ranks read in bursts of `buffer` samples, which on short epochs looks like falling behind.

For an elastic resume, a checkpoint's text has only one count for each machine. What its ranks used beyond that is listed by 64-bit fingerprints of the keys, and left out by whichever rank gets it.

## Speed

`benchmarks/stages.py`, thread time on one busy machine, best and worst of five, in µs an item:

| | time | |
|---|---|---|
| `pack`, median 10 tokens | 1.00 to 1.02 | a bare copy takes 0.16 |
| 500 tokens | 1.54 to 1.67 | 0.45 |
| 100,000 tokens | 64 to 65 | 34 |

| `bucket`'s buffer | each mark lists the buffer (15f2a87a) | marks share one list | padding | budget used |
|---|---|---|---|---|
| 100 | 1.9 to 2.0 | 2.1 to 3.5 | 18.8% | 76% |
| 1,000 | 3.0 to 4.0 | 2.6 to 4.7 | 3.1% | 91% |
| 10,000 | 10.8 to 15.8 | 5.1 to 7.6 | 0.5% | 94% |
| 100,000 | 60 to 99 | 17 to 21 | 0.1% | 94% |

On a debug build, a whole stream of 1 kB samples took 14.4 to 15.0 µs of the trainer's thread for each, where reading them takes 8.5. With two loader processes it took 25, since the trainer reads and sends them the bytes:
a process that read for itself could find the slice expired. So `num_workers` pays only for transforms of over about 10 µs.

## Sizes

A compressed sample's length is in its zstd header. Reading only that header would give a wrong answer after damage, or after a discarded sample's room was reused.
So a sample whose key allows compression is read and hashed. Token windows have such keys too, and pay for it needlessly.
