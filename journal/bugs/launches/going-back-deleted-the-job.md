# Going back to 0.1.0 deleted the job

Found by [a search of new ground](../../searching-new-ground.md).

**How it showed.** This version began a job on a corpus with a `.DS_Store`. The same line under 0.1.0, as from a stale environment, deleted the master's record and the workers' disks, and trained on other slices.

**Cause.** 0.1.0 takes that file for a sample, so it saw another job, and it [deletes another job unasked](run-deleted-a-job-unasked.md), before any node has read a version. It does so too if it cannot read `launch.json`.

**Fix.** The one folder that 0.1.0 refuses is one without `launch.lock`. So that file is now `run.lock`. An old one is renamed only when a launch begins, so a launch that is refused leaves the folder to 0.1.0.

**Cost.** 0.1.0 says that the folder is not its own, where for the same job it named the two versions.

**Test.** `test_a_launch_that_has_begun_keeps_the_first_release_out_of_its_folder` in test_stored_state.py. 0.1.0 itself was tried by hand.
