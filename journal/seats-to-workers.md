# Seats to workers

**The problem.** A shuffle puts samples in seats, and the membership gives seats to workers. That second map has to be
balanced to one seat, depend only on the set of names, give one worker its seats without a table of the corpus, and move
at most 2% of samples when one worker of 240 comes or goes. The least possible is 0.42%.

`ring` adds a need. A seat stands for 4, 3, 2 or 2 copies on disk, by the phase of its lane, and for 6, 5, 4, 3, 3 or 3 in
the richer shape. A worker with a random mix of seats overflows in some epochs, and every copy that does not fit costs a
plain send, six times the usual price.

**The method.** Seats are grouped into cells. In each round, every worker that still lacks seats picks a cell by a hash of
its name and the round, and takes what is left of it. When a worker leaves, nobody's picks change, but a freed cell lets
its taker stop earlier, which frees another cell, and so on. The fewer cells a worker has, the longer these chains are.
So every kind of balance is paid for in movement.

240 workers and 57,600 equal samples, spare 2. Movement is over every worker leaving and 240 others joining, for two or
four seeds. Gains are the forecast's, with the disk budget kept and headers counted; the worst of 12 epochs is in brackets.
Rows other than the chosen one came from small edits to `ring/lanes.rs`.

    cargo run --release -p reshuffle-plan --example movement
    reshuffle plan --workers 240 --samples 57600 --sample-size 125000

| cells | moved: mean, worst | gain | gain, 1,000 workers x 120 |
|---|---|---|---|
| single seats (what the independent shuffle uses) | 0.77%, 0.85% | 6.19 (6.10) | 6.04 (5.85) |
| single seats, a quota for each shape | 0.92%, 0.99% | 6.20 (6.11) | 6.04 (5.88) |
| 12 seats that span both shapes | 1.54%, 1.74% | 6.27 (6.25) | 6.19 (6.12) |
| 24 seats that span both shapes | 1.69%, 2.02% | 6.29 (6.29) | 6.28 (6.25) |
| **one seat of every phase, a quota for each shape** | 1.30%, 1.47% | 6.30 (6.29) | 6.30 (6.30) |

Single seats with a wider margin instead (2.9 slices) reached 6.19 (6.16). The chosen row costs half a percent of the
corpus once per change of membership, and saves 2% to 4% of the bytes of every epoch.

**Details that mattered.**

- My first cells were runs of consecutive seats. Consecutive ids have like sizes, so such a cell would have multiplied a
  worker's luck with sizes by four. Seats are now dealt round the cells like cards, and the number of cells is one more
  than a multiple of the phases. A cell then has every phase and spans all sizes of its stratum.
- A stratum has at most 65,536 cells, about a megabyte, however large the corpus.
- Each stratum leaves a remainder, and who gets it changes with the number of workers. Strata hand out their remainders
  from opposite ends of one hash order, so that two of them never displace each other.

**Where 2% does not hold.** Chains get longer as slices get shorter, and uneven sizes add up to three strata.

| samples a worker, of 240 | `ring`, equal sizes | `ring`, sigma 1 | independent |
|---|---|---|---|
| 1,000 | | 1.21%, 1.26% | 0.75%, 0.80% |
| 240 | 1.30%, 1.47% | 1.72%, 1.93% | 0.77%, 0.85% |
| 100 | 1.58%, 1.82% | 2.37%, 2.66% | 1.06%, 1.19% |
| 10 | 2.28%, 3.33% | | 1.72%, 2.33% |

The worst figures are the worst seen, not bounds.

**Since [sorted lanes](uneven-sizes.md#sorted-lanes).** Lanes are now runs of consecutive seats, and a cell still has one of
each. The small samples of an uneven corpus go seat by seat. Strata hand out their remainders shortest first, because a change of
membership shifts each remainder by its stratum's seats a worker, and all later ones with it. Mean and worst, one seed:

| workers x samples each | equal sizes | sigma 1 |
|---|---|---|
| 240 x 1,000 | | 0.95%, 0.99% |
| 240 x 240 | 1.30%, 1.42% | 1.56%, 1.66% |
| 240 x 100 | 1.63%, 1.89% | 1.77%, 2.05%; longest first, 2.54% |
| 120 x 1,000 | 1.51%, 1.61% | |
| 120 x 240 | 2.12%, 2.36% | 2.25%, 2.39% |

Equal sizes are as before. Single seats would bring 120 x 240 under 2%, for 2% more bytes in every epoch, so it stays over.
Under 50 workers one slice alone is more than 2%.

**Since [rations](lanes-and-statistics.md#rations).** Small samples no longer go by chance: a worker takes little more than its share
of each lane. Equal sizes are as before. At sigma 1, mean and worst of two to four seeds:

| 240 x 1,000 | 240 x 240 | 240 x 100 | 120 x 240 |
|---|---|---|---|
| 1.25%, 1.39% | 1.69%, 1.90% | 1.86%, 2.06% | 2.77%, 3.03% |

Very uneven corpora now hand out some [remainders by bytes](uneven-sizes.md#remainders-by-bytes). About as many seats move as before.
