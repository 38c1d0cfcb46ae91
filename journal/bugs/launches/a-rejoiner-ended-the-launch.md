# A machine that rejoined ended the whole launch

**Found by** a tester of trainers, and one of launches.

**How it showed.** An evicted machine came back to a fixed launch. Its command resumed the saved epoch, got `Refused` and exited, and at the next epoch `run` stopped the healthy machines.

**Cause.** [The wait before its start](../trainers/a-trainer-that-rejoined-hung-the-job.md) ended too soon: after a quarter of `--launch-timeout`, or as the fastest member asked for the next epoch. And its failure counted like any member's.

**Fix.** The command waits until every member of that epoch has asked or ended. It is still tried after the quarter, but if it fails then, it waits on and starts once more. If it fails after the wait and before its first slice, its machine leaves as a lost one would.

With no wait, no program that resumes a saved epoch could rejoin. With no early try, commands that meet in a rendezvous would wait for each other. A worker cannot tell that from a long epoch, since a trainer keeps no connection while it reads.

**Cost.** In a long epoch the command runs twice, and prints its error the first time. After a failure for good, the others wait `--evict-after`.

**Tests.** Those that call `rejoin_in_epoch_1` in tests/test_launch_comebacks.py, and `test_the_command_of_a_machine_that_rejoins_starts_if_the_others_wait_for_it_with_no_trainer`.

A second tester showed that one failed try left `run` waiting for good, if the others waited for that command. It is now tried after each `--launch-timeout` (`test_the_command_of_a_machine_that_rejoins_starts_if_the_others_wait_for_it_with_no_trainer`).
