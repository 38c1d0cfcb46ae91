# A shortage of threads ended a rank's listener

**Found by** a tester of the Python client. [Reading a state from memory](../../a-state-is-read-from-memory.md) bred the wrong state; 0.5.0 has the hang.

**How it showed.** A rank could start no thread for 2 s. Much later another rank skipped a batch, the first one's state passed for all, and a resume repeated a batch. A lone `peek` waited for ever.

**Cause.** Each call to the store runs on a thread, so that it can time out. Python raises `RuntimeError` if it cannot start one, and so does PyTorch if the store has gone. The listener ended.

**Fix.** A call that gets no thread runs on its caller's. It has no timeout then.

**Test.** `test_a_rank_that_was_short_of_threads_still_hears_of_a_skip`.
