# What no quorum can survive

Three ways remain in which a job can release an epoch twice, or lose a confirmed change. They are [the fault model's limits](../docs/promises.md#where-that-ends).
For each there are two histories in which every node within reach holds the same bytes and gets the same messages. In one the job is promised to go on, and in the other it must not. No rule can tell them apart.

## A ledger and workers go back together

1. *Harmless.* The job is at record R. All machines lose power, and the master's disk is lost. The workers come back with R.
2. *Harmful.* The workers' disks are copied at R. The job confirms R+1. All machines lose power, the master's disk is lost, and the copies are put back.

Promise 4 demands that the job resumes in the first. No disk holds any trace of R+1 in the second. The same goes for a master that is restored to R while all workers are wiped:
it looks like a master that has only restarted, and wiped workers are promised to be taken in again.

A counter outside the disks, such as a TPM's, would tell the two apart. So does any ledger that has lasted, which is why one intact etcd or standby is enough. To ask an operator after every such restart
would break promise 4, and would not bring R+1 back.

## Replaced workers still run, and reach a master with no record

1. *Harmless.* `w1` and `w2` of three were paused. The leader and `w0` have died. The two wake and reach a standby that has no record.
2. *Harmful.* While they were paused, new machines took their names, and the job went on. They wake behind a cut, and reach that same standby.

The standby must lead in the first, as it must whenever a master is lost with its disk. Nothing reached `w1` or `w2` in the second, and the standby has lost whatever it was told.
A lease on each vote would end the second, but also the first, since a long pause looks the same in both. And it would make safety rest on clocks, which stand still in a paused virtual machine.
To refuse the replacement until the old processes have answered would make a dead machine irreplaceable.

## `--force` during a partition

1. *Harmless.* Half of the machines have burnt, and the operator tells the rest to go on.
2. *Harmful.* They are only cut off, and go on too, by themselves or at the same word.

This is the choice between consistency and availability under a partition. Without `--force` or `--replace` the job chooses to wait. The flags exist to take the operator's word instead, and the advice says what they risk.

## In the model

`the_faults_beyond_the_stated_limits_do_fork_a_job` finds each of these forks. `no_fault_that_a_job_must_survive_forks_it` finds none within the limits, and checks that the job goes on by itself
after faults of only workers, or of only ledgers.
