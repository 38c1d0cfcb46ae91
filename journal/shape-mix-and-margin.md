# Mixing shapes, and the margin of spare

**The problem.** Rings of three with two epochs of side information need 2.75 slices and gain 6 before headers: 5.96 in
the forecast, which misses four minutes on the reference job. The last quarter of a slice has to be put to work, and any
other `--spare` should be too.

All gains here are the forecast's: the real planner and the workers' real disk policy, with headers counted, over 12 epochs.
Variants came from small edits to `ring/lanes.rs` and `lookahead.rs`.

    reshuffle plan --workers 240 --samples 57600 --sample-size 125000 --spare 2

**The ladder.** Two neighbouring shapes share the corpus, split by bytes. As (ring length, epochs of side information):
(2, 1), (3, 1), (2, 2), (3, 2), (3, 3) and so on to (3, 24). For large disks, rings of three and of four both gain 2.4 a
slice, three slightly sooner, and longer rings less. Only (4, 2) lies just outside that ladder. Mixed in instead of (3, 3)
it gave 6.302 against 6.295, and between +0.5% and -1.6% with uneven sizes, so it was left out.

| spare | 0 | 0.25 | 0.5 | 1 | 1.5 | 2 | 3 | 5 | 10 |
|---|---|---|---|---|---|---|---|---|---|
| `ring` | 1.99 | 2.38 | 2.94 | 3.91 | 5.00 | 6.30 | 8.68 | 13.2 | 24.9 |
| `lookahead` | 1.00 | 1.29 | 1.87 | 2.84 | 3.81 | 4.79 | 6.72 | 10.7 | 20.6 |

The reference job comes to 227.7 s, a gain of 6.30.

**Ring's margin.** It may not depend on the workers, because it decides the lanes and so the slices.

| spare used, of 2 | 1.75 | 1.85 | 1.9 | 1.93 | **1.95** | 1.97 | 2 |
|---|---|---|---|---|---|---|---|
| 240 x 240, equal | 5.96 | 6.12 | 6.21 | 6.26 | 6.30 | 6.33 | 6.38 |
| 1,000 x 120, equal | 5.97 | 6.13 | 6.21 | 6.27 | 6.30 | 6.32 | 6.39 |
| 240 x 10, equal | 5.92 | 5.92 | 5.92 | 5.92 | 5.41 | 5.32 | 5.23 |
| 240 x 1,000, sigma 1 | 5.67 | 5.85 | 5.93 | 5.98 | 6.01 | 6.04 | 6.04 |
| 240 x 240, sigma 1 | 5.49 | 5.68 | 5.75 | 5.80 | 5.80 | 5.80 | 5.70 |
| 240 x 1,000, sigma 2 | 5.00 | 5.02 | 5.12 | 5.12 | 5.09 | 5.02 | 5.00 |

(The uneven rows had more size bands than were kept; see [uneven sizes](uneven-sizes.md).)

Two guesses were wrong. I expected uneven sizes to need a wider margin, and first used 1.89 at sigma 1. That lost 1.7%:
strata balance the bytes, and the budget grows with the worker's own slice. One constant, 97.5% of the spare, serves all.
I also expected no margin to be ruinous, yet with equal sizes it scores best. I kept the margin even so. The forecast frees
each sample the moment it may, while a real worker syncs in batches and needs some room to write before it frees.

**The margin is not wasted.** With a million samples or more, 99% of the spare plans 0.4 to 1.4% better than 97.5%, so I meant to let the margin shrink with the corpus.
But while trainers hold their slice, the margin is all the room that the next stream has. On processes, three seeds in turn, 99% raised the gain from 6.14 to 6.19, and the worst
wait from 1.39-1.41 s to 1.44-1.45 s. Real trainers do take time, so it stays.

    reshuffle bench --workers 48 --samples 48000 --sample-size 8000 --rate 320Mbit --epochs 4 --train-s 2

**Is there a better shape at three slices?** The limit of 6.52 mixes (3, 2) with a sample that goes to five new owners on two
holders, for a gain of 7 on 3.2 slices. Seven samples held in overlapping pairs do that with five XORs, but then the same seven
seats must stay together for ever. Rings of three in which one sample has three holders and two have two do it as well, with
periods of 4, 5 and 5 epochs in one ring. By arithmetic that is 1.0% at 2.95 slices, for lanes that no longer keep their own
seats. Neither was built. The margin itself is worth 1.3%. [Few workers](few-workers.md) are another matter.

**Lookahead's margin** can follow the number of workers, since its window has no say in the slices. Its holdings cannot
be balanced without tying epochs together, so they vary by chance, by about
`sqrt(spare x mean squared size / squared mean size / samples a worker)` slices.

| margin, in such deviations | 0 | 0.3 | **0.6** | 0.9 | 1.5 |
|---|---|---|---|---|---|
| 240 x 240, equal | 4.70 | 4.77 | 4.79 | 4.76 | 4.65 |
| 240 x 1,000, sigma 2 | 3.89 | 4.07 | 4.09 | 4.06 | 3.88 |
| 240 x 10, equal | 3.67 | 3.97 | 4.09 | 4.04 | 3.94 |

**The route.** The order of a period's steps decides whether samples keep passing between the same two seats. The best of
64 fixed random orders is taken; for (3, 2) and (3, 3) it repeats no move. (2, 2) has only one order and does repeat, so at
spare 1 worker-to-worker moves recur 1.48 times as often as by chance. Which samples meet is unaffected, so it stays.
