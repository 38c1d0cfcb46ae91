# An unnamed job with a drop could not replace its master

A tester lost the disk of its master. With no `--job` the new one asked for a name, and with one it asked for none. The objection to founding such a job withheld the digest by which a master recognizes the record of the workers.

The objection now blocks only a founding, and names the flag with which nodes start with no name. The tester also saw `init` exit with 0 before the changes were filed under the new name. It now waits for that.

Tests: `test_an_unnamed_job_with_a_drop_takes_a_blank_master_once_it_is_named`, and the two after it.
