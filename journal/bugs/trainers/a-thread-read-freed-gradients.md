# A thread that fetched ahead crashed at a pass's end

Found by its author, in a sweep of wrappers under Lightning. Case: `thread_reads_a_freed_gradient`. 0.1.0 did not have it.

**How it showed.** A process with one rank, whose batches a thread fetched ahead, died of a segmentation fault. That struck once in some hundreds of short epochs.

**Cause.** As a pass runs out, the loader [looks whether gradients are left](a-finished-epoch-ran-again.md). It did so on the fetching thread, while the loop's was in `zero_grad`. PyTorch lets another thread run as it frees a gradient, and has no lock for it.

**Fix.** That look is made only on the loop's thread, in `state_dict`, or as the loader is pickled. Behind a thread, the loop's own notes whether gradients show, before a backward pass that follows another. That no longer depends on timing.

**Cost.** None that shows.

**Tests.** `test_a_thread_that_fetches_reads_no_gradients_which_the_loop_may_be_freeing` in `test_epoch_loader.py`. The next one there keeps what the look was for.
At first a loader that was pickled on another thread made no look either, and so stayed in a finished epoch. A tester of the clients found that: `test_a_loader_may_be_pickled_on_a_thread_once_its_last_gradients_are_dropped`.
