# Proposals name their ancestors

**The problem.** The highest ballot number wins. That is right only while holders keep their promises. If a ledger and workers are put back from copies, a proposal P is forgotten, and G is committed under a lower number.
If P turns up again, it undoes G, though a connected worker shows G. The model found that with two workers, three ballots and three restores.

**The rule.** A proposal lists the numbers of its ancestors, back to the last that was known to be committed. If a committed record lies in that span and is not listed, the proposal gives way to it.

Nothing is lost with P. It does not descend from G, so to commit it would be a fork. No quorum changes: the master sends G to each holder of P, which checks P's own list, takes G, and keeps its promise. Only then can its answer count.

| option | verdict |
|---|---|
| wait whenever a proposal outranks a committed record | Any power cut during a ballot leaves that, and such a job must go on. |
| name ancestors, and turn away whoever holds P | The earlier plan; not built. P may be in the only ledger, so an operator would have to empty a folder to discard what is provably void. |
| name only the last committed ancestor | A holder is not always told of a commit. So a true ancestor may be committed too, and look like a stranger. |
| let ballots count an answer that names P | Not built. It changes the rule that no answer may be later than the base. |
| name all ancestors, without a bound | Each failed ballot adds one. Eight are kept, and nothing is concluded about the records before those. |
| **name up to eight, and replace P** | Chosen. |

The list stops at a launch or a forced ballot, which may pass over any record by an operator's word.

**Cost.** A stored proposal has one more field, which its seal covers. Records of earlier releases have none, and rank as before. A patch leaves the list out if it is just the patch's base, so a release costs no more bytes.
0.5.0 ignores the field, and so doubts the seal of a proposal that has it.

## Wrong guesses

- *Only a guest can show it.* A member that came back with P undid a release under a master that was leading.
- *P is always the older one.* The simulation's first case, in seed 13000000220, has a master propose on an old base, over two commits that it had not heard of.
- *P's drops do not matter.* P may have been committed unknown to its holder, and the job has then forked already. So its drops are fetched before it is replaced, as for the other side of a split.
- *Every holder can be sent G.* Under etcd a standby only shows its copy, and hangs up on anything else. It would never have counted as heard.

## The checks

| the model, with a guest, old disks and old ledgers | states | fork |
|---|---|---|
| 2 workers, 3 ballots, 2 disks and a ledger put back; without the rule | 23,972 | yes |
| the same, with it | 135,314 | no |
| 2 workers, 3 ballots, any 4 restores | 480,532 | no |
| the same with 3 restores, and jobs of one voter too | 2,302,447 | no |
| 2 workers, 3 ballots, 3 restores, every order of messages | 1,032,853 | no |
| 3 workers, 3 ballots, 3 restores | 18,347,596 | no |

The model's quick cases pass, and so did the first 24 of its 175 deep ones. The rest were not run.

Three judges of the simulation took "later" to mean a higher number, and had to learn the rule. They go by their own record of what descends from what.

- A ledger may go from a proposal to a committed record that this passes over, and to no other earlier one.
- So may a worker, and that is booked as no loss, so it excuses no fork.
- The judge of ballots does not take such a proposal for the base. Its first form also counted a committed record that the master had refused for its seal, and failed seed 13500001567.

Of 9,200 seeds of forks, ledgers, launches, backups, upgrades and forgeries, that seed failed, and 10000001652 for the worker's judge. With the judges as they are now, 7,700 passed.
Other changes had given 13500001567 another course by then, so its cause is known only from its trace.

## What is left

The first limit of [the fault model](what-no-quorum-can-survive.md) stands. The rule does nothing if P is known to be committed too, or if G is shown only after a ballot on P has passed. It was not shown on real processes.
