# `--replace` and a first `--job` passed over the job's folder

Found by a tester of upgrades. While an unnamed launch held `run-0`, either line founded a second job. Drops in one of the two were then forgotten.

**Cause.** Only a named folder was waited for.

**Fix.** Both wait for it, and `--replace` stops its launch. A launch is refused if another folder of the job has changes that its own lacks.

**Test.** `test_an_unnamed_folder_that_is_in_use_is_replaced_or_awaited`.
