# The link at the turn of an epoch

**The outlook has since [been removed](what-each-mechanism-buys.md#the-outlook).** It was last in 6ec8644.

## The problem

Even its best epochs took the scaled job 0.2 s longer than its bytes on 32 cores, and 0.4 s on 8. Timestamps from every node showed
the link idle for all of that. The next stream could not start until the slowest of 240 workers had heard of the release, planned
and reported, just when every trainer began to read and hash its slice.

## Options

1. **Hold back the trainers until all workers have planned.** It lengthens the wait that it is meant to shorten. Not built.
2. **Give the benchmark's trainers a lower priority.** That improves only the figure. Not done.
3. **Turn to the next epoch before the release.** A worker would have two slices to protect, and a way back for each thing that
   can happen in between. Not built.
4. **An outlook.** A worker that only waits for the release works out the next step without beginning it, and sends its needs and
   horizon ahead of its last report. The master starts the stream in the very decision that releases. If anything else follows, the
   outlook is thrown away. The stream can now overtake the order to begin, so a worker keeps such blocks, up to 16 MiB.

With the fourth, the first segments are handed out 2 ms after the release, instead of 200 to 500 ms on 8 cores. The best epochs on 32
cores went from 11.53-11.59 s to 11.41-11.48 s.

I expected the whole gap to go. On 8 cores most of it stays, since the sender and the relay get no CPU while 240 trainers read.
With uneven sizes or 1,000 workers, some worker has no room at all until its trainer has asked, and the horizon is 0. Letting packets
wait in memory would mend that, but would be the hidden cache that the disk budget forbids.

## What is left on 8 cores is training

I came back to that gap for slack under 12.0 s, and logged every idle spell of the relay in five turns of the scaled job with samples of half the size, on 8 cores.
The link lost 0.20 to 0.25 s a turn, and only 0.01 to 0.04 s of it lay between the end of the stream and the release. The rest came while the stand-in trainers
read and hashed their slices, which took 0.27 s, with a horizon that let the link go on for 0.07 to 0.17 s.

So encoding the next stream before the release could win at most that much, and only where senders share cores with trainers. Going further means packets that wait
in memory. Neither would help a real job, whose senders have their own machines, and neither was built.

## Whose bytes they are

A relay counted towards a release until the master told it of the next. With outlooks the next stream begins at that very moment, and can
get to the relay first. Totals were right, but a tiny job once showed an epoch at 0.51 of uncoded. The simulation now holds each calm epoch's
payload in the record to what the senders sent for it, to the byte. At first 16 of 3,000 seeds failed that, about one calm job in six, by up to 16 kB.

| option | verdict |
|---|---|
| the master waits until relays have confirmed | That puts back a round trip at every turn, and a paused relay would stop the link. |
| every burst names its release | Bursts are made ahead, off the main thread, and fetches belong to no goal. |
| **a sender names the release once, ahead of its first burst** | Chosen. The relay turns the page at whichever word comes first. |

A sender may be speaking for a master that is long gone, so a relay believes it only for the one release after the master's.

## A wait that mixing the stream made worse

With trainers that discard samples as they read, the worst wait rose from 0.45 to 1.05 s once lanes were mixed along the stream. The
lanes that need most room for a byte had come last, which was bad for the disk and good for the horizon. The unluckiest worker sets
the pace, so late in a stream the master came to overrun the tightest 1 in 32, by at most a 24th of the stream.

`reshuffle bench --workers 240 --samples 57600 --sample-size 12500 --rate 162Mbit --epochs 9 --train-s 7.5 --discard`, eight seeds
on 8-core VMs, stores in memory (7 epochs for the last row):

| | mean wait | worst | gain |
|---|---|---|---|
| rich lanes last (b5a1cd1) | 0.06 s | 0.39 s | |
| mixed | 0.29 s | 0.54 s | 6.26 (planned) |
| mixed, with the overrun | 0.17 s | 0.42 s | 6.25 to 6.26 |

At full size the worst waits of three seeds were 0.60, 0.61 and 0.79 s.

## The overrun was not what I thought

[Sending the richer shape early](a-disk-that-stalls.md) took those to 0.86, 1.21 and 1.40 s. So I let the master overrun more workers, and by
more, and nothing changed at all. A worker that is overrun gives up a copy, its horizon moves on, and others become the tightest few: "a few, by
a little" was a ratchet with no bound. All that counted was where in the stream it began, and the wait had been made before that, around the middle.

The bound now lies with the worker, which alone knows what it has lost. If its trainers discard samples, it counts a *leeway* as room, less
what it has already given up. The master simply keeps to the least horizon. The leeway goes with the square root of the slice's length, as chance does, so it
is 11 samples of 240 and 190 of 75,000. The same job, with two seeds of 9 epochs:

| | mean wait, s | worst | gain |
|---|---|---|---|
| neither | 0.38, 0.48 | 0.76 | 6.26 |
| overrun from half way | 0.24, 0.38 | 0.72 | 6.26 |
| from 31% | 0.01 | 0.01 | 6.21 |
| from 25% | 0.01 | 0.01 | 6.06, 6.12 |
| from 20% | 0.00 | 0.01 | 5.78, 5.99 |
| leeway of 0.4 square roots | 0.09, 0.15 | 0.55 | 6.21, 6.22 |
| 0.6 | 0.03, 0.06 | 0.37 | 6.16, 6.18 |
| 0.8 | 0.00, 0.02 | 0.17 | 6.10, 6.13 |

The overrun from 31% is the best row, for this one ratio of training time to link time. But it is on the edge of a cliff, and once begun it runs at the
link's speed however slow the trainers are: with twice the training, even from half way it cost an epoch 3.6% for no gain in wait, where a leeway of 0.6 cost
1.5%. It also ran over workers that had some spare disk and discarded nothing. **A leeway of 0.7 was kept**; the overrun was last in 40755d5.
The leeway has since [come to depend on the pace](how-far-the-link-may-run-ahead.md#leeway-only-when-the-stream-is-late).
