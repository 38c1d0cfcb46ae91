# The manifest of a refused attempt stood in the way of the next

A process that has no manifest must make one before it can tell whether the corpus is the job's. If the corpus had changed, that manifest stayed, and the next process believed it.
To delete it on a refusal would not cover a kill before that, and would hash the corpus again at each try. So the job is the judge instead: a manifest that is not the job's gives way once the corpus gives the job's again.

## `run`

**How it showed.** The head was replaced, and the relaunch met a stray file. It was rightly refused. Once the file was gone the same line said that it "went missing", and advised `--new-job`. Found by a tester of the operator's tools.

**Cause.** It went back only to the manifest in its own folder, and a new machine has none.

**Fix.** It also goes back to a job that the other machines' folders or etcd hold.

**Cost.** If the cache's manifest is not of that job, the files that differ from it are hashed before a refusal.

**Test.** `test_a_change_to_the_corpus_can_be_undone_after_a_new_head_has_refused_it` in `tests/test_run.py`. The case is `run_refuses_a_corpus_that_was_put_back`.
At first it did not wait for an etcd that was late (`test_a_new_machine_waits_for_etcd_to_tell_that_a_corpus_was_put_back` in `tests/test_launch.py`).

## `up`

**How it showed.** A stopped job's manifest was deleted, and one `up` was refused for a stray file or a mistyped `--corpus`. From then on the right line was refused too. 0.1.0 did the same. Found by a tester of the operator's tools.

**Cause.** The refused start left its manifest and its corpus's name in the folder, and the next was held to those before any record was asked.

**Fix.** If the corpus is refused and the folder lacks the manifest that a master's or a worker's record names, `up` makes the record's again. A folder that has a record keeps the name of its corpus.
At first that passed over a file of a later version too, which must be refused; `test_up_refuses_a_file_of_another_version_and_leaves_it_as_it_is` showed it.

**Cost.** In that state, the files that differ are hashed before a refusal.

**Test.** `test_up_resumes_after_it_was_refused_in_a_folder_that_had_lost_the_manifest` in `tests/test_replacements.py`. The cases are `up_refuses_a_corpus_that_was_put_back` and `up_believes_the_cache_over_its_record`.

## An `--exclude` whose file was gone

**How it showed.** The file that `--exclude '*.tmp'` had matched was cleaned up, and the head was then replaced. `run` refused the glob as a typo, and to drop it deleted the job. 0.1.0 resumed. Found by a tester of the operator's tools.

**Cause.** Only a manifest showed that the glob had once matched, and the new head had none.

**Fix.** `run` and `up` make the job's manifest in the same way as above, and take the glob if that gives the job that the folders hold.

**Cost.** Machines that are all new still cannot tell it from a typo. Give them the job's `--manifest`, or make an empty file that the glob matches.

**Tests.** `test_a_new_head_resumes_a_job_though_what_was_excluded_is_gone` in `tests/test_run.py`, and `test_up_resumes_with_no_manifest_though_what_was_excluded_is_gone` in `tests/test_replacements.py`. The case is `run_refuses_an_exclude_whose_file_is_gone`.

## A sender

**How it showed.** A sender with no manifest waited beside a stray file. It was killed and started again, or a second one shared its cache. That one exited with 2, and the job still waited once the file was gone.
Found by a tester of the operator's tools, and by the check of promises.

**Cause.** Only a variable in its environment said that it had made the manifest itself.

**Fix.** The variable is gone, and a sender goes by [the master's rule](a-master-with-no-manifest-exited-on-a-changed-file.md): a manifest in the cache asks for nothing, nor does a `--manifest` that a node has made.
With the job's path and selection, it waits. If it is killed in the moment between making a named manifest and noting that, the next start still exits.

**Cost.** A sender whose cache was indexed for the next job waits, and says for what, where it exited with 2.

**Test.** `test_a_sender_that_waits_for_the_corpus_waits_again_after_a_restart` in `tests/test_replacements.py`. The case is `waiting_sender_exits_when_restarted`.

**Closed later.** A sender that read its own copy, at another path than the master's, exited if that copy had changed (`test_a_sender_with_no_manifest_waits_until_its_own_copy_is_put_back`).
It has only a path that is not the job's and a digest that is not the job's. So has one that was given another corpus, which had to exit then. Now both wait, and `status` says why.
