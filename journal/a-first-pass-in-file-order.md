# A first pass in file order

## The problem

A first epoch went by sample id, and ids are ranks by size and a hash of the key. So neighbours in the stream lay in different shards. A lone sender with a manifest made one request
for each sample. Several senders each made mirrors of their share, and then asked one another for samples, so each port took in 2.6 slices where 1.75 will do. And nothing was sent until
the trainers had imported PyTorch and asked.

## The choice

Under `peers` a sample of the first epoch has one receiver, so any order lays the same layout. Senders put the shards in a row and cut that into the usual 1,024 segments. Workers do not
change, and slices, ids and manifests stay. If senders ever disagreed on a segment, workers would fetch what is missing, so the order can cost time but no right answer.

Coded streams cannot use it, since they need their samples in groups. Nor can rounds: each round has samples of every shard, so each would read them all.

## What each change gained

Four machines with ports of 500 Mbit/s and four senders read 1 GB of tars of 110 KB, in 32 shards whose sizes go from 1 to 62 MB. The store answers after 30 ms. Times are from the
launch, with about 2.5 s for importing PyTorch. These are single runs on a shared machine. WebDataset had its first batch after 4.0 s, and ended after 7.8 s.

| | first batch | end of epoch 0 | into a port | passes, requests |
|---|---|---|---|---|
| no manifest, by ids | 15.6 s | 15.9 s | 649 MB | 1.00, 256 |
| in file order | 11.5 s | 11.8 s | 463 MB | 1.00, 256 |
| and begun before trainers ask (they asked for an early start) | 8.7 s | 8.9 s | 456 MB | 1.00, 108 |
| a manifest, by ids, with room for mirrors | 15.8 s | 16.2 s | 645 MB | 1.00, 256 |
| in file order, with no mirrors | 10.6 s | 10.9 s | 461 MB | 1.00, 144 |
| and with whole pieces in each segment | 10.8 s | 11.1 s | 451 MB | 1.00, 108 |
| a manifest and an early start, in reading order | 9.5 s | 14.8 s | 632 MB | 1.00, 256 |
| in file order, with a thirty-second at once | 7.3 s | 11.8 s | 488 MB | 1.07, 703 |
| with a twentieth at once, still kept by the senders | 3.5 s | 10.9 s | 480 MB | 1.07, 773 |

The bytes into a port include the start of epoch 1. The fall from 256 to 108 requests without a manifest is that of [larger ranges](large-ranges.md).

## Against WebDataset

These are from `benchmarks/cold_start`, with four machines and four senders, uneven shards and 4.9 slices of disk each. The loaders took turns, on four cores of a very busy machine.

| | runs | reshuffle | WebDataset | passes, requests a MB |
|---|---|---|---|---|
| no manifest, 110 KB: end of epoch 0 | 3 | 10.9 s (10.3 to 11.1) | 8.1 s (8.0 to 8.4) | 1.00, 0.11 |
| no manifest, 16 KB: end of epoch 0 | 3 | 11.9 s (11.7 to 12.4) | 9.3 s (8.7 to 9.9) | 1.00, 0.11 |
| a manifest, 110 KB and 16 KB: end of epoch 0 | 1 | 11.9 s and 13.1 s | | 1.00, 0.11 |
| with an early start too, 110 KB: first batch | 4 | 6.3 to 6.9 s | 4.1 to 4.4 s | 1.08, 0.82 |
| with an early start too, 16 KB: first batch | 1 | 5.7 s | 3.6 s | 1.08, 4.84 |

With the early start, epoch 0 ended after 12.4 to 12.9 s, and after 13.6 s at 16 KB. Its first batch took 1.5 to 1.6 times WebDataset's here, but 4.8 and 5.2 s against 4.6 s in the setting of the table above,
whose disks are not in memory. The cause of the difference has not been found. Eight machines on those four cores took 13.8 s against 8.7 s, which says little, since they were short of cores.

With a manifest, `tests/test_store_passes.py` holds every format of shards to 1.05 passes and 0.3 requests a MB, on disks of 4.9 slices.

## Decisions, and what failed

**Lists of samples stay in memory.** The first plan wrote each segment's ids to the sender's disk. A scan of the manifest now keeps the segments around the wanted one, at 16 bytes a sample,
within a quarter of the memory, and scans again if it must. So a full disk cannot stop a pass. Labels are then looked up in the manifest at random, which was not measured on one that is larger than memory.

**A request is never cut by a segment's edge.** At first the master's chunks of 8 MiB were planned as ranges. With shards of 5 MB that made 0.31 requests a MB, since most chunks ended inside a shard. Now each shard is cut
evenly into pieces of 8 to 16 MiB, and a piece belongs to the segment in which it begins.

**Gaps of up to 256 KiB are read too.** A view of every other sample is then read in whole ranges, and one of every 64th sample of 8 KB reads under 2% of the shards. The price, by calculation, is up to 1.4 requests
a MB of shards where the mean gap is about that size.

**Work is taken over only where that is free.** An idle sender takes segments that nobody has on a disk. To take copied ones would read the store again, and to ask their holder would not spare its port.
So a holder of one very large mirror sends all of it. The simulation found that the first sender to reach the master took the copies of one that was 13 ms behind it; an absent holder now gets 3 s.

**A slow sender is given 2 s after another has become idle.** Without that wait, a throttle that happened to hit one sender cost it its work, and the store 7 to 10% of a pass of 300 MB.

**The last 96 MiB of ranges are kept in memory.** A new master makes senders drop all that they have read ahead, which cost 0.32 of a pass of 300 MB. Keeping only finished reads still cost up to 0.06, so a new batch also joins a read that is under way.
A sender's offer names those ranges, or [a new master may give them to another](bugs/corpus/a-new-master-had-ranges-read-again.md).

**A bad sample does not have its range read again.** Where senders skip what they cannot read, each skipped sample did that, and nine changed objects cost 0.7 of a pass.

**Epoch 0 begins unasked only if it costs the store nothing.** A job that resumes on new machines looks like a new one until its trainers ask. With a manifest and no copies, to begin at once would gain the time
of the imports, but a wrong guess would read the store again.

**The budget of an early start is the worker's.** Fetched samples cross twice, so fast trainers must be held back. The first version held answers back at the senders. A sender with no segments left then answered
everything, and one run read the store 1.58 times. It is a sixteenth at once, since a first batch of 64 samples was 2.8% of a slice and did not fit into a thirty-second with what is fetched ahead. A trickle follows, so that
no step waits for the whole pass. Reading order is kept where senders have copies, or samples average 4 MiB.

**Large requests have latencies of their own.** With an early start, a thousand small reads set the time after which a request is made again, and the first ranges were then asked for twice: up to 1.3 passes.
