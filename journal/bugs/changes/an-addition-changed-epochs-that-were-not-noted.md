# An addition changed epochs that were not noted

**Found by** our own tests. It was a known issue.

**How it showed.** Machines that could not write beside the manifest released epoch 5. New ones went back to epoch 1, and an addition changed epochs 2 to 5.

**Cause.** A note that was missing or behind counted as the highest epoch.

**Fix.** `corpus add` asks for `--highest-epoch` if the note is behind the present epoch, or if a new record's first release lay beyond it. The master marks the latter in `reached-ID-gap`.

**Cost.** A branch, or a job that begins at a later epoch, gives the flag once.

**Left.** A resume at an epoch that the note covers shows nothing, and nor does one at epoch 1, where some programs begin. To hold each release until its note is written would close that, but would stop every job whose keys may only read.

**Tests.** `test_an_addition_changes_no_epoch_that_other_machines_could_not_note` in `tests/test_confirmed_changes.py`, and `test_a_job_that_resumes_beyond_its_note_says_once_how_far_it_had_come` in `tests/test_same_job.py`.
