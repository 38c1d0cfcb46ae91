# A forecast from the real planner

**The problem.** `reshuffle plan` has to be within 2% of a real run, also for a job of 18 TB that nobody can try first.
Formulas give the payload of equal samples on roomy disks. They miss what decides the last few percent: padding, headers,
and side information that does not fit. So the forecast runs the code that a job runs (the scheme, the worker's `Intake`,
the senders' `StorageMap`, the wire's block header and frame cut) and leaves out only the bytes and the clock.

All figures are from one 32-core AMD EPYC VM that was busy with other work.

## Making it affordable

Following all workers and the stream together would hold every worker's tables at once. But a worker states its needs
before the stream starts, and the stream then brings what it asked for. So each disk is followed alone, on any thread,
and the stream is weighed afterwards against their exceptions.

In a large job only a few disks are followed, eight or more, and the cost of their exceptions is scaled up. That is sound
while exceptions are rare. Above 2% of the samples they start to share packets, and the forecast starts again with all disks.

| `plan --workers 240 --samples 18000000 --sample-size 1MB --rate 100Gbit` | time | memory |
|---|---|---|
| `--json`: ring alone, 8 disks followed | 6 s | 0.8 GB |
| `--json --disk 200GB`: all 240 followed | 29 s | 2.2 GB |
| the table of four schemes, most of it `structured` | 31 s | 1.7 GB |

Repair is an expected value: for each block, the most parity frames that any of its receivers needs.

The limit began as a value iteration over all the ways in which a sample's holders can change. Its answers all lie on one
family of cycles, with gain `L + h` for `(L + 1) / 2 + h (h - 1) / 2L` slices of disk. `limit.rs` uses that formula, which
has no horizon, and keeps the search as its test.

## The four schemes side by side

Spare 2. Gain, and the time that an epoch's bytes need on the link.

| | reference job | scaled job | 240 workers, 1,000 samples of 16 KB each, sigma 1 |
|---|---|---|---|
| `uncoded` | 1.00, 1,437 s | 1.00, 71.9 s | 0.99 |
| `structured` | 2.91, 493 s | 1.95, 36.8 s | 1.77 |
| `lookahead` | 4.96, 289 s | 4.79, 15.0 s | 4.77 |
| `ring` | 6.30, 228 s | 6.30, 11.4 s | 6.13 |
| limit | 6.52, 221 s | 6.52, 11.0 s | 6.52 |

Epoch 0 takes 1,443 s in the reference job under any scheme. With `--loss 0.01`, `ring` takes 232 s. A period of 240 s
needs a spare of 1.85. Adding `--target-period 240 --svg docs/period-against-spare.svg` drew this, in seven minutes:

![Period against spare for the reference job](../docs/period-against-spare.svg)

## Against real processes

Mean link bytes of 12 epochs after the first, `plan --epochs 12` against `bench --epochs 13`.

| job | plan is off by |
|---|---|
| 240 workers, 57,600 x 12,500 B: `uncoded`, `structured`, `lookahead`, `ring` | -0.00%, -0.01%, -0.03%, -0.03% |
| 6 workers, 1,200 x 16 KB, disks of 2.2 slices for a spare of 2 | -0.01% |
| the same with sigma 1 and disks of 1.25 slices | -1.5% |
| 1% loss, 24 workers, 5,760 x 125,000 B | +0.03% |
| 1% loss, 24 workers, 5,760 x 2,000 B | -0.2% |
| 1% loss, 8 workers, 800 x 1 MB | -0.01% |
| 1% loss, 24 workers, 720 x 1 MB | -1.5% and -1.8% |
| 8 workers, 80 x 8 MB | **-5%** |
| the same with a spare of 0 | **-22%** |

The master's orders to workers are left out; they were 0.03% of the first row's `ring`. The forecast fails where a disk holds
a handful of samples that each take several blocks: real workers fetched more plain than it expected. My first guess was that a
worker gives up side information between two stripes of the group that needs it. Modelling that changed nothing. There are two causes,
and either alone does nearly all the harm. Stripes of several groups interleave, where the forecast takes one group at a time. And
a worker fetches what it could not decode at once, into the one free place that the next group needs, which then pushes out more side
information. Gains, with `--spare 0` and `bench --epochs 13`:

| | `plan` | `bench` | one batch encoded at a time | fetches wait for the stream | both |
|---|---|---|---|---|---|
| 8 workers, 96 x 6 MB | 1.66 | 1.30 | 1.34 | 1.32 | 1.66 |
| 32 workers, 384 x 5 MB | 1.70 | 1.45 | | 1.50 | 1.70 |

