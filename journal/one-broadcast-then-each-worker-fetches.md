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

## What it gives up

If most workers miss most of a sweep (a long partition between the relays and everybody, with the senders still
connected), they catch up plain: up to one pass for that epoch, where a second coded sweep would cost a sixth.
The master lessens this by waiting 10 s for many silent workers and only 1 s for a few. A new master does sweep
again, against the workers' fresh exceptions.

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
