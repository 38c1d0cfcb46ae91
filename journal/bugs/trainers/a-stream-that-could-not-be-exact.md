# A `Stream` went on where it could not be exact

**Found by** a tester of the clients.

**How it showed.** In loader processes it repeated every sample, and under Accelerate it lost half. Other ranks lost tokens of a merged item. An overtaken prefetcher spoiled its count, and an addition to a begun epoch passed.

**Cause.** It went past the checks of reads, filed a cut under one sample, shared its count between iterators, and forgot the length of some epochs.

**Fix.** It raises in the first three cases and the last, and an overtaken iterator counts nothing.

**Test.** `test_stream_refusals.py`.
