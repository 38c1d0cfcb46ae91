# An addition rewrote epochs that had checkpoints

**Found by** a tester of corpus changes, and one who followed leads.

**How it showed.** After an addition during a rollback, or as a requeued job began, the latest checkpoint raised `StateMismatch`. A resume by `from_step=` repeated samples.

**Cause.** An addition began after the record's last release. That is not the highest after a rollback, and new or out-of-date machines do not have the job's.

**Fix.** The record has a frontier: the epoch after the highest of the present order. A master's own figures would not do, since they go with its disk. It is stored only while it differs from the epoch after the last release, and behind the old fields, so records and seals of 0.3.0 stay valid.

With `--manifest`, an addition is refused until a trainer has had a slice. Refusing only a record with no release would miss machines that are out of date. It is never made to wait for a release, since training may be waiting for the command.

Machines that never saw the later epochs learn of them from `MANIFEST.reached-ID`. A thread of the master raises its number after each release, and `corpus add` passes it on. It is replaced, since a file for each epoch could not be found without a listing. A job that is begun again with the same name, manifest and settings counts as rolled back.

A tester of additions found that this holds even with `--new-job`, so that an addition came 20 epochs late. Resetting the number there is no fix. These two launches have the same line, blank disks, the same files beside the manifest, and trainers that ask for epoch 0: a new start, and a requeue that goes back to the job's first checkpoint from a script that always has `--new-job`. docs/run.md promises that the second resumes the job, so its later checkpoints must stay valid. Late samples are the smaller harm, `from_epoch` shows them, and another `--job` avoids them.

A tester of launches made an addition with `--on-disks-only`, went on without those machines, and brought one back. Its addition then changed the epochs that had been released meanwhile. To put it off until after those was built and undone: a second tester showed that it took the addition out of epochs that had been trained, once a stale machine had released one that nobody read. Both launches have released the epoch, and no record says whose checkpoint the trainers hold. `test_an_addition_that_only_a_returning_disk_has_changes_no_released_epoch` showed it. It passes now, since `run` refuses an addition that only disks would keep.

To turn such a machine away was tried too. It stopped that launch, but also one with a spare that had been tried alone for two epochs, which must be able to join. The two have the same records: one with an addition from epoch T, and one without it that has released T. So no rule on records serves both.

Still open: epochs that their machines could not note, because the store refused or was down until they ended. ([A release now waits for its note](a-release-came-before-its-note.md) while the store takes those.) New machines then read just what they would if those epochs had never been. Only holding each release for the write would close that, but a job may have a manifest that it cannot write beside, and no outage of that store may stop an epoch.
A trial refused an addition while the present launch's own epoch was not noted. The test passed, but only since its store still refuses, as it need not after an outage. And keys that may create files but not replace them could then add nothing after the second epoch began, with no rollback at all. It was undone.

**Test.** `test_an_addition_after_a_rollback_changes_no_epoch_that_was_released` in `tests/test_corpus_changes.py`, and `test_other_machines_take_no_addition_until_they_know_how_far_the_job_has_come` in `tests/test_confirmed_changes.py`. Two tests had used these bugs to get a mismatch, and now add on machines with no `--manifest`.

`test_an_addition_after_a_rollback_on_new_machines_changes_no_epoch_that_was_released` is there too.

**Cost.** One small read and write for each epoch. After a rollback, added samples come late. A script cannot add before its launch's first slice.
