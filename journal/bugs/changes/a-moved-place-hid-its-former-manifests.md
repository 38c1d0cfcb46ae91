# A moved place hid its former manifests

**Found by** a tester.

**How it showed.** A shard was renamed and indexed under other columns in a folder, which then moved to a bucket. A takedown with keys that may not list exited with 0, and the former manifest kept the row.

**Cause.** Such keys go by the note `MANIFEST.made-aside`, which `index` wrote only at a URL.

**Fix.** `index` writes the note in a folder too, whenever it replaces a manifest of rows. It then names every former manifest that it can list.

**Test.** `test_keys_that_may_not_list_find_a_manifest_that_was_set_aside_in_a_folder[now]`.

## Still open

A folder that was last indexed by 0.5.0 has no note. After its move, such keys get the same answers as at a place that has never had another manifest, where a takedown must go through. The test's `[earlier]` shows that, and is expected to fail.
