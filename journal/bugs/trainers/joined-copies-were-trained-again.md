# Copies that a loop had joined were trained on again

Found by a tester of [the fix for wrappers](wrappers-that-were-misjudged.md). Case: `gathered_batches_are_taken_for_held`.

**How it showed.** A wrapper copied each batch, and the loop gathered several for one backward pass. A resume from a pass's first steps trained on up to one group again, which 0.1.0 did not.

**Cause.** The last copy is made after the loader's look, so the loop seemed to have only earlier batches, as under a prefetcher.

**Fix.** If a list of the loop's ends with the batch before the latest and then with new arrays just like the latest's, that is its copy.

**Cost.** None.

**Tests.** `test_a_loop_may_join_batches_that_a_wrapper_has_copied` in `test_loops.py`, and the one after it.
