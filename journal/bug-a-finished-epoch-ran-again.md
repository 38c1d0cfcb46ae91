# A resume ran a finished epoch's number again

Found by a tester of the clients. Cases: `short_last_batch_passed_over`, `skipped_last_step_runs_the_epoch_twice`.

**How it showed.** A loop passed over each epoch's short last batch, or a `GradScaler` skipped its step, and saved at the epoch's end. A resume from `next_epoch` went through that epoch's number again, with that one batch.
Its scheduler was then an epoch ahead for good, and a mean over the pass divided by zero. 0.1.0 did this right.

**Cause.** [The position stayed at the last step](bug-a-resume-cost-an-epoch.md), though nothing waited for another.

**Fix.** A pass that has run out is over if its last batches wait for no step:

- They had no backward pass, in a loop that neither holds nor gathers batches.
- Their gradients are not finite, in a loop that steps on most batches.
- Their gradients are gone. Under ZeRO none ever show, so they must have shown as the pass ended, or the loop must step on most batches.
- The loop has dropped such gradients before the next backward pass, whenever an earlier epoch left any. The state notes this habit for a resume.

At first this held only in a process's first epoch, since the pass before was taken for a later one. Found by reading the code.

A tester of the fix found two more. `zero_with_two_groups_misses_waiting_batches`: ZeRO steps once for each group of parameters, which passed for steps on most batches. Now the batches that a step followed are counted.
`dcp_mixes_the_ranks_states`: under `no_sync` only one rank's waiting gradients had overflowed, so the ranks' states differed. Gradients that accumulate are no longer asked, and of several ranks only DDP's.
`fsdp_ranks_get_different_states`: a shard of zeros passed for dropped gradients. Now only a `.grad` of None does.

**Cost.** If gradients are left at an epoch's end, they are read. Batches whose step a scaler skipped there are not tried again by a resume, just as an unbroken run would not.
A loop with that habit which does step on the last epoch's gradients, after its checkpoint, misses them if it resumes from there, as in 0.1.0.

**Tests.** `test_an_epoch_is_over_if_its_last_batches_wait_for_no_step` and those that follow it in `test_loops.py`.

## Still open

The end of a job's first epoch, in a loop that drops its last gradients only as the next begins. It has made the calls of one that clears them once before the loop and carries them on, whose batches would be missed.
A loop that drops them only now and then, and did so the first time, is taken to do so always until it carries some on (`one_drop_becomes_a_habit`, found by a tester of the fix).
Until then it has made the same calls. To wait for a second time would put the commoner loop's schedule an epoch ahead, where this misses less than a step.
The habit is not seen with `zero_grad(set_to_none=False)`, nor an overflow in a sharded model, since values differ between ranks.
Behind a prefetcher, a last batch that was passed over looks like one that is still held.
