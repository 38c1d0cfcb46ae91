# `--replace` misses a paused launch of 0.3.0

**Found by** a tester of the last fixes.

**How it showed.** The master of a launch of 0.3.0 was paused, and a launch of this release began with `--replace`.
Once that master woke, both ran, and the new one said nothing. With no pause, the case passed.
It is close to [`--replace` during a partition](../../what-no-quorum-can-survive.md), but here the new launch is told.

**Cause.** `end_once_in_reach` keeps asking the silent masters to end, which another version refuses.
It discards the result of `ask_to_end`, which names that version.

**Fix.** The new launch warns, with the old masters' addresses, each time that they begin to answer so. It goes on, since the answer names no job and may be a stranger's on that port.
The old launch must still be stopped by hand: its version obeys no order of ours.

**Test.** `tests/test_versions.py::test_replace_tells_of_a_launch_of_another_version_whose_master_wakes`.
The tester ran the real 0.3.0. The test imitates another version, which is silent until the new launch has begun.
