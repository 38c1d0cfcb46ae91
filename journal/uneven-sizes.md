# Uneven sample sizes in rings

**The problem.** Sizes hurt twice. XOR pads to the longer sample, and workers' disks fill unevenly, so that some side
information does not fit. With nothing done but chaining each ring in order of size, log-normal sizes of sigma 1 take the
gain from 6.3 to about 5.

Gains are the forecast's, with the disk budget kept and headers counted: 240 workers, mean 16 KB, spare 2, 12 epochs.
Columns give samples a worker and sigma. Variants came from small edits to `ring/lanes.rs`.

    reshuffle plan --workers 240 --samples 240000 --sample-size 16000 --sigma 1

## Padding: bands of like size

Ids are in order of size, so a band is a range of ids. There is always one cut between the two shapes.

| further cuts | 1,000, 0.3 | 1,000, 1 | 1,000, 2 | 240, 1 |
|---|---|---|---|---|
| 0 | 5.78 | 5.07 | 4.11 | 4.96 |
| 3 | 6.07 | 5.69 | 4.77 | **5.63** |
| 6 | 6.13 | 5.86 | 4.94 | 5.80 |
| 7 | **6.14** | **5.90** | **4.96** | |
| 12 | 6.18 | 6.01 | 5.09 | 5.94 |
| 48 | 6.22 | 6.16 | 5.22 | 6.06 |

More is always cheaper, but a sample never leaves its lane, and thin lanes send it back to the same worker too often. My
first rule, `sqrt(samples) / 40` cuts, gave 12 here and made that up to 6% likelier than chance. `sqrt(samples) / 64`
(in bold) makes it 2%, for 2% of the gain. Large corpora get both: 10,000,000 samples at sigma 2 on 1,000 workers gain 6.00.

Where to cut, with 12 cuts and no size strata:

| | 1,000, 1 | 1,000, 2 |
|---|---|---|
| equal numbers of samples | 5.79 | 4.40 |
| equal bytes | 5.94 | 4.72 |
| **each cut where it saves the most expected padding** | 5.96 | 4.77 |

Equal bytes is nearly as good on log-normal sizes. The greedy rule was kept because it also finds the jump in a corpus of
small labels and large images, and makes no cut when sizes are equal.

## Disk: strata of seats

The first few cuts also divide the seats into strata, of which every worker gets an equal share.

| with 12, 12 and 6 cuts | 1,000, 1 | 1,000, 2 | 240, 1 |
|---|---|---|---|
| no strata, seats drawn singly | 5.93 | 4.68 | 5.45 |
| a stratum for each shape | 5.96 | 4.77 | 5.62 |
| and 1 size cut | 5.99 | 4.93 | 5.71 |
| **and 3 size cuts** | 6.01 | 5.09 | 5.80 |
| and 6 size cuts | 6.01 | 4.99 | 5.74 |
| 3 size cuts, but the richer shape on the largest samples | 5.96 | 4.73 | 5.71 |

I expected more strata always to help. Past three they do not, and each adds to what a change of membership moves: at 240
samples a worker the worst was 1.5% with no size cuts, 1.9% with three and 2.2% with six. Giving the shape with more
copies to the smallest samples costs nothing and is worth up to 8%. A wider margin of spare was tried too, and does not
pay; see [the margin](shape-mix-and-margin.md).

Not built: splitting large samples into equal pieces. It would end padding, but a slice holds whole samples, so all pieces
of one sample must travel the same seats, and they would need ring-mates with as many pieces: bands again.

## Does it always halve the bytes?

The forecast was swept over 2, 3, 4, 5, 6, 8, 16, 64, 240 and 1,000 workers; 10, 11, 30, 100, 1,000 and 10,000 samples
each, up to 300,000 in all; and sigma 0, 0.25, 0.5, 1, 1.5 and 2. Jobs under 2,000 samples ran with ten seeds; jobs under
20,000 ran 40 epochs and the rest 12.

- In the 1,002 jobs where no sample exceeds a quarter of a slice, the worst single epoch gained 2.65.
- Of the other 1,008, 310 had an epoch under 2. Each of those has a sample of over 0.55 slices. The worst epoch gained
  0.54, which is worse than uncoded.
- Larger jobs at sigma 2, worst epochs: 5.75 for 240 x 10,000; 4.67 for 1,000 x 1,000; 5.87 for 1,000 x 10,000.
