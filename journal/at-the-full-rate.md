# At the reference job's rate

## The question

The reference job's period is computed as its bytes over the cap. That assumes that every worker stores 330 MB/s while its trainer reads as much, from a slice
that its page cache cannot hold, and that no relay, sender or store leaves the link idle. One machine cannot show it, since its workers share one disk and have no network.

**Does the coded period stay within 5% of its bytes over the cap, when every worker stores 330 MB/s?** An eighth of the reference job asks that of each machine: 30 workers and 12.5 Gbit/s.
A few machines come first, to find how many cores each role needs for its part of that rate.

Two runs on [240 machines](where-the-time-goes.md) had also left questions, which need as many again. **Was it false alarms that cut a slow relay's share, and made `ring` take 104 s for 61?**
**And did `peers` stall, with three slow ports and three slow disks?**

## The answer

**No: at 12.5 Gbit/s the period was 15 to 66% over its bytes, with a median of 30%,** in 12 epochs of two runs. Before the changes below it was 220 to 260% over. What is left follows one or two workers whose hosts withheld up to half of their cores.
At two thirds of that rate it was 3 to 14% over, with a median of 6%. The first epoch's stream, in which a worker stores 150 MB/s, left the link idle for at most 0.25 s of 115.
These machines have no room above 330 MB/s, so I did not go on to 100 Gbit/s. **The reference job's period is still computed.**

## The job

There were 95 AMD EPYC virtual machines: 30 workers of 8 cores, and 32 relays, 16 senders, 16 stores and a master of 4. Their network is a tunnel in user space.
The corpus is 180,000 objects of 1 MB on average, in [a mock of S3](../benchmarks/machines/bucket.py) that answers after 30 ms. It was indexed beforehand, and senders have no mirrors, so every epoch reads the bucket.
Slices have 6 GB. Reserved huge pages left a worker's machine 4.6 GB of memory, and workers write past the page cache, as the reference job's would. Links between nodes have TLS.

```sh
python -m benchmarks.machines --me HOST --job NAME --dir D --observer a --masters a --hosts ... --relays ... --senders ... --stores ... \
    --credentials K --corpus synthetic:samples=180000,size=1000000,sigma=0.5 --manifest FILE --transport relay --rate 12.5Gbit \
    --checksums --discard --epochs 7 --worker-flags '--direct-writes-from 8GB'
```

An epoch of `ring` is 28.7 GB on the link, or 18.4 s, in which a worker takes in 300 MB/s. That is a tenth under the reference job's rate, and the bare loops have little more:

| bare loop, all workers at once | median | slowest |
|---|---|---|
| TCP from the relays' machines | 385 MB/s | 272 MB/s |
| a direct write and a read | 1,426 MB/s | 872 MB/s |

Each row is one run, on the same machines but for the destroyed one. They are in the order of the changes. No run had a wrong sample.

| | later epochs, s | their bytes need, s | the median is over by |
|---|---|---|---|
| before | 65.4, 59.4, 61.4 | 18.4 | 235% |
| long queues must last (`6bbbccf6`), with 8 stores that lost packets | 27.8, 24.4, 21.0, 30.5, 22.3; and 30.5, 24.1, 24.0, 20.9, 22.2 | 18.4 | 32% |
| the same with 16 that answer a few at a time | 30.0, 22.2, 21.5, 22.8 | 18.4 | 22% |
| **and more in a sender's hand** (`3f97c016`) | 24.9, 23.8, 24.1, 23.2, 27.3, 21.4 | 18.4 | **30%** |
| the same, with trainers that spread their reads over 15 s | 30.6, 21.5, 25.3, 26.3, 22.9, 23.8 | 18.4 | 33% |
| the same at 8.33 Gbit/s, with trainers that do not | 29.1, 29.4, 28.4, 29.0, 31.7, 29.5 | 27.6 | **6%** |
| `grid` with 30 readers, at 12.5 Gbit/s | 36.0, 31.5, 31.3 | 16.6 | 89% |

Under `grid` a worker took in 7.6 GB an epoch to store 5.3. At the cap that is 460 MB/s, which is over the bare loop.

**A destroyed machine.** In another run trainers recorded every key and hash, for the full checker, and `--evict-after` was 20 s. One worker's machine was destroyed 6 s into epoch 2. That epoch took 39.3 s and 39.2 GB.
The next three took 40.6, 38.5 and 28.2 s, and 34.3, 31.8 and 29.6 GB. Epoch 1 had taken 36.0 s with these heavier trainers. **There was no breach in 1,074,000 samples** and 2,361 looks at disks.

## Where the time goes

The link's idle seconds, divided where it had carried the first and the last 3% of an epoch's bytes. Cells have the median and the range.

| later epochs | at the start | in the stream | at the end |
|---|---|---|---|
| before | 0.6 (0.4 to 0.6) | 32.4 (30.5 to 39.0) | 9.9 (7.7 to 10.0) |
| long queues must last | 0.3 (0.2 to 0.3) | 3.1 (1.3 to 10.4) | 1.0 (0.4 to 1.6) |
| and more in hand | 0.3 (0.3 to 0.5) | 1.9 (0.6 to 5.0) | 3.5 (0.7 to 5.5) |
| the same at 8.33 Gbit/s | 0.4 (0.2 to 0.4) | 0.5 (0.2 to 1.6) | 0.7 (0.3 to 2.0) |

The rest is of the run with more in hand:

