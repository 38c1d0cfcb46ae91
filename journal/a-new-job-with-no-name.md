# A new job with no name

Started by hand, it can take on an earlier job's record, or its workers can join a leftover master. No rule can prevent either and keep [the promises](../docs/promises.md#the-fault-model).

## The proof

A node acts only on its flags, its folder and the messages that it gets. In each row, both columns are the same commands on the same folders, so every node does the same in both. They differ only in what the operator meant.

| what is on the machines | meant as a new job | meant as the same job |
|---|---|---|
| A blank master, one blank worker, and one worker with the record. | It must have every sample. | The head has lost its disk. The job must go on, with its confirmed drops. |
| A master with the record, and blank workers with only a name and its address. | They must not serve it. | All workers were wiped. They must fetch their slices and serve it, with nothing for the operator to do. |

In the second row the new job's master and sender do know another corpus. But nodes may start in any order, so the workers may have served before either exists.

## What we tried

A job could wait for an operator in both columns. We built three such rules.

| an unnamed job waits for `keep --force` if | what then stopped |
|---|---|
| its ledgers are blank, and at most half of the folders have the run | A job of two whose head is wiped. And a new job over all folders still took the record. |
| its ledgers are blank, and the workers have restarted | That too, and any job whose master loses its disk in a power cut. |
| no worker has a folder that the record lists | A job whose workers are all wiped. |

Each fails `an_unnamed_job_outlives_its_head_or_its_master_or_all_its_workers_disks_with_no_operator`, so none was kept. Only the operator can say which job is meant, and `--job` says it.
