# Where the time goes

## The question

One machine cannot answer it, since its workers share one disk, one page cache and no network: when 240 machines, whose slices do not fit in their
memory, shuffle and read samples of about 1 MB, how far is the period from what their network, disks and processors allow? Is the rest spent
working, waiting, or on the last few machines?

## The job, and how it is counted

**The reference job's 18 TB do not fit:** the machines that we could borrow have 24 GB of disk each. What ran is 1.44 TB, in slices of 6 GB, of which a worker keeps three.
There were 240 AMD EPYC virtual machines of 2 cores and 8 GB, and one of 4 cores for the master. A file of 3.8 GB in `/dev/shm` left each under 4 GB of page cache.
Every fourth machine also ran a sender. Their network runs through a tunnel in user space, which uses their cores, and their speeds differ by more than a factor of two.

```sh
python -m benchmarks.machines --me HOST --job NAME --dir D --observer a --masters a --senders ... --hosts ... --credentials K \
    --corpus synthetic:samples=1440000,size=1000000,sigma=0.5,manifest=computed --transport peers --checksums --bare-s 10 --epochs 4
```

That command prints the tables. Each trainer reads its whole slice, with the client's check of every hash, while the next slice is being copied. Nothing is indexed, and no store is read.

- **The limit** comes from bare loops that all machines run at once, just before the job: TCP to and from eight others, direct writes and reads, and BLAKE3. A later epoch must take a slice in and send one out,
  write one, read one and hash two. The limit is the longest of the network's, the disk's and the cores' time for that, on the mean machine. It leaves out TLS. Epoch 0's is the corpus over what the senders' machines sent in a bare loop.
- **Phases** are the master's view, asked five times a second. A machine is *done* once it holds its slice and its trainer has asked for it.
- **Shares** are from `/proc`, once a second: the CPU time of each process and thread, and the machine's idle time, split by what its worker lacked just then. A process's system time cannot be split between sockets and files.

## The first table

One run, at the commit that added the tables. Later epochs have the median of three. All 5,760,000 samples were right.

| the limit | bare rate: median, slowest | mean machine, s | slowest machine, s |
| --- | --- | --- | --- |
| network, each way at once | 219, 66 MB/s | 27.0 | 91.2 |
| disk, a write and a read | 1,804, 608 MB/s | 3.4 | 9.9 |
| CPU, for those and two hashes | 299, 174 MB/s | 20.0 | 34.5 |
| network, from the senders or relays | 135, 36 MB/s | 47.6 | 165.2 |
| **epoch 0 took** | 191.6 s | **4.03 times the limit** |  |
| **later epochs took** | 78.1, 80.2, 74.4 s | **2.89 times the limit** |  |

| seconds until | epoch 0: half | 90% | last | later epochs: half | 90% | last |
| --- | --- | --- | --- | --- | --- | --- |
| start: the worker has joined | 0.5 | 0.5 | 0.5 |  |  |  |
| plan | 1.0 | 1.2 | 1.2 | 0.2 | 0.2 | 0.2 |
| the slice has come | 189.8 | 191.6 | 191.6 | 56.9 | 63.9 | 78.1 |
| synced and read back | 189.8 | 191.6 | 191.6 | 56.9 | 63.9 | 78.1 |
| the trainer has read the slice before, and asks | 0.7 | 1.0 | 2.0 | 23.1 | 38.3 | 50.7 |
| release: the trainer has the slice | 191.7 | 191.7 | 191.7 | 78.2 | 78.2 | 78.2 |

| single requests | count | typical, ms | slowest 1%, ms | slowest, ms |
| --- | --- | --- | --- | --- |
| dialling a peer, until it greets | 462,037 | 52.6 | 210.2 | 1,296.8 |
| a request to a peer, of about 1 MB | 5,070,135 | 62.5 | 353.6 | 3,363.6 |
| a trainer's read, of about 1 MB | 5,760,000 | 0.7 | 40.5 | 458.5 |

