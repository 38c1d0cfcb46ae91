# Uneven sample sizes in rings

**The problem.** Sizes hurt twice. XOR pads to the longer sample, and workers' disks fill unevenly, so that some side
information does not fit. With nothing done but chaining each ring in order of size, log-normal sizes of sigma 1 take the
gain from 6.3 to about 5.

Gains are the forecast's, with the disk budget kept and headers counted: 240 workers, mean 16 KB, spare 2, 12 epochs.
Columns give samples a worker and sigma. Variants came from small edits to `ring/lanes.rs`.

    reshuffle plan --workers 240 --samples 240000 --sample-size 16000 --sigma 1

The first two sections are the first design, last seen at 376f69b. [Sorted lanes](#sorted-lanes) replaced it.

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

## Sorted lanes

A band has a lane for each of four phases, and all four held the same spread of sizes. What bends the statistics is the
number of lanes, so three quarters of that price bought nothing. Now a band is sorted and cut into lanes of equal bytes.
Epochs still cost the same, and the padding is that of four times as many bands. So there are fewer cuts than before,
`sqrt(samples) / 96`, and both the gain and [the statistics](lanes-and-statistics.md) improve.

| workers x samples each, sigma | before | now | worst epoch, before and now |
|---|---|---|---|
| 240 x 1,000, 0.3 | 6.14 | 6.22 | 6.14, 6.20 |
| 240 x 1,000, 1 | 5.90 | 6.13 | 5.89, 6.10 |
| 240 x 240, 1 | 5.63 | 5.95 | 5.54, 5.74 |
| 240 x 1,000, 2 | 4.96 | 5.13 | 4.74, 4.65 |
| 240 x 240, 2 | 3.88 | 4.09 | 3.61, 3.32 |
| 1,000 x 120, 1 | 5.61 | 5.75 | 5.47, 5.30 |
| 64 x 30, 1 | 4.77 | 5.25 | 4.49, 3.97 |

The price is in the last column. The very largest samples now share one phase, so where they are a good part of a slice,
epochs differ more. Variants on the way, each against its own starting point:

| variant | 240 x 240, 1 | 240 x 1,000, 2 | 16 x 100, 1 |
|---|---|---|---|
| sorted lanes with the old strata | 5.86 | 4.83 | 5.32 |
| **each lane of the last two bands a stratum** | 6.02 | 4.91 | 5.31 |
| from here on with the largest samples sent first; thinnest lane 64 | 6.03 | 4.97 | 5.34 |
| 32 | 6.03 | 5.10 | 5.67 |
| **16** | 6.03 | 5.09 | 5.77 |
| 8 | 6.03 | 5.16 | 5.78 |
| 16, and every lane a stratum | 6.03 | 5.13 | 5.78 |
| 16, and **single seats in the bands of small samples** | 6.00 | 5.10 | 5.75 |

Single seats lose a little, but mend the statistics and move fewer samples when a worker leaves. One cut fewer, for the
statistics again, then took 6.00 to 5.95. [Rations](lanes-and-statistics.md#rations) have since replaced the single seats.

**What is left at sigma 2 is disk, not padding.** With roomy disks 240 x 1,000 gains 6.02 and 240 x 240 gains 5.84. Their
largest samples are as big as a slice. A leaner shape for those would need to know the number of workers, which lanes may not.

**Thought through and not built.**

- *Using the padding.* In a ring of sizes a <= b <= c, whoever holds a lacks b + c bytes, and the chain sends just that.
  A broadcast costs the same however few need its tail, and pairing tails of two rings needs receivers that hold samples of both.
- *Sliding windows of size within a wide lane.* A sample would soon meet its own old seats again, as often as in a band of
  about the window's width. By arithmetic that buys a third, where sorting buys four times.

## Does it always halve the bytes?

These figures are of the first design; [the forecast's sweep](a-forecast-from-the-real-planner.md) has the present ones.

The forecast was swept over 2, 3, 4, 5, 6, 8, 16, 64, 240 and 1,000 workers; 10, 11, 30, 100, 1,000 and 10,000 samples
each, up to 300,000 in all; and sigma 0, 0.25, 0.5, 1, 1.5 and 2. Jobs under 2,000 samples ran with ten seeds; jobs under
20,000 ran 40 epochs and the rest 12.

- In the 1,002 jobs where no sample exceeds a quarter of a slice, the worst single epoch gained 2.65.
- Of the other 1,008, 310 had an epoch under 2. Each of those has a sample of over 0.55 slices. The worst epoch gained
  0.54, which is worse than uncoded.
- Larger jobs at sigma 2, worst epochs: 5.75 for 240 x 10,000; 4.67 for 1,000 x 1,000; 5.87 for 1,000 x 10,000.

## Where the bytes still go

In percent of the corpus an epoch, at 2f3c83b. Equal sizes need 15.78 for payload, and headers are 0.11 in every job. Padding is
what roomy disks send beyond that, and disk is what the default budget adds: nearly all of it plain fetches, not extra packets.
"At best" is the disk's part if workers knew every size and could keep any fraction of a sample.

| workers x samples each, sigma | gain | padding | disk | at best | spread of workers' mean side information, in slices |
|---|---|---|---|---|---|
| 240 x 1,000, 1 | 6.13 | 0.35 | 0.01 | 0.01 | 0.02 |
| 240 x 240, 1 | 5.96 | 0.60 | 0.21 | 0.21 | 0.04 |
| 1,000 x 120, 1 | 5.74 | 0.44 | 1.08 | 1.03 | 0.08 |
| 240 x 1,000, 2 | 5.07 | 0.63 | 3.07 | 2.70 | 0.19 |
| 240 x 240, 2 | 4.09 | 1.09 | 7.29 | 4.94 | 0.39 |

Padding falls only with more lanes, which the statistics forbid. The disk policy is near its best. The trouble is in the last column,
against a margin of 0.06: the top lanes have fewer seats than there are workers, and a seat stays with its worker. So the same
workers overflow in every period, while the rest have room unused. Without changing slices, little helped:

| | 1,000 x 120, 1 | 240 x 1,000, 2 | 240 x 240, 2 | 64 x 240, 1.5 |
|---|---|---|---|---|
| as it was | 5.74 | 5.07 | 4.09 | 5.58 |
| choosing what to give up before the stream, so that a huge copy spares the small ones | 5.74 | 5.07 | 4.09 | 5.60 |
| offering each sample again in mid-period, so that one packet serves both owners that gave it up | 5.67 | 5.06 | 4.12 | 5.51 |
| that only for lanes of samples over a tenth of a slice, whose copies then go first | 5.72 | 5.14 | 4.15 | 5.48 |
| over a quarter | 5.74 | 5.14 | 4.19 | 5.60 |

A second offer pays only if both owners are short by most of a sample. At its best it made the worst epochs 3% worse, and was not kept.

## Remainders by bytes

A stratum's remainder went to the workers with the fewest seats, so one with a seat of 0.75 slices got as many other large seats as
anybody. Now, below the last band, it goes to those with the fewest bytes, and the smallest samples even out the count. Every share of
an exact lane is still the even one rounded up or down, so the statistics stay. Bands are also exact while they hold a 64th of the seats.

Three seeds that were not tuned on, before and now. "Worker" is the excess computed from the seats, and movement is the mean over eight leaves.

| workers x samples each, sigma | gain | worst epoch | worker | moved |
|---|---|---|---|---|
| the three jobs of sigma 1 above | the same | the same | the same | the same |
| 1,000 x 300, 1.5 | 5.41, 5.46 | 5.16, 5.23 | 3.1%, 3.1% | 0.71%, 0.71% |
| 240 x 1,000, 2 | 5.09, 5.38 | 4.64, 4.76 | 1.2%, 1.2% | 1.25%, 1.12% |
| 240 x 240, 2 | 4.07, 4.19 | 3.30, 3.47 | 1.4%, 1.4% | 1.35%, 1.34% |
| 1,000 x 120, 2 | 3.44, 3.54 | 2.95, 3.06 | 7.0%, 7.0% | 0.74%, 0.73% |
| 1,000 x 1,000, 2, one seed | 4.94, 5.34 | 4.61, 5.02 | 2.0%, 2.1% | 0.80%, 0.69% |

I expected that weighing each epoch of the period apart would do much better than plain bytes, since lanes peak in turn. It did not,
nor did going over the choices again. Going by bytes within the last band too cost 1,000 x 120 at sigma 1 half a percent.
Shapes with a period of two won or lost up to 1%, and are left alone. More gain is to be had, but for more movement or bent statistics:

| not taken | job | gain | price |
|---|---|---|---|
| the richer shapes too | 240 x 100, sigma 2, spare 5 | 5.74 to 6.92 | moved 1.69% to 1.93% |
| | 1,000 x 1,000, sigma 2, spare 4 | 8.31 to 8.86 | moved 0.62% to 0.83% |
| exact bands up to a 16th of the seats | 1,000 x 300, sigma 1.5 | 5.46 to 5.60 | moved 0.71% to 0.79% |
| every band but the first exact | 1,000 x 120, sigma 1 | 5.74 to 5.88 | moved 0.69% to 1.09% |
| that, and shares one seat off the even one | 1,000 x 120, sigma 1 | 5.74 to 6.00 | moved 1.64% |
| | 240 x 240, sigma 2 | 4.21 to 4.40 | moved 1.34% to 2.01%, worker 1.4% to 2.9% |

On real processes the gain went from 3.48 to 3.63, and the worst epoch from 2.94 to 3.16; `plan` says 3.55 and 3.73.

    reshuffle bench --workers 240 --samples 24000 --sample-size 4000 --sigma 2 --epochs 13

With 1,000 samples a worker, three seeds in turn on an idle machine of 32 cores. The third pair lost more to idle spells than the bytes won, and I do not know why.

    reshuffle bench --workers 240 --samples 240000 --sample-size 8000 --sigma 2 --rate 1600Mbit --epochs 9

| | gain | worst epoch's | mean period, s | worst, s |
|---|---|---|---|---|
| `2f3c83b` | 5.15, 5.11, 5.15 | 4.57, 4.53, 4.57 | 2.01, 2.02, 2.12 | 2.19, 2.18, 2.27 |
| `9b70aa8` | 5.47, 5.43, 5.40 | 5.01, 4.98, 4.75 | 1.91, 1.93, 2.22 | 2.02, 2.08, 2.50 |
