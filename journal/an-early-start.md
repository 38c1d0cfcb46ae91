# An early start

**The problem.** The reference job idles for a whole pass, 24 minutes, before its first batch. But that stream is plain, so any order lays the same
layout, and trainers could read it as it comes.

## When is the epoch released?

| | |
|---|---|
| Let trainers read before the release, and release when all is whole | No. Only releases are [voted on](two-masters.md), so two masters could each let trainers read under another membership. |
| Release at once, go on to the next epoch, and let reads fetch | No new state. But a fetch goes to one worker, so the spare stays empty and the next epochs cost much more. |
| **Release by the usual vote, and keep the goal until the slices are whole** | Chosen. It takes one flag in the job record. A master that has lost the flag costs only bytes, as reads then fetch. |

The goal keeps its id across the release. A new one would have senders plan again against needs that omit what is on its way, and send that twice.
The simulation now holds every faultless first epoch to exactly the corpus's bytes. It caught my first version, which lost the goal by accident, at up to 80% more.

## Who chooses the order?

My first plan put the saved position in the goal. But `StatefulDataLoader` tells nobody its position before it reads, and a trainer may read anywhere. So
segment k is simply the k-th part of every slice, workers report the segment that a read waits for, and the master hands out segments from there. The saved
position is only the first such report. A worker reports its *first* waiting read, since loader processes read ahead.

A sender must know every slice in order before its first byte. That is one pass over the layout: the planning that a normal stream does as it goes.

    cargo run --release -p reshuffle-plan --example reading_order

| 240 workers, 18 million samples; seconds on a 32-core VM under a load of about 200 | `ring` | `lookahead` | `uncoded` | `structured` |
|---|---|---|---|---|
| a normal stream's planning in all, in two runs | 15, 23 | 13, 8 | 2, 9 | 8, 17 |
| to the first segment, on one thread | 28 | 10 | 6 | 16 |
| **on eight** (`structured` stays on one) | 7 | 2 | 4 | 11 |

Listing only the owners first, and finding each sample's other holders as it is sent, would be quicker still. It was not built: it needs every lane's
table at once, and beyond the 256 MB that `ring` keeps it would replay a lane for each sample.

## A sample that the stream has passed

A timer cannot tell a lost sample from a trainer that is faster than the link, and fetching for every blocked read would double the bytes. So the master says when an awaited
segment has crossed, the worker probes, and what is missing then is fetched. The simulation has a job with a pass of 60 s, in which no read may wait 15 s beyond a fault. It
failed in nearly every seed at first, for these reasons:

| | now |
|---|---|
| A relay answered a probe only when no stream was waiting, that is, at the end. | A second kind of probe is answered at once. |
| Fetches got one byte in 17, came in order of id, and in batches of 1 MiB. | Half of the link, in reading order, at least 1/256 of a slice each. |
| Senders had 24 chunks in hand, and a dead one's came after those. | Half a second of the link, and 64 MiB at most. |
| One slow sender kept every trainer waiting for each of its chunks. | It is given what is read last, and loses a chunk that it is late with. Taking that back at once resent bytes after a change of master, when empty chunks make others seem fast. |
| A chunk that was only heavy counted as late, since lateness went by chunks. It was taken back when nearly sent, and began again (seed 2000005550). | Senders report their bytes, and a chunk is late only at a sender of half the others' speed. Allowing one more try alone had left 1 seed in 8,000. Sending a second copy instead was not built: at a slow sender it doubles all that is in hand. |
| Urgent fetches, given strict priority, took the whole link, and a read waited 15 s for an ordinary one (seed 1250007973). | They take turns with the others. The same rule for urgent chunks of the stream was a mistake (seed 2000017366). Asking again urgently for what is already being fetched would send most of a resumed epoch twice. |
| Before the release, fetches were put in the order of the slice that trainers were leaving. The first had no room, the validation part lay behind it, and trainers validated before they asked: a deadlock (seeds 2250001443 and 2250004013). | Only a released slice orders the fetches. |
| A peer that never answered was waited for anew in each of the 16 rounds, and only one read at a time could fetch urgently (seed 2250004945). | Giving up an owner covers its later rounds, and an urgent fetch takes all that reads wait for. |
| Under multicast, on a slow link, one datagram decided whether a sender used its share, and shares drifted to 1:8. | The datagram that waits counts as sent. Measuring for longer made it worse: a smaller share was then judged later. |
| A report from before the release passed for one after it, and the job hung. | Progress counts only with the present release. |

The job itself changed too while I wrote it. With 0.7 MB of samples a relay's least queue was 5 s of the link, so it has 2.6 MB. A faulty fabric makes a pass several times as long, and has [a job of its own](checks-that-had-been-loosened.md#an-early-start-on-a-bad-fabric).
And a read does not count as waiting while an earlier one on its machine does.

## Only some ask, or all move on

A trainer that did not ask was promised that every slice is whole, so it takes all of them. Releasing for some would also leave those in a collective while others wait.

If all ask for the next epoch with a share m of the stream missing, finishing it and then coding costs m + 1/6 of a pass under `ring`, all of it idle. Sending the next epoch plain costs
about m + (1 - m) / 4, and can start early. By that arithmetic the bytes are equal at m = 1/3, and at m = 0.1 plain costs 0.06 pass more. The stream is cut short above 0.1.
So a job that resumes near the end of an epoch does not wait for the part that it skips.

A change of members cuts it short too. Keeping a goal for other members than the roster's would need a second set of indices in the master.

## Figures

    make bench-idle ARGS='--rows early --transport relay'

60 workers of 1,000 samples, mean 64 KB, sigma 1, a pass of 60 s, PyTorch trainers, and stores in memory. Seeds 0 to 5, each on an 8-core VM of its own. Times are seconds from the first trainer's request.
The link alone needs 3.84 s for the first 64 samples, and a normal start takes 63 to 65 s.

| | the last request | first 64 samples (limit 6) | end of epoch 0 (limit 66) | more link bytes (limit 1%) |
|---|---|---|---|---|
| `relay` | 1.4 to 2.3 | **6.03**, 4.99, 5.00, 5.89, 5.19, **6.07** | 61.4 to 62.3 | 0.03% |
| `multicast` | 1.0 to 2.0 | 5.74, 5.65, 5.51, 5.63, 4.46, 5.21 | 61.8 to 63.0 | 0.15% |
| `peers` | 1.6 to 1.9 | 5.27, 4.80, 5.23, 5.35, 5.11, 4.87 | 61.2 to 61.8 | 0.03% |

Both misses were on VMs of which the host at times took 30%. Seed 0 took 4.61 s on 10 cores of another machine. At a load of over 150 there, `peers` took 8.0 s.

One process forks all trainers in turn, and I took that for the cause. But with all of them held until the last was forked, five runs over relays took 5.0, 5.5, 6.2, 6.6 and 7.1 s. The two slowest VMs spent
over 40% of those seconds in the kernel. The 120 loader processes are forked just then, and the 60 stores claim their memory. I did not tell the two apart, and did not try a machine for each worker.

## A sender with too little memory

A sender that could not hold the reading order exited. Senders now report their memory, and the master asks for no early start while one is too small.
One that joins after an early release sends its segments in the usual order, and workers fetch what that leaves out. Only the master's part has a test.
The estimate also charged a reading order to jobs with readers, which have none: 56 GB at two billion samples.
