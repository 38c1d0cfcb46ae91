# Why lanes bend the statistics

**The problem.** The shuffle tests must be within 5% of independent shuffles. They were on the scaled job, but reached 0.92
with uneven sizes or 120 samples a worker, and 1.5 with 10.

    cargo run --release -p reshuffle-plan --example randomness -- WORKERS SAMPLES SIGMA 2 EPOCHS

**Three causes.** Say that a worker has m seats in a lane.

1. *A sample could not take its own seat* within a period. So it met its worker again too seldom at short lags, by up to 1 / m.
   Now one sample of each lane is a ring by itself in each period. That is exactly the chance of drawing one's own seat,
   and it costs the link nothing.
2. *Lanes were every fourth or sixth id.* Samples 12 apart always shared a lane, where they compete for a worker's m seats,
   so all of the deficit fell on a few lags. Bands of equal sizes are now dealt to their lanes by a permutation.
3. *A lane is either shared evenly among the workers or not.* If it is, neighbours in it meet too seldom, by 1 / m. If its seats
   fall by chance, samples return to the workers that have many, by 1 / m. Any mix splits the same sum, which over the corpus is
   lanes / samples a worker. The strata now split it about in half: large samples evenly, as disks need, and small ones by chance.

Least and greatest over lags 1 to 16; the other statistics were near 1 throughout, but in the last row.

| workers x samples each, sigma | worker, before | now | neighbours, before | now |
|---|---|---|---|---|
| 1,000 x 120, 0 | 0.97-1.02 | 0.99-1.01 | 0.93-1.02 | 0.98-1.01 |
| 240 x 40, 0 | 0.91-1.03 | 1.02-1.03 | 0.80-1.02 | 0.97-0.99 |
| 240 x 240, 1 | 0.94-1.01 | 1.03-1.04 | 0.92-1.01 | 0.95-0.97 |
| 240 x 240, 0.3 | 0.96-1.03 | 1.02-1.06 | 0.91-1.01 | 0.96-0.97 |
| 16 x 100, 1 | 0.94-1.03 | 1.05-1.06 | 0.83-1.01 | 0.93-0.95 |
| 1,000 x 120, 1 | 0.97-1.11 | 1.08-1.10 | 0.83-1.03 | 0.91-0.94 |
| 240 x 10, 0 | 1.06-1.50 | 1.42-1.49 | 0.52-1.17 | 0.89-0.95 |

The worst lag is better nearly everywhere, but with uneven sizes the typical lag is a little further from 1 than it was.
With every sorted lane shared evenly, 240 x 240 at sigma 1 read 1.01-1.03 and 0.94-0.95.

**Still missed: the last three rows, and the fourth by a point.** Only fewer lanes would mend them, and lanes may not know the
number of workers. The last row has six lanes of 64 seats for 240 workers. Leaving out that second shape for corpora so small
would cost 5% of the gain of 16 workers with 160 samples each, which is the likelier job for such a corpus.
