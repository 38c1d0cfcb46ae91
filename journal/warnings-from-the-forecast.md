# Warnings from the forecast

**The problem.** `ring` promises at most half the bytes of uncoded delivery, unless the job is warned as it starts. Five of the seven
warnings came from [formulas with ten fitted constants](a-forecast-from-the-real-planner.md#corpora-of-a-few-kilobytes), each added when a
job was found that the others missed. Nobody could tell what they still missed, and any change to the planner or the headers made them stale.
They were last in c4e14e6. The other two, on costly jumps and short slices, were already worked out by the real code, and stay.

**Options.**

- *The whole forecast, in `up` and the master.* The reference job's takes 6 s on 32 cores and 0.8 GB. Not built.
- *Warning only once an epoch has gone over half.* It is exact, but not up front. Not built.
- **A short forecast**, of the job or of a copy scaled down to about 17,000 samples. Each sample of the copy is the mean of a run of
  like sizes, so a heavy tail keeps its part of the bytes. The cause is found by forecasting again: with the default disk, with long slices of equal
  samples, and with equal samples alone. It takes 0.06 to 0.35 s of one core for a job that gets no warning, and up to about a second otherwise.

**How it was judged.** 4,187 random jobs: 2 to 240 workers, 2 to 3,000 samples each, 40 B to 1 MB, sigma 0 to 2.5 or a few samples 300 times
the rest, and in nearly half of them a `--disk` of 1.5 to 4 slices. The truth is the worst epoch of a forecast of the job itself, with 100 bytes of orders a worker: over
150 to 1,000 epochs, or 12 for the 200 large jobs. So this judges the shortcut, and not the forecast, which [has its own errors](a-forecast-from-the-real-planner.md#against-real-processes).

| jobs warned of; by their worst epoch's part of uncoded delivery | under 0.3 | to 0.4 | to 0.5 | over half |
|---|---|---|---|---|
| all jobs | 1,163 | 370 | 337 | 2,317 |
| the formulas | 108 | 250 | 315 | 2,295 |
| an epoch of the short forecast is over half | 25 | 6 | 28 | 2,241 |
| **one is over 0.45, or the mean plus 4.5 standard deviations is over half** | **30** | **20** | **213** | **2,309** |
| the mean plus 5 is over 0.45 | 35 | 85 | 302 | 2,315 |

The chosen row misses 8 jobs where the formulas missed 22, and raises 50 false alarms under 0.4 where they raised 358. The 8 have 5 workers or fewer, and
a rare bad epoch. None of the 51 large jobs over half was missed. The last row misses fewer still, but withdraws the promise from ordinary small jobs, such as 4 workers with
40 samples each and sigma 1, whose worst epoch in 4,000 was 0.37 to 0.46 with four seeds. A test holds that job to be promised, and so set the 4.5.

**Wrong guesses.**

- I first tested the slack in bytes, half of uncoded less the link's. Where disks hold the whole corpus and sizes are very uneven, that varies so
  much upwards that its mean less four deviations was negative, in jobs that send next to nothing. The ratio has no such tail.
- No forecast of 96 epochs sees the one in hundreds in which a corpus of 6 or 8 samples moves none. A corpus of under 16 samples is simply warned of.
- Looking for uneven sizes before tiny ones advised splitting samples of 120 bytes.
- A test held that 12 workers with samples of 150 B need a warning on disks of 2.7 slices. That was a false alarm: `reshuffle bench --workers 12
  --samples 1200 --sample-size 150 --disk 40500 --epochs 20` sends 0.28 of uncoded at worst. The test now uses a job that does go over.

**What is left.** The copy knows only the mean size of each run, so it overlooked padding among rows that compress unevenly, [until it was given their bounds](bugs/forecasts/no-warning-of-padded-rows.md). And the warning of huge samples no
longer comes where only a jump would suffer from them.
