# Random access to rings

**The problem.** A period's seats are defined by the period before it. Yet a worker must find its slice for any epoch
without a table of the corpus, epoch 1,000 of a running job must cost no more than epoch 10, and a job may jump anywhere.

**Options.**

- *Replay from epoch 0 on every question.* No state, but the cost grows with the epoch: 4 s a slice at epoch 1,000 of the
  reference job, and no bound after that.
- *Rings made by translations in an abelian group.* Translations commute, so any epoch is a sum away, with no replay at
  all. It was considered and not built. All rings of a period would be shifted copies of one another, which is much weaker
  randomness than a fresh permutation, and a lane would need exactly c^m samples for rings of c.
- *Cursors and eras*, which is what was built.

**Cursors.** All that a period inherits is who sat where in its two or three source epochs. A worker keeps that for its own
seats only, and moves it on with two evaluations of a keyed permutation for each seat and source. A sender keeps it for
whole lanes, as 16-bit tables, which is why a lane has at most 65,536 samples. A step is a bijection, so going back one
period costs the same as going forward. Tables are built when a segment first touches their lane, and a segment is a
contiguous range of rings, so a sender with contiguous segments pays only for its share.

Tables are cached up to 256 MB. Senders go round the same lanes again and again, so evicting the oldest entry would miss
every time; the newest goes instead, and a share that does not fit replays only the excess.

**Eras.** Every 256 periods a lane restarts from fresh permutations and sends one period plain. Lanes restart at different
times and none before epoch 1,024, so a jump replays little more than 500 periods at the usual shape. By arithmetic a
restart costs its lane half as much again for one period, or 0.2% on average. The first plan was 1,024 periods; 256 makes
far jumps four times cheaper, and every change of membership is such a jump for the planner. On a job with only ten lanes,
the rare epoch with a restart sends [up to 44% more](a-month-in-minutes.md).

**Figures.** One thread of a 32-core AMD EPYC VM, with other work running.

    cargo run --release -p reshuffle-plan --example scale -- WORKERS SAMPLES 0 EPOCH SENDERS

| job | epoch | a worker's slice: from nothing, then the next | a sender's step: from nothing, then steady | sender's peak memory |
|---|---|---|---|---|
| 240 workers, 18,000,000 samples, 1 sender | 10 | 0.12 s, 0.04 s | 1.3 s, 0.7 s | 86 MB |
| | 1,000 | 4.1 s, 0.04 s | 10 to 14 s, 0.5 s | 86 MB |
| | 2,040 | 2.6 s, 0.04 s | 5 to 6 s, 0.6 s | 86 MB |
| 10,000 workers, 1,000,000,000 samples, 32 senders | 100 | 0.76 s, 0.06 s | 3 to 5 s, 1.1 to 1.6 s | 129 MB |
| the same with 8 senders, so that the cache is full | 100 | | 13 to 15 s, 5 to 13 s | 276 MB |

The worker's process peaks at 13 MB in the larger job. A sender pays "from nothing" for a period's worth of epochs, as each
phase's lanes come up.

**The permutation** is a Feistel network on a nearly square grid, with cycle walking, so it takes any size and needs no
table. Up to 16 values get an exact shuffle instead, since a grid that small mixes poorly. Replay first asked it for one
value at a time, and the 32-sender step above took 13 s from nothing. A round only rotates rows or columns, so a whole
permutation can be had by rotating a table, which brought that to about 4 s.
