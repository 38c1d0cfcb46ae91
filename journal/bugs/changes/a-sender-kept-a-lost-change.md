# A sender kept a change that its job had lost

**Found by** a tester of the core.

**How it showed.** A job was founded again while its sender ran on. The sender served the lost addition under the ids of the next one. After a lost drop it withheld those samples, and no epoch came.

**Cause.** Its open sources changed only once a thread had opened the new ones, and nothing ever emptied its list of erased samples.

**Fix.** A sender that is welcomed with settings which lack a change of its last ones starts afresh, under the same process id.

**Test.** `test_a_sender_forgets_a_change_that_its_job_has_lost`.
