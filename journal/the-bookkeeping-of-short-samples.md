# The bookkeeping of short samples

[A later entry](runs-of-short-samples.md) found what this one missed.

**The aim** was twice 0.4.0's rate in memory, at 4 KB and at 500 B. **It is missed: the rate did not move.** On a quiet machine of 32 cores, `reshuffle-roofline --rows worker_between_peers` gave 3.3 Gbit/s at 4 KB and
1.0 at 1 KB, both for 0.4.0 and for the build that [tried tiles](tiles.md#what-each-part-gave), in one run each. Accounting for runs in place of samples was not built.
[Three later runs in turn](lanes.md#measured-again), with all the other changes, gave 1.23 times 0.4.0's rate at 4 KB.

## Where the time goes

Shares of the workers' CPU with three workers, a spare of 1, TLS, and 100,000 samples of 500 B each on tmpfs. The machine was shared. Profile a build with LTO: without it, little is inlined and the picture is false.

| | before, % | after, % |
|---|---|---|
| the event loop | 30.4 | 32.6 |
| of which placing | 10.6 | 10.9 |
| the turn to a new plan, with the links idle | 16.3 | 6.6, and 2.8 on another thread |
| planning and filing vouchers, with the links idle | 7.2 | 6.3 |
| serving | 9.7 | 10.4 |
| reading back | 9.3 | 10.7 |
| listing | 7.5 | 9.0 |
| writing | 6.2 | 7.1 |
| receiving, parsing and hashing | 6.2 | 6.9 |
| in all, µs a sample and epoch | 7.1 | 5.9 to 6.3 |

The period is about the plan, the turn and the loop, one after the other. To halve it, all three must be halved. No step has a function that stands out: placing alone looks a sample up in the plan a dozen times.

## What was kept

All three shorten the turn. Their shares come from the two profiles, and none was timed by itself.

- Many extents are freed by listing the holes anew, in one pass: from 4.4% to 1.4%.
- The store frees the last slice on another thread while the new plan is made, which takes 2.8% off the idle time.
- The lists of what a plan needs are merged one at a time, so that sorted ones are not sorted again. With a tiled slice, which keeps no earlier one, that went from 2.3% to 0.7%.

## What failed

- **Letting the index grow, within its allowance, rather than fill short holes** (`fc016acb`). Among few workers many samples stay, and their records leave the index in scraps. Finding slots and reading scattered
  records then take 11% of the CPU. The file was allowed to grow until a quarter of it was free, but no share moved. Why not was not traced.

## What to try next

- Work out the next slice and its owners during the exchange: 4.7%, all of it with the links idle.
- List arrivals from the records that the write has in hand, and not from the index: about 5%.
- Admit a block to the plan with one lookup for each sample: about 2.5%.

Together those would give perhaps a third. Twice the rate needs one row for the plan and the store, and a plan that is changed in place at a turn.
