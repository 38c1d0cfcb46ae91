# A batch that was passed over at a prefetcher's end left the epoch unfinished

Found by a tester of the clients. 0.1.0 had it right, since it counted every batch that had been fetched.

**How it showed.** Behind timm's prefetcher, a loop passed over the epoch's last batch but one, and saved at the epoch's end. The resume went back into that epoch, and trained on its last batch again.

**Cause.** [In mid-pass each fetch shows that a batch has been handed over](batches-fetched-ahead.md). After the last one only work was counted, and that batch had had none.

**Fix.** The fetch that finds the end hands one over too. So if no work came between it and the last batch's fetch, the next backward pass is the last batch's.
That holds only for a wrapper that is one ahead and fetches singly, on the loop's thread. With more ahead, a filter before it that drops a short last batch makes the same calls, and a batch would be missed.

**Cost.** A wrapper that looks for the end as soon as it has the last batch is now wrong at one step, as below. 0.1.0 was wrong for it at every step, and we know of no such wrapper.

**Tests.** `test_a_loop_may_pass_over_the_last_batch_but_one_behind_a_prefetcher`.

**Cases.** `skip_behind_a_prefetcher end`. Its forms `repeat` and `miss` are the first two rows below.

## What stayed open then

**None of this is open now.** [The program now commits its position](../../the-position-is-committed.md), and the loader guesses nothing.

Each pair makes the same calls, and needs opposite answers. The loader gives the right-hand one. F is a fetch, E the one that finds the end, and B a backward pass.

| this | calls | looks like |
|---|---|---|
| a loop that passes over its first batch, whose labels it keeps alive | FFFB FB | a wrapper that holds two batches |
| the same for its second batch | FFB FFB | a loop that fetches in pairs |
| a wrapper that looks for the end early, after its last step but one | FB FEB | a loop that has passed over its last batch but one |
| a backward pass on other data, after the last batch was passed over | FB EB | the work on that last batch |

The last makes ranks' states differ if only one of them takes that pass, as for a saliency map or a probe. Both answers to the third were tried: the other is the bug above, which is commoner.
Only following each batch's data could part the pairs, and [that was tried and failed](batches-fetched-ahead.md#still-open).

A sweep of wrappers for this fix also found that two prefetchers in a row, each of which copies, are counted as holding one batch. They were before it too.
The outer one gets the inner one's copy and drops it between two fetches, so nothing shows which batch its own copy is of. That is put down to the latest, and the first batch seems passed over.
To put it down to a batch that has just died was tried. That mended this case, but missed a batch at every step behind a filter that drops a pass's first batch and one such prefetcher, which leave the same arrays alive.

That attempt also showed that a batch is missed if such a filter drops the second. The loader asks only whether the batch before the latest is held, and that one is gone.
A change of two lines in `_held.py` mends that test, and passes 50 nearby ones. One line asks whether either of the two batches before the latest may be held. The other counts all that live, and not only those up to the first that is gone, which alone did not mend it.
That changes how every loop is judged, and has not been tried on other loops, so it is not in.
