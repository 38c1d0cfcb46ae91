# A saved position counted batches that had not reached the weights

Found in the review of 0.1.0.

**How it showed.** A resume missed the batches whose gradients were still accumulating at the checkpoint: after Lightning's validation in mid-step, on
an exception, on the Hugging Face Trainer's SIGTERM, or at Accelerate's `save_state`. A peek set the count to 1, so later checkpoints resumed too
early or too late. With persistent processes it also sent the pass itself back to the start, and under Accelerate it hid the epoch's last batch from
`accumulate`.

**Cause.** `EpochLoader` had one count of the batches handed out, for all its iterators.

**Fix.** Each iterator has its own count (`torch/_readers.py`), and the position moves only when an optimizer steps. The step is put down to the
iterator that training reads from; the others are peeks. Lightning and the Trainer have `global_step`. For Accelerate and a loop of your own, a global
hook of PyTorch's tells of every optimizer's steps (`torch/_steps.py`). A peek in mid-pass gets its own processes, and its own entry in Accelerate's
state.

Where no step has been seen, as with an optimizer that is not PyTorch's, or cannot be, as in the replays of a CUDA graph, the batches handed out count
as before. Only a dropped iterator that gave a single batch, or a short one beside a longer, is then taken for a peek. A first
step that is under way shows in its gradients, for which the optimizers are sought among the process's objects as such a pass begins. [Backward passes tell the rest](batches-fetched-ahead.md).

**Cost.** A hook that sets a flag in each optimizer step. A loop that never steps on an epoch's last batches resumes with them, in that epoch. An
iterator raises if its epoch is set or a state is loaded in mid-pass.

**Tests.** `test_stop_and_resume.py` stops five kinds of loop at random, with accumulation and peeks, and judges by the weights alone. In
`test_epoch_loader.py`: `test_a_peek_moves_neither_the_pass_nor_the_position`, `test_a_position_leaves_out_the_batches_since_the_last_step`,
`test_a_peek_at_the_last_batch_of_a_resumed_epoch_does_not_use_it_up`.

**Cases.** `trainers/lightning_checkpoint_inside_a_step_misses_batches`, `trainers/hf_checkpoint_on_sigterm_misses_a_step`,
`trainers/peek_moves_the_saved_position`.
