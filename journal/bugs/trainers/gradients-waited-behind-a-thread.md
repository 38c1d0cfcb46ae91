# Batches whose gradients waited were counted after a thread's pass

Found by a tester of the clients. Case: `waiting_gradients_behind_a_thread`.

**How it showed.** A loop read through a thread with a queue of four, and stepped at every fifth of 12 batches. Its state from after the pass said that the epoch was over, so a resume missed the last two.

**Cause.** At a step, the loader judges a wrapper's lead by its first bursts of fetches. A thread's bursts follow from its timing, and it was further ahead than they showed.
That is why a state in mid-pass raises. But [one from after the pass is given](a-threads-pass-was-refused.md) if each batch has had equally many backward passes, and it still had the last step's guess.

**Fix.** Those equal counts also show how many batches have had their backward passes since the last step. The state leaves out at least these, unless a lone rank has dropped their gradients (`Readers._stepped_on`).

**Cost.** Several ranks that drop an epoch's last gradients behind a thread now [resume in that epoch](a-finished-epoch-ran-again.md#still-open), as they do with no thread. Before, that depended on the thread's timing.

**Tests.** `test_a_state_leaves_out_the_batches_whose_gradients_wait_after_a_threads_pass` in `test_epoch_loader.py`.

## What stayed open then

**None of this is open now.** [The program now commits its position](../../the-position-is-committed.md), and the loader guesses nothing.

If the thread is less far ahead than its first bursts showed, the guess is too low, and a resume trains on some batches again. For the same reason, last gradients that were dropped may not end the epoch.
The counts may only lower the guess. Two backward passes for each batch, with half of a short pass still in the queue, give the same counts as a whole pass with one for each. To go by them alone would miss that half.
