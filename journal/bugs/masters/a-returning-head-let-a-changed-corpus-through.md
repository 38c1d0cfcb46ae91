# A returning head let a changed corpus through

**How it showed.** The corpus was moved while one machine was away, and the job went on. Later a file was added, and the same line was run with that machine back at rank 0.
`run` deleted the job on every machine, with no `--new-job`, and trained on other slices. Found by a tester of the operator's tools.

**Cause.** Of each job the head passed on only the line that its first machine remembered. That named the old path, so the line looked like the next experiment's.

**Fix.** The head passes on every line that a machine remembers, in the same message. If any is the one that was typed, the job is meant.

**Cost.** Another corpus at the job's old path needs `--new-job` while a machine of the launch remembers that path, as it did when that machine was the head.

**Test.** `test_a_job_is_kept_though_its_head_was_away_when_the_corpus_moved` in `tests/test_run.py`.

**Case.** `returning_head_lets_a_changed_corpus_through`.

**A worker without the mount.** The fix let every machine say that the corpus had not moved, even one that had never seen it, and so had noted its path with no link followed.
When a larger corpus took the link's place, `run --manifest` trained on 120 of its 200 files. Found by a tester of the corpus (case `a_worker_without_the_mount_hides_a_move`).
Now the corpus has also moved if any machine remembers that a link on this line led elsewhere, unless the machine that checks it remembers it where it is now.
The cost: where the line leads to different places on different machines, a sender's machine that is new to the job refuses a file that the manifest does not name.
The test is `test_a_machine_without_the_mount_does_not_hide_that_the_corpus_has_moved`.
