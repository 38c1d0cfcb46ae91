# A name in etcd outlived its job

**How it showed.** With `--etcd-job NAME` on the line, the next experiment deleted the last one's data and was then refused, with a remedy that did not help. Found by a tester of the operator's tools.

**Cause.** `run` cleared its folder, and etcd kept the record.

**Fix.** A machine that has a master looks into etcd before it deletes anything. If the record there is of the job that its folder gives up, and no later launch's, it deletes that too, unless a master leads.
For any other job's it waits, and says what to do.

**Cost.** One read of the record, and up to the 3 s of the last leader's lease.

**Test.** `test_the_next_experiment_takes_over_the_name_in_etcd_and_a_stranger_does_not` in `tests/test_launch.py`.

**Later.** A tester of the operator's tools began the next experiment on a machine that had left a running job, and paused that job's master for 6 s. The live record was deleted, and the job exited with 2.
Now a machine deletes only the record of its own last launch, and only if it had that launch's only master or saw it end everywhere. Cost: after any other end, such as a power cut with several masters,
the record must be deleted by hand, as the line says. The test is `test_the_next_experiment_leaves_the_record_of_a_launch_that_goes_on_without_its_machine`.

**Later still.** A tester of the operator's tools found that this rule also refused the next experiment after ordinary ends. With several masters, a signal that reaches the head before the others have left ends the launch unseen.
And the note may be 0.1.0's, or of a later launch that had no etcd or was stopped before it led. Now the record may also be of a launch that the last one had ruled out, and these show too that the last one is over:

- Half of its members have come, [with its head](a-leftover-held-a-launch-up.md).
- For 7 s nobody has led, and every master's machine has refused calls.
- 0.1.0 wrote the note, which names no masters. The folder had one, and for 7 s nobody has led.

The record is still deleted by hand if a master's machine is out of reach, and the head's folder or half of the members do not come: that launch may go on.
The tests are `test_the_next_experiment_takes_over_the_name_*` in `tests/test_launch.py`.

**Cases.** `next_experiment_with_etcd_job`, `waiting_experiment_deletes_a_live_record`, `next_experiment_waits`.
