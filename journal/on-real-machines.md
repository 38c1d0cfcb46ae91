# On real machines: throughput, and faults under load

## The set-up

41 AMD EPYC virtual machines: 3 of one core, each with an etcd member and a master; 4 senders of two cores; 4 relays of
four; and 30 of two cores with 8 workers each. Their network runs through user-space tunnels, so it is slow, and machines
differ in speed by up to a factor of two. Each node was started by hand:

```sh
reshuffle master --dir D --listen 0.0.0.0:7400 --workers 240 --corpus C --rate R --etcd URLS --credentials K
reshuffle sender --name s0 --master MASTERS --corpus C --credentials K
reshuffle relay  --name r0 --master MASTERS --listen 0.0.0.0:8400 --advertise HOST --credentials K
reshuffle worker --name w0 --master MASTERS --dir D --credentials K
```

A Python trainer beside each worker read and verified every sample.

## Several relays without sending a frame twice

Giving each relay its own workers would make a ring's packets cross the link once for each relay that has a receiver, which
with four relays is nearly always three or four. So every worker connects to every relay, and a sender gives each burst to
the relay with the most room. Link bytes are then the same for any number of them: 4,553 MB an epoch in every row below.

`C` is `synthetic:samples=28800,size=1000000,sigma=0,seed=0`; no cap, no TLS; the periods are those of one run a row.

| senders and relays | periods, s | link |
|---|---|---|
| 1 and 1 | 24.9, 25.1, 25.1 | 1.5 Gbit/s |
| 2 and 2 | 12.3, 11.9, 12.0, 12.6 | 3.0 Gbit/s |
| 4 and 4 | 7.4, 7.6, 7.1, 6.7 | 5.0 Gbit/s, 3.5 times |
| 4 and 4, an earlier run | 6.6, 6.4, 6.2, 6.3 | 5.7 Gbit/s |

The busiest processes were the tunnels on the relays' machines, not ours. With a quarter of the corpus the factor was only
2.5 (5.6 s against 2.3): about 0.8 s of each epoch does not shrink. I guessed that a slow relay was hoarding work in its
queues, and made them an eighth as deep when there is no cap. That gave 2.2 s, within the noise, and was dropped. A later trace points to
[the link waiting for the slowest trainer](a-cheap-data-path.md).

## The highest cap that they sustain

Four senders and relays, etcd, mutual TLS. The gain was 6.30 in every epoch.

| cap | time of the bytes | periods, s | worst over it |
|---|---|---|---|
| 4 Gbit/s | 9.11 s | 9.66, 10.00, 9.36, 9.30 | 10% |
| 5 Gbit/s | 7.28 s | 7.76, 7.58, 7.83, 7.75 | 8% |
| 6 Gbit/s | 6.07 s | 12.57, 6.75, 6.77, 7.19 | not sustained |

## Faults

The scaled job's corpus as real files, `--rate 1.5Gbit --loss 0.002 --evict-after 30`, etcd and TLS. A normal epoch is 1,151 MB
and 6.2 s. Trainers were `tests/faults/trainer.py`, and `tests/faults/checker.py` judged their records against a listing of the
corpus. **Two runs, 63 epochs, 3,690,240 samples read: no breach.** The checker had no fault-free reference and no looks at disks, so
these runs do not test the disk budget, nor that slices match those of another history; `make faults` does.

| fault | the epoch that it struck | run |
|---|---|---|
| power cut on one worker machine (8 workers), 2 s | 7.2 s, 1,314 MB; and 10.2 s, 1,318 MB | 1, 2 |
| power cut on all 30, overlapping power cuts on a sender and a relay | 57.5 s, 6,337 MB | 1 |
| power cut on all three masters and etcd, 2 s | 13.4 s, 1,152 MB | 1 |
| two worker machines cut off both ways, 10 s | 16.7 s, 1,814 MB | 1 |
| ten cut off both ways, 18 s | 29.2 s, 1,926 MB | 2 |
| one cut off one way, 10 s | 17.1 s, 1,189 MB | 2 |
| a relay cut off from the workers one way, 10 s | 20.1 s, 3,222 MB, and 25.5 s next; and 12.2 s, 1,298 MB | 1, 2 |
| the leading master cut off, 12 s | 10.3 s, 1,303 MB | 1 |
| a machine's disk capped at 15 MiB/s | 14.6 s, 1,153 MB; and 13.6 s, 1,219 MB | 1, 2 |
| a worker machine destroyed, and evicted after 30 s | 39.1 s, 1,951 MB | 2 |
| the leading master's machine destroyed | 11.6 s, 1,309 MB | 2 |

Over epochs 1 to 20 of the first run the median period was 6.8 s and the worst 57.5 s. Over epochs 1 to 25 of the second they
were 6.4 s and 39.1 s. The power cuts were real: on restart most workers dropped 10 to 20 half-written samples.

The worst epoch has a plain cause. Every trainer had asked for the next epoch, so workers had freed the old slice; the restarted
trainers then asked for the old epoch again, and all 240 fetched it plain. Trainers that resume at the epoch they had asked for
would not pay that; [since then](going-back-and-jumping.md) the epochs after it are spared. The relay's row led to [repeating the stream](one-broadcast-then-each-worker-fetches.md), which only the second run has.
