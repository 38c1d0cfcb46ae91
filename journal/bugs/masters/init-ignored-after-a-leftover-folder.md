# `init` founded nothing after a leftover folder was emptied

Found by a tester of the masters. Case: `init_cannot_found_a_job_once_a_leftover_folder_is_emptied`.

**How it showed.** `init` reported an epoch that no disk had.

**Cause.** The master ignored `init` while it knew a record, and forgot such a record only after `init`.

**Fix.** It takes `init` if all members of that record are back without it.

**Test.** `init_founds_the_job_once_the_only_folder_with_an_earlier_run_is_emptied` in `crates/master/tests/founding.rs`.
