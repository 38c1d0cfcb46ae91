# A copy of a folder stood for the original

**How it showed.** `members COPY remove w2` changed the job that ran in the original. With etcd, a trial in a copy gave the original its members and its epoch.
Found by a tester of the operator's tools.

**Cause.** The master's address and incarnation, and the job's name in etcd, are files, and were copied with the rest.

**Fix.** A master posts its folder's inode and device beside its address, and commands heed the address only in that folder. It posts anew at each start, so a folder can be moved.

With etcd, `up` notes its folder's path under the job's name. If the path that is noted leads to another folder with the same name in it, this one is a copy. It takes a new name, and etcd gets the
record from the folder, as after a wipe. Otherwise the folder has been moved or restored, and keeps the name, and with it whatever etcd has learned since the backup.
A new name for every new path would lose that. For the same reason a copy whose original cannot be seen, as on another machine, is taken for the job that has moved.

**Cost.** One more key in etcd. From another machine, a folder on a file system that numbers its inodes anew on each, such as sshfs, no longer leads to the master: give the address.

**Tests.** `test_a_copy_of_a_folder_does_not_stand_for_the_job_that_runs_in_the_original` in `tests/test_status_and_report.py`. `test_a_copy_of_a_folder_is_a_job_of_its_own` and
`test_a_backup_that_is_restored_elsewhere_catches_up_with_etcd` in `tests/test_etcd.py`.

**Later.** A tester of this fix found that a copy of 0.1.0's folder kept the name, as etcd had no note. The path in its record now stands in for one
(`test_a_trial_on_a_copy_leaves_the_original_alone_also_before_an_upgrade`). And `up` was refused, and `run` never started, while the etcd member that is listed first hung: each made a new client, which begins there.
They now give every member a turn (`test_up_and_run_start_while_the_first_etcd_member_hangs`). What was left was an original that is out of sight: on another machine, or moved and not started since. Its copy has, byte for byte,
what a restored backup has (`test_a_trial_on_a_copy_leaves_alone_an_original_that_is_out_of_sight`).

**The cure** was to stop telling the two apart. etcd notes the folder's host, inode and time of birth, and any other folder takes a new name. If it cannot see the original, it first copies etcd's record to that name.
So a backup catches up, and a trial writes only its own keys. Refusing until told which it is would have broken restores that worked. The cost is a set of keys left behind by each restore, and that a backup
which is restored a second time knows nothing of what its first restoration did: every ledger and disk is then an old one.

**Cases.** `copy_of_a_folder_is_the_live_job`, `copy_shares_etcd`, `trial_on_a_copy_before_the_upgrade`, `first_etcd_member_hangs`.
