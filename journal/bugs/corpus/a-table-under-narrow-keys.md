# A table's deleted rows came back under narrow keys

**Found by** a tester who followed the journal's leads, in 0.3.0.

**How it showed.** With keys that may list only one partition of a Delta table, an epoch had all 20 deleted rows, and the other 180 twice.

**Cause.** A denied listing of the log's folder counted as no table.

**Fix.** The log's usual files are then asked for by name, in a store or on a disk: Delta's version 0 and `_last_checkpoint`, `hoodie.properties`, and Iceberg's `v1.metadata.json`.

**Left at first.** Keys that may neither list nor read above the corpus get the same denials whether a table is there or not, so a refusal would stop every plain corpus under such keys.
Such keys [now need `--not-a-table`](../../denials-in-checks.md).

**Left next.** An Iceberg catalogue gives its files random names, which cannot be asked for. So keys that might read above the corpus, and not list, found no log. A denied listing of a log's folder now needs `--not-a-table` too, in a store or on a disk. A server that answers it with anything but a denial goes on as before, and so does a job that has begun.

**Test.** `test_a_partition_is_refused_though_its_tables_log_may_not_be_listed` and `test_a_partition_is_refused_though_its_tables_unlisted_log_has_random_names` in `tests/test_store_answers.py`.
