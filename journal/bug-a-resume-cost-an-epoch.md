# A resume cost an epoch if the last batches had taken no step

**How it showed.** A loop stepped on every fourth of 13 batches, saved after each epoch, and counted its epochs itself. After a resume its first pass had one batch, so it
trained for one epoch too few.

**Cause.** [The position is that of the last step](bug-position-counted-batches-handed-out.md), and so lay in an epoch that the loop had left.

**Fix.** The state also notes the epoch that the loop had come to. A resumed loop that reads `next_epoch` or calls `set_epoch` knows where it is, and gets those batches as a pass
of their own. Any other gets them at the head of its own epoch's pass. Dropping them would lose them for a loop whose gradients wait for the next epoch's step, and an
error would end a loop that counts only steps.

At first each rank decided alone. If only rank 0 logged `next_epoch`, its pass had 1 batch and the others' 14, so they fell out of step. Now the ranks ask each other when those
batches run out, and the read counts only if all have made it, as they do in a loop that starts there. They ask through the process group's store, since the pass may be read on a
thread of its own, where a collective call would mix with training's.

Two plainer ways were worse. One long pass for every loop would move the steps of the loop that the guides show, so that its resume is no longer exact. Undoing the fix would cost
every loop that counts for itself an epoch again.

**Cost.** That one pass is longer than `len(loader)`, so its steps fall on other batches. A loop that reads `next_epoch` on one rank and sends it to the others is taken to count for itself.

**Still open.** A loop that only logs `next_epoch`, but on all ranks, makes the same calls as one that starts there, and so runs one epoch too few.

**Tests.** `test_a_loop_that_counts_epochs_itself_resumes_after_batches_that_took_no_step`, `test_ranks_get_equal_passes_whichever_of_them_read_the_next_epoch`.
