# Links let held-out files into training

**Found by** testers of corpora and of formats.

**How it showed.** With `speech/yes` a link to another disk, `speech/testing_list.txt` held nothing out. With `latest -> val` in a corpus, `--validation val` trained on every held-out file under its second name.

**Cause.** Lists were sought only above the real path, and globs were matched only against the path as listed.

**Fix.** Indexing also gets the path as it was typed, and looks above that. A folder behind a link is matched against `--validation` under its real path too. Both raise a doubt, so a job that has begun goes on.
A list above a link selects no samples, since nodes index the real path and must get the same manifest. So a shard of which such a list excludes anything is refused. Naming the list's own folder as the corpus leaves those samples out (`test_what_energon_excludes_does_not_pass_though_the_list_lies_above_a_link`).
Links to single files are not compared: a cache that stores equal files once would have sound corpora refused.

**Tests.** `test_a_list_above_a_link_to_the_corpus_holds_its_files_out` and the one after it, in `tests/test_corpus_checks.py`.

**Cost.** With `--validation`, two `realpath` calls a folder while indexing. Not timed.
