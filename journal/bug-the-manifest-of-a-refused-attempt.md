# The manifest of a refused attempt stood in the way of the next

A process that has no manifest must make one before it can tell whether the corpus is the job's. If the corpus had changed, that manifest stayed, and the next process believed it.
To delete it on a refusal would not cover a kill before that, and would hash the corpus again at each try. So the job is the judge instead: a manifest that is not the job's gives way once the corpus gives the job's again.

## `run`

**How it showed.** The head was replaced, and the relaunch met a stray file. It was rightly refused. Once the file was gone the same line said that it "went missing", and advised `--new-job`. Found by a tester of the operator's tools.

**Cause.** It went back only to the manifest in its own folder, and a new machine has none.

**Fix.** It also goes back to a job that the other machines' folders or etcd hold.

**Cost.** If the cache's manifest is not of that job, the files that differ from it are hashed before a refusal.

**Test.** `test_a_change_to_the_corpus_can_be_undone_after_a_new_head_has_refused_it` in `tests/test_run.py`. The case is `run_refuses_a_corpus_that_was_put_back`.

## `up`

**How it showed.** A stopped job's manifest was deleted, and one `up` was refused for a stray file or a mistyped `--corpus`. From then on the right line was refused too. 0.1.0 did the same. Found by a tester of the operator's tools.

**Cause.** The refused start left its manifest and its corpus's name in the folder, and the next was held to those before any record was asked.

**Fix.** If the folder's manifest refuses the corpus and is not the one that a master's or a worker's record names, `up` makes the record's again. A folder that has a record keeps the name of its corpus.

**Cost.** In that state, the files that differ are hashed before a refusal.

**Test.** `test_up_resumes_after_it_was_refused_in_a_folder_that_had_lost_the_manifest` in `tests/test_replacements.py`. The case is `up_refuses_a_corpus_that_was_put_back`.

## A sender

**How it showed.** A sender with no manifest waited beside a stray file. It was killed and started again, or a second one shared its cache. That one exited with 2, and the job still waited once the file was gone.
Found by a tester of the operator's tools, and by the check of promises.

**Cause.** Only a variable in its environment said that it had made the manifest itself.

**Fix.** The variable is gone, and a sender goes by [the master's rule](bug-a-master-with-no-manifest-exited-on-a-changed-file.md): a manifest in the cache asks for nothing, nor does a `--manifest` that a sender has made.
With the job's path and selection, it waits. If it is killed in the moment between making a named manifest and noting that, the next start still exits.

**Cost.** A sender whose cache was indexed for the next job waits, and says for what, where it exited with 2.

**Test.** `test_a_sender_that_waits_for_the_corpus_waits_again_after_a_restart` in `tests/test_replacements.py`. The case is `waiting_sender_exits_when_restarted`.

**Still open.** A sender that reads its own copy, at another path than the master's, exits if that copy has changed (`test_a_sender_with_no_manifest_waits_until_its_own_copy_is_put_back`).
It has only a path that is not the job's and a digest that is not the job's. So has one that was given another corpus, and that must exit (`test_a_sender_with_no_manifest_refuses_another_corpus_in_mid_job`).
