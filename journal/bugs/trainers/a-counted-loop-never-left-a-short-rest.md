# A loop that counted its batches never left a short rest

Found by a tester of the loader's fixes. Case: `counted_loop_never_leaves_a_resumed_rest`.

**How it showed.** A resume left two batches of an epoch. The loop took exactly those with `next`, and accumulated their gradients for a step in the next epoch. Each later pass read the two again, and whole epochs were missed with no sign.

**Cause.** A pass of up to three batches, with no step and no `StopIteration`, was taken for a peek.

**Fix.** A pass is over once each of its batches has had a backward pass. For a single batch the program must also have called `next_pass_length`, since a warm-up on `next(iter(loader))` makes the same calls otherwise.

A tester of this fix found that a warm-up on just the batches that were left now used them up (`warm_up_uses_up_a_resumed_rest`). That its gradients are dropped does not tell it from a loop that drops an epoch's last.
But it comes before the loop. So when a resumed loop starts at `next_epoch`, earlier passes of up to three batches with no step are forgotten.

**Cost.** Before a loop that starts neither at `next_epoch` nor with `set_epoch`, such a warm-up uses up the rest, as one that asked for more already did.

**Tests.** `test_a_loop_that_counts_its_batches_leaves_a_short_rest_that_had_no_step` and `test_what_comes_before_the_loop_does_not_use_up_a_short_rest` in `test_epoch_loader.py`.

A tester of the fix for warm-ups [found two more](peeks-and-short-rests.md).
