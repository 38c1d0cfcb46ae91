# Waits that keep a record safe

**The problem.** Testers have reported several states in which a job waits for an operator, though nothing was lost. In each, `status` gives the command.

## What was tried

For each wait we wrote the rule that would end it, and put that through [the exhaustive model](../crates/agreement/tests/model), which drives the real ballots. Each rule forks a job of three under faults that it survives today.
`each_shortcut_forks_a_job_that_is_safe_without_it` runs the first five with the rule and without, and prints the fork. `each_rule_is_needed` has the last.

| the job waits | the rule | the fork that the model finds |
|---|---|---|
| `init` was given earlier, and a listed master is silent when the last worker comes. | `AnOldInitFounds` | The other master has founded the job meanwhile, and the workers were wiped since. No ledger has lost anything. A real job [was founded twice](runs-of-the-promise-check.md) that way. |
| A member's folder has another run of the job. | `WorkersYieldToAnotherRun`: it joins as a wiped worker. | Two workers confirm a change, restart, and reach another run's master, which takes their records. Their own master is then restored from a backup, and the change is gone. |
| With etcd, a listed master does not survive a power cut. | `AllFoldersStandForAStandby`: go on if etcd has its record and every worker its folder. | That master has committed a change, and etcd and two workers were put back. Its copy is the only one. [A real job forked](one-kind-of-ballot.md) under the wider `StandbysAreNotAsked`. |
| Two workers that are left of three are upgraded in the epoch of the eviction. | `TheEvictedLoseTheirVote` | The evicted one still voted under 0.2.0, and confirmed a change with the head. The head alone was then restored. |
| With etcd, one of three is dead and another is wiped. | `MostNamesAreEnough` | Those two confirmed a change, and etcd came from a backup. |
| With no etcd, one of three is dead and another has restarted. | `FoldersVouchAsEtcdDoes` | Those two confirmed a change, and the head alone was restored. |

No narrower rule can help. In each row the master has the same ledger and gets the same answers as in the harmless case, so it must do the same in both.
The model has one run, so for the second row it shows only what the worker's own run suffers. Which of two runs is the lost one, [only the operator knows](bugs/masters/a-job-founded-twice.md#what-we-did-not-do).

## The wait that ended

With etcd, a dead worker of five was not evicted if two others had been wiped. The fault run found it.

A cold quorum already takes new folders when no ledger is blank. A late one under etcd now does too, if the names less one are half of the voters: 3 of 4, 4 of 5, 4 of 6. A job of three gains nothing.
That margin is what `MostNamesAreEnough` lacks. With it, a restored etcd and one wiped worker cannot fork a job, which is a new case of the model. Its other cases pass as before.

**Cost.** If etcd is restored, every master's copy is lost, and two or more workers are wiped while another is dead, the job may now go on from the old record where it used to wait.
That lies beyond [the first limit](../docs/promises.md#where-that-ends), and the job did the same if the dead one came back wiped.

**Tests.** `under_etcd_a_dead_worker_is_evicted_though_half_of_the_rest_were_wiped`, and `under_etcd_wiped_workers_may_go_on_without_one_of_four` in the model.
