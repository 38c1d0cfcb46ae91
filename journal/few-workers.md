# Few workers: keepsakes

**Keepsakes have since [been removed](what-each-mechanism-buys.md#keepsakes).** They were last in 49cc790, and came back [for heavy samples only](bugs/forecasts/heavy-tails-over-half.md).

**The problem.** At 8 workers `ring` sent 0.159 of the corpus an epoch, just as at 240, although an eighth of the samples
stay where they are. Against a cache with foresight that left us at 0.27 of its time at 16 workers, where a quarter was asked.
When two seats of a ring fall on one worker it is sent less, but a packet is saved only if *no* receiver needs it. What the
coincidences do save is disk: a sample that a worker will own twice is stored once, so 8 workers used 2.56 of their 3 slices.

**Options.**

- *A richer mix of shapes.* It changes the slices, which may not depend on the number of workers.
- *Sending whole lanes two periods ahead.* It leaves the slices alone, but a lane is a fifth of the corpus, and would swing
  the disk by 0.8 slices. Not built.
- **Keepsakes.** If each receiver holds two of x, y and z, the one packet `x^y^z` serves the ring. Among few workers, each has
  often trained on a second one in the last few epochs, and need only not delete it. Each lane takes the rings that need the
  least keeping, until every worker has spent the room that its coincidences freed in that lane. So the layout never
  needs more on average than it does with many workers, and nothing has to be tuned to the spare.

Gain with 1,000 samples of 16 KB a worker, spare 2. `bench` agreed with `plan` to 0.02% in the five jobs that were run.

    reshuffle plan --workers 8 --samples 8000 --sample-size 16000

| workers | 4 | 6 | 8 | 12 | 16 | 24 | 32 |
|---|---|---|---|---|---|---|---|
| without (007f07d) | 4.78 | 5.26 | 5.51 | 5.77 | 5.90 | 6.03 | 6.10 |
| kept for up to two periods | 8.99 | 7.85 | 6.98 | 6.37 | 6.16 | 6.09 | |
| **three** | 9.38 | 8.01 | 7.09 | 6.50 | 6.32 | 6.21 | (6.17) |
| three, and a fifth more room than was freed | 9.38 | 8.39 | 7.32 | 6.60 | 6.38 | 6.22 | |

The last row spends the margin that a worker needs to write before it frees. A job starts with three periods of made-up past, so
that epoch 0 hands out keepsakes in its one pass; without that, the first 12 epochs of 8 workers gained 6.53.

**What it costs.** To know whether *all* receivers of a ring can keep something, a worker follows whole lanes, as senders do:
about ten bytes and 0.06 microseconds an epoch for each sample of the corpus. Finding a slice does not need those tables.
Keepsakes are left out above 24 workers or 20,000,000 samples, and for samples under 4 KB unless the corpus is small.

**Two things that I got wrong first.**

- A lost keepsake was fetched plain, since no group offered it. Disks of 2.6 slices fell from 5.51 to 4.43. Now its group offers
  it, and the sender falls back to the chain of two packets: 5.58.
- The idle room had not been idle for trainers that take their time: it held the next epoch's prefetch. So keepsakes now make
  way when trainers have held a slice for two seconds and discarded none of it. Such a job sends about what it did before.

      reshuffle bench --workers 8 --samples 8000 --sample-size 16000 --rate 80Mbit --epochs 15 --train-s 5

| gain, and usual wait | no training | 5 s, slice kept | 5 s, `--discard` |
|---|---|---|---|
| no keepsakes | 5.51, 1.9 s | 5.51, 0.3 s | 5.51, 0 s |
| always kept (4f350ca) | 7.07, 1.5 s | 7.07, 1.3 s | 7.07, 0 s |
| **making way** | 7.07, 1.5 s | 5.68, 0.3 s | 7.07, 0 s |

**Telling the user.** Real training nearly always takes over two seconds, so `plan` promised most users a gain that they would
not get. The first mend printed the gain with no keepsakes at all. That is as wrong the other way: four workers have room for
both and lose nothing, where it said 4.78. So the forecast now runs the workers' own policy a second time, with the old slice
pinned until the stream reaches the horizon of all disks. Gain with 5 s of training, by the commands above:

| | 4 workers | 8 | 8, `--disk` of 4 slices | 16 |
|---|---|---|---|---|
| `plan`'s table | 9.38 | 7.07 | 7.07 | 6.32 |
| no keepsakes | 4.78 | 5.51 | 5.51 | 5.90 |
| **`plan`, while training** | 9.38 | 5.68 | 7.07 | 5.96 |
| `bench` | 9.37 | 5.68 | 7.07 | 5.96 |
