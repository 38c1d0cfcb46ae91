# Change files that could not be read counted as none

**Found by** testers of corpus changes and of stores, and a reviewer.

**How it showed.** New machines trained on dropped samples after one 403, a deleted file of another job, a flipped bit, or with a link as `--manifest`.

**Cause.** The reader stopped at the first file that it did not get, believed any valid JSON, and looked beside the link.

**Fix.** Files have a checksum. A listing, or else a look at the next eight numbers, shows a gap. A denial means "missing" only if it repeats while the manifest is served, a made-up name is denied too, and no listing shows the file. Every name on the way to the manifest is read.

**Test.** `test_harmed_change_files_are_refused_and_the_advice_works` and the two after it, in `tests/test_confirmed_changes.py`.

**Keys that may read only the manifest, and may not list,** get from S3 the very answers that keys which may read everything but not list get for a job with no changes: the manifest, and 403 for all else. So the difference has to be in the manifest. When `run` or `up` with readers writes one to a URL, it first writes `MANIFEST.made-0`, and puts a hash of that URL into the manifest, before the summary, where no release looks. If a marked manifest's companion is denied, so may a change file be, and the launch does not begin. The test is `test_a_manifest_that_the_job_has_written_shows_which_keys_would_miss_its_changes`. It also showed that `up` could not begin a new job with keys that may not list, since it asked for the change files before the manifest was there.

`run` used to wait for a denied change file without end, and held its machines. It now exits after 40 s of denials. A master that is started by hand still waits.

**What stayed open then:** such keys with a manifest that has no mark, since an earlier release, `reshuffle index` or a node by hand wrote it, or it was copied there. No rule can refuse those keys and serve the others while the manifest is the same for both, and a manifest's URL is promised to be written once. `index` and a sender could mark theirs, but do not know whether the job has readers, and one that has none is to write nothing beside its manifest.

**Closed:** [a denial now needs a witness](../../a-denial-needs-a-witness.md), for any manifest, and the mark is gone (`test_keys_that_may_read_only_the_manifest_miss_no_change`). Keys that read that witness and nothing else [still miss changes](removals-that-no-file-shows.md).
