# A test of a slow disk was too quick under load

**Found by** a run on a busy machine. `test_a_launch_outlasts_a_slice_that_takes_longer_than_its_timeout_to_read_back` took 9 s for an epoch that must take over 15 s to show anything.

**Cause.** The test took `--trust-hashes-for 1ms` to mean that the whole slice is read after the request. But the worker begins to read the coming slice back at the release, and hashes do not age while it does. If the request comes during that pass, as under load, much of the pass still counts. That is what the flag promises.

**Evidence.** With the pass slowed so that the request came 4 s into it, 43, 47 and 77 reads followed the request. With the worker first paused for a second, 125 to 131 did, which is the whole slice.

**Fix.** The test pauses the worker before it asks. Its limits are the same.
