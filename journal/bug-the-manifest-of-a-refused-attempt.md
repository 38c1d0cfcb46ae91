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
