# Peeks and training were taken for each other in a short rest

Found by testers of [the fix for warm-ups](a-counted-loop-never-left-a-short-rest.md). Case: `short_rest`.

**How it showed.** A resume left three batches or fewer. A peek in a `for` statement used them up. So did a warm-up that another look followed, even if the loop then started at `next_epoch`.
And a program that accumulated them before such a loop trained on them again, which 0.1.0 did not.

**Cause.** All of these read the whole rest and take no step. And to forget a warm-up did not bring the loader back from the next epoch.

**Fix.** A loop that starts at `next_epoch` goes back to the loaded state, if only such looks have come before it and none is still open.

And a program cannot know that the rest is short, so its source says what it would do with a long one (`torch/_extent.py`). A `for` statement over the loader that is bounded at three batches is a peek.
One that nothing bounds is a pass. Any other is judged as before.

**Cost.** The calling file is parsed for each pass of up to three batches.

**Tests.** In `test_epoch_loader.py`, `test_a_peek_in_a_for_statement_does_not_use_up_what_a_resume_left`, and those from `test_a_look_after_a_warm_up_does_not_use_up_a_short_rest` to `test_looks_of_unknown_length_do_not_use_up_a_short_rest`.

## What stayed open then

**None of this is open now.** [The program now commits its position](../../the-position-is-committed.md), and the loader guesses nothing.

A statement with a computed bound, or a `break` on any other condition. To go by whether the gradients are still there would not do: a warm-up may leave them for the loop's first `zero_grad`, which comes after the loader has answered, and its batches would be missed.
