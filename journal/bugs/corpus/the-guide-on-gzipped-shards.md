# The guide said that compression never changes slices

**Found by** a tester of the corpus's connectors, in 0.3.0.

**How it showed.** The same rows as `.jsonl.gz` had other slices than as `.jsonl`, against a sentence in `docs/corpora.md`.

**Cause.** A file's name is in its samples' keys, and keys decide the slices.

**Fix.** The sentence was wrong, and now says so. Taking the ending out of keys would give every job on compressed shards other slices.
`tests/test_pinned_slices.py` holds the slices as they are.
