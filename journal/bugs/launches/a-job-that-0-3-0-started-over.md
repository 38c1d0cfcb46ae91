# A job that 0.3.0 had started over was refused on new machines

**Found by** a tester of upgrades.

**How it showed.** Under 0.3.0 a job dropped samples, and was then started over under its name with another seed. It upgraded well on its own disks, but new machines refused its line.

**Cause.** The change files knew the name only under other settings. `--new-job` now leaves a note of the new job there, but 0.3.0 left none.

**Fix.** A master that has the job's record writes that note. It writes none for a job that differs only in its scheme, since new machines would then take that scheme, and miss the other job's drops.

**What remains.** If the upgrade itself is on new machines, the line and the files are just those of a job whose seed is mistyped, which must be refused. So that takes `--new-job` once, as the error and the changelog say.

**Test.** `test_a_job_that_was_started_over_with_no_note_resumes_on_new_machines`, in `tests/test_confirmed_changes.py`.
