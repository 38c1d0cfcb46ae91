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
