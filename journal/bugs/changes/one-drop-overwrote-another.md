# Without conditional writes, one job's drop overwrote another's

**Found by** a tester who read public reports.

**How it showed.** Two jobs dropped samples at once, and new machines trained on those of one. A store that answers a condition with 501 also cost ten retries for each write.

**Cause.** Only takedowns tried the store first.

**Fix.** Both series go through one `append`, which does. [One door](../../one-door-to-the-manifests-place.md).

**Test.** `test_no_drop_is_confirmed_on_a_store_that_could_lose_it` in `tests/test_side_files.py`.
