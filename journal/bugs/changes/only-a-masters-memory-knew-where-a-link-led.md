# Only a master's memory knew where a link had led

**Found by** a tester, in 0.5.0 too.

**How it showed.** `--manifest` was a link, and moved on under a running job. The job then noted its epochs beside the other manifest, so that a later addition changed epochs that were trained on. A master that restarted missed takedowns at the job's own manifest if the new target was a copy, and else held the job. `corpus add` and `drop` failed, with advice to write beside the other manifest.

**Cause.** The record had only the name that was typed. The places behind it were in the memory of two of the master's threads, and all else resolved the link afresh.

**Fix.** The record has a `trail`: the other paths to which the name has led. Each look for takedowns extends it, and the next ballot stores it. Takedowns, changes, the note of epochs and the commands all go by it. A path counts only on a machine where it has had the job's manifest, since masters may mount shares differently. It is empty for a job whose path has no link, and earlier releases ignore it.

To store the resolved path as the `home` would have been shorter. But a job must also follow a link that is pointed at a copy, and every line with the link would have needed `--moved-from`.

[One function](../../a-jobs-places.md) has since replaced these rules.

**Tests.** `test_a_running_job_keeps_to_its_manifest_when_its_link_moves_on` and the next in `tests/test_side_files.py`.
