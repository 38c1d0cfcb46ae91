# A moved place hid its former manifests

**Found by** a tester. **It is open.**

**How it showed.** A shard was renamed and indexed under other columns in a folder, which then moved to a bucket. A takedown with keys that may not list exited with 0, and the former manifest kept the row.

**Cause.** Such keys go by the note `MANIFEST.made-aside`, which `index` writes only at a URL.

**No fix was tried.** `index` could write the note in folders too. Manifests that 0.5.0 set aside would still lack it.

**Test,** expected to fail: `test_keys_that_may_not_list_find_a_manifest_that_was_set_aside_in_a_folder`.
