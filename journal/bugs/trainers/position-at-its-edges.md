# A position stood still, and a peek used up a short rest

Found by trying to break an earlier fix.

**How it showed.** In programs written to break [the position at a step](position-counted-batches-handed-out.md):

- A Lightning module with no optimizer resumed at the start of its epoch, and a finished fit did its last epoch again. A loop with no optimizer stayed at the job's start for good, once any optimizer in the process had stepped.
- A Trainer's second `fit` skipped the rest of the epoch, if it was given a new `DataModule`.
- A resumed process that saved before its first backward pass lost the batch in hand. So did one whose warm-up had left gradients.
- With few batches left after a resume, a peek and a second `set_epoch` gave the whole epoch again. Under 8 loader processes, "few" is 16.
- A look at the next batches in mid-pass made the pass raise, if it reached the epoch's end. A peek that stayed open had a short rest served twice.

**Cause.** Any step, or Lightning's mere presence, was taken to mean that the loop steps, while a state did not say that it does. And reading to the
end of an epoch was taken for training, however little was left.

**Fix.** Only a step that follows the loader's batches shows that the loop steps, and the state records it for the next process. A first step shows
in gradients that change. If the weights change with no step, the loop updates them by hand, and the batches handed out count. Of sharded weights, the rank's own part is read. They are read anew after a step on a peek, which at first passed for an update by hand. A Lightning module with no optimizer moves with each batch that it has processed. Another `fit` goes on from the Trainer's last loader, whichever
data module that had.

A loaded state holds for its epoch until a step has been taken, or more has been read than a peek can be. Every rank sees the same steps. An iterator that has been
stepped on, or that reads on after another has reached the end, keeps its pass open. `state_dict` and `next_epoch` no longer end a pass.

**Cost.** A loop that takes no steps cannot go on from a state of one that did: its position stays. Nor can it redo a whole epoch by `set_epoch` after a
resume that left only a peek's worth.

A peek that runs out makes the same calls as a loop that skips all of a short rest, so the caller's code decides. If a call such as `list` took the batches and no work followed, it was a peek,
unless the same function goes on in the same way.

Of a `for` statement, [the source decides](peeks-and-short-rests.md).

**Tests.** In `test_epoch_loader.py`, `test_another_fit_goes_on_also_with_a_new_data_module`, and those from `test_a_resumed_loop_is_known_to_step_before_its_first_gradient` to
`test_a_datasets_short_rest_outlasts_a_peek_but_not_training`; `test_a_position_follows_sharded_weights`.
