# A resume cost an epoch if the last batches had taken no step

**How it showed.** A loop stepped on every fourth of 13 batches, saved after each epoch, and counted its epochs itself. After a resume its first pass had one batch, so it
trained for one epoch too few.

**Cause.** [The position is that of the last step](bug-position-counted-batches-handed-out.md), and so lay in an epoch that the loop had left.

**Fix.** The state also notes the epoch that the loop had come to. A resumed loop that reads `next_epoch` or calls `set_epoch` knows where it is, and gets those batches as a pass
of their own. Any other gets them at the head of its own epoch's pass. Dropping them would lose them for a loop whose gradients wait for the next epoch's step, and an
error would end a loop that counts only steps.

**Cost.** That one pass is longer than `len(loader)`, so its steps fall on other batches. Reading `next_epoch` is taken for starting there, even if it is only logged.

**Tests.** `test_a_loop_that_counts_epochs_itself_resumes_after_batches_that_took_no_step`.
