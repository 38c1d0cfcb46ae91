# `reshuffle index` kept a damaged manifest

**Found by** the author of [indexing in bounded memory](../../indexing-in-bounded-memory.md), who noted it as a limit.

**How it showed.** With over 65,536 samples and no changed file, `index` exited with 0 and left the damage for senders to find.

**Cause.** Such a manifest is kept and not written again, so its entries were never read.

**Fix.** `index` reads them before it keeps the manifest, which costs one pass over it. A job's start does not.

**Test.** `test_index_mends_a_large_manifest_though_no_file_has_changed` in `tests/test_corpus_checks.py`.
