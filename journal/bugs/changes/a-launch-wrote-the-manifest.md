# A launch wrote a manifest at any URL that had none

**Found by** testers of first use, of stores and of web servers.

**How it showed.** With a typo in `--manifest`, a job began without its takedowns and drops. With the right URL, the sender that was done first published, and that could be one which saw half of the corpus. On WebDAV another sender read the part that had been uploaded, and the launch ended.

**Cause.** `run` and `up` took an empty URL for a first start.

**Fix.** [Only `index` writes a manifest](../../only-index-writes-a-manifest.md).

**Test.** `test_new_machines_miss_no_drop_under_a_launch_with_a_mistyped_url` in `tests/test_confirmed_changes.py`.
