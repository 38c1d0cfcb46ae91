# Senders waited for a shared staging folder

**Found by** a tester of stores and mirrors.

**How it showed.** In a shared home, four senders began their shares 0, 7, 14 and 21 s after the first. One that lost the store hung the launch.

**Cause.** The folder's exclusive lock was held for a whole share, and needed for tidying, while others held a lock across waits for the store. The copy of a manifest at a URL, and the notes of a check, had such locks too.

**Fix.** Senders stage under the shared lock, and tidy only if the exclusive one is free. A manifest is downloaded into a file of its own, with no lock. A check that holders divide does without its notes if another process has them. All four now begin at once.

**Tests.** `nobody_waits_for_another_sender_in_a_shared_folder` in `crates/corpus/tests/corpus/sharing.rs`, and two in `tests/test_senders_disks.py`.
