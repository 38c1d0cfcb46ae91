# A blank master ignored its `--view`

**Found by** a tester of views, mixes and takedowns, in 0.5.0.

**How it showed.** A named job's master was started on an empty folder with `--view`. It took the whole corpus's record from a worker, and released blocked samples.

**Cause.** Only a record in the master's own folder was held to the manifest.

**Fix.** Every record is held to the given manifest or view, or to a manifest that indexing has set aside from there. Workers with another are turned away.

**What the fix bred.** An unnamed master that knew its digest no longer compared its flags with the manifest's. `test_a_manifest_made_under_other_settings_is_refused` caught it.

**Tests.** `test_a_blank_master_takes_no_record_of_other_samples_from_workers` in `tests/test_same_job.py`.
