# How far the link may run ahead of the trainers

## The problem

The link should work while trainers train, but a broadcast is only cheap if *all* its receivers have room for it. At
`--spare 2` the layout takes 2.95 of 3 slices, and the old slice must stay readable until the next is asked for.

## Options

1. **Send when asked.** Simple, and the wait is a whole period: 11.4 s on the scaled job.
2. **Send at once, and let full workers drop.** Each dropped copy comes back as a plain send at six times the price.
   With the default disk nearly everything would be dropped. Not built.
3. **Prefetch all or nothing**, when the disk has room for the whole step. It serves a disk of 4 slices. It does
   nothing for a trainer that discards samples as it reads, whose room appears only gradually.
4. **A horizon.** The stream has a fixed order, cut into 1,024 segments. A worker knows which of its arrivals falls
   in which, what each adds and what it frees, so it can name the first segment that would not fit. The master hands out
   segments up to the least of these. Options 1 and 3 fall out as special cases.

On paper, option 4 only just fits a disk of 3 slices. Having discarded a share f of its slice, a worker has room for a
share (0.05 + 0.5 f) / (0.75 - 0.25 f) of the stream: 48% at half way, 95% at nine tenths. The link needs 76% of a
15 s epoch, and the unluckiest of 240 workers sets the pace. The estimate was a wait of about 0.3 s.

Measured on the scaled job with 15 s of training an epoch
(`reshuffle bench --workers 240 --samples 57600 --sample-size 125000 --rate 800Mbit --epochs 7 --train-s 15`):

| disk | worst wait | gain |
|---|---|---|
| 3 slices, kept until the next request (one run of 4 epochs, 8 cores) | 11.17 s | 6.30 |
| 3 slices, `--discard` (three runs, 8 cores) | 0.45, 0.32, 0.45 s | 6.29 to 6.30 |
| 4 slices, `--disk 120MB` (one run of 5 epochs, 32 cores) | 0.00 s | 6.30 |

So here bytes and wait do not trade: prefetching changes when bytes cross, not how many. They trade only when
somebody is left behind.

## The order of the stream

Streams first ran from the largest samples to the smallest, which also have the shape with most deliveries a packet. So
workers had the most to write just before the barrier, and uneven 16 KB samples took 1.2 times their link time. Now the
segments are taken in bit-reversed order, so that every stretch has its share of each size, with the fewest samples at the end.

    reshuffle bench --workers 48 --samples 24000 --sample-size 16000 --sigma 1 --rate 400Mbit --epochs 9

With one disk under all workers, on a machine that was overloaded with other work, the median period went from 3.0 s to 1.8 s
with plain bit reversal alone. Its bytes need 1.35 s. That is one run each, so take it for the direction only.

- Plain bit reversal lost 1.5% of the gain at sigma 2, where single samples are a good part of a slice. So samples of over 32
  times the mean size still go first, for at most a quarter of the stream.
- The horizon does not suffer. With 48 workers, `--discard` and training 1.3 times the link's time, equal sizes waited at most
  0.01 s before and after. With sigma 1 the mean wait was 0.09 s before and 0.13 s after, of 4.3 s (worst 0.32 and 0.48 s).

## Who is waited for

A worker left out of the stream needs its slice plain: 1 / K of a pass, against 1 / 6.3 for the whole stream. So leaving
out a few of many is cheap, and leaving out one of four is not.

- A **silent** worker is waited for 1 s if it is one of a few, and 10 s if many are silent.
- A **live** worker that has no room is left behind after 1 s only if such workers are at most one in 32 (and there
  are at least 16 workers). That adds a fifth or so to the bytes at worst, and saves all the others a period.

A fixed second was wrong for big slices. With 18 million samples on 240 workers sharing 8 cores, workers fell silent
for longer than that just to plan, were left out, and fetched 48 MB of a 471 MB epoch plain. The patience is now a
sixteenth of the last epoch's wait, between 1 and 10 s.

Uneven trainers show the price. With sigma 1 and training times spread from 0.3 to 3 s (`--sample-size 100000 --sigma 1
--rate 640Mbit --train-s 3 --train-spread 0.9`), 1.1% of the link's bytes were fetches, and the gain was 5.65.

## Leeway only when the stream is late

