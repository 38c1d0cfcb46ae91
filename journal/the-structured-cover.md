# The structured cover

**The problem.** `structured` is the published idea with whole samples as its pieces: each sample lives on its owner
and on `spare` helpers, and a packet serves every worker of a group. The papers cut samples up so that every group is
complete. With whole samples, partners have to be found. Every sender and worker must find the same ones without
talking, in tens of milliseconds for 57,600 samples and in reasonable time for 18 million.

All figures are from one shared 32-core AMD EPYC VM. Gains count headers and keep the disk budget.

    reshuffle plan --scheme structured --workers 16 --samples 64000 --sample-size 16KB --json

## The search

Transfers are taken from the largest sample to the smallest. Each fits a few *teams*: its receiver and some of its
holders. If a transfer is already waiting for every other member of one of them, they make a clique. Otherwise it waits
in all of them. What is left tries the next smaller size, then cycles of three, of four and of up to 32, then goes plain.

I took one part out at a time. Columns are workers and spare, with 4,000 samples a worker of 16 KB, except the scaled
job (240 workers, 240 samples each) and the last (240 workers, 1,000 each, log-normal sigma 1).

| gain | 4, 2 | 4, 1 | 16, 2 | scaled, 2 | scaled, 0 | uneven, 2 |
|---|---|---|---|---|---|---|
| all parts | 11.41 | 4.33 | 4.02 | 1.95 | 1.68 | 1.77 |
| no clique above a pair | 5.89 | 2.96 | 2.29 | 1.95 | 1.68 | 1.78 |
| no cycles | 11.41 | 4.33 | 4.02 | 1.85 | 1.31 | 1.77 |
| the first cycle found, of any length | 11.41 | 4.33 | 4.02 | 1.91 | 1.50 | 1.77 |
| transfers in random order, not by size | 11.41 | 4.33 | 4.03 | 1.95 | 1.68 | 1.32 |
| no limit on a worker's helper copies | 10.91 | 4.23 | 3.96 | 1.94 | 1.68 | 1.75 |

Few workers live on large cliques, many on pairs and short cycles. Size order is free, and worth a third on uneven sizes.

## The layout

Under the published update a worker's count of helper copies wanders, and the disk has no slack for that. So the old
owner takes a vacant helper's place only if it has room. A place that stays vacant is offered to each later owner as it
hands the sample on, which costs the link nothing. The scaled job's payload gain is 1.953 in epoch 1 and 1.952 in epoch 1,023.

That rule makes each layout depend on the last, so a node that starts late replays the updates. Helpers are dealt afresh
every 1,024 epochs to bound this. For the scaled job the longest replay took 6 s, and epoch 1,024 costs one pass.

**A wrong guess.** With four workers nearly every outgoing sample is side information, and cannot be freed early. I expected
disks to overflow in mid-step, so I left a margin of four samples and put off each group until its receivers had room.
Then the forecast arrived, and showed that the worker's own policy copes: it gives up a helper copy and fetches it again.

| workers, spare, sigma | 4, 2, 0 | 4, 2, 1 | 4, 0, 1 | 16, 0, 1 (1,000 each) | scaled |
|---|---|---|---|---|---|
| ordering and margin | 11.41 | 9.43 | 1.89 | 1.70 | 1.95 |
| neither | 11.37 | 9.41 | 1.88 | 1.66 | 1.95 |

At most 2% did not justify ninety lines in a baseline, so both are gone.

## Speed

A step of the scaled job takes 34 ms. The reference job's first took 85 s, two thirds of it waiting on memory in a general
hash map of seven million queues. `queues.rs` keeps a team's queues side by side and touches those of 32 transfers before it
uses any, which made it 40 s with the very same groups. Keeping each transfer's receiver beside it, and no longer scanning
the layout for a worker's arrivals, brought the whole forecast to 27 s. It needs about 1 GB.

With a large spare a transfer fits thousands of teams, so it tries only up to 36, made of the holders nearest its receiver.
The scaled job's payload gain is 2.6 with a spare of 8, and 3.8 with 40: more disk does little for this scheme.

## On real processes

    reshuffle bench --scheme structured --workers 8 --samples 32000 --sample-size 16KB --epochs 13

| workers, spare | payload, in slices an epoch | the papers' worst-case optimum |
|---|---|---|
| 4, 0 | 1.51 | 3 |
| 4, 1 | 0.69 | 1 |
| 4, 2 | 0.26 | 0.33 |
| 8, 2 | 1.31 | 1.67 |
| 16, 2 (8 KB samples) | 3.68 | 4.33 |

We can be under the optimum because it is for the worst shuffle, and ours are random. The reference job gains 2.91 by the
forecast, which is the papers' 3 and no more. [The forecast](a-forecast-from-the-real-planner.md) has all four schemes.
