# Four thousand workers

**The problem.** With 4,000 workers, a master that was held to a fifth of a core made no release. The aims were that it stays live, takes 10% of a core when idle,
and 1 CPU s and 20 MB when all workers reconnect.

## The stall

Thousands of processes are too heavy to iterate with. So one process stood in for them at a real master, with the real links to it and no samples (`crates/shell/examples/crowd.rs` at db4a96ef).
It showed the stall once the starved master was also new. Three things added up:

- Workers that wait sent 20,000 heartbeats a second, and the master 4,000. Each hello also took a pass over all callers.
- The master accepts 256 callers a turn. Workers gave it up after 4 s and called again, so its log shows them leaving 256 at a time: it was serving calls that were already dead.
- The first record, of about 200 kB, was encoded anew for each worker in one turn. That took 500 MB, and in one run 3,021 workers gave up a master that had a whole core.

## What changed

- **A cadence that slows with the job.** The master names it. At 4,000 a worker repeats its report every 2 s, and the master speaks every 3 s. News still goes within 200 ms, and a job of up to 400 is as before.
- **A worker of a large job waits longer** after each call that gets no answer.
- **An order is encoded once** for all who get it.
- Challengers are kept apart, so a hello takes no pass over the callers.

The price is that faults are noticed later: a silent worker after 4 s and not 1, and a silent master after 8 s and not 4. One that hangs up is noticed at once, as before.

These are single runs with the stand-in, on a machine with a load of 60 to 130, so they only steer. The changes were not timed one by one. The fall in memory can only come from encoding once.

| the master | before | db4a96ef |
|---|---|---|
| founding and first release | 7.5 to 11.4 CPU s, 500 to 543 MB | 3.6 to 4.0 CPU s, 55 to 58 MB |
| idle | 26% of a core | 10% and 12% |
| all reconnect, over 14 s | 2.3 and 2.7 CPU s | 1.1 and 1.4 CPU s, and no more memory |
| an epoch on a fifth of a core | 6.2 s | 3.1 s |
| the same with a new master | no release in 30 s, twice | 14.3 s |

About half of what was left when idle was the passes over all workers in each decision. Since 716238dc an idle master of that size decides once a second, and not twice. That is not measured.

## Real workers

`benchmarks/many_workers.py` ran once with 4,000 worker processes at bb8da79c, built without LTO, on 32 cores that others loaded too (380 before, 620 after). Every slice was checked.

| | time | the master |
|---|---|---|
| first epoch | 12.1 s | 2.7 CPU s, 72 MB |
| an epoch | 5.5 s | 1.5 CPU s |
| the 5 s that begin 5 s after a release | | **57% of a core** |
| paused for 10 s, so that all reconnect | | **1.5 CPU s**, and no more memory |
| an epoch while 200 at a time stall for 3 s | 12.7 s | 3.7 CPU s |
| the same with a new master | 19.0 s | 7.3 CPU s |

The run was cut off after 140 s, so a fifth of a core is shown only with the stand-in. **Both aims for CPU are missed with real workers,**
and the stand-in hid the likely cause of the 57%. An idle worker's `disk_tasks` rises every three seconds, as a trace of one shows. Any changed report costs a decision, so among 4,000 the master decides 25 times a second.
That count is no longer news. What this gains is not measured.

With those two changes, one run at 6b75eaec on a busy machine gave 17% when idle, and 1.51 CPU s for reconnecting. Over half of that was outside the kernel, much of it in passes over all workers. Three more changes followed, and were not timed one by one:

- **A question is no news.** `up` asks for the status every 2 s, and both the question and the end of its link cost a decision.
- **Nor is a counter.** A report that differs only in the samples or bytes held waits for the next repeat.
- **A launch's machines are surveyed once for many answers.** Each question of a `reshuffle run` took a pass over all machines, and a master gets up to 250 a second. A test counts the allocations; no launch of that size has run.

Three runs on a quiet machine were lost to the script. It gave each worker a thread of one Python process, which then spent 16 cores on passing the GIL round, and had not asked for the first epoch after 240 s.

At 3c5fa86d, three runs on 32 quiet cores met all three aims: 7 to 8% when idle, 0.78 to 0.91 CPU s and no more memory for reconnecting, and releases on a fifth of a core, also under a new master.
[The benchmarks](figures-from-before-0-5-0.md#four-thousand-workers) have the table. The quiet machine and LTO may account for much of that, since 6b75eaec was not run there.

## A thousand workers

120,000 samples of 32 KB at 427 Mbit/s had a period of 12.33 s at bb8da79c, in one run on 32 quiet cores. Their bytes need 11.40 s, and the aim was 11.7.
Trainers waited 11.55 s at the barrier, so about 0.8 s lies between a release and the last request.

The nodes' debug logs show where it went. This is one epoch with samples of 4 KB, whose bytes need 1.46 s, on a busy machine:

| after the release | |
|---|---|
| 0.17 s | the last worker has planned, and sent its needs |
| 1.04 s, and 1.38 s | half of the trainers, and all, have read their 120 samples and ask again |
| 1.23 s | the first sync of new samples |
| 2.93 s | the stream is over |
| 3.05 s | the ballot has passed |

So the link waited for the trainers, and not for the master. `bench` runs them as 1,000 threads of one process. Each call of the client compared its socket's path with up to 1,000 others, under one lock,
to find what that worker had handed over. That is now a hash map. The profile also showed workers comparing and copying all 1,000 names: `Arc<[String]>` takes no shortcut for a clone. `Membership` now does.

With both, six epochs in three runs at 3c5fa86d took 11.74 to 11.84 s, against 12.11 and 12.15 s in one run of 64043b3a. They were not timed apart. **The aim of 11.7 s is missed by 0.1 s.**
The remaining 0.4 s was not traced again. By the table it is the ballot, the workers' planning, and trainers that hash 3.8 GB before they free their slices. Here 1,000 machines do all that on 32 cores.

## What the new data path costs elsewhere

The same runs timed `reshuffle bench` at 64043b3a and 3c5fa86d in turn, on tmpfs, three times each but for the old job of 1,000. The small jobs ran beside that job's first epoch, so only the old version's first run had the same company
as the new one's three. Its figures come first.

| | 64043b3a | 3c5fa86d |
|---|---|---|
| 4 workers, 8,000 x 110 KB, all on two cores: period | 0.72 to 1.29 s; alone 0.76 to 0.86 | 0.69 to 0.82 s |
| 16 workers, 960 x 16 KB at 10 Mbit/s: period | 2.08 s | 2.07 to 2.09 s |
| 8 workers, 16,000 x 110 KB, `--train-s 4 --discard`, four epochs: workers' CPU | 38.6 s; alone 25.2 and 26.5 | 31.3 to 35.4 s |
| its relay's CPU | 5.1 s; alone 4.2 and 4.5 | **7.2 to 7.5 s** |
| 1,000 workers, three epochs: workers' CPU | 466 s | 389 to 394 s |
| its master's | 42 s | 14 to 15 s |
| its relay's | 26 s | **46 to 47 s** |

No period is worse. The relay takes 1.4 to 1.8 times the CPU at these low rates, which [its threads caused](tcp-on-many-threads.md#when-threads-start). Whether a worker takes more from its trainers is open: the new figures lie between the old ones.
