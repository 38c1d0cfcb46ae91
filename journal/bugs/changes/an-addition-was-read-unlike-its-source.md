# An addition was read unlike its source

**Found by** testers of corpus changes, of formats and of public datasets, and one who played a user.

**How it showed.** New Parquet rows had other types than the old. New shards were refused because the job's own were "missing". New files got the flags and weight of another source in their folder. A new source of tokens was one sample a file. The job's settings file made the command fail.

**Cause.** The new files were indexed a second time, as a corpus of their own. Flags came from the last source with that name or place, and never from the job.

**Fix.** The addition is cut out of the manifest of the whole place, which has had the checks and types. It names one file of each other `NAME=VALUE` folder among its conversions, so that senders infer the same types with no new format. Flags come from the source of that name, then of that place, then from the job. A glob of the job's need match nothing.

**Test.** `test_new_shards_are_checked_together_with_the_old` and the four after it, in `tests/test_additions.py`.

**Cost.** A new source of another kind than the job's `--format` or `--columns` needs its own `--format`. A folder that would turn a column of integers into text is refused.
