# Long keys brought a needless repack

Seen once as a stall of 120 s in a test, and made repeatable by a tester of the worker's disk: keys of 3.8 kB and samples of 4 bytes.

**Cause.** Room in the index was set aside for runs of records of one length. A longer record left the rest of the run as a scrap. The scraps passed the allowance and the tiny spare, and the repack that won them back moved eight records for each sync.

**Fix.** Records of over 256 bytes go into the hole that fits best, and get no run. With 40,000 such samples, no repack came in five epochs, with one worker or four. A wider gap for the repack was not chosen, since the file grows by the gap, which the disk budget bounds. So a repack that is really due is as slow with such keys as before.

**Cost.** With keys of over about 190 bytes, a write may touch more pages of the index. That was not measured.

**Test.** `long_records_of_unequal_length_leave_no_scraps_in_the_index`.
