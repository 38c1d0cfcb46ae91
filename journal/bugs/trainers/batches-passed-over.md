# Batches that a loop passed over were taken for ones fetched ahead

Found by trying to break an earlier fix.

**How it showed.** In ordinary programs that were written to break [the count of batches fetched ahead](batches-fetched-ahead.md), and run on the code before and after it. Of 480 loops, the state was
always right in 394 before, and in 117 after. These went wrong, so that a resume trained on batches again:

- A loop that passes over a batch, at the start or later: on a loss that is not finite, in a warm-up, or in a generator that filters.
- One that gathers a varying number of batches for a step, or sums their losses.
- One that updates weights by hand or with `torch.func`, or only extracts features, beside an idle optimizer. Its state stayed at the epoch's start.

Three short passes for statistics or calibration raised `EpochRepeated`.

And the empty backward pass that counted the others was not harmless. A process's first one asks CUDA for its devices and starts a thread for each, whatever its tensors are on. No fork can then use CUDA or run a backward pass.
That would have ended a process that peeks and then forks its ranks, and a forked one that only reads. This is from the source of PyTorch's engine, and was not run on a GPU.

**Cause.** Any burst of several fetches was taken for batches in waiting, and any backward pass for one that some optimizer would follow.

**Fix.** A loop is done with its batches unless they are shown to be held (`torch/_held.py`). A held batch lives: its own tensors do, or one of the same shape that appeared in the callers' variables before the next fetch.
One that was passed over is gone. That is judged as the work on each of a pass's first two bursts begins, so a first batch that is kept as an example does not count. Nor does one that a `for` statement has had.

Backward passes are seen by wrapping the function that they end in. The first one shows which weights are trained, and if those change with no step, the loop updates them by hand.
A checksum of each shows that. A sample of 16 values missed updates to a few rows.

Short passes with no backward pass raise at the third only if all come from the same line by the same calls, with gradients on, as the epochs of a loop do.

All of the 480 loops are now right. [What stayed open](batches-fetched-ahead.md#still-open) ended once programs committed their position.

**Cost.** A look through the callers' variables at the first batches of each pass, and one walk of the first backward pass's graph. Until the first step, each pass and each state reads the weights.

**Tests.** `test_loops.py`, and in `test_epoch_loader.py`, `test_a_position_counts_a_first_batch_that_the_loop_passed_over` and `test_a_position_follows_updates_by_hand_beside_an_optimizer_of_other_weights`.
