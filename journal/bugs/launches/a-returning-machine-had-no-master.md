# A machine came back without its master

Found by a tester of the operator's tools.

**How it showed.** In a launch with `--masters 2`, most machines rebooted and ran the line again. The job waited for the second master, and ended at `--launch-timeout`. With one master it went on.

**Cause.** A machine that takes a place back started only its worker. Workers that have restarted [wait for every master that they list](../masters/quorums-that-had-forgotten.md).

**Fix.** A machine that takes the name of a master's machine, and has its address, starts that master again. It takes the manifest from its folder, or indexes. If that fails or the port is in use, it warns and joins as before.

**Cost.** With an empty folder, such a machine joins up to 30 s later.

**Test.** `test_a_machine_that_takes_its_place_back_starts_its_master_again` in `tests/test_launch_faults.py`.

**A folder that cannot be written.** A tester of `run` found that such a machine now exited with 2 if its master's folder was read-only (`returned_master_cannot_start`).
That is now looked at first, and it joins as a worker (`test_a_machine_that_cannot_write_its_masters_folder_takes_its_place_back_as_a_worker`).

**What stayed open then.** A replacement at another address cannot run that master, and the job still waits for it if no majority of the workers has run throughout
(`test_a_launch_of_two_goes_on_once_its_standbys_machine_is_replaced_at_another_address`). The launch sees just what it would if that machine were only cut off, and its master had gone further.
On one host, with `MIN:MAX` and credentials, the address seems to differ too.
Only the operator can tell, by `members keep --force` or by launching again.

**Cases.** `returned_machine_has_no_master`.

And the machine exits with 2 if its master's folder can be written but the record cannot be read (`test_a_machine_that_cannot_read_its_masters_record_takes_its_place_back_as_a_worker`).

**Both tests pass now:** `run` [tells the masters that such a ledger is gone](../../a-launch-has-a-name.md#the-known-issues). That the replacement [runs no master](../../masters-are-not-replenished.md) is a known issue.
