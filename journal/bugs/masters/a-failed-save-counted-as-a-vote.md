# A failed save counted as a vote

Found by a tester who followed leads. Cases: `a_drop_that_a_worker_could_not_save_is_confirmed_and_lost`, `a_release_that_a_worker_could_not_save_is_made_again`.

**How it showed.** In a job of two, writes to the record failed on `w1`. A drop was confirmed, and an epoch released. Both were lost with the head's machine.

**Cause.** A worker voted once its save had ended, well or not, or had hung for 30 s. That was meant to keep one disk from stopping the job.

**Fix.** A vote waits for a save that has succeeded. A full disk makes the worker give back side information. [A change goes on without that worker if the rest are a quorum, and a release waits](../../a-quorum-outlasts-one-machine.md).
The simulation's judge no longer excuses a vote from a disk that has failed.

**Tests.** `a_vote_waits_until_its_save_has_succeeded` and the next in `crates/worker/src/tests/votes.rs`. `FailedSavesCount` in the model.
`a_change_is_confirmed_only_once_a_quorum_has_saved_it_and_waits_for_no_other_disk` in `crates/master/tests/quorums.rs`.
