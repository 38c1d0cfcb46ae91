# An evaluation hid the batch that a loop held

Found by a tester of the clients. Case: `nanogpt_estimate_loss`.

**How it showed.** nanoGPT's loop fetches its next batch between the forward and the backward pass, and estimates its loss on batches from the same iterator, also before its first step. Every state then counted the batch that was held, and a resume missed it.

**Cause.** [Whether a loop holds batches](batches-passed-over.md) is judged by the one before the latest. That was the evaluation's, and was gone.

**Fix.** While an earlier batch lives that was fetched with gradients on, those that were fetched under `no_grad` and dropped are left out of that judgement. They still count as passed over.

The test showed that such a loop was also misjudged with no evaluation, if its graph kept nothing of the batch. So a batch also counts as held if the loss used the weights only between its fetch and the next, and the loop has not read that next one.

**Cost.** One walk of the graph in each of a pass's first two bursts, if the first had several fetches with a forward pass between them. One more private name of PyTorch, which may be missing.

**Test.** `test_an_evaluation_may_draw_from_the_loops_own_batches` in `test_loops.py`.
