# A job that stopped just after a release had not noted it

**Found by** CI, where `test_other_machines_take_no_addition_until_they_know_how_far_the_job_has_come` failed once.

**How it showed.** A job released epochs 0 and 5, and was stopped. New machines resumed in epoch 5, and `corpus add` asked for `--highest-epoch`. Had they gone back to epoch 1, the addition would have changed epochs 2 to 5 with no word.

**Cause.** A thread wrote `MANIFEST.reached-ID` after the release, and paused 100 ms between writes. Nodes are stopped with SIGKILL. About ten tests waited for the note, and others only hoped for it.

**Fix.** The note comes first. Once all members have confirmed a release, the master asks for its note, and puts the ballot when that is written. If a note fails, the looks for takedowns show an outage, or 30 s pass, the release goes ahead, and none waits until a note has been written again. So keys that may only read still run a job.

| option | outcome |
|---|---|
| Have the test wait for the note | Not done. A user's job would still lose it |
| Write the last note as the master stops | Not built. It does not cover a kill or a power cut |
| Write it within the look for takedowns | Not built. A store that hangs only on writes would end the lease, and stop the job |
| Note an epoch once all ask for it | Not built. Its delivery may take an hour, in which additions would come an epoch late |
| Note it once all have confirmed it | Chosen. It runs beside the look |

**Cost.** With `--manifest` and `--readers`, a release waits for one small read and write. If a master dies between the note and the ballot, an addition may come one epoch later than it had to.

**Tests.** `test_a_job_that_is_stopped_as_an_epoch_begins_has_noted_it_in_a_slow_store` in `tests/test_confirmed_changes.py`, and `crates/master/tests/slow_writes.rs`.
