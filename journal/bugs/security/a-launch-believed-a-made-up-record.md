# A launch believed a record that a worker had made up

**Found by** reading. 0.5.0 listed it as a known issue.

**How it showed.** If no disk of a launch had a sealed record, as at a job's first launch, its master took an unsealed one from any holder of the workers' key. Such a record can drop samples, or add a source.

**Cause.** A true record from before new credentials has no seal that holds either, and a job must resume under new credentials.

| option | verdict |
|---|---|
| A flag for unsealed records | The batch script makes new credentials for each job, so it would always need the flag. |
| Seal a trusted machine's own record anew | A sealed record outranks every other, so a stale folder would take the job back. |
| The head says that the credentials are new | The head needs only the workers' key. |
| **A trusted machine says so** | Chosen. A record with no seal in a trusted place is the evidence that the credentials have changed. |

**Fix.** A launch's master believes unsealed records only if a master's ledger or etcd has one, or if a `run` with the master's and the operator's credentials has one of this job in its own folder, and vouches.
Where every machine has the whole credentials, as by default, whoever has such a record also vouches, so nothing is refused.

**Cost.** If only machines with the `worker` part have the job, and its credentials are new, the launch waits for `reshuffle members RUN keep --force`, and says so. The nodes' protocol has one more message.

**Still open.** In the launch that first has new credentials, or after that command, a made-up record [cannot be told from a true one](../../what-the-guards-leave-open.md).

**Tests.** `at_a_launch_a_blank_master_believes_no_made_up_record`, `test_a_trusted_survivor_vouches_for_a_record_from_before_the_credentials`, and `test_a_launch_believes_a_mere_workers_unsealed_record_only_at_an_operators_word`.
