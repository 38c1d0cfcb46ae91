# One broadcast, then each worker fetches what it lacks

## The problem

A wiped, paused, small or newly joined worker, a lost block, a damaged copy and a dead relay all end the same
way: a worker does not hold what the layout says. The master may not keep a table of samples (18 million of
them, under 1 GB, a replacement within seconds), and one worker's trouble may not cost the others anything.

## Options

Only the third was built. The first two were worked through on paper, and the numbers for them are arithmetic.

1. **The master tracks acknowledgements and plans retries.** 18 million acknowledgements an epoch go through
   one process, and a replacement must get them all again. Its work grows with samples.
2. **Repeated coded rounds.** After each round workers report what is missing and the senders sweep the stream
   again. A round scans every group (1.5 million in the reference job) to serve perhaps one worker, and gains
   nothing there: a ring with one needy receiver takes two packets coded and two plain. A trainer that finds a
   damaged sample would wait for the next round. And a push to a slow worker needs flow control of its own.
3. **One sweep, then pull.** Workers report exceptions to the layout once for each goal. The senders sweep once.
   Whatever a worker then lacks of its slice it fetches plain, with a window of its own.

The third has one catch-up path for every fault, no retry state in the master, and paces itself to the slow worker.

Only the *slice* is fetched. A missing copy that is due later is fetched when it is due, at the same price, so a
wiped worker costs one slice an epoch for a period (2.6% on the scaled job) and not three at once.

## Where that was not enough

The first version had no second sweep at all, on the guess that many workers rarely miss the same stream. On
[real machines](on-real-machines.md) one relay of four was cut off from the workers, one way, for 10 s. It went on
swallowing its share, and because a ring's deliveries fall due over four epochs, the loss was paid for plain, again and
again: 2,067, 2,077, 411 and 151 MB fetched, in epochs that normally cost 1,151 MB in all.

So a worker that finds more than a twentieth of a slice missing now says so before it fetches. If an eighth of the
workers (and at least three) say so within a second, the master sets the same goal again, and the stream is repeated
against their new exceptions, three times at most. When too few are left to reach that number the answer comes at once,
so a lone straggler loses nothing. With a third of the workers cut off for 18 s, the epoch then cost 1,926 MB with nothing
fetched, and the next was normal. That is a different fault from the first: when the relay's was repeated it struck at
another moment and little was missed, so there is no like-for-like pair of figures.

Rejected: a relay that stops taking work when most of its workers stop reading. With one relay and a majority of workers
paused, it would starve the rest.

## When is the stream over?

First idea: the master says so, and the worker waits until its sockets have been quiet for 50 ms. On a busy machine
a relay can be off its core for longer, and every such pause would fetch, plain, data that was already queued. So the
worker sends a probe through each relay, which answers behind all it has queued. Fetches end the same way, and the
relay answers for a sender that died, so a fetch needs no timeout. That matters on a slow link: 1,000 workers with
4 MB outstanding each wait over a minute at 427 Mbit/s, and any fixed timeout would have doubled the traffic.

## A wrong guess that the design hid

The first run on processes passed every check, and gained 1.1. Samples due in later epochs were decoded and then not
stored: they had been marked "no longer awaited" a line earlier, to let their side information make room, and that
also made them "not wanted". The fetch path quietly delivered 75% of every slice. A fallback that is always right
hides a broken fast path, so fetched bytes have their own figure in `status`, and tests assert on bytes.
