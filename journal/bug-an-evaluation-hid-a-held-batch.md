# An evaluation hid the batch that a loop held

Found by a tester of the clients. Case: `nanogpt_estimate_loss`.

**How it showed.** nanoGPT's loop fetches its next batch between the forward and the backward pass, and estimates its loss on batches from the same iterator, also before its first step. Every state then counted the batch that was held, and a resume missed it.

**Cause.** [Whether a loop holds batches](bug-batches-passed-over.md) is judged by the one before the latest. That was the evaluation's, and was gone.

**Fix.** While an earlier batch lives that was fetched with gradients on, those that were fetched under `no_grad` and dropped are left out of that judgement. They still count as passed over.

**Cost.** None.

**Test.** `test_an_evaluation_may_draw_from_the_loops_own_batches` in `test_loops.py`.
