# The grid's planner

## The problem

`ring` takes 230 s for the reference job on a clean link and 248 s at MTU 1500 with 1% loss, within 6% of the limit for uncoded storage. Its lookups replay epochs, and its slices follow the
membership, so no global batch survives a change of machines. We wanted one planner for stored XORs, 16 billion samples, weights, rounds and growth. Whatever decides slices can never change, so all
of that had to be in its first version.

## What is pinned

`GridSpec::VERSION` is in the job's record and id. `plan/tests/grid.rs` pins sixteen jobs by their slices, and `grid/tests.rs` decodes real payloads for all 36 shapes, from ticks 0 and 10^12.

- **Shapes are chosen in fixed point, with 40 bits.** The choice sums thousands of costs, and one rounding that differed would give a band another shape, and a worker another slice. The only float is the spare, which is scaled by a power of two.
  At 1,172 rows, spares of 0.25, 0.5, 1, 2, 3 and 5 gain at least 2.53, 2.98, 4.24, 6.92, 9.29 and 13.1.
- **A choice may hold for many bands.** One for each band would be 4 million choices at 2^27 rows. It now holds for one more band with each 64 that lie between it and the nearer end of the lot, so the largest samples and the last rows
  are still chosen singly. At 250,000 rows the gain is over 6.96.
- **A source is cut into equal lots of at most 2^26 ids.** A place in a lot then has 32 bits, and the keyed permutation that we had will do. A wider permutation would have been a second thing to pin. The web-scale job gets 30 lots and 20 more steps in 250,000.
  Lots are ranges of sizes, not of shards, so they give a sender no locality in the store. That would take another ranking of ids, and so a manifest that depends on the scheme.
- **A cut lot's bands go in a plain shuffle.** We had meant to spread sizes evenly over each pass. But every lot whose passes are cut is scattered, so its bands have no sizes to spread.
- **A cut lot holds back the unread part of one band,** where two whole bands would be safe in the worst case. At 312 rows in 8 rounds that is 2% of the disk in place of 8% (derived). Runs in 8 rounds fetched nothing, and one at weight 0.3 and sigma 1 fetched 0.1% of its bytes.
- **Lots first took turns by Sainte-Laguë's method.** That proved uneven for rare sources: see [even mixtures](even-mixtures.md).

A slice of 2 million out of 2 billion takes 1.3 CPU seconds from nothing, at any epoch, and 0.05 s of that goes on choosing shapes. Threads share it.

## The forecast

`plan` adds up bands, and meters a systematic sample of 4,096 braids an epoch with the code that meters `ring`'s blocks. A debug build on a busy machine took 3 to 6 s for jobs of 18 million to 16 billion samples, the comparison with `ring` included.

Forecast over the mean link bytes of epochs 5 to 10 of `bench`, for 16 workers, 64 readers and 12,800 samples of 4 KB, one run each:

| job | ratio |
|---|---|
| equal sizes; sigma 1; `uncoded` | 1.000; 1.001; 1.000 |
| multicast, MTU 1500, 1% loss | 1.004 |
| spare 0.5 | 1.018 |
| 8 rounds, at spares 2 and 0.25 | 0.999; 1.000 |
| weight 0.3 at sigma 1; three sources at 0.3, 1 and 2.5 | 0.991; 1.004 |
| between peers: 8 rounds at spare 0.25; weight 0.3 | 1.015; 0.983 |

Two of its rules are fitted to these runs, and so are not confirmed by them.

- Between peers we first left room for two unread rounds, and were 18% high. Trainers that take no time hold one, and an eighth of another is in transit.
- On disks below the layout we first sent plain the same share as did not fit, and were 86% high at 2.5 slices. With the square of that share, disks of 2.5, 2 and 1.25 slices give 1.00, 1.08 and 1.32.

## Multicast groups

One block carries all the packets that a braid sends at one time, so it has 8, 10 or 12 receivers. We had expected 7 to 9, and hyperplanes of GF(2)^9. Twelve points seldom share one of those. The share of 240 workers in the smallest group
that has them all, from 500 draws each:

| groups | 8 receivers | 10 | 12 | the stream at a spare of 2 |
|---|---|---|---|---|
| 1,022 hyperplanes of GF(2)^9 | 0.48 | 0.63 | 0.85 | 0.70 |
| 2,046 of GF(2)^10 | 0.47 | 0.51 | 0.74 | 0.62 |
| 8,190 of GF(2)^12 | 0.45 | 0.48 | 0.51 | 0.49 |
| **1,022 random sets, of densities 0.45 to 0.70** | 0.51 | 0.57 | 0.63 | 0.59 |
| 2,047 random sets | 0.48 | 0.54 | 0.60 | 0.56 |

Random sets win at any number that a switch is likely to hold, and need no more groups than `ring` has. The price is about 630 joins a worker in place of 365.
