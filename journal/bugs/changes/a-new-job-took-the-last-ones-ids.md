# A new job took the last one's samples for others

**Found by** a tester of the core.

**How it showed.** After `run --new-job` with `--readers` added or left out, a job validated on the last job's added samples, or trained on its validation split. With three jobs in turn, of which the second never released an epoch, the third trained on the second's additions. No error came.

**Cause.** A disk went to the next job with all its records. A flag was to make the heir distrust added samples, but only a job with readers heeded it, and it was set from settings that could be an earlier job's.

**Fix.** Only records whose ids mean the same in any job are handed on. See [what a sample id means](../../what-an-id-means.md).

**Test.** `test_added_samples_and_the_validation_split_never_stand_for_each_other`.
