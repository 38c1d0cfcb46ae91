# A deleted, dropped shard of a range stopped launches and additions

**Found by** a tester of stores and formats.

**How it showed.** With keys that may not list, a launch on new machines exited with 2. With any keys, `corpus add` of the longer range was refused.

**Cause.** S3 tells such keys of a missing object with 403, and only a 404 was excused. A range's listing also ignored the dropped files that an addition names to it.

**Fix.** That listing excuses a 404 or a refusal for a wholly dropped file. The check of a given manifest tells it which those are.

**Test.** `test_a_dropped_shard_of_a_range_may_be_deleted` and `test_new_machines_do_without_a_dropped_shard_that_is_refused`, in `tests/test_described_shards.py`.

**Cost.** Keys that may read nothing are tried once more before the error.
