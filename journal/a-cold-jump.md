# A cold jump between peers

**The problem.** One noisy run had a jump to an unforeseen epoch take 1.4 times as long as in 0.4.0, with samples of 1 MB and cold disks.

Eight workers with slices of 60 MB and a spare of 2 shared one disk and three cores of a busy machine. Once the next epoch had arrived, their files were dropped from the cache, and all trainers asked for a far epoch.
Each cell has the range of three jumps, or of six with equal sizes. Bytes are the workers' own from `/proc`, until the last trainer had its slice.

| sizes | | to the release, s | to the last trainer, s | read, slices | written |
|---|---|---|---|---|---|
| equal | 0.4.0 | 0.48 to 0.57 | 0.52 to 0.62 | 1.06 to 1.15 | 0.74 to 0.77 |
| | now | 0.36 to 0.42 | 0.39 to 0.47 | 0.87 to 0.95 | 0.63 to 0.74 |
| a sigma of 0.5 | 0.4.0 | 0.55 to 0.61 | 0.60 to 0.70 | 1.08 to 1.09 | 0.76 to 0.77 |
| | now | 0.44 to 0.53 | **0.78 to 0.94** | 1.44 | 1.14 to 1.19 |

**The jump is no slower; the hand-over after it is.** I had suspected the direct reads by which workers now serve, but those read less. The late trainers were exactly those whose worker's file got shorter, by 4 to 12 MB, and they were 0.1 to 0.36 s late.
In 0.4.0 such a file's end was free, and the cut took at most 0.06 s. Now it also holds earlier slices, so samples must be moved and synced first. On a shared disk that waits behind the others' next exchange, which is the extra reading and writing above.

It is [the shrink of any release](three-steps-back.md#the-cold-epoch), and not of a jump. It needs a budget that falls by more than its slack, a 16th of a slice. With 60 samples a slice, the budget varies by a fifth of a slice. With 6,000 it would vary by a fiftieth (computed).

| option | why not |
|---|---|
| hand the slice over while samples move | Not built. Trainers would read stale places, and a file could still be over its budget when an epoch begins |
| more slack | Not built. It costs earlier copies, which refill a lost worker, and helps only slices of few samples |
| hand a short slice over before the next plan, as a slice of 20,000 samples is | Not built. The move would go on under the trainers, whose reads of those samples then wait for it |
| write no coming sample beyond the next budget, and cut off what lies there | Not built. The store would need a second limit, and the copies that are cut off are those that refill a lost worker |

So nothing was changed.

## On a quiet machine

Eight workers had slices of 200 MB, in samples of about 1 MB. These are the seconds of a cold jump, in three alternating runs of 0.4.0 and `7d75c460`.

| sizes | 0.4.0 | now | the medians' ratio |
|---|---|---|---|
| equal | 0.822, 0.795, 0.809 | 0.693, 0.700, 0.741 | 0.87 |
| uneven | 0.928, 1.013, 0.982 | **1.277, 1.365, 1.305** | **1.33** |

So the step back is real, and about 0.3 s at this size. A job's first plan reserves the whole budget, so the slack begins only with each worker's first shrink. Early jumps meet most of those.

The design to try next keeps the file short of the budget from the first plan on, by three standard deviations of a slice's weight and an eighth of a slice at most. With 200 samples a slice and a sigma of 0.5, a plan would then shrink a file
under once in a hundred, where an early one now does a third of the time (computed). It costs such jobs a ninth of their earlier copies. The first plan would have to know the transport, and the spread of the sizes. It was not built.
