# A standby that had guessed at its job began another

Found by a tester of the vote. Cases: `standby_begins_another_job_after_a_power_cut` and `standby_begins_another_job_beside_the_running_one`.

**How it showed.** A file was added to the corpus of a running job, and the standby's machine was replaced. With no manifest it indexed the corpus, and so stood by for another job. Then a power cut emptied the workers' disks,
and the first master came back 5 s after the rest. The standby began its own job: an epoch was released again, with other slices and a worker that had been removed. If one worker kept its disk, the job hung.
A job that had grown was split in the same way, when its only first member lost its disk.

**Cause.** To a master, the nodes of another job meant nothing. To a node, a master of another job counted as one that had answered and knew no better.

**Fix.** A master with no release saves that it has heard of another when a node of any job asks it in a later term. It then begins no job while a listed master is silent, with etcd too.
Nor does it welcome a sender or a relay meanwhile. A listed master of another job that has a release is ahead of one that has never led, unless it runs at a later address with nodes that have never called there.
If it has a quorum or is listed first, nodes that have no job go to it after 10 s. They do not go to a later one with no quorum, which may be the standby of an earlier job that was left running. `status` names it.

**Cost.** A new job waits if it lists such a master, and for every master if an earlier job's running nodes list one of its own. Stop those, or give `keep --force`.
If two jobs list each other's masters, the new one's nodes go to the one that runs.
If the master that guessed is listed first, the workers wait with it until it is stopped or has the job's manifest.

**Tests.** `a_blank_master_that_a_node_of_another_job_lists_does_not_begin_its_own_while_a_master_is_silent` in `quorums.rs`, and `an_unused_master_is_behind_one_of_another_job_that_has_a_release`.
