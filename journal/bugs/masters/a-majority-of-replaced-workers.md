# A majority of replaced workers split the job

**How it showed.** With no etcd, `w1` and `w2` of three were frozen or cut off, and other processes took their names. The old ones woke, and reached a standby
but no process that had heard of their successors. The standby led with their two votes, while the first master led with the others'.

**Cause.** [An old process loses its vote](one-name-voted-twice.md) when a master hears of its successor, and only workers could tell of that. If workers are replaced one by one, that is enough: the round
that catches the first up has a majority without it, and so one of any majority of old processes. But two quorums need no majority, and they left no such witness:

- All the voters together, once every listed master has answered.
- Half of them, if the rest are there too. In a job of two, each side of a cut could have one old process and one new.

**Fix.** The first of these waits for every master anyway, so the masters are now its witnesses (`master/roll_call.rs`). The master saves that all votes up to the highest term that any has told of are void.
Its workers pass that on as they probe the others, with a seal. Each saves it and says so, and only then does the master claim the next term, in which all catch up anew.
Nodes go on passing it along every 10 s, so a standby that starts later or is wiped learns it too.

Half of the voters do without that only if each of the rest runs in a folder that has served the job since votes were last voided, and is not known to have been replaced.
The folder's lock then shows that the process before it is dead.

That left two ways to a split. `keep --force` voided nothing, so with a third master dead, the old processes could still elect the second. Now it voids too, though it waits for no master's answer.
And a folder that had been replaced one by one passed for the worker's own once its process restarted, so four old machines and four new ones could make two halves. What voters are told of a restart now marks its folder.

| not chosen | why |
|---|---|
| A lease on each vote | Every restart would wait it out, and an outage of the masters that outlasts it would need all workers back. |
| Every master saves every restart | No worker could restart beside a dead standby. |

The old processes also forgot what they were told. Found by reading the argument below. They could be turned away for days, and still elect a standby that was wiped or first started during a later cut.
Now a master tells whom it turns away how it stands. A process that hears from any master that its vote is void carries that, with the seal, in every hello. One such process is enough for a standby.

**What is left.** A standby that has lost its record since, or that `--force` declared stopped for good, and that only old processes reach, none of which has heard from a master that knows.
It sees just what it would if the first master and `w0` had died, and a standby with no record must take over then. To have the old processes remember the standby's folder would not help: it can be put back too, or not be running yet. That is the case of [everything put back together](../../open-bugs.md), with frozen processes for old disks:
`test_replaced_workers_release_no_epoch_again_with_a_master_that_has_lost_its_record` is expected to fail. A copy of a running worker's folder passes for that folder.

**Cost.** A new term after most workers have restarted, with a round trip and a sync at each master. A job of two waits for an operator if a worker is wiped beside a dead standby.

**Tests.** In `crates/node/tests/quorums.rs`: `a_majority_of_replaced_processes_does_not_split_the_job`, `a_majority_that_was_replaced_one_by_one_does_not_split_the_job` and
`half_of_the_voters_need_no_other_masters_answer_only_if_the_rest_have_their_own_folders`. There too, `a_majority_that_was_replaced_at_an_operators_word_does_not_split_the_job` and
`half_of_the_voters_are_not_made_up_to_a_quorum_by_folders_that_were_replaced`. `only_a_master_can_void_votes` in `forgeries.rs`.
`test_replaced_workers_that_wake_are_no_majority_for_a_standby` and `test_replaced_workers_that_were_turned_away_elect_no_standby_that_has_no_record` in `tests/test_two_masters.py`. The simulation, from seed 9000000000 on.
