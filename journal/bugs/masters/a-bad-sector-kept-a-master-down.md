# A bad sector kept a master down

Found by a tester of the record. Case: `a_bad_sector_in_its_record_keeps_the_master_down`.

**How it showed.** With one unreadable sector under `job.json`, the master exited with 2 at every start. One under `master.address` kept it down too.

**Cause.** Only a record that could be read counted as damaged. And to write part of a block, the kernel reads it first.

**Fix.** A record that twice fails to read is set aside like any damaged one, so the ledger counts as blank. The address goes to a new file.

**Test.** `test_a_master_restarts_over_a_bad_sector` in `tests/test_masters_disk.py`.
