# The link at the turn of an epoch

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

## A wait that mixing the stream made worse

With trainers that release samples as they read, the worst wait rose from 0.45 to 1.05 s once lanes were mixed along the stream. The
lanes that need most room for a byte had come last, which was bad for the disk and good for the horizon. The unluckiest worker sets
the pace, so late in a stream the master now overruns the tightest 1 in 32, by at most a 24th of the stream.

`reshuffle bench --workers 240 --samples 57600 --sample-size 12500 --rate 162Mbit --epochs 9 --train-s 7.5 --release`, eight seeds
on 8-core VMs, stores in memory (7 epochs for the last row):

| | mean wait | worst | gain |
|---|---|---|---|
| rich lanes last (b5a1cd1) | 0.06 s | 0.39 s | |
| mixed | 0.29 s | 0.54 s | 6.26 (planned) |
| **mixed, with the overrun** | 0.17 s | 0.42 s | 6.25 to 6.26 |

At full size the worst waits of three seeds are 0.60, 0.61 and 0.79 s. A wider margin of spare should do as much, for 0.8% of the gain.