Neither was kept. Keeping groups apart would put all large samples on one thread, and cannot work with two senders. A little spare is the
cure: with 0.5, 1 and 2 the forecast for the first row is within 1%.

Two things that it showed. A disk smaller than the layout is much worse than a leaner layout: the scaled job on disks of two
slices gains 2.26 with `--spare 2`, where a layout made for that disk gains nearly 4, so `plan` now suggests the spare that fits. And such a
job's epochs are uneven (49 s at worst, 32 s on average), so give `--epochs` when a large job, which gets only four, is short of disk.

I suspected that small disks suffer because a worker reports its needs once an epoch, and senders never hear what it gives up later. They do
not: letting the forecast decode everything regardless, which no protocol could beat, changed no row below. The cost is that of the
copies that do not fit, each of which comes plain to one worker. Gains for 24 workers and 4,800 x 16 KB:

| `--disk`, in slices | 2.75 | 2.5 | 2 | 1.5 | 1.2 |
|---|---|---|---|---|---|
| `--spare 2`: `plan`, `bench` | 5.58, 5.55 | 3.97, 3.90 | 2.36, 2.32 | 1.51, 1.51 | 1.18, 1.20 |
| the spare that fits: `bench` | 5.55 | 4.80 | 3.75 | 2.83 | 2.25 |

## Does every epoch save half?

    python benchmarks/sweep.py

The worst gain of 12 epochs, and of three seeds in the smaller jobs, for `ring` with a spare of 2 and samples of 16 KB on
average. Two and three workers hold the whole corpus and are sent nothing. The script also covers sigma 0.5 and 1.5.

| sigma 0; samples each | 10 | 30 | 100 | 1000 | 10000 |
|---|---|---|---|---|---|
| 4 workers | 3.41 | 3.87 | 4.26 | 4.68 | 4.75 |
| 5 workers | 4.08 | 4.25 | 4.60 | 4.97 | 5.03 |
| 8 workers | 4.68 | 5.12 | 5.08 | 5.46 | 5.49 |
| 16 workers | 5.22 | 5.47 | 5.53 | 5.87 | 5.89 |
| 64 workers | 5.78 | 5.83 | 6.17 | 6.19 | 6.19 |
| 240 workers | 5.07 | 5.99 | 6.25 | 6.26 | 6.26 |
| 1000 workers | 5.07 | 5.98 | 6.28 | 6.28 | 6.28 |

| sigma 1; samples each | 10 | 30 | 100 | 1000 | 10000 |
|---|---|---|---|---|---|
| 4 workers | (1.97) | (2.61) | 2.92 | 4.09 | 4.30 |
| 5 workers | (2.32) | (2.95) | 3.19 | 4.38 | 4.56 |
| 8 workers | (2.58) | 3.43 | 4.15 | 4.90 | 5.04 |
| 16 workers | (2.78) | (3.61) | 4.77 | 5.31 | 5.51 |
| 64 workers | (3.33) | (4.28) | 5.15 | 5.62 | 5.94 |
| 240 workers | (3.19) | (4.15) | 5.35 | 5.89 | 6.12 |
| 1000 workers | (3.24) | (4.20) | 5.32 | 6.05 | 6.22 |

| sigma 2; samples each | 10 | 30 | 100 | 1000 | 10000 |
|---|---|---|---|---|---|
| 4 workers | (0.97) | (1.37) | (1.84) | 2.85 | 3.81 |
| 5 workers | (0.93) | (2.05) | (1.77) | 3.33 | 3.99 |
| 8 workers | (1.04) | (1.65) | (2.62) | 3.93 | 4.56 |
| 16 workers | (1.64) | (1.63) | (2.79) | 4.03 | 5.11 |
| 64 workers | (1.69) | (2.22) | (2.87) | 4.34 | 5.55 |
| 240 workers | (1.73) | (2.25) | (3.12) | 4.74 | 5.75 |
| 1000 workers | (1.72) | (2.28) | (2.98) | 4.67 | 5.80 |

Cells in brackets get a warning before the job starts. None of the other 163 is under 2; the lowest is 2.85. Seven cells run
on real processes (`--bench`) matched to 0.01, but for one bracketed cell that did better than planned (2.95 against 2.81).

At first any sample above a quarter of a slice drew the warning. That cried wolf at 240 workers of 10,000 samples and sigma 2,
which gain 5.75. Now such samples must hold over 5% of the bytes. The other warning is for samples so small that their labels
outweigh them; a test checks that it comes before the gain falls under 2.
