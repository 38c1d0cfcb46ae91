# Two of PyTorch's failures came through

**Found by** the check of promises, and by two tests that failed at random.

| how it showed | cause | fix | test |
|---|---|---|---|
| Once rank 0 had died, a `Stream` raised a bare `DistNetworkError`. | That rank has the group's store. | Our one way to the store raises an error that is both ours and PyTorch's, with advice. The check of promises accepts only that. | `test_a_stream_raises_an_error_of_ours_once_rank_0_is_dead` |
| After a loader process's error, a later loader's process could crash. | PyTorch leaves the iterator in a reference cycle, and the fork ran its clean-up. | A fork keeps the iterators over our datasets that it inherits. | `test_a_loaders_process_frees_no_iterator_that_has_raised_in_the_trainer` |

A tester of the public interface also got a bare `AttributeError` from Accelerate's `skip_first_batches`. It now says to remove that call: `test_skip_first_batches_is_refused_with_advice`.

**Cost.** None.
