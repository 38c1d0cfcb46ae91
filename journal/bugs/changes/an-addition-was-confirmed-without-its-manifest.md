# An addition was confirmed before its manifest was kept

**Found by** testers of corpus changes and of promises, and a reviewer.

**How it showed.** The job stopped for good if the added folder grew, or a dropped file of it was deleted.

**Cause.** Only a sender kept that manifest, in one attempt. Others guessed the files by their age.

**Fix.** The command writes it beside `--manifest` before the ballot. It and the senders also keep it in the job's folder. With no `--manifest`, a sender on a new machine still guesses.

**Test.** `test_an_added_sources_manifest_is_kept_before_the_ballot`, in `tests/test_confirmed_changes.py`.
