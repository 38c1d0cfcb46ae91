# On real machines: throughput, and faults under load

In the order in which they were run. The fullest figures for relays are [at `96e4849`](#the-fullest-at-96e4849), and the largest job is that of [240 machines](#240-machines).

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

## Again, after the store and the planner had changed

At `08428c4`, on another set of 41 machines, with etcd and TLS throughout. These were much slower. With a quarter of the corpus, run
in turn on them, `b5a1cd1` took 4.3 to 6.5 s an epoch (2.3 s on the first set, without TLS) and `08428c4` 3.6 to 7.4 s.

One job, no cap, with senders and relays stopped and started in three rounds. The gain was 6.2 to 6.3.

| senders and relays | periods that lay wholly in a round, s |
|---|---|
| 1 and 1 | 44.3, 43.1; 41.7, 43.1; 43.9, 42.1 |
| 2 and 2 | 23.2; 22.2; 27.8 |
| 4 and 4 | 17.6, 16.9, 16.1; 18.8; 16.8 (and 14.1 to 20.9 before the first round) |

That is **2.3 to 2.7 times, under the aim of 3**; I did not find which machines were the limit, though [a slow relay](a-slow-relay.md) would explain it. Nor did they sustain 5 Gbit/s: periods were
15.4 to 19.5 s, and I did not search for their highest cap. At 1.5 Gbit/s, below, fault-free periods were within 7% of the bytes' 6.14 s.

The faults were set up as before. **38 epochs, 2,248,320 samples read: no breach**, again with no reference and no looks at disks.
The median period was 6.4 s and the worst 44.2 s.

| fault | the epoch that it struck |
|---|---|
| power cut on one worker machine | 7.9 s, 1,248 MB |
| two worker machines cut off both ways, 10 s | 15.9 s, 1,204 MB |
| one cut off one way, 10 s | 19.1 s, 1,158 MB |
| a machine's disk capped at 15 MiB/s | 12.1 s, 1,152 MB |
| power cut on all 30, with trainers that go back | 44.2 s, 6,943 MB, and a normal epoch next |
| a worker machine destroyed, and evicted after 30 s | 37.0 s, 1,960 MB |
| the leading master's machine destroyed | 10.1 s, 1,152 MB |

## With relays of unlike speeds

At `76ec60f` with [the changes for a slow relay](a-slow-relay.md), on a new set of machines of the same sizes. Two of the four
relays' machines were half as fast as the others, and their speeds drifted. The relays' machines were the limit in every run without a cap.
Three masters with etcd, TLS, stores on the machines' disks, and every sample checked. On each machine:

```sh
python benchmarks/machines.py --me HOST --job NAME --etcd URLS --masters ... --senders ... --relays ... --hosts ... \
    --workers 240 --dir /var/tmp --credentials K --corpus synthetic:samples=28800,size=1000000 --epochs 4 --rate 5Gbit
```

Each run is a new job, and semicolons part them. **From one to four**, with 14,400 samples and no cap:

| senders and relays | periods, s | link, Gbit/s | first epoch, s |
|---|---|---|---|
| 1 and 1, each of the four pairs | 24.7, 26.0; 12.8, 12.9; 13.2, 13.6; 28.0, 26.7 | 0.73; 1.42; 1.36; 0.67 | 61 to 166 |
| 2 and 2, each half | 9.4, 9.2; 8.0, 7.7 | 1.96; 2.33 | 25 to 34 |
| 4 and 4 | 4.22, 4.15, 7.68; 4.21, 4.11, 4.67; 4.56, 4.36, 4.20 | 3.40; 4.20; 4.16 | 16 to 18 |

Four carried **3.3, 4.0 and 4.0 times** what the four pairs averaged alone. Against the fastest pair that is 2.4, 3.0 and 2.9 times, where
the four pairs' own rates add up to 2.9 times. An epoch was 2,277 MB on the link with any number of relays, but for 2,305 and 2,313 MB on the first slow pair.

**The highest cap** was 5 Gbit/s. With 28,800 samples the gain was 6.30 in every epoch, and the first took 3% more than a pass.

| cap | time of the bytes | periods, s | worst over it |
|---|---|---|---|
| 4 Gbit/s | 9.11 s | 9.55, 9.74, 9.29 | 7% |
| 4.5 Gbit/s | 8.10 s | 8.71, 8.34, 8.31; 8.51, 8.34, 8.30; 8.48, 8.54, 8.34 | 8% |
| **5 Gbit/s** | 7.29 s | 7.94, 7.72, 7.75; 8.04, 7.88, 7.69; 7.92, 7.60, 7.66 | **10%** |
| 5.5 Gbit/s | 6.62 s | 7.97, 7.94, 7.91 | 20%: not sustained |

Just before those changes, a set with relays of like speeds had sustained 6 Gbit/s (6.47, 6.34, 6.33 s) and not 7 (8.48, 8.99, 7.56 s), in one run each.

**Faults**, on the same machines at `1c28d39`. They were set up as before, but the corpus was generated, and its listing worked out by a separate
program. **One run, 27 epochs, 1,614,720 samples read: no breach**, with no reference and no looks at disks. The median period was 6.5 s and the worst 45.6 s.

| fault | the epoch that it struck |
|---|---|
| power cut on one worker machine | 7.2 s, 1,259 MB |
| two worker machines cut off both ways, 10 s | 18.6 s, 1,203 MB |
| one cut off one way, 10 s | 18.1 s, 1,160 MB |
| a machine's disk capped at 15 MiB/s | 11.6 s, 1,153 MB |
| a relay cut off from the workers one way, 10 s | 12.7 s, 1,417 MB |
| power cut on all three masters and etcd | 13.5 s, 1,196 MB |
| power cut on all 30, with trainers that go back | 45.6 s, 7,586 MB, and a normal epoch next |
| a worker machine cut off, destroyed, and evicted after 30 s | 39.1 s, 2,021 MB, then 8.7 and 7.2 s |
| the leading master's machine destroyed | 15.5 s, 1,157 MB |

At `8b1d90b`, on another set whose single pairs carried 0.52 to 1.48 Gbit/s, four carried 4.0 to 4.2 times their average but 2.7 to 2.9 times the
fastest, under the aim of 3. That set sustained 4.5 Gbit/s and not 5. The same faults found no breach in 27 epochs; the median period was 6.5 s and the worst 43.3 s.

## The fullest, at `96e4849`

A new set of machines of the same sizes, with the same command and settings, and `RESHUFFLE_SEED` from 0 to 2 where a row has three runs. This set was
faster and more even than the last two. No older commit ran on it, so the figures do not tell faster machines from faster code.

**From one to four**, with 14,400 samples and no cap:

| senders and relays | periods, s | link, Gbit/s | first epoch, s |
|---|---|---|---|
| 1 and 1, each of the four pairs | 11.5, 13.0; 12.8, 11.8; 12.7, 12.3; 11.4, 10.8 | 1.48; 1.48; 1.46; 1.64 | 50 to 72 |
| 4 and 4 | 3.50, 3.09, 3.03; 3.26, 2.98, 2.84; 3.30, 2.98, 2.91 | 5.68; 6.02; 5.95 | 11 to 15 |

Four carried **3.8, 4.0 and 3.9 times** what the four pairs averaged alone, and 3.5, 3.7 and 3.6 times what the fastest did. An epoch was 2,276 or 2,277 MB
on the link in every run.

**The highest cap** was 6.5 Gbit/s. With 28,800 samples the gain was 6.30 in every epoch after the first.

| cap | time of the bytes | periods, s | worst over it | first epoch, over a pass |
|---|---|---|---|---|
| 4.5 Gbit/s | 8.10 s | 8.50, 8.30, 8.22 | 5% | 20%, in the one run that had to index the corpus |
| 5.5 Gbit/s | 6.62 s | 7.00, 6.85, 6.77 | 6% | 2% |
| **6.5 Gbit/s** | 5.60 s | 6.27, 6.00, 5.89; 6.05, 6.00, 5.92; 6.12, 6.02, 6.09 | **12%** | 3 to 4% |
| 7 Gbit/s | 5.20 s | 6.20, 6.39, 6.33 | 23%: not sustained | 4% |

**Faults**, on the same machines, set up as in the run before. This time the record also had the master's status every second, and a look at every
worker's folder every two, so the checker judged terms, membership and the disk budget too. It still had no reference.
**One run, 47 epochs, 2,765,280 samples read, 53,320 looks at disks: no breach.** After the first epoch, the median period was 6.3 s and the worst 42.3 s.

| fault | the epoch that it struck |
|---|---|
| power cut on one worker machine, 2 s | 7.3 s, 1,178 MB |
| two worker machines cut off both ways, 10 s | 15.5 s, 1,158 MB |
| one cut off one way, 10 s | 20.2 s, 1,152 MB |
| a machine's disk capped at 15 MiB/s, 12 s | 9.5 s, 1,152 MB, then 6.8 s |
| a relay cut off from the workers one way, 10 s | 11.8 s, 1,289 MB, then 7.4 s |
| power cut on all three masters and etcd, 2 s | 13.0 s, 1,155 MB |
| power cut on all 30, 2 s, with trainers that go back | 42.3 s, 6,330 MB, and a normal epoch next |
| a worker machine cut off, destroyed, and evicted after 30 s | 38.4 s, 2,030 MB, then 8.5 and 7.2 s |
| the leading master's machine destroyed | 15.1 s, 1,152 MB |

After the power cut on all 30, every worker dropped 10 to 46 samples that were not yet durable.

## The latest, at `288608a`

TLS now writes in smaller pieces and leaves less in each socket, which had been tried only on loopback. A new and slower set of machines of the same sizes:

| | periods, s |
|---|---|
| no cap, 14,400 samples, in turn: `288608a`; `a30ca40`; `288608a` | 4.43, 4.15, 4.25; 4.09, 4.10, 3.79; 3.71, 3.67, 3.73 |
| the same with one sender and one relay | 14.64, 13.62 |
| 4.5 Gbit/s, 28,800 samples, three seeds; the bytes need 8.10 s | 8.75, 8.42, 8.31; 8.69, 8.43, 8.40; 8.69, 8.37, 8.72 |

So the change does no harm that shows. Four pairs carried 3.3 and 3.8 times what that one did, and the cap was kept to within 8%, at a gain of 6.30. Without a cap
these machines reached 4.1 to 5.0 Gbit/s, and no higher cap was tried.

**Power cuts with slow disks**, at `f9c7c87`, on eight machines of one core: a master with its record in files, and 24 workers on six disks held to 11 MiB/s, where the job
needs 12. There were 10 power cuts of the master and sender, 4 of a worker's machine, 2 of all machines, and 4 one-way partitions. **78 epochs, 386,400 samples read: no breach**, with no reference and no
looks at disks. Once the disks were held back, the median period was 3.8 s and the worst 19.6 s; the bytes need 3.1.

## Between peers

**The benchmark had to change first.** It met its machines in etcd and gathered their keys at the end, so one lost machine ended the run, and the fault runs above were driven by hand.
Now it is `python -m benchmarks.machines`, and any machine but the observer may fail.

| how records reach the checker | verdict |
|---|---|
| copied at the end | a destroyed machine's requests are gone, and the checker then says that epochs were released before it had asked |
| each line acknowledged before the trainer goes on | a trainer that is cut off would stop asking, which is the very thing to test |
| **sent by a thread as soon as it is durable, and all again after a break** | kept |

Each host also works out its part of the corpus's listing with a second implementation of the generator, and the observer says how busy each kind of machine was.
Three faults of the harness: the observer missed an eviction in the run's last second, and reported a breach; it dated one by the master's clock, which does not follow
when the system's is stepped, and reported another; and the checker weighed the whole corpus at each look at a disk, which with 240 workers took minutes.

**Against the script**, at `1ccf381`. 30 VMs of 2 cores with a worker each, ten of them with a sender too, and one more for the master:

```sh
python benchmarks/peer_copy.py --me HOST --hosts ... --samples 30000 --dir D
python -m benchmarks.machines --me HOST --job NAME --dir D --observer a --masters a --senders ... --hosts ... \
    --corpus synthetic:samples=30000,size=1000000 --transport peers --seed N [--credentials K]
```

| in turn | periods, s | median of the runs' medians |
|---|---|---|
| a first, shorter script, which copies even what a worker keeps | 9.51, 9.12, 8.29, 8.40; 8.12, 7.42, 7.78, 7.20; 7.55, 7.19, 7.69, 6.92 | 7.60 |
| `peers` | 8.50, 6.84, 6.87, 6.71; 8.10, 6.69, 7.00, 6.46; 7.36, 6.25, 6.22, 6.07 | **6.84** |
| `peer_copy.py` | 8.55, 7.05, 8.51, 7.72; 7.70, 7.16, 7.25, 6.77; 7.52, 6.83, 7.08, 6.97 | 7.21 |
| `peers` with TLS | 9.10, 7.37, 7.03, 7.03; 8.45, 7.01, 7.31, 6.70; 8.20, 7.43, 7.31, 7.06 | 7.20 |

The aim was 1.1 times the script, and it took 0.90 and 0.95. The machines were 67% busy and the slowest 89%, but only 17 points of that were in our nodes (21 with TLS): the tunnels set the pace.
Neither side's trainers read in the timed epochs. From its third epoch `peers` copies 3% less than the script, since it still holds the samples that come back.
On another set of machines and an earlier build, in single runs, it took 5.6 s; 5.9 s with `--spare 0.1`; and 6.7 s under trainers that hashed every sample, where the first script took 7.3 s.

**Faults**, at `8ae7cb7`: 12 workers with slices of 1 GB, two senders, three masters with etcd, TLS, and `--evict-after 30s --train-s 0 --readmit`. A normal epoch took 7 s and 0.2 MB on the link.
**One run, 43 epochs, 518,909 samples read, 1,153 looks at disks: no breach**, against the listing but with no reference.

| fault | the epoch that it struck |
|---|---|
| power cut on one worker's machine, 2 s | 13.2 s, 0.2 MB |
| on three | 12.7 s, 0.2 MB |
| on all masters and etcd | 13.3 s, 0.2 MB |
| on five | 15.3 s, 217 MB |
| two cut off for 60 s, and evicted after 30 | 35.6 s, 1,052 MB; and 9.4 s, 0.2 MB when they were added again |
| one destroyed, and evicted after 30 s | 31.9 s, 930 MB |

With no faults and no cap, `ring` through four relays on two machines took 6.4 s there, and `peers` 7.6 s, in one run each: a worker's tunnel then carries half as much, as it sends nothing.

## `reshuffle run`

At `b705fb4`, on four VMs with credentials, a plain Python trainer that checked every sample, and `NNODES`, `NODE_RANK` and `MASTER_ADDR` set. Each was tried once, and nothing failed.
PyTorch was not on these machines, so torchrun has still not been tried across any.

| | |
|---|---|
| the master killed, and then a worker | both were started again; the next epoch was under a second late, and all exited with 0 and left nothing running |
| the head's machine destroyed, the others stopped, and three launched in the reverse order | they kept their names, and had read their slices within 6 s |
| then four, one of them new | it took the lost one's name, and two earlier epochs had the same slices as at first |

## 240 machines

### Many relays, first on twelve machines

No job had had more than four senders or relays, so I tried 48 senders, 60 workers and 6 GB, with 12 relays on two machines, and then 96 more spread over those and the workers' six.
More relays made it slower, and one worker's machine sent half of everything. A sender gave each burst to the relay with the most room, and while relays keep up they
all have the same. Every sender broke that tie in the same way. One run each, of nine epochs; the periods are the last four, once the new relays had settled:

| a burst goes to | periods, s | where the bytes went |
|---|---|---|
| the most room, as before | 18.6, 18.0, 17.0, 17.1 | through two workers' machines |
| the same, and among equals in turn | 7.8, 8.4, 8.3, 16.3 | through the first two machines: a relay that has carried more has a larger estimated window, and so more room |
| the most room in the window that the relay asked for | 18.9, 16.5, 11.0, 11.1 | through all the workers' machines, and none through those two. I guess that relays which had lost a sender offered the others a little more |
| **the shortest queue, and among equals in turn** | run only on the 240 | through all |

The second row was the fastest there, but only since it stayed with the two strongest machines; it would never have used a new relay. Any rule that ranks by the size of a window sends all senders
one way on the least difference. Windows still bound what each relay is given, and so keep to its share of a cap.

Without a cap every sender had 16 MiB at every relay, so 48 would have left 0.8 GB at each, out of reach of faster ones. They now share 64 MiB, which changes nothing up to four. The last three rows have that too.

### The runs

At `ebbb3a9` with those two changes. 256 AMD EPYC VMs: 240 of 2 cores with a worker each, 12 of 4 cores, three of 2 with a master and an etcd member, and the observer.
[The command and the summary](figures-from-before-0-5-0.md#separate-machines) are with the benchmarks. `reshuffle index` made the manifest beforehand. Trainers asked at once, and read only the last epoch; no breach in either run.

| | periods after the first, s |
|---|---|
| `peers`, with two senders on each of the twelve | 12.74, 11.72, 10.36, 10.71, 11.83 |
| `peer_copy.py`, afterwards | 15.21, 14.22, 15.95, 15.23 |
| `ring`, with a relay on each of the twelve, and senders on 48 workers' machines | 30.33, 29.82 |
| the same job, with `reshuffle relay` started by hand on 48 of the other workers' machines | (17.55), 15.99, 16.71 |
| on 96 | (16.74), 15.40, 14.06 |
| on all 192 | (15.02), 11.84, 11.40, 15.28 |

Relays joined during the epochs in brackets. More relays paid at every step, though less and less, and no machine was left without a sender or a relay.

**What limits them.** Every machine logged its CPU by process, its traffic and its disk every 2 s. The bare loops, in Python with no TLS, disk or hashing, ran first, and are timed from those logs.
CPU is in cores, and *stolen* is what the host withheld.

| machines | MB/s in, out | busy | of which the tunnel; our node | stolen |
|---|---|---|---|---|
| bare: each of the 240 takes 1 GB from the others, four at a time | 145, 145 | 1.23 of 2 | 0.48 | 0.21 |
| `peers`, in mid-exchange | 131, 131 | 1.36 of 2 | 0.38; 0.40 | 0.26 |
| `ring` with 204 relays, in mid-stream | 140, 130 | 1.38 of 2 | 0.36; 0.29 and the relay 0.11 | 0.32 |
| bare: the twelve send 1 GB to each of the 240 | 1, 590 | 1.8 of 4 | 0.82 | 0.25 |
| their senders, in the first epoch of `peers` | 0, 580 | 2.2 of 4 | 0.68; 0.90 in two | 0.16 |
| their relays, when they were the only ones | 100, 654 | 2.2 of 4 | 0.73; 0.51 | 0.04 |
| bare: the twelve receive | 182, 0 | 1.55 of 4 | 0.37 | 0.20 |
| their relays, in the first epoch of `ring` | 209, 613 | 2.4 of 4 | 0.75; 0.44 | 0.05 |
| a worker's machine with one of 48 added relays | 93, 199 | 1.14 of 2 | 0.35; 0.17 and the relay 0.18 | 0.34 |

So the machines that set the pace moved nine tenths or more of what a bare loop did. The tunnel is one thread, and in the trial above machines of 8 cores sent no more than these of 4. With 48 or 96 added relays the twelve were
no longer full, and the workers' machines that had one were the busiest; I have no bare loop for that mix. A typical worker needs 7.6 s for its slice, and the rest of a period is the wait for the slowest, from some of which the host stole
0.8 of a core. The bare loop's slowest machine took 16 s. Disks were 8% busy under `peers`, and at most 16% on any machine in any of these. The leading master used 0.15 of a core and 43 MB, and 0.5 and 67 MB with 204 relays.

**Faults,** in another job of `peers`, with `--train-s 0 --readmit`, so that trainers read every epoch. Stores were on disks that lose what was not synced.
**One run, 24 epochs, 5,600,118 samples read, 23,583 looks at disks: no breach**, against the listing but with no reference. The median period was 12.5 s.

| fault | the epoch that it struck | on the link |
|---|---|---|
| power cut on one worker's machine, 2 s, in mid-exchange | 19.15 s | 16.3 MB |
| on 24, which had just synced their slices | 19.71 s | 4.8 MB |
| on all masters and etcd | 13.47 s | 6.0 MB |
| eight cut off for 60 s, and evicted after 30 | 36.79 s; and 12.36 s when they were added again | 5,686 MB; 37.7 MB |
| power cut on all 240, 2 s into an exchange | 23.83 s, and 53 GB were copied again | 11.6 MB |
| one destroyed, and evicted after 30 s | 34.99 s | 809 MB |

### What the runs showed

- **A worker's memory grew with the relays,** to 607 MB on the median machine and 744 at most, with 204. Each link kept a buffer ready for its next block. Blocks now take one from the worker's pool as they begin.
  `reshuffle bench --workers 12 --samples 3600 --sample-size 1MB --senders 4 --relays 100 --epochs 4` then peaked at 116 MB a worker instead of 356, in one run each. That has not been run on separate machines.
- **Under `peers` a silent sender was logged as a relay.** Mended.
- **Not explained:** from the time that the second 48 relays joined, workers fetched about 260 MB plain in every epoch, 0.7% of the link. A few slow machines took over 4 s to greet the last 96, and so will have missed bursts,
  but that should not cost as much three epochs later. The job above, whose 100 relays are there from the start, fetched nothing.
- Senders under `peers` peaked at 717 MB, and relays at 996 MB, which is about the bound on their queues.
