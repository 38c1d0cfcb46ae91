# A state was refused after a thread's whole pass

Found by a tester of the clients. Case: `thread_prefetcher_refused_at_an_epochs_end`.

**How it showed.** A loop read through a thread that fetches ahead, and saved at each epoch's end. Once it had passed over a batch, `state_dict` raised there and ended the run. 0.1.0 did this right.

**Cause.** [Only counts](batches-fetched-ahead.md) showed that the thread held no more batches: each had to have had the same number of backward passes.

**Fix.** Where there is one rank, the pass is also over if the thread has come to its end, the last work was a step, and the loop has got the last batch (`torch/_threads.py`). Either of these shows that:

- The thread has a bounded `queue.Queue`, and all such are empty.
- At a backward pass the loop's variables had the last batch, and not the one before.

**Cost.** Under a thread, a look through the callers' variables at the last two batches of a pass, and at the backward passes that follow.

**Tests.** `test_a_state_is_given_after_a_threads_pass_of_which_a_batch_was_passed_over` and `test_a_state_is_given_once_a_threads_queue_has_run_dry`, and for ranks `test_ranks_answer_alike_at_an_epochs_end_though_ones_thread_is_late`, in `test_epoch_loader.py`.

## What stayed open then

**None of this is open now.** [The program now commits its position](../../the-position-is-committed.md), and the loader guesses nothing.

Among several ranks the fix was undone. Both signs depend on a thread's timing, so one rank ended the epoch while another did not.

Copies that come in futures show in neither way. And if gradients wait, nothing says which batches gave them. Both still raise if the counts are unequal.

A second wrapper may hold the last batches when the queue is empty, the loop may have yet to train on the last, or it may have broken off and emptied the queue. A state from just then counts them, where any earlier one of that pass raises.