| until 90% are done, the workers' machines | epoch 0 | later epochs |
| --- | --- | --- |
| computing: worker, % of cores | 2 | 6 |
| computing: trainer, % of cores | 0 | 2 |
| computing: sender, % of cores | 2 | 0 |
| sending and disk: worker's system calls, % of cores | 1 | 11 |
| sending and disk: sender's system calls, % of cores | 1 | 0 |
| sending: interrupts, and other programs such as a tunnel, % of cores | 12 | 27 |
| disk: trainer's system calls, % of cores | 0 | 6 |
| sending and disk: the kernel's threads, % of cores | 5 | 14 |
| waiting for a core that the host withholds, % of cores | 6 | 14 |
| waiting for samples to come, % of cores | 69 | 10 |
| waiting for other machines, when done, % of cores | 1 | 9 |
| (the worker's threads `event loop`, % of cores) | 2 | 4 |
| (the worker's threads `disk`, % of cores) | 1 | 10 |
| (the worker's threads `socket`, % of cores) | 0 | 3 |
| (some task stalled on cpu, % of the time) | 19 | 69 |
| (some task stalled on io, % of the time) | 0 | 3 |
| (some task stalled on memory, % of the time) | 0 | 8 |
| (the disk had requests, % of the time) | 3 | 25 |
| (received, MB/s) | 31 | 93 |
| (sent, MB/s) | 32 | 93 |
| (read, MB/s) | 0 | 249 |
| (written, MB/s) | 32 | 93 |

| epoch | worker | done, s | last step | CPU a byte | bytes | busy, stolen, disk wait in the tail, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | w206 | 191.6 | samples to come | 1.07 of the median's | 1.00 | 12, 3, 0 | waiting for senders: 27% of the last bytes left machine 201 |
| 0 | w125 | 191.6 | samples to come | 1.01 of the median's | 1.00 | 6, 1, 0 | waiting for senders: 33% of the last bytes left machine 201 |
| 0 | w137 | 191.6 | samples to come | 1.19 of the median's | 0.99 | 7, 0, 0 | waiting for senders: 33% of the last bytes left machine 201 |
| 1 | w95 | 78.1 | samples to come | 1.23 of the median's | 1.00 | 51, 28, 1 | a slower machine |
| 1 | w136 | 71.6 | samples to come | 1.05 of the median's | 0.86 | 36, 54, 0 | a slower machine |
| 1 | w83 | 70.8 | samples to come | 1.37 of the median's | 0.91 | 74, 14, 0 | a slower machine |
| 2 | w95 | 80.2 | samples to come | 1.16 of the median's | 1.00 | 43, 34, 0 | a slower machine |
| 2 | w170 | 75.2 | samples to come | 1.28 of the median's | 0.59 | 31, 57, 0 | a slower machine |
| 2 | w40 | 67.2 | samples to come | 1.03 of the median's | 1.00 | 42, 46, 0 | a slower machine |
| 3 | w95 | 74.4 | samples to come | 1.09 of the median's | 1.00 | 54, 24, 1 | a slower machine |
| 3 | w136 | 72.8 | samples to come | 1.29 of the median's | 0.67 | 38, 52, 0 | a slower machine |
| 3 | w232 | 68.7 | samples to come | 1.70 of the median's | 0.73 | 75, 18, 0 | a slower machine |

What it shows:

1. **Epoch 0 is all tail, and the tail is the senders'.** The typical sender had ended after 85 s, and the last after 191, while workers stood idle for 69% of the time.
   A sender may have 24 chunks in hand, and a stream has 1,024. So with over 42 senders the master dealt all of it in equal parts at the start, and the slowest machine set the time.
2. **Later epochs are bound by the cores.** Until 90% are done, they are busy or withheld for 80% of the time. The worker takes 17 points of that, the trainer 8, and the tunnel with the kernel's threads 41.
3. **Their tail is 14 s of 78,** on machines that are slower, or from which the host takes a third to a half of the time. The last one served its whole slice to others meanwhile.
4. **Callers take healthy owners for slow ones.** That put 73.6, 3.3 and 8.4 GB on the link, which should carry next to nothing, and up to 8,286 warnings an epoch in the logs.
5. **The disk is read 2.7 times for each byte written,** where twice would do: to serve, to train, and to read back. Plans, syncs and releases take under half a second together.

Three shorter jobs ran once each on the same machines, with slices that fit in memory:

| job | epoch 0 | later epochs | what stood out |
|---|---|---|---|
| `ring`, a relay on every machine, slices of 1 GB | 54.6 s, for three slices each | 23.0, 28.0, 35.4 s; the network's limit is 4.6 | 90% were done after 18.6 s. One or two senders then sent their equal part, slowly |
| `sigma=2`, slices of 0.6 GB | 100 s | 12.3 s, and then I cut it off | **The benchmark's own fault.** With `manifest=computed` a sender hashes all of a sample of 800 MB for each block of it. Two of 400 MB take 15.2 s so, and 0.7 s once indexed |
| samples of 4 KB, slices of 0.2 GB | 15.0 s | 5.7, 5.6 s | A visit to a peer is one request, so dialling (48 ms) takes as long as copying (57 ms) |

## The second question

Do changes to the master and to the verdict on slow owners remove those tails on 240 machines? And what breaks with 1,000 workers, with slow disks and ports, and in a `reshuffle run` of 240 machines
from a store, one of which is destroyed?

**Senders get a stream a little at a time.** A sender now has an eighth of its share in hand, or two chunks, or 64 MiB. It begins no long chunk that it would end after the best sender could.
With that alone, and slices of 2.5 GB, all senders worked for 39 s of an epoch 0 of 48.7 s. In the first table the typical one had worked for 85 of 191.

**A crowd counts in an owner's favour.** Callers go round the owners, and so pile up at one that is a little slower: with 32 of them it seems eight times slower to each. An owner's welcome now says how many it has,
and a caller does not hurry one that will end long before its other owners. In the same run the link carried 0.35% and 0.004% of the corpus, with 33 and 46 warnings. **This also cost time, which I saw only in the second table.**

One run each, with both changes:

| job | epoch 0 | later epochs | |
|---|---|---|---|
| `sigma=2`, indexed, slices of 0.5 GB | 17.7 s | 11.1, 10.6 s | 90% were done after 6.3 s |
| 1,000 workers on the 240 machines, slices of 0.1 GB, 16 senders | 19.5 s | 7.3, 6.6 s | Plans took 0.4 s and releases 0.4 s. 1,000 machines were not tried |
| `ring`, as above | 50.0 s | 33.9, 31.2 s | **I had blamed the senders, wrongly.** All was sent after 15 s but for what one slow relay had taken |
| 32 machines with slices of 0.375 GB. One port has 25 MB/s, and one disk 40 | 16.4 s, and 16.6 before the changes | 14.8, 15.2 s, and 15.1, 15.0 before | That port needs 15 s |
| 240 machines with slices of 0.5 GB, three such ports and three such disks | | | **Three epochs did not end in 125 s.** The record was lost, as the observer hung on two signals at once. That is mended; the run is not explained |
| `reshuffle run` with default flags: 240 machines, 60 GB in 480 tar shards, four mock stores | 76 s from the launch | 7.6 to 9.6 s | It chose 16 senders. 57 s went on indexing, in which progress stalled for 18 s; [the mocks' ports and a coarse count](more-automatic-senders.md) explain both |

In that launch one machine was destroyed just after the last release. The other 239 had read the right samples, none twice, and exited with 0 a minute later.

## The third question

With the worker's new data path, how do today's code and 0.4.0 compare on the same 240 machines? Does `ring` lose its tail, and keep to a cap? What do slow machines cost there, and one that is destroyed in mid-epoch?

## The second table

The first table's job, at `749fc9d9`, on another set of machines. 0.4.0 ran straight afterwards on the same ones. One run each; all samples were right.

| the limit | bare rate: median, slowest | mean machine, s | slowest machine, s |
| --- | --- | --- | --- |
| network, each way at once | 246, 65 MB/s | 24.8 | 92.0 |
| disk, a write and a read | 1,974, 602 MB/s | 3.1 | 10.0 |
| CPU, for those and two hashes | 331, 170 MB/s | 18.1 | 35.3 |
| network, from the senders or relays | 157, 25 MB/s | 42.1 | 243.9 |
| **epoch 0 took** | 91.8 s | **2.18 times the limit** |  |
| **later epochs took** | 122.3, 106.2, 110.3 s | **4.45 times the limit** |  |

| seconds until | epoch 0: half | 90% | last | later epochs: half | 90% | last |
| --- | --- | --- | --- | --- | --- | --- |
| start: the worker has joined | 0.7 | 0.7 | 0.7 |  |  |  |
| plan | 1.2 | 1.2 | 1.4 | 0.1 | 0.1 | 0.2 |
| the slice has come | 90.7 | 91.8 | 91.8 | 46.2 | 54.4 | 110.3 |
| synced and read back | 90.7 | 91.8 | 91.8 | 46.2 | 54.4 | 110.3 |
| the trainer has read the slice before, and asks | 0.7 | 0.9 | 5.5 | 18.6 | 29.3 | 73.2 |
| release: the trainer has the slice | 91.8 | 91.8 | 91.9 | 110.4 | 110.7 | 111.2 |

| single requests | count | typical, ms | slowest 1%, ms | slowest, ms |
| --- | --- | --- | --- | --- |
| dialling a peer, until it greets | 260,572 | 37.2 | 162.1 | 1,681.8 |
| a request to a peer, of about 1 MB | 5,482,194 | 57.3 | 324.2 | 5,656.9 |
| a trainer's read, of about 1 MB | 5,760,000 | 0.7 | 34.1 | 545.3 |

| until 90% are done, the workers' machines | epoch 0 | later epochs |
| --- | --- | --- |
| computing: worker, % of cores | 3 | 7 |
| computing: trainer, % of cores | 0 | 2 |
| computing: sender, % of cores | 3 | 0 |
| sending and disk: worker's system calls, % of cores | 2 | 8 |
| sending and disk: sender's system calls, % of cores | 2 | 0 |
| sending: interrupts, and other programs such as a tunnel, % of cores | 18 | 27 |
| disk: trainer's system calls, % of cores | 0 | 7 |
| sending and disk: the kernel's threads, % of cores | 7 | 12 |
| waiting for a core that the host withholds, % of cores | 10 | 15 |
| waiting for the start and the plan, % of cores | 1 | 0 |
| waiting for samples to come, % of cores | 51 | 10 |
| waiting for other machines, when done, % of cores | 2 | 11 |
| (the worker's threads `event loop`, % of cores) | 3 | 4 |
| (the worker's threads `disk`, % of cores) | 2 | 5 |
| (the worker's threads `socket`, % of cores) | 0 | 5 |
| (some task stalled on cpu, % of the time) | 33 | 66 |
| (some task stalled on io, % of the time) | 0 | 1 |
| (some task stalled on memory, % of the time) | 0 | 3 |
| (the disk had requests, % of the time) | 5 | 23 |
| (received, MB/s) | 66 | 107 |
| (sent, MB/s) | 66 | 107 |
| (read, MB/s) | 1 | 253 |
| (written, MB/s) | 66 | 107 |

| epoch | worker | done, s | last step | CPU a byte | bytes | busy, stolen, disk wait in the tail, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | w104 | 91.8 | samples to come | 0.40 of the median's | 5.84 | 9, 0, 0 | waiting for senders: 23% of the last bytes left machine 161 |
| 0 | w150 | 91.8 | samples to come | 1.15 of the median's | 0.98 | 11, 1, 0 | waiting for senders: 23% of the last bytes left machine 161 |
| 0 | w18 | 91.8 | samples to come | 1.00 of the median's | 1.00 | 19, 2, 0 | waiting for senders: 23% of the last bytes left machine 161 |
| 1 | w160 | 122.3 | the sync and read-back | 1.52 of the median's | 0.84 | 41, 54, 0 | a slower machine |
| 1 | w100 | 80.4 | samples to come | 1.14 of the median's | 1.01 | 50, 43, 0 | a slower machine |
| 1 | w123 | 71.7 | samples to come | 1.29 of the median's | 0.87 | 77, 13, 0 | a slower machine |
| 2 | w160 | 106.1 | samples to come | 1.56 of the median's | 0.87 | 39, 55, 0 | a slower machine |
| 2 | w131 | 89.5 | samples to come | 1.09 of the median's | 0.96 | 30, 60, 0 | a slower machine |
| 2 | w100 | 73.1 | samples to come | 1.16 of the median's | 1.00 | 33, 58, 0 | a slower machine |
| 3 | w160 | 110.3 | samples to come | 1.72 of the median's | 0.76 | 42, 52, 0 | a slower machine |
| 3 | w131 | 86.1 | samples to come | 1.05 of the median's | 1.00 | 36, 53, 0 | a slower machine |
| 3 | w86 | 70.2 | samples to come | 1.16 of the median's | 0.91 | 43, 42, 0 | a slower machine |

| | epoch 0 | later epochs | half done | 90% | on the link, GB | disk reads, MB/s |
|---|---|---|---|---|---|---|
| `749fc9d9` | **91.8 s** | **122.3, 106.2, 110.3 s** | 46.2 s | 54.4 s | 6.1, 0.1, 0.1 | 253 |
| 0.4.0 | 154.9 s | 81.4, 81.3, 94.1 s | 49.5 s | 56.6 s | 37.3, 32.3, 18.8 | 329 |

**Later epochs were a third slower than with 0.4.0, by my change.** One machine lost half of its cores' time to its host, and moved 65 MB/s in the bare loop. Under 0.4.0 callers found it slow, so it served 0.7 GB and took in 75 MB/s.
Now its crowd excused it: it served 4.4 GB, and took in 40 MB/s meanwhile. So the verdicts that I had called false had also relieved the one machine that set the period.

**An owner that is far behind with its own slice is spared** (`79eeecc5`). Its welcome says how much of that it holds. If that is under 0.6 of what the caller holds, the caller goes to the samples' earlier owners, or else to senders.
This holds among 64 workers or more, after 4 s, and with no cap or shortage of room. **A relay says when it is behind,** and senders then prefer the others: among 240, a sender's turn at one comes only every 12 s, so all had got equal parts.

One run each on a further set of machines, with slices of 2 GB, and 1 GB for `ring`:

| | epoch 0 | later epochs | on the link, GB |
|---|---|---|---|
| `79eeecc5` | 57.0 s | 40.3, 31.6, 29.0 s | 13.8, 0.08, 0.04 |
| 0.4.0, afterwards | 61.0 s | 35.2, 28.3, 32.4 s | 6.4, 4.5, 11.9 |
| `ring` at `79eeecc5` | 43.3 s | 15.3 s, against 23 to 35 on the earlier sets | 38.2 |

My time limits cut off the first run while 17 trainers still read the last epoch, and the third after one later epoch. The first run also had the machines' untouched memory and disks against it.

At first relays spoke up from two on (`24b04ad3`). Two of the simulation's seeds then failed: in 200000015800 an early read waited 5.5 s, and in 400390060506 the first epoch took 4% more than a pass.
I did not find whether the rule or only the changed timing did that. It now holds from 16 relays on, which the simulation does not reach.

## The last question

Does the sparing hold at full size? And what do a cap and a machine that is destroyed in mid-epoch cost among 240?

## The last table

The first table's job, at `79eeecc5`, on yet another set of machines. One run; all samples were right. **0.4.0 did not run on these.**

| the limit | bare rate: median, slowest | mean machine, s | slowest machine, s |
| --- | --- | --- | --- |
| network, each way at once | 232, 51 MB/s | 26.3 | 118.8 |
| disk, a write and a read | 1,860, 515 MB/s | 3.3 | 11.7 |
| CPU, for those and two hashes | 314, 187 MB/s | 19.3 | 32.1 |
| network, from the senders or relays | 149, 39 MB/s | 46.1 | 154.6 |
| **epoch 0 took** | 85.2 s | **1.85 times the limit** |  |
| **later epochs took** | 81.9, 79.3, 81.9 s | **3.11 times the limit** |  |

| seconds until | epoch 0: half | 90% | last | later epochs: half | 90% | last |
| --- | --- | --- | --- | --- | --- | --- |
| start: the worker has joined | 0.5 | 0.5 | 0.5 |  |  |  |
| plan | 1.1 | 1.1 | 1.1 | 0.1 | 0.1 | 0.4 |
| the slice has come | 84.5 | 84.8 | 85.2 | 47.1 | 54.2 | 81.9 |
| synced and read back | 84.5 | 84.8 | 85.2 | 47.1 | 54.2 | 81.9 |
| the trainer has read the slice before, and asks | 0.8 | 1.1 | 2.8 | 19.4 | 29.6 | 50.0 |
| release: the trainer has the slice | 85.2 | 85.2 | 85.3 | 82.0 | 82.0 | 82.0 |

| single requests | count | typical, ms | slowest 1%, ms | slowest, ms |
| --- | --- | --- | --- | --- |
| dialling a peer, until it greets | 298,229 | 37.2 | 136.3 | 1,189.2 |
| a request to a peer, of about 1 MB | 5,431,116 | 62.5 | 297.3 | 2,593.7 |
| a trainer's read, of about 1 MB | 5,760,000 | 0.7 | 34.1 | 324.2 |

| until 90% are done, the workers' machines | epoch 0 | later epochs |
| --- | --- | --- |
| computing: worker, % of cores | 3 | 7 |
| computing: trainer, % of cores | 0 | 2 |
| computing: sender, % of cores | 3 | 0 |
| sending and disk: worker's system calls, % of cores | 2 | 8 |
| sending and disk: sender's system calls, % of cores | 2 | 0 |
| sending: interrupts, and other programs such as a tunnel, % of cores | 20 | 27 |
| disk: trainer's system calls, % of cores | 0 | 7 |
| sending and disk: the kernel's threads, % of cores | 8 | 11 |
| waiting for a core that the host withholds, % of cores | 10 | 15 |
| waiting for the start and the plan, % of cores | 1 | 0 |
| waiting for samples to come, % of cores | 50 | 10 |
| waiting for other machines, when done, % of cores | 0 | 11 |
| (the worker's threads `event loop`, % of cores) | 3 | 4 |
| (the worker's threads `disk`, % of cores) | 3 | 5 |
| (the worker's threads `socket`, % of cores) | 0 | 5 |
| (some task stalled on cpu, % of the time) | 35 | 66 |
| (some task stalled on io, % of the time) | 0 | 2 |
| (some task stalled on memory, % of the time) | 0 | 3 |
| (the disk had requests, % of the time) | 5 | 24 |
| (received, MB/s) | 71 | 106 |
| (sent, MB/s) | 71 | 106 |
| (read, MB/s) | 0 | 254 |
| (written, MB/s) | 71 | 106 |

| epoch | worker | done, s | last step | CPU a byte | bytes | busy, stolen, disk wait in the tail, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | w62 | 85.2 | samples to come | 0.94 of the median's | 1.00 | 23, 4, 0 | waiting for senders: 4% of the last bytes left machine 21 |
| 0 | w84 | 85.2 | samples to come | 0.44 of the median's | 5.57 | 13, 2, 0 | waiting for senders: 4% of the last bytes left machine 21 |
| 0 | w5 | 85.2 | samples to come | 0.94 of the median's | 1.00 | 22, 4, 0 | waiting for senders: 4% of the last bytes left machine 21 |
| 1 | w202 | 81.9 | samples to come | 1.46 of the median's | 0.62 | 36, 55, 0 | a slower machine |
| 1 | w185 | 74.9 | samples to come | 1.21 of the median's | 0.89 | 42, 47, 0 | a slower machine |
| 1 | w186 | 72.7 | the sync and read-back | 1.65 of the median's | 0.86 | 70, 13, 1 | a slower machine |
| 2 | w202 | 79.3 | samples to come | 1.30 of the median's | 0.71 | 35, 55, 0 | a slower machine |
| 2 | w192 | 69.0 | samples to come | 1.01 of the median's | 0.80 | 34, 54, 0 | a slower machine |
| 2 | w230 | 66.2 | samples to come | 1.62 of the median's | 0.75 | 58, 30, 0 | a slower machine |
| 3 | w202 | 81.9 | samples to come | 1.33 of the median's | 0.68 | 30, 60, 0 | a slower machine |
| 3 | w172 | 60.6 | samples to come | 1.55 of the median's | 0.85 | 67, 20, 0 | a slower machine |
| 3 | w230 | 60.1 | samples to come | 1.49 of the median's | 0.87 | 70, 15, 0 | a slower machine |

The later epochs put 21.0, 0.17 and 0.12 GB on the link. Two shorter jobs followed:

- **A machine destroyed in epoch 2,** with slices of 0.2 GB and `--evict-after 20s`. That epoch took 22.5 s and 6.6 MB on the link, against 3.7 s before it, and the next five 4.2 to 9.8 s. The checker found no breach in 383,800 samples.
- **`ring` under a cap of 12.5 Gbit/s,** with 240 relays and slices of 0.4 GB. Epoch 0 took 103.6 s where its bytes need 61.4, and my time limit then ended the run. All but a little was sent after 68 s.
  The relay on the slowest machine passed the rest on at 5 MB/s. I guess that the master had cut its share of the cap while it still held bursts, but did not check.

[Later runs](at-the-full-rate.md) checked that guess, traced the two seeds, and repeated the job with slow ports and disks.

## What stands in the way

- **The slowest machine's own slice.** Later epochs take 3.1 times the mean machine's limit, and 90% of the machines are done at 2.1 times. The last 28 s belong to one to three machines whose hosts withhold half of their time.
  Sparing halves what they serve, but each must still take in 6 GB, which the slowest one's bare loop would need 119 s for while it also sends. Slices follow from the seed and the members, so only replacing such a machine moves that work.
- **The cores, for the network.** Until 90% are done, the tunnel and the kernel's threads take 38% of the cores, and the host withholds 15%. The worker takes 15%, and the trainer 9%. With a worker that cost nothing, the typical machine would gain about a fifth.
  Machines with real network cards would tell more about our own share.
- **Epoch 0's senders.** Their 60 machines were 83% busy or withheld in the second table, where they also generate every sample and hash it twice. The others wait for half of the time. More senders are the remedy.
- **Sparing costs link bytes in a job's first exchange,** 1.5 to 2.9% of the corpus here, since no peer has a second copy yet.
- **A slow relay keeps what it has taken.** Senders now avoid it, but do not send its bursts again through another.
