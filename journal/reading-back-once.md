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

Hashes are renewed at 4.5 s, where it was 3.75. A new process reads a 32nd of its first slice early, to learn its disk's speed.

**`ready` had to be split.** A master needs it long before trainers ask, to end a stream or go on to the next leg. A release needs one report that both asks and is ready.
So a report that does not ask is ready once the slice is whole, verified and durable, and only one that asks, or ends an early start, waits for the read-back. The simulation's judge now demands a read-back of each such report, where it had looked only at the first of a run.

| option | why not |
|---|---|
| read nothing until trainers ask or the stream nears its end | It still makes two passes if trainers are slower than the stream, as they usually are |
| read only after the request | Trainers wait for a whole pass, unless they are far quicker than the stream |
| stretch the pass over the epoch, with one read always under way | Not built. The clock would stand still throughout, which empties the promise |
| begin early, and pause whenever the pass is ahead | Not built. Pauses age the first hashes, and two seconds of reading expire for each second of pause |
