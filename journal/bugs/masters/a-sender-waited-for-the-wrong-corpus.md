# A sender waited where it should exit, and exited where it should wait

**How it showed.** A sender with no manifest whose line lacked the job's `--exclude` waited for ever for the corpus to be put back. One that was started for the next job, on a grown corpus, never served that job.
One exited with 2 if its master, with the same cache, took the job's manifest back first; and another if its master too was waiting for a mount. Found by a tester of the worker and the corpus.

**Cause.** It compared only the corpus's path with the job's, and then waited without calling a master again. It did not look whether another node had put the job's manifest in place, and took a silent master for no job.

**Fix.** The master names the selection too. A sender that came with no manifest, and has the job's path and selection, tries the corpus once and then starts again, so that it asks the master anew. Any sender looks at its manifest's path once more before it gives up.
A master that takes a call and does not answer may have a job.

**Cost.** Such a sender calls every 3 s or more, and hashes the corpus once under the other `--corpus-rules`. One with a mistyped corpus waits, and says for what, while its master is silent.
With no master running a late mount still looks like a typo, which is [open](../../open-bugs.md).

**Tests.** In `tests/test_replacements.py`: `test_a_sender_with_no_manifest_refuses_another_selection_in_mid_job`, `test_a_sender_that_waits_for_the_corpus_serves_the_next_job`,
`test_a_sender_takes_the_manifest_that_another_node_puts_back` and `test_a_sender_with_no_manifest_waits_for_a_mount_beside_a_master_that_does`.

**Cases.** `sender_waits_for_a_corpus_that_is_not_amiss`, `two_nodes_race_for_the_manifest_set_aside`, `head_reboots_while_the_corpus_is_amiss`.

**Bugs of the fix.** A master that broke a call off, as it refused a mistyped corpus, counted as silent for good, and its sender never exited. Now silence lapses 10 s after the master is gone, though not while calls time out.
And a sender exited if the corpus was put back while it tried the other rules, since most corpora give one digest under both. Now it tries its own once more.
Found by a tester of the corpus (cases `sender_outwaits_a_master_that_refused`, `corpus_put_back_during_a_try`). The tests are `test_a_sender_refuses_a_mistyped_corpus_though_its_master_took_a_call_before_it_did_so` and `test_a_sender_goes_on_if_the_corpus_is_put_back_while_it_tries`.
