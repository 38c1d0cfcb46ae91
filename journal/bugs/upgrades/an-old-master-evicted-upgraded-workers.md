# An old master evicted upgraded workers

Found by a tester of upgrades.

**How it showed.** One worker of three was upgraded before the master. After `--evict-after` it was no member, and the slices changed.

**Cause.** The old master could not read its hello, and counted it as silent.

**Fix.** The master's refusal names its version. If that is of 0.1.0, 0.2.0 or 0.3.0, the worker's next hello there is in that version (`wire/src/old_hello.rs`). It hangs up at the answer, so it never votes, reports or obeys.
We feared that such workers would make the majority with which an old master evicts one that is down for its installation. With real masters of all three releases they did not.

**Test.** `a_worker_greets_an_older_master_in_its_version_for_as_long_as_that_answers`. By hand, one, two and three workers of three were upgraded under a real master of each release.
All nine jobs kept their members, and had the same slices after the upgrade. Without the fix, 0.2.0 and 0.3.0 evicted the worker; 0.1.0 was not run so.

**Cost.** The old master logs two lines a second for each such worker. A worker that is down for `--evict-after` is evicted, as at any time.

## With a new name

A tester of the record gave the upgraded worker a `--job`, as the guide says. The unnamed master of 0.3.0 turned that hello away, and evicted it. The hello now has only the name in the worker's folder.
A wiped worker still gives its own, since it cannot tell whose master that is. The test is `a_master_of_0_3_0_hears_only_the_name_that_the_workers_folder_has`.

## Beside a new standby

The same tester upgraded a standby first. The worker stayed with that, so it greeted the old leader no more, and was evicted. A worker whose master has no quorum asks the others each second how they stand, and now greets an old one instead.
The test is `a_worker_greets_an_older_master_while_it_waits_with_a_new_one`.
