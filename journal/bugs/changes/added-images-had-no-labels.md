# Added images had no labels

**Found by** a tester who played a user.

**How it showed.** A source with `cat/` and `dog/` was added to a job with `train/cat/` and `train/dog/`. `ImageFolder` then raised in every later epoch.

**Cause.** A job has one depth for its classes, and `corpus add` did not compare the new source's.

**Fix.** Such a source is refused. Searching a key for a class's name would be a guess, since a class may be named `train`.

**Test.** `test_a_source_with_the_jobs_classes_at_another_depth_is_refused`, in `tests/test_additions.py`.
