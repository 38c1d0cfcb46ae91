# Where half the bytes is out of reach

The open tests of `tests/test_plan.py` came from the review of 0.1.0, and the grid's from a tester of the disks. For each, this says what arithmetic rules out, what it does not, and what was tried. Slices may not change.

| job, as a share of uncoded delivery | `bench` | `plan` |
|---|---|---|
| the first epoch | 1.02 | 1.02 |
| samples of several slices: the mean and the worst epoch | 0.43, 0.59 | 0.43, 0.59 |
| the same with `--disk 1500kB` | 0.29, 0.52 | 0.29, 0.52 |
| a sample of nearly a slice | 0.29, 0.55 | 0.29, 0.55 |
| rows of 16 bytes | 0.52 | 0.52 |
| `structured`: most epochs, and epoch 1024 | 0.23, 0.94 | 0.22, a warning |
| `grid` with six large samples, the mean epoch | 0.68 | 0.67 |

`plan` warns of all but the first, which the promise leaves out.

## The first epoch

Disks are empty, and samples may be random bytes. So each must cross the link once, which is all that uncoded delivery sends. No scheme gets under 1.

## Heavy samples

At a release, a worker holds a slice and a spare of 2. If it is next dealt a sample of H slices, at least H - 3 must reach it, however they are coded. Uncoded delivery sends under K slices to K workers. So from H = K / 2 + 3 on, no scheme keeps both the half and the budget.

That rules out the promise for all corpora. It does not cover the tests' jobs, whose largest samples weigh 3 slices of 16 and 0.9 of 6. [Four fixes](bugs/forecasts/heavy-tails-over-half.md#what-is-left) were tried on those, and failed.

Under `grid`, six samples of 1.85 slices hold 69% of the bytes, and a spare has room for one. Two fixes were tried in the worker's policy, and measured by the forecast over 12 epochs:

| | mean | worst |
|---|---|---|
| as it is | 0.67 | 0.79 |
| heavy records stay before all light ones | 0.48 | 0.68 |
| nobody stores heavy records or hears their packets; they are fetched | 0.73 | 0.75 |

Neither keeps the half in every epoch. The first also passed the four epochs that the warning looks at, so the job would have gone over half unwarned. Both were taken out. `ring` costs 0.68 on that corpus.

### What it would take

No setting that keeps the budget helps that corpus. By the forecast, over 60 epochs:

| | mean | worst |
|---|---|---|
| `grid`, 32 readers | 0.65 | 0.79 |
| `grid`, 16 readers | 0.68 | 0.79 |
| `lookahead` | 0.72 | 0.81 |
| `ring` | 0.62 | 0.94 |
| `grid` with a spare of 3, or 4 | 0.35, 0.34 | 0.63, 0.64 |

Half leaves room for three of the six in an epoch, beside the light samples. A model of those six alone had random owners, and room on each disk for one more than it owns. Each went plain to all workers, and each kept the one that it would own soonest.
Sent only when it was missed, 1.9 went in the mean epoch, and over three in 6% of 1,200. With three sent in every epoch, ahead of need, 0.6% were still over.

So the mean could come well under half with no stripes, but that does not keep the promise for each epoch. It would also take a second scheme beside the bands, in senders, workers and the forecast: heavy samples that have their own clock and look many epochs ahead.
We have no bound that rules the half out for this corpus, and built nothing.

The sample of nearly a slice is a near miss. That job's worst epoch of 60 costs 0.55 under `ring`, 0.49 under `lookahead`, 0.44 with readers, and 0.43 with a spare of 2.5. That is one seed. To give more spare by default would break the budget.

## Rows of a few bytes

Half allows a ring six rows, of which its packets take two. Its hash takes 32 bytes, so rows under 8 bytes cannot keep the half, and with ids, sizes and keys [rows under 13](bugs/forecasts/tiny-rows-over-half.md).
The test's rows of 16 lie above that floor: addresses and frames take them 4% over. Smaller ones would move the line by a few bytes, and not remove it.

## `structured`

Each layout follows from the last, so helpers are dealt afresh in every 1024th epoch, to bound the replay. A build that never dealt afresh cost 0.22 in epoch 1024.
But a jump to epoch 100,000 then took 24 s in place of 0.6, with only 1,600 samples. That grows with samples times epochs, and every node pays it at each restart. It was taken out.

## Slices of a few hundred bytes

The test's epoch is 8,368 bytes by `plan`, so 2% is 10 bytes for each of its 16 workers. Six runs took 8,611 to 8,683, of which two thirds were the master's orders.
Those are 348 bytes for each worker in most epochs, and about 94 more in one epoch of each run, by the clock. Heartbeats add 7 bytes a second. So a machine that takes 3 s longer over an epoch moves it by 4%, and no figure from the flags alone is within 2% of both.