| seconds until | epoch 0: half | last | later epochs: half | 90% | last |
|---|---|---|---|---|---|
| the worker has planned | 8.0 | 8.0 | 0.1 | 0.1 | 0.2 |
| the trainer has read the slice before, and asks | 7.7 | 8.0 | 4.7 | 6.4 | 9.6 |
| the slice has come | 123.5 | 125.7 | 21.3 | 21.7 | 23.9 |
| it is synced and read back | 125.4 | 125.7 | 21.4 | 21.7 | 23.9 |

| the workers' machines, until 90% are done | epoch 0 | later epochs |
|---|---|---|
| the worker, % of 8 cores | 2 | 7 |
| the trainer | 0 | 5 |
| interrupts, the tunnel and the kernel's threads | 10 | 16 |
| waiting for the disk | 0 | 4 |
| withheld by the host | 4 | 6 |
| idle | 83 | 62 |
| received, written and read, MB/s | 136, 136, 2 | 253, 242, 741 |

Epoch 0 begins after 8 s, in which the master lists the bucket, although it has the manifest. Relays, senders and stores were at most a third busy.

## What was ours

**One burst paused a capped link.** Several relays divide a queue's length [down to 1 MiB](a-slow-relay.md), and a burst of two samples is longer than that. So a relay whose receivers had not yet acknowledged the last
burst or two took itself for congested. Each pause was lost, since a cap saves nothing up, and was reported to the master, which cut that relay's share. A relay with a small share has few active workers, so that one burst
is enough, and stays at an eighth. Eight workers showed it first: their periods were 45 to 55% over, on machines that were under a third busy. Earlier runs under a cap had 240 workers, of whom a burst reaches few.
Under a cap, queues must now be long for 250 ms, unless they reach the undivided length. Without a cap nothing has changed.

**Senders ran dry in the last third of a stream.** A chunk counts as in hand until it has crossed, and a sender has a burst waiting at every relay: 64 MB here, which was all that it had towards the end.
The link then fell to between 5 and 10 Gbit/s in every epoch. A sender now has a block's worth more for each relay, and that dip is gone. **The median period did not gain,** since the slowest workers were slower in those runs,
and their backlog now showed at the end instead.

**A slow relay's share was cut while it alone held bursts.** That was the guess from 240 machines, and it was right: among 30, one relay passed the last bytes on at an eighth of its share for 6 s.
The first change cured that there, but not among 240 relays, where each of 60 senders leaves a burst at each, or 10 s of its share. Shares are now equal from the time that the last segment is dealt (`ae0a1225`).
These are single runs on 240 machines of 2 cores, with slices of 0.4 GB and 12.5 Gbit/s:

| | epoch 0, whose bytes need 61.4 s | later epochs, whose bytes need 9.8 s |
|---|---|---|
| `79eeecc5`, on another set of machines | 103.6 s | not reached |
| the first two changes | 70.8 s | 76.1, 33.0, 58.9 s |
| **and equal shares at the end** | 67.4 s | 23.6, 18.3, 28.8 s |

I ended the second run before its last slices were read. The third change has not run on the 30 workers.

## What was not

- **Workers that lose their cores.** In most epochs at 12.5 Gbit/s, the last worker's host withheld 10 to 43% of its 8 cores towards the end. Two that I followed lost 3 to 4, took in 130 to 240 MB/s meanwhile, and ended 4 to 5 s after the others. Which worker it was changed from run to run, and the bare loop did not foretell it.
  One such worker falls behind and ends late. For two, relays pause, as they are meant to. A worker's event loop took 0.15 of a core, and its disk threads 0.4.
- **The mock store.** With hundreds of answers under way, its machines' tunnels dropped a quarter of what they sent. It now gives eight at a time. I had taken that for the cause of the slow last third, wrongly.

## The three leads

**The relay's word that it is behind** had failed two seeds, and so held only from 16 relays on.

- In 200000015800 both relays said so for good. A worker acknowledges only every 256 KiB, and the rest looked like a queue that stood still. With both behind, no burst went another way: the messages only changed the timing.
  The read then waited behind other fetches on a link of 1 Mbit/s, and its sample had to be fetched twice. Such a rest no longer counts, and the rule holds from two relays on.
- 400390060506 has one relay, and fails without the rule too. Two fetches waited for senders whose windows were full, and were repeated at a third. That is [a known issue](open-bugs.md) now.
- No simulated job had samples large enough for a long queue. Those from 22000000000 on do, with 2 to 16 relays. 150 of them passed, and a test demands that both rules are reached.

**`peers` with three ports of 25 MB/s and three disks of 40** did not stall on 240 machines. Its epochs took 46.0, 25.0 and 26.2 s, where such a port needs 20 s, and all samples were right.
The slow ports were last in each, and the very last one of epoch 0 had a sender too. That is 97 s of the earlier run's limit of 125, and that run had no sparing, so its slow ports also served their whole slices.
So the limit was probably just too short. I did not run that older commit again. Sparing has still not been simulated.

**The slow relay** is above. It did not show on one machine, with 8 relays and one port held to 12 or 25 MB/s.

## What is left

- **A relay holds a burst from every sender,** however small its share, and a slow one keeps what it has taken. Among 240 relays and 60 senders that cost 6 to 17 s at the end of an epoch. It would take credits that a relay grants to its senders in turn.
- **Disks read 15 GB an epoch** for 5.6 written, of which the trainer's slice is 6, and about 25 GB while the first slice is read. Trainers then took up to 20 s instead of 5. I did not trace it, and the reserved pages may have misled the worker about its memory.
- Machines with real network cards and cores of their own would settle the 5%.
