# Reading back once

**The problem.** On [30 machines](at-the-full-rate.md) a disk read 15 to 25 GB an epoch for a slice of 6. One pass [followed the stream](reading-back.md) from the release on, and its hashes expired after 5 s.
So a second [began before trainers were expected](reading-back-before-trainers-ask.md), and a third if that began too soon, or the stream ended after their request.

## The rule

A hash lasts 5 s and one pass, or for good once trainers have asked. So **the one pass ends just before the slice is needed:** at the trainers' request or the stream's end, whichever is later.
After the request it begins at once, in step with the stream. The promise is kept by the same clock as before, and the forecasts decide only when to read.

| forecast | goes by | why |
|---|---|---|
| the stream's end | the fastest 2 s of this stream | A stream that waits for room hurries once trainers ask, so its mean would begin the pass too late |
| the request | the faster of the mean and the recent pace of discards; where the last epoch stopped; three quarters of the shortest of four lags from the last discard | Trainers that validate were expected too soon, and kept the disk reading for 30 s or more |
| one pass | the slowest of the last four, and half as much again, which falls to an eighth | A fixed half cost half a pass wherever a pass takes much longer than 5 s |

Hashes are renewed at 4.5 s, where it was 3.75. A worker that has turned to the next plan before a release reads nothing back until then, since the release would void it. A new process reads a 32nd of its first slice early, to learn its disk's speed.

**`ready` had to be split.** A master needs it long before trainers ask, to end a stream or go on to the next leg. A release needs one report that both asks and is ready.
So a report that does not ask is ready once the slice is whole, verified and durable, and only one that asks, or ends an early start, waits for the read-back. The simulation's judge now demands a read-back of each such report, where it had looked only at the first of a run.

| option | why not |
|---|---|
| read nothing until trainers ask or the stream nears its end | It still makes two passes if trainers are slower than the stream, as they usually are |
| read only after the request | Trainers wait for a whole pass, unless they are far quicker than the stream |
| stretch the pass over the epoch, with one read always under way | Not built. The clock would stand still throughout, which empties the promise |
| begin early, and pause whenever the pass is ahead | Not built. Pauses age the first hashes, and two seconds of reading expire for each second of pause |

## On real disks

Six workers had slices of 60 MB in samples of 500 KB, wrote past the page cache, and ran on a busy machine. Delivery took 18.5 s. Figures are the bytes that a worker process had the device read, in slices, in the second epoch of one run.

| trainers take | cache | before | now | waited before, and now, s |
|---|---|---|---|---|
| 5 s, `ring` | half a slice | 2.35 | 1.32 | 13.7, 13.8 |
| 15 s, `ring` | half a slice | 2.99 | 1.22 | 3.8, 4.1; not side by side |
| 15 s, `grid` | half a slice | 3.01 | 1.24 | 3.7, 4.2; not side by side |
| 25 s, `ring` | half a slice | 2.10 | 1.26 | 0.06, 0.06 |
| 15 s, `ring` | no limit | 2.80 | 1.03 | 3.73, 3.67 |
| 18 s, `grid` | no limit | 2.83 | 1.07 | 0.63, 0.64 |
| 12 s, three rounds | no limit | 1.69 | 1.08 | 7.9, 7.9 |
| 12 s, `peers`, which also reads to serve | no limit | 1.85 | 1.62 | 0.06, 0.05 |
| an early start, while the first slice arrives for 107 s | no limit | 18.2 | 1.24 | |

The last row was a waste of its own: trainers that wait for the stream have little unread, so their request seemed near, and the slice that they were reading was renewed over and over. A slice that is filling is now read back once.
One later epoch of the fifth row read 1.80. I take that for one slow pass on the shared disk, after which the next begins early, but did not trace it.

**The floor is 2.3 slices, and not 2.** Beside the trainer's slice, a worker reads back about 0.8 of one, since the rest arrives after the request or just before it. Decoding reads about 0.45 more unless the cache has it.
That split is by difference, from runs with and without a limit on the cache. Side information is no part of the coming slice, so reading it checks nothing. With slices of 6 GB that makes 13.5 to 14 GB.

**The 25 GB of the first slice** fit the second row: four slices in all, once trainers take 15 s or more. The early pass and the renewals then compete with them for the disk. Why they were slow in just that epoch did not show here, where they read 0.97 to 0.99 of a slice in the first epoch as in any other.

## In a model

`crates/worker/src/cache/tests/read_back_once.rs` drives the real cache by a clock, with a disk that needs 5 s a pass and a stream of 19 s. Cells are the passes in the sixth epoch. Nobody waited unless a cell says so.

| trainers | before | now |
|---|---|---|
| ask after 5 s | 1.5 | 1.0 |
| after 10 to 19 s | 2.0 | 1.0 |
| after 25 or 100 s, or unevenly | 2.3 to 2.6 | 1.0 |
| after 15 s, and the stream stalls for 4 s near its end | 2.5 | 1.25 |
| after 15 s, with a pass of 25 s | 1.0, and 6.3 s of waiting | 1.0, and 6.6 s |
| after 100 s, with passes of 8 to 15 s | 2.6 | 1.5 |
| after 600 s, with a pass of 38 s and a stream of 230 | 2.4 | 1.0 |
| validate for 40 s after each epoch | 7.6 | 2.0 |
| always stop after a quarter | 2.0, and 5 s of waiting | 1.0 |

My first version assumed a speed of 100 MB/s until the pass began, and so a slower disk made trainers wait in their first epoch. Hence the early 32nd. It also took a stream with over a second between samples for idle, and read three passes.

## What it costs

It is not why a cold jump between peers with uneven sizes takes 1.33 times as long as in 0.4.0: 1.277, 1.365 and 1.305 s, against 0.928, 1.013 and 0.982. With equal sizes it takes 0.693, 0.700 and 0.741 s, against 0.822, 0.795 and 0.809.
[A shrinking file delays the hand-over](a-cold-jump.md#on-a-quiet-machine).

- Damage is found about a pass before the epoch, and not as the last one begins. If much must be fetched again, trainers wait for that.
- Trainers wait, where they did not, if a pass is slower than the last four by over an eighth and 2.5 s, or if they have validated after every epoch and then do not. The wait is at most one pass.
- A request that comes over 4.5 s after the pass still costs reads. No rule avoids that without a wait, since the promise leaves only those seconds.
