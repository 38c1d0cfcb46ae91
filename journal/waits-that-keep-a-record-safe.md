# Waits that keep a record safe

**The problem.** Testers have reported several states in which a job waits for an operator, though nothing was lost. Each has a twin in which going on would lose a confirmed change or release an epoch twice.
These are arguments, and only the first two rows have been put through the model. We chose to wait in all, and `status` gives the command.

| the job waits | the harmful twin | why no rule was changed |
|---|---|---|
| One of three workers is dead, and another has restarted. | The dead one and the restarted one confirmed a change, and that disk and the master's came from backups. | The model forks under `FoldersVouchAsEtcdDoes`. |
| With etcd, a listed master does not survive a power cut. | Etcd and most workers were put back, and that master has the later record behind a cut. | The model forks under `StandbysAreNotAsked`, and [a real job did](one-kind-of-ballot.md). |
| With etcd, one of five workers is dead and two are wiped. | Those three confirmed a change, and etcd and the master's folder came from a backup. | See below. |
| Two workers that are left of three are upgraded in the epoch of the eviction. | Under 0.2.0 the evicted one came back, and released an epoch with the head while the other was down. The head was then restored. | Both hold the same bytes in either history, and the loss of one machine must be survived. |
| `init` was given earlier, and a listed master is silent when the last worker comes. | That master has founded the job meanwhile, and the workers were wiped since. | A real job [was founded twice](runs-of-the-promise-check.md) that way. |
| A member's folder has another run of the job. | That run is the one with the changes that are wanted. | [Only the operator knows](a-job-founded-twice.md#what-we-did-not-do). |

## What is left to try

In the third row, a master that has itself committed the last record and has kept running could vouch for etcd. That is a new kind of quorum, which the model and the simulation's judge would both have to learn. It has not been tried.
