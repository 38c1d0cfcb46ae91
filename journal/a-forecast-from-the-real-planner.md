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

The master's orders to workers were left out [at first](what-a-header-weighs.md); they were 0.03% of the first row's `ring`. The forecast fails where a disk holds
a handful of samples that each take several blocks: real workers fetched more plain than it expected. My first guess was that a
worker gives up side information between two stripes of the group that needs it. Modelling that changed nothing. There are two causes,
and either alone does nearly all the harm. Stripes of several groups interleave, where the forecast takes one group at a time. And
a worker fetches what it could not decode at once, into the one free place that the next group needs, which then pushes out more side
information. Gains, with `--spare 0` and `bench --epochs 13`:

| | `plan` | `bench` | one batch encoded at a time | fetches wait for the stream | both |
|---|---|---|---|---|---|
| 8 workers, 96 x 6 MB | 1.66 | 1.30 | 1.34 | 1.32 | 1.66 |
| 32 workers, 384 x 5 MB | 1.70 | 1.45 | | 1.50 | 1.70 |

Neither was kept; [a later fix](bugs/forecasts/a-forecast-for-large-samples.md) was. Keeping groups apart would put all large samples on one thread, and cannot work with two senders. A little spare is the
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

**The warnings below now [come from a short forecast](warnings-from-the-forecast.md),** and jobs of 24 workers or fewer [gain less](what-each-mechanism-buys.md#keepsakes) than these tables say.

    python benchmarks/sweep.py --seeds 2

The worst gain of 12 epochs, and of two seeds in the smaller jobs, for `ring` with a spare of 2 and samples of 16 KB on
average. Two workers hold the whole corpus and are sent nothing, and [three](#three-workers) next to nothing. The script also covers sigma 0.5 and 1.5.

| sigma 0; samples each | 10 | 30 | 100 | 1000 | 10000 |
|---|---|---|---|---|---|
| 4 workers | 4.14 | 6.02 | 8.54 | 9.21 | 9.39 |
| 5 workers | 4.59 | 5.85 | 6.72 | 8.59 | 8.94 |
| 8 workers | 4.66 | 5.56 | 6.11 | 6.93 | 7.13 |
| 16 workers | 5.54 | 5.48 | 5.77 | 6.26 | 6.35 |
| 64 workers | 5.77 | 5.84 | 6.17 | 6.19 | 6.20 |
| 240 workers | 5.08 | 6.01 | 6.26 | 6.27 | 6.27 |
| 1000 workers | 5.08 | 5.97 | 6.28 | 6.29 | 6.29 |

| sigma 1; samples each | 10 | 30 | 100 | 1000 | 10000 |
|---|---|---|---|---|---|
| 4 workers | (2.27) | (2.54) | 5.62 | 7.84 | 8.38 |
| 5 workers | (1.79) | (2.81) | 4.77 | 6.79 | 7.89 |
| 8 workers | (2.35) | 3.83 | 5.29 | 6.31 | 6.48 |
| 16 workers | (2.81) | (4.85) | 5.60 | 5.90 | 6.12 |
| 64 workers | (2.90) | (3.78) | 5.69 | 5.88 | 6.06 |
| 240 workers | (3.28) | (3.54) | 5.72 | 6.10 | 6.21 |
| 1000 workers | (3.15) | (3.55) | 5.18 | 6.17 | 6.26 |

| sigma 2; samples each | 10 | 30 | 100 | 1000 | 10000 |
|---|---|---|---|---|---|
| 4 workers | (0.98) | (1.14) | (2.31) | 4.74 | 7.11 |
| 5 workers | (1.07) | (1.34) | (2.06) | 4.17 | 6.36 |
| 8 workers | (1.37) | (1.85) | (2.86) | 5.06 | 5.86 |
| 16 workers | (1.36) | (1.97) | (2.62) | 4.85 | 5.94 |
| 64 workers | (1.72) | (2.27) | (2.64) | 4.21 | 5.90 |
| 240 workers | (1.64) | (2.04) | (3.03) | 4.74 | 5.97 |
| 1000 workers | (1.53) | (2.12) | (2.91) | 5.01 | 6.01 |

Cells in brackets get a warning before the job starts. None of the other 154 is under 2; the lowest is 3.83. Before rations, a finer
grid of small jobs (4 to 64 workers, 10 to 200 samples each, four seeds, 24 epochs) had 812 without a warning; the lowest was 2.71.
Before sorted lanes and keepsakes, seven cells run on real processes (`--bench`) matched to 0.01, but for one bracketed cell that did better than planned (2.95 against 2.81).

At first any sample above a quarter of a slice drew the warning. That cried wolf at 240 workers of 10,000 samples and sigma 2,
which gain 5.75. Now such samples must hold over 5% of the bytes. The other warning is for samples so small that their labels
outweigh them; a test checks that it comes before the gain falls under 2.

## Corpora of a few kilobytes

The forecast cannot know how many orders the master gives, so the smallest jobs were run for real: `reshuffle bench --epochs 25` with 2 to 16 workers,
1 to 64 samples each of 100 to 16,000 bytes, and four seeds. Of those 308 jobs, 33 had an epoch over half and no warning, which then
came only for slices under 1 KiB. Orders were the least of three causes:

- Among a few samples, an unlucky epoch moves hardly any, or none, and costs as much as the others.
- A relay counts the next stream towards this epoch until it hears of the release. One epoch showed 2,068 bytes and the next 88.
- Orders came to 15 to 123 bytes a worker.

The warning now holds a quarter of the usual moved bytes, plus 200 a worker and 2 KiB, against half of what moves in an epoch that is 3.5
standard deviations short. None of the 115 jobs without a warning went over half; the worst showed 0.49, from a stream counted early.
With nine samples a worker or more, no corpus over 40 kB drew it.

## Three workers

With a spare of 2, a default budget holds the corpus only if the slice weighs a third of it. A worker with a lighter one gives up a few samples,
and is sent them again. The forecast said 0, since it never weighed that stream. With `--workers 3 --samples 3000 --sample-size 16KB --sigma 1` it
now says 91,593 bytes an epoch, and `bench` counts 91,970. With 30 samples and sigma 2 an epoch cost 0.70 of uncoded, so the warning for huge samples
applies to such jobs too. So does the one for tiny slices, where the labels of what comes again would outweigh half: 121 samples of up to 200 B cost 1.09 of uncoded.

## A few heavy samples among many light ones

A check from outside found epochs at 0.53 to 0.61 of uncoded with no warning: 4 workers, and 20 samples of just under a quarter of a slice among 140 tiny ones.
I first blamed the luck of which samples move. But planning 5,000 such jobs showed epochs over half with up to 52 heavy samples, and none from 64 up, nor with no light ones
beside them in a second scan. 64 is the least that gets lanes of its own. With fewer, a heavy sample is ringed with light ones and takes a packet to itself, and chance may put half of them in one epoch.

Thinner lanes would mend that, but would keep those samples among a handful of seats for good. So the job is warned instead, if 63 samples or fewer, and at most
half of all, hold over 85% of the bytes. Of 550 jobs around that line that got no warning, the worst epoch gained 2.2.