With [a fixed leeway](the-turn-of-an-epoch.md#the-overrun-was-not-what-i-thought) of 0.7 square roots, the worst waits of six runs
of the scaled job were 0.01 to 1.05 s, against a limit of 1 s. To see why, I put a clock on the forecast's disks: the real planner and
`Intake`, steps of 20 ms, orders 40 ms late, and an ideal link. That throwaway model was as late as the real job, with no disk and no CPU to blame.

An epoch is late by the most that its stream ever falls behind a line: the one that reaches the end, at the link's speed, just as the
trainers do. In the model the link was last idle 60 to 84% of the way through training. There the unluckiest of 240 workers can be short of two square
roots or more, and so 0.7 was too little. Yet it was spent in every epoch, also early on, where the stream was far ahead of the line.

The scaled job in the model, 8 seeds of 12 epochs. Each cell is the mean wait and the worst in seconds, and the gain. Columns are training time over link time.

| | 1.0 | 1.15 | 1.32 | 2 | 4 |
|---|---|---|---|---|---|
| no leeway | 2.19, 3.41, 6.30 | 1.55, 2.62, 6.30 | 0.96, 1.74, 6.30 | 0.01, 0.30, 6.30 | 0, 0, 6.30 |
| fixed, 0.7 | 1.70, 2.97, 6.24 | 0.99, 2.10, 6.23 | 0.38, 1.34, 6.22 | 0, 0, 6.18 | 0, 0, 6.13 |
| fixed, 1.3 | 1.24, 2.17, 6.17 | 0.46, 1.06, 6.13 | 0.02, 0.36, 6.09 | 0, 0, 5.97 | 0, 0, 5.86 |
| growing with the share read, to 2 | | | 0.22, 1.34, 6.24 | | |
| no leeway, the richer shape last | | | 0.23, 0.78, 6.30 | | |
| up to one line for all jobs | 1.81, 2.07, 6.29 | 0.78, 0.90, 6.28 | 0.01, 0.06, 6.25 | 0, 0, 6.24 | 0, 0, 6.24 |
| up to a line from each worker's clock | 0.58, 1.63, 6.01 | 0.01, 0.12, 6.11 | 0.01, 0.06, 6.25 | 0, 0.24, 6.30 | |
| **up to a line from the last epochs** | 0.52, 1.47, 6.06 | 0, 0.04, 6.11 | 0.01, 0.06, 6.25 | 0, 0.10, 6.28 | 0, 0, 6.28 |

- The richer shape last is free, but undoes what was won for [a disk that stalls](a-disk-that-stalls.md), and is not enough.
- A worker's own clock is fooled by a loader that reads ahead, and the worker does not know the stream's bytes. The master has both
  times in its record. It sends the median of three epochs with the goal, as the *pace*, with a margin of 5%. With 3% the worst wait was 0.12 s, for a gain of 6.26.
- Without a cap, and in the first step, the one line for all jobs stands in. Timing the link instead was not built: a stream that is held
  back shows the delay of its orders, and not the link's speed.
- Sending whichever segments have room at all their receivers might cost no bytes at all. It needs sets in place of horizons, and gives up the order
  that the store lays its runs out by. Not built.

**The bound** could now be large, as it is seldom reached. With sigma 1, three square roots left a worst wait of 2.54 s, and six 0.34 s. But with little spare all
workers are short at once, and six took the gain of `--spare 0` from 1.92 to 1.36. So it goes with the spare: six at a spare of 2, and at most a fifth of the spare.

Other jobs in the model, with training 1.32 times the scaled job's link time unless it says otherwise:

| | fixed, 0.7 | as kept |
|---|---|---|
| 48 workers | 0, 0, 6.08 | 0, 0, 6.19 |
| 1,000 workers | 0.91, 1.54, 6.27 | 0.04, 0.10, 6.21 |
| trainers spread by 0.3 | 0.04, 0.66, 6.23 | 0, 0.03, 6.29 |
| sigma 1 | 3.23, 5.90, 5.89 | 0.06, 0.34, 5.51 |
| sigma 2, training 4 times | 10.55, 13.87, 3.74 | 5.98, 13.91, 3.65 |
| 30 samples a worker | 4.95, 6.94, 6.03 | 1.31, 4.36, 5.59 |
| `--spare 1`, training 2.1 times | 8.65, 10.30, 3.76 | 3.41, 4.72, 3.28 |

So where luck is very uneven, the wait is bought with bytes, and the last three rows still wait. They need a larger `--disk`.

On processes, with stores in memory, four jobs at a time on 8 cores of a busy machine:

    reshuffle bench --workers 240 --samples 57600 --sample-size 16000 --rate 103Mbit --epochs 13 --train-s 15 --discard --seed 0

| | worst wait of each seed, s | gain |
|---|---|---|
| fixed, 0.7 | 0.28, 0.49, 0.22 | 6.11 to 6.14 |
| **as kept** | **0.01, 0.02, 0.03, 0.01, 0.01** | **6.23** |
| an earlier run, with the model busy on the same cores | 0.17, 0.83, 0.85, 0.10, 0.19 | 6.23 to 6.24 |
| as kept, `--train-s 23`, 9 epochs | 0.00 | 6.25 |
| `--sigma 1`, 11 epochs, fixed | 4.93 (mean 2.73) | 5.91 |
| the same, as kept | 0.11 (mean 0.01) | 5.70 |

The scaled job itself, alone on those cores and with its stores in memory, waited 0.00 s in all 12 epochs of seed 1, for a gain of 6.25.

The third row shows the limit. A stream that keeps to the line has 5% in hand, so a machine that stalls for longer late in an epoch still makes trainers wait.

## More in hand

So I tried it on [a disk made to stall](a-disk-that-stalls.md#so-not-all-of-them), at 500 MB/s for 10 s in 27. Half the scaled job, 10 epochs, three jobs at a time on a machine at a load of 50:

| | worst wait, s | waits over 1 s | gain |
|---|---|---|---|
| a margin of 5% | 1.63 | 5 | 6.26 |
| 12% | 0.90 | 0 | 6.24 |
| 5%, and copies are postponed while trainers discard | 1.21 | 1 | 6.26 |
| **both**, three seeds, a little later | 1.18, 1.36, 1.52 | 1, 2, 3 | 6.25 |

The last row's three jobs were late in the same epochs, which points at the machine, so it does not show that both together are better. I kept both since each adds slack for
next to no bytes. The tables above are from the margin of 5%. As kept, the scaled job on the disks of three 8-core VMs waited at most 0.005, 0.03 and **2.24** s in 12 epochs,
for a gain of 6.21 to 6.23. The third is one epoch, on a machine that had also made the job without training late; its other waits were 0.00 s.
