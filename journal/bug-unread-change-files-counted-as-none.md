# Change files that could not be read counted as none

**Found by** testers of corpus changes and of stores, and a reviewer.

**How it showed.** New machines trained on dropped samples after one 403, a deleted file of another job, a flipped bit, or with a link as `--manifest`.

**Cause.** The reader stopped at the first file that it did not get, believed any valid JSON, and looked beside the link.

**Fix.** Files have a checksum. A listing, or else a look at the next eight numbers, shows a gap. A denial means "missing" only if it repeats while the manifest is served, a made-up name is denied too, and no listing shows the file. Every name on the way to the manifest is read.

**Test.** `test_harmed_change_files_are_refused_and_the_advice_works` and the two after it, in `tests/test_confirmed_changes.py`.

**Still open:** keys that may read only the manifest, and may not list. S3 gives them the very answers that it gives for a job with no changes to keys that may read everything but not list: the manifest, and 403 for all else. No rule can refuse the first and serve the second while the manifest is the same in both. A file that is always there does not help, since stored and copied manifests have none. What is left is to rewrite the manifest at the first change, which was not built: it may have many gigabytes, and jobs that share it rely on its being written once.
