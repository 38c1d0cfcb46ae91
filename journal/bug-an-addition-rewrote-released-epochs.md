# An addition rewrote epochs that had checkpoints

**Found by** a tester of corpus changes, and one who followed leads.

**How it showed.** After an addition during a rollback, or as a requeued job began, the latest checkpoint raised `StateMismatch`. A resume by `from_step=` repeated samples.

**Cause.** An addition began after the record's last release. That is not the highest after a rollback, and new or out-of-date machines do not have the job's.

**Fix.** The record has a frontier: the epoch after the highest of the present order. A master's own figures would not do, since they go with its disk. It is stored only while it differs from the epoch after the last release, and behind the old fields, so records and seals of 0.3.0 stay valid.

With `--manifest`, an addition is refused until a trainer has had a slice. Refusing only a record with no release would miss machines that are out of date. It is never made to wait for a release, since training may be waiting for the command.

Still open: a rollback on machines that never saw the later epochs. Only a write beside the manifest before every release would tell them. That was not built: jobs that never change may have a manifest that they cannot write beside, and no outage of its store may stop an epoch.

**Test.** `test_an_addition_after_a_rollback_changes_no_epoch_that_was_released` in `tests/test_corpus_changes.py`, and `test_other_machines_take_no_addition_until_they_know_how_far_the_job_has_come` in `tests/test_confirmed_changes.py`. Two tests had used these bugs to get a mismatch, and now add on machines with no `--manifest`.

**Cost.** After a rollback, added samples come late. A script cannot add before its launch's first slice.
