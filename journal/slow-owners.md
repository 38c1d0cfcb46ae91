# Slow owners

## The problem

With 5% of owners sending at 15% of the others' speed, the period under `peers` was 4.4 times as long. Each caller [judged each owner alone](peers.md#an-owner-that-is-far-slower-than-the-others), after 8 s, and only if it was eight times slower than the median.
And it always waited for the 2 MB that it had already asked for.

## What was tried

Twenty workers with ports of 100 Mbit/s each way, on a very busy machine. Periods of epochs 1 to 3, in one run each:

    make fabric-peers ARGS='--workers 20 --samples 8000 --link 1Gbit --epochs 4 --scheme uncoded --spare 1.1
        --port-rate all=100Mbit --host-rate w0=100Mbit ... --host-rate w3=15Mbit'

| | all healthy | w3 sends 15 Mbit/s | on the link, of a slice of 50 MB |
|---|---|---|---|
| callers judge sooner | 4.33, 4.00, 4.11 s | 7.92, 7.57, 6.70 s | 40 MB |
| **and the owner pools their verdicts** | 4.30, 3.98, 4.11 s | 7.57, **4.09, 4.27** s | 45 to 47 MB |

**Judging sooner.** The 8 s are for an owner that restarts, and such a one is silent. One whose bytes keep trickling is judged after 0.6 s. It gets help if it is eight times slower than the median, or only 1.5 times once
the caller's port stands mostly idle for want of other owners. The caller also gives up the answers that are on their way.

I expected that to be enough. The likely reason why it was not: callers kept the slow port's queue full, at half a second, and w3's own requests and acknowledgements waited in it. I did not trace that, but the cure fits.

**Pooling.** Callers tell the owner that they have turned to a sender. After three such complaints it says so in its welcome, for 10 s and then for up to 80. Callers then leave it to the senders, and ask it only for what those have not taken within a second.
Pooling at the master would have put a message to every worker on the shared link. An owner that lies about itself costs what one that lacks its samples does.

The epoch in which a slow owner is first found still takes 1.8 times as long here, and so may each in which it is judged afresh. That should be a few seconds whatever the period, but longer periods were not run.

## Why the finding takes so long

It was traced later, with the same job: 7.9 s, and then 4.0. The first caller gave its verdict only after 3.6 s, where we had meant 0.6.

I took it that the first four callers, who share 15 Mbit/s, find the owner 6.7 times slower than the usual, which is under the 8 that it takes. **That was wrong, or not all of it:** with a factor of 4, and two complaints in place of three,
the first verdict still came after 3.6 s, and the epoch took 7.9 s. That change of two constants was dropped. The verdicts come when the callers' other owners are done, so it seems to be the rule for the tail that gives them.

Later callers need four round trips before their first byte, through a queue of half a second, and are silent meanwhile,
as if the owner were restarting. At 7 Mbit/s the first verdict did come after 1.2 s. But the queue then held over a second, the third came after 4.3 s, and the epoch took 10 s.
So one caller's view is too poor a measure. The owner's own, such as the rate at which its sockets drain, was not tried.

## Two more attempts

A trace of each caller showed why the factor had not mattered. The first four get 0.45 to 0.6 MB/s from the slow owner, but their *median* owner gives only 1 to 2 MB/s, since many visits have just begun and TCP divides a port unevenly.
Below are periods on a busy machine, one run each unless there are several. With all healthy, the period is 4.0 to 4.3 s.

| | the epoch of the finding | on the link in a healthy epoch |
|---|---|---|
| as it is | 8.0 s | 0.1 MB, and now and then 2 to 3 |
| a caller turns to senders once an owner is 4 times slower than the *mean* (`57d790fe`) | 7.5 s | |
| the same at 3 times | **5.1 s** | **11 and 44 MB** |
| callers only voice that suspicion. The owner judges, if no caller is content, and tells all at once (`40e73df3`) | 7.4, 7.9, 8.0 s | as it is |
| suspicions from 2 times on, whose speeds the owner adds up (`cb0c0a10`) | 7.4, 7.7, 7.8 s | as it is |

The third meets the aim of 1.3 periods, but puts 1 to 4% of the corpus on the link in a job with no fault, which `peers` exists to avoid. In traces of the owner's view, one of its four callers was lucky and stayed content, or one gave up before a third suspected it.
Meanwhile healthy owners had up to four suspecting callers. So within the 1.2 s that the aim leaves, speeds do not tell the two apart. **None was kept.**

The finding costs a few seconds, and not a multiple of the period. With `--samples 32000` that epoch took 18.7 s and the next 17.4, where the ports need 15.2: **at most 1.23 times** a healthy one.

## False alarms

With three or four workers on a machine with ten times more threads than cores, the first rule for the tail fetched 1 to 3% of the samples from senders in a healthy job. It now needs half of the owners to be done,
and no owner is judged early among fewer than five.
