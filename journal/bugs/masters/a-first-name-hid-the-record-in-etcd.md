# A job's first name hid its record in etcd

Found by a tester of upgrades. A drop, or the removal of a member, was forgotten when a master with a new folder was given `--job`.

**Cause.** The master looked under the former name only if its folder had a copy of the record.

**Fix.** `run` tells its masters the former name, and refuses on new machines if that record has changes. A master that is started by hand takes a record of 0.1.0 or 0.2.0 that has its corpus and settings, unless another name has taken it.

**Test.** `test_a_first_name_goes_on_from_the_unnamed_jobs_record_in_etcd`.
