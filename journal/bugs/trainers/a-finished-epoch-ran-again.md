# A resume ran a finished epoch's number again

Found by a tester of the clients. Cases: `short_last_batch_passed_over`, `skipped_last_step_runs_the_epoch_twice`.

**How it showed.** A loop passed over each epoch's short last batch, or a `GradScaler` skipped its step, and saved at the epoch's end. A resume from `next_epoch` went through that epoch's number again, with that one batch.
Its scheduler was then an epoch ahead for good, and a mean over the pass divided by zero. 0.1.0 did this right.

**Cause.** [The position stayed at the last step](a-resume-cost-an-epoch.md), though nothing waited for another.

**Fix.** A pass that has run out is over if its last batches wait for no step:

- They had no backward pass, in a loop that neither holds nor gathers batches. Among several ranks, no thread may fetch them.
- Their gradients are not finite, in a loop of one rank that steps on most batches.
- Their gradients are gone, in a loop of one rank. Under ZeRO none ever show, so they must have shown as the pass ended, or the loop must step on most batches.

At first this held only in a process's first epoch, since the pass before was taken for a later one. Found by reading the code.

A tester of the fix found two more. `zero_with_two_groups_misses_waiting_batches`: ZeRO steps once for each group of parameters, which passed for steps on most batches. Now the batches that a step followed are counted.
`dcp_mixes_the_ranks_states`: under `no_sync` only one rank's waiting gradients had overflowed, so the ranks' states differed. Their values now count only where there is one rank.
`ranks_differ_on_dropped_gradients` and `resume_after_ranks_differed`: under FSDP with frozen layers one rank never had gradients, and a thread saw them or not by its timing. The ranks resumed at different epochs. Now their presence too counts only where there is one rank.

**Cost.** If gradients are left at an epoch's end, they are read. Batches whose step a scaler skipped there are not tried again by a resume, just as an unbroken run would not.

**Tests.** `test_an_epoch_is_over_if_its_last_batches_wait_for_no_step` and `test_an_epoch_is_not_over_while_its_last_batches_may_wait_for_one` in `test_loops.py`; `test_an_overflow_on_one_rank_ends_no_epoch` and `test_ranks_agree_that_an_epoch_is_over_though_only_one_has_gradients` in `test_epoch_loader.py`.

## Still open

**None of this is open now.** [The program now commits its position](../../the-position-is-committed.md), and the loader guesses nothing.

A loop that drops its last gradients only as the next epoch begins. At its first checkpoint it has made the calls of one that carries them on, whose batches would be missed.
To learn the habit from earlier epochs was tried, and undone. A loop that drops them only now and then had shown the same, and missed batches (`one_drop_becomes_a_habit`).
And under FSDP a shard of zeros passed for dropped gradients, so the ranks' states differed (`fsdp_ranks_get_different_states`).
Among several ranks, gradients that overflowed or were dropped count as waiting. To go by each rank's own was tried, and undone, as above. The ranks cannot compare them, since one alone may call `state_dict`.
In a loop that accumulates, gradients that were cleared after a skipped step look like ZeRO's, which never show.
Behind a prefetcher, a last batch that was passed over looks like one that is still held.
