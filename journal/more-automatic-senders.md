# More automatic senders, and a stall that was none

## The problem

[A default launch on 240 machines](where-the-time-goes.md) spent 57 s on indexing 60 GB in 480 shards with 16 senders, and its progress stood still for 18 s. Nobody had traced either.
And with [at most 16 automatic senders](automatic-senders.md), epoch 0 could not get faster beyond 16 machines.

All tables are from `benchmarks/cold_start --loaders client --disk-slices 12` on a quiet host of 32 cores, with no manifest. `6b407d33` ran in turn with `0715d4b6`, three times each.

## The 57 s and the 18 s

**The 57 s fit the mock stores' ports.** Four of them sent 263 MB/s each, and the bare network of such machines gave 232 to 246 MB/s in the median. That is an inference, since those four were not measured.
The same shape on one host ends when the store's cap says. With `--machines 32 --mb 2000 --shards 64 --sigma 0 --store-mbit 1600 --watch`, the cap needs 10.05 s:

| | the store's last byte, s | the longest standstill in `status`, s |
|---|---|---|
| before | 10.7, 10.6, 10.7 | 6.0, 6.0, 6.1 |
| after | 10.7, 10.7, 10.6 | 0.8, 0.8, 0.8 |

**The standstill was in the count.** Shared indexing counted a file when it was finished. A holder reads up to 32 files at once, and there each had 30, so they all ended late and together. The rate and the time left were as wrong.
A holder's heartbeat now says how much of the wanted files it has read, at whoever's request (`5c11c888`). The bytes of a file that does not come are taken back.
The first try to reproduce this showed nothing, since its shards were small and uneven, and so ended one by one.

## Threads

The first run with 64 senders on one host used up its 32,768 process ids. Each sender asked each holder for every file on a link of its own, and a link took one thread at the asker and three at the holder.
By that count, 16 senders and 512 shards took 2,048 threads a machine, which is all that some container runtimes allow.

A machine now has 256 links in all, and at least four to each holder. Fewer links carry more files each, so a holder still reads 32 at once. Only the first request for a file gets a thread for it (`e3df5d9c`).
With up to eight senders the links are as they were. By itself, on 16 machines with 192 shards, this took the host's most threads from 12,720 to 13,106 down to about 6,100, and changed no time.

We did not let the askers just follow a holder's own indexing over one link. Machines that share a cache index one at a time, so there the only asker has to keep all holders busy.

## Up to 64 senders under `peers`

With `--mb 2000 --shards 192 --port-mbit 200`, epoch 0 ended after so many seconds:

| machines | at most 16 senders | at most 64 | the ports' least time for the latter | passes over the store, before and after |
|---|---|---|---|---|
| 16 | 12.0, 15.3, 13.3 | 11.5, 15.4, 14.1 | 9.7 | 1.00 and 1.00 |
| 32 | 14.2, 13.8, 16.4 | **7.4, 9.2, 7.5** | 4.9 | 1.00 and 1.00 |
| 64 | 16.2, 17.6, 17.7 | **7.1, 7.4, 6.7** | 2.5 | 1.04 to 1.15, and 1.00 |
| 64, with 200 MB in 64 shards and no cap on ports | 2.0, 1.9, 1.8 | 2.7, 2.7, 2.4 | | 1.00 and 1.00 |

- Sixty-four machines gain little over 32 here. They share 32 cores and one store that is a single Python process, and have three uneven shards each. We did not tell those causes apart.
- The price is 0.7 s for a tiny corpus, and each sender's own listing and probes: 0.21 requests a MB against 0.19 for 2 GB.
- A rule that adds senders only for a large corpus would save that. It was not built: a listing and a manifest give slightly different sizes, so a relaunch could choose another count, and move shares.
- The passes over 1.00 were read late in epoch 0, as were 1.11 in two runs of 16 machines with ports of 50 Mbit/s. Our guess is that a sender which loses out in the ports' short queues [is taken for slow](a-first-pass-in-file-order.md), and others read its rest from the store. That was not traced.
- The head chooses senders every 20 ms, and worked out each share's need anew for every candidate. It now does so once, and stops at the first count that fits.
- A sender was dropped for slowness only if the first would be faster alone, which among 64 means 64 times slower. That is now capped at 16.

**Why not all machines.** A sender keeps the whole manifest, and for scattered samples it has up to 32 links to each other sender, with a thread for each at the far end. In a mix on 20 machines a sender had 98 to 168 threads; the bound is 2,000 for 64 senders, and 7,600 for 240.
And 64 is the most that we have run. `relay` and `multicast` keep 16: their time goes by one link, and more senders were not tried there.

**For 240 machines and 18 TB** (computed), with ports of 12.5 Gbit/s and one slice of room for mirrors on each:

| senders | indexing | sending epoch 0 | passes with no manifest |
|---|---|---|---|
| 16 | 720 s | 720 s | 1.93 |
| 64, the default | 180 s | 180 s | 1.73 |
| `--senders 240` | 48 s | 48 s | 1.00 |

The last needs 375 GB/s of the store, so the store will often be the limit first. With a manifest each row reads it once.

## Other ranks, with more machines than senders

A test with 20 machines and 16 senders found that a relaunch in reverse order kept only 12. Machines that had been no senders took numbers, which the limit then denied to former senders, and were withdrawn.
Former senders now go first (`02b7f09a`). `tests/test_many_senders.py` has that case, a sender that is lost while 20 index, and a mix.

## A new head

The same test found a miss that is still open. With no `--manifest`, a relaunch's head that lacks the job's manifest indexes the whole store again by itself, through one port: 2.01 passes in the job's life, on four machines.
Any machine that was no sender lacks it, unless it shares a sender's cache. So a large job whose scheduler picks another head will mostly meet this.

`80779ae8` let such a head leave the master to a former sender, as it already does when files of dropped samples are gone. **That took 1.01 passes,** in one run, and no other test was run with it.
It was reverted, since the manual tells operators to reach a job at its head's address, and no master then answers there. The better cure is for a former sender to hand the manifest to the head, which needs a new message and its checks.
