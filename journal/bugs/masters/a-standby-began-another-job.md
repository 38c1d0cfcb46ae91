# A standby that had guessed at its job began another

Found by a tester of the vote. Cases: `standby_begins_another_job_after_a_power_cut` and `standby_begins_another_job_beside_the_running_one`.

**How it showed.** A file was added to the corpus of a running job, and the standby's machine was replaced. With no manifest it indexed the corpus, and so stood by for another job. Then a power cut emptied the workers' disks,
and the first master came back 5 s after the rest. The standby began its own job: an epoch was released again, with other slices and a worker that had been removed. If one worker kept its disk, the job hung.
A job that had grown was split in the same way, when its only first member lost its disk.

**Cause.** To a master, the nodes of another job meant nothing. To a node, a master of another job counted as one that had answered and knew no better.

**Fix.** A master with no release saves that it has heard of another when a node of any job asks it in a later term. It then begins no job while a listed master is silent, with etcd too.
Nor does it welcome a sender or a relay meanwhile. A listed master of another job that has a release is ahead of one that has never led, unless it runs at a later address with nodes that have never called there.
If it has a quorum or is listed first, nodes that have no job go to it after 10 s. They do not go to a later one with no quorum, which may be the standby of an earlier job that was left running. `status` names it.

A second tester found two gaps. A first master that had guessed began its job before the running one's nodes had called, which they do every 10 s (`first_master_begins_another_job_beside_the_running_one`). It now waits for that.
And a master that was waiting for etcd to elect it did not count as ahead.

**What was left.** If no node has called since the master was replaced, and the others are silent, it is message for message a new job whose other master is not running, which must start.
That takes the first listed master's folder and every worker's, and is [the same as with a corpus that has not changed](quorums-that-had-forgotten.md).

**Cost.** A new job that lists the address of another that runs begins 13 s later. It waits if that one has no quorum, and for every master if an earlier job's running nodes list one of its own. It goes on once those are stopped and all its own masters answer, or after `keep --force`: the master has saved what it heard.
It cannot forget that once the calls have ceased. They also cease when a power cut takes its own job's nodes, whose workers may then come back wiped while the master that knows stays down.
Nor would a farewell from each node do, since a job is also stopped in good order to be resumed.
If two jobs list each other's masters, the new one waits, and [its nodes stay with it](a-new-jobs-workers-served-an-old-one.md).
If the master that guessed is listed first, the workers wait with it until it is stopped or has the job's manifest.

**Tests.** `a_blank_master_that_a_node_of_another_job_lists_does_not_begin_its_own_while_a_master_is_silent` in `quorums.rs`, and `an_unused_master_is_behind_one_of_another_job_that_has_a_release` and the two after it.

## With etcd

Case: `standby_begins_another_job_after_a_power_cut --etcd`, with the first master down.

**How it showed.** As above, though etcd had the job's record, and wherever the master was listed.

**Cause.** With no `--etcd-job`, the job that it had guessed has keys of its own, and etcd elected it there.

**Fix.** Before it leads, a blank master with no `--etcd-job` reads the other unnamed jobs in etcd. If one has begun with the same corpus path, seed and spare, it has heard of another, and waits for every listed master.
To require the first listed master with etcd too would have left that one free to guess, and made every new job depend on it.

It sees nothing if etcd has lost that record, or lets its user read only the job's own keys, or if the corpus has another path on its machine. It then stands as a first master with no etcd does.

**Cost.** Two requests for each job in etcd. The next job on a corpus that has changed needs all its masters, or `keep --force`, while the record of the last is not deleted.

**Test.** `test_with_etcd_a_master_that_has_guessed_at_its_job_does_not_begin_it_while_another_is_silent` in `tests/test_replacements.py`.

**What was left is closed,** and these rules are gone: [a blank node must name its job, and only `init` founds one](../../nodes-that-are-started-by-hand-have-a-name.md).
