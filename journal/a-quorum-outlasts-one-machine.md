# A quorum outlasts one machine

**The problem.** The fault model promises that anything may happen to one machine that has both a master and a worker. Testers broke that in five ways. In each, something counted as a quorum
that did not share a surviving disk with the quorum before it: [a removal's own rule](bugs/masters/a-removal-undid-a-confirmed-change.md), [a failed save](bugs/masters/a-failed-save-counted-as-a-vote.md),
and [a lone master's word](bugs/masters/a-replaced-master-handed-out-dropped-samples.md).

The model had missed the first because it had an operator, and it had the loss of one machine, but no case had both.

## Options for removals

| | result |
|---|---|
| Keep the removal's own quorum, and warn | The model forks within two ballots, for a wiped, restored or replaced head, with one master or two. |
| An unforced removal needs a warm or cold quorum | Safe. But after every power cut without etcd, one dead worker of thousands would take `--force`. |
| **It passes where an eviction would, and restarted workers may evict if their folders less one are half of the voters** | Chosen. |
| The same with a bare majority of folders, as under etcd | It would let a job of three evict after a restart. The model forks: `FoldersVouchAsEtcdDoes` in `each_rule_is_needed`. |

The last row cannot be had by any rule. Say `w1` is down, and the head and `w2` have restarted. Either nothing happened, or the head and `w1` confirmed a change while `w2` was down,
and the head is back from a backup. The head and `w2` hold the same bytes in both. So a job of three without etcd waits for `--force` after one death and one restart, and a job of two always does.

An unforced removal is now no word at all, only an end to the wait for `--evict-after`. So the model needs no operator of its own: in every case, any ballot may go on without whoever has not answered.

## Options for the question whether a record is the latest

| | result |
|---|---|
| The other masters answer, as before | A replacement at the same address is in no list. |
| A ballot for each question | A save on every disk for each trainer that restarts, and no answer in a job of two while one disk is full. |
| **A roll call of the workers, with no save** | Chosen. One small message each way for each worker, and questions that come together share a call. |

So with readers, a trainer that starts while no master has a quorum waits. To serve it would need a promise, made when the job begins, that it will never drop a sample. No job has made one.

## Options for a save that fails

A release could pass with a quorum's saves and the mere word of a member that cannot save. That needs a third kind of answer in the ballot. It would gain one epoch at most, since a worker that cannot write
cannot take its next slice either. So a release waits for every member's save, and a worker whose disk is full gives back side information first.

## Costs

- Removing a dead worker takes `--force` in a job of two, in a job of three without etcd after a restart, and for half of the workers or more.
- With readers, after a power cut, no trainer gets the current epoch until the workers are a quorum.
- A member that cannot write its record holds up the next epoch.

In return, a job of four or more without etcd now evicts a worker that a power cut has killed.
