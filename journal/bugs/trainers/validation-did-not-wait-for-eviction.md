# Validation raised while a lost machine awaited its eviction

Found in the review of 0.1.0.

**How it showed.** Trainers that elastic torchrun had restarted died of `MembershipMismatch` after 5 s, and used up a restart.

**Cause.** `set_epoch` waits for the job's members to be the group's workers, but the validation split did not.

**Fix.** It waits too when it is first opened, and logs why, if the process has an elastic dataset or torchrun may restart it.

**Cost.** In such a job a wrong membership is a wait with a warning, as it is for `set_epoch`.

**Tests.** `test_an_elastic_job_waits_for_its_members_to_validate`.

**Cases.** `trainers/validation_fails_while_a_lost_machine_is_evicted`.
