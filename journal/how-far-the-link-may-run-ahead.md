# How far the link may run ahead of the trainers

## The problem

The link should work while trainers train, but a broadcast is only cheap if *all* its receivers have room for it. At
`--spare 2` the layout takes 2.95 of 3 slices, and the old slice must stay readable until the next is asked for.

## Options

1. **Send when asked.** Simple, and the wait is a whole period: 11.4 s on the scaled job.
2. **Send at once, and let full workers drop.** Each dropped copy comes back as a plain send at six times the price.
   With the default disk nearly everything would be dropped. Not built.
3. **Prefetch all or nothing**, when the disk has room for the whole step. It serves a disk of 4 slices. It does
   nothing for a trainer that releases samples as it reads, whose room appears only gradually.
4. **A horizon.** The stream has a fixed order, cut into 1,024 segments. A worker knows which of its arrivals falls
   in which, what each adds and what it frees, so it can name the first segment that would not fit. The master hands out
   segments up to the least of these. Options 1 and 3 fall out as special cases.

On paper, option 4 only just fits a disk of 3 slices. Having released a share f of its slice, a worker has room for a
share (0.05 + 0.5 f) / (0.75 - 0.25 f) of the stream: 48% at half way, 95% at nine tenths. The link needs 76% of a
15 s epoch, and the unluckiest of 240 workers sets the pace. The estimate was a wait of about 0.3 s.

Measured on the scaled job with 15 s of training an epoch
(`reshuffle bench --workers 240 --samples 57600 --sample-size 125000 --rate 800Mbit --epochs 7 --train-s 15`):

| disk | worst wait | gain |
|---|---|---|
| 3 slices, kept until the next request (one run of 4 epochs, 8 cores) | 11.17 s | 6.30 |
| 3 slices, `--release` (three runs, 8 cores) | 0.45, 0.32, 0.45 s | 6.29 to 6.30 |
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
- The horizon does not suffer. With 48 workers, `--release` and training 1.3 times the link's time, equal sizes waited at most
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
