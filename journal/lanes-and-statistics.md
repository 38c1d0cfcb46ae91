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
   lanes / samples a worker. At first the strata split it about in half: large samples evenly, as disks need, and small ones by chance.
   [Rations](#rations) replaced that.

Least and greatest over lags 1 to 16; the other statistics were near 1 throughout, but in the last row. Neighbours are by size here.

| workers x samples each, sigma | worker, before | halved | neighbours, before | halved |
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

## Rations

The halves were not equally real. "Worker" was off for every uneven corpus. "Neighbours" was off only because the example took
paths to be sorted by size. With sizes unrelated to paths it reads 1 under any sharing, and with classes that differ in size, 0.98
or more. So every lane should be shared evenly, and the question is how to do that without moving more seats when a worker leaves.

"Worker" here is its excess as computed from the seats, free of sampling error. Movement is mean and worst, for two seeds, over a
twelfth of the leaves and joins or more. All at sigma 1, from small edits to `ring/strata.rs`. "Exact" bands have a stratum for each lane.

| other bands | exact bands | worker: 16 x 100 | 1,000 x 120 | 240 x 240 | moved: 240 x 240 | 240 x 100 | gain: 1,000 x 120 | 64 x 30 |
|---|---|---|---|---|---|---|---|---|
| small samples by chance, as before | 2 | 5.3% | 9.4% | 3.4% | 1.52%, 1.66% | 1.76%, 2.05% | 5.75 | 5.20 |
| none | all | 0.4% | 2.4% | 0.2% | 2.46%, 2.60% | 2.63%, 2.85% | 5.82 | 5.22 |
| cells of about one seat a lane | 2 | 1.7% | 4.3% | 0.9% | 1.87%, 2.04% | 2.03%, 2.42% | 5.81 | 5.22 |
| the same | 1 | 2.6% | 4.8% | 1.1% | 1.65%, 1.76% | 1.89%, 2.08% | 5.72 | 5.15 |
| as many cells as the shortest lane has seats | 1 | 2.2% | 4.8% | 0.8% | 1.81%, 1.97% | 2.07%, 2.32% | | |
| rations, slack 0.3 | 2 | 0.9% | 3.8% | 0.4% | 1.85%, 1.94% | 1.98%, 2.17% | 5.79 | 5.21 |
| rations, slack 0.3 | 0 | 1.7% | 4.2% | 0.6% | 1.53%, 1.61% | 1.86%, 2.00% | 5.59 | 4.92 |
| rations, slack 0.5 | 1 | 1.5% | 5.5% | 0.7% | 1.58%, 1.65% | 1.78%, 1.91% | | |
| **rations, slack 0.2** | 1 | 0.9% | 4.0% | 0.3% | 1.66%, 1.74% | 1.93%, 2.06% | 5.74 | 5.21 |
| rations, no slack | 1 | 0.6% | 3.4% | 0.2% | 1.82%, 1.92% | 2.20%, 2.37% | 5.72 | 5.17 |

A stratum for every lane is the simplest, but each stratum's remainder shifts those of all later ones. Cells need no new code, but
sorted lanes differ in length, so no cell has one seat of each; they left 1,000 x 120 no room for sampling error. With rations the
bands share one stratum, and a worker passes over a seat once it has its share of that lane, plus a slack. Details that mattered:

- Rounding every ration up moved 1.3% in one job and 2.2% in the next, where a lane's share crossed a whole number and
  every worker's ration changed at once. Each worker now rounds at a point of its own.
- A fixed slack took 240 x 1,000 from 0.95% moved to 1.63%, to mend a bend of 1.6%. The slack now grows with the slices: 1.25%.
- With one exact band, 1,000 x 1,000 at sigma 2 gained 4.82 for 4.96. The band before is exact too if it has few seats: 4.90.

Measured, least and greatest over the lags. Neighbours, unrelated to size or by class, are within 0.98-1.02 before and after.

| workers x samples each, sigma | worker, halved | rationed | by size, halved | rationed | gain, halved | rationed |
|---|---|---|---|---|---|---|
| 240 x 1,000, 1 | 1.01-1.02 | 1.00-1.01 | 0.98-0.99 | 0.97-0.98 | 6.13 | 6.13 |
| 240 x 1,000, 2 | 1.01-1.03 | 1.01-1.04 | 0.98-0.99 | 0.98 | 5.13 | 5.07 |
| 240 x 240, 0.3 | 1.02-1.06 | 0.99-1.01 | 0.96-0.97 | 0.93-0.94 | | |
| 240 x 240, 1 | 1.03-1.04 | 1.00-1.01 | 0.95-0.97 | 0.93-0.94 | 5.95 | 5.96 |
| 240 x 240, 2 | 1.03-1.05 | 1.01-1.03 | 0.97-0.98 | 0.95-0.96 | 4.09 | 4.09 |
| 16 x 100, 1 | 1.05-1.06 | 1.00-1.01 | 0.93-0.95 | 0.89-0.91 | 5.75 | 5.76 |
| 1,000 x 120, 1 | 1.08-1.10 | 1.02-1.05 | 0.91-0.94 | 0.85-0.88 | 5.75 | 5.74 |

**The price.** A corpus whose paths are sorted by size now bears the whole sum, and is over 5% off at 240 samples a worker. It errs
towards slices that are too alike, as stratified sampling does on purpose. [More seats move](seats-to-workers.md), and 4 x 1,000 at
sigma 2 gains 6.44 for 6.64, over eight seeds. Fewer lanes would shrink the sum, but [cost gain](uneven-sizes.md#sorted-lanes), and were not tried again.

## Still missed: lanes with fewer seats than there are workers

No sharing mends those. At 240 x 10 of equal sizes, the second shape has six lanes of 64 seats. Gains, with the worst epoch in brackets:

| lanes of the second shape | worker, 240 x 10 | gain, 240 x 10 | 16 x 160 |
|---|---|---|---|
| **6** | 1.42-1.49 | 5.46 (5.09) | 6.17 (6.10) |
| 3 | 1.27-1.41 | 5.43 (4.85) | 6.20 (5.52) |
| 2 | 1.15-1.19 | 5.36 (4.74) | 6.20 (5.05) |
| 1 | 1.02-1.08 | 4.89 (3.47) | 5.88 (3.82) |
| none | 1.02-1.05 | 5.92 (5.88) | 5.89 (5.80) |

Only leaving it out works. But lanes may not know the number of workers, so that costs 5% to 16 workers, the likelier job for so small
a corpus. And it would mend one job, not the kind: 1,000 x 10 is 47% off too. So it stays.

## Saying so up front

A job whose slices are too short is now warned. A fixed line at 40 or 120 samples a worker would cry wolf, since few workers do well with far less:
8 x 10 and 2 x 10 are within 5%. So the excess of "worker" comes from the job's own seats. A worker with m of a lane's n seats gets back m² / n of
its samples. The sum over lanes and workers, against what independent shuffles give, is within 1% of the mean over the lags, and a test holds it to that.
It gives 48% for 240 x 10, 17% for 240 x 20, 8% for 240 x 30, and 11% for 64 x 30 at sigma 1. Company and batch-mates are bent far less, so they need no figure.
No seats are dealt for this where even chance would keep it under 1%, and no more than about a million are counted.
