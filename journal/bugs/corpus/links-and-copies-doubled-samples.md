# Links and copies doubled samples, or leaked held-out ones

**Found by** a tester of the clients, in 0.5.0.

**How it showed.** `latest -> 2026-12` made each row come twice. `a.jsonl.gz` was trained on beside the held-out `a.jsonl`.

**Cause.** Copies were looked for only among like names in one folder and one split.

**Fix.** Two files with one real path are a doubt, and so are copies in different splits. Links to single plain files still pass, since a store of blobs gives equal labels one target.

**Tests.** `test_no_link_doubles_a_file_unasked` in `tests/test_nested_sources.py`, and `test_a_copy_of_a_held_out_shard_is_refused` in `tests/test_corpus_checks.py`.
