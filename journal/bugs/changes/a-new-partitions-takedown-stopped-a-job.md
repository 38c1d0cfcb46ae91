# A takedown in a new partition stopped a job on an old one

**Found by** a tester. [The fix for renamed files](a-takedown-that-followed-new-columns-was-lost-at-a-rename.md) bred it, and no release had it.

**How it showed.** A job ran on days 1 and 2. The manifest rolled on to days 2 and 3, and a row of day 3 was taken down. The job began no epoch, and its only way on took down day 1's row of that number.

**Cause.** Two files of one size that are read in other ways were unclear, and a partition's value is part of the reading. Only `index` read files to tell, and only for the newest manifest.

**Fix.** That rule is undone, and the older bug is open again.

**Test.** `test_a_takedown_in_a_new_partition_stops_no_job_on_an_old_one` in `tests/test_same_sample.py`.
