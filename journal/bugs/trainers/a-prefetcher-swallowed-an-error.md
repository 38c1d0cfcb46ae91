# A prefetcher swallowed an error

**Found by** a tester of 0.5.0's fixes, and listed as a limit.

**How it showed.** A prefetcher took a transform's error for the end of the pass, and the loop went on to the next epoch.

**Cause.** Only some kinds of error stood.

**Fix.** [All do](../../only-the-loop-gives-samples-up.md), also under the frameworks.

**Tests.** `tests/test_errors_on_threads.py`.
