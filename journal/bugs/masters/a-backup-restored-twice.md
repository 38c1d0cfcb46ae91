# The second restore of one backup of `up` lost a drop

Found by a tester who followed leads. etcd was intact, and the dropped samples came back.

**Cause.** Each restore copied the record under the name that the backup has.

**Fix.** It copies the furthest record of any folder that has been at that path under a related name.

**Test.** `test_a_backup_of_up_that_is_restored_twice_goes_on_from_etcds_latest_record`.
