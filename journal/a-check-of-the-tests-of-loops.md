# Are the new tests of loops as strict?

An independent check compared the tests of [commits](the-position-is-committed.md) at ac9e63f8 with the tests of 64043b3a.

**Verdict: the judges are stricter, but the programs were not all kept.** Resuming from every save point proves more than the old comparison of counts, and the thinned cross product loses nothing,
as the loader sees neither work nor skips. But the maps of [loops](the-tests-of-loops.md) and [frameworks](frameworks-commit-at-their-step.md) left out some programs, and that hid faults.

## What was lost

The old tests' names and the 37 known issues were matched with the new tables by hand. Only those with no evident row were read.

| old test | when ported |
|---|---|
| a long look in mid-pass reaches the end of a resumed epoch | failed: the training iterator raised |
| a resume has only a bad batch left | failed: refused |
| a loop that counts its epochs logs `next_epoch` | failed: an epoch was lost in silence. The first port had added `set_epoch` |
| a look at all of a short epoch; a dataset's short rest outlasts a peek; ranks that are placed by `local=` | passed, and are in `test_second_resumes.py` |
| a step at `len(loader)` under `no_sync` | not ported: that length never changes |

Of the 37, only the one about `local=` had no counterpart. Four were still listed as open, and one of those, a division that only its end shows, as a wrong answer.

`loop_judge.py` never resumes a resumed run, and never saves just after `set_epoch`. With no commits it also leaves out `set_epoch`, which a program of 0.2.0 may call.
`test_second_resumes.py` does all three, and found no fault there.

## Planted bugs

Thirteen one-line bugs were each run against the tests nearest to them, not the whole suite. Nine were caught. These were not, and are now:

- A state forgets the epoch that was named while batches were owed.
- `untrained=k` forgets that the epoch had been read through.
- A commit after `gather` leaves the gathered position in the state.
- Lightning commits once any one optimizer has stepped.

## Programs that broke ac9e63f8

| program | result |
|---|---|
| a bare loader under Lightning: a second fit, or `set_epoch` or `load_state_dict` before a fit | epoch 0 again. 0.2.0 was right |
| a batch raises on one rank only, and rank 0's state serves for all | the other rank repeated a batch |
| a look at five batches before the loop; a look at one through a prefetching stage | the resumed rest was lost at 4 and at 6 of 29 save points |
| a look at four batches, and then `end_epoch` | the next epoch was skipped |
| a last step at `i == len(loader) - 1` beside `i % 4 == 0`, or beside a call of `next_pass_length`, or at a progress bar's `total` | batches were lost at 3 of 8 save points |
| `untrained=2` at an epoch's end, in a loop that counts its epochs | an epoch was lost |
| Accelerate takes several steps on one batch | the rest of that batch was lost |
| `consumed=steps * batch_size` at an epoch's end under `drop_last` | that epoch's number came again, as the changelog says. 0.2.0 went on |
| counts through `one_for_one` among ranks; a count on rank 0 alone with no DataLoader | the other ranks could not load the state by any means |
| an endless generator under Accelerate, resumed less than a step before an epoch's end | refused |

Most lie where the loader still concludes something from reads: that a pass is over, which pass is meant, or what the program knows of its length.

These held: all 208 states that 0.2.0's package saved from a loader, a dataset and a `StatefulDataLoader`; an elastic resume from two ranks to three to one behind a prefetcher;
Lightning with `ModelCheckpoint`, `lr_find`, weight averaging, reloaded loaders and two optimizers; the Trainer with peeks and evaluations.
