# A master waited for ever for a store at a mistyped address

A known issue of 0.3.0.

**Cause.** A blank master took any failure to connect for an outage, [which a replacement must outlast](../masters/nodes-gave-up-for-a-manifest.md).

**Fix.** A replacement needs no corpus, since its workers bring the record. Only a master that is to found a job does, and that now gives up a store that has never answered it, as `run` does. `init` is refused with that line.

**Cost.** A blank master with no `--job` exits if its store is down from its start and no node of its job calls, as it does for a missing mount.

**A sender still waits.** It always needs the corpus, and nothing restarts one that has exited over its input. One that replaces another during an outage has the same flags and gets the same refusals as one with a typo, and its masters may be down too. It tells them what it waits for.

**Test.** `test_a_new_jobs_master_refuses_a_corpus_at_a_mistyped_port`.
