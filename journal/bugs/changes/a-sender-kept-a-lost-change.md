# A sender kept a change that its job had lost

**Found by** a tester of the core.

**How it showed.** A job was founded again while its sender ran on. The sender served the lost addition under the ids of the next one. After a lost drop it withheld those samples, and no epoch came.

**Cause.** Its open sources changed only once a thread had opened the new ones, and nothing ever emptied its list of erased samples.

**Fix.** A sender that is welcomed with settings which lack a change of its last ones starts afresh, under the same process id.

**Test.** `test_a_sender_forgets_a_change_that_its_job_has_lost`.

**A bug that this fix bred**, found by a tester of the data path. To start afresh ran the same command line, which read `--config` again. A pipe was empty by then, so the sender exited with 2. A node that restarts itself now runs the line that its settings were added to, with `--flags-only`, so settings from the file or the environment then show in `ps`. Files that flags name are still read again. The test is `test_a_sender_that_starts_afresh_keeps_the_settings_of_a_file_that_is_gone`.
