# A replacement master exited on a changed file

Found in the review of 0.1.0.

**How it showed.** A standby that started while a corpus file differed exited with 2, and the job had no master when the file was back.

**Cause.** A master with no record took itself for the first of a new job, which must refuse a changed corpus.

**Fix.** It goes on with the manifest that it has, and exits with that error only if its first election shows that no worker has had a master of this job. [That was first done wrongly](a-new-job-on-an-old-manifest.md).

**Cost.** A new job that is started by hand warns at once, but fails only when its workers have come.

**Test.** `test_a_master_with_no_record_takes_over_while_a_file_is_changed_but_begins_no_job` in `tests/test_two_masters.py`.

**Cases.** `promises/replacement_exits_on_changed_file`.
