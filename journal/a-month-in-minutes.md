# A month in minutes

## The problem

A month of the reference job is 11,000 epochs, and no test on real processes ran more than a few hundred. Whatever grows with
epochs or events, or first happens late, had never been seen.

## The soak

`benchmarks/soak.py` runs a small job with no cap: 8 workers, 2 senders, 2 relays, 401 log-normal samples of 5 kB. It checks every
slice, scrapes `/metrics` every tenth epoch, and fails if the last fifth of the run is above the second. With `--churn` it kills a
trainer every 8 epochs, a worker every 60, and a sender, a relay and the master every 400 to 500; and every 40 it replaces a machine by one
with a new name. The runs shared 8 cores of a busy AMD EPYC VM, so times say little. Stores were in `/dev/shm` but for the last.

| flags | epochs | restarts of trainers, workers, others | machines replaced |
|---|---|---|---|
| `--torch persistent` | 20,000 | | |
| `--churn trainer worker member sender relay --job='--loss 0.01'`, with TLS | 20,000 | 2,504, 342, 105 | 474 |
| `--churn --etcd` | 20,000 | 2,519, 338, 139 | 464 |
| `--churn --etcd --torch persistent --job='--loss 0.01'`, with TLS | 20,000 | 2,519, 338, 139 | 464 |
| `--torch forked --workers 16 --samples 801 --job='--scheme lookahead'` | 11,000 | | |
| `--churn --job='--scheme structured'`, on ext4 | 11,000 | 1,381, 196, 78 | 278 |

The first three came before the fixes below. No slice was wrong, and no job stalled. From the second run, or where it has no such figure the third or fourth:

| | early | late |
|---|---|---|
| memory of the master, a relay, a worker, in MB | 4.6, 3.5, 12.0 | 5.0, 3.6, 12.2 |
| of a sender, which keeps blocks for repair | 158.6 | 161.2 |
| of a PyTorch trainer, and of one of its loaders | 304.2, 305.7 | 304.4, 305.7 |
| descriptors of the master, a sender, a relay, a worker | 21, 9, 17, 14 | the same |
| ms of their CPU an epoch | 3.7, 3.1, 1.5, 2.4 | 3.3, 2.8, 1.3, 2.3 |
| link bytes an epoch | 358,000 | 366,000 |
| of which orders | 2,600 | **7,400** |
| bytes of a worker's header | 7,400 | **20,300** |
| kB of the job record, `status --json`, the report | 618, 614, 414 | 637, 619, 416 |
| a trainer's reads a sample, those of the lease included | 2.87 | 2.88 |
| files in the run's folder; metric series | 59; 65 | the same |
| bytes of logs an epoch | 119 | 120 |
| bytes of etcd's database an epoch | 4,000 | 4,400 |
| s to resume through etcd after the leader is killed | 3.4 | 3.5 |

Senders crept up by 30 to 360 bytes an epoch, the worst ever more slowly. I take that for the allocator, but have not shown it.
Apart from the soak, a month's 172,800 scrapes and as many trainers' connections moved the master's memory by 20 kB and a worker's by none.

Fifty samples a worker say little of fragmentation, so the store's `placement` example was run for longer. With 1,000 uneven samples
a slice it had 1.068 extents a sample at epoch 100 and 1.078 at 11,000, and bookkeeping at 58 and 60% of its allowance. With 10,000
it had 1.063 at epoch 100 and 1.064 at 4,000, and 85 and 84%.

## What was found

**A restarted master showed Prometheus days of traffic as new.** Its totals began at what the record held, up to 2,000 epochs.
Late in a job that is less than the last process had reached, and after a fall `rate` takes the whole value for an increase. Totals
now count from the start of the process. The epoch under way is still counted twice, as far as it had come.

**etcd was sent old news.** The 200 events were one key, so any fault wrote them all again, and each release wrote every member's name.
With 1,000 workers and a fault in each epoch a release wrote 22 kB, and now under 1. By arithmetic, host names of 45 bytes would have made that
0.8 GB a month, against a quota of 2 GB. Events now have a key for each epoch, and the released members one of their own.

**The names of former members** are what grew in the table. They stop at 1,024, but are in every worker's header, which exists twice while
it is replaced: with the longest names that passed the 256 KiB for bookkeeping. They now stop at 64 KiB too. With 240 workers a full list
took a master's restart from 0.35 to 0.48 s, and its orders from 0.3 to 11 MB. Telling each worker only of its own removal would save
that, but a lost record could then not be restored whole, so it stays. It is also most of what etcd still gains under churn. The soak now fills the list first.

**A lane's restart costs more than was written.** None comes before epoch 1,024, so short jobs never see one. In the scaled job's plan, 5
of 1,580 epochs had 13,120 packets instead of 9,088: 44% more, where [the estimate](random-access-to-rings.md) was 11%. For the reference
job's 275 lanes it is 0.8% by arithmetic. Promise 5 held in 2,000 epochs each of seven small jobs. The closest was 4 workers with samples of
140 bytes, whose gain fell from 4.39 to 2.16. Small corpora have since been given [longer eras](random-access-to-rings.md#longer-eras-for-small-corpora).

## Counters

Terms, goals, serials, versions, tickets, links, the store's sequence and all counts of bytes have 64 bits; the fastest of them, bytes at
100 Gbit/s, needs 46 years. Leases are hashes. Certificates last until the year 4096. One number does wrap: a sender's blocks have 32 bits,
which one sender of 2 MB blocks at that rate uses up in 8 days. They are never ordered, and only the last 32,768 that can be repaired are remembered.
Should two ever be confused, the hash refuses the result and the samples are fetched.
