# Even mixtures

## The problem

The guide said that any stretch of steps has a mixture's proportions to within about two samples. The check of promises found 8.1, with 10 readers and 4 rounds, and blamed the rounds:
each took whole rows of each source, and had a pattern of its own.

That was only half of it. Readers entered one Sainte-Laguë pattern at consecutive places. So all V of them came to a rare source's row within V steps, with rounds or without,
and two sources of nearly equal shares beat against each other. The one mixture that we had tested happened to do neither.

Three things must hold at once. Each reader takes one sample a step. Each gets exactly one sample of each row. And the sum over readers stays even.

## The options

The worst stretch, in samples, over 12 random mixtures each: of all readers together, and in brackets of one reader. From a model in NumPy, but for the last column, which is a bound.

| sources, readers, steps | one pattern, entered at consecutive places | a tree of Bresenham lines, with a phase for each reader | systematic sampling, rotated by a golden step | **edge colouring** |
|---|---|---|---|---|
| 2, 64, 1,000 | 9.8 (1.0) | 1.0 (1.0) | 3.2 (4.3) | under 2 (under 2) |
| 4, 64, 1,000 | 59.9 (2.3) | 4.5 (1.9) | 3.4 (4.3) | the same |
| 8, 1,000, 300 | 70.2 (2.8) | 29.2 (2.2) | 3.3 (3.5) | the same |
| 16, 64, 1,000 | 59.9 (2.5) | 13.9 (2.4) | 3.3 (4.2) | the same |

- The tree is exact at its root, by Hermite's identity. Below that, the readers who are ahead form ever more ragged sets, and no choice of phases that we tried is even on all of them.
- The rotation needs no table, and its error does not grow with readers or sources. But it grows with the logarithm of the steps: 6 to 8 samples at 300,000, even with the best of 1,024 strides.
- **Edge colouring** is exact. Divide each step among the sources by earliest deadline, so that each has its quota rounded up or down. Steps and rows then form a V-regular bipartite graph, which has a
  colouring with V colours. A worker needs only its own readers', so it halves the graph along Euler cycles, log V times. A team of odd size first loses one perfect matching, found by random walks.

## What it changed

- **A step has no formula any more,** so a sender cannot know which source a reader has at a step. It need not: every reader is within one row of a source's exact share, so an early start sends each row at the first step at which anybody may want it.
- **The order no longer knows of rounds.** A round delivers its share of each lot rounded *up*, so some readers get one row of a source a round before they read it. The worker keeps those as it does any unread sample.
- Lots of one source are shuffled together, and so a job of one source has no table at all. Before, every node sorted one of 8 bytes a step for each leg.

## Weights

An epoch reads whole rows, and the holes of a scattered lot fall anywhere. With the number of rows rounded down, a source could lag its weight by V - 1 samples for the rounding and as many again for holes.
It is now rounded up where the lag would be over V. We did not cut rows between epochs: readers would have unequal numbers of steps, or a pass more than V - 1 holes.
